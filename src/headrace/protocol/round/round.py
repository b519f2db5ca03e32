"""The leader's side of one round: whose gradients count, when to stop waiting, and when it is a version.

    COLLECTING   the plan names announced partial sums, so they are summed while they are computed
    CUTTING_OFF  time is up, and stagers are sealing what has been submitted without their slower trainers
    SUMMING      the plan names only sealed partial sums, and the last slices are under way
    DECIDING     the result is held twice and whole beside a replica, and its swap has been proposed

Nobody applies an undecided result (I2), so a plan may be replaced at any time before DECIDING. Timers and
estimates therefore only choose between plans, and never make one safe.
"""

import math
import statistics
from collections.abc import Container, Iterable
from dataclasses import dataclass, field
from enum import Enum, auto

from headrace.core.layout import Routes
from headrace.core.messages import ATTEMPT_BITS, Announcement, Plan, Status
from headrace.core.records import Decision, PartialSum
from headrace.protocol.effects import Broadcast, FileReceipts, Propose, RecordState, RoundEffect, Wake
from headrace.protocol.round.copies import Copies
from headrace.protocol.round.pacing import Extensions, LastChances, Lateness, Straggler

GRACE_SHARE = 0.25  # of a gradient's usual time: how late a trainer may start and still be planned for
LAST_CHANCE = 2  # times the longest that a round otherwise waits
STEP_SHARE = 0.03  # of that time: a delay shorter than this is not worth telling from none
GUESSED_BYTES_PER_S = 2e9  # for the cost of a second attempt, until one has been timed


@dataclass(slots=True)
class Surveyed:
    """All that the leader knows of the stagers that are taking part."""

    statuses: list[Status]
    routes: Routes
    members: Container[int]
    state: int  # the current version's digest, or 0 while the vote on it is open
    patience_s: float
    answer_s: float  # how long a healthy stager takes to answer
    alone: bool  # only one stager answers, so there can be no second copy
    rows_are_whole: bool  # no link between stagers is known to have been cut lately
    with_replicas: list[int]  # the stagers that have any, whether or not their gradients are wanted


@dataclass(slots=True)
class Reported:
    """Statuses that have just arrived. This costs little, and a survey follows if they call for one."""

    statuses: list[Status]


@dataclass(slots=True)
class PlanFailed:
    """The routes of the plan no longer hold, or no version may be made for now."""


@dataclass(slots=True)
class GradientVoided:
    """This trainer is being told that its gradient is in no version. See `Round.is_in_plan`."""

    trainer: int
    gradient: int


Event = Surveyed | Reported | PlanFailed | GradientVoided


class RoundPhase(Enum):
    COLLECTING = auto()
    CUTTING_OFF = auto()
    SUMMING = auto()
    DECIDING = auto()


@dataclass
class RoundHistory:
    """What one round of a term learns for the next."""

    term: int
    attempts: int = 0
    redo_s: float = 0.0  # what summing again costs once every slice is with its owner; 0 if never timed
    extensions: Extensions = field(default_factory=Extensions)
    last_chances: LastChances = field(default_factory=LastChances)
    lateness: Lateness = field(default_factory=Lateness)
    gradients_seen: dict[int, int] = field(default_factory=dict)  # by stager, so that each is counted once


@dataclass
class Planned:
    attempt: int
    at: float
    partials: dict[int, int]  # the stager of each
    plans: list[Plan]  # one for each group
    needs: set[int]  # contributors and owners
    copies: Copies
    is_redo: bool  # everything was sealed when it was planned
    progress: float = 0.0  # the share of the vector that all of its partial sums have streamed


@dataclass
class _Candidates:
    """The partial sums that could be part of the next version."""

    sealed: dict[int, PartialSum] = field(default_factory=dict)
    open: dict[int, Announcement] = field(default_factory=dict)
    stagers: dict[int, int] = field(default_factory=dict)  # of both kinds
    unannounced: int = 0  # trainers that are expected, but have not started

    def trainers_in(self, partials: Iterable[int]) -> int:
        sealed = self.sealed
        return sum(len(sealed[p].contributions) if p in sealed else self.open[p].trainers for p in partials)


