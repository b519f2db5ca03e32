"""A script's own weights replace trained ones at the user's word, once (C4, I1, I12, I20)."""

from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from headrace.core.messages import Assignment, FileChunk, Load, Save
from headrace.protocol.replica.first_weights import STILL_HELD
from tests.protocol.script import KEEPERS, Run, story

pytestmark = pytest.mark.long

TRAINERS = "trainer-0", "trainer-1"


def start(run: Run, *trainers: str, replacement: int, **model: int) -> list[int]:
    """Returns the digests that they begin with."""
    truth = run.site.truth
    truth.replacement, truth.spec, before = replacement, replace(truth.spec, **model), set(truth.initial)
    run.start(*trainers)
    run.until("they are running", lambda: all(run.site.posts[each].process.alive for each in trainers))
    return [*truth.initial - before]


def replacements(run: Run) -> dict[int, int]:
    pointers = run.site.truth.pointers
    return {
        each.decision.version: each.state for each in pointers if each.decision and each.decision.replaces
    }


def until_training(run: Run, *trainers: str) -> None:
    run.until("they train", lambda: all(run.loop(each).contributed_at > 0 for each in trainers), within_s=40)


@contextmanager
def trained():
    """Some training is committed and some is not, and the trainers have died."""
    with story(homes=(0, 1), same_start=False, checkpoint_every_s=1.0) as run:
        run.until("training is committed", lambda: run.committed > 0)
        run.train(2)
        run.kill(*TRAINERS)
        yield run


@pytest.mark.parametrize("model", [{}, {"fingerprint": 2}, {"fingerprint": 2, "structure": 1}], ids=str)
def test_they_become_the_next_version_and_undo_all_that_came_before(model):
    with trained() as run:
        committed, reached = run.committed, run.version
        drawn = start(run, *TRAINERS, replacement=1, **model)
        until_training(run, *TRAINERS)
        ((version, state),) = replacements(run).items()
        assert version > reached and state in drawn and run.committed >= version
        survives = {each.version: each.survives for each in run.close_and_audit().ledger.versions()}
        assert not survives[committed] and survives[version] and survives[version + 1]


@pytest.mark.parametrize(("again", "times"), [(0, 1), (1, 1), (2, 1), (3, 2)])
def test_only_a_higher_number_does_it_again_even_after_a_crash_of_everything(again, times):
    with trained() as run:
        start(run, *TRAINERS, replacement=2)
        run.until("more is committed", lambda: run.committed > max(replacements(run) or [1e9]), within_s=20)
        run.kill(*TRAINERS)
        run.restart(*KEEPERS, "stager-0", "stager-1")
        start(run, *TRAINERS, replacement=again)
        until_training(run, *TRAINERS)
        assert len(replacements(run)) == times


def test_they_are_refused_beside_a_trainer_that_holds_the_runs():
    with trained() as run:
        start(run, "trainer-0", replacement=0)
        until_training(run, "trainer-0")
        start(run, "trainer-1", replacement=1)
        run.until("it is refused", lambda: run.errors)
        assert run.errors.pop() == STILL_HELD and not replacements(run)


def test_a_trainer_that_did_not_ask_does_not_stand_in_for_one_that_dies_before_it_has_saved():
    with trained() as run:
        hold = run.hold(Save)
        start(run, "trainer-0", replacement=1)
        run.until("it is asked to save", lambda: hold.caught, within_s=20)
        run.kill("trainer-0")
        hold.release()
        start(run, "trainer-0", replacement=0)
        until_training(run, "trainer-0")
        assert not replacements(run)


@pytest.mark.parametrize("victim", ["leader", "stager-0", "trainer-0"])
@pytest.mark.parametrize("lands", [False, True])
def test_anybody_may_die_in_that_swap(lands, victim):
    with trained() as run:
        start(run, "trainer-0", replacement=1, fingerprint=2)
        commit_log = run.site.posts[run.leader].program.leader.commit_log
        run.until("the weights are stored", lambda: commit_log.is_starting_afresh, within_s=20)
        swap = run.catch_decision()
        if lands:
            swap.release()
            run.until("they are in the pointer", lambda: replacements(run))
        run.restart(run.leader if victim == "leader" else victim)
        if not lands and victim != "leader":
            swap.release()
        run.wait(3)
        until_training(run, "trainer-0")
        assert len(replacements(run)) == 1
        run.close_and_audit()


def test_a_snapshot_of_the_old_weights_that_was_on_its_way_goes_to_no_new_trainer():
    with story(homes=(0, 1), same_start=False, checkpoint_every_s=1.0) as run:
        chunks = run.hold(FileChunk, to="stager-1")
        run.restart("trainer-1")
        run.until("a snapshot is on its way", lambda: chunks.caught)
        run.wait(0.2)
        run.kill(*TRAINERS)
        start(run, "trainer-0", replacement=1)
        run.until("they are replaced", lambda: replacements(run), 20)
        start(run, "trainer-1", replacement=1)
        run.next(Assignment, lambda each: each.recovery.snapshot_donors, to="stager-1")
        chunks.release()
        assert run.next(Load, to="trainer-1").message.version >= min(replacements(run))
        until_training(run, *TRAINERS)
