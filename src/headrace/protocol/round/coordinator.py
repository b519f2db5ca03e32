"""The leader's rounds, one after another: the routes that they run on, and what happens between them.

round.py decides what goes into one version. This machine opens a `Round` and a `Vote` for each version,
and shows them the stagers' statuses. It chooses the routes, which stand still for as long as a plan
does, and gives up a plan that needs a stager or a link that has failed. Restores are proposed here too, so
that only one version is ever being decided.

    OPEN       a round is under way
    UPDATING   its result has been proposed as the next version
    RESTORING  the latest checkpoint has been proposed as the next version
"""

import logging
from collections.abc import Container, Iterable
from dataclasses import dataclass
from enum import Enum, auto
from itertools import count
from random import Random

from msgspec.structs import replace

from headrace.core.layout import Layout, Routes
from headrace.core.messages import Plan, Status
from headrace.core.messages.assignment import VoteTerms
from headrace.core.messages.rosters import Roster
from headrace.core.messages.rows import PackedRow, ResultHeld, RowOffer
from headrace.core.settings.config import Config
from headrace.core.stored.records import Decision, Phase
from headrace.protocol.effects import Broadcast, FileReceipts, Notice, Propose, RecordState, Soon, Then, Wake
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import RecordDigest, VersionLanded
from headrace.protocol.round.annotation import annotate
from headrace.protocol.round.checkers import Checkers
from headrace.protocol.round.disputes import Disputes
from headrace.protocol.round.first_answers import FirstAnswers
from headrace.protocol.round.mute_owners import MuteOwners
from headrace.protocol.round.reach import find_cut
from headrace.protocol.round.round import (
    Event,
    GradientVoided,
    PlanFailed,
    Reported,
    Round,
    RoundPhase,
)
from headrace.protocol.round.rows import Rows
from headrace.protocol.round.slow_nodes import SlowNodes
from headrace.protocol.round.stalls import earliest_stage, gaps_in, slow_ends
from headrace.protocol.round.survey import Planned, Surveyed
from headrace.protocol.round.times import RoundTimes
from headrace.protocol.round.vote import Turnout, Vote, Voters
from headrace.protocol.round.waiting import MANY_PARTIALS, Waiting
from headrace.protocol.run.membership import AdoptLayout, Membership, Quarantine, StatusesHeard

GATHERING_S_A_STAGER = 2e-5


# Events. `frozen` is true while no update may be made: the run is closing, or a retrain is taking it over.


@dataclass(slots=True)
class Review:
    """Comes at each tick and each published segment: check the plan and the routes, and survey."""

    frozen: bool


@dataclass(slots=True)
class SurveyDue:
    """Answers `Wake`."""

    frozen: bool


@dataclass(slots=True)
class Unpack:
    """Somebody is about to read statuses, so the membership is to hear those that came in a `PackedRow`."""

    of: tuple[int, ...] = ()  # if any, only these stagers' rows


@dataclass(slots=True)
class OrphanReported:
    """A trainer asks what became of a gradient that it submitted to a stager that has since died."""

    trainer: int
    gradient: int
    base: int  # the version that it builds on


@dataclass(slots=True)
class AbandonVote:
    """Nobody who could confirm the current version is awaited any longer."""


@dataclass(slots=True)
class ProposeRestore:
    """Make the next version the latest checkpoint's state."""


@dataclass(slots=True)
class VersionDecided:
    """Answers `Propose`."""


@dataclass(slots=True)
class Reroute:
    """The membership has adopted a new layout."""


@dataclass(slots=True)
class Resurvey:
    frozen: bool


@dataclass(slots=True)
class ReceiptsDue:
    attempt: int
    filing: FileReceipts


CoordinatorEvent = (
    Reported | Review | SurveyDue | OrphanReported | RecordState | ProposeRestore | VersionDecided
    | Reroute | Resurvey | ReceiptsDue | AbandonVote | PackedRow | ResultHeld | Unpack | VersionLanded
)  # fmt: skip


# Effects.


@dataclass(slots=True)
class OrphanSettled:
    """Answers `OrphanReported`, unless it is too soon to say."""

    version: int  # the one that the gradient is in, 0 if it never will be in any, or FORGOTTEN


@dataclass(slots=True)
class TellFirst:
    """Tell the rows of the version that has just landed, before anything else: see telling.py."""

    vote: VoteTerms


