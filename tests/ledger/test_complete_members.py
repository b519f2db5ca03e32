"""Which members a later launch skips, when only some of their ranks were heard of."""

import pytest

from headrace.core.attempts import RankAttempt
from headrace.core.settings.config import Config, SimulationSettings
from headrace.core.settings.run import Run
from headrace.core.stored.forget_notes import write_note
from headrace.core.stored.forgetting import Forgetting, pack_ranks
from headrace.core.stored.records import (
    Dropped,
    Ended,
    Joined,
    Lost,
    Phase,
    RankClosed,
    RankOpened,
    Reason,
    SignedOff,
    Started,
)
from headrace.launch.members import FINISHED_FILE, MemberQueue
from headrace.launch.reaper import have_ranks_finished
from headrace.launch.rundir import create_run, free_keepers
from headrace.ledger.members import complete_members
from tests.ledger.book import FEEDER, SEED, Book, span


@pytest.mark.parametrize(
    ("unheard", "signs_off", "runs_again"),
    [([], True, False), ([], False, True), ([Started(1, 9)], True, True), ([Started(None, 0)], True, True)],
)
def test_a_member_is_run_again_if_one_of_its_ranks_may_have_put_unheard(
    tmp_path, unheard, signs_off, runs_again
):
    with free_keepers(1) as keepers:
        settings = {"keepers": keepers, "seed": SEED, "id": 0}
        create_run(tmp_path, {"run": settings, "simulation": {"ranks": 2, "ranks_per_member": 2}})
        run, book = Run.open(tmp_path), Book()
        book.write(FEEDER, RankOpened(0, 7), RankClosed(0, 7, "finished"), *unheard)
        book.write(FEEDER, *[SignedOff()] * signs_off)
        book.update(span(0, 6)).commit().turn(Phase.CLOSED).store(run.keeper_directory(0))
        (tmp_path / FINISHED_FILE).write_text("0 0\n")
        assert bool(MemberQueue(run, 1).to_run) == runs_again


@pytest.mark.parametrize("is_lost_earlier", [True, False])
def test_a_feeder_that_was_lost_before_a_members_launch_does_not_count_against_it(is_lost_earlier):
    book, other = Book().add(Joined(77, "feeder", "feeder-1")), Lost(77)
    launched_after = book.add(*[other] * is_lost_earlier).now
    book.write(FEEDER, RankOpened(2, 7), RankClosed(2, 7, "finished"), SignedOff())
    ledger = book.add(*[other] * (not is_lost_earlier)).turn(Phase.CLOSED).read()
    config = Config(simulation=SimulationSettings(ranks=4, ranks_per_member=2))
    complete = complete_members(config, ledger.summary, ledger.judged(), {1: launched_after})
    assert complete == ({1} if is_lost_earlier else set())


@pytest.mark.parametrize("how", ["finished", "aborted"])
def test_a_job_waits_for_a_simulation_whose_rank_finished_with_no_feeder(tmp_path, how):
    """Or it would be ended at the close, while it writes its own output."""
    with free_keepers(1) as keepers:
        create_run(tmp_path, {"run": {"keepers": keepers, "seed": SEED, "id": 0}, "simulation": {"ranks": 1}})
        run, book = Run.open(tmp_path), Book().write(FEEDER, RankOpened(0, 7), Ended(0, 7, how), SignedOff())
        book.turn(Phase.CLOSED).store(run.keeper_directory(0))
        assert have_ranks_finished(run, None, -1) == (how == "finished")


@pytest.mark.parametrize("is_forgotten", [True, False])
def test_a_member_is_not_run_again_for_steps_that_are_forgotten(tmp_path, is_forgotten):
    with free_keepers(1) as keepers:
        settings = {"keepers": keepers, "seed": SEED, "id": 0}
        create_run(tmp_path, {"run": settings, "simulation": {"ranks": 1, "ranks_per_member": 1}})
        run, book, lost = Run.open(tmp_path), Book(), span(0, 6)
        book.write(FEEDER, RankOpened(0, 7, RankAttempt(1)), Dropped(lost, Reason.ROLLED_BACK))
        book.write(FEEDER, RankClosed(0, 7, "finished"), SignedOff())
        book.turn(Phase.CLOSED).store(run.keeper_directory(0))
        (tmp_path / FINISHED_FILE).write_text("0 0\n")
        step = lost.put.step + (not is_forgotten)
        write_note(tmp_path, Forgetting(step, step, b"", pack_ranks([0]), RankAttempt(2)))
        assert MemberQueue(run, 1).to_run == ([] if is_forgotten else [0])
