"""A trainer that is half as fast never contributes again, if the optimizer's step is most of a round.

Promised: "a trainer that is always slow still contributes" (guarantees.md; in the brief's reading, one that is always
half as fast), and I11 in docs/protocol.md: "A healthy trainer is not locked out".

What happens: with a large model and small batches on a CPU, Adam's step takes longer than forward and backward. Here
sleeps stand for both: 10 ms and 40 ms on the fast trainer, and twice that on the slow one. The slow one needs 80 ms to
apply each update, and the other makes one every 55 ms or so. Once it is a version behind it falls further behind for
good, and has no gradient in any version. Its node is wasted, and nothing but `status` says so.

Cause: protocol/session.py, `is_awaited` and protocol/speed.py, `extension_s`: a round waits only for a trainer that is
within one version, or that has submitted and missed. One that is busy applying updates does neither.
`Majority` in protocol/pacing.py waits only if most stagers are behind.

With `control`, the two times are exchanged, so that the optimizer's step is the shorter.
"""

import os
import signal
import sys
import time

import _rig

WATCH_S = 30


def simulate():
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        step = 0
        while not _rig.raised("finish"):
            out.put(step, x=np.random.rand(128, 8).astype("f4"))
            step += 1
            time.sleep(0.1)


def train():
    import torch

    import headrace

    slowness = 2 if os.environ["HEADRACE_NAME"] == "trainer-1" else 1
    compute_s, optimizer_s = (0.3, 0.05) if "control" in sys.argv else (0.05, 0.3)
    model = torch.nn.Linear(8, 1)
    optimizer = torch.optim.Adam(model.parameters(), 1e-3)
    optimizer.register_step_pre_hook(lambda *_: time.sleep(slowness * optimizer_s))
    trainer = headrace.Trainer(
        model, optimizer, on_version=lambda version, how: _rig.note("version", how=how)
    )
    for batch in trainer.batches(32):
        loss = model(batch["x"]).square().mean()
        loss.backward()
        time.sleep(slowness * compute_s * len(batch) / 32)
        _rig.note("step", applied=trainer.step(loss).applied)


def judge():
    with _rig.launch(trainers=2, stagers=2) as run:
        _rig.until(60, lambda: len({n["name"] for n in _rig.notes("version")}) == 2, "both trainers to join")
        time.sleep(5)
        os.kill(run.pid("trainer-1"), signal.SIGSTOP)
        time.sleep(2)
        os.kill(run.pid("trainer-1"), signal.SIGCONT)
        time.sleep(5)
        since = time.time()
        time.sleep(WATCH_S)
        steps = [n["name"] for n in _rig.notes("step") if n["applied"] and n["at"] > since]
    fast, slow = steps.count("trainer-0"), steps.count("trainer-1")
    if fast < 30:
        raise _rig.CannotTell(f"the fast trainer had only {fast} gradients applied")
    return (
        slow == 0,
        f"in {WATCH_S} s the fast trainer had {fast} gradients applied, and the one at half speed {slow}",
    )


if __name__ == "__main__":
    _rig.main(simulate, train, judge)
