"""Training loops that call the trainer from compiled code, or in inference mode."""

import sys

import pytest
import torch

import headrace

SIMULATION = """
import time, headrace, numpy as np
with headrace.Producer() as out:
    for step in range(3000):
        out.put(step, x=np.repeat(np.arange(20, dtype="f4"), 2).reshape(20, 2))
        time.sleep(0.02)
"""


@pytest.fixture
def parts(tmp_path):
    model = torch.nn.Linear(2, 1)
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", SIMULATION]):
        optimizer = torch.optim.Adam(model.parameters())
        trainer = headrace.Trainer(model, optimizer, run=tmp_path, node="stager-0")
        yield model, trainer
        trainer.close()


@pytest.mark.filterwarnings("ignore:.*non-leaf|.*not a leaf")
def test_a_step_may_be_taken_in_a_compiled_function_or_in_inference_mode(parts):
    model, trainer = parts

    def train(batch, step):
        loss = model(batch["x"]).mean()
        loss.backward()
        assert batch.kinds["default"].index.tolist() == batch["x"][:, 0].tolist()
        return step(loss)

    compiled = torch.compile(train, backend="eager")
    ways = [(train, torch.inference_mode()(trainer.step)), (compiled, trainer.step), (train, trainer.step)]
    for (way, step), batch in zip(ways * 2, trainer.batches(4), strict=False):
        assert way(batch, step).applied
    assert trainer.version == 6