@dataclass(slots=True)
class Restored:
    """The version that was proposed by `ProposeRestore` has been decided."""


@dataclass(slots=True)
class TracePhase:
    """For `headrace trace`, as is the next."""

    name: str


@dataclass(slots=True)
class TraceMark:
    name: str
    detail: str = ""
    base: int | None = None


CoordinatorEffect = (
    Wake | Broadcast | Propose | RecordDigest | FileReceipts | AdoptLayout | OrphanSettled | Restored
    | TellFirst | StatusesHeard | TracePhase | TraceMark | Notice
    | Then[CoordinatorEvent] | Soon[CoordinatorEvent]
)  # fmt: skip


class CoordinatorPhase(Enum):
    OPEN = auto()
    UPDATING = auto()
    RESTORING = auto()


class Coordinator:
    def __init__(
        self, commit_log: CommitLog, membership: Membership, config: Config, random: Random, now: float
    ) -> None:
        """The other two machines are only read. `now` is by the membership's clock."""
        self._commit_log, self._membership, self._config = commit_log, membership, config
        # Every stager must derive the same routes, so these stand still while an attempt is planned.
        self.layout, self.suspected = Layout(), set[int]()  # the quarantined count as suspected here
        self.relieved: set[int] = set()
        self.routes: Routes | None = None
        self._rows = Rows(self.layout, self._status_of)
        self.slow_nodes = SlowNodes(now)
        self.mute = MuteOwners()
        self._quarantined: set[int] = set()
        self.decided_at = self._judge_at = now
        self.first_answers = FirstAnswers(now)
        self.times = RoundTimes(now)
        self._quarantine = Quarantine(random)
        self._attempts, self._waiting = count(1), Waiting(config.training.grace_ms / 1000)
        self._wake_at = float("inf")
        self._voted_on = -1  # the latest version for which a ballot has been heard
        self._turnout: Turnout | None = None  # of the version that was last proposed
        self.disputes = Disputes(commit_log)
        self.checkers = Checkers(commit_log, membership, self.disputes, config, now)
        self._open()

    @property
    def version(self) -> int:
        return self._commit_log.version

    @property
    def deciding(self) -> bool:
        return self.phase is not CoordinatorPhase.OPEN

    @property
    def is_restoring(self) -> bool:
        return self.phase is CoordinatorPhase.RESTORING

    @property
    def is_stuck(self) -> bool:
        """The current version is not to be built on, copied or saved."""
        return self.vote.is_stuck or bool(self.disputes.upheld)

    @property
    def terms(self) -> VoteTerms:
        return self._terms_of(self.vote)

    def _terms_of(self, vote: Vote) -> VoteTerms:
        return replace(self.disputes.added_to(vote.terms), unchecked=self.checkers.unchecked)

    @property
    def suspects(self) -> list[int]:
        """As stagers are told them."""
        return [] if self.first_answers.are_awaited else sorted(self.suspected)

    def last_statuses(self) -> list[Status]:
        """Of each member that has answered this leader, however old."""
        seen, members = self._membership.seen, self._membership.members
        return [each.status for stager, each in seen.items() if each.status and stager in members]

    def awaits_wake(self, at: float) -> bool:
        """False if an earlier `Wake` has taken the place of this one."""
        return at == self._wake_at

    def is_pacing_due(self, now: float) -> bool:
        """Whether batches and speeds are judged anew at this version. That reads every status."""
        return now >= self.times.paced_at + self._membership.reading_gap_s

    def unconfirmed_s(self, now: float) -> float:
        """For how long something has been waiting for a second computation of a step."""
        if self.checkers.holding_up_rounds():
            return now - self.decided_at
        vote = self.vote
        return 0.0 if vote.state or vote.awaited_since is None else now - vote.awaited_since

    def all_take_part(self, now: float) -> bool:
        """False also while some stager may have paused, which only a heartbeat can tell."""
        is_anybody_missed = self.round.unannounced and now > self.decided_at + self.round.compute_s / 2
        return not (self.suspected or self.mute.since or is_anybody_missed)

    @property
    def cutoff(self) -> bool:
        return self.round.phase is RoundPhase.CUTTING_OFF

    @property
    def needed(self) -> Container[int]:
        """The stagers that the plan depends on."""
        return self.round.planned.needs if self.round.planned else ()

    def plan_for(self, group: int) -> Plan | None:
        return self.round.planned.plans[group] if self.round.planned else None

    def returning(self, now: float) -> set[int]:
        """The stagers that are left out only because the routes stand still."""
        left_out = self.suspected - self._quarantined
        return left_out and left_out - self._membership.suspected(now)

    def statuses(self) -> list[Status]:
        """Of the stagers that are taking part."""
        seen = self._membership.seen
        return [each.status for stager, each in seen.items() if each.status and stager not in self.suspected]

    def sidelined(self) -> set[int]:
        """The slow stagers that are to be sent no samples. There are none unless some other has a trainer."""
        slow, seen = self.slow_nodes.sidelined, self._membership.seen
        others = (each.status for s, each in seen.items() if s not in slow and s not in self.suspected)
        return slow if slow and any(status and status.node.active for status in others) else set()

    def takers(self) -> list[Status]:
        """Of the stagers that new samples may go to."""
        sidelined = self.sidelined()
        return [status for status in self.statuses() if status.stager not in sidelined]

    def step(self, event: CoordinatorEvent, now: float) -> list[CoordinatorEffect]:
        match event:
            case Reported(statuses):
                self._rows.hear(statuses)
                for status in statuses:
                    node = self._membership.seen[status.stager].node
                    self.disputes.hear(node, status, now)
                    self.checkers.hear(node, status, now)
                    if status.node.ballots and status.version > self._voted_on:
                        self._voted_on = status.version
                self.slow_nodes.inherit(statuses, self._membership.seen, now)
                sealed = (s.stager for s in statuses if s.gradients.partials and s.version == self.version)
                self.slow_nodes.note_sealed(sealed, now)
                return self._step_round(event, now)
            case PackedRow():
                return self._hear_packed(event, now)
            case ResultHeld(stager):
                return self._step_round(event, now) if stager in self._membership.members else []
            case Unpack(of):
                return [StatusesHeard(statuses)] if (statuses := self._rows.take_packed(of)) else []
            case Review(frozen):
                return [] if self.deciding else self._review(frozen, now)
            case SurveyDue(frozen):
                self._wake_at = float("inf")
                return self._survey(frozen, now)
            case Reroute():
                return self._reroute(now)
            case Resurvey(frozen):
                return self._count_first_answers(now) + self._survey(frozen, now)
            case OrphanReported(trainer, gradient, base):
                return self._settle_orphan(trainer, gradient, base, now)
            case RecordState():
                return self._record_state(now)
            case ReceiptsDue(attempt, filing):
                planned = self.round.planned
                return [filing] if planned and planned.attempt == attempt else []
            case AbandonVote():
                self.vote.is_abandoned = True
                return [Broadcast()]
            case ProposeRestore():
                return self._propose_restore(now)
            case VersionLanded():
                vote = self._terms_of(Vote(self.version, self._turnout))
                return [TraceMark("swapped", base=self.version - 1), TellFirst(vote)]
            case VersionDecided():
                return self._on_decided(now)

    # The open round.

    def _open(self) -> None:
        self.phase, self.vote = CoordinatorPhase.OPEN, Vote(self.version, self._turnout)
        self.vote.state = self._commit_log.pointer.state  # I3: a digest on record is never voted on again
        self.round = Round(self.version, self._commit_log.pointer.term, self._attempts, self._waiting)
        self._digest_sent = False  # to the commit log, for the version that this round builds on

    def _hear_packed(self, packed: PackedRow, now: float) -> list[CoordinatorEffect]:
        row = packed.offer
        if not self._rows.hear_packed(packed) or row is None or row.version != self.version:
            return []
        if self.slow_nodes.relieved:  # only their waits are judged
            self.slow_nodes.note_sealed(filter(None, map(row.stagers.get, row.sealed.receipts)), now)
        return self._step_round(row, now)

    def _step_round(
        self, event: Event, now: float, why: str = "it lost a partial sum"
    ) -> list[CoordinatorEffect]:
        """`why` is for the trace, if the plan is dropped."""
        phase, planned = self.round.phase, self.round.planned
        asked = self.round.step(event, now)
        effects = _trace(self.round, phase, planned, why)
        for effect in asked:
            match effect:
                case Broadcast():
                    effects.append(effect)
                case Wake(at) if at < self._wake_at:
                    if not isinstance(event, Surveyed):
                        at += _gathering_s(self.round, self._rows, self._membership, self.version)
                    if at < self._wake_at:
                        self._wake_at = at
                        effects.append(Wake(at))
                case RecordState():
                    effects += self._record_state(now)
                case FileReceipts():
                    # After the assignments have gone out, so that the disks and the sum work side by side.
                    assert self.round.planned is not None
                    if self.round.phase is not RoundPhase.COLLECTING:
                        self.slow_nodes.note_close(now)
                    effects.append(Soon(ReceiptsDue(self.round.planned.attempt, effect)))
                case Propose(decision, rosters):
                    assert self.round.planned is not None
                    self.phase, stagers = CoordinatorPhase.UPDATING, set(self.round.planned.partials.values())
                    trainers = sum(len(roster.trainers) for roster in rosters)
                    self._turnout = Turnout(
                        trainers, len(stagers), _count_nodes(self._membership, self._commit_log)
                    )
                    sources = self._membership, self._commit_log, self._config
                    effects.append(Propose(_annotated(self, *sources, decision, rosters), rosters))
        return effects

    def _survey(self, frozen: bool, now: float) -> list[CoordinatorEffect]:
        commit_log, membership = self._commit_log, self._membership
        if not self.deciding:
            if self.round.base != self.version:  # version 0 is made by its commit, and not by a round
                self._open()
            self._count_vote(now)
        if frozen:  # I16: no update is decided once the run has begun to close
            return []
        if self.disputes.upheld:  # I3: nothing more is built on a version whose dispute is upheld
            return []
        is_congested = commit_log.congested and self.round.phase is not RoundPhase.SUMMING
        if self.deciding or self.routes is None or is_congested or self.first_answers.are_awaited:
            return []
        if commit_log.is_starting_afresh:  # I1: no round takes the number that a new model is taking
            return []
        # I3: no round pushes an update out of the log that a second node has yet to check.
        if self.round.planned is None and self.checkers.holding_up_rounds():
            return []
        if self.round.planned is None and self._waiting.holds_back(membership.answering(now), now):
            return []
        if self.round.planned is None and self._quarantined - self._quarantine.at(
            now, self.version, membership
        ):
            return []  # the next review takes it back: a plan made now would leave it behind again
        # The routes may still include a stager that has just fallen silent, but its news is out of date.
        left_out = self.suspected | (membership.silent(now) - self._awaited(now))
        rows, sidelined = self._sum_up(left_out)
        survey = Surveyed(
            rows,
            self.routes,
            membership.members,
            self.vote.state,
            membership.patience_s,
            membership.answer_s,
            alone=len(membership.seen) - len(left_out) <= 1
            # I9: a relay's word alone does not make a stager the last one.
            and membership.are_gone(left_out - self._quarantined, now),
            rows_are_whole=not self._quarantine.lately(now),
            sidelined=sidelined,
        )
        was_summing = self.round.phase is RoundPhase.SUMMING
        effects = self._step_round(survey, now)
        if not was_summing and membership.is_large and (mute := self._find_mute(now)):
            self.relieved = self.relieved | mute
            self.routes = Routes(self.layout, self.suspected, self.relieved)
            effects += self._step_round(PlanFailed(), now, "an owner is mute") + self._survey(frozen, now)
        return effects

    def _find_mute(self, now: float) -> set[int]:
        """Among the owners, if the round has just closed without their gradients."""
        planned, membership = self.round.planned, self._membership
        if self.round.phase is not RoundPhase.SUMMING or planned is None or self.routes is None:
            return set()
        quiet = membership.unanswering(now, self._waiting.grace_s + membership.answer_s)
        if planned.at == now:  # the sum begins again anyway, so a weaker sign will do
            quiet |= self.round.overdue(now)
        # One that is relieved still owns slices if all its row is.
        return self.mute.add(quiet.difference(planned.partials.values(), self.relieved), self.routes, now)

    def _sum_up(self, left_out: set[int]) -> tuple[list[RowOffer], RowOffer]:
        """The rows, and the sidelined. Those count if nobody else has a gradient, or a drain needs them."""
        is_running = self._commit_log.log_state.phase is Phase.RUNNING
        slow = map(self._status_of, self.slow_nodes.sidelined - left_out)
        sidelined = [status for status in slow if status and (is_running or not status.samples.unseen)]
        rows = self._rows.without(left_out | {status.stager for status in sidelined})
        if sidelined and not any(row.has_gradients for row in rows):
            rows, sidelined = self._rows.without(left_out), []
        return rows, RowOffer.of(sidelined)

    def _status_of(self, stager: int) -> Status | None:
        return seen.status if (seen := self._membership.seen.get(stager)) else None

    def _count_vote(self, now: float, is_awaited: bool = False) -> None:
        if self.vote.state or self.vote.version != self.version or self._voted_on < self.version:
            return
        voters = _voters(self._membership, self._commit_log, now)
        is_awaited = is_awaited or voters.have_gradients(self.version)
        self.vote.count(voters, is_awaited, self._membership.patience_s, now, self.disputes.is_wary)
        if self.vote.is_seconded:
            self.disputes.second(self.version)

    def _settle_orphan(self, trainer: int, gradient: int, base: int, now: float) -> list[CoordinatorEffect]:
        if self.round.is_in_plan(trainer):  # I5: a gradient that may be about to count gets no verdict yet
            return []
        effects = self._step_round(GradientVoided(trainer, gradient), now)
        return [*effects, OrphanSettled(self._commit_log.log_state.verdict(trainer, gradient, base))]

    def _record_state(self, now: float) -> list[CoordinatorEffect]:
        """Puts the current version's digest on record now, rather than with the next version."""
        about_to_decide = self.round.phase in (RoundPhase.SUMMING, RoundPhase.DECIDING)
        if self._commit_log.pointer.state or self._digest_sent or about_to_decide:
            return []
        self._count_vote(now, is_awaited=True)
        if not self.vote.state:
            return []
        self._digest_sent = True
        return [RecordDigest(self.vote.version, self.vote.state)]

    # Failures and routes.

    def _review(self, frozen: bool, now: float) -> list[CoordinatorEffect]:
        membership, effects = self._membership, list[CoordinatorEffect]()
        lost_s = membership.patience_s + membership.heartbeat_s
        self.slow_nodes.note_silent(
            membership.fallen_silent(now, membership.patience_s), len(membership.seen), lost_s, now
        )
        self.disputes.review(now)
        self.checkers.review(now, self._quarantined)
        frozen |= self.disputes.upheld > 0
        if planned := self.round.planned:
            effects = self._fail_plan("frozen", now) if frozen else self._check_plan(planned, now)
        if self.round.can_be_rerouted(now):
            if layout := self._newer_layout():
                return [*effects, AdoptLayout(layout), Then(Reroute()), Then(Resurvey(frozen))]
            # A failed plan is no reason to take back one that would begin late, and keep many waiting.
            is_midway = planned and not self.round.planned and len(planned.partials) >= MANY_PARTIALS
            effects += self._reroute(now, self.suspected if is_midway else ())
        return effects + self._count_first_answers(now) + self._survey(frozen, now)

    def _count_first_answers(self, now: float) -> list[CoordinatorEffect]:
        if not self.first_answers.are_awaited:
            return []
        membership = self._membership
        self.first_answers.review(len(self.suspected), len(membership.seen), membership.patience_s, now)
        return [Broadcast()] if self.suspects else []

    def _check_plan(self, planned: Planned, now: float) -> list[CoordinatorEffect]:
        membership, why = self._membership, "a stager or a link failed"
        awaited = self._awaited(now)
        if planned.needs & membership.suspected(now) - awaited:  # I18: a plan gives up a suspected stager
            return self._fail_plan(why, now)
        if awaited and not planned.copies.can_do_without(awaited):
            return []
        if self.round.phase is not RoundPhase.SUMMING:  # it may only be waiting for backward passes
            return []
        bystanders = self.relieved - planned.needs  # what these still lack holds nobody up
        statuses = [status for status in self.statuses() if status.stager not in bystanders]
        if planned.copies.has_whole and not gaps_in(planned.attempt, statuses):
            statuses = self.statuses()  # only they can make the second copy
        is_stuck = self._waiting.is_stuck(
            planned, statuses, membership.patience_s + membership.heartbeat_s, now
        )
        assert self.routes is not None
        effects: list[CoordinatorEffect] = []
        if is_stuck:
            effects += self._judge_speeds(now, proven=slow_ends(planned.attempt, statuses))
        elif now >= self._judge_at and self.slow_nodes.is_due(self.times.round_s(self.statuses()), now):
            self._judge_at = now + membership.reading_gap_s
            # Slices that trickle in could take many rounds' time.
            until = self._waiting.left_alone_until(planned, self.routes, self.slow_nodes.queue_s)
            effects += self._judge_speeds(now, is_held_up=True, may_finish=now < until + self.round.wasted_s)
        if effects and not planned.needs.isdisjoint(self.slow_nodes.sidelined):
            return effects + self._step_round(PlanFailed(), now, "a stager is slow")
        if not is_stuck:
            return effects
        # Everybody answers, yet nothing moves: some link is cut.
        stage, gaps = earliest_stage(planned.attempt, statuses), gaps_in(planned.attempt, statuses)
        offering = set(planned.partials.values())
        slow = self.slow_nodes
        cut = find_cut(planned.attempt, statuses, self.routes, gaps, offering, slow.relieved)
        slow.relieve(cut.ends, membership.seen, self.times.round_s(statuses), now)
        quarantined = self._quarantine.blame(stage, cut, self.routes.present, offering, self.version, now)
        if quarantined and membership.is_large:
            self._quarantine.lengthen(now - planned.at, len(membership.seen), now)
        names = [seen.member.name for stager, seen in membership.seen.items() if stager in quarantined]
        text = f"Slices are not arriving; trying again without {', '.join(names[:8]) or 'anybody'}"
        notices = _tell_of_slow(cut.ends & slow.relieved, set(), slow, membership)
        if quarantined or not notices:
            notices.append(Notice(logging.WARNING, text))
        return [*notices, *self._fail_plan(why, now)]

    def _awaited(self, now: float) -> set[int]:
        """The silent stagers that stay in the plan: all, once their part of the sum is done.

        Until then it waits for them as long as the round has already wasted. Where pauses come faster than a
        sum can be made, giving up for each would never end the round. Nor does it give up before a slice
        would be late, since on crowded links a healthy stager's answers stand in the same queues.
        """
        if not (planned := self.round.planned) or self.routes is None:
            return set()
        membership, longest_s = self._membership, self._config.run.lost_after_s / 2
        silent = planned.needs & membership.silent(now)
        wasted_s = max(self.round.wasted_s, self.slow_nodes.queue_s)
        # I18: a pause after the sums does not begin them again, or frequent ones would end no round.
        if silent and self.round.phase is RoundPhase.SUMMING and planned.copies.can_do_without(silent):
            return silent
        borne, for_s = self._waiting.bears_with(silent, planned, self.routes, self.slow_nodes.queue_s, now)
        if wasted_s > membership.patience_s:
            borne, for_s = silent, max(wasted_s, for_s)
        return borne and borne - membership.silent(now, min(for_s, longest_s))

    def _fail_plan(self, why: str, now: float) -> list[CoordinatorEffect]:
        self._waiting.note_failure()
        return self._step_round(PlanFailed(), now, why)

    def _newer_layout(self) -> Layout | None:
        published = self._commit_log.published
        assert published is not None
        return published.layout if published.layout.epoch != self.layout.epoch else None

    def _reroute(self, now: float, still_out: Iterable[int] = ()) -> list[CoordinatorEffect]:
        membership, layout = self._membership, self._newer_layout()
        # New routes have every slice sent again, on the very links that those who catch up are waiting for.
        is_held = (
            self._quarantined
            and not self.round.planned
            and self._waiting.holds_back(membership.answering(now), now)
        )
        kept_out = self._quarantined & membership.seen.keys() if is_held else set()
        self._quarantined = self._quarantine.at(now, self.version, membership) | kept_out
        suspected = membership.suspected(now).union(self._quarantined, still_out)
        relieved = self.slow_nodes.relieved.union(self.slow_nodes.catching_up, self.mute.since)
        if layout is None and (suspected, relieved) == (self.suspected, self.relieved):
            return []
        self.layout, self.suspected, self.relieved = layout or self.layout, suspected, relieved
        if layout:
            self._rows = Rows(layout, self._status_of)
        has_grid = self.layout.model and self.layout.groups
        self.routes = Routes(self.layout, suspected, relieved) if has_grid else None
        effects = self._step_round(PlanFailed(), now, "the routes changed")
        return [*effects, Broadcast()] if layout or not self.first_answers.are_awaited else effects

    # From one version to the next.

    def _propose_restore(self, now: float) -> list[CoordinatorEffect]:
        commit = self._commit_log.pointer.commit
        assert commit is not None and not self.deciding
        effects = self._step_round(PlanFailed(), now, "a restore")
        self.phase = CoordinatorPhase.RESTORING
        return [*effects, Propose(Decision(self.version + 1, restores=commit.file.number), [], commit.state)]

    def _on_decided(self, now: float) -> list[CoordinatorEffect]:
        restored = [Restored()] if self.is_restoring else []
        self.times.note_cycle(now - self.decided_at)
        if is_due := self.is_pacing_due(now):
            self.times.pace_batches(self.statuses(), now)
        self.decided_at = now
        self.mute.review(self._membership.seen)
        self.slow_nodes.note_left_out(self.suspected, len(self._membership.seen), self._membership.patience_s)
        self._open()
        effects: list[CoordinatorEffect] = [TracePhase(self.round.phase.name)]
        effects += self._judge_speeds(now) if is_due else ()
        if layout := self._newer_layout():
            effects += [AdoptLayout(layout), Then(Reroute())]
        else:
            effects += self._reroute(now)
        return [*effects, *restored, Broadcast()]

    def _judge_speeds(
        self, now: float, is_held_up: bool = False, may_finish: bool = False, proven: set[int] | None = None
    ) -> list[Notice]:
        slow, seen = self.slow_nodes, self._membership.seen
        relieved, sidelined = slow.relieved, slow.sidelined
        if proven is None:
            slow.judge(
                self.statuses(), seen, self.times.round_s(self.statuses()), now, is_held_up, may_finish
            )
        elif proven:
            slow.sideline(proven, seen, self.times.round_s(self.statuses()), now)
        return _tell_of_slow(slow.relieved - relieved, slow.sidelined - sidelined, slow, self._membership)


