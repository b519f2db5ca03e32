"""How a run and its simulation stand, for every record that a launcher can leave."""

import itertools
import os
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from headrace.cli.main import app
from headrace.client.exits import Exits, ExitsWriter, is_stop_asked
from headrace.client.outcome import LaunchEvidence, RunState, SimulationApart, conclude
from headrace.client.slurm_queue import was_any_queued
from headrace.client.training_order import order_training, read_orders
from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.core.stored.records import FileRef, Phase
from headrace.launch.attachment import Attachment, detach
from headrace.launch.rundir import create_run
from headrace.launch.slurm import job, simulation_job
from headrace.launch.slurm.simulation_job import OtherJob
from headrace.launch.starts import StartsWriter, claim_simulation, ranks_left_out, read_starts

CLOSE, EARLIER = FileRef("segment", 9, 1, 9), FileRef("segment", 5, 1, 5)
RUNNING, PAUSED, FINISHED, FAILED, UNKNOWN = RunState


def evidence(phase=Phase.CLOSED, goes_on=False, launched=False, stopped=False, queued=None, **record):
    close = CLOSE if phase is Phase.CLOSED else None
    return LaunchEvidence(
        phase=phase,
        close=close,
        record=Exits(**{"close": close, "simulation": "", "is_simulating": False} | record),
        goes_on=goes_on,
        is_launched=launched,
        is_stop_asked=stopped,
        is_queued=lambda: queued,
    )


AT_WORK = {"launched": True, "final": False, "is_simulating": True}
PAUSE = {"job": "7", "goes_on": True, "paused": True, "is_simulating": True}
KILLED_JOB = {"phase": Phase.RUNNING, "job": "7", "final": False, "is_simulating": True}
STORIES = {  # the run, the simulation, and whether the stream has ended
    "it runs": (AT_WORK | {"phase": Phase.RUNNING}, RUNNING, RUNNING, False),
    "one member has failed": (AT_WORK | {"phase": Phase.RUNNING, "simulation": "3"}, RUNNING, RUNNING, False),
    "it is being resumed": (AT_WORK | {"close": None, "earlier_close": CLOSE}, RUNNING, RUNNING, False),
    "a stopped rank has yet to exit": (AT_WORK | {"stopped": True}, RUNNING, RUNNING, True),
    "and then fails": (AT_WORK | {"stopped": True, "simulation": "3"}, RUNNING, FAILED, True),
    "a trainer works on": (AT_WORK | {"is_simulating": False}, RUNNING, FINISHED, True),
    "all is well": ({}, FINISHED, FINISHED, True),
    "a trainer fails after its loop": ({"training": "1"}, FAILED, FINISHED, True),
    "its mistake ends the simulation": ({"training": "1", "is_simulating": True}, FAILED, FAILED, True),
    "the launcher is killed at the end": ({"final": False}, FAILED, FINISHED, True),
    "it is interrupted": ({"phase": Phase.RUNNING, "is_simulating": True}, UNKNOWN, UNKNOWN, False),
    "a time limit is near": (AT_WORK | {"job": "7", "goes_on": True}, RUNNING, PAUSED, False),
    "a job gives up": (AT_WORK | {"job": "7", "goes_on": True, "gave_up": "3"}, RUNNING, RUNNING, True),
    "the job is requeued": (PAUSE | {"queued": True}, PAUSED, PAUSED, False),
    "Slurm is out of reach": (PAUSE, PAUSED, PAUSED, False),
    "it is cancelled in the queue": (PAUSE | {"queued": False}, FAILED, UNKNOWN, False),
    "it is stopped in the queue": (PAUSE | {"stopped": True, "queued": False}, FINISHED, FINISHED, True),
    "no requeue is left": (PAUSE | {"paused": False, "gave_up": "none left"}, FAILED, FAILED, True),
    "the job is preempted": (KILLED_JOB | {"queued": True}, PAUSED, PAUSED, False),
    "the job is cancelled": (KILLED_JOB | {"queued": False}, UNKNOWN, UNKNOWN, False),
    "it was closed by hand": ({"close": EARLIER, "simulation": "3"}, UNKNOWN, UNKNOWN, True),
    "an earlier release finished it": ({"is_simulating": None}, FINISHED, FINISHED, True),
}


