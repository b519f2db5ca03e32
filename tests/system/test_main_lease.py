"""`is_main` turns false when the trainer's node may have been replaced, though the script makes no call."""

import os
import signal
import subprocess
import sys
from contextlib import closing, contextmanager

import headrace
from tests.system.rig import ENV, until
from tests.system.test_leaving import Site, train
from tests.system.test_loops import SIMULATION

OTHER = """
import pathlib, sys, torch, headrace
directory, model = pathlib.Path(sys.argv[1]), torch.nn.Linear(2, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-4), run=directory, node="stager-0")
for batch in trainer.batches(4):
    (loss := model(batch["x"]).square().mean()).backward()
    trainer.step(loss)
    (directory / ("is-main" if trainer.is_main else "has-trained")).touch()
"""


@contextmanager
def main_trainer(directory, lost_after_s):
    simulation, settings = [sys.executable, "-c", SIMULATION], {"run": {"lost_after_s": lost_after_s}}
    with headrace.LocalRun(directory, simulation=simulation, settings=settings) as run:
        model, _, trainer = Site(run).join()
        with closing(trainer):
            until(lambda: train(model, trainer, 1) or trainer.is_main)
            yield trainer, run, model


def test_while_its_stager_is_paused(tmp_path):
    with main_trainer(tmp_path, lost_after_s=3) as (trainer, run, _):
        os.kill(stager := run.pid("stager-0"), signal.SIGSTOP)
        try:
            until(lambda: not trainer.is_main)
        finally:
            os.kill(stager, signal.SIGCONT)


def test_once_its_stager_has_died_and_another_has_taken_over_however_long_its_lease(tmp_path):
    with main_trainer(tmp_path, lost_after_s=3600) as (trainer, run, model):
        other = subprocess.Popen([sys.executable, "-c", OTHER, tmp_path], env=os.environ | ENV)
        try:
            until(lambda: train(model, trainer, 1) or (tmp_path / "has-trained").exists())
            until(lambda: run.status().get("version", 0) > trainer.version + 2)  # the run can do without it
            until(lambda: trainer.is_main)
            os.kill(run.pid("stager-0"), signal.SIGKILL)
            until((tmp_path / "is-main").exists)
            assert not trainer.is_main
            trainer.close()
        finally:
            other.kill()
            other.wait()


def test_but_not_because_its_stager_has_restarted(tmp_path):
    with main_trainer(tmp_path, lost_after_s=3600) as (trainer, run, _):
        os.kill(run.pid("stager-0"), signal.SIGKILL)
        until(lambda: run.status().get("lost_processes"))
        until(lambda: trainer.is_main)


def test_but_not_because_it_has_left(tmp_path):
    with main_trainer(tmp_path, lost_after_s=3600) as (trainer, _, _):
        trainer.close()
    assert trainer.is_main