def _count_nodes(membership: Membership, commit_log: CommitLog) -> int:
    """Those that may have trainers, in reach or not."""
    return len(membership.staffed_nodes().union(commit_log.log_state.lost_nodes))


def _voters(membership: Membership, commit_log: CommitLog, now: float) -> Voters:
    # By node, so that a replica which a stager and its successor have both reported counts once.
    heard = (membership.seen[stager] for stager in membership.members if stager in membership.seen)
    by_node = {seen.node: seen.status for seen in heard if seen.status}
    return Voters(by_node, membership.answering(now), _count_nodes(membership, commit_log))


def _tell_of_slow(
    relieved: set[int], sidelined: set[int], slow: SlowNodes, membership: Membership
) -> list[Notice]:
    news = dict.fromkeys(relieved, "owns no slices") | dict.fromkeys(sidelined, "is left out of rounds")
    seen = membership.seen
    return [
        Notice(logging.WARNING, f"Stager {seen[stager].member.name} {what} for now, as {slow.why(stager)}")
        for stager, what in news.items()
    ]


def _trace(current: Round, phase: RoundPhase, before: Planned | None, why: str) -> list[CoordinatorEffect]:
    planned, effects = current.planned, list[CoordinatorEffect]()
    if before and not planned:
        effects.append(TraceMark("plan dropped", why))
    elif planned and planned is not before:
        if before is None:
            why = "first"
        else:
            why = "some left out" if before.partials.keys() - planned.partials.keys() else "newcomers"
        effects.append(TraceMark("plan", f"{why}: {len(planned.partials)} partial sums"))
    if current.phase is not phase:
        effects.append(TracePhase(current.phase.name))
    return effects


def _annotated(
    rounds: Coordinator,
    membership: Membership,
    commit_log: CommitLog,
    config: Config,
    decision: Decision,
    rosters: list[Roster],
) -> Decision:
    previous = commit_log.pointer.decision
    assert previous is not None and rounds.layout.model is not None
    seen = membership.seen
    statuses = (seen[stager].status for stager in membership.members if stager in seen)
    settings = config.simulation
    ensemble_ranks = settings.ranks if settings.ranks_per_member else 0
    model, log_state = rounds.layout.model, commit_log.log_state
    return annotate(decision, rosters, previous, model, log_state, statuses, ensemble_ranks)


def _gathering_s(round: Round, rows: Rows, membership: Membership, version: int) -> float:
    """A survey passes over every gradient that is still open. So news waits for more, if any is due."""
    if round.phase is RoundPhase.SUMMING:
        return 0.0
    is_last = rows.are_all_in(version, round.planned.partials.keys() if round.planned else None)
    return 0.0 if is_last else GATHERING_S_A_STAGER * len(membership.seen)
