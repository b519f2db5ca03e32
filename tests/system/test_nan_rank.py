"""One rank blows up, while another has NaN for land, which the script masks."""

import math
import sys

import numpy as np

import headrace
from headrace.core.settings.run import Run
from headrace.storage.sample_files import Folder, SampleReader
from tests.system.rig import ENV, PATIENCE_S

SIMULATION = """
import headrace, numpy
with headrace.Producer() as out:
    for step in range(60):
        x = numpy.ones((8, 2), "f4")
        x[:, 0] = numpy.nan if out.rank == 0 else 1
        x[:, 1] = numpy.nan if out.rank == 2 else numpy.arange(8)
        out.put(step, x=x)
"""
TRAINING = """
import headrace, torch
model = torch.nn.Sequential(headrace.RunningNorm(1), torch.nn.Linear(1, 1))
def loss_of(batch):
    return model(batch["x"][:, 1:]).square().mean()
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3), evaluate=loss_of)
for batch in trainer.batches(16):
    assert batch["x"][torch.as_tensor(~batch.fresh), 1].isfinite().all()
    loss = loss_of(batch)
    loss.backward()
    trainer.step(loss)
"""


def test_its_samples_reach_no_statistic_score_or_save(tmp_path):
    simulation, training = ([sys.executable, "-c", code] for code in (SIMULATION, TRAINING))
    settings = {"training": {"held_out_share": 0.3, "held_out_steps": 2, "evaluate_every": 1}}
    with headrace.LocalRun(
        tmp_path, simulation=simulation, ranks=3, training=training, settings=settings, env=ENV
    ) as run:
        run.wait(PATIENCE_S)
    ledger = headrace.Ledger.open(tmp_path)
    assert {put.rank for put, used in ledger.used_by_lot().items() if used} == {0, 1}
    assert all(value.isfinite().all() for value in ledger.state_dict().values())
    assert ledger.held_out_losses() and all(math.isfinite(each.loss) for each in ledger.held_out_losses())
    (path,) = Folder(Run.open(tmp_path)).path.iterdir()
    with path.open("rb") as file:
        saved = np.concatenate(
            [columns.data.view("f4").reshape(-1, 2) for _, columns, _ in SampleReader(file)]
        )
    assert np.isnan(saved).any(axis=0).tolist() == [True, False]
