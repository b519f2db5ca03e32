"""A loop that fetches between `backward` and `step` is timed at zero, and its equals' batches are then cut to 2 samples.

This is the cause of simulator seed 3122400, where the shrunken intake made a light load pass for an overload, and 152 of 743 samples
were dropped, against P1. (journal/bugs.md blames speeds that vary at random, which is not it.)
Promised: each batch is cut only to what its trainer can compute in the time that the others take.
Happens: six trainers of one speed, three of which fetch ahead so, under a light load. The plain ones get runs of batches of 2, where they
asked for 32. In the control all six are plain.
Cause: protocol/replica.py, `ReplicaMachine._on_ready`, sets `_began_at = now` again when such a loop's wait ends, so the forward and backward
pass before the wait are forgotten, and `compute_s` is microseconds. protocol/pacing.py, `choose_batch_s`, takes half the median of those as everybody's time.
"""

import os
import time
from itertools import groupby
from pathlib import Path

import _tools as tools

TRAINERS = 6


def simulate(scratch):
    import numpy as np

    import headrace

    tools.wait_for(Path(scratch, "go"))
    with headrace.Producer() as out:
        for step in range(100):
            out.put(step, x=np.ones((60, 4), "f4"))
            time.sleep(0.2)


def train(scratch, some_fetch_ahead):
    import torch

    import headrace

    name, model = os.environ["HEADRACE_NAME"], torch.nn.Linear(4, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
    ahead, batches = int(some_fetch_ahead) and int(name[-1]) % 2, iter(trainer.batches(32))
    batch = next(batches, None)
    with open(Path(scratch, name), "a", 1) as sizes:
        while batch is not None:
            loss = model(batch["x"]).square().mean()
            loss.backward()
            time.sleep(0.03 + 0.12 * len(batch) / 32)
            following = next(batches, None) if ahead else None
            print(len(batch), file=sizes)
            trainer.step(loss, batch)
            batch = following if ahead else next(batches, None)


def longest_run_of_twos(scratch, some_fetch_ahead):
    import headrace

    scratch.mkdir()
    with headrace.LocalRun(
        scratch / "run", simulation=tools.me("simulate", scratch), training=tools.me("train", scratch, some_fetch_ahead),
        trainers=TRAINERS, stagers=TRAINERS, settings={"training": {"replay_share": 0}},
    ) as run:  # fmt: skip
        tools.until(lambda: run.status().get("trainers") == TRAINERS, "the trainers")
        (scratch / "go").touch()
        run.wait(90)
    plain = [tools.lines(scratch / f"trainer-{n}") for n in range(0, TRAINERS, 2)]
    return max(
        (len(list(same)) for sizes in plain for size, same in groupby(sizes) if size == "2"), default=0
    )


def judge(scratch):
    if (control := longest_run_of_twos(scratch / "control", 0)) > 2:
        raise tools.CannotTell(f"the control had {control} batches of 2 in a row")
    twos = longest_run_of_twos(scratch / "ahead", 1)
    return (
        twos > 3,
        f"a plain trainer got {twos} batches of 2 in a row, having asked for 32 (control: {control})",
    )


tools.main(judge, simulate=simulate, train=train)
