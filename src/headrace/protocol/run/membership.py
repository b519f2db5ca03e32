"""The leader's failure detector: which stagers are members, and which of them are answering.

Each heartbeat goes out with the assignments and comes back in the statuses. A stager is in one of four
states.

    answering    it takes part in rounds
    suspected    it has left a recent heartbeat unanswered, its pulses have stopped (vigilance.py) or, in a
                 large grid, it has hung up. Rounds go on without it, and it loses nothing.
    quarantined  it answers, but is left out of rounds because links between stagers are cut
    dead         it was silent for `lost_after_s` while others were heard (hearing.py), and no standby has
                 heard it either. The ledger drops its fresh samples as `lost`, and it can come back only
                 under a new id.

Joining and dying are entries in the commit log, and change the layout. The other two are recorded nowhere.

A stager that can call out and cannot be called joins, is never heard, dies and joins again, without end. Its
node is remembered as *uncallable* until a stager there answers. It may go on trying, but nothing waits.
"""

import heapq
import logging
from collections import defaultdict, deque
from collections.abc import Collection, Container
from dataclasses import dataclass
from random import Random
from statistics import mode

from headrace.core.layout import Layout, Member, ModelSpec, arrange, lend_relays
from headrace.core.messages import Dismiss, Expelled, Message, StagerJoin, Status
from headrace.core.messages.assignment import RecoveryOrders
from headrace.core.settings.config import Config
from headrace.core.stored.records import Joined, Lost, Phase
from headrace.protocol.effects import Notice
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import Append, FileSegment, NoteLostNode, SetLayout
from headrace.protocol.round.cuts import choose_culprits
from headrace.protocol.round.reach import FoundCut
from headrace.protocol.round.round import Reported
from headrace.protocol.run.hearing import Hearing
from headrace.protocol.run.stragglers import Stragglers
from headrace.protocol.run.vigilance import NOTICED_SHARE, Vigilance

MIN_HEARTBEAT_S, MIN_PATIENCE_S, MAX_PATIENCE_S = 0.04, 0.08, 2.0
EARLY_S = 0.005  # a heartbeat may go this early, or a tick that is just too soon would put it off by a tick
STATUSES_PER_S = 3200  # heartbeats slow down so that the leader hears no more than this, counting each once
READ_STATUSES_PER_S = 1600
BUSY_BYTES_PER_S = 1e9  # a healthy stager may not answer for as long as one pass over the model takes
DEAF_S = 1.5
CUT_OFF_S = 2.0  # of a whole row's silence, in which the leader has called its members in vain
DETOUR_S = 5.0  # for a row that is cut from the leader alone to notice that, and call by way of a standby
RESTART_S = 5.0  # for a stager that has been expelled to start afresh and join
REMEMBERED_HEARTBEATS = 1024

LARGE_GRID = 64  # stagers
LAYOUT_MEMBERS_PER_S = 512  # newcomers are admitted together, and so rarely: see `Membership._admit`
MANY_SLOW, SLOW_MARGIN, SLOW_HALF_LIFE_S = 0.02, 2.0, 20.0  # see `Membership._longest_usual_answer_s`
LEAST_MANY = 8  # stagers, which is more than one machine or one group's relays would have
FEWEST_SKIPPED, MOST_SKIPPED = 3, 6  # heartbeats in a row
LATE = 1.25  # times the last gap between versions

FIRST_QUARANTINE_S, LONGEST_QUARANTINE_S = 1.0, 4.0
LONGEST_LARGE_QUARANTINE_S = 20.0  # well within the time for which a drain waits for a stager's samples
SAME_CUT_S = 3.0
IN_STEP_VERSIONS = 4


# Events. `needed` has the stagers that the round's plan depends on.


@dataclass(slots=True)
class LeaderTicked:
    needed: Container[int]
    decided_at: float  # the last version
    all_take_part: bool  # nobody is left out of the routes, or in doubt
    round_s: float = 0.0


@dataclass(slots=True)
class StatusesHeard:
    statuses: list[Status]
    accused: tuple[int, ...] = ()  # see GroupReport, as for the next
    hung_up: tuple[int, ...] = ()


