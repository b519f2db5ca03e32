"""A standby whose leader falls silent. Keepers do not take turns for ever (I18)."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from headrace.core.messages import Heartbeat, LeaderReach
from headrace.core.stored.records import CommitPointer, FileRef, Phase
from headrace.protocol.log.election import (
    SILENCE_S,
    Election,
    ElectionPhase,
    HighWater,
    HolderRefused,
    KeeperTicked,
    Lead,
    StepDown,
)
from headrace.protocol.log.peers import Advertise, HeartbeatHeard, HungUp, Learn, Peers
from headrace.protocol.log.swap import POINTER_KEY, CompareAndSwap, ReadStore, StoreRead, SwapEnded

LAST_HEARD = CommitPointer(serial=10, term=3, keeper=0)
TICK = KeeperTicked(resigned=False, deaf=False, caught_up=True)


class Standby:
    """Keeper 1, which heard keeper 0 lead at time 0 and has asked etcd about the silence since."""

    def __init__(self):
        self.peers = Peers(3, 1, CommitPointer())
        self.peers.step(HeartbeatHeard(Heartbeat(0, True, LAST_HEARD, 0), same_link=False), 0.0)
        self.election = Election(self.peers, resume=None, now=0.0)
        assert ReadStore not in self.step(TICK, SILENCE_S)
        assert ReadStore in self.step(TICK, SILENCE_S + 0.01)

    def step(self, event, now=0.3):
        """The effects, by their types."""
        effects = self.election.step(event, now)
        for effect in effects:
            if isinstance(effect, Learn):
                self.peers.step(effect, now)
        return {type(effect): effect for effect in effects}

    def read(self, pointer):
        return self.step(StoreRead((42, {POINTER_KEY: msgpack.encode(pointer)})))


def test_it_leads_the_next_term_once_its_swap_is_in_and_until_it_hears_of_a_later_one():
    standby = Standby()
    bid = standby.read(LAST_HEARD)[CompareAndSwap]
    assert bid.revision == 42
    assert msgpack.decode(bid.puts[POINTER_KEY], type=CommitPointer) == CommitPointer(11, 4, 1)
    assert standby.step(SwapEnded(43))[Lead] == Lead((43, bid.puts), reopen=False)
    assert StepDown not in standby.step(TICK)
    standby.peers.step(Learn(CommitPointer(12, 5, 2)), 0.3)
    assert StepDown in standby.step(TICK)


@pytest.mark.parametrize(
    ("phase", "segment", "serial", "bids"),
    [
        (Phase.CLOSED, 7, 40, True),
        (Phase.RUNNING, 8, 40, True),
        (Phase.RUNNING, 7, 50, True),
        (Phase.RUNNING, 7, 40, False),
        (Phase.CLOSED, 6, 40, False),
        (Phase.CLOSED, 6, 60, False),  # it went on swapping after its close, but its backup was resumed
    ],
)
def test_a_mark_that_was_copied_after_a_closed_runs_etcd_is_no_sign_of_loss(phase, segment, serial, bids):
    """Any other that is ahead is one (I1)."""
    election = Election(Peers(1, 0, CommitPointer()), 1, 0.0, HighWater(serial=50, segment=7))
    assert ReadStore("") in election.step(TICK, 1.0)
    found = CommitPointer(serial, 3, 0, phase=phase, segment=FileRef("segment", segment, 1, 1))
    effects = election.step(StoreRead((42, {POINTER_KEY: msgpack.encode(found)})), 1.0)
    assert (CompareAndSwap in map(type, effects), not election.error) == (bids, bids)


def test_it_does_not_lead_from_an_etcd_that_is_behind_the_pointer_that_it_knows():
    standby = Standby()
    assert CompareAndSwap not in standby.read(replace(LAST_HEARD, serial=9)) and standby.election.error


def test_it_does_not_lead_if_its_swap_is_refused():
    standby = Standby()
    standby.read(LAST_HEARD)
    assert not standby.step(SwapEnded(0)) and standby.election.phase is ElectionPhase.STANDING_BY


def test_it_leaves_a_leader_alone_that_it_cannot_hear_but_that_goes_on_swapping():
    assert CompareAndSwap not in Standby().read(replace(LAST_HEARD, serial=15))


def test_after_a_cut_of_its_own_it_bids_only_once_the_leader_has_stopped_swapping():
    standby = Standby()

    def bids(serial, now):
        standby.step(TICK, now)
        keys = {POINTER_KEY: msgpack.encode(replace(LAST_HEARD, serial=serial))}
        return CompareAndSwap in standby.step(StoreRead((42, keys)), now)

    assert [bids(25, 1.0), bids(27, 1.15), bids(27, 1.3), bids(27, 1.6)] == [False, False, False, True]


def test_a_large_runs_leader_may_be_silent_for_as_much_longer_as_it_said():
    peers, heartbeat = Peers(3, 1, CommitPointer()), Heartbeat(0, True, LAST_HEARD, 0)
    peers.step(HeartbeatHeard(replace(heartbeat, reach=LeaderReach(busy_s=0.5)), same_link=False), 0.0)
    election = Election(peers, resume=None, now=0.0)
    asks = [ReadStore in map(type, election.step(TICK, SILENCE_S + late_s)) for late_s in (0.49, 0.51)]
    assert asks == [False, True]


@pytest.mark.parametrize("is_back", [False, True])
def test_one_that_has_hung_up_is_not_taken_to_be_busy_until_it_is_heard_again(is_back):
    peers, heartbeat = Peers(3, 1, CommitPointer()), Heartbeat(0, True, LAST_HEARD, 0)
    heard = HeartbeatHeard(replace(heartbeat, reach=LeaderReach(busy_s=0.5)), same_link=False)
    for event in [heard, HungUp(0), *[heard] * is_back]:
        peers.step(event, 0.0)
    election = Election(peers, resume=None, now=0.0)
    asks = [ReadStore in map(type, election.step(TICK, SILENCE_S + late_s)) for late_s in (-0.01, 0.01)]
    assert asks == [False, not is_back]


def test_delays_that_keepers_keep_meeting_do_not_put_off_the_successor_of_one_that_has_hung_up():
    peers = Peers(3, 1, CommitPointer())
    peers.step(HeartbeatHeard(Heartbeat(0, True, LAST_HEARD, 0), same_link=False), 0.0)
    peers.step(HeartbeatHeard(Heartbeat(2, False, LAST_HEARD, 0, delay_s=0.3), same_link=False), 0.0)
    peers.step(HungUp(0), 0.0)
    assert ReadStore in map(type, Election(peers, resume=None, now=0.0).step(TICK, SILENCE_S + 0.01))


def test_it_allows_for_the_delays_that_another_keeper_keeps_meeting():
    peers = Peers(3, 1, CommitPointer())
    peers.step(HeartbeatHeard(Heartbeat(0, True, LAST_HEARD, 0), same_link=False), 0.0)
    peers.step(HeartbeatHeard(Heartbeat(2, False, LAST_HEARD, 0, delay_s=0.15), same_link=False), 0.0)
    election = Election(peers, resume=None, now=0.0)
    asks = [ReadStore in map(type, election.step(TICK, SILENCE_S + late_s)) for late_s in (0.39, 0.41)]
    assert asks == [False, True]


def test_a_leader_that_is_heard_again_during_a_slow_read_stays_though_etcd_has_taken_no_swap():
    standby, keys = Standby(), {POINTER_KEY: msgpack.encode(LAST_HEARD)}
    for now in 3.0, 9.0:
        standby.peers.step(HeartbeatHeard(Heartbeat(0, True, LAST_HEARD, 0), same_link=False), now)
        assert CompareAndSwap not in standby.step(StoreRead((42, keys)), now)
        assert ReadStore in standby.step(TICK, now + 2.5)


def test_one_that_learns_from_others_that_its_bid_got_in_says_that_it_leads_while_etcd_has_yet_to_answer():
    standby = Standby()
    standby.read(LAST_HEARD)
    assert not standby.step(TICK)[Advertise].leads
    standby.peers.step(HeartbeatHeard(Heartbeat(2, False, CommitPointer(11, 4, 1), 0), same_link=False), 0.3)
    assert standby.step(TICK)[Advertise].leads
    standby.step(SwapEnded(0))
    assert not standby.step(TICK)[Advertise].leads


@pytest.mark.parametrize("was_alone", [True, False])
def test_a_term_that_ended_in_a_cut_from_everybody_does_not_bar_it_from_saving_a_holder(was_alone):
    def hear(now):
        pointer = replace(LAST_HEARD, serial=12, term=5, keeper=2)
        heartbeat = Heartbeat(2, True, pointer, 0, reach=LeaderReach(lacks_after=3))
        standby.peers.step(HeartbeatHeard(heartbeat, same_link=False), now)

    standby, deaf = Standby(), KeeperTicked(resigned=False, deaf=True, caught_up=True)
    standby.read(LAST_HEARD)
    standby.step(SwapEnded(43))
    standby.step(deaf, 9.9 if was_alone else 0.4)
    hear(10.0)
    assert StepDown in standby.step(deaf, 10.0)
    for now in 20.0, 21.5:
        hear(now)
        standby.step(HolderRefused(7, "node-0"), now)
    assert (ReadStore in standby.step(TICK, 21.5)) == was_alone
