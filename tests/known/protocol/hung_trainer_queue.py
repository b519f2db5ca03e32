"""A stager queues a message for a hung trainer with every version, without bound.

Promised: "Every queue, buffer and directory is bounded" (guarantees.md).

What happens: one trainer hangs in its own code, and another trains on. For each version the stager sends the hung one a
further `StartBy`. They fill the socket and then the stager's own memory, at some 100 bytes a version, for as long as it
hangs: hundreds of MB a day with short rounds. Here two trainers hang, one for four times as long as the other, and then
count the bytes that were waiting for them.

Cause: protocol/session.py, `_set_deadline` does not ask whether the trainer is active, and stager/trainers.py,
`Trainers.step` sends without looking at the link's backlog.
"""

import os
import select
import stat
import time

import _rig

HANG_S = {"trainer-1": 10, "trainer-2": 40}


def simulate():
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        for step in range(10_000):
            out.put(step, x=np.random.rand(256, 8).astype("f4"))
            time.sleep(0.1)


def waiting_bytes():
    """Reads this process's sockets until they fall silent, or for 2 s."""
    sockets = [
        fd
        for fd in range(3, 64)
        if os.path.exists(f"/proc/self/fd/{fd}") and stat.S_ISSOCK(os.fstat(fd).st_mode)
    ]
    total, end_at = 0, time.monotonic() + 2
    while time.monotonic() < end_at and (ready := select.select(sockets, [], [], 0.2)[0]):
        total += sum(len(os.read(fd, 1 << 20)) for fd in ready)
    return total


def train():
    import torch

    import headrace

    model = torch.nn.Linear(8, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-2))
    for batch in trainer.batches(16):
        loss = model(batch["x"]).square().mean()
        loss.backward()
        time.sleep(0.005)
        _rig.note("step", applied=trainer.step(loss).applied, version=trainer.version)
        if _rig.raised("hang") and (hang_s := HANG_S.get(os.environ["HEADRACE_NAME"])):
            time.sleep(hang_s)
            _rig.note(
                "woke", versions=_rig.notes("step")[-1]["version"] - trainer.version, nbytes=waiting_bytes()
            )
            os._exit(0)


def judge():
    with _rig.launch(trainers=3, stagers=2, settings={"training": {"update_log_mb": 1e-6}}):
        _rig.until(
            60, lambda: len({n["name"] for n in _rig.notes("step") if n["applied"]}) == 3, "all to train"
        )
        _rig.flag("hang")
        _rig.until(55, lambda: len(_rig.notes("woke")) == 2, "both to wake")
        short, long = _rig.notes("woke")
    if long["versions"] < short["versions"] + 200:
        raise _rig.CannotTell("too few versions were made")
    each = (long["nbytes"] - short["nbytes"]) / (long["versions"] - short["versions"])
    saw = "; ".join(f"{n['nbytes']} bytes were waiting after {n['versions']} versions" for n in (short, long))
    return each > 10, f"{saw}: {each:.0f} more for each version"


if __name__ == "__main__":
    _rig.main(simulate, train, judge)
