"""Who is blamed for late slices, and for how long (I11)."""

from itertools import groupby
from random import Random

import pytest

from headrace.protocol.round.slow_nodes import SlowNodes
from headrace.protocol.round.transits import Transits
from tests.protocol.rig import status

ROUND_S, WIDTH = 0.1, 4


def rounds(stagers, transit_s, count, load=lambda me: 0):
    """Yields the verdicts after each round of a grid. `transit_s` takes both ends of a link, and those."""
    slow, members = SlowNodes(0.0), range(1, stagers + 1)
    for number in range(1, count + 1):
        statuses = []
        for me in members:
            peers = [
                p
                for p in members
                if p != me and (p % WIDTH == me % WIDTH or (p - 1) // WIDTH == (me - 1) // WIDTH)
            ]
            slowest = sorted(
                ((peer, transit_s({peer, me}, slow) + 1e-9 * number) for peer in peers),
                key=lambda each: each[1],
            )
            statuses.append(status(me, transits=tuple(slowest[-3:]), load=load(me)))
        slow.judge(statuses, members, ROUND_S, number * ROUND_S)
        yield slow


def test_a_transit_is_timed_between_clocks_that_disagree():
    transits = Transits()
    for sent_at, queued_s in (5000.0, 0.0), (5001.0, 0.3):
        transits.note_header(7, sent_at, sent_at - 4990 + queued_s)
        transits.note_slice(7, sent_at, 1, sent_at - 4990 + queued_s + 0.1)
    assert transits.slowest(1) == ((7, pytest.approx(0.4, abs=1e-3)),)
    assert transits.slowest(2) == ()


def test_two_slow_nodes_do_not_frame_the_peers_that_they_share():
    *_, slow = rounds(32, lambda ends, _: 0.2 if ends & {1, 6} else 0.002, 10)
    assert slow.relieved == slow.sidelined == {1, 6}


@pytest.mark.parametrize(("transit_s", "relieved"), [(0.2, {1}), (0.002, {1, 2})])
def test_one_end_of_a_broken_link_is_let_off_if_the_other_proves_slow(transit_s, relieved):
    verdicts = rounds(16, lambda ends, slow: transit_s if 1 in ends and slow.relieved else 0.002, 10)
    next(verdicts).relieve({1, 2}, range(1, 17), ROUND_S, ROUND_S)
    *_, slow = verdicts
    assert slow.relieved == relieved


def test_jitter_is_no_second_witness_against_the_peer_of_a_lossy_node():
    def transit_s(ends, _):
        return 0.2 if ends == {1, 2} else 0.005 if ends == {2, 3} else 0.002

    assert not any(slow.relieved for slow in rounds(8, transit_s, 20))


def test_one_long_hiccup_moves_nobody():
    transit_s = [30.0]
    for slow in rounds(8, lambda ends, _: transit_s[0] if 1 in ends else 0.002, 10):
        transit_s[0] = 0.002
        assert not slow.relieved


def test_nor_does_one_that_statuses_repeat_while_the_round_is_held_up():
    slow, members = SlowNodes(0.0), range(1, 9)
    statuses = [status(me, transits=((me % 8 + 1, 30.0 if me == 1 else 0.002),)) for me in members]
    for look in range(1, 9):
        slow.judge(statuses, members, ROUND_S, look * ROUND_S, is_held_up=True)
    assert not slow.relieved


def test_delays_that_strike_anybody_cost_no_gradient():
    random, delays_s = Random(0), {}
    for slow in rounds(8, lambda ends, _: 0.005 + sum(delays_s.get(end, 0.0) for end in ends), 2000):
        delays_s.clear()
        delays_s[random.randint(1, 8)] = random.expovariate(1 / 0.03)
        assert not slow.sidelined


def test_one_that_is_slow_only_as_an_owner_is_tried_ever_more_rarely():
    def transit_s(ends, slow):
        return 0.1 if 1 in ends - slow.relieved else 0.002

    relieved = [1 in slow.relieved for slow in rounds(8, transit_s, 3100)]
    terms = [len(list(stretch)) for is_relieved, stretch in groupby(relieved) if is_relieved]
    assert terms[:4] == pytest.approx([200, 400, 800, 1600], abs=2)


def test_a_standstill_does_not_sideline_one_that_has_left_since_it_was_slow():
    """The leader crashed as it looked up that one's name."""
    slow = SlowNodes(0.0)
    slow.sideline({1, 2}, {1, 2, 3, 4}, ROUND_S, 0.0)
    (spared,) = {1, 2} - slow.sidelined
    slow.sideline({3}, set(range(1, 10)) - {spared}, ROUND_S, 0.1)
    assert slow.relieved == {1, 2, 3} - {spared}


def test_a_restore_can_be_decided_with_no_stager_left():
    *_, slow = rounds(32, lambda ends, _: 0.2 if 1 in ends else 0.002, 10)
    assert slow.relieved == {1}
    slow.judge([], (), ROUND_S, 11 * ROUND_S)
    assert slow.relieved == set()


@pytest.mark.parametrize(("load", "relieved"), [(100, {1}), (140, set())])
@pytest.mark.parametrize("usual_s", [0.5, 0.005])
def test_only_a_greater_load_excuses_long_transits(usual_s, load, relieved):
    """Or those that stand in for a slow stager are relieved next, and then those that stand in for them."""
    *_, slow = rounds(
        16, lambda ends, _: usual_s * (4 if 1 in ends else 1), 30, lambda me: load if me == 1 else 100
    )
    assert slow.relieved == relieved


@pytest.mark.parametrize(("silent_s", "relieved"), [(0.001, {1}), (1.0, set())])
def test_a_silence_excuses_only_the_transits_that_it_can_explain(silent_s, relieved):
    for slow in rounds(16, lambda ends, _: 1.5 if 1 in ends else 0.002, 3):
        slow.note_silent({1, 2, 3}, 16, silent_s, 0.0)  # so many at once run up no debt for that
    assert slow.relieved == relieved


def test_one_that_is_relieved_for_its_slices_is_not_sidelined_for_one_pause():
    late_s = [0.2]
    for slow in rounds(8, lambda ends, _: late_s[0] if 1 in ends else 0.002, 10):
        slow.note_silent({1} if slow.relieved and late_s[0] > 0.1 else set(), 8, 0.4, 0.0)
        late_s[0] = 0.002 if slow.relieved else 0.2
        assert not slow.sidelined
    assert slow.relieved == {1}


def test_one_pause_that_is_charged_twice_in_a_round_sidelines_nobody():
    slow, members = SlowNodes(0.0), range(1, 5)
    for now, silent in (0.3, {1}), (0.4, set()), (0.5, {1}):  # a longer patience hid it for a moment
        slow.note_silent(silent, len(members), 0.4, now)
        if silent:
            slow.judge([status(me) for me in members], members, ROUND_S, now, is_held_up=True)
    assert (slow.relieved, slow.sidelined) == ({1}, set())


def test_a_peer_whose_own_longest_transit_is_excused_can_bear_witness():
    """The leader crashed, as it took that peer to be late with somebody too."""

    def transit_s(ends, _):
        return 5.0 if ends == {2, 3} else 0.2 if ends in ({1, 2}, {1, 4}) else 0.05

    *_, slow = rounds(16, transit_s, 5, lambda me: 5000 if me == 3 else 100)
    assert slow.relieved == {1}


@pytest.mark.parametrize(("stagers", "sidelined"), [(32, set()), (256, {1})])
def test_a_small_delay_sidelines_a_node_only_where_it_holds_up_many(stagers, sidelined):
    late_s = [0.04]
    verdicts = rounds(stagers, lambda ends, _: late_s[0] if 1 in ends else 0.002, 40)
    assert not next(verdicts).relieved
    assert next(verdicts).sidelined == sidelined
    late_s[0] = 0.002
    assert all(slow.sidelined == sidelined for slow in verdicts)  # for longer than a small grid's 1.5 s


def test_delays_that_strike_anybody_in_a_large_grid_leave_most_of_it_alone():
    random, late = Random(0), set()
    for slow in rounds(128, lambda ends, _: 0.03 if ends & late else 0.002, 60):
        late.clear()
        late.update(random.sample(range(1, 129), 4))
        assert len(slow.relieved) <= 128 // 8 + 4


@pytest.mark.parametrize("is_decided", [False, True])
def test_one_that_a_large_grid_finds_slow_while_the_sum_may_finish_goes_down_once_it_is_decided(is_decided):
    slow, members = SlowNodes(0.0), range(1, 73)
    for now in 0.2, 0.4, 0.6:
        statuses = [status(me, transits=((72 - me % 2, 0.002), *[(1, now)] * (me > 68))) for me in members]
        slow.judge(statuses, members, ROUND_S, now, is_held_up=True, may_finish=True)
        assert not slow.relieved
    slow.judge(statuses, members, ROUND_S, 0.65, is_held_up=not is_decided)
    assert slow.sidelined == ({1} if is_decided else set())


def test_a_hiccup_is_charged_once_though_one_of_its_slices_is_first_seen_at_the_decision():
    slow, members = SlowNodes(0.0), range(1, 9)
    for now, late_s, is_held_up in (0.2, 0.15, True), (0.25, 0.16, False):
        statuses = [status(me, transits=((8 - me % 2, 0.002), *[(1, late_s)] * (me > 4))) for me in members]
        slow.judge(statuses, members, ROUND_S, now, is_held_up)
    assert not slow.relieved
