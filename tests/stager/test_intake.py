"""What a stager makes of trainers that pause."""

import pytest

from headrace.stager.intake import IntakeMeter

GONE_AFTER_S = 5


def measured(stretches):
    """After these seconds of training and of pause, at 100 bytes a second, and a moment more of training."""
    meter, tick, used = IntakeMeter(), 0, 0.0
    for train_s, pause_s in [*stretches, (1.5, 0)]:
        for at in range(round(-10 * train_s), round(10 * pause_s)):
            tick, used = tick + 1, used + 10 * (at < 0)
            meter.tick(tick / 10, int(at < 10 * GONE_AFTER_S), used, 1e6)
    return meter


@pytest.mark.parametrize(("train_s", "pause_s"), [(3, 7), (1, 1), (10, 30), (60, 20), (300, 600)])
def test_pauses_that_recur_are_a_part_of_the_pace(train_s, pause_s):
    meter = measured([(train_s, pause_s)] * 8)
    assert meter.rate == pytest.approx(100 * train_s / (train_s + pause_s), rel=0.1)
    assert meter.pauses.usual_s == pytest.approx(pause_s, abs=0.5)


@pytest.mark.parametrize(
    "stretches",
    [[(3, 60)], [(3, 60), (3, 60)], [(3, 7)] * 5 + [(10, 0)], [(30, 0.6), (30, 0.6), (30, 60)]],
    ids=["one", "two", "ceased", "one after two hiccups"],
)
def test_other_pauses_are_not(stretches):
    meter = measured(stretches)
    assert meter.rate == pytest.approx(100, rel=0.1) and not meter.pauses.usual_s


def test_waiting_with_less_than_a_batch_is_no_pause():
    meter, used = IntakeMeter(), 0.0
    for tick in range(300):
        used += 10 * (is_fed := tick % 30 < 20)
        meter.tick(tick / 10, 1, used, 1e6 if is_fed else 5)
    assert meter.rate == pytest.approx(100) and not meter.pauses.usual_s
