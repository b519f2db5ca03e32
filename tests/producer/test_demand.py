"""What a feeder makes of the times at which a rank puts."""

import pytest

from headrace.feeder.demand import Demand


def test_a_rare_kind_is_measured_by_its_own_period_however_many_boxes_it_has():
    demand = Demand()
    for step in range(61):
        demand.note(1, step, step, 100, ("probes", 1.0))
        for box in range(8 if step % 10 == 0 else 0):
            demand.note(1, step, step + box / 100, 1000, ("dump", 1.0))
    assert demand.flows(60.1, keep_rate=1.0) == [pytest.approx((1, 100)), pytest.approx((10, 800))]


def readings(steps, cycles):
    """The length of a step and the demand after each, for steps that are given as bytes and the next gap."""
    demand, now, found = Demand(), 0.0, []
    for step, (nbytes, gap_s) in enumerate(steps * cycles):
        demand.note(1, step, now, nbytes, ("x", 1.0))
        now += gap_s
        found.append((demand.step_s, sum(rate for _, rate in demand.flows(now, 1.0))))
    return found


@pytest.mark.parametrize(
    "steps",
    [
        [(100, 0.1)] * 9 + [(100, 14.1)],
        [(100, 0.1), (100, 14.9)],
        [(100, 2.5)] * 20 + [(100, 100)],
        [(1000, 0.1)] * 10 + [(1, 0.1)] * 140,
        [(100, 0.5)],
        [(100, 20)],
    ],
    ids=["ten at once", "two at once", "slow ones", "large ones", "even", "even and slow"],
)
def test_a_burst_of_steps_counts_as_one_step(steps):
    nbytes, cycle_s = map(sum, zip(*steps, strict=True))
    for reading in readings(steps, 6)[3 * len(steps) :]:
        assert reading == pytest.approx((cycle_s, nbytes / cycle_s))


@pytest.mark.parametrize("pauses", [1, 3])
def test_a_pause_or_rare_ones_make_no_bursts(pauses):
    assert readings([(100, 0.5)] * 60 + [(100, 10)] + [(100, 0.5)] * 60, pauses)[-1] == pytest.approx(
        (0.5, 200)
    )


def test_bursts_that_have_ceased_are_forgotten():
    steps = ([(100, 0.1)] * 9 + [(100, 14.1)]) * 4 + [(100, 0.5)] * 70
    assert readings(steps, 1)[-1] == pytest.approx((0.5, 200))
