"""One sample ends every trainer that is given it, and the run still closes."""

import sys

import pytest

import headrace
from tests.system.rig import ENV, PATIENCE_S

SIMULATION = """
import headrace, numpy
with headrace.Producer() as out:
    out.put(0, x=numpy.arange(40, dtype="f4")[:, None])
"""
TRAINING = """
import headrace, os, torch
model = torch.nn.Linear(1, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-5))
for batch in trainer.batches(8):
    if (batch["x"] == 17).any():
        {death}
    loss = model(batch["x"]).square().mean()
    loss.backward()
    trainer.step(loss)
"""
KILLED_IN_THE_COPY = """
import os, headrace.trainer.team.alone as module
def copy(*arguments, make=module.Batch):
    batch = make(*arguments)
    return os.kill(os.getpid(), 9) if (batch["x"] == 17).any() else batch
module.Batch = copy
"""


@pytest.mark.parametrize(
    "script",
    [
        TRAINING.format(death="os.kill(os.getpid(), 9)"),
        TRAINING.format(death="raise ValueError"),
        KILLED_IN_THE_COPY + TRAINING.format(death="pass"),
    ],
    ids=["killed", "error", "killed-in-the-copy"],
)
def test_it_is_dropped_before_the_launcher_gives_up(tmp_path, script):
    simulation, training = ([sys.executable, "-c", code] for code in (SIMULATION, script))
    with headrace.LocalRun(tmp_path, simulation=simulation, training=training, env=ENV) as run:
        run.wait(PATIENCE_S)
    ledger = headrace.Ledger.open(tmp_path)
    (put,) = ledger.lots()
    assert ledger.fate((*put[:4], 17)).reason == "fatal"
    assert ledger.totals()["dropped"]["fatal"] <= 2


# Three trainers end as the prelude says, and then comes a fourth that trains.
THREE_THEN_ONE = """
import contextlib, headrace, sys, torch
model = torch.nn.Linear(1, 1)
def join():
    return headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-5))
{prelude}
for _ in range(3):
    with contextlib.suppress(ZeroDivisionError):
        fail()
trainer = join()
for batch in trainer.batches(64):
    loss = model(batch["x"]).square().mean()
    loss.backward()
    trainer.step(loss)
"""
EARLIER_ERROR_AT_A_PROMPT = """
sys.ps1, sys.last_value = ">>> ", ValueError()
def fail():
    with contextlib.closing(join()) as trainer:
        next(trainer.batches(64))
"""
CTRL_C_WHILE_FETCHING_AHEAD = """
def fail():
    def ctrl_c(*_):
        raise KeyboardInterrupt
    with contextlib.closing(join()) as trainer, contextlib.suppress(KeyboardInterrupt):
        next(batches := trainer.batches(64))
        trainer._link.receive = ctrl_c
        try:
            next(batches)
        finally:
            del trainer._link.receive
"""
NO_ROOM_FOR_A_COPY = """
def fail():
    with contextlib.closing(join()) as trainer:
        trainer._driver._copy_batch = lambda *_: 1 / 0
        next(trainer.batches(64))
"""


@pytest.mark.parametrize(
    ("prelude", "is_fatal"),
    [(EARLIER_ERROR_AT_A_PROMPT, False), (CTRL_C_WHILE_FETCHING_AHEAD, False), (NO_ROOM_FOR_A_COPY, True)],
    ids=["prompt", "ctrl-c", "copy"],
)
def test_only_an_error_that_a_batch_can_have_caused_counts_against_it(tmp_path, prelude, is_fatal):
    simulation, training = (
        [sys.executable, "-c", code] for code in (SIMULATION, THREE_THEN_ONE.format(prelude=prelude))
    )
    settings = {"training": {"replay_share": 0.0}}
    with headrace.LocalRun(
        tmp_path, simulation=simulation, training=training, settings=settings, env=ENV
    ) as run:
        run.wait(PATIENCE_S)
    assert bool(headrace.Ledger.open(tmp_path).totals()["dropped"].get("fatal")) == is_fatal
