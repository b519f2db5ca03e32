"""Training loops that call the trainer from compiled code, in inference mode, or in a forked process."""

import subprocess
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


FORKED = """
import multiprocessing, sys, headrace, torch

def train():
    model = torch.nn.Linear(2, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters()), run=sys.argv[1], node="stager-0")
    for _, batch in zip(range(3), trainer.batches(4)):
        (loss := model(batch["x"]).mean()).backward()
        trainer.step(loss)

multiprocessing.get_context("fork").Process(target=train).start()
"""


def test_a_forked_trainer_that_just_returns_has_its_version_committed(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", SIMULATION]) as run:
        subprocess.run([sys.executable, "-c", FORKED, tmp_path], check=True, timeout=120)
        assert run.status()["committed"] == 3


def test_a_statistic_belongs_to_the_batch_that_the_loop_was_on_and_a_scaled_gradient_is_refused(tmp_path):
    model = torch.nn.Sequential(norm := headrace.RunningNorm(2), torch.nn.Linear(2, 1))
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", SIMULATION]):
        trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters()), run=tmp_path, node="stager-0")
        for batch in trainer.batches(4):  # a fit to a look at the data
            norm(batch["x"])
            break
        with pytest.raises(headrace.HeadraceError, match="no step to share"):
            next(trainer.batches(4))
        for batch in trainer.batches(4):
            model[1](batch["x"]).mean().backward()
            trainer.step(1.0)
            break
        for batches in (
            trainer.batches,
            lambda size: headrace.Loader(size, lambda b: b, trainer=trainer),
        ) * 2:
            for batch in batches(4):
                assert not norm.count
                norm(batch["x"])
                break
        for batch in trainer.batches(4):
            torch.amp.GradScaler("cpu").scale(loss := model(batch["x"]).mean()).backward()
            with pytest.raises(headrace.HeadraceError, match="still scaled"):
                trainer.step(loss)
            break
        for batch in trainer.batches(4):
            model(batch["x"]).mean().backward()
            if trainer.step(1.0, metrics={"loss": 2.0}).applied:
                break
        assert trainer.metrics == {"loss": 1.0}
        norm(next(trainer.batches(4))["x"])  # once that loop has been left
        with pytest.raises(headrace.HeadraceError, match="no step to share"):
            next(trainer.batches(4))
        trainer.close()