@dataclass(slots=True)
class JoinAsked:
    join: StagerJoin
    needed: Container[int]
    relays: Container[int] = ()  # those that answer the leader on links of their own


@dataclass(slots=True)
class DonorsNamed:
    """These orders are about to go out."""

    orders: RecoveryOrders


@dataclass(slots=True)
class AdoptLayout:
    """Assignments go to this layout from now on. It has been published."""

    layout: Layout


@dataclass(slots=True)
class SetModel:
    """Version 0 has fixed the model, whose size the routes depend on; or its hyperparameters change."""

    model: ModelSpec | None


@dataclass(slots=True)
class DismissAll:
    """A closed run is being opened again, and its stagers have all exited."""


MembershipEvent = LeaderTicked | StatusesHeard | JoinAsked | DonorsNamed | AdoptLayout | SetModel | DismissAll


# Effects.


@dataclass(slots=True)
class HeartbeatBegan:
    """Do what is done at each heartbeat, and then send the assignments."""


@dataclass(slots=True)
class RefuseJoin:
    answer: Message


@dataclass(slots=True)
class Invite:
    """This member can reach the leader but hears no assignments, so it may be cut off from its relays."""

    stager: int


MembershipEffect = (
    HeartbeatBegan | RefuseJoin | Invite | Reported | Append | NoteLostNode | SetLayout | FileSegment | Notice
)


@dataclass(slots=True)
class Seen:
    member: Member
    answered_at: float  # when the last heartbeat that it answered was sent
    status: Status | None = None
    slowest_s: float = 0.0  # of its recent answers; it fades
    lease_from: float = float("-inf")  # on its node's clock, and no later than `answered_at`
    node: str = ""  # the member's
    offered_in: int = -1  # the last heartbeat in which it was named a donor
    called_at: float = float("-inf")  # when it last asked a keeper for the leader, having lost that

    def __post_init__(self) -> None:
        self.node = self.member.node

    @property
    def may_have_trainers(self) -> bool:
        return self.status is None or bool(self.status.node.trainers or self.status.node.absent)

    @property
    def stuck_at(self) -> int | None:
        """The latest version that its active trainers hold, or -1, if none can have moved since its status.

        One that waits for a snapshot gets no further until the leader names a donor.
        """
        status = self.status
        if status is None or status.node.active > status.catch_up.blank:
            return None
        is_served = status.heartbeat <= self.offered_in or status.catch_up.snapshot_source is not None
        if is_served:  # I20: a node that has been named a donor since its last word may hold any version
            return None
        return status.node.holds

    @property
    def is_blank(self) -> bool:
        """None of its trainers can hold a version."""
        return self.status is not None and self.stuck_at == -1 and not self.status.node.absent


