"""The leader's round, as short stories (I3, I5, I7, I9, I11)."""

import pytest

from headrace.protocol.round.pacing import LastChances
from tests.protocol.rig import STATE, Leader, computing, owed, sealed, status

FOUR = [1, 2, 3, 4]
LARGE = 25_000_000


def test_the_plan_comes_before_any_gradient_and_stands_when_all_are_in():
    leader = Leader(4)
    assert leader.at(0.0, *map(computing, FOUR)) == ("COLLECTING", FOUR)
    attempt = leader.rounds.plan_for(0).attempt
    assert leader.at(0.5, *map(sealed, FOUR)) == ("SUMMING", FOUR)
    assert leader.rounds.plan_for(0).attempt == attempt


def test_nothing_is_decided_until_every_partial_sum_is_sealed_and_two_hold_the_same_result():
    leader = Leader(4)
    leader.at(0.0, *map(computing, FOUR))
    leader.at(0.5, leader.holding(1), leader.holding(2), sealed(3))
    assert not leader.proposed  # the fourth has sent all its slices, but may yet find that `.grad` changed

    leader = Leader(4)
    leader.at(0.0, *map(computing, FOUR))
    leader.at(0.5, leader.holding(1), leader.holding(2, digest=98), sealed(3), sealed(4))
    assert not leader.proposed
    assert leader.at(0.51, leader.holding(3))[0] == "DECIDING"
    (version,) = leader.proposed
    assert (version.decision.update, version.decision.samples) == (99, 4)


def test_a_straggler_is_left_out_by_a_new_plan():
    leader = Leader(4)
    leader.at(0.0, *map(computing, FOUR))
    assert leader.at(0.5, *map(sealed, FOUR[:3])) == ("COLLECTING", FOUR)
    assert leader.at(0.9) == ("SUMMING", FOUR[:3])


def test_a_gradient_that_was_called_missed_is_not_planned_when_it_turns_up():
    leader = Leader(4)
    leader.at(0.0, *map(computing, FOUR))
    assert leader.verdict(trainer=4, gradient=1) == 0
    assert leader.at(0.5, *map(sealed, FOUR)) == ("SUMMING", FOUR[:3])
    assert leader.verdict(trainer=3, gradient=1) is None


def test_a_wrong_replica_that_begins_first_does_not_win_the_vote():
    leader, others = Leader(8, recorded_state=0), range(2, 9)
    leader.at(0.0, computing(1, state=666), *(status(stager) for stager in others))
    leader.at(0.3)  # far longer than the leader's patience, while the others are stepping their optimizers
    assert leader.at(0.31, *map(computing, others)) == ("COLLECTING", [*others])
    assert leader.rounds.vote.state == STATE


def test_a_cutoff_does_not_wait_for_a_paused_stager_that_the_plan_never_needed():
    leader = Leader(4)
    leader.at(0.0, *(status(stager, working=0) for stager in FOUR))
    paused = next(stager for stager in FOUR if stager not in leader.rounds.routes.owners)
    rest = [stager for stager in FOUR if stager != paused]
    assert leader.at(0.0, *map(computing, rest), computing(paused, 5.0, trainers=2)) == ("COLLECTING", rest)
    assert (
        leader.at(0.5, *map(sealed, rest), computing(paused, 4.5, trainers=2, submitted=1))[0]
        == "CUTTING_OFF"
    )
    leader.silent = {paused}
    assert leader.at(0.7) == ("SUMMING", rest)


def test_a_late_newcomer_is_added_only_if_it_is_worth_the_wasted_sums_or_has_just_missed():
    for misses, added in (0, False), (1, True):
        leader, others = Leader(32, LARGE), [*range(1, 32)]
        assert leader.at(0.0, *map(computing, others), computing(32, 2.0, misses=misses))[1] == others
        leader.at(0.45, *(computing(stager, 0.05, progress=0.9) for stager in others))
        leader.at(0.46, sealed(32))  # far sooner than it was expected
        assert leader.at(0.5, *map(sealed, others)) == ("SUMMING", others + [32] * added)


@pytest.mark.parametrize("news", ["it has begun", "it is applying updates", "none since before its miss"])
def test_a_trainer_that_has_missed_twice_is_awaited_whatever_is_known_of_it(news):
    """Its gradient may only be held up on its way, and a third miss would break I11."""
    last_word = {
        "it has begun": owed(computing(32, 0.7, misses=2), misses=2, owed_s=0.5),
        "it is applying updates": status(32, working=0, misses=2, owed_s=0.5),
        "none since before its miss": status(32, version=-1, working=0, misses=1),
    }[news]
    leader, others = Leader(32), [*range(1, 32)]
    leader.at(0.0, *(computing(stager, 0.5) for stager in others), last_word)
    leader.at(0.5, *map(sealed, others))
    assert leader.at(1.2)[0] == "COLLECTING"
    assert leader.at(1.3, sealed(32, misses=2)) == ("SUMMING", [*others, 32])


@pytest.mark.parametrize(("misses", "owed_s", "closed_by"), [(1, 0.0, 1.0), (2, 0.7, 1.0), (2, 0.5, 1.8)])
def test_one_that_has_missed_once_or_is_slow_is_not_awaited_so_and_none_for_ever(misses, owed_s, closed_by):
    leader, others = Leader(32), [*range(1, 32)]
    late = owed(computing(32, owed_s or 0.5, misses=misses), misses=misses, owed_s=owed_s)
    leader.at(0.0, *(computing(stager, 0.5) for stager in others), late)
    leader.at(0.5, *map(sealed, others))
    assert leader.at(closed_by) == ("SUMMING", others)


def test_one_that_never_begins_is_awaited_in_only_two_rounds():
    chances = LastChances()
    stuck = (status(1, version=base, misses=2, owed_s=0.5) for base in range(5))
    assert [chances.awaited(each.version, [each], 0.6) for each in stuck] == [True, True, False, False, False]
