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


def test_a_round_in_which_nothing_has_been_timed_gives_up_ever_more_silent_stagers_at_once():
    leader, attempts = Leader(72), set()
    leader.at(0.0, *(computing(stager, 2.0) for stager in range(1, 73)))
    for number in range(1, 31):
        leader.silent = set(range(1, number + 1))
        leader.at(0.02 * number)
        attempts.add(leader.rounds.plan_for(0).attempt)
    assert len(attempts) <= 6
    assert leader.at(1.5)[1] == [*range(31, 73)]


@pytest.mark.parametrize("relieved", [(), range(1, 73)], ids=["others can own them", "nobody else can"])
def test_a_mute_owners_slices_move_with_the_plan_that_leaves_its_gradient_out(relieved):
    leader = Leader(72, LARGE)
    leader.rounds.slow_nodes.catching_up = set(relieved)
    leader.at(0.0, *map(computing, range(1, 73)))
    leader.at(0.5, *map(sealed, range(2, 73)))
    assert leader.at(1.5) == ("SUMMING", [*range(2, 73)])
    assert (1 in leader.rounds.needed) == bool(relieved)


@pytest.mark.parametrize(("lasts_s", "is_given_up"), [(0.1, False), (0.21, True)])
def test_a_silence_at_a_rounds_end_is_borne_for_as_long_as_a_redo_takes(lasts_s, is_given_up):
    leader = Leader(32, LARGE)
    leader.at(0.0, *map(computing, range(1, 33)))
    leader.at(0.55, *map(sealed, range(1, 33)))
    leader.silent = {1}
    leader.at(0.56)
    assert leader.at(0.56 + lasts_s) == ("SUMMING", [*range(1 + is_given_up, 33)])


def sums_with_ever_more_slow_stagers(takes_s, transit_s=0.01, stagers=72):
    """While a sum is under way, one more stager's slices are ever later. Returns when each sum began."""
    leader, members = Leader(stagers), range(1, stagers + 1)
    leader.at(0.0, *map(computing, members))
    leader.at(0.5, *map(sealed, members))
    began_at, attempt = [0.5], leader.rounds.plan_for(0).attempt
    while (now := leader.now + 0.05) < min(began_at[-1] + takes_s, 20):
        late = [(len(began_at), now)]
        transits = {me: ((stagers - me % 2, transit_s), *late * (me > stagers - 4)) for me in members}
        leader.at(now, *(sealed(me, transits=transits[me], pieces=int(100 * now)) for me in members))
        if attempt != (attempt := leader.rounds.plan_for(0).attempt):
            began_at.append(now)
    return began_at


def test_those_that_look_slow_behind_a_redo_do_not_each_begin_another():
    assert len(sums_with_ever_more_slow_stagers(takes_s=1.6)) == 2


def test_a_redo_that_a_second_slow_stager_holds_up_is_given_up_once_it_has_doubled_the_waste():
    first, second, third, *_ = sums_with_ever_more_slow_stagers(takes_s=30)
    assert second - first <= third - second < 2 * (second - first)


@pytest.mark.parametrize(("takes_s", "is_given_up"), [(2.3, False), (3.2, True)])
def test_a_sum_on_crowded_links_is_given_a_redos_time_before_anybody_is_left_out(takes_s, is_given_up):
    assert len(sums_with_ever_more_slow_stagers(takes_s, transit_s=0.6)) == 1 + is_given_up


def test_a_small_grid_leaves_a_slow_stager_out_without_that_wait():
    assert len(sums_with_ever_more_slow_stagers(2.3, transit_s=0.6, stagers=32)) > 1