class Membership:
    def __init__(self, commit_log: CommitLog, config: Config, now: float) -> None:
        """`commit_log` is only read. `now` counts only the time in which this process was running."""
        self._commit_log, self._config = commit_log, config
        self.seen: dict[int, Seen] = {}  # those in the layout that assignments go to
        self.needy: set[int] = (
            set()
        )  # of those: their last status needs help, or has a trainer that would leave
        self._unheard: set[int] = set()
        self._staffed: set[str] | None = None  # see `staffed_nodes`
        self.heartbeat = 0
        self.heartbeat_s, self.patience_s, self.answer_s = MIN_HEARTBEAT_S, MIN_PATIENCE_S, 0.0
        self._sound_silence_s = 0.0  # that a large grid must allow for, whatever the model's size
        self._accused: set[int] = set()  # until their next status
        self._lately_accused: set[int] = set()  # since the last heartbeat
        self._silent: set[int] = set()  # as last found, and when the heartbeat was sent that they owed
        self._overdue_at: float | None = None
        self._vigilance = Vigilance(now)
        self._members = {member.id: member for member in commit_log.log_state.layout.members()}
        self._newcomers: dict[int, Member] = {}  # that have asked to join, and wait for `_admit_at`
        self._admit_at = now
        self._succeeded: dict[int, float] = {}  # when a namesake joined, before they could be found silent
        self.stragglers = Stragglers(config.training.wait_for_node_s)
        self.hearing = Hearing(commit_log, config, now)  # of feeders too
        self.woken: dict[str, int] = {}  # by node: the last stager that called after it was declared dead
        self._uncallable: set[str] = set()  # by node
        self._heartbeat_times: dict[int, float] = {}
        self._answers_s: deque[tuple[float, int]] = deque(maxlen=256)  # each with its stager
        self._due_at = self._heard_trainer_at = 0.0
        self._skipping = HeartbeatSkipping(now)
        # When each count was taken of the answering nodes with trainers. The first is no count.
        self._turnouts: deque[tuple[float, int]] = deque([(now, -1)])

    @property
    def members(self) -> Collection[int]:
        """By the commit log's entries, which may be ahead of the layout in `seen`.

        One on an uncallable node counts only once it has answered. Until then it is as if dead.
        """
        if not self._uncallable:
            return self._members
        return {stager: None for stager, each in self._members.items() if not self._is_uncallable(each)}

    @property
    def is_large(self) -> bool:
        return len(self.seen) > LARGE_GRID

    @property
    def reading_gap_s(self) -> float:
        """How long a choice may stand that takes a pass over all statuses, and that no round waits for."""
        return len(self.seen) / READ_STATUSES_PER_S

    def staffed_nodes(self) -> set[str]:
        """Those that may have trainers."""
        if self._staffed is None:
            self._staffed = {seen.node for seen in self.seen.values() if seen.may_have_trainers}
        return self._staffed

    @property
    def joining(self) -> set[str]:
        """The nodes whose new stager cannot answer yet, as the layout that has it is not published."""
        return {member.node for stager, member in self._members.items() if stager not in self.seen}

    @property
    def awaited(self) -> dict[int, Seen]:
        """All of `seen` but the uncallable, which have been suspected all their lives and so hold nothing."""
        return {stager: seen for stager, seen in self.seen.items() if not self._is_uncallable(seen.member)}

    def _is_uncallable(self, member: Member) -> bool:
        seen = self.seen.get(member.id)
        return member.node in self._uncallable and not (seen and seen.status)

    def silent(self, now: float, at_least_s: float = 0.0) -> set[int]:
        """Those that have left a heartbeat unanswered for too long and, without `at_least_s`, the accused."""
        overdue = self._sent_before(now - max(self.patience_s, at_least_s))
        if overdue != self._overdue_at:  # until another heartbeat is overdue, the set can only shrink
            self._overdue_at, self._silent = overdue, set(self.seen)
        self._silent = {stager for stager in self._silent if self.seen[stager].answered_at < overdue}
        return self._silent.copy() if at_least_s else self._silent.union(self._accused)

    def unanswering(self, now: float, for_s: float) -> set[int]:
        """Those that have left a heartbeat unanswered for so long, which may be less than the patience."""
        overdue = self._sent_before(now - for_s)
        return {stager for stager, seen in self.seen.items() if seen.answered_at < overdue}

    def _sent_before(self, horizon: float) -> float:
        return next((at for at in reversed(self._heartbeat_times.values()) if at < horizon), float("-inf"))

    def pulse_s(self, round_s: float, queue_s: float) -> float:
        return self._vigilance.pulse_s(round_s, max(self.answer_s, queue_s), self._sound_silence_s)

    def fallen_silent(self, now: float, at_least_s: float = 0.0) -> set[int]:
        """Those of them that have answered this leader before."""
        return {stager for stager in self.silent(now, at_least_s) if self.seen[stager].status}

    def are_gone(self, suspected: set[int], now: float) -> bool:
        """False if any may be suspected only in haste, which is no reason to decide with one copy (I9)."""
        if self._vigilance.haste == 1 and not self._accused:
            return True
        rest = (suspected & self.seen.keys()) - self.silent(now, self.patience_s)
        return not any(self.seen[stager].status and stager in self._members for stager in rest)

    def suspected(self, now: float) -> set[int]:
        """The silent, and the ones that have not been heard from yet or have just been declared dead."""
        return self.silent(now) | self._unheard | (self.seen.keys() - self._members.keys())

    def answering(self, now: float) -> list[Status]:
        """The statuses that are up to date, those of quarantined stagers included."""
        silent = self.silent(now)
        return [
            seen.status
            for s, seen in self.seen.items()
            if seen.status and s not in silent and s in self._members
        ]

    def lacks(self, stager: int) -> int:
        """The update that this stager needs before any of its trainers can go on, or 0."""
        status = self.seen[stager].status
        return status.catch_up.lacks if status and not status.node.replicas else 0

    def is_deaf(self, now: float) -> bool:
        """No stager with a trainer has answered for a while, so another keeper might do better."""
        return now - self._heard_trainer_at > DEAF_S + self._skipping_s

    @property
    def training_nodes(self) -> int | None:
        """The most that have lately answered together. None if this leader has only just begun."""
        return None if self._turnouts[0][1] < 0 else max(count for _, count in self._turnouts)

    @property
    def _skipping_s(self) -> float:
        """Answers are counted at heartbeats, which in a large grid can be so far apart."""
        return self.is_large * (MOST_SKIPPED + 1) * self.heartbeat_s

    def step(self, event: MembershipEvent, now: float) -> list[MembershipEffect]:
        match event:
            case StatusesHeard(statuses, accused, hung_up):
                if statuses or accused:  # a link that goes down is no sign that anybody is heard (I17)
                    self.hearing.hear(now)
                news = [status for status in statuses if self._hear(status, now)]
                newly = (stager for stager in accused if stager in self.seen and stager not in self._accused)
                heeded = list(filter(self._vigilance.heeds, newly))
                self._accused.update(heeded)
                self._lately_accused.update(heeded)
                if self.is_large:  # a small grid's heartbeats find a death about as soon
                    self._accused.update(self.seen.keys() & hung_up)
                return [Reported(news)]
            case LeaderTicked():
                admitted, beat = self._admit(event.needed, now), self._on_tick(event, now)
                if any(isinstance(effect, SetLayout) for effect in beat):  # it has the newcomers too
                    # Two would share an epoch, and the rounds would go on with the dead in the first.
                    admitted = [each for each in admitted if not isinstance(each, SetLayout | FileSegment)]
                return admitted + beat
            case JoinAsked(join, needed, relays):
                self.hearing.hear(now)
                return self._on_join(join, needed, now) + self._lend_relays(join.member, relays, now)
            case DonorsNamed(orders):
                for stager in (*orders.snapshot_donors, *(s for s, d in orders.update_donors.items() if d)):
                    self.seen[stager].offered_in = self.heartbeat
                return []
            case AdoptLayout(layout):
                self.seen = {m.id: self.seen.get(m.id) or Seen(m, now) for m in layout.members()}
                self._overdue_at = self._staffed = None
                self._unheard = {stager for stager, seen in self.seen.items() if seen.status is None}
                self.needy &= self.seen.keys()
                self._accused &= self.seen.keys()
                self._answers_s = deque(self._answers_s, maxlen=max(256, 2 * len(self.seen)))
                return []
            case SetModel(model):
                return self._rearrange(model)
            case DismissAll():
                self._members, self._newcomers = {}, {}
                return self._rearrange()

    # Heartbeats.

    def _on_tick(self, tick: LeaderTicked, now: float) -> list[MembershipEffect]:
        log_state = self._commit_log.log_state
        if now < self._due_at - EARLY_S / self._vigilance.haste:
            return []
        if log_state.phase is Phase.RUNNING and self._skipping.can_skip(self, tick, self._due_at, now):
            return []
        self.heartbeat += 1
        self._heartbeat_times[self.heartbeat] = now
        self._heartbeat_times.pop(self.heartbeat - REMEMBERED_HEARTBEATS, None)
        self._set_pace(tick.round_s, now)
        self._due_at = now + self.heartbeat_s
        answering = self.answering(now)
        if any(status.node.active for status in answering):
            self._heard_trainer_at = now
        self._turnouts.append((now, sum(status.node.trainers > 0 for status in answering)))
        while self._turnouts[0][0] < now - DEAF_S - self._skipping_s:
            self._turnouts.popleft()
        effects = [] if log_state.closed else self._expel_the_dead(tick.needed, now)
        return [*effects, HeartbeatBegan()]

    def _set_pace(self, round_s: float, now: float) -> None:
        self.answer_s = self._usual_answer_s()
        usual_s, model = min(4 * self.answer_s, MAX_PATIENCE_S), self._commit_log.log_state.layout.model
        self._sound_silence_s = min(SLOW_MARGIN * self._longest_usual_answer_s(now), MAX_PATIENCE_S)
        longest_s = max(MIN_PATIENCE_S, usual_s, self._sound_silence_s)
        self.patience_s = longest_s + (model.nbytes / BUSY_BYTES_PER_S if model else 0.0)
        # A silence that pulses would not find is no pause. A stager that serves a snapshot has many such.
        overdue = self._sent_before(now - max(longest_s, min(self.patience_s, NOTICED_SHARE * round_s)))
        paused = {stager for stager, seen in self.seen.items() if seen.status and seen.answered_at < overdue}
        haste, rarer = self._vigilance.haste, max(1.0, len(self.seen) / STATUSES_PER_S / MIN_HEARTBEAT_S)
        self._vigilance.note(paused.union(self._accused, self._lately_accused), paused, now, rarer)
        if self._vigilance.haste > haste:  # no relay will miss the pulses of those that have stopped already
            self._accused |= paused
        self._lately_accused = set()
        least_s = MIN_HEARTBEAT_S / self._vigilance.haste
        self.heartbeat_s = max(least_s, len(self.seen) / STATUSES_PER_S, usual_s / 2)

    def _usual_answer_s(self) -> float:
        """What nine in ten take at most. One slow stager may give over a tenth, so its own do not count."""
        answers = sorted(self._answers_s)
        if 2 < len(self.seen) <= LARGE_GRID and answers:
            slowest = mode(stager for _, stager in answers[len(answers) * 9 // 10 :])
            answers = [answer for answer in answers if answer[1] != slowest] or answers
        return answers[len(answers) * 9 // 10][0] if answers else 0.0

    def _longest_usual_answer_s(self, now: float) -> float:
        """An answer's time that many stagers of a large grid have lately reached, and 0 in a small grid.

        Answers are quick while the trainers compute, and stand behind slices during the exchange. The latest
        ones say nothing of that, and among hundreds of stagers some would be suspected in every attempt.
        One node's pause does not count, or it would make the next pause cost more.
        """
        if len(self.seen) <= LARGE_GRID:
            return 0.0
        fading = 0.5 ** ((now - self._heartbeat_times.get(self.heartbeat - 1, now)) / SLOW_HALF_LIFE_S)
        for seen in self.seen.values():
            seen.slowest_s *= fading
        many = max(LEAST_MANY, round(MANY_SLOW * len(self.seen)))
        return heapq.nlargest(many, (seen.slowest_s for seen in self.seen.values()))[-1]

    def _hear(self, status: Status, now: float) -> bool:
        """False if it is old news. Both of a group's relays pass on every status."""
        seen = self.seen.get(status.stager)
        if seen is None or status.stager not in self._members:
            return False
        if status.term != self._commit_log.pointer.term:  # I14: it answers another leader's assignment
            return False
        if seen.status and status.number <= seen.status.number:
            return False
        is_new_answer = seen.status is None or status.heartbeat > seen.status.heartbeat
        if is_new_answer and (sent_at := self._heartbeat_times.get(status.heartbeat)) is not None:
            seen.answered_at = max(seen.answered_at, sent_at)
            seen.lease_from = status.sent_at - (now - sent_at)
            self._answers_s.append((now - sent_at, status.stager))
            seen.slowest_s = max(seen.slowest_s, now - sent_at)
        was_staffed, seen.status = seen.may_have_trainers, status
        if was_staffed != seen.may_have_trainers:
            self._staffed = None
        is_waiting = status.needs_help or status.node.leavers  # for what only a heartbeat brings
        (self.needy.add if is_waiting else self.needy.discard)(status.stager)
        self._unheard.discard(status.stager)
        self._accused.discard(status.stager)
        self._uncallable.discard(seen.member.node)
        return True

    # Joining and dying.

    def _on_join(self, join: StagerJoin, needed: Container[int], now: float) -> list[MembershipEffect]:
        commit_log, published, stager = self._commit_log, self._commit_log.published, join.member.id
        assert published is not None
        if published.pointer.phase is Phase.CLOSED:
            self.stragglers.told(join.member.node, now)
            return [RefuseJoin(Dismiss())]
        if commit_log.log_state.closed:
            return []
        if stager in self._members:
            if join.term and stager in self.seen:
                self.seen[stager].called_at = now
            return [Invite(stager)]
        if not join.term and stager not in commit_log.log_state.accounts:
            # The close waits until every member has signed off or died.
            is_in_vain = commit_log.log_state.phase is Phase.CLOSING and join.member.node in self._uncallable
            if not is_in_vain:
                self._newcomers[stager] = join.member
            return self._admit(needed, now)
        # It is told that it is dead only once that is published, and only by a leader no older than its last.
        if join.term <= commit_log.pointer.term and all(m.id != stager for m in published.layout.members()):
            notices = [] if join.term else self._note_uncallable(join.member)
            if join.term:
                self.woken[join.member.node] = stager
            return [*notices, RefuseJoin(Expelled(stager))]
        return []

    def _lend_relays(self, caller: Member, relays: Container[int], now: float) -> list[MembershipEffect]:
        """A row that is all silent, and yet calls by way of a standby, may be cut off from the leader alone.

        It is given a relay of another row, or it would be declared lost with its samples.
        """
        layout = self._commit_log.log_state.layout
        if self._commit_log.log_state.closed or now < self._admit_at:
            return []
        silent = (self.fallen_silent if self.is_large else self.silent)(now, CUT_OFF_S)
        own = next((row for row in layout.groups if caller in row), None) if caller.id in silent else None
        if not own or any(member.id not in silent for member in own):
            return []
        # A leader that is cut from most is better replaced, so a standby has its turn first.
        may_join = 2 * len(silent) <= len(self.seen) or caller.id in self.silent(now, DETOUR_S)
        if (groups := lend_relays(layout.groups, silent, relays, may_join)) == layout.groups:
            return []
        for row in (row for row in layout.groups if all(member.id in silent for member in row)):
            for member in row:  # the new way needs its time, though this one's call has yet to come
                self.seen[member.id].called_at = now
        self._admit_at = now + len(self._members) / LAYOUT_MEMBERS_PER_S
        return [SetLayout(Layout(layout.epoch + 1, groups, layout.model)), FileSegment()]

    def _note_uncallable(self, member: Member) -> list[MembershipEffect]:
        """It lives and reaches us, and yet has had no assignment in all the time that it was a member."""
        if member.node in self._uncallable:
            return []
        self._uncallable.add(member.node)
        text = f"Stager {member.name} cannot be called at {member.address}: check its --host and firewall"
        return [Notice(logging.WARNING, text)]

    def _admit(self, needed: Container[int], now: float) -> list[MembershipEffect]:
        """Each layout moves members and relays, who must then dial. With one for every newcomer of a large
        grid, few would ever answer before the next, and the rest would be declared lost.
        """
        if not self._newcomers or self._commit_log.log_state.closed:
            return []
        if now < self._admit_at:
            return []
        # Beside its namesake it would make one member too many, and so might move whole rows, twice.
        held = {self.seen[old].node for old in self.silent(now) if old in needed and old in self._members}
        newcomers = [member for member in self._newcomers.values() if member.node not in held]
        if not newcomers:
            return []
        self._newcomers = {new: member for new, member in self._newcomers.items() if member.node in held}
        by_node, effects = defaultdict[str, list[int]](list), list[MembershipEffect]()
        for member in self._members.values():
            by_node[member.node].append(member.id)
        for member in newcomers:
            namesakes = [old for old in by_node[member.node] if old in self._members]
            effects += self._enrol(member, namesakes, needed, now)
            by_node[member.node].append(member.id)
            self.stragglers.is_back(member.node)
        self._admit_at = now + len(self._members) / LAYOUT_MEMBERS_PER_S
        return effects + self._rearrange()

    def _enrol(
        self, member: Member, namesakes: list[int], needed: Container[int], now: float
    ) -> list[MembershipEffect]:
        """A restarted stager takes the place of a silent one of the same node at once."""
        effects: list[MembershipEffect] = []
        for old in self.silent(now).intersection(namesakes) if namesakes else ():
            # I4: a namesake does not replace a stager whose partial sum may be about to count.
            if old in needed:
                continue
            effects += self._expel(old)
        self._succeeded |= dict.fromkeys(namesakes, now)
        self._members[member.id] = member
        effects.append(Notice(logging.INFO, f"Stager {member.name} joins"))
        return [*effects, Append(Joined(member.id, "stager", member.name))]

    def _expel_the_dead(self, needed: Container[int], now: float) -> list[MembershipEffect]:
        horizon = now - max(self._config.run.lost_after_s, 4 * self.patience_s)
        if self._heard_trainer_at < now:  # the fault may be ours, and a takeover comes that much later too
            horizon -= self._skipping_s
        # I17: silence counts from the first heartbeat left unanswered, which may be long after the last.
        horizon = next((at for at in reversed(self._heartbeat_times.values()) if at < horizon), horizon)
        self._succeeded = {old: at for old, at in self._succeeded.items() if self._is_unheard_since(old, at)}
        replaced = self._succeeded.keys() & self.silent(now) if self._succeeded else ()
        dead = [
            s
            for s, seen in self.seen.items()
            if (seen.answered_at < horizon or s in replaced) and s in self._members
            if s not in needed  # I4: a stager whose partial sum may be about to count is not declared dead
            if s in replaced or not self._may_be_cut_off(seen, now)  # I17: nor one that a standby may hear
        ]
        effects = [effect for stager in dead for effect in self._expel(stager)]
        for seen in map(self.seen.__getitem__, dead):
            if seen.status and seen.status.node.is_far and seen.member.id not in replaced:
                self.stragglers.lost(seen.node, now)
        return effects + self._rearrange() if dead else []

    def _may_be_cut_off(self, seen: Seen, now: float) -> bool:
        """Whether nobody is heard, it is known to live, or its row has yet to call by way of a standby."""
        config, log_state, silent_s = self._config, self._commit_log.log_state, now - seen.answered_at
        is_excused = self.hearing.excuses(silent_s, config.run.lost_after_s, now)
        if is_excused and not log_state.has_signed_off(seen.member.id):  # I17: the fault may be ours
            return True
        if log_state.phase is Phase.CLOSING:  # it has no more use for its samples
            return False
        if now - seen.called_at < max(config.run.lost_after_s, CUT_OFF_S):
            return silent_s < config.training.wait_for_node_s  # nobody may ever be able to call it
        if silent_s >= DETOUR_S or len(config.run.keepers) == 1:
            return False
        row, silent = next(row for row in log_state.layout.groups if seen.member in row), self.silent(now)
        return all(member.id in silent for member in row)

    def _is_unheard_since(self, stager: int, at: float) -> bool:
        seen = self.seen.get(stager)
        return seen is not None and (seen.status is None or seen.answered_at <= at)

    def _expel(self, stager: int) -> list[MembershipEffect]:
        member = self._members.pop(stager)
        has_left = self._commit_log.log_state.has_signed_off(stager)
        level, what = (logging.INFO, "has left") if has_left else (logging.WARNING, "is lost")
        effects: list[MembershipEffect] = [Notice(level, f"Stager {member.name} {what}")]
        if (seen := self.seen.get(stager)) and seen.may_have_trainers and not seen.is_blank:
            effects.append(NoteLostNode(member.node))
        return [*effects, Append(Lost(stager))]

    def _rearrange(self, model: ModelSpec | None = None) -> list[MembershipEffect]:
        """The new layout takes effect when the segment that explains it is published."""
        before = self._commit_log.log_state.layout
        groups = arrange(before.groups, self._members.values(), self._config.staging.group_size)
        return [SetLayout(Layout(before.epoch + 1, groups, model or before.model)), FileSegment()]


class HeartbeatSkipping:
    """Says when a large grid can do without a heartbeat.

    While versions come on time, every stager shows that it is alive by submitting gradients, and a heartbeat
    only takes cores from the round. So most are left out, and the rest go out while the trainers compute. As
    soon as a version is late, a stager needs help or a trainer asks to leave, every heartbeat is sent again.
    """

    def __init__(self, now: float) -> None:
        self._decided_at, self._gap_s, self._last_gap_s = now, 0.0, 0.0

    def can_skip(self, membership: Membership, tick: LeaderTicked, due_at: float, now: float) -> bool:
        """Whether the heartbeat that fell due then may wait longer."""
        if len(membership.seen) <= LARGE_GRID:
            return False
        if tick.decided_at != self._decided_at:
            self._decided_at, gap_s = tick.decided_at, tick.decided_at - self._decided_at
            # One standstill must not make the next version seem on time for as long again.
            self._gap_s, self._last_gap_s = min(gap_s, 2 * self._last_gap_s), gap_s
        since_s, skipped = now - self._decided_at, (now - due_at) / membership.heartbeat_s
        if skipped >= MOST_SKIPPED or since_s >= LATE * self._gap_s or not tick.all_take_part:
            return False
        if skipped >= FEWEST_SKIPPED and 0.3 < since_s / self._gap_s < 0.5:
            return False
        return not membership.needy


class Quarantine:
    """Chooses the stagers that are left out of rounds because links between stagers are cut.

    When an attempt stands still, each stager says whose slices it lacks and whom it cannot reach. The cut's
    far side is quarantined (reach.py), and one end of each gap that is left. If the next attempt stands still
    too, all but one side of the cut are added (cuts.py). They come back together a few seconds later, and if
    the cut is still there they all go again. In a large grid a stall costs far more than a few stagers'
    gradients, so those stay out until as many gradients have been missed as the stall cost the others.

    That costs a stalled attempt, so a stager is *stranded*, and stays out, while it cannot fetch the updates
    that it missed: it is still cut off, or its link is too slow. A few must keep pace to come back. Half or
    more need only the first version that they missed, since the rest, with less to sum, might outrun even
    sound links for good.
    """

    def __init__(self, random: Random) -> None:
        self._random = random
        self._stagers: set[int] = set()
        self._until, self._for_s = float("-inf"), FIRST_QUARANTINE_S
        self._stranded: set[int] = set()
        self._missed = 0  # the first version that they had no part in
        self._stalls = 0  # of the round that was to make it

    def at(self, now: float, version: int, membership: Membership) -> set[int]:
        quarantined = self._stagers if now < self._until else set()
        out = (quarantined | self._stranded) & membership.seen.keys()
        few = 2 * len(out) < len(membership.seen)
        needed = max(self._missed, version - IN_STEP_VERSIONS if few else 0)
        self._stranded = {stager for stager in out if 0 < membership.lacks(stager) <= needed}
        return (out & quarantined) | self._stranded

    def lately(self, now: float) -> bool:
        """Whether the last cut may still be there."""
        return now <= self._until + SAME_CUT_S

    def blame(
        self, stage: int, cut: FoundCut, rows: list[list[int]], offering: set[int], version: int, now: float
    ) -> set[int]:
        """Returns who is newly quarantined. Some of `offering`, who have gradients, are always left."""
        self._stalls = self._stalls + 1 if self._missed == version + 1 else 1
        near = [[stager for stager in row if stager not in cut.far_side] for row in rows]
        culprits = choose_culprits(self._stalls, stage, cut.gaps, near, offering - cut.far_side, self._random)
        culprits |= cut.far_side
        is_same_cut = self._stalls > 1 or self.lately(now)
        if not is_same_cut or offering <= self._stagers | culprits:
            self._stagers, self._for_s = culprits, FIRST_QUARANTINE_S
        else:
            self._stagers, self._for_s = self._stagers | culprits, min(2 * self._for_s, LONGEST_QUARANTINE_S)
        self._until, self._missed = now + self._for_s, version + 1
        return culprits

    def lengthen(self, stalled_s: float, stagers: int, now: float) -> None:
        """For a large grid, after `blame`."""
        if out := len(self._stagers):
            worth_s = min(stalled_s * (stagers - out) / out, LONGEST_LARGE_QUARANTINE_S)
            self._until = max(self._until, now + worth_s)
