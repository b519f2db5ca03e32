"""One sample that kills its trainer is retried for ever: the run never ends, and never says why.

Promised: a sample is used or reported dropped (P2); "New versions come again once a majority of keepers and one
trainer are up. Restarting processes is all it takes"; and a run ends by itself when its simulation does.

What happens: a trainer is killed by a signal whenever its batch has one particular sample, as the kernel's
out-of-memory killer does with a huge ragged sample, or a segfault in a native kernel. The stager puts that batch
back, and serves the sample to the next trainer. The launcher never counts a death by a signal, so it restarts
the trainer without end. The simulation has long finished, and `headrace run` neither ends nor fails.

Cause: protocol/session.py, `_on_link_lost` and `_revoke` return a dead trainer's samples with no count of how often
that has happened. (`_on_abandon` has such a guard for NaN: "Retrying could go on for ever, if the samples themselves
are the trouble".) And launch/supervisor.py, `_judge`, sets `strikes` to 0 for any signal.

It is right if the run closes, or if the launcher gives up with an error. With `control`, no sample kills.
"""

import os
import signal
import sys
import time

import _rig

DEATHS = 12


def simulate():
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        for step in range(20):
            x = np.random.rand(64, 8).astype("f4")
            x[0, 0] = -1 if step == 15 and "control" not in sys.argv else x[0, 0]
            out.put(step, x=x)
            time.sleep(0.1)


def train():
    import torch

    import headrace

    model = torch.nn.Linear(8, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-2))
    for batch in trainer.batches(16):
        if (batch["x"] < 0).any():
            _rig.note("death", version=trainer.version)
            os.kill(os.getpid(), signal.SIGKILL)
        loss = model(batch["x"]).square().mean()
        loss.backward()
        trainer.step(loss)


def judge():
    import headrace

    with _rig.launch(trainers=1) as run:
        began = time.monotonic()
        try:
            _rig.within(105, lambda: run.closed or len(_rig.notes("death")) >= DEATHS)
            closed, status = run.closed, run.status()
        except headrace.HeadraceError as error:
            return False, f"the launcher gave up: {str(error).splitlines()[0]}"
        deaths, took_s = len(_rig.notes("death")), time.monotonic() - began
    if closed or status.get("error"):
        return False, f"the run ended after {deaths} deaths"
    if deaths < 8:
        raise _rig.CannotTell(f"only {deaths} deaths in {took_s:.0f} s")
    return (
        True,
        f"one sample killed the trainer {deaths} times in {took_s:.0f} s, and the run is still {status.get('phase')}",
    )


if __name__ == "__main__":
    _rig.main(simulate, train, judge)
