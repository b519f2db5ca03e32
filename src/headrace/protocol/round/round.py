"""The leader's side of one round: whose gradients count, when to stop waiting, and when it is a version.

    COLLECTING   the plan names announced partial sums, so they are summed while they are computed
    CUTTING_OFF  time is up, and stagers are sealing what has been submitted without their slower trainers
    SUMMING      the plan names only sealed partial sums, and the last slices are under way
    DECIDING     the result is held twice and whole beside a replica, and its swap has been proposed

Each row makes one offer, which is taken whole unless something in it cannot count. So the end of a round
costs a few steps for each row, and none for each stager.

Nobody applies an undecided result (I2), so a plan may be replaced at any time before DECIDING. Timers and
estimates therefore only choose between plans, and never make one safe. They are all behind `Waiting`.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum, auto
from itertools import chain

from headrace.core.messages import ATTEMPT_BITS, Plan, Status
from headrace.core.messages.rosters import Roster
from headrace.core.messages.rows import ResultHeld, RowOffer
from headrace.core.stored.records import Decision, PartialSum
from headrace.protocol.effects import Broadcast, FileReceipts, Propose, RecordState, RoundEffect, Wake
from headrace.protocol.round.copies import Copies
from headrace.protocol.round.survey import Candidates, Planned, Surveyed
from headrace.protocol.round.waiting import Waiting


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


Event = Surveyed | Reported | RowOffer | ResultHeld | PlanFailed | GradientVoided


class RoundPhase(Enum):
    COLLECTING = auto()
    CUTTING_OFF = auto()
    SUMMING = auto()
    DECIDING = auto()


class Round:
    def __init__(self, base: int, term: int, attempts: Iterator[int], waiting: Waiting) -> None:
        """`attempts` counts those of the whole term."""
        self.base, self._term, self._attempts, self._waiting = base, term, attempts, waiting
        self.phase = RoundPhase.COLLECTING
        self.planned: Planned | None = None
        self._has_planned = False
        self._closed_at = math.inf  # the first time
        self._void: dict[int, int] = {}  # by trainer: its gradients up to this one never count
        self._candidates = Candidates([], 0)  # as last surveyed
        self._taken: dict[RowOffer, RowOffer] = {}  # what could count of each offer then
        self._taken_on: object = None  # and what those were held against
        waiting.open(base)

    def step(self, event: Event, now: float) -> list[RoundEffect]:
        if isinstance(event, GradientVoided):
            self._void[event.trainer] = max(event.gradient, self._void.get(event.trainer, 0))
            return []
        if self.phase is RoundPhase.DECIDING:  # I1: once a version is proposed, no other takes its place
            return []
        match event:
            case Reported(statuses):
                return [Wake(now)] if self._hear(statuses) else []
            case RowOffer():  # from a relay, in place of statuses
                return [Wake(now)] if event.stagers and self.phase is not RoundPhase.SUMMING else []
            case ResultHeld(stager, attempt, update):
                if self.planned is None or attempt != self.planned.attempt:
                    return []
                self.planned.copies.hear(stager, update, 0)
                return [Wake(now)] if self.phase is RoundPhase.SUMMING else []
            case PlanFailed():
                return self._drop_plan()
            case Surveyed():
                return self._on_survey(event, now)

    def is_in_plan(self, trainer: int) -> bool:
        """Whether a gradient of this trainer's may be about to count, so that it cannot be voided (I5)."""
        return any(trainer in roster.trainers for roster in self._rosters())

    def _rosters(self) -> list[Roster]:
        return self._candidates.rosters_of(self.planned) if self.planned else []

    @property
    def compute_s(self) -> float:
        return self._waiting.compute_s

    @property
    def unannounced(self) -> int:
        return self._candidates.unannounced

    def overdue(self, now: float) -> set[int]:
        """The stagers that have neither sealed a partial sum when they said they would, nor put it off."""
        stagers = self._candidates.stagers
        return {stagers[partial] for partial in self._waiting.overdue(now)}

    def closes_in_s(self, now: float) -> float | None:
        """When a gradient must be submitted to count. None if the round may yet need any that it can get."""
        if self.phase is not RoundPhase.COLLECTING:
            return 0.0
        return self._waiting.closes_in_s(now) if self.planned else None

    def extended_for(self, at_least_s: float, now: float) -> list[int]:
        """The stagers whose extensions hold the round up, once they have for this long."""
        return self._waiting.extended_for(at_least_s, now) if self.phase is RoundPhase.COLLECTING else []

    @property
    def wasted_s(self) -> float:
        """For how long the round had been summing, in vain, when the present plan was made."""
        return max(0.0, self.planned.at - self._closed_at) if self.planned else 0.0

    def can_be_rerouted(self, now: float) -> bool:
        if self.planned is None:
            return True
        return self.phase is RoundPhase.COLLECTING and self._waiting.may_give_up(self.planned, now)

    def _hear(self, statuses: list[Status]) -> bool:
        """Whether the round may be waiting for this news. Anything else keeps until the next survey."""
        is_timely = self._waiting.hear(statuses, self.planned)
        if planned := self.planned:
            for status in statuses:
                if status.sums.attempt == planned.attempt:
                    planned.copies.hear(status.stager, status.sums.update, status.sums.share)
            if self.phase is RoundPhase.SUMMING:
                return bool(planned.copies.has_whole or planned.copies.in_groups())
        return is_timely

    def _on_survey(self, survey: Surveyed, now: float) -> list[RoundEffect]:
        before, was_planned = self._candidates, self.planned
        candidates = self._gather(survey)
        if not (survey.state and any(row.stagers and row.version == self.base for row in survey.rows)):
            return self._drop_plan()
        effects = self._drop_plan() if self._has_lost_a_partial(candidates) else []
        if not candidates.stagers:
            effects.append(RecordState())  # I18: stagers then turn down partial sums that can never count
            return effects
        if self.phase is not RoundPhase.SUMMING:
            effects += self._collect(survey, candidates, now)
        if planned := self.planned:
            if candidates is not before or planned is not was_planned:
                still_open = candidates.open.items()
                planned.progress = min(
                    (a.progress for p, a in still_open if p in planned.partials), default=1.0
                )
            effects += self._decide_if_held(planned, survey, now)
        return effects

    def _gather(self, survey: Surveyed) -> Candidates:
        """An offer is looked at again only if it is new, or what it is held against is."""
        terms, rows = (survey.state, tuple(survey.members), dict(self._void)), survey.rows
        known = self._taken if terms == self._taken_on else {}
        if list(known) != rows or not known:
            self._taken, self._taken_on = (
                {row: known.get(row) or self._take(row, survey) for row in rows},
                terms,
            )
            unannounced = sum(
                row.unannounced if row.version == self.base else row.expected_later for row in rows
            )
            self._candidates = Candidates(
                [taken for taken in self._taken.values() if taken.version == self.base], unannounced
            )
        return self._candidates

    def _take(self, offer: RowOffer, survey: Surveyed) -> RowOffer:
        """What can count of it."""
        if offer.version != self.base or not offer.stagers:
            return offer
        members = survey.members
        is_whole = (
            offer.state == survey.state  # I3: an offer with other weights in it is not taken whole
            and all(map(members.__contains__, offer.stagers.values()))  # I4: nor one with a dead stager
            and self._void.keys().isdisjoint(offer.sealed.trainers)  # I5: nor if a gradient may be void
        )
        if is_whole:
            return offer
        counting = [announced.id for announced in offer.open.values() if announced.state == survey.state]
        for partial in offer.sealed.partials:
            if partial.state != survey.state:  # I3: a version builds on one set of weights
                continue
            if self._is_void(partial):  # I5: a voided gradient never counts, as it was called missed
                continue
            counting.append(partial.id)
        return offer.only(
            {
                partial
                for partial in counting
                if offer.stagers[partial] in members  # I4: a dead stager's samples are reported as dropped
            }
        )

    def _is_void(self, partial: PartialSum) -> bool:
        void = self._void
        return bool(void) and any(c.number <= void.get(c.trainer, 0) for c in partial.contributions)

    def _has_lost_a_partial(self, candidates: Candidates) -> bool:
        return self.planned is not None and not self.planned.partials.keys() <= candidates.stagers.keys()

    def _drop_plan(self) -> list[RoundEffect]:
        changed = self.planned is not None or self.phase is not RoundPhase.COLLECTING
        self.phase, self.planned = RoundPhase.COLLECTING, None
        return [Broadcast()] if changed else []

    # Choosing a plan.

    def _collect(self, survey: Surveyed, candidates: Candidates, now: float) -> list[RoundEffect]:
        wanted, is_worth_a_plan, close_at = self._waiting.choose(survey, candidates, self.planned, now)
        may_close = math.isfinite(close_at)
        if now >= close_at or (self.phase is RoundPhase.CUTTING_OFF and may_close):
            return self._close(survey, candidates, wanted, now)
        self.phase = RoundPhase.COLLECTING
        effects: list[RoundEffect] = [Wake(close_at)] if may_close else []
        if is_worth_a_plan:
            effects += self._plan(survey, candidates, wanted, now)
            effects.append(FileReceipts(candidates.receipts_of(wanted)))
        return effects

    def _close(
        self, survey: Surveyed, candidates: Candidates, wanted: set[int], now: float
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
        self._closed_at = min(self._closed_at, now)
        self._waiting.note_close(now)
        return [*effects, FileReceipts(candidates.receipts_of(self.planned.partials.keys()))]

    def _plan(
        self, survey: Surveyed, candidates: Candidates, wanted: set[int], now: float
    ) -> list[RoundEffect]:
        attempt, routes = next(self._attempts), survey.routes
        attempt |= self._term << ATTEMPT_BITS  # I8: a new leader's plans share no number with the old one's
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
        is_redo, self._has_planned = self._has_planned, True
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
        with_replicas = [*chain.from_iterable(row.with_replicas for row in (*survey.rows, survey.sidelined))]
        # I20: a cut could leave a mean in pieces, so that no trainer could apply it. One must have it all.
        if not copies.is_at_hand(with_replicas, update):
            return []
        self._waiting.note_proposal(survey, planned, now)
        rosters = self._rosters()
        samples = sum(roster.samples for roster in rosters)
        loss = sum(roster.loss_sum for roster in rosters) / samples
        self.phase = RoundPhase.DECIDING
        decision = Decision(self.base + 1, survey.state, planned.attempt, update, samples, loss)
        return [Propose(decision, rosters)]
