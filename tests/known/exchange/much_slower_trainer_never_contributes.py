"""A healthy trainer that is many times slower than its peers is in no version, if its batch cannot be cut.

Promised: "a trainer that is always slow still contributes" (guarantees.md), and I11 in docs/protocol.md: "A healthy trainer
is not locked out. ... After three [misses], a round now and then extends its deadline for it."

What happens: three trainers on three stagers take batches of two large samples, so there is nothing to cut. One needs
eight times as long as the others. It computes gradient after gradient, and every one is missed. A round does extend its
deadline for it now and then, which holds the others up, but never by enough.

Cause: protocol/round.py, `_extension_s` caps the extension at three times the median trainer's time, whatever the slow
one needs. No document gives that limit. The stager then records `cannot_fit`, which nothing reads or explains.

With `control`, the slow trainer needs two and a half times as long.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "protocol"))
import _rig

SAMPLE_S, WATCH_S = 0.05, 40


def simulate():
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        for step in range(3600):
            out.put(step, x=np.random.rand(8, 8).astype("f4"))
            time.sleep(0.05)


def train():
    import torch

    import headrace

    slowness = 1 if os.environ["HEADRACE_NAME"] != "trainer-2" else 2.5 if "control" in sys.argv else 8
    model = torch.nn.Linear(8, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
    for batch in trainer.batches(2):
        loss = model(batch["x"]).square().mean()
        time.sleep(slowness * SAMPLE_S * len(batch))
        loss.backward()
        _rig.note("step", applied=trainer.step(loss).applied)


def judge():
    with _rig.launch(trainers=3, stagers=3) as run:
        _rig.until(90, lambda: len({n["name"] for n in _rig.notes("step")}) == 3, "all trainers to join")
        since = time.time() + 5
        time.sleep(5 + WATCH_S)
        steps = [note for note in _rig.notes("step") if note["at"] > since]
        if run.exit_codes():
            raise _rig.CannotTell(f"a process exited: {run.exit_codes()}")
    fast = sum(note["applied"] for note in steps if note["name"] == "trainer-0")
    slow = [note["applied"] for note in steps if note["name"] == "trainer-2"]
    if fast < 50:
        raise _rig.CannotTell(f"a fast trainer had only {fast} gradients applied")
    return (
        not any(slow),
        f"in {WATCH_S} s a fast trainer had {fast} gradients applied, and the slow one {sum(slow)} of {len(slow)}",
    )


if __name__ == "__main__":
    _rig.main(simulate, train, judge)
