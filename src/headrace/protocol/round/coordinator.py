"""The leader's rounds, one after another: the routes that they run on, and what happens between them.

round.py decides what goes into one version. This machine opens a `Round` for each version and shows it the
statuses of the stagers that are taking part. It chooses the routes, which stand still for as long as a plan
does, and gives up a plan that needs a stager or a link that has failed. Restores are proposed here too, so
that only one version is ever being decided.

    OPEN       a round is under way
    UPDATING   its result has been proposed as the next version
    RESTORING  the latest checkpoint has been proposed as the next version
"""

import logging
from collections import deque
from collections.abc import Container
from dataclasses import dataclass
from enum import Enum, auto
from random import Random
from statistics import median_low

from headrace.core.config import Config
from headrace.core.layout import Layout, Routes
from headrace.core.messages import Absent, Plan, Status
from headrace.core.records import Decision, PartialSum
from headrace.protocol.effects import Broadcast, FileReceipts, Notice, Propose, RecordState, Soon, Then, Wake
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import RecordDigest, SetLateVoters
from headrace.protocol.log.late_votes import LateVotes
from headrace.protocol.round.annotation import annotate
from headrace.protocol.round.pacing import Majority, choose_batch_s
from headrace.protocol.round.quorums import (
    NOBODY,
    CutOff,
    Missing,
    absent_voters,
    count_lagging,
    count_voters,
)
from headrace.protocol.round.round import (
    Event,
    GradientVoided,
    PlanFailed,
    Planned,
    Reported,
    Round,
    RoundHistory,
    RoundPhase,
    Surveyed,
)
from headrace.protocol.round.stalls import Stalls, earliest_stage, gaps_in
from headrace.protocol.run.membership import AdoptLayout, Membership, Quarantine

LONGEST_BATCH_S = 1e6


# Events. `frozen` is true once the run is closing, and no further update may be made (shutdown.py).


@dataclass(slots=True)
class Review:
    """Comes at each tick and each published segment: check the plan and the routes, and survey."""

    frozen: bool


@dataclass(slots=True)
class SurveyDue:
    """Answers `Wake`."""

    frozen: bool


@dataclass(slots=True)
class OrphanReported:
    """A trainer asks what became of a gradient that it submitted to a stager that has since died."""

    trainer: int
    gradient: int
    base: int  # the version that it builds on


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
    partials: list[PartialSum]


CoordinatorEvent = (
    Reported | Review | SurveyDue | OrphanReported | RecordState | ProposeRestore | VersionDecided
    | Reroute | Resurvey | ReceiptsDue
)  # fmt: skip


# Effects.


