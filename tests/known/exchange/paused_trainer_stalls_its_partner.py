"""With two trainers, a 2 s pause of one costs the other about three quarters of the 2 s.

Promised: "A pause of one process or node costs the others a small part of its length" (guarantees.md), and "Evaluate
between steps for as long as you like: the others go on" (reference/training.md).

What happens: two trainers take steps of about 25 ms, and one is frozen for 2 s. The other is then held up in every
round of the pause, and not just in the first: each waits out the leader's whole patience, 80 ms or more. So it takes a
quarter of its usual steps until the pause ends or `lost_after_s` has passed. The `straggler` benchmark does not see it,
since it has many trainers and reports the longest single wait.

Cause: protocol/quorums.py, `Vote.count`. A silent trainer counts among the `voters` for as long as its session is active
(stager/stager.py, `_send_status`: `replicas` and `active`), however many versions behind it is. One vote of two is no
majority, and each round has a new `Vote`, which waits `patience_s` afresh for a trainer that has not answered the last.

With `control` there are three trainers, so that the other two are a majority.
"""

import os
import signal
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "protocol"))
import _rig

PAUSE_S, PAUSES, COMPUTE_S = 2.0, 5, 0.02


def simulate():
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        for step in range(3000):
            out.put(step, x=np.random.rand(512, 8).astype("f4"))
            time.sleep(0.05)


def train():
    import torch

    import headrace

    model = torch.nn.Linear(8, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
    for batch in trainer.batches(32):
        loss = model(batch["x"]).square().mean()
        loss.backward()
        time.sleep(COMPUTE_S)
        _rig.note("step", applied=trainer.step(loss).applied)


def judge():
    trainers = 3 if "control" in sys.argv else 2
    with _rig.launch(trainers=trainers, stagers=trainers) as run:
        _rig.until(
            90, lambda: len({n["name"] for n in _rig.notes("step")}) == trainers, "all trainers to join"
        )
        pauses = []
        for _ in range(PAUSES):
            time.sleep(2 * PAUSE_S)
            pauses.append(time.time())
            os.kill(run.pid("trainer-1"), signal.SIGSTOP)
            time.sleep(PAUSE_S)
            os.kill(run.pid("trainer-1"), signal.SIGCONT)
        steps = [n["at"] for n in _rig.notes("step") if n["applied"] and n["name"] == "trainer-0"]
    before = statistics.median(sum(at - PAUSE_S < step <= at for step in steps) for at in pauses)
    during = statistics.median(sum(at < step <= at + PAUSE_S for step in steps) for at in pauses)
    if before < 30:
        raise _rig.CannotTell(
            f"the machine is too busy: only {before} steps in {PAUSE_S} s with nobody paused"
        )
    cost_s = PAUSE_S * max(0.0, 1 - during / before)
    return cost_s > PAUSE_S / 2, (
        f"trainer-0 took {before} steps in the {PAUSE_S} s before another was paused, and {during} during the pause, "
        f"which so cost it {cost_s:.1f} s (medians of {PAUSES} pauses, {trainers} trainers)"
    )


if __name__ == "__main__":
    _rig.main(simulate, train, judge)
