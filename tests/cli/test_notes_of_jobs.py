"""What a job must tell another, or its own next start, outlasts a full disk and a requeue."""

import errno
from contextlib import redirect_stdout
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from headrace.client.exits import (
    STOP_FILE,
    Exits,
    ExitsWriter,
    forget_stop,
    handed_on,
    is_launched,
    is_stop_asked,
    last_launch,
    try_to_write,
)
from headrace.client.outcome import RunState, outcome_of
from headrace.core.errors import HeadraceError
from headrace.core.settings.run import NO_LOCKS_FILE, Run
from headrace.core.stored.records import FileRef, Phase
from headrace.launch import record, starts
from headrace.launch.rundir import create_run
from headrace.launch.slurm import job, simulation_job
from headrace.launch.slurm.node import NodeNotes, NodeSpec
from headrace.launch.slurm.placement import NodeRoles
from headrace.launch.slurm.steps import Nodes

FULL = OSError(errno.ENOSPC, "No space left on device")


@pytest.fixture
def run(tmp_path):
    create_run(tmp_path, {"run": {"keepers": ["127.0.0.1:1"]}})
    return Run.open(tmp_path)


def test_a_simulations_end_is_noted_once_the_disk_has_room(run, monkeypatch):
    monkeypatch.setattr(starts, "try_to_write", lambda *_: FULL)
    (writer := starts.StartsWriter(run)).note(failure="")
    assert writer.catch_up(0) is FULL
    monkeypatch.setattr("time.sleep", lambda _: monkeypatch.setattr(starts, "try_to_write", try_to_write))
    assert writer.catch_up(60) is None and starts.read_starts(run).failure == ""


def test_a_job_that_is_requeued_in_its_drain_keeps_the_simulations_failure(run, monkeypatch):
    ExitsWriter(run, Exits(job="1", simulation="it exited with 3"))
    monkeypatch.setattr(record, "latest_pointer", lambda _: Mock(phase=Phase.DRAINING, segment=None))
    again = Mock(launch=record.Launch(run, "1"), attachment=None, lifecycle=Mock(failures={}))
    assert job.SlurmJob.program_failures(again)[0] == "it exited with 3"


@pytest.mark.parametrize(
    ("later_s", "phase", "ends"),
    [(-5, Phase.CLOSED, True), (5, Phase.CLOSED, False), (-5, Phase.RUNNING, False)],
)
def test_a_stop_holds_for_a_job_that_had_yet_to_start(run, monkeypatch, later_s, phase, ends):
    (mark := run.directory / STOP_FILE).touch()
    monkeypatch.setattr(job, "phase_on_disk", lambda _: phase)
    allocation = Mock(requeues=0, submitted_at=Mock(return_value=mark.stat().st_mtime + later_s))
    assert job._was_stopped_in_queue(run, allocation) == ends
    allocation.id = "1"
    ExitsWriter(run, Exits()).hand_on(jobs={"1": False})  # so this is a later command of its script
    assert not job._was_stopped_in_queue(run, allocation)
    forget_stop(run)
    allocation.id = "2"
    assert job._was_stopped_in_queue(run, allocation) == ends


@pytest.mark.parametrize("name", ["trainer-node1-0", "keeper-0"])
def test_a_failure_reaches_the_job_from_a_disk_that_takes_no_file(run, tmp_path, monkeypatch, name):
    """Whatever srun's status is, which a task that was killed on another node decides."""
    allocation, supervisor = Mock(id="1", requeues=0, own_env={}), Mock()
    step = Nodes(
        supervisor, allocation, run, NodeSpec("", (), None, NodeRoles([], [], []), [], 1, *"ab", True, "1")
    )
    step.child.code = 137
    monkeypatch.setattr(Path, "write_text", Mock(side_effect=FULL))
    (child := Mock(starts=1, keeps_failing=False)).name = name
    with open(step.child.stdout, "w", closefd=False) as output, redirect_stdout(output):
        NodeNotes(tmp_path).conclude(child)
    assert [role for role in ("keeper", "trainer") if name in step.failure(role)] == [name.partition("-")[0]]


def begin(run, allocation):
    launch, new_job = job._first_launch(run, allocation)
    if new_job:
        new_job.take_over(launch, Mock(training=[]))
    return launch


@pytest.mark.parametrize(
    ("later_s", "phase", "jobs", "holds"),
    [
        (-5, Phase.DRAINING, {"1": False}, True),
        (-5, Phase.RUNNING, {"1": False}, True),
        (5, Phase.DRAINING, {"1": False}, False),
        (-5, None, {}, False),
        (-5, Phase.CLOSED, {"2": False}, False),  # a later command of its own script
    ],
)
def test_a_job_that_was_queued_at_a_stop_sees_it_through(run, monkeypatch, later_s, phase, jobs, holds):
    ExitsWriter(run, Exits()).hand_on(jobs=jobs)
    (mark := run.directory / STOP_FILE).touch()
    monkeypatch.setattr(job, "phase_on_disk", lambda _: phase)
    allocation = Mock(id="2", requeues=0, submitted_at=Mock(return_value=mark.stat().st_mtime + later_s))
    begin(run, allocation)
    assert mark.exists() == holds