@dataclass(slots=True)
class OrphanSettled:
    """Answers `OrphanReported`, unless it is too soon to say."""

    version: int  # the one that the gradient is in, 0 if it never will be in any, or FORGOTTEN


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
    | SetLateVoters | TracePhase | TraceMark | Notice | Then[CoordinatorEvent] | Soon[CoordinatorEvent]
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
        # Every stager must derive the same routes, so these two stand still while an attempt is planned.
        self.layout, self.suspected = Layout(), set[int]()  # the quarantined count as suspected here
        self.routes: Routes | None = None
        self._quarantined: set[int] = set()
        self.decided_at = now
        self.batch_s = 0.0  # see Assignment
        self._cycles_s: deque[float] = deque(maxlen=9)
        self._overheads_s: deque[float] = deque(maxlen=9)  # what recent rounds took beyond that
        self._quarantine = Quarantine(random)
        self._history = RoundHistory(commit_log.pointer.term)
        self._stalls, self._cut_off = Stalls(), CutOff()
        self._summings_s = deque([0.0], maxlen=2)  # the lesser counts, so that one pause does not
        self._summing_since = 0.0
        self._wake_at = float("inf")
        self._well_attended = -1  # the latest version that half of the replicas or more had a gradient in
        log_state = commit_log.log_state
        self.late_votes = LateVotes(self._saved, self.version, log_state.agreed, log_state.late_voters)
        self._open()

    @property
    def version(self) -> int:
        return self._commit_log.version

    @property
    def deciding(self) -> bool:
        return self.phase is not CoordinatorPhase.OPEN

    @property
    def cycle_s(self) -> float:
        """The least time lately from one version to the next, so with no wait for samples; or 0."""
        return min(self._cycles_s, default=0.0)

    @property
    def disputed(self) -> bool:
        """The current version is to be undone, unless more votes uphold it."""
        # I3: a leader that finds the record overruled goes back, though it has heard no dissent itself.
        if self._commit_log.is_overruled:
            return True
        return self.first_disputed is not None

    @property
    def first_disputed(self) -> int | None:
        """The earliest version whose digest the replicas are split on, until that is overruled or undone."""
        if self._commit_log.is_overruled:
            return None
        late = (version for version in self.late_votes.disputed if version > self._saved)
        return min(late, default=self.version if self.round.vote.disputed else None)

    def may_reload(self, status: Status) -> bool:
        """Whether this stager's trainers may be given a snapshot. A dissent must first have been counted."""
        if not self.late_votes.dissents([status], self.digest_of):
            return not self.disputed
        statuses = self.last_statuses()
        if len(statuses) < len(self._membership.members):
            return False
        return not (self.disputed or self.late_votes.find_disputes(statuses, self.digest_of))

    @property
    def _saved(self) -> int:
        """The latest version that a restore would not undo."""
        commit, (restored_at, _) = self._commit_log.pointer.commit, self._commit_log.log_state.restore
        return max(commit.file.number if commit else 0, restored_at)

    @property
    def _is_agreed(self) -> bool:
        """Whether two replicas or more settled the current version's digest, under any leader."""
        return self.round.vote.backers >= 2 or self._commit_log.pointer.is_agreed

    def digest_of(self, version: int) -> int:
        """As the vote has settled it, or 0."""
        if version != self.version:
            return self._commit_log.states.get(version, 0)
        return self._commit_log.pointer.state or (self.round.vote.state if self.round.base == version else 0)

    def last_statuses(self) -> list[Status]:
        """Of each member that has answered this leader, however old."""
        seen, members = self._membership.seen, self._membership.members
        return [each.status for stager, each in seen.items() if each.status and stager in members]

    def unconfirmed_s(self, now: float) -> float:
        """For how long something has been waiting for more votes on the current version's digest."""
        vote = self.round.vote
        is_settled = vote.state or vote.disputed or self._commit_log.pointer.state
        return 0.0 if is_settled or vote.short_since is None else now - vote.short_since

    @property
    def keeps_base(self) -> bool:
        """Whether the version before may be the last that can be saved at a stop's deadline.

        A trainer whose gradient counts is waiting for the update, and votes at once. Any other may be busy.
        """
        return self._well_attended < self.version and not self._commit_log.pointer.state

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

    def step(self, event: CoordinatorEvent, now: float) -> list[CoordinatorEffect]:
        match event:
            case Reported():
                return self._step_round(event, now)
            case Review(frozen):
                return [] if self.deciding else self._review(frozen, now)
            case SurveyDue(frozen):
                self._wake_at = float("inf")
                return self._survey(frozen, now)
            case Reroute():
                return self._reroute(now)
            case Resurvey(frozen):
                return self._survey(frozen, now)
            case OrphanReported(trainer, gradient, base):
                return self._settle_orphan(trainer, gradient, base, now)
            case RecordState():
                return self._record_state(now)
            case ReceiptsDue(attempt, partials):
                planned = self.round.planned
                return [FileReceipts(partials)] if planned and planned.attempt == attempt else []
            case ProposeRestore():
                return self._propose_restore(now)
            case VersionDecided():
                return self._on_decided(now)

    # The open round.

    def _open(self) -> None:
        grace_s, lost_after_s = self._config.training.grace_ms / 1000, self._config.run.lost_after_s
        self.phase, self.round = (
            CoordinatorPhase.OPEN,
            Round(self.version, self._history, grace_s, lost_after_s),
        )
        self._majority = Majority(min(self._summings_s))
        self._is_vote_noted = False
        self._digest_sent = False  # to the commit log, for the version that this round builds on

    def _step_round(
        self, event: Event, now: float, why: str = "it lost a partial sum"
    ) -> list[CoordinatorEffect]:
        """`why` is for the trace, if the plan is dropped."""
        phase, planned = self.round.phase, self.round.planned
        if phase is not RoundPhase.SUMMING:
            self._summing_since = now
        asked = self.round.step(event, now)
        effects = self._trace(phase, planned, why)
        for effect in asked:
            match effect:
                case Broadcast():
                    effects.append(effect)
                case Wake(at) if at < self._wake_at:
                    self._wake_at = at
                    effects.append(effect)
                case RecordState():
                    effects += self._record_state(now)
                case FileReceipts(partials):
                    # After the assignments have gone out, so that the disks and the sum work side by side.
                    assert self.round.planned is not None
                    effects.append(Soon(ReceiptsDue(self.round.planned.attempt, partials)))
                case Propose(decision, partials):
                    self._summings_s.append(now - self._summing_since)
                    self.phase = CoordinatorPhase.UPDATING
                    if 2 * sum(len(partial.contributions) for partial in partials) >= self._count_replicas():
                        self._well_attended = decision.version
                    decision, partials = self._annotated(decision, partials)
                    effects.append(Propose(decision, partials, is_base_agreed=self._is_agreed))
        return effects

    def _annotated(self, decision: Decision, partials: list[PartialSum]) -> tuple[Decision, list[PartialSum]]:
        previous = self._commit_log.pointer.decision
        assert previous is not None and self.layout.model is not None
        statuses = (seen.status for seen in self._membership.seen.values() if seen.status)
        settings = self._config.simulation
        ensemble_ranks = settings.ranks if settings.ranks_per_member else 0
        model, log_state = self.layout.model, self._commit_log.log_state
        return annotate(decision, partials, previous, model, log_state, statuses, ensemble_ranks)

    def _trace(self, phase: RoundPhase, before: Planned | None, why: str) -> list[CoordinatorEffect]:
        planned, effects = self.round.planned, list[CoordinatorEffect]()
        if before and not planned:
            effects.append(TraceMark("plan dropped", why))
        elif planned and planned is not before:
            if before is None:
                why = "first"
            else:
                why = "some left out" if before.partials.keys() - planned.partials.keys() else "newcomers"
            effects.append(TraceMark("plan", f"{why}: {len(planned.partials)} partial sums"))
        if self.round.phase is not phase:
            effects.append(TracePhase(self.round.phase.name))
        return effects

    def _survey(self, frozen: bool, now: float) -> list[CoordinatorEffect]:
        self._count_late_votes()
        return self._survey_round(frozen, now) + self._remember_late_votes()

    def _survey_round(self, frozen: bool, now: float) -> list[CoordinatorEffect]:
        commit_log, membership = self._commit_log, self._membership
        if frozen:  # I16: no update is decided once the run has begun to close
            return []
        if self.deciding or self.routes is None:
            return []
        if commit_log.is_starting_afresh:  # I1: no round takes the number that a new model is taking
            return []
        if commit_log.congested and self.round.phase is not RoundPhase.SUMMING:
            return []
        if self.round.base != self.version:  # version 0 is made by its commit, and not by a round
            self._open()
        # I3: nothing more is built on a version that may have to be undone.
        if self.late_votes.disputed or commit_log.is_overruled:
            return self._step_round(PlanFailed(), now, "a late vote")
        if self.round.planned is None and self._majority.is_behind(membership.answering(now), now):
            return []
        # The routes may still include a stager that has just fallen silent, but its news is out of date.
        silent = membership.silent(now)
        electorate, missing = self._electorate(now)
        survey = Surveyed(
            [status for status in self.statuses() if status.stager not in silent],
            self.routes,
            membership.members,
            commit_log.pointer.state,
            membership.patience_s,
            membership.answer_s,
            alone=len(membership.seen) - len(self.suspected | silent) <= 1,
            rows_are_whole=not self._quarantine.lately(now),
            left_out=[s for s in electorate if s.stager in silent or s.stager in self.suspected],
            missing=missing,
        )
        effects = self._step_round(survey, now)
        self._note_vote()
        return effects

    def _note_vote(self) -> None:
        is_settled = self.round.vote.state or self._commit_log.pointer.state
        if is_settled and not self._is_vote_noted and self.round.base == self.version:
            self._is_vote_noted = True
            self.late_votes.note_vote(self.version, self._is_agreed)

    def _count_late_votes(self) -> None:
        self._note_vote()
        self.late_votes.settle(self._saved)
        if not self.late_votes.is_open:
            return
        statuses = self.last_statuses()
        if len(statuses) == len(self._membership.members):  # the others may be the ones that agree
            self.late_votes.count(statuses, self.digest_of)

    def _remember_late_votes(self) -> list[CoordinatorEffect]:
        if self.late_votes.is_open:
            self.late_votes.remember(self.last_statuses(), self.version, self._commit_log.digest_on_record)
        voters = self.late_votes.voters
        return [] if voters == self._commit_log.log_state.late_voters else [SetLateVoters(voters)]

    def _electorate(self, now: float) -> tuple[list[Status], Missing]:
        """Each member's last status, however old, and how many more replicas than they show have a vote."""
        if self._commit_log.pointer.state or self.round.vote.state:
            return [], NOBODY
        members, heard = self._membership.members, self.last_statuses()
        absent = self._absent_voters(heard)
        away = sum(each.for_s > self._config.run.lost_after_s for each in absent)
        away += sum(count_lagging(status, self.version) for status in heard)
        # Until a stager answers this leader, it is supposed to be like the rest, or like the one it replaces.
        usual = max(map(count_voters, heard), default=0)
        unheard = (len(members) - len(heard)) * usual
        for old in self._membership.predecessors.values() if len(members) > len(heard) else ():
            unheard += max(0, count_voters(old) + len(old.absent) - usual)
        cut_off = self._cut_off.count(self._membership.answering(now), self._membership.patience_s, now)
        return heard, Missing(len(absent) + unheard - cut_off, away)

    def _absent_voters(self, heard: list[Status]) -> list[Absent]:
        restored_at, _ = self._commit_log.log_state.restore
        return absent_voters(heard, self.version, restored_at, self._config.training.wait_for_trainer_s)

    def _count_replicas(self) -> int:
        """About as many as will have a vote on the next version."""
        heard = self.last_statuses()
        voters = [count_voters(status) for status in heard]
        unheard = (len(self._membership.members) - len(heard)) * max(voters, default=0)
        return sum(voters) + unheard + len(self._absent_voters(heard))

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
        statuses, missing = self._electorate(now)
        if not (state := self.round.vote.count(statuses, 0, self._membership.patience_s, now, missing)):
            return []
        self._digest_sent = True
        self._note_vote()
        return [RecordDigest(self.version, state, self._is_agreed)]

    # Failures and routes.

    def _review(self, frozen: bool, now: float) -> list[CoordinatorEffect]:
        effects: list[CoordinatorEffect] = []
        if planned := self.round.planned:
            effects = self._fail_plan("frozen", now) if frozen else self._check_plan(planned, now)
        if self.round.can_be_rerouted(now):
            if layout := self._newer_layout():
                return [*effects, AdoptLayout(layout), Then(Reroute()), Then(Resurvey(frozen))]
            effects += self._reroute(now)
        return effects + self._survey(frozen, now)

    def _check_plan(self, planned: Planned, now: float) -> list[CoordinatorEffect]:
        membership, why = self._membership, "a stager or a link failed"
        if planned.needs & membership.suspected(now):  # I18: a plan does not wait for a suspected stager
            return self._fail_plan(why, now)
        if (
            self.round.phase is not RoundPhase.SUMMING
        ):  # until then, it may only be waiting for backward passes
            return []
        statuses, patience_s = self.statuses(), membership.patience_s + membership.heartbeat_s
        if not self._stalls.is_stuck(planned.attempt, statuses, patience_s, now):
            return []
        # Everybody answers, yet nothing moves: some link is cut.
        assert self.routes is not None
        stage, gaps = earliest_stage(planned.attempt, statuses), gaps_in(planned.attempt, statuses)
        offering = set(planned.partials.values())
        quarantined = self._quarantine.blame(stage, gaps, self.routes.present, offering, self.version, now)
        names = [seen.member.name for stager, seen in membership.seen.items() if stager in quarantined]
        text = f"Slices are not arriving; trying again without {', '.join(names[:8]) or 'anybody'}"
        return [Notice(logging.WARNING, text), *self._fail_plan(why, now)]

    def _fail_plan(self, why: str, now: float) -> list[CoordinatorEffect]:
        self._stalls.note_failure()
        return self._step_round(PlanFailed(), now, why)

    def _newer_layout(self) -> Layout | None:
        published = self._commit_log.published
        assert published is not None
        return published.layout if published.layout.epoch != self.layout.epoch else None

    def _reroute(self, now: float) -> list[CoordinatorEffect]:
        membership, layout = self._membership, self._newer_layout()
        self._quarantined = self._quarantine.at(now, self.version, membership)
        suspected = membership.suspected(now) | self._quarantined
        if layout is None and suspected == self.suspected:
            return []
        self.layout, self.suspected = layout or self.layout, suspected
        self.routes = Routes(self.layout, suspected) if self.layout.model and self.layout.groups else None
        return [*self._step_round(PlanFailed(), now, "the routes changed"), Broadcast()]

    # From one version to the next.

    def _propose_restore(self, now: float) -> list[CoordinatorEffect]:
        commit = self._commit_log.pointer.commit
        assert commit is not None and not self.deciding
        effects = self._step_round(PlanFailed(), now, "a restore")
        self.phase = CoordinatorPhase.RESTORING
        return [*effects, Propose(Decision(self.version + 1, restores=commit.file.number), [], commit.state)]

    def _on_decided(self, now: float) -> list[CoordinatorEffect]:
        restored = [Restored()] if self.phase is CoordinatorPhase.RESTORING else []
        full_s = [status.batch_s for status in self.statuses() if status.batch_s > 0]
        self._cycles_s.append(now - self.decided_at)
        self._overheads_s.append(max(0.0, now - self.decided_at - (self.batch_s or max(full_s, default=0.0))))
        self.batch_s = min(choose_batch_s(full_s, median_low(self._overheads_s)), LONGEST_BATCH_S)
        self.decided_at = now
        self._stalls.note_decision()
        self._open()
        effects: list[CoordinatorEffect] = [TraceMark("swapped", base=self.version - 1)]
        effects.append(TracePhase(self.round.phase.name))
        if layout := self._newer_layout():
            effects += [AdoptLayout(layout), Then(Reroute())]
        else:
            effects += self._reroute(now)
        return [*effects, *restored, Broadcast()]
