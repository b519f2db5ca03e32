"""Keepers are lost with their machines, and replaced in a live run. No two roles share a file."""

import contextlib
import os
import shutil
import subprocess

import pytest

import headrace
from headrace.core.settings.run import Run
from headrace.launch.rundir import create_run, free_keepers
from headrace.storage.identity import has_voted
from headrace.transport.keeper_addresses import REPLACED_FILE, KeeperAddresses
from headrace.watch.overview import Watcher
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until


class Machines:
    def __init__(self, rig, root, exits):
        self.rig, self.root, self.exits, self.processes = rig, root, exits, {}

    def home(self, machine):
        """It is given the run.toml that the run began with."""
        if not (home := self.root / machine).exists():
            home.mkdir(mode=0o700)
            for name in "run.toml", "secret":
                shutil.copy(self.rig.directory / name, home)
        return home

    def start(self, name, machine, command):
        own = {"RUN": self.home(machine), "NODE": machine, "NAME": name, "RANK": 0}
        env = os.environ | ENV | {f"HEADRACE_{key}": str(value) for key, value in own.items()}
        with (self.root / f"{name}.log").open("w") as log:
            self.processes[name] = self.exits.enter_context(subprocess.Popen(command, env=env, stderr=log))
        self.exits.callback(self.processes[name].kill)

    def role(self, machine, verb, *options):
        self.start(machine, machine, [*HEADRACE, verb, self.home(machine), *options])

    def kill(self, name):
        self.processes[name].kill()
        self.processes.pop(name).wait()

    def refusal(self, name):
        assert self.processes.pop(name).wait(PATIENCE_S) == 1
        return (self.root / f"{name}.log").read_text()

    def keepers_known_to(self, machine):
        return KeeperAddresses(Run.open(self.home(machine))).current


@pytest.fixture
def machines(rig, tmp_path):
    with contextlib.ExitStack() as exits:
        yield Machines(rig, tmp_path, exits)


def test_all_three_are_replaced_in_turn_while_training_goes_on(rig, machines):
    addresses = machines.exits.enter_context(free_keepers(6))
    old, new = addresses[:3], addresses[3:]
    rig.directory.mkdir(mode=0o700)
    create_run(rig.directory, {"run": {"keepers": old}, "training": {"checkpoint_every_s": 1}})
    for index in range(3):
        machines.role(f"old-{index}", "keeper", f"--index={index}")
    machines.role("feeder", "feeder")
    machines.role("stager", "stager")
    machines.start("rank", "feeder", rig.command("simulation", "--step-s=0.5"))
    machines.start("trainer", "stager", rig.command("training"))
    rig.see_training("trainer")
    until(lambda: all(has_voted(Run.open(machines.home(f"old-{n}")), n, old[n]) for n in range(3)))
    until(lambda: headrace.status(rig.directory).get("committed", 0) > 0, "for a commit")

    machines.kill("old-0")
    settings = machines.home("new-0") / "run.toml"
    settings.write_text(settings.read_text().replace(old[0], new[0]))
    machines.role("new-0", "keeper", "--index=0")
    assert f"--index 0 --replace-at {new[0]}`" in machines.refusal("new-0")
    until(lambda: "--index 0 --replace-at" in str(Watcher(Run.open(rig.directory)).look()), "for status")

    for index in range(3):
        if index:
            machines.kill(f"old-{index}")
            rig.see_training("trainer")
        name = f"new-{index}"
        if index == 2:  # no address in its run.toml leads anywhere now
            shutil.copy(machines.home("new-1") / REPLACED_FILE, machines.home(name))
        machines.role(name, "keeper", f"--index={index}", f"--replace-at={new[index]}")
        until(lambda n=index, name=name: has_voted(Run.open(machines.home(name)), n, new[n]), f"for {name}")
        until(lambda: headrace.status(rig.directory)["live"], "for this reader to hear of it")
        if not index:
            machines.role("old-0", "keeper", "--index=0")
            assert f"has been replaced by one at {new[0]}" in machines.refusal("old-0")
    for machine in "feeder", "stager":
        until(lambda machine=machine: machines.keepers_known_to(machine) == tuple(new), f"for the {machine}")
    rig.see_training("trainer")

    rig.notes.flag("finish")
    assert machines.processes["rank"].wait(PATIENCE_S) == 0
    headrace.stop(rig.directory)
    assert {process.wait(PATIENCE_S) for process in machines.processes.values()} == {0}
    for index in range(3):
        shutil.move(machines.home(f"new-{index}") / f"keeper-{index}", rig.directory)
    rig.check(headrace.Ledger.open(rig.directory))
