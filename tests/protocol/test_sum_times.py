"""What the leader learns of the cost of a change of plan, and what it then leaves alone."""

from types import SimpleNamespace

import pytest

from headrace.protocol.round.sum_times import SumTimes
from tests.protocol.rig import Leader, computing, sealed

GUESS_S, LARGE = 0.002, 100_000_000  # a redo of so many elements is guessed to take 0.2 s


def timed(*rounds):
    """Each closes at 0.6 s, and is given as when its last plan was made, and when its result was held."""
    times = SumTimes()
    for planned_at, held_at in [(None, 0.63), (None, 0.64), *rounds]:
        times.note_result(SimpleNamespace(at=planned_at or 0.1, is_redo=bool(planned_at)), 0.6, held_at)
    return times


def test_one_redo_teaches_its_cost_however_low_the_guess_was():
    assert timed().redo_s(GUESS_S) == GUESS_S
    assert timed((0.6, 0.77)).redo_s(GUESS_S) == pytest.approx(0.17)
    assert timed((0.55, 0.72)).redo_s(GUESS_S) == pytest.approx(0.17)


def test_a_plan_that_waited_for_gradients_times_no_redo():
    assert timed((0.2, 0.64)).redo_s(GUESS_S) == GUESS_S


def test_a_redo_that_met_a_pause_counts_for_little_and_only_until_the_next():
    assert timed((0.6, 2.6)).redo_s(GUESS_S) == pytest.approx(0.24)
    assert timed((0.6, 2.6), (0.6, 0.7)).redo_s(GUESS_S) == pytest.approx(0.1)


@pytest.mark.parametrize(("comes_at", "is_added"), [(0.2, True), (0.48, False)])
def test_a_newcomer_is_judged_by_the_clock_where_no_progress_has_been_reported(comes_at, is_added):
    leader, others = Leader(32, LARGE), [*range(1, 32)]
    assert leader.at(0.0, *map(computing, others), computing(32, 2.0))[1] == others
    assert leader.at(comes_at, sealed(32))[1] == others + [32] * is_added


def test_those_that_seem_silent_behind_a_redo_do_not_each_begin_another():
    leader = Leader(32, LARGE)
    leader.at(0.0, *map(computing, range(1, 33)))
    leader.silent = {1}
    assert leader.at(0.3)[1] == [*range(2, 33)]
    attempt = leader.rounds.plan_for(0).attempt
    for number in range(2, 8):
        leader.silent = {1, number, 20, 21}
        leader.at(0.3 + 0.02 * number)
        assert leader.rounds.plan_for(0).attempt == attempt
    leader.silent = {1, 20, 21}
    assert leader.at(0.52)[1] == [stager for stager in range(2, 33) if stager not in (20, 21)]
    assert leader.rounds.plan_for(0).attempt == attempt + 1


@pytest.mark.parametrize(("lasts_s", "is_given_up"), [(0.1, False), (0.21, True)])
def test_a_silence_at_a_rounds_end_is_borne_for_as_long_as_a_redo_takes(lasts_s, is_given_up):
    leader = Leader(32, LARGE)
    leader.at(0.0, *map(computing, range(1, 33)))
    leader.at(0.55, *map(sealed, range(1, 33)))
    leader.silent = {1}
    leader.at(0.56)
    assert leader.at(0.56 + lasts_s) == ("SUMMING", [*range(1 + is_given_up, 33)])
