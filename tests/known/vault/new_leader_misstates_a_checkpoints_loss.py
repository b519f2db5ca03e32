"""After a change of leader, `headrace checkpoints` gives the next checkpoint a wrong loss, or none.

The promise: a checkpoint's loss is "the mean training loss of the ten versions up to the checkpoint"
(docs/guides/recovery.md). With nothing held out, that is all that an operator has to choose one by.

What happens: versions take half a second, as for a large model, and the trainer reports the losses 1, 1, 1, 1,
101 in turn, so that any ten have the mean 21. The leading keeper is killed four times. Checkpoints that follow
within ten versions are listed with 1, 101 or anything between. With `control`, no keeper is killed.

The cause: `CheckpointHistory._losses` (protocol/log/checkpoint_history.py) has only the updates of the present
term, and `add` takes the mean of however few those are.
"""

import os
import signal
import sys
import time
from statistics import fmean

from _rig import CONTROL, SIMULATE, main, status, until


def train():
    import torch

    import headrace

    model = torch.nn.Linear(8, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
    for batch in trainer.batches(32):
        model(batch["x"]).square().mean().backward()
        time.sleep(0.5)
        trainer.step(101.0 if trainer.version % 5 == 0 else 1.0)


def check(top):
    import headrace

    run, listed = top / "run", {}
    with headrace.LocalRun(
        run,
        simulation=SIMULATE,
        training=[sys.executable, __file__, "train"],
        keepers=3,
        settings={"training": {"checkpoint_every_s": 3}},
        env={"END": 10**6, "STEP_S": 0.5},
    ) as local:
        for version in range(12, 61, 12):
            seen = until(
                lambda: (now := status(run)).get("live") and now["version"] >= version and now, "training"
            )
            listed |= {each["version"]: each["loss"] for each in seen["checkpoints"] if each["version"] >= 10}
            if version < 60 and not CONTROL:
                os.kill(local.pid(f"keeper-{seen['keeper']}"), signal.SIGKILL)
        headrace.stop(run, 1)
        losses = {each.version: each.loss for each in headrace.Ledger.open(run).versions()}
    tens = {version: [losses[each] for each in range(version - 9, version + 1)] for version in listed}
    true = {version: fmean(ten) for version, ten in tens.items() if None not in ten}
    wrong = {v: (listed[v], true[v]) for v in true if listed[v] is None or abs(listed[v] - true[v]) > 0.01}
    return bool(
        wrong
    ), f"{len(wrong)} of {len(true)} checkpoints have a wrong loss, as (listed, true): {wrong}"


train() if sys.argv[1:] == ["train"] else main(check)
