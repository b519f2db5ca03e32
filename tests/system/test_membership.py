"""Trainers come and go, and runs begin again, on one unbroken history."""

import os
import signal

import psutil

import headrace
from tests.system.rig import PATIENCE_S, samples, until

LIGHT = ["--step-s=0.5"]
NO_TIMED_CHECKPOINTS = {"training": {"checkpoint_every_s": 1e6}}


def first_move(rig, name):
    return next(move for move in rig.notes.read("version") if move.name == name)


def weights_at(rig, version):
    return {move.whole for move in rig.notes.read("version") if move.version == version}


def test_trainers_join_and_leave_and_strangers_are_refused(rig):
    with rig.launch(LIGHT, trainers=0, stagers=2, settings=NO_TIMED_CHECKPOINTS) as run:
        run.add_trainer(0, "first")
        rig.see_training("first")
        for stager, name in enumerate(("narrower", "second")):
            run.add_trainer(stager, name)
        rig.see_training("first", "second")
        assert (first_move(rig, "second").how, first_move(rig, "second").version > 0) == ("load", True)
        until(lambda: rig.notes.read("refusal"))

        rig.notes.flag("leave-first")
        until(lambda: rig.notes.read("end"))
        rig.see_training("second")
        rig.notes.flag("leave-second")
        until(lambda: not any(name.startswith("trainer") for name in run.pids()))
        last = max(end.version for end in rig.notes.read("end"))
        assert run.status()["committed"] == last

        # With no replica left to compare it with, the run must still know its own.
        run.add_trainer(0, "hastier")
        until(lambda: len(rig.notes.read("refusal")) == 2)
        run.add_trainer(0, "third")
        rig.see_training("third")
        assert {first_move(rig, "third").whole} == weights_at(rig, last)
        ledger = rig.finish(run)

    assert all(version.survives for version in ledger.versions())
    assert ledger.totals()["dropped"] == {}
    assert all("use the same code" in refusal.error for refusal in rig.notes.read("refusal"))
    assert {e.name for e in ledger.trainer_events() if e.what == "refused"} == {"narrower", "hastier"}
    assert set(rig.applied()) == {"first", "second", "third"}


def test_a_run_resumes_after_everything_is_killed_and_after_a_clean_close(rig):
    with rig.launch(LIGHT, trainers=0, keepers=3, settings=NO_TIMED_CHECKPOINTS) as run:
        run.add_trainer(0, "doomed")
        saver = run.add_trainer(0, "saver")
        rig.see_training("doomed", "saver")
        rig.notes.flag("leave-saver")
        until(lambda: rig.notes.read("end") and run.status().get("committed", 0) > 0)
        until(lambda: saver not in run.pids(), "for the trainer that left to exit")
        rig.see_training("doomed", steps=8)
        seen = run.status()["committed"]
        everybody = [psutil.Process(pid) for pid in run.pids().values()]
        everybody += [child for process in everybody for child in process.children()]
        for name in run.pids():
            run.hold(name)
        for number in (signal.SIGSTOP, signal.SIGKILL):  # so that none sees another go
            for process in reversed(everybody):
                os.kill(process.pid, number)
    crashed = headrace.Ledger.open(rig.directory)
    reached = max(move.version for move in rig.notes.read("version"))
    assert not crashed.closed
    assert seen <= crashed.committed < reached

    with rig.launch(LIGHT, trainers=0) as run:
        run.add_trainer(0, "heir")
        rig.see_training("heir")
        rig.notes.flag("finish")
        run.wait(PATIENCE_S)
        rig.notes.lower("finish")
    resumed = headrace.Ledger.open(rig.directory)
    rig.check_whatever_happened(resumed)
    assert first_move(rig, "heir").version > reached
    assert {first_move(rig, "heir").whole} == weights_at(rig, crashed.committed)
    undone = {version.version for version in resumed.versions() if not version.survives}
    assert undone == set(range(crashed.committed + 1, first_move(rig, "heir").version))
    lost_work = {tuple(s) for step in rig.notes.read("step") if step.version in undone for s in step.fresh}
    assert lost_work
    assert lost_work <= set(samples(resumed, "rolled_back"))

    with rig.launch(LIGHT, trainers=0) as run:
        run.add_trainer(0, "sequel")
        rig.see_training("sequel")
        rig.notes.flag("finish")
        run.wait(PATIENCE_S)
    again = headrace.Ledger.open(rig.directory)
    rig.check_whatever_happened(again)
    assert {first_move(rig, "sequel").whole} == weights_at(rig, resumed.committed)
    assert {version.version for version in again.versions() if not version.survives} == undone
    assert again.totals()["dropped"] == resumed.totals()["dropped"]
    assert set(samples(resumed, "used")) < set(samples(again, "used"))
