from random import Random

import pytest

from headrace.protocol.round.pacing import Lateness, Majority, Straggler, choose_batch_s
from tests.protocol.rig import status


def test_slow_trainers_are_cut_to_the_fast_ones_time_unless_the_exchange_dwarfs_both():
    times_s = [0.3] * 12 + [0.45] * 4
    assert choose_batch_s(times_s, overhead_s=0.05) == 0.3
    assert choose_batch_s(times_s, overhead_s=10.0) == 0.45


def test_neither_one_very_fast_trainer_nor_small_differences_cut_everybodys_batches():
    assert choose_batch_s([0.01] + [0.3] * 15, overhead_s=0.0) == 0.3
    assert choose_batch_s([0.300 + 0.001 * n for n in range(8)], overhead_s=0.0) == 0.307
    assert choose_batch_s([0.3], overhead_s=0.0) == 0


def longest_wait_s(lateness: Lateness, submitted: int, redo_s: float = 0.0) -> float:
    """For one straggler, in a round of 0.5 s."""
    late_s = 0.0
    while lateness.is_worth_waiting([Straggler(late_s, 1, True)], submitted, 0.5 + late_s, redo_s, 0.01):
        late_s += 0.005
    return late_s


def seen(*spreads_s: float) -> Lateness:
    lateness, random = Lateness(), Random(0)
    for number in range(200):
        lateness.add(random.gauss(0, spreads_s[number % len(spreads_s)]))
    return lateness


def test_a_straggler_is_awaited_longer_among_few_trainers_and_where_summing_again_is_dear():
    few, many = longest_wait_s(seen(0.002), submitted=3), longest_wait_s(seen(0.002), submitted=500)
    assert many < 0.02 < 0.05 < few < 0.25
    assert longest_wait_s(seen(0.002), submitted=500, redo_s=1.0) > 0.15


def test_the_wait_follows_the_lateness_that_was_seen():
    assert longest_wait_s(seen(0.05), submitted=15) > 0.1 > 0.05 > longest_wait_s(seen(0.002), submitted=15)
    pausing = seen(0.002)
    for _ in range(20):
        pausing.add(2.0)
    assert longest_wait_s(pausing, submitted=3) < 0.5 * longest_wait_s(seen(0.002), submitted=3)


@pytest.mark.parametrize(("receiving", "waiting", "is_held"), [(1, 4, True), (0, 5, False), (1, 0, False)])
def test_one_that_is_alone_waits_from_when_the_first_of_a_majority_gets_a_snapshot(
    receiving, waiting, is_held
):
    behind = [
        status(2 + n, replicas=0, blank=1, catching_up=n < receiving) for n in range(receiving + waiting)
    ]
    assert Majority(0.0).is_behind([status(1), *behind], 0.0) == is_held
