"""A step that goes wrong in the only replica, after its first, becomes the version and is saved.

Promised (P3): a version is what its gradient makes of the version before, and a replica that has gone wrong is not saved.
Happens: a step hook stands in for faulty hardware, and adds 1e6 to a weight in the tenth update, once. The only trainer trains on from
there, the run closes, and the last checkpoint has that weight. With the argument `control` there are three trainers, and two outvote it.
Cause: nothing repeats a lone replica's updates but the first (trainer/state/hook_check.py), and a wrong state bears no mark.
journal/bugs/bug-k10-a-lone-replicas-wrong-step.md has what was tried.
"""

import sys
import time
from pathlib import Path

import _tools as tools

GLITCH, AT_VERSION = 1e6, 10


def simulate(scratch):
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        for step in range(3000):
            if Path(scratch, "enough").exists():
                break
            out.put(step, x=np.ones((20, 4), "f4"))
            time.sleep(0.02)


def train(scratch, trainers):
    import os

    import torch

    import headrace

    def glitch(*_):
        all_have_joined = len(set(tools.lines(joined))) >= int(trainers)
        if all_have_joined and trainer.version >= AT_VERSION - 1:
            try:
                with open(Path(scratch, "glitched"), "x") as note:  # so only one trainer does, and once
                    print(trainer.version + 1, file=note)
            except FileExistsError:
                return
            model.weight.data[0, 0] += GLITCH

    joined, model, has_joined = Path(scratch, "joined"), torch.nn.Linear(4, 1), False
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    optimizer.register_step_post_hook(glitch)
    trainer = headrace.Trainer(model, optimizer)
    for batch in trainer.batches(8):
        loss = model(batch["x"]).mean()
        loss.backward()
        if trainer.step(loss).applied and not has_joined:
            has_joined = True
            with joined.open("a") as file:
                print(os.getpid(), file=file)


def judge(scratch):
    import headrace

    trainers = 3 if sys.argv[1:] == ["control"] else 1
    with headrace.LocalRun(
        scratch / "run", simulation=tools.me("simulate", scratch), training=tools.me("train", scratch, trainers),
        trainers=trainers, settings={"training": {"grace_ms": 2000}},
    ) as run:  # fmt: skip
        wrong = int(tools.until(lambda: tools.lines(scratch / "glitched"), "the wrong step")[0])
        tools.until(lambda: run.status()["version"] > wrong + 5, "training to go on")
        (scratch / "enough").touch()
        run.wait(60)
    largest = float(headrace.Ledger.open(scratch / "run").state_dict()["weight"].abs().max())
    seen = f"version {wrong} went wrong in 1 of {trainers} replicas, and the final checkpoint's largest weight is {largest:.3g}"
    return largest > GLITCH / 2, seen


tools.main(judge, simulate=simulate, train=train)
