"""What a launcher leaves alone: another's live run, and a trainer that is still starting."""

import shutil
import subprocess
import sys
import threading
import time

import pytest

import headrace
from headrace.client.exits import STOP_FILE
from headrace.core.messages import Stop
from headrace.launch import launcher, lifecycle, rundir
from headrace.launch.local_launcher import LocalLauncher
from headrace.launch.rundir import create_run, free_keepers
from tests.cli.programs import SAMPLES, simulation, training
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until


def test_a_launch_beside_live_keepers_is_refused_and_changes_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(rundir, "DYING_S", 0.0)
    (live := tmp_path / "live").mkdir(0o700)
    with free_keepers(1) as keepers:
        create_run(live, {"run": {"keepers": keepers}})
        copy = shutil.copytree(live, tmp_path / "copy")
        with subprocess.Popen([*HEADRACE, "keeper", live], stderr=subprocess.DEVNULL) as keeper:
            try:
                until(lambda: headrace.overview(live)["live"])
                (stop := copy / STOP_FILE).touch()
                for directory in (live, copy):
                    with (
                        pytest.raises(headrace.HeadraceError, match="running already"),
                        headrace.LocalRun(directory),
                    ):
                        pass
                assert stop.exists() and headrace.status(live)["phase"] == "running"
            finally:
                keeper.kill()


def test_the_end_of_the_simulation_sets_no_limit_on_a_trainer_that_is_still_starting(tmp_path, monkeypatch):
    monkeypatch.setattr(lifecycle, "STOP_PATIENCE_S", 0.0)
    stops, ask = [], launcher.ask
    monkeypatch.setattr(launcher, "ask", lambda run, what, s: stops.append(what) or ask(run, what, s))
    wait = f"import os, time\nwhile not os.path.exists({str(go := tmp_path / 'go')!r}): time.sleep(0.05)\n"
    slow = [sys.executable, "-c", wait + training()[-1]]
    settings = {"simulation": {"ranks": 0}}
    with headrace.LocalRun(
        tmp_path / "run", simulation=simulation(), training=slow, settings=settings, env=ENV
    ) as run:
        until(lambda: run.status().get("phase", "running") != "running")
        go.touch()
        run.wait(PATIENCE_S)
    assert {stop.patience_s for stop in stops if isinstance(stop, Stop)} == {None}
    assert headrace.Ledger.open(tmp_path / "run").totals()["used"] == SAMPLES


def test_no_thread_of_a_launcher_outlasts_it(tmp_path, monkeypatch):
    """One that is reading the ledger as Python exits aborts the process."""
    followers, follow = [], LocalLauncher.follow

    def follow_slowly(self):
        followers.append(threading.current_thread())
        follow(self)
        time.sleep(1)

    monkeypatch.setattr(LocalLauncher, "follow", follow_slowly)
    with headrace.LocalRun(tmp_path, wrap=lambda name, argv: ["sleep", "300"]):
        until(lambda: followers)
    assert not followers[0].is_alive()
