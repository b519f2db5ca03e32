"""A launcher goes on although another program has a port of its stopped keeper."""

import socket

import pytest

import headrace
from headrace.core.settings.run import Run
from tests.system.rig import PATIENCE_S, until


@pytest.mark.parametrize("offset", [0, 2])
def test_a_closed_run_goes_on_at_other_ports(tmp_path, offset):
    def open_and_close():
        with headrace.LocalRun(tmp_path / "run", feeders=0, stagers=0) as local:
            until(lambda: local.status().get("phase") == "running" and local.status().get("live"))
            close = headrace.stop(local.directory)
            local.wait(PATIENCE_S)
        return close, Run.open(local.directory).config.run.keepers[0]

    close, keeper = open_and_close()
    with socket.create_server(("127.0.0.1", int(keeper.rpartition(":")[2]) + offset)):
        next_close, next_keeper = open_and_close()
    assert next_close > close and next_keeper != keeper
