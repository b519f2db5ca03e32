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


@pytest.mark.parametrize("death", ["os.kill(os.getpid(), 9)", "raise ValueError"])
def test_it_is_dropped_before_the_launcher_gives_up(tmp_path, death):
    simulation, training = (
        [sys.executable, "-c", code] for code in (SIMULATION, TRAINING.format(death=death))
    )
    with headrace.LocalRun(tmp_path, simulation=simulation, training=training, env=ENV) as run:
        run.wait(PATIENCE_S)
    ledger = headrace.Ledger.open(tmp_path)
    (put,) = ledger.lots()
    assert ledger.fate((*put[:4], 17)).reason == "fatal"
    assert ledger.totals()["dropped"]["fatal"] <= 2
