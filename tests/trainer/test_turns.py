"""Trainers take turns by locks that no other user can hold."""

import fcntl

import pytest

from headrace.launch.rundir import create_run
from headrace.trainer.frameworks.turns import taking_turns


def test_a_turn_is_a_lock_in_a_folder_that_only_the_runs_owner_can_open(tmp_path):
    create_run(tmp_path, {})
    with taking_turns(tmp_path, "saving"):
        (lock,) = tmp_path.rglob("saving.lock")
        assert lock.parent.stat().st_mode & 0o077 == 0
        with lock.open("rb") as other, pytest.raises(BlockingIOError):
            fcntl.flock(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
