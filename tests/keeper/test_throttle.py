"""The keep rate against a model of the buffers: bursts come in, and training drains them evenly."""

import numpy as np
import pytest

from headrace.keeper.flow.admission import Throttle

TICK_S = 0.25


def play(overload: float, step_s: float, buffer_s: float, trainers_from_s: float = 0.0):
    """Training takes one unit a second. Returns each step's keep rate, and how much was evicted and used."""
    throttle, rates, held, used, evicted = Throttle(1.0), [], 0.0, 0.0, 0.0
    for tick in range(-20, round(200 * step_s / TICK_S)):
        now, overflow = tick * TICK_S, 0.0
        if tick >= 0 and tick % round(step_s / TICK_S) == 0:
            rates.append(throttle.rate)
            held += throttle.rate * overload * step_s
            overflow = max(0.0, held - buffer_s)
            held, evicted = held - overflow, evicted + overflow
        demand = overload * 1e6 if len(rates) > 1 else 0.0
        throttle.update(now, round(used * 1e6), (held + overflow) / buffer_s, buffer_s * 1e6, demand, step_s)
        taken = min(held, TICK_S) if now >= trainers_from_s else 0.0
        held, used = held - taken, used + taken
    return rates, evicted, used


@pytest.mark.parametrize("overload", [1.5, 3, 10])
@pytest.mark.parametrize(("step_s", "buffer_s"), [(0.25, 1), (0.5, 6), (20, 40)])
def test_overload_is_shed_at_the_source_at_a_steady_rate_that_keeps_training_busy(overload, step_s, buffer_s):
    rates, evicted, used = play(overload, step_s, buffer_s)
    assert rates[100:] == pytest.approx([1 / overload] * 100, rel=0.05)
    assert min(rates) > 0.5 / overload
    assert evicted < 0.05 * (overload - 1) * 200 * step_s
    assert used > 0.97 * 200 * step_s


def test_a_light_load_loses_nothing_even_if_trainers_come_late():
    rates, evicted, _ = play(0.5, 0.5, 6, trainers_from_s=8)
    assert (min(rates), evicted) == (1.0, 0.0)


def test_with_no_trainers_nothing_is_kept_until_they_come():
    rates, _, _ = play(3, 0.5, 6, trainers_from_s=40)
    assert max(rates[10:80]) == 0
    assert rates[150:] == pytest.approx([1 / 3] * 50, rel=0.05)


def rate_with(fill: float, queued: float, overload: float) -> float:
    """After two seconds in which training took one unit a second, from buffers that hold six."""
    throttle = Throttle(1.0)
    for tick in range(9):
        throttle.update(tick * TICK_S, round(tick * TICK_S * 1e6), fill, 6e6, overload * 1e6, 0.5, queued)
    return throttle.rate


def test_a_flood_that_queues_in_the_rings_is_shed_though_the_buffers_look_roomy():
    assert rate_with(fill=0.2, queued=0.0, overload=10) == rate_with(0.2, 0.6, 10) == 1
    assert rate_with(fill=0.2, queued=0.8, overload=10) == pytest.approx(0.1)


def test_a_light_load_that_waited_in_the_rings_is_not_counted_twice_as_it_arrives():
    throttle = Throttle(1.0)
    for tick, (fill, queued) in enumerate([(0.0, 0.8)] * 6 + [(0.4, 0.8), (0.8, 0.4), (0.8, 0.0)]):
        throttle.update(tick * TICK_S, 0, fill, 6e6, 0.5e6, 0.5, queued)
        assert throttle.rate == 1


def test_a_queue_that_never_moves_does_not_starve_the_trainers():
    assert rate_with(fill=0.0, queued=1.0, overload=3) > 1 / 3


def test_the_rate_does_not_follow_the_luck_of_a_few_huge_samples():
    """Buffers have room for 32, which come by permutation among small ones and leave with them, at random."""
    random, throttle = np.random.default_rng(0), Throttle(1.0)
    small, huge, used, rates = 0.0, 0, 0, []
    for tick in range(2000):
        small += 20 * throttle.rate * TICK_S  # in units of one huge sample's company
        huge += random.poisson(20 * throttle.rate * TICK_S)
        taken = min(1.0, 6 * TICK_S / small)
        gone = random.binomial(huge, taken)
        small, huge, used = small * (1 - taken), huge - gone, used + gone
        throttle.update(tick * TICK_S, used * 1000, huge / 32, 32_000, 20_000, TICK_S, grain=1 / 32)
        rates.append(throttle.rate)
    assert np.mean(rates[200:]) == pytest.approx(0.3, rel=0.05)
    assert np.std(rates[200:]) < 0.05
