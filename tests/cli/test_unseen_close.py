"""A launcher that is killed before it has noted the close answers for that close, and for no later one."""

import shlex
import signal
import subprocess

import pytest

import headrace
from headrace.client.close_detector import last_close
from headrace.client.exits import Exits, ExitsWriter, last_launch
from headrace.client.outcome import outcome_of
from headrace.core.settings.run import Run
from tests.cli.programs import simulation, training
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until


def test_one_that_is_paused_across_the_close_and_killed_has_not_succeeded(tmp_path):
    directory, began, go = tmp_path / "run", tmp_path / "began", tmp_path / "go"
    waits = f"open('{began}', 'w')\n    while not os.path.exists('{go}'): time.sleep(0.02)\n    out.close()"
    programs = shlex.join(simulation(close=waits, then="sys.exit(3)")), shlex.join(training())
    argv = [*HEADRACE, "run", directory, "--simulation", programs[0], "--training", programs[1]]
    with subprocess.Popen(argv, env=ENV, stdout=subprocess.DEVNULL) as launcher:
        try:
            until(lambda: began.exists() and headrace.status(directory)["version"] > 0)
            launcher.send_signal(signal.SIGSTOP)
            go.touch()
            headrace.stop(directory)
        finally:
            launcher.kill()
    run = Run.open(directory)
    until(lambda: last_close(run))
    assert last_launch(run).close is None
    seen = headrace.overview(directory)
    assert (seen["succeeded"], seen["verdict"]["code"]) == (False, "launch_failed")

    ExitsWriter(run, Exits(earlier_close=last_close(run)))  # the next dies before it opens the run
    assert "killed" in outcome_of(run).exits.gave_up


@pytest.mark.parametrize("had_closed", [False, True])
def test_a_close_by_hand_after_its_death_is_not_its_own(tmp_path, had_closed):
    with headrace.LocalRun(tmp_path, feeders=0, stagers=0) as local:
        until(lambda: local.status().get("live"))
        if had_closed:
            headrace.stop(tmp_path, 0)
            local.wait(PATIENCE_S)
    run = Run.open(tmp_path)
    ExitsWriter(run, Exits())  # as a launcher leaves it that never saw a close
    with subprocess.Popen([*HEADRACE, "keeper", tmp_path, *["--resume=1"] * had_closed], env=ENV) as keeper:
        try:
            until(lambda: (seen := headrace.status(tmp_path))["live"] and seen["phase"] == "running")
            headrace.stop(tmp_path, 0)
            until(lambda: last_close(run))
        finally:
            keeper.terminate()
    assert outcome_of(run).exits is None
