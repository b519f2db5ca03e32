"""A launcher's trainers follow the orders of `headrace retrain`. Shells stand in for the training scripts."""

import errno
import os
import signal
from contextlib import closing, suppress
from types import SimpleNamespace
from unittest.mock import Mock

import psutil
import pytest

from headrace.client.exits import Exits, ExitsWriter
from headrace.client.training_order import (
    order_training,
    read_orders,
    refuse_called_off,
)
from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from headrace.launch.children import ChildFactory
from headrace.launch.rundir import create_run
from headrace.launch.slurm.job import SlurmJob
from headrace.launch.supervisor import Supervisor
from headrace.launch.team import team_command
from headrace.launch.trainers import LaunchedTrainers, begin_with_own_command, command_to_join_with
from tests.system.rig import until

OLD, NEW = ["sleep", "300"], ["sh", "-c", "echo $WORD >> started; exec sleep 300"]


class Machine:
    def __init__(self, run, supervisor, pointer):
        self.run, self.supervisor, self.pointer = run, supervisor, pointer
        self.trainers = LaunchedTrainers(run, supervisor)
        self.first = self.trainers.enlist(ChildFactory(run.directory, 1).trainer("trainer-0", OLD, "node", 0))

    def pid(self, name="trainer-0"):
        return name in self.supervisor.children and self.supervisor.pid(self.supervisor.children[name])

    def until(self, condition):
        return until(lambda: self.trainers.follow_orders() or condition())

    def started(self):
        path = self.run.directory / "started"
        return path.read_text().split() if path.exists() else []


@pytest.fixture
def machine(tmp_path, monkeypatch):
    create_run(tmp_path, {"run": {"keepers": ["127.0.0.1:1"]}})
    pointer = SimpleNamespace(retrains=0, phase=Phase.RUNNING)
    monkeypatch.setattr("headrace.launch.trainers.latest_pointer", lambda run: pointer)
    monkeypatch.chdir(tmp_path)
    with closing(Supervisor()) as supervisor:
        supervisor.add((made := Machine(Run.open(tmp_path), supervisor, pointer)).first)
        yield made


def test_the_new_process_takes_the_old_ones_place_and_its_command_lasts_until_a_new_launch(
    machine, monkeypatch
):
    old = machine.pid()
    with order_training(machine.run, 1, NEW, {"WORD": "one"}):
        monkeypatch.chdir("/")
        machine.until(machine.started)
        new, machine.pointer.retrains = machine.pid("new-trainer-0"), 1
    machine.until(lambda: machine.pid() == new)
    assert not psutil.pid_exists(old) and list(machine.supervisor.children) == ["trainer-0"]
    os.kill(new, signal.SIGKILL)
    machine.until(lambda: machine.started() == ["one", "one"])
    with order_training(machine.run, 2, None, {"WORD": "two"}):
        machine.until(lambda: machine.started() == ["one", "one", "two"])

    assert Machine(machine.run, None, None).first.argv == NEW  # as after a requeue
    begin_with_own_command(machine.run, OLD)
    assert Machine(machine.run, None, None).first.argv == OLD


def test_a_job_that_joins_never_goes_back_to_a_command_that_was_replaced(machine):
    run, here = machine.run, os.getcwd()
    begin_with_own_command(run, NEW, 10)
    assert command_to_join_with(run, OLD, 5) == (OLD, None)
    with order_training(run, 1, NEW, {}):
        machine.pointer.retrains = 1
    begin_with_own_command(run, team_command(4, NEW), 20)
    assert command_to_join_with(run, team_command(2, OLD), 15) == (team_command(2, NEW), here)
    assert command_to_join_with(run, ["own"], 20) == (["own"], None)
    begin_with_own_command(run, ["newer"], 30)
    begin_with_own_command(run, [], 50)
    assert command_to_join_with(run, OLD, 15) == (["newer"], here)


