"""What the leader takes for an answer to its heartbeats, and for silence (I14, I17)."""

from collections.abc import Iterable
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from headrace.core.layout import Layout, Member, ModelSpec
from headrace.core.settings.config import Config, RunSettings
from headrace.core.stored.records import CommitPointer
from headrace.protocol.log.commit_log_events import SetLayout
from headrace.protocol.log.log_state import LogState
from headrace.protocol.run.membership import AdoptLayout, LeaderTicked, Membership, StatusesHeard
from headrace.protocol.run.vigilance import Vigilance
from tests.protocol.rig import status

STAGERS, TERM, TICK_S = (1, 2, 3), 2, 0.03


class Leader:
    def __init__(self, stagers: Iterable[int] = STAGERS) -> None:
        layout = Layout(1, (tuple(Member(n, f"node-{n}", "", "") for n in stagers),))
        commit_log = SimpleNamespace(log_state=LogState(layout=layout), pointer=CommitPointer(term=TERM))
        self.now, self._statuses = 0.0, 0
        self.membership = Membership(commit_log, Config(run=RunSettings(lost_after_s=1.0)), self.now)
        self.membership.step(AdoptLayout(layout), self.now)

    def heartbeat(self) -> None:
        """Ticks until it sends the next."""
        last = self.membership.heartbeat
        while self.membership.heartbeat == last:
            self.now += TICK_S
            self.membership.step(LeaderTicked(needed=(), decided_at=0.0, all_take_part=True), self.now)

    def hears(self, after_s: float, *stagers: int, term: int = TERM) -> None:
        self.now, self._statuses = self.now + after_s, self._statuses + 1
        answer = {"term": term, "heartbeat": self.membership.heartbeat, "number": self._statuses}
        self.membership.step(StatusesHeard([status(stager, **answer) for stager in stagers]), self.now)


def test_stagers_that_have_answered_every_heartbeat_stay_members_when_the_heartbeat_quickens():
    """Seed 2407 found them all declared dead, as silence was counted from the last one they answered."""
    leader = Leader()
    while leader.membership.heartbeat_s < 1.0:  # a slow spell spaces heartbeats out to `lost_after_s`
        leader.heartbeat()
        leader.hears(0.6, *STAGERS)
    while leader.membership.heartbeat_s >= 1.0:  # it ends, and at some heartbeat the patience drops at once
        leader.heartbeat()
        leader.hears(0.001, *STAGERS)
    assert all(stager in leader.membership.members for stager in STAGERS)


def test_a_tick_that_both_admits_and_expels_makes_one_layout():
    """Seed 1500025 made two with one epoch, and its rounds went on with the dead members of the first."""
    leader = Leader()
    membership, newcomer = leader.membership, 10
    while 3 in membership.members:
        leader.hears(TICK_S, 1, 2)
        newcomer += 1
        membership._newcomers[newcomer] = Member(newcomer, f"node-{newcomer}", "", "")
        effects = membership.step(LeaderTicked(needed=(), decided_at=0.0, all_take_part=True), leader.now)
        membership._admit_at = 0.0
    (layout,) = (each.layout for each in effects if isinstance(each, SetLayout))
    assert {member.id for member in layout.members()} == {1, 2, *range(11, newcomer + 1)}


@pytest.mark.parametrize(("slow", "suspected"), [(20, 0), (4, 4)], ids=["slow links", "one paused machine"])
def test_a_large_grid_is_as_patient_as_many_stagers_needed_in_the_last_exchange(slow, suspected):
    """At 508 nodes, a few answers in each attempt stood behind slices, and no version came for 38 s."""
    everybody = range(1, 513)
    leader = Leader(everybody)

    def exchange() -> set[int]:
        leader.heartbeat()
        leader.hears(0.005, *everybody[slow:])
        silent = leader.membership.silent(leader.now + 0.4)
        leader.hears(0.4, *everybody[:slow])
        return silent

    assert len(exchange()) == slow
    for _ in range(4):  # while the trainers compute
        leader.heartbeat()
        leader.hears(0.005, *everybody)
    assert len(exchange()) == suspected


def test_one_that_stops_answering_is_suspected_and_then_dead():
    leader = Leader()
    for until_s, is_member in (0.9, True), (1.2, False):
        while leader.now < until_s:
            leader.heartbeat()
            leader.hears(0.001, 1, 2)
        assert leader.membership.suspected(leader.now) == {3}
        assert (3 in leader.membership.members) == is_member


def test_an_answer_to_the_leader_before_is_no_answer_though_its_heartbeat_has_the_same_number():
    """That stager may be dead by now, and its gradient called missed by the leader before."""
    leader = Leader()
    leader.heartbeat()
    leader.hears(0.001, 1, 2)
    leader.hears(0.001, 3, term=TERM - 1)
    assert [answer.stager for answer in leader.membership.answering(leader.now)] == [1, 2]


@pytest.mark.parametrize("lives", [False, True])
def test_a_stager_that_restarts_before_it_is_missed_is_replaced_as_soon_as_it_is(lives):
    """One that answers again was a namesake on another machine, and keeps all its time."""
    leader = Leader()
    leader.heartbeat()
    leader.hears(0.001, *STAGERS)
    leader.membership._newcomers[4] = Member(4, "node-3", "", "")
    leader.membership._admit((), leader.now)
    leader.heartbeat()
    leader.hears(0.001, *(STAGERS if lives else (1, 2)))
    while leader.now < 0.6:
        leader.heartbeat()
        leader.hears(0.001, 1, 2)
    assert (3 in leader.membership.members) == lives


