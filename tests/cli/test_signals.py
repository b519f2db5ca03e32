"""What Ctrl-C and SIGTERM do to `headrace run`."""

import os
import shlex
import signal
import subprocess

import psutil
import pytest

import headrace
from headrace.client.outcome import outcome_of
from headrace.core.settings.run import Run
from headrace.launch.rundir import create_run, free_keepers
from tests.cli.programs import simulation, training
from tests.system.rig import ENV, HEADRACE, until

# Its restart file is written by a solver behind a script.
SOLVER = """
import signal
signal.signal(signal.SIGTERM, lambda *_: (open("restart", "w").close(), sys.exit()))
open("listening", "w").close()
time.sleep(3600)
"""
VALIDATES = "trainer.step(loss), trainer.version == 4 and (open('validating', 'w'), time.sleep(3600))"


@pytest.fixture
def launcher(tmp_path):
    rank = ["sh", "-c", '"$@"; exit', "sh", *simulation(close="", then=SOLVER)]
    programs = "--simulation", shlex.join(rank), "--training", shlex.join(training(8, VALIDATES))
    with (tmp_path / "output").open("w") as output, free_keepers(1) as keepers:
        settings = {"run": {"keepers": keepers}, "training": {"checkpoint_every_s": 3600}}
        (run := tmp_path / "run").mkdir(mode=0o700)
        create_run(run, settings | {"simulation": {"ranks": 1}})
        process = subprocess.Popen(
            ["env", "--default-signal=INT", *HEADRACE, "run", run, *programs],
            env=os.environ | ENV,
            cwd=tmp_path,
            stderr=output,
        )
        try:
            until(lambda: (tmp_path / "validating").exists() and (tmp_path / "listening").exists())
            yield process
        finally:
            process.kill()
            process.wait()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_the_first_signal_commits_and_saves_and_lets_the_simulation_end(launcher, tmp_path, number):
    launcher.send_signal(number)
    assert launcher.wait() == 128 + number
    status = headrace.status(run := tmp_path / "run")
    assert (status["phase"], status["committed"]) == ("closed", 4)
    assert len(headrace.SavedSamples(run)) > 0 and (tmp_path / "restart").exists()
    outcome = outcome_of(Run.open(run))
    assert outcome.why and not outcome.has_stream_ended  # so attached runs wait for the next launch
    assert headrace.overview(run)["succeeded"] is False


def test_a_second_signal_ends_a_close_that_cannot_go_on(launcher, tmp_path):
    family = psutil.Process(launcher.pid).children()
    next(each for each in family if "stager" in each.cmdline()).suspend()
    launcher.terminate()
    until(lambda: "ends it at once" in (tmp_path / "output").read_text())
    launcher.terminate()
    assert launcher.wait() == 143 and not any(each.is_running() for each in family)
