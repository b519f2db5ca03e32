"""What gathers while training stands still, and the intake after that."""

import pytest

from headrace.core.stored.records import Reason
from headrace.stager.intake import IntakeMeter
from headrace.stager.samples.arrears import LEAST_SHARE, ArrearsPlan
from tests.stager.test_replay_buffer import Shop, priorities


def play(gaps_s, has_samples=True, is_draining=False):
    """A version comes after each gap. Returns the stalls, and for each gap whether it was one."""
    stalls, now, found, shares = ArrearsPlan(0.0), 0.0, [], []
    for version, gap_s in enumerate(gaps_s, 1):
        for tick in range(1, 11):
            was_stalled, now = stalls.is_stalled, now + gap_s / 10
            stalls.tick(now, version - (tick < 10), has_samples, True, is_draining)
        found.append(was_stalled)
        shares.append(stalls.share)
    return stalls, found, shares


def test_a_stall_is_a_wait_for_a_version_that_is_both_long_and_unusual():
    assert play([60, 60, 1, 1, 1, 8, 20])[1] == [True, True, False, False, False, False, True]
    assert play([30] * 5 + [200])[1] == [True] * 3 + [False] * 2 + [True]
    assert not any(play([60] * 3, has_samples=False)[1])  # a slow simulation


def test_arrears_get_about_the_training_that_the_stall_took_and_then_a_trickle():
    shares = play([60] + [1] * 1000)[2]
    assert 0.7 * 60 < sum(share for share in shares if share > LEAST_SHARE) < 60
    assert shares[0] == 0.5 and shares[-1] == LEAST_SHARE


@pytest.mark.parametrize(("trained_s", "is_enough"), [(110, False), (130, True)])
def test_a_drain_spends_twice_the_stall_on_them(trained_s, is_enough):
    assert play([60] + [1] * trained_s, is_draining=True)[0].has_drained_enough == is_enough


def with_arrears(**sizes):
    shop = Shop(**sizes)
    for step in range(20):
        if step == 10:
            shop.buffer.set_apart(9.5)
        shop.add(0, step, 400, 4)
    return shop


def test_arrears_get_their_share_and_what_the_others_leave_and_no_thinning_takes_them():
    shop = with_arrears()
    shop.buffer.arrears_share = 0.25
    draws = [draw for _ in range(50) for draw in shop.buffer.draw(32)]
    assert sum(step < 10 for _, step, _ in priorities(draws)) == len(priorities(draws)) / 4
    shop.buffer.thin_to(0)
    shop.buffer.give_back(draws)
    while shop.buffer.is_busy:
        shop.buffer.work()
    assert sorted(step for _, step, _ in priorities(draw for draw, _ in shop.dropped)) == [
        step for step in range(10, 20) for _ in range(400)
    ]
    assert {reason for _, reason in shop.dropped} == {Reason.THINNED}
    assert shop.buffer.arrears_bytes == shop.buffer.ready_bytes == 4000 * 1024
    rest = shop.buffer.draw(8000)
    assert len(set(priorities(rest))) == 4000 and {draw.chance for draw in rest} == {1}


def test_arrears_go_when_memory_is_short_and_their_chances_say_so():
    shop = with_arrears(unseen_mb=5)
    assert {reason for _, reason in shop.dropped} == {Reason.BUFFER_FULL}
    early = [draw for draw in shop.buffer.draw(16000) if draw.span.put.step < 10]
    assert len(priorities(early)) < 2500
    assert sum(len(draw.span) / draw.chance for draw in early) == pytest.approx(4000, rel=0.1)


def test_an_intake_is_forgotten_once_batches_come_far_quicker_though_they_starve():
    meter, now, used = IntakeMeter(), 0.0, 0.0
    for gap_s, nbytes, waiting, batches, rate in (8, 800, 1e6, 10, 100), (0.3, 30, 0, 8, 0):
        for _ in range(batches):
            now, used = now + gap_s, used + nbytes
            meter.tick(now, 1, used, waiting)
        assert meter.rate == pytest.approx(rate)
