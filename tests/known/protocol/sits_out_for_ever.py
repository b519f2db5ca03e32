"""A healthy trainer sits out a round that nobody else will finish, and the drain never ends.

Promised: "New versions come again once a majority of keepers and one trainer are up" (guarantees.md), and I11 and I18 in
docs/protocol.md: a healthy trainer is not locked out, and nobody waits for what can never come.

What happens: in the drain, a trainer begins a batch a little after the other, so it has been given a deadline for that
version (`StartBy`). Its step then takes longer than `lost_after_s`, as with a validation or a recompilation, so its batch
is taken back and the gradient is called missed. Meanwhile the other trainer has left, so there is no next version.
The trainer wants to try again on the same version, finds that the old deadline has passed, and waits for the next
version for ever. Its stager has samples for it, and the run stays in `draining`.

Cause: protocol/session.py, `_set_deadline` sends nothing once `submitted_on >= version`, even if that gradient has
missed, so the deadline is never lifted. protocol/replica.py, `_sit_out_if_late` goes on obeying it.

With `control`, the long step takes 3 s, which is less than `lost_after_s`.
"""

import os
import sys
import time

import _rig


def simulate():
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        step = 0
        while not _rig.raised("finish"):
            out.put(step, x=np.random.rand(16, 8).astype("f4"))
            step += 1
            time.sleep(0.5)
        for step in range(step, step + 10):
            out.put(step, x=np.random.rand(32, 8).astype("f4"))


def train():
    import torch

    import headrace

    is_late = os.environ["HEADRACE_NAME"] == "trainer-1"
    model = torch.nn.Sequential(torch.nn.Linear(8, 700), *(torch.nn.Linear(700, 700) for _ in range(3)))
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-4))
    for batch in trainer.batches(32):
        loss = model(batch["x"]).square().mean()
        time.sleep(0.02)
        loss.backward()
        time.sleep(1.0)
        if trainer.version == next((n["version"] for n in _rig.notes("moment")), None):
            if not is_late:
                break
            if not _rig.notes("long"):
                _rig.note("long")
                time.sleep(3 if "control" in sys.argv else 7)
        outcome = trainer.step(loss)
        _rig.note("step", status=outcome.status, version=trainer.version)
        time.sleep(0.15 * is_late)  # such as for logging


def judge():
    def both_applied():
        last = _rig.notes("step")[-4:]
        return (
            len(last) == 4
            and all(n["status"] == "applied" for n in last)
            and len({n["version"] for n in last}) == 2
        )

    with _rig.launch(trainers=2, stagers=2, settings={"training": {"grace_ms": 500}}) as run:
        _rig.until(60, both_applied, "both trainers to be in step")
        _rig.flag("finish")
        _rig.until(10, lambda: run.status().get("phase") == "draining", "the drain")
        _rig.note("moment", version=_rig.notes("step")[-1]["version"] + 2)
        _rig.until(10, lambda: _rig.notes("long"), "the long step")
        time.sleep(12)
        before = len(_rig.notes("step"))
        moved = _rig.within(40, lambda: run.closed or len(_rig.notes("step")) > before)
        last, status, alive = _rig.notes("step")[-1], run.status(), run.pid("trainer-1")
    if moved:
        return False, "the trainer went on after its long step"
    if not alive:
        raise _rig.CannotTell("the trainer has exited")
    left = status["samples"]["in_flight"]
    return True, (
        f"{last['name']}'s last step was {last['status']} at version {last['version']}, and it has taken no batch "
        f"for 40 s; the run is {status['phase']}, with {left} samples left"
    )


if __name__ == "__main__":
    _rig.main(simulate, train, judge)