@pytest.mark.parametrize(
    ("job", "requeues", "follows"), [("1", 1, True), ("1", 0, False), ("2", 1, False), ("3", 1, False)]
)
def test_a_requeued_job_runs_the_retrains_command_whatever_was_launched_since(
    machine, monkeypatch, job, requeues, follows
):
    ExitsWriter(machine.run, Exits()).hand_on(jobs={"1": False, "3": False})
    with order_training(machine.run, 1, NEW, {}):
        machine.pointer.retrains = 1
    for number in "234":  # the launch of 3 is a later command of its script
        begin_with_own_command(machine.run, ["typo"], 20, number)
    monkeypatch.setattr("headrace.launch.slurm.job.Nodes", lambda *given: Mock(given=given[-1]))
    for name in "SLURM_JOB_ID", "SLURMD_NODENAME":
        monkeypatch.setenv(name, job)
    started = Mock(run=machine.run, _allocation=Mock(id=job, requeues=requeues), _options=Mock(training=OLD))
    spec = SlurmJob._start_nodes(started).given
    assert (spec.training, spec.training_cwd) == ((NEW, os.getcwd()) if follows else (OLD, None))


def test_a_retrain_with_no_command_leaves_a_trainer_in_its_directory(machine):
    with order_training(machine.run, 1, None, {}):
        machine.pointer.retrains = 1
    (trainer := ChildFactory(machine.run.directory, 1).trainer("trainer-0", OLD, "node", 0)).cwd = "/there"
    assert LaunchedTrainers(machine.run, None).enlist(trainer).cwd == "/there"


def test_an_order_that_a_new_launch_has_deleted_has_failed(machine):
    with order_training(machine.run, 1, NEW, {}) as order:
        assert not order.failure()
        begin_with_own_command(machine.run, OLD)
        assert "launched again" in order.failure()


@pytest.mark.parametrize(
    "argv, said", [(["sh", "-c", "echo typo; exit 3"], "typo"), (["no-such"], "no-such")]
)
def test_a_command_that_fails_to_start_is_reported_and_leaves_the_old_process_alone(machine, argv, said):
    old = machine.pid()
    with order_training(machine.run, 1, argv, {}) as order:
        assert said in machine.until(order.failure)
        machine.until(lambda: list(machine.supervisor.children) == ["trainer-0"])
        with pytest.raises(HeadraceError, match="the other"), order_training(machine.run, 1, NEW, {}):
            pass
    assert machine.pid() == old


@pytest.mark.parametrize("lands", [False, True])
def test_the_pointer_decides_on_an_order_that_was_withdrawn_and_no_old_script_starts_meanwhile(
    machine, lands
):
    with pytest.raises(KeyboardInterrupt), order_training(machine.run, 1, NEW, {"WORD": "one"}):
        assert not machine.first.may_restart()  # though the order has yet to be followed
        os.kill(machine.pid(), signal.SIGKILL)
        machine.until(machine.started)
        machine.first.held = True
        raise KeyboardInterrupt
    machine.until(lambda: not machine.pid("new-trainer-0"))
    machine.pointer.retrains, machine.first.held = int(lands), False
    machine.until(lambda: machine.pid() and len(machine.started()) == 1 + lands)
    assert machine.first.starts == (1 if lands else 2)


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_a_new_trainer_that_outlives_its_order_does_not_take_over(machine, monkeypatch, is_withdrawn):
    with suppress(KeyboardInterrupt), order_training(machine.run, 1, NEW, {}) as placed:
        for name, value in read_orders(machine.run)[-1].env.items():
            monkeypatch.setenv(name, value)
        refuse_called_off(machine.run)
        if is_withdrawn:
            raise KeyboardInterrupt
        placed.fail("Another exited.")
    with pytest.raises(HeadraceError, match="called off"):
        refuse_called_off(machine.run)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_an_order_ends_though_the_disk_is_full(machine, monkeypatch, is_interrupted):
    def write_nothing(path, *_, **__):
        path.touch()
        raise full

    full = OSError(errno.ENOSPC, "No space left on device")
    with suppress(KeyboardInterrupt), order_training(machine.run, 1, NEW, {}) as placed:
        monkeypatch.setattr("pathlib.Path.write_text", write_nothing)
        monkeypatch.setattr("headrace.client.training_order.try_to_write", lambda *_: full)
        if is_interrupted:
            raise KeyboardInterrupt
        placed.fail("It exited.")
    assert "disk was full" in placed.failure() and machine.first.may_restart()
