"""A launcher restarts a trainer that makes no call, and loses none of its training where it can help that."""

import sys
from signal import SIGINT, SIGKILL

import pytest

import headrace
from headrace.core.settings.config import TrainingSettings
from headrace.launch.silence import Silence
from tests.cli.programs import SAMPLES, simulation
from tests.system.rig import PATIENCE_S

HANGS_ONCE = """
import os, sys, time, headrace, torch
mesh = headrace.team_mesh() if "WORLD_SIZE" in os.environ else None
model = torch.nn.Linear(2, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), mesh=mesh)
is_first_start = not os.path.exists(sys.argv[1])
for batch in trainer.batches(4):
    trainer.backward(loss := model(torch.ones(1, 2)).square().mean())
    trainer.step(loss)
    if is_first_start and trainer.version >= 3:
        open(sys.argv[1], "w").close()
        time.sleep(3600)
"""


class Watched:
    def __init__(self, **settings):
        self.silence, self.now, self.start, self.pulse = Silence(TrainingSettings(**settings), 0), 0, 1, 0

    def wait(self, seconds, calls=False, every_s=90):
        """Returns each signal, with how long after the wait's beginning it came."""
        began, sent = self.now, []
        while self.now < began + seconds:
            self.now, self.pulse = self.now + every_s, self.pulse + calls
            if number := self.silence.look(self.start, self.pulse, self.now):
                sent.append((self.now - began, number))
        return sent


def test_a_silent_trainer_is_interrupted_twice_and_then_killed_and_its_next_start_has_twice_as_long():
    trainer = Watched()
    assert trainer.wait(9000, calls=True) == []
    assert trainer.wait(2250) == [(1890, SIGINT), (2070, SIGINT), (2250, SIGKILL)]
    trainer.start += 1
    assert trainer.wait(90, calls=True) == []
    assert trainer.wait(3690) == [(3690, SIGINT)]


def test_nothing_is_timed_before_a_trainer_joins_or_after_it_leaves():
    trainer = Watched()
    assert trainer.wait(9000) + trainer.wait(90, calls=True) + trainer.wait(1800) == []
    trainer.pulse = 0
    assert trainer.wait(9000) == []


def test_one_that_waits_for_its_commit_is_left_to_and_one_that_then_fails_to_exit_is_not():
    trainer = Watched()
    assert trainer.wait(90, calls=True) + trainer.wait(1890) == [(1890, SIGINT)]
    assert trainer.wait(450, calls=True) == []
    trainer.pulse = 0
    assert [number for _, number in trainer.wait(900)] == [SIGINT, SIGKILL]


def test_one_that_catches_the_interrupt_and_trains_on_has_its_whole_limit_again():
    trainer = Watched()
    assert trainer.wait(90, calls=True) + trainer.wait(1890) == [(1890, SIGINT)]
    assert trainer.wait(900, calls=True) + trainer.wait(3600) == []


def test_time_for_which_the_job_was_suspended_does_not_count():
    trainer = Watched()
    assert trainer.wait(90, calls=True) + trainer.wait(86_400, every_s=86_400) + trainer.wait(1000) == []


@pytest.mark.parametrize("settings", [{"wait_for_trainer_s": 20}, {"hung_after_s": 20}])
def test_the_limit_is_a_setting(settings):
    trainer = Watched(**settings)
    assert trainer.wait(1, calls=True, every_s=1) + trainer.wait(21, every_s=1) == [(21, SIGINT)]


@pytest.mark.parametrize("team", [1, 2])
def test_a_hung_trainer_commits_shows_where_it_stood_and_is_started_again(tmp_path, team):
    training = [sys.executable, "-c", HANGS_ONCE, str(tmp_path / "hung")]
    settings = {"training": {"hung_after_s": 20, "checkpoint_every_s": 3600}}
    with headrace.LocalRun(
        tmp_path / "run", simulation=simulation(), training=training, team=team, settings=settings
    ) as run:
        run.wait(2 * PATIENCE_S)
    ledger = headrace.Ledger.open(run.directory)
    assert ledger.totals()["used"] == SAMPLES and all(version.survives for version in ledger.versions())
    assert "KeyboardInterrupt" in (log := (run.directory / "logs/trainer-0.log").read_text())
    assert log.count("Current thread 0x") == (0 if team == 1 else 2)  # a team needs the second interrupt