@pytest.mark.parametrize("story", STORIES)
def test_each_story_has_its_answer(story):
    seen, *answer = STORIES[story]
    outcome = conclude(evidence(**seen))
    assert [outcome.run, outcome.simulation, outcome.has_stream_ended] == answer


@pytest.mark.parametrize(
    "story", ["no requeue is left", "the job is cancelled", "it is cancelled in the queue"]
)
@pytest.mark.parametrize(("failure", "answer"), [(None, UNKNOWN), ("", FINISHED), ("3", FAILED)])
def test_a_simulation_in_a_job_of_its_own_speaks_for_itself(story, failure, answer):
    seen, run, *_ = STORIES[story]
    outcome = conclude(replace(evidence(**seen), apart=SimulationApart(failure)))
    assert (outcome.run, outcome.simulation, outcome.has_stream_ended) == (run, answer, failure is not None)


def test_whatever_is_seen_a_success_is_one_and_every_wait_is_for_somebody():
    both, three = (False, True), (None, False, True)
    table = {
        "phase": (None, *Phase),
        "close": (None, CLOSE, EARLIER),
        "earlier_close": (None, CLOSE),
        "simulation": (None, "", "3"),
        **dict.fromkeys(("goes_on", "launched", "stopped", "final", "paused", "taken_over"), both),
        **dict.fromkeys(("queued", "is_simulating"), three),
        **dict.fromkeys(("job", "training", "gave_up"), ("", "7")),
    }
    answers = set()
    for values in itertools.product(*table.values()):
        seen = evidence(**dict(zip(table, values, strict=True)))
        record, outcome = seen.record, conclude(seen)
        answers.add(outcome.run)
        assert (outcome.run is RUNNING) == (seen.is_launched and not record.final), seen
        if outcome.run is PAUSED:
            assert seen.is_queued() is not False and not seen.is_stop_asked, seen
            assert record.paused or (record.job and not record.final), seen
        if outcome.run is FINISHED:
            assert record.final and record.close == seen.close == CLOSE, seen
            assert not (record.simulation or record.training or record.gave_up), seen
        if FINISHED in (outcome.run, outcome.simulation):
            assert outcome.has_stream_ended and not record.simulation, seen
            assert seen.is_stop_asked or not record.is_simulating, seen
        if outcome.simulation is FAILED:
            assert outcome.why and outcome.has_stream_ended, seen
            assert record.simulation or record.is_simulating, seen
        if seen.close and outcome.exits:
            assert outcome.exits.final == (outcome.run in (FINISHED, FAILED)), seen
    assert answers == set(RunState)
    assert conclude(replace(evidence(), record=None)).run is UNKNOWN


def new_run(directory):
    directory.mkdir(0o700, exist_ok=True)
    create_run(directory, {"run": {"keepers": ["127.0.0.1:1"]}})
    return Run.open(directory)


def test_readers_share_slurms_answer_and_believe_no_other_clusters(tmp_path, monkeypatch):
    (tmp_path / "logs").mkdir()
    for name, says in (
        ("squeue", f"echo 7; echo >> {tmp_path}/calls"),
        ("scontrol", "echo 'ClusterName  = a'"),
    ):
        (tmp_path / name).write_text(f"#!/bin/sh\n{says}\n")
        (tmp_path / name).chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    assert all(was_any_queued(tmp_path, ["6", "7"], "a", 3600) for _ in range(5))
    assert (tmp_path / "calls").read_text() == "\n"
    assert [was_any_queued(tmp_path, ["8"], cluster, 0) for cluster in "ab"] == [False, None]