class Round:
    def __init__(self, base: int, history: RoundHistory, least_grace_s: float) -> None:
        self.base, self._history, self._least_grace_s = base, history, least_grace_s
        self.phase = RoundPhase.COLLECTING
        self.planned: Planned | None = None
        self.compute_s = 0.0  # a gradient's usual time
        self._sealed: list[PartialSum] = []  # those of the plan, as last surveyed
        self._void: dict[int, int] = {}  # by trainer: its gradients up to this one never count
        self._due_at: dict[int, float] = {}  # by partial sum
        self._owed: set[int] = set()  # partial sums with a trainer whose last gradient missed
        self._usual_due_at: float | None = None
        self._grace_s = least_grace_s
        self._submitted = 0
        self._first_at = self._latest_at = 0.0  # of the gradients
        self._extended_s: dict[int, float] = {}  # by the stagers that have been granted an extension
        self._is_extending = False  # one of those has yet to submit

    def step(self, event: Event, now: float) -> list[RoundEffect]:
        if isinstance(event, GradientVoided):
            self._void[event.trainer] = max(event.gradient, self._void.get(event.trainer, 0))
            return []
        if self.phase is RoundPhase.DECIDING:  # I1: once a version is proposed, no other takes its place
            return []
        match event:
            case Reported(statuses):
                return [Wake(now)] if self._hear(statuses) else []
            case PlanFailed():
                return self._drop_plan()
            case Surveyed():
                return self._on_survey(event, now)

    def is_in_plan(self, trainer: int) -> bool:
        """Whether a gradient of this trainer's may be about to count, so that it cannot be voided (I5)."""
        return any(c.trainer == trainer for partial in self._sealed for c in partial.contributions)

    def closes_in_s(self, now: float) -> float | None:
        """When a gradient must be submitted to count. None if the round may yet need any that it can get."""
        if self.phase is not RoundPhase.COLLECTING:
            return 0.0
        if self.planned is None or self._usual_due_at is None or self._is_extending:
            return None
        left_s = self._usual_due_at + self._grace_s - now
        return max(0.0, left_s) if left_s > 0 or self._submitted else None

    def extended_for(self, at_least_s: float, now: float) -> list[int]:
        """The stagers whose extensions hold the round up, once they have for this long."""
        is_held = self._is_extending and self._submitted and now - self._first_at > at_least_s
        return list(self._extended_s) if is_held and self.phase is RoundPhase.COLLECTING else []

    def can_be_rerouted(self, now: float) -> bool:
        """Whether a new plan would waste nothing, or this one has kept newcomers out for long enough."""
        if self.planned is None:
            return True
        overdue = now - self.planned.at > 2 * (self.compute_s + self._grace_s)
        return self.phase is RoundPhase.COLLECTING and (not self.planned.progress or overdue)

    def _hear(self, statuses: list[Status]) -> bool:
        """Whether the round may be waiting for this news. Anything else keeps until the next survey."""
        seen = self._history.gradients_seen
        for status in statuses:
            count, late_s = status.lateness
            if seen.get(status.stager, 0) != count and math.isfinite(late_s):
                seen[status.stager] = count
                self._history.lateness.add(late_s)
        if planned := self.planned:
            for status in statuses:
                if status.attempt == planned.attempt:
                    planned.copies.hear(status.stager, status.update, status.share)
            if self.phase is RoundPhase.SUMMING:
                return bool(planned.copies.in_groups() or planned.copies.in_stagers(1))
        announced = (announced for status in statuses for announced in status.announced)
        submissions = self._submitted or any(status.partials for status in statuses)
        return bool(submissions) or any(planned is None or each.submitted for each in announced)

    def _on_survey(self, survey: Surveyed, now: float) -> list[RoundEffect]:
        current = [status for status in survey.statuses if status.version == self.base]
        if not any(status.partials or status.announced for status in current):
            return self._drop_plan()
        if not survey.state:
            return self._drop_plan()
        candidates = self._candidates(survey)
        effects = self._drop_plan() if self._has_lost_a_partial(candidates) else []
        if not candidates.stagers:
            effects.append(RecordState())  # I18: stagers then turn down partial sums that can never count
            return effects
        if self.phase is not RoundPhase.SUMMING:
            self._estimate(survey, candidates, now)
            effects += self._collect(survey, candidates, now)
        if planned := self.planned:
            self._sealed = [candidates.sealed[p] for p in planned.partials if p in candidates.sealed]
            planned.progress = min(
                candidates.open[p].progress if p in candidates.open else 1.0 for p in planned.partials
            )
            effects += self._decide_if_held(planned, survey, now)
        return effects

    def _candidates(self, survey: Surveyed) -> _Candidates:
        found = _Candidates()
        for status in survey.statuses:
            if status.version != self.base:
                # Those who were in the last round, and have not reported since, are expected in this one.
                found.unannounced += status.working + len(status.partials)
                continue
            found.unannounced += max(0, status.working - sum(a.trainers for a in status.announced))
            if status.stager not in survey.members:  # I4: a dead stager's samples are reported as dropped
                continue
            for partial in status.partials:
                if partial.state != survey.state:  # I3: a version builds on one set of weights
                    continue
                if self._is_void(partial):  # I5: a voided gradient never counts, as it was called missed
                    continue
                found.sealed[partial.id], found.stagers[partial.id] = partial, status.stager
            for announced in status.announced:
                if announced.state == survey.state:
                    found.open[announced.id], found.stagers[announced.id] = announced, status.stager
        return found

    def _is_void(self, partial: PartialSum) -> bool:
        return any(c.number <= self._void.get(c.trainer, 0) for c in partial.contributions)

    def _has_lost_a_partial(self, candidates: _Candidates) -> bool:
        return self.planned is not None and not self.planned.partials.keys() <= candidates.stagers.keys()

    def _drop_plan(self) -> list[RoundEffect]:
        changed = self.planned is not None or self.phase is not RoundPhase.COLLECTING
        self.phase, self.planned, self._sealed = RoundPhase.COLLECTING, None, []
        return [Broadcast()] if changed else []

    # Choosing a plan.

    def _estimate(self, survey: Surveyed, candidates: _Candidates, now: float) -> None:
        self.compute_s = statistics.median([s.compute_s for s in survey.statuses if s.compute_s] or [0.0])
        # Leaving a straggler out means summing again, so waiting is cheaper for at least that long.
        least_s = max(self._least_grace_s, survey.answer_s, min(self._redo_s(survey), self.compute_s))
        self._grace_s = max(least_s, GRACE_SHARE * self.compute_s)
        missed = {status.stager for status in survey.statuses if status.misses}
        self._owed.update(partial for partial, stager in candidates.stagers.items() if stager in missed)
        for partial, announced in candidates.open.items():
            if announced.misses:
                self._owed.add(partial)
            if announced.due_in_s is not None:
                self._due_at.setdefault(partial, now + announced.due_in_s)
        due_at = [self._due_at[partial] for partial in candidates.stagers if partial in self._due_at]
        self._usual_due_at = statistics.median_high(due_at) if due_at else None
        submitted = candidates.trainers_in(candidates.sealed) + sum(
            a.submitted for a in candidates.open.values()
        )
        if submitted > self._submitted:
            self._first_at, self._latest_at = self._first_at if self._submitted else now, now
        self._submitted = submitted

    def _redo_s(self, survey: Surveyed) -> float:
        return self._history.redo_s or survey.routes.model.nbytes / GUESSED_BYTES_PER_S

    def _collect(self, survey: Surveyed, candidates: _Candidates, now: float) -> list[RoundEffect]:
        extension_s = self._extension_s(survey, now)
        wanted = self._wanted(survey, candidates, extension_s, now)
        awaited = [candidates.open[partial] for partial in wanted if partial in candidates.open]
        close_at = self._closing_time(survey, awaited, candidates.unannounced, extension_s, now)
        if now >= close_at or (self.phase is RoundPhase.CUTTING_OFF and self._submitted):
            return self._close(survey, candidates, wanted, now)
        self.phase = RoundPhase.COLLECTING
        effects: list[RoundEffect] = [Wake(close_at)] if self._submitted else []
        if awaited and self._is_time_to_plan(candidates, wanted, now):
            effects += self._plan(survey, candidates, wanted, now)
        return effects

    def _extension_s(self, survey: Surveyed, now: float) -> float:
        """Now and then, the round waits for a trainer that smaller batches do not help."""
        needs_s = {
            s.stager: s.extension_s for s in survey.statuses if s.version == self.base and s.extension_s
        }
        granted = self._history.extensions.grant(self.base, needs_s, self.compute_s, now)
        # What is left to do shrinks, while the extension counts from the round's first gradient.
        for stager in granted:
            self._extended_s[stager] = max(needs_s[stager], self._extended_s.get(stager, 0.0))
        awaited_s = [seconds for stager, seconds in self._extended_s.items() if stager in needs_s]
        self._is_extending = bool(awaited_s)
        return max(awaited_s, default=0.0)

    def _wanted(self, survey: Surveyed, candidates: _Candidates, extension_s: float, now: float) -> set[int]:
        """The partial sums that the plan should name, if the round does not close now."""
        latest_at = max(now, self._usual_due_at or now) + extension_s + 2 * self._grace_s
        timely = {
            p for p in candidates.stagers if p in candidates.sealed or self._due_at.get(p, now) <= latest_at
        }
        if (planned := self.planned) is None:
            return timely
        newcomers = timely - planned.partials.keys()
        gain_s = self.compute_s * candidates.trainers_in(newcomers) / candidates.trainers_in(planned.partials)
        # Adding one wastes the sums made so far.
        worth = planned.progress * self._redo_s(survey) <= max(gain_s, self._least_grace_s)
        worth |= not self._owed.isdisjoint(newcomers)  # I11: one that has just missed is added at any cost
        return planned.partials.keys() | (newcomers if worth else ())

    def _closing_time(
        self, survey: Surveyed, awaited: list[Announcement], unannounced: int, extension_s: float, now: float
    ) -> float:
        """When to close the round or, if that is still to come, to think again."""
        if not self._submitted:
            return float("inf")
        # I11: a deadline extension counts from the first gradient, as the round may have opened long before.
        if extension_s and now < (until := self._first_at + extension_s + self._grace_s):
            return until
        longest_s = self.compute_s + self._grace_s
        is_owed = self._history.last_chances.awaited(self.base, survey.statuses, longest_s)
        # I11: after two misses it is awaited, though news of its gradient is slow to come.
        if is_owed and now < (until := self._first_at + LAST_CHANCE * longest_s):
            return until
        if not awaited and not unannounced:
            return float("-inf")
        least_s = max(self._least_grace_s, survey.answer_s)
        if any(announced.misses for announced in awaited):  # I11: it is not left out again for a small gain
            least_s = self._grace_s
        earliest_at, latest_at = self._latest_at + least_s, self._first_at + self.compute_s + self._grace_s
        if now < earliest_at or now >= latest_at:
            return min(earliest_at, latest_at)
        usual_at, planned = (
            self._usual_due_at or self._first_at,
            self.planned.partials if self.planned else (),
        )
        stragglers = [
            Straggler(now - self._due_at.get(a.id, usual_at), a.trainers - a.submitted, a.id in planned)
            for a in awaited
        ]
        stragglers += [Straggler(-self.compute_s, 1, False)] * unannounced
        step_s, round_s = (
            max(least_s, STEP_SHARE * self.compute_s, 1e-3),
            self.compute_s + now - self._first_at,
        )
        redo_s = self._redo_s(survey)
        if self._history.lateness.is_worth_waiting(stragglers, self._submitted, round_s, redo_s, step_s):
            return min(now + step_s / 2, latest_at)
        return now

    def _is_time_to_plan(self, candidates: _Candidates, wanted: set[int], now: float) -> bool:
        """Trainers start at nearly the same time, and a plan for each would flood a large grid."""
        if self.planned is None:
            streaming = candidates.sealed or any(a.progress for a in candidates.open.values())
            return bool(streaming) or not candidates.unannounced
        changed = wanted != self.planned.partials.keys()
        return changed and (not candidates.unannounced or now - self.planned.at >= self._grace_s)

    def _close(
        self, survey: Surveyed, candidates: _Candidates, wanted: set[int], now: float
    ) -> list[RoundEffect]:
        if any(announced.submitted for announced in candidates.open.values()):
            before, self.phase = self.phase, RoundPhase.CUTTING_OFF
            return [] if before is RoundPhase.CUTTING_OFF else [Broadcast()]
        effects: list[RoundEffect] = []
        planned, sealed = self.planned, candidates.sealed.keys()
        if (
            planned is None
            or not planned.partials.keys() <= sealed
            or wanted & sealed != planned.partials.keys()
        ):
            effects = self._plan(survey, candidates, set(sealed), now)
        assert self.planned is not None
        self.phase = RoundPhase.SUMMING  # from here on the plan names only sealed partial sums (I7)
        return [*effects, FileReceipts([candidates.sealed[partial] for partial in self.planned.partials])]

    def _plan(
        self, survey: Surveyed, candidates: _Candidates, wanted: set[int], now: float
    ) -> list[RoundEffect]:
        history, routes = self._history, survey.routes
        history.attempts += 1
        attempt = history.attempts
        attempt |= history.term << ATTEMPT_BITS  # I8: a new leader's plans share no number with the old one's
        partials = {partial: stager for partial, stager in candidates.stagers.items() if partial in wanted}
        group_of = {stager: group for group, row in enumerate(routes.present) for stager in row}
        by_group: list[list[tuple[int, int]]] = [[] for _ in routes.present]
        for partial, stager in partials.items():
            by_group[group_of[stager]].append((stager, partial))
        groups = [group for group, own in enumerate(by_group) if own]
        plans, needs = (
            [Plan(attempt, groups, own) for own in by_group],
            routes.owners | set(partials.values()),
        )
        is_redo = self.planned is not None and wanted <= candidates.sealed.keys()
        self.planned = Planned(attempt, now, partials, plans, needs, Copies(routes), is_redo)
        return [Broadcast()]

    # Deciding.

    def _decide_if_held(self, planned: Planned, survey: Surveyed, now: float) -> list[RoundEffect]:
        if self.phase is not RoundPhase.SUMMING:  # I7: a partial sum that is not sealed may yet be withdrawn
            return []
        copies = planned.copies
        by_rows = copies.in_groups()
        if not survey.rows_are_whole:  # I9: a row's owners hold a copy only if they can reach each other
            by_rows = 0
        held_twice = by_rows or copies.in_stagers(2)
        if not held_twice and not survey.alone:  # I9: two copies are held before deciding
            return []
        if not (update := held_twice or copies.in_stagers(1)):
            return []
        # I20: a cut could leave a mean in pieces, so that no trainer could apply it. One must have it all.
        if not copies.is_at_hand(survey.with_replicas, update):
            return []
        history = self._history
        history.gradients_seen = {
            s: count for s, count in history.gradients_seen.items() if s in survey.members
        }
        if planned.is_redo:  # one that met a pause must not make every later round wait
            history.redo_s = min(now - planned.at, 2 * self._redo_s(survey))
        history.extensions.note_used(self.base, self._extended_s.keys(), now)
        contributions = [c for partial in self._sealed for c in partial.contributions]
        samples = sum(c.samples for c in contributions)
        loss = sum(c.loss * c.samples for c in contributions) / samples
        self.phase = RoundPhase.DECIDING
        decision = Decision(self.base + 1, survey.state, planned.attempt, update, samples, loss)
        return [Propose(decision, self._sealed)]
