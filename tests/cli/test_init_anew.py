"""A new run from an old one's run.toml and secret turns the old one's processes away, but not its ranks."""

import shutil
import subprocess

import pytest

import headrace
from headrace.core.settings.run import Run
from headrace.transport.blocking import Connection
from headrace.transport.handshake import Refused
from tests.system.rig import HEADRACE, PATIENCE_S, until


def init_anew(directory):
    return subprocess.run([*HEADRACE, "init", directory, "--anew"], capture_output=True, text=True)


def test_a_leftover_of_a_run_that_never_closed_gets_no_word_in(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    new.mkdir(0o700)
    assert "Cannot read" in init_anew(new).stderr
    with headrace.LocalRun(old, feeders=0, stagers=0) as run:
        until(lambda: run.status().get("live"))
        for name in "run.toml", "secret":
            shutil.copy(old / name, new)
        assert "in use, by keepers that are running" in init_anew(new).stderr
    assert "A run has begun" in init_anew(old).stderr
    assert init_anew(new).returncode == 0
    leftover = Run.open(old)
    assert Run.open(new).local_address("feeder") == leftover.local_address("feeder")
    with headrace.LocalRun(new, feeders=0, stagers=0) as run:
        until(lambda: run.status().get("live"))
        with pytest.raises(Refused, match="founding"):
            Connection(leftover, Run.open(new).config.run.keepers[0], PATIENCE_S)
