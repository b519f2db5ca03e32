"""`is_main` turns false when the trainer's node may have been replaced, though the script makes no call."""

import os
import signal
import sys
from contextlib import closing, contextmanager

import headrace
from tests.system.rig import until
from tests.system.test_leaving import Site, train
from tests.system.test_loops import SIMULATION


@contextmanager
def main_trainer(directory, lost_after_s):
    simulation, settings = [sys.executable, "-c", SIMULATION], {"run": {"lost_after_s": lost_after_s}}
    with headrace.LocalRun(directory, simulation=simulation, settings=settings) as run:
        model, _, trainer = Site(run).join()
        with closing(trainer):
            until(lambda: train(model, trainer, 1) or trainer.is_main)
            yield trainer, run.pid("stager-0")


def test_while_its_stager_is_paused(tmp_path):
    with main_trainer(tmp_path, lost_after_s=3) as (trainer, stager):
        os.kill(stager, signal.SIGSTOP)
        try:
            until(lambda: not trainer.is_main)
        finally:
            os.kill(stager, signal.SIGCONT)


def test_once_its_stager_has_died_however_long_its_lease(tmp_path):
    with main_trainer(tmp_path, lost_after_s=3600) as (trainer, stager):
        os.kill(stager, signal.SIGKILL)
        until(lambda: not trainer.is_main)


def test_but_not_because_it_has_left(tmp_path):
    with main_trainer(tmp_path, lost_after_s=3600) as (trainer, _):
        trainer.close()
    assert trainer.is_main
