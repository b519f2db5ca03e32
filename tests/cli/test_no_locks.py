"""A file system with no locks is named as that."""

import errno
import fcntl
from unittest.mock import Mock

import pytest

import headrace
from headrace.core.errors import HeadraceError
from headrace.keeper.service import run_keeper
from headrace.launch.move import move_keepers
from tests.cli.test_outcome import new_run

STARTS = {
    "launch": lambda run: headrace.LocalRun(run.directory, training=["true"]).__enter__(),
    "keeper": lambda run: run_keeper(run, 0, None),
    "move": lambda run: move_keepers(run, ["127.0.0.1:2"]),
}


@pytest.mark.parametrize("start", STARTS)
@pytest.mark.parametrize("number", [errno.ENOSYS, 524])  # Lustre's answer, and that of Cray's DVS
def test_no_keeper_is_started_without_locks(tmp_path, monkeypatch, start, number):
    run = new_run(tmp_path)
    monkeypatch.setattr("headrace.keeper.service.start_logging", Mock())
    monkeypatch.setattr(fcntl, "flock", Mock(side_effect=OSError(number, "Not supported")))
    with pytest.raises(HeadraceError, match="has no locks"):
        STARTS[start](run)
