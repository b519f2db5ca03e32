"""A keeper that is heard, but late. Keepers do not take turns over that (I18)."""

from itertools import pairwise
from types import SimpleNamespace

import pytest

from headrace.core.messages import Heartbeat, LeaderReach
from headrace.core.stored.records import CommitPointer
from headrace.keeper.peers import PeerLinks
from headrace.protocol.log.election import KeeperTicked, LeadStore, StepDown
from headrace.protocol.log.peers import HEARTBEAT_S, HeartbeatHeard, Learn, Peers, PeersTicked
from headrace.protocol.log.swap import ReadStore, StoreRead, SwapEnded
from headrace.transport.loop import Loop
from tests.protocol.test_election import LAST_HEARD, Standby


def hear(peers, seconds, throttled, accused_by_2, busy_share=0.0, leads=None):
    """Keeper 1 hears keepers 0 and 2, of which the throttled send every fourth heartbeat. Yields the time."""
    for beat in range(20, 20 + round(seconds / HEARTBEAT_S)):
        now = beat * HEARTBEAT_S
        for keeper, accused in (0, None), (2, accused_by_2):
            if keeper not in throttled or beat % 4 == 0:
                heartbeat = Heartbeat(keeper, False, LAST_HEARD, 0, sent_at=now, accused=accused)
                heartbeat.worked_s = busy_share * now
                if leads and keeper == 0:
                    heartbeat.leads, (heartbeat.pointer, heartbeat.reach) = True, leads
                peers.step(HeartbeatHeard(heartbeat, same_link=beat > 20), now)
        peers.step(PeersTicked(), now)
        yield now


def found_slow(throttled, accused_by_2, busy_share=0.0):
    peers = Peers(3, 1, CommitPointer())
    return {peers.slow(now) for now in hear(peers, 3, throttled, accused_by_2, busy_share)} - {None}


def test_a_keeper_is_slow_only_if_a_majority_find_it_slower_than_another():
    assert found_slow({0}, accused_by_2=0) == {0}
    assert not found_slow({0}, accused_by_2=None)
    assert not found_slow({0, 2}, accused_by_2=0)


def test_a_leader_is_not_slow_for_being_as_late_as_a_large_run_would_make_any():
    assert not found_slow({0}, accused_by_2=0, busy_share=1.0)
    assert found_slow({0}, accused_by_2=0, busy_share=0.3) == {0}


def test_the_leader_asks_for_the_lead_of_etcd_ever_more_rarely_and_only_from_a_slow_keeper():
    def asked_at(store_leader):
        leader, tick = Standby(), KeeperTicked(False, False, True, store_leader=store_leader)
        leader.read(LAST_HEARD)
        leader.step(SwapEnded(43))
        return [now for now in hear(leader.peers, 40, {0}, 0) if LeadStore in leader.step(tick, now)]

    assert [round(later - earlier) for earlier, later in pairwise(asked_at(0))] == [2, 4, 8, 16]
    assert not asked_at(2)


def test_a_leader_that_was_found_slow_leaves_its_successor_alone_for_longer_in_a_large_run():
    """On a machine that is short of cores every leader is slow, and two took turns every few seconds."""
    deposed, pointer, reach = Standby(), CommitPointer(12, 5, 0), LeaderReach(busy_s=0.02)
    deposed.read(LAST_HEARD)
    deposed.step(SwapEnded(43))
    deposed.peers.step(HeartbeatHeard(Heartbeat(0, True, pointer, 0, accused=1), same_link=False), 1.0)
    assert StepDown in deposed.step(KeeperTicked(False, False, True, reach=reach), 1.0)
    for now in hear(deposed.peers, 30, {0}, 0, leads=(pointer, reach)):
        if ReadStore in deposed.step(KeeperTicked(False, False, True), now):
            break
    assert round(now) == 21


@pytest.mark.parametrize(
    ("slow_s", "busy_s", "is_replaced"), [(3, 0.002, True), (3, 0.16, False), (8, 0.16, True)]
)
def test_a_large_runs_leader_is_replaced_only_if_it_stays_slow(slow_s, busy_s, is_replaced):
    standby, throttled, bids = Standby(), {0}, False
    standby.step(StoreRead(None))
    standby.peers.step(Learn(LAST_HEARD), 0.3)
    for now in hear(standby.peers, 12, throttled, 0, leads=(LAST_HEARD, LeaderReach(busy_s=busy_s))):
        if now > 1 + slow_s:
            throttled.clear()
        bids |= ReadStore in standby.step(KeeperTicked(False, False, True), now)
    assert bids == is_replaced


@pytest.mark.parametrize("was_deaf", [False, True])
def test_one_that_led_without_hearing_the_trainers_leaves_a_slow_successor_alone(was_deaf):
    deposed, pointer = Standby(), CommitPointer(12, 5, 0)
    deposed.read(LAST_HEARD)
    deposed.step(SwapEnded(43))
    deposed.peers.step(HeartbeatHeard(Heartbeat(0, True, pointer, 0), same_link=False), 1.0)
    assert StepDown in deposed.step(KeeperTicked(False, was_deaf, True), 1.0)
    times = hear(deposed.peers, 30, {0}, 0, leads=(pointer, LeaderReach()))
    assert any(ReadStore in deposed.step(KeeperTicked(False, False, True), now) for now in times) != was_deaf


def test_heartbeats_go_out_during_a_turn_of_the_loop_in_which_no_timer_fires():
    loop, clock, sent = Loop(), [0.0], []
    link = SimpleNamespace(backlog=0, send=sent.append)
    host = SimpleNamespace(now=lambda: clock[-1], after=lambda *_: None, dial=lambda *_: link)
    peers = PeerLinks(host, SimpleNamespace(noted=lambda: None), ("a:1", "b:1"), 0, worked_s=host.now)
    loop.between_callbacks = peers.send_if_overdue
    for _ in range(300):  # handshakes
        loop.soon(lambda: clock.append(clock[-1] + 0.003))
    loop.stop()
    loop.run()
    loop.close()
    times = [*(heartbeat.sent_at for heartbeat in sent), clock[-1]]
    assert max(later - earlier for earlier, later in pairwise(times)) < 2 * HEARTBEAT_S
