"""Each role started by itself, with its own directory and its own address, and no launcher."""

import contextlib
import os
import re
import subprocess
import time

import psutil
import pytest

import headrace
from headrace.launch.rundir import free_keepers
from tests.system.rig import ENV, HEADRACE, PATIENCE_S

MACHINES = {
    "keeper-0": "127.0.1.1",
    "keeper-1": "127.0.1.2",
    "keeper-2": "127.0.1.3",
    "stager-0": "127.0.2.1",
    "stager-1": "127.0.2.2",
    "feeder-0": "127.0.3.1",
}
DOWNSTREAM = ["rank", "feeder-0", "stager-0", "trainer", "stager-1", "keeper-2", "keeper-1", "keeper-0"]
MIXED = ["trainer", "keeper-1", "keeper-0", "stager-1", "feeder-0", "rank", "stager-0", "keeper-2"]


def describe(rig, root, name):
    """A process's machine and command."""
    if name == "rank":
        return "feeder-0", rig.command("simulation", "--step-s=0.5")
    if name == "trainer":
        return "stager-1", rig.command("training")
    role, _, index = name.partition("-")
    options = ["--index", index] if role == "keeper" else ["--host", MACHINES[name]]
    return name, [*HEADRACE, role, root / name, *options]


def listening_at(process):
    family = [psutil.Process(process.pid), *psutil.Process(process.pid).children()]
    return {c.laddr.ip for member in family for c in member.net_connections("inet") if not c.raddr}


@pytest.mark.parametrize("order", [DOWNSTREAM, MIXED], ids=["downstream", "mixed"])
def test_any_start_order_works_with_no_shared_file(rig, tmp_path, order):
    with free_keepers(3) as free, contextlib.ExitStack() as exits:
        keepers = [f"{MACHINES[f'keeper-{i}']}:{address.split(':')[1]}" for i, address in enumerate(free)]
        subprocess.run([*HEADRACE, "init", rig.directory, "--keepers", ",".join(keepers)], check=True)
        secret = (rig.directory / "secret").read_text()
        for machine in MACHINES:
            (tmp_path / machine).mkdir()
            (tmp_path / machine / "run.toml").write_bytes((rig.directory / "run.toml").read_bytes())

        processes = {}
        for name in order:
            machine, command = describe(rig, tmp_path, name)
            own = {"RUN": tmp_path / machine, "NODE": machine, "SECRET": secret, "NAME": name, "RANK": 0}
            env = os.environ | ENV | {f"HEADRACE_{key}": str(value) for key, value in own.items()}
            processes[name] = exits.enter_context(subprocess.Popen(command, env=env))
            exits.callback(processes[name].kill)
            time.sleep(0.7)
        rig.see_training("trainer", steps=10)

        assert {name: listening_at(processes[name]) for name in MACHINES} == {
            name: {address} for name, address in MACHINES.items()
        }
        assert headrace.Ledger.open(rig.directory).totals()["offered"] > 0, "read over the network"
        rig.notes.flag("finish")
        assert processes["rank"].wait(PATIENCE_S) == 0
        headrace.stop(rig.directory)
        assert {name: p.wait(PATIENCE_S) for name, p in processes.items()} == dict.fromkeys(order, 0)

    for machine in MACHINES:
        files = {path.name for path in (tmp_path / machine).iterdir()} - {"run.toml"}
        keepers_own = {machine, f"reached-{machine[-1]}.json"}
        saved = {"carry-over"} if machine == "stager-1" else set()  # the trainer's node has the reservoir
        by_role = {"keeper": keepers_own, "feeder": {"logs"}, "stager": saved}
        assert files == by_role[machine.split("-")[0]]
    logs = tmp_path / "feeder-0/logs"
    notes = list(logs.glob("*.starts"))  # if the rank was up before its feeder
    others = [path for path in logs.rglob("*") if path not in notes and path.suffix != ".unread"]  # a folder
    assert [(path.name, path.stat().st_size) for path in others] == [("feeder-0.feeder", 20)]
    assert re.fullmatch(r"(\n0 \d+\n)?", "".join(path.read_text() for path in notes))
    for index in range(3):
        ledger = rig.check(headrace.Ledger.open(_with_secret(tmp_path / f"keeper-{index}", secret), close=1))
        assert ledger.totals()["dropped"] == {}


def _with_secret(directory, secret):
    (directory / "secret").touch(0o600)
    (directory / "secret").write_text(secret)
    return directory