@pytest.mark.parametrize(("address", "stays"), [("", False), ("10.0.0.9:7000", True)])
def test_a_namesake_on_another_machine_does_not_replace_a_paused_stager(address, stays):
    leader = Leader()
    while leader.now < 0.6:
        leader.heartbeat()
        leader.hears(0.001, 1, 2)
    leader.membership._newcomers[4] = Member(4, "node-3", address, address)
    leader.membership._admit((), leader.now)
    assert (3 in leader.membership.members) == stays


def test_one_stager_that_answers_slowly_does_not_make_the_leader_patient():
    leader = Leader(range(1, 9))
    for _ in range(40):
        leader.heartbeat()
        leader.hears(0.002, *range(1, 8))
        leader.hears(0.07, 8)
    assert leader.membership.patience_s == 0.08


def test_the_leader_is_alert_only_while_pauses_outweigh_hiccups():
    def haste_after(pauses, hiccups, calm_s=0.0):
        vigilance = Vigilance(0.0)
        for paused in [{1}] * pauses + [set()] * hiccups:
            vigilance.note({1}, paused, 0.0)
            vigilance.note(set(), set(), 0.0)
        vigilance.note(set(), set(), calm_s)
        return vigilance.haste

    assert haste_after(pauses=2, hiccups=0) > 1
    assert haste_after(pauses=1, hiccups=0) == haste_after(pauses=2, hiccups=2) == 1
    assert haste_after(pauses=100, hiccups=0, calm_s=10.0) == 1


@pytest.mark.parametrize(("round_s", "is_suspected"), [(2.0, True), (20.0, False)])
def test_short_silences_do_not_cost_a_stager_its_place_in_a_long_round(round_s, is_suspected):
    leader, suspected = Leader(), set()
    membership, log_state = leader.membership, leader.membership._commit_log.log_state
    log_state.layout = replace(log_state.layout, model=ModelSpec(500_000_000, "float32", 0))
    while leader.now < 5:
        leader.now += TICK_S
        membership.step(LeaderTicked((), 0.0, True, round_s), leader.now)
        leader.hears(0.001, *STAGERS[leader.now % 1 > 0.7 :])
        suspected |= membership.suspected(leader.now)
    assert suspected == ({1} if is_suspected else set())


def test_a_large_grids_leader_is_not_deaf_between_heartbeats_that_it_skips_but_is_once_nobody_answers():
    """It was, and then any stager that asked to join had it replaced."""
    everybody = range(1, 2049)
    leader = Leader(everybody)
    membership = leader.membership
    leader.heartbeat()
    leader.hears(0.01, *everybody)
    while leader.now < 10:
        last, leader.now = membership.heartbeat, leader.now + TICK_S
        membership.step(LeaderTicked((), leader.now // 0.1 * 0.1, all_take_part=True), leader.now)
        if membership.heartbeat != last:
            leader.hears(0.01, *everybody)
        assert not membership.is_deaf(leader.now)
    while leader.now < 18:
        leader.heartbeat()
    assert membership.is_deaf(leader.now)


def test_where_heartbeats_are_rare_one_pause_makes_the_leader_alert_and_many_stagers_hiccups_end_that():
    vigilance = Vigilance(0.0)
    vigilance.note({1}, {1}, 0.0, worth=4)
    assert vigilance.haste > 1
    vigilance.note(set(range(2, 10)), set(), 0.0, worth=4)
    vigilance.note(set(), set(), 0.0, worth=4)
    assert vigilance.haste == 1


@pytest.mark.parametrize(("sound_silence_s", "pulse_s"), [(0.0, 0.02), (0.06, 0.06), (0.3, 0.0)])
def test_pulses_are_no_quicker_than_sound_stagers_can_keep_up_with(sound_silence_s, pulse_s):
    vigilance = Vigilance(0.0)
    vigilance.note({1}, {1}, 0.0, worth=4)
    assert vigilance.pulse_s(1.0, 0.0, sound_silence_s) == pulse_s


def test_links_that_go_down_do_not_show_that_the_leader_hears_anybody():
    leader = Leader(range(1, 73))
    leader.membership.step(StatusesHeard([], hung_up=(1, 2)), 5.0)
    assert leader.membership.silent(5.0) == {1, 2}
    assert leader.membership.hearing._heard_at == 0.0


def test_a_restarted_stager_joins_only_once_the_plan_can_do_without_its_silent_namesake():
    leader = Leader()
    membership = leader.membership
    while 3 not in membership.silent(leader.now):
        leader.heartbeat()
        leader.hears(0.001, 1, 2)
    membership._newcomers[4] = Member(4, "node-3", "", "")
    assert not membership._admit({3}, leader.now)
    membership._admit((), leader.now)
    assert set(membership.members) == {1, 2, 4}


def test_one_lossy_link_does_not_end_the_leaders_alertness():
    vigilance = Vigilance(0.0)
    for paused in {1}, {2}, {3}:
        vigilance.note(paused, paused, 0.0)
    for _ in range(10):
        vigilance.heeds(4)
        vigilance.note({4}, set(), 0.0)
        vigilance.note(set(), set(), 0.0)
    assert vigilance.haste > 1