def refuse(run, monkeypatch, number):
    monkeypatch.setattr(job, "Allocation", lambda: Mock(id=number, requeues=0, submitted_at=lambda: 9e9))
    monkeypatch.setattr(job, "SlurmJob", Mock(side_effect=HeadraceError("refused")))
    monkeypatch.setattr(job, "time_limit_warnings", list)
    with pytest.raises(HeadraceError, match="refused"):
        job.run_job(run.directory, SimpleNamespace(only="", attach=None, training=["old.py"]))


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_refused_job_changes_nothing_for_one_that_waits(run, monkeypatch, is_stopped):
    ExitsWriter(run, Exits(job="1", is_simulating=False)).hand_on(jobs={"1": False})
    if is_stopped:
        (run.directory / STOP_FILE).touch()
    monkeypatch.setattr(job, "phase_on_disk", lambda _: Phase.DRAINING)
    before = last_launch(run)
    refuse(run, monkeypatch, "2")
    assert (last_launch(run), is_stop_asked(run.directory)) == (before, is_stopped)


def test_a_stop_holds_if_it_comes_during_a_jobs_checks(run):
    launch, new_job = job._first_launch(run, Mock(id="1", requeues=0, submitted_at=float))
    (run.directory / STOP_FILE).touch()
    new_job.take_over(launch, Mock(training=[]))
    assert is_stop_asked(run.directory)


def test_a_refused_job_does_not_have_a_finished_simulations_job_run_again(run, monkeypatch):
    starts.StartsWriter(run).note(job="1", failure="", finished_job="1")
    monkeypatch.setattr(simulation_job, "Allocation", lambda: Mock(id="2"))
    simulation_job.note_refusal(run.directory, HeadraceError("a slip"))
    monkeypatch.setattr(simulation_job, "Allocation", lambda: Mock(id="1"))
    monkeypatch.setattr(simulation_job, "SimulationJob", lambda *_: pytest.fail("it simulates"))
    monkeypatch.setattr(simulation_job, "time_limit_warnings", list)
    simulation_job.run_simulation_job(run.directory, None)
    assert starts.read_starts(run).failure == "a slip"


def test_a_requeued_job_remembers_which_simulation_had_finished_before_it(run):
    for requeues, finished in enumerate("12"):
        starts.StartsWriter(run).note(job=finished, failure="")
        begin(run, Mock(id="5", requeues=requeues, submitted_at=float))
        assert handed_on(run).found_finished == {"5": "1"}


@pytest.mark.parametrize("queued", [True, None, False])
def test_without_locks_a_job_is_at_work_until_slurm_says_otherwise(run, monkeypatch, queued):
    monkeypatch.setattr("headrace.client.exits.was_any_queued", lambda *_: queued)
    ExitsWriter(run, Exits(job="1"))
    assert not is_launched(run)
    (run.directory / NO_LOCKS_FILE).touch()
    assert is_launched(run) == (queued is not False)
    assert (outcome_of(run).run is RunState.RUNNING) == (queued is not False)


def test_a_refused_job_leaves_a_run_that_was_stopped_in_its_pause_finished(run, monkeypatch):
    close = FileRef("segment", 3, 0, 0)
    pointer = Mock(phase=Phase.CLOSED, segment=close)
    monkeypatch.setattr("headrace.client.outcome.latest_pointer", lambda _: pointer)
    monkeypatch.setattr("headrace.client.outcome.was_any_queued", lambda *_: False)
    (paused := ExitsWriter(run, Exits(job="1"))).hand_on(jobs={"1": False}, goes_on=True)
    paused.note(close=close, paused=True, final=True, is_simulating=True)
    (run.directory / STOP_FILE).touch()
    for number in "23":
        forget_stop(run)
        refused = ExitsWriter(run, Exits(job=number, earlier_close=close))
        refused.hand_on(jobs=refused.lasting.jobs | {number: False})
        refused.withdraw()
        assert outcome_of(run).run is RunState.FINISHED


def test_a_requeued_job_goes_by_its_own_submission_whatever_job_came_between(run):
    for number, requeues, slurm_says, expected in ("1", 0, 10.0, 10), ("2", 0, 20.0, 20), ("1", 1, 30.0, 10):
        allocation = Mock(id=number, requeues=requeues, submitted_at=Mock(return_value=slurm_says))
        assert begin(run, allocation).record.lasting.submitted_at == expected
