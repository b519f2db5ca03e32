"""Rounds whose batches differ greatly in bytes, and cannot be cut."""

import pytest

from headrace.core.messages.status import GradientStatus
from headrace.protocol.round.heavy import choose_like_s
from tests.protocol.rig import Leader, computing, sealed

LIGHT, ALL = [1, 2, 3], [1, 2, 3, 4]


def round_with(last_s: float, last_bytes: int) -> Leader:
    """Three batches of 1,000 bytes take 0.2 s, and have been submitted."""
    leader = Leader(4)
    light = [computing(stager, 0.2, nbytes=1000) for stager in LIGHT]
    leader.at(0.0, *light, computing(4, last_s, nbytes=last_bytes))
    leader.at(0.2, *map(sealed, LIGHT))
    return leader


def test_a_batch_that_is_long_because_of_its_bytes_is_planned_for_and_awaited():
    leader = round_with(2.0, 10_000)
    assert leader.at(2.1) == ("COLLECTING", ALL)
    assert leader.at(2.2, sealed(4)) == ("SUMMING", ALL)


def test_its_trainer_may_have_expected_too_little():
    assert round_with(0.7, 10_000).at(2.1) == ("COLLECTING", ALL)


def test_it_is_not_awaited_for_long_after_its_time():
    assert round_with(2.0, 10_000).at(2.6) == ("SUMMING", LIGHT)


@pytest.mark.parametrize("nbytes", [1000, 3000])
def test_a_slow_trainer_is_not_excused_by_its_bytes(nbytes):
    assert round_with(2.0, nbytes).at(0.9) == ("SUMMING", LIGHT)


def with_choices(*lists: dict[float, float], batch_s: float = 0.5) -> list[GradientStatus]:
    """Each has a stager's claims, by time."""
    return [GradientStatus(batch_s=batch_s, choices_s=(*each,), claims=(*each.values(),)) for each in lists]


def test_large_samples_get_a_round_once_all_stagers_have_one_or_one_has_nothing_else():
    both = {0.2: 1, 2.0: 2}
    assert choose_like_s(with_choices(both, {0.2: 1}, both)) == 0.2
    assert choose_like_s(with_choices(both, {0.6: 1, 2.0: 1}, both)) == 2.0
    assert choose_like_s(with_choices({2.0: 1}, {0.2: 1, 0.6: 1}, both)) == 2.0
    assert choose_like_s(with_choices({}, {})) == 0


def test_a_round_goes_to_the_size_that_all_stagers_together_are_most_behind_with():
    assert choose_like_s(with_choices({0.2: 0, 2.0: 5}, {0.2: 1, 2.0: -3})) == 2.0
    assert choose_like_s(with_choices({0.2: 0, 2.0: 5}, {0.2: 1, 2.0: -5})) == 0.2


def test_a_slow_trainers_choices_do_not_set_the_time():
    usual = with_choices({0.2: 1, 2.0: 1}, {0.2: 1})
    assert choose_like_s(usual + with_choices({8.0: 1}, batch_s=20.0)) == 0.2
