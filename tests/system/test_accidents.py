"""An exception may strike anywhere in a trainer's calls, and its link may break while both ends live."""

import time

import pytest

import headrace
from tests.system.rig import ENV, PATIENCE_S, until


def launch(rig, *simulation, **settings):
    return headrace.LocalRun(
        rig.directory,
        simulation=rig.command("simulation", "--step-s=0.3", *simulation),
        training=rig.command("accidents"),
        trainers=0,
        env=ENV,
        **settings,
    )


def finish(rig, run, refused=()):
    rig.notes.flag("finish")
    run.wait(PATIENCE_S)
    ledger = headrace.Ledger.open(rig.directory)
    rig.check_whatever_happened(ledger)
    assert [note.name for note in rig.notes.read("refusal")] == list(refused)
    listed = {(c.trainer, c.number): v.version for v in ledger.versions() for c in v.contributions}
    states = {}
    for step in rig.notes.read("step"):
        assert step.version == listed.get((step.id, step.number))
        assert step.version is None or states.setdefault(step.base, step.whole) == step.whole
    return ledger


@pytest.mark.parametrize(("name", "raises"), [("half-stepped", False), ("meddler", True)])
def test_a_replica_that_an_exception_left_changed_is_saved_from_its_copy(rig, name, raises):
    with launch(rig, stagers=1, settings={"training": {"checkpoint_every_s": 1e6}}) as run:
        run.add_trainer(0, name)
        until(lambda: rig.notes.read("accident"))
        assert run.status()["committed"] == 5
        error = rig.notes.read("accident")[0].error
        assert "changed" in error if raises else not error
        assert headrace.Ledger.open(rig.directory).state_dict()["level"].abs().max() < 1e3
        run.add_trainer(0, "heir")
        rig.see_training("heir")
        finish(rig, run)


def test_a_wrong_step_in_one_of_two_replicas_ends_that_trainer_and_undoes_nothing(rig):
    # The long grace keeps both in every round, so that both vote.
    with launch(rig, stagers=2, settings={"training": {"grace_ms": 2000}}) as run:
        run.add_trainer(0, "glitcher")
        run.add_trainer(1, "bystander")
        rig.see_training("glitcher", "bystander")
        rig.notes.flag("glitch")
        until(lambda: rig.notes.read("refusal"))
        rig.see_training("bystander")
        ledger = finish(rig, run, refused=["glitcher"])
    assert "not reproducible" in rig.notes.read("refusal")[0].error
    assert all(version.restores is None for version in ledger.versions()[1:])
    assert ledger.state_dict()["level"].abs().max() < 1e3


def test_the_end_of_the_stream_waits_for_the_only_replica_to_finish_evaluating(rig):
    settings = {"run": {"lost_after_s": 2}, "training": {"checkpoint_every_s": 1e6}}
    with launch(rig, "--steps=1", stagers=1, settings=settings) as run:
        run.add_trainer(0, "evaluator")
        until(lambda: rig.notes.read("accident"))
        rig.notes.flag("finish")
        until(lambda: run.status()["phase"] != "running")
        time.sleep(7)  # twice as long as a run waits for a replica while others want to train
        rig.notes.flag("evaluated")
        assert finish(rig, run).totals()["used"] == 200


@pytest.mark.parametrize(("name", "accidents"), [("garbler", 10), ("interrupted", 100), ("alarmed", 100)])
def test_a_trainer_carries_on_after_accidents_and_harms_nobody(rig, name, accidents):
    with launch(rig, stagers=1) as run:
        run.add_trainer(0, "bystander")
        rig.see_training("bystander")
        run.add_trainer(0, name)
        until(lambda: len(rig.notes.read("accident")) >= accidents)
        rig.see_training(name, "bystander")
        finish(rig, run)
