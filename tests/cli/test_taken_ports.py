"""Two runs with the same ports, whose launchers start before either keeper has bound them."""

from contextlib import ExitStack

from headrace.core.settings.run import Run
from headrace.launch.rundir import create_run, free_keepers
from headrace.launch.taken_ports import leave_taken_ports


def test_the_first_launcher_keeps_the_ports_and_the_second_moves(tmp_path, monkeypatch):
    monkeypatch.setattr("headrace.launch.taken_ports.DYING_S", 0.0)
    with free_keepers(1) as keepers, ExitStack() as exits:
        addresses = []
        for name in "first", "second":
            (tmp_path / name).mkdir(mode=0o700)
            create_run(tmp_path / name, {"run": {"keepers": keepers}})
            addresses.append(leave_taken_ports(Run.open(tmp_path / name), exits).config.run.keepers)
    assert addresses[0] == tuple(keepers) != addresses[1]