def test_a_simulations_job_that_had_left_the_queue_may_come_back(tmp_path, monkeypatch):
    run, queue, clock = new_run(tmp_path), set(), itertools.count(step=100)
    monkeypatch.setattr(
        "headrace.launch.slurm.simulation_job.time", SimpleNamespace(monotonic=clock.__next__)
    )
    other = OtherJob(run, SimpleNamespace(queue=lambda: queue), 0.0)
    StartsWriter(run).note(job="7")
    assert "job 7 ended" in other.ending().failure
    with claim_simulation(tmp_path):
        assert other.ending() is None
    assert other.ending()
    queue.add("7")
    assert other.ending() is None


def test_only_ranks_that_the_latest_start_did_without_are_left_out(tmp_path):
    starts = StartsWriter(run := new_run(tmp_path))
    starts.note_ranks(4)
    assert not ranks_left_out(run)
    starts.note_ranks(2)
    assert list(ranks_left_out(run)) == [2, 3]
    StartsWriter(run).number(0)  # as `headrace run` does
    assert not ranks_left_out(run)


def test_a_run_that_is_detached_while_it_is_down_is_stopped_too(tmp_path):
    run = new_run(tmp_path / "second")
    Attachment(run, new_run(tmp_path / "first")).close()
    assert detach(run) is None and is_stop_asked(run.directory)


def test_a_simulation_that_still_feeds_an_attached_run_has_not_gone_with_the_first_runs_launcher(tmp_path):
    attachment = Attachment(new_run(tmp_path / "second"), first := new_run(tmp_path / "first"))
    ExitsWriter(first, Exits(is_simulating=True))
    assert attachment.ending(is_fed=True) is None
    assert attachment.ending().failure and not attachment.ending().is_for_good


def test_a_job_that_is_refused_leaves_a_retrains_order(tmp_path, monkeypatch):
    with order_training(run := new_run(tmp_path), 1, ["new.py"], {}):
        pass
    monkeypatch.setattr(job, "Allocation", lambda: SimpleNamespace(id="8", requeues=0, submitted_at=float))
    monkeypatch.setattr(job, "SlurmJob", Mock(side_effect=HeadraceError("refused")))
    monkeypatch.setattr(job, "time_limit_warnings", list)
    with pytest.raises(HeadraceError, match="refused"):
        job.run_job(tmp_path, SimpleNamespace(only="", attach=None, training=["old.py"]))
    assert [order.argv for order in read_orders(run)] == [("new.py",)]


@pytest.mark.parametrize("slip", ["--rank-per-node=2", "--srun='", "--wait-s=1"])
def test_a_simulations_job_leaves_word_of_any_refusal(tmp_path, monkeypatch, slip):
    run = new_run(tmp_path)
    (tmp_path / "run.toml").write_text("[trainig]")
    for module in ("allocation", "simulation_job"):
        monkeypatch.setattr(
            f"headrace.launch.slurm.{module}.Allocation", lambda: SimpleNamespace(id="7", script=lambda: None)
        )
    for effect in ("signal.signal", "headrace.launch.slurm.verbs.start_logging"):
        monkeypatch.setattr(effect, Mock())
    with pytest.raises((SystemExit, HeadraceError)):
        app(["slurm", str(tmp_path), "--simulation=true", slip, "--only", "simulation"])
    assert read_starts(run).job == "7" and read_starts(run).failure


@pytest.mark.parametrize("has_trained", [False, True])
def test_trainers_that_have_left_are_not_waited_for_and_count_only_if_they_trained(
    tmp_path, monkeypatch, has_trained
):
    ExitsWriter(run := new_run(tmp_path), Exits(have_trainers_finished=True, has_trained=has_trained))
    monkeypatch.setattr(simulation_job, "live_status", lambda run: {"trainers": 0})
    simulating = Mock(_run=run, has_seen_trainers=False)
    simulation_job.SimulationJob._look(simulating)
    assert (simulating._has_trainers, simulating.has_seen_trainers) == (True, has_trained)
