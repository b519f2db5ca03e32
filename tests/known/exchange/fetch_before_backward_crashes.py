"""A loop that fetches its next batch between the forward and the backward pass crashes, with two trainers and no fault.

Promised (reference/training.md): a loop may fetch ahead, and "a gradient is `"missed"` if the loop had to wait for a batch
after beginning it, and a new version came meanwhile".

What happens: the loop is nanoGPT's: forward, fetch the next batch, backward, step. The simulation is slow, so now and
then a trainer has to wait in that fetch, and the other makes a version. Its update is applied there and then, to weights
that the forward pass has saved. So `backward` raises "one of the variables needed for gradient computation has been
modified by an inplace operation", and the trainer dies before it can be told of a miss. Any model with two layers does.
It never happens with one trainer, so a script that was tried alone fails only once it is scaled up.

Cause: trainer/trainer.py, `_next_batch`. It sees that a pass has begun (`is_mid_gradient`), but that only marks the
gradient as overtaken (protocol/replica.py, `_suspend` and `_reach`). `TorchReplica.apply` still steps in place, under a
live autograd graph.

With `control`, the loop fetches after `backward`, and those gradients are missed as promised.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "protocol"))
import _rig

WATCH_S = 30


def simulate():
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        for step in range(360):
            out.put(step, x=np.random.rand(16, 8).astype("f4"))
            time.sleep(0.5)


def train():
    import torch

    import headrace

    model = torch.nn.Sequential(torch.nn.Linear(8, 16), torch.nn.Tanh(), torch.nn.Linear(16, 1))
    trainer = headrace.Trainer(model, torch.optim.Adam(model.parameters(), 1e-3))
    batches = trainer.batches(32)
    batch = next(batches, None)
    while batch is not None:
        loss = model(batch["x"]).square().mean()
        if "control" in sys.argv:
            loss.backward()
            following = next(batches, None)
        else:
            following = next(batches, None)
            try:
                loss.backward()
            except RuntimeError as error:
                _rig.note("crash", error=str(error))
                raise
        _rig.note("step", status=trainer.step(loss, batch).status)
        batch = following


def judge():
    with _rig.launch(trainers=2, stagers=2) as run:
        _rig.until(
            90,
            lambda: _rig.notes("crash") or len({n["name"] for n in _rig.notes("step")}) == 2,
            "two trainers",
        )
        crashes = _rig.within(WATCH_S, lambda: _rig.notes("crash"))
        steps = [note["status"] for note in _rig.notes("step")]
    if crashes:
        return (
            True,
            f"after {len(steps)} steps, backward raised in {crashes[0]['name']}: {crashes[0]['error'][:100]}",
        )
    return False, f"no trainer crashed in {len(steps)} steps, of which {steps.count('missed')} were missed"


if __name__ == "__main__":
    _rig.main(simulate, train, judge)
