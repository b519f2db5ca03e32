"""A run that has never trained takes another model, with its first weights. No other run does (C4, I1)."""

from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from headrace.core.messages import BatchRef, Begin, Gradient, Save, Saved
from headrace.core.settings.run import Run as Directory
from headrace.launch.rundir import create_run
from headrace.ledger.source import Source
from headrace.protocol.replica.first_weights import WRONG_MODEL
from headrace.transport.keepers import Replies
from tests.protocol.script import Run, story

FAULTY, CORRECTED, ANOTHER = 0, 1, 2


def start(run: Run, trainer: str, model: int) -> None:
    run.site.truth.spec = replace(run.site.truth.spec, structure=model, fingerprint=1 + model)
    run.start(trainer)
    run.until(f"{trainer} is running", lambda: run.site.posts[trainer].process.alive)


@contextmanager
def after_a_faulty_model():
    """Version 0 is committed, and its trainers have died before their first gradient."""
    with story(homes=(0, 1), has_trained=False, same_start=False) as run:
        hold = run.hold(BatchRef)
        run.until("version 0 is committed", lambda: run.committed == 0)
        run.until("both have started", lambda: all(post.process for post in run.site.of("trainer")))
        run.kill("trainer-0", "trainer-1")
        hold.release()
        run.wait(0.5)
        assert run.pointer.decision.version == 0
        yield run


def first_weights(run: Run) -> list[int]:
    return sorted(
        {
            each.decision.version
            for each in run.site.truth.pointers
            if each.decision and each.decision.is_untrained
        }
    )


def test_it_becomes_the_next_version_and_every_trainer_starts_from_it():
    with after_a_faulty_model() as run:
        start(run, "trainer-0", CORRECTED)
        start(run, "trainer-1", CORRECTED)
        run.until("both train", lambda: all(run.loop(f"trainer-{n}").contributed_at > 0 for n in (0, 1)))
        assert first_weights(run) == [0, 1]
        assert run.site.truth.states[0] != run.site.truth.states[1]
        versions = run.close_and_audit().ledger.versions()
        assert [each.survives for each in versions[:3]] == [False, True, True]


def test_a_run_that_has_trained_refuses_it_even_once_all_of_that_is_undone():
    with story(homes=(0, 1)) as run:
        run.lose_every_replica()
        run.until("it is restored", lambda: run.restores == [0], within_s=20)
        run.kill("trainer-0", "trainer-1")
        run.restart("stager-0", "stager-1")
        run.wait(2.0)
        start(run, "trainer-0", CORRECTED)
        run.until("it is refused", lambda: run.errors)
        assert run.errors.pop() == WRONG_MODEL and first_weights(run) == [0]


def test_it_is_refused_while_a_trainer_with_the_runs_model_is_there():
    with after_a_faulty_model() as run:
        run.hold(Gradient)
        start(run, "trainer-0", FAULTY)
        run.next(Begin)
        start(run, "trainer-1", CORRECTED)
        run.until("it is refused", lambda: run.errors)
        assert run.errors.pop() == WRONG_MODEL and first_weights(run) == [0]


@pytest.mark.parametrize("then", [FAULTY, ANOTHER])
def test_nothing_changes_if_its_trainer_dies_before_it_has_saved(then):
    with after_a_faulty_model() as run:
        hold, commit = run.hold(Save), run.pointer.commit
        start(run, "trainer-0", CORRECTED)
        run.wait(1.0)
        run.kill("trainer-0")
        hold.release()
        run.wait(3.0)
        assert (first_weights(run), run.pointer.commit) == ([0], commit)
        start(run, "trainer-0", then)
        run.train(3, within_s=10)
        assert first_weights(run) == ([0] if then == FAULTY else [0, 1])


def test_no_update_of_the_old_model_takes_the_same_number():
    with after_a_faulty_model() as run:
        start(run, "trainer-0", CORRECTED)
        swap = run.catch_decision()
        start(run, "trainer-1", FAULTY)
        run.next(Gradient, sender="trainer-1")
        run.wait(0.2)
        swap.release()
        run.until("the new one trains", lambda: run.loop("trainer-0").contributed_at > 0, within_s=10)
        assert first_weights(run) == [0, 1] and set(run.errors) == {WRONG_MODEL}
        run.errors.clear()
        run.close_and_audit()


@pytest.mark.parametrize("lands", [False, True])
def test_the_leader_may_die_in_that_swap(lands):
    with after_a_faulty_model() as run:
        start(run, "trainer-0", CORRECTED)
        swap, leader = run.catch_decision(), run.leader
        if lands:
            swap.release()
            run.until("it is in the pointer", lambda: run.committed == 1)
        run.kill(leader)
        run.until("the new one trains", lambda: run.loop("trainer-0").contributed_at > 0, within_s=20)
        assert first_weights(run) == [0, 1]


def test_it_does_not_take_the_number_of_an_update_that_is_being_decided():
    with after_a_faulty_model() as run:
        saved = run.hold(Saved, sender="trainer-0")
        start(run, "trainer-0", CORRECTED)
        run.until("it has saved its first weights", lambda: saved.caught)
        start(run, "trainer-1", FAULTY)
        swap = run.catch_decision()
        saved.release()
        run.wait(0.3)
        swap.release()
        run.train(3, within_s=10)
        run.until("the new one is refused", lambda: run.errors)
        assert first_weights(run) == [0] and set(run.errors) == {WRONG_MODEL}
        run.errors.clear()
        run.close_and_audit()


def test_its_commit_says_that_it_is_untrained_when_no_segment_can_be_read(tmp_path):
    with after_a_faulty_model() as run:
        start(run, "trainer-0", CORRECTED)
        run.until("it has trained", lambda: run.committed == 1 and run.pointer.decision.version > 3)
        uncommitted = run.pointer
        run.close_and_audit()
    create_run(tmp_path, {})
    for pointer, is_untrained in (uncommitted, True), (run.pointer, False):
        source = Source(Directory.open(tmp_path), Replies(None, []), pointer)
        assert source.is_untrained(pointer.commit) == is_untrained
