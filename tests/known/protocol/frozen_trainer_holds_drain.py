"""A trainer that is frozen, or hangs between steps, keeps the run from ever ending if it holds the last samples.

Promised: "A pause of one process or node costs the others a small part of its length" (guarantees.md), and I18 in
docs/protocol.md: in a drain the last fresh samples go to a trainer that can use them.

What happens: two trainers wait for samples, and one is frozen. The simulation puts a last batch and ends. The stager
serves it to the frozen trainer, and never takes it back. The healthy trainer stands idle, and the run stays in
`draining`. The same happens whenever a trainer hangs after the last version that the others can make without it.

Cause: protocol/session.py, `obliged`: a trainer owes its stager nothing for a batch that it has been served and has not
begun. So it stays `is_active`, and the `Ticked` case that revokes batches "so that the drain can end" never fires.

With `control`, nobody is frozen.
"""

import os
import signal
import sys
import time

import _rig


def simulate():
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        _rig.within(100, lambda: _rig.raised("finish"))
        out.put(0, x=np.random.rand(8, 8).astype("f4"))


def train():
    import torch

    import headrace

    model = torch.nn.Linear(8, 1)
    optimizer = torch.optim.SGD(model.parameters(), 1e-2)
    if os.environ["HEADRACE_NAME"] == "trainer-1":  # so that the other has waited longest for a batch
        _rig.within(100, lambda: _rig.notes("version"))
    trainer = headrace.Trainer(model, optimizer, on_version=lambda version, how: _rig.note("version"))
    for batch in trainer.batches(32):
        loss = model(batch["x"]).square().mean()
        loss.backward()
        trainer.step(loss)


def judge():
    with _rig.launch(trainers=2) as run:
        _rig.until(60, lambda: len(_rig.notes("version")) == 2, "both trainers to join")
        time.sleep(1)
        if "control" not in sys.argv:
            os.kill(run.pid("trainer-0"), signal.SIGSTOP)
        _rig.flag("finish")
        closed, status = _rig.within(45, lambda: run.closed), run.status()
    if closed:
        return False, "the run closed"
    if status.get("phase") != "draining":
        raise _rig.CannotTell(f"the run is {status.get('phase')}")
    return (
        True,
        f"45 s after the simulation ended, the run is draining with {status['samples']['in_flight']} samples left",
    )


if __name__ == "__main__":
    _rig.main(simulate, train, judge)
