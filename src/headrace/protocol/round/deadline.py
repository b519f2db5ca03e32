"""For one round: whose gradients are worth planning for, and when to stop waiting. See waiting.py."""

import math
import statistics
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from itertools import chain
from typing import NamedTuple

from headrace.core.layout import Routes
from headrace.core.messages import Announcement, Status
from headrace.protocol.round.heavy import HeavyBatches
from headrace.protocol.round.pacing import Extensions, LastChances, Lateness, Straggler
from headrace.protocol.round.strikes import SLIP_SHARE, STRIKE_COST, latest_worthwhile
from headrace.protocol.round.sum_times import SumTimes
from headrace.protocol.round.survey import Candidates, Planned, Surveyed

GRACE_SHARE = 0.25  # of a gradient's usual time: how late a trainer may start and still be planned for
LAST_CHANCE = 2  # times the longest that a round otherwise waits
STEP_SHARE = 0.03  # of that time: a delay shorter than this is not worth telling from none
FAR_SLOWER = 2  # from where the quicker of two nodes makes more gradients alone than both do in step
GUESSED_BYTES_PER_S = 2e9  # for the cost of a second attempt, until one has been timed


class PlanChoice(NamedTuple):
    wanted: set[int]  # the partial sums that are worth having
    is_worth_a_plan: bool  # now, though some of them are still being computed
    close_at: float  # when to close the round or, if that is still to come, to choose again


@dataclass
class RoundHistory:
    """What one round of a term learns for the next."""

    extensions: Extensions = field(default_factory=Extensions)
    last_chances: LastChances = field(default_factory=LastChances)
    lateness: Lateness = field(default_factory=Lateness)
    sums: SumTimes = field(default_factory=SumTimes)

    def redo_s(self, routes: Routes) -> float:
        """What summing again costs, once every slice is with its owner."""
        return self.sums.redo_s(routes.model.nbytes / GUESSED_BYTES_PER_S)

    def hidden_s(self, routes: Routes) -> float:
        """For how long a new plan can wait for its last gradient, and be done no later for that."""
        return max(0.0, self.redo_s(routes) - self.sums.end_s)


class RoundDeadline:
    def __init__(self, base: int, history: RoundHistory, least_grace_s: float) -> None:
        self._base, self._history, self._least_grace_s = base, history, least_grace_s
        self.compute_s = 0.0  # a gradient's usual time
        self.submitted = 0  # gradients
        self._due_at: dict[int, float] = {}  # by partial sum
        self._heavy = HeavyBatches()
        self._owed: set[int] = set()  # partial sums with a trainer whose last gradient missed
        self._missing_rounds: list[Status] = []  # of the stagers with such a trainer
        self._usual_due_at: float | None = None
        self._usual: Callable[[list[float]], float] = statistics.median_high
        self.grace_s = least_grace_s
        self._spread_s = 0.0  # how long after the usual due time a round ends anyway
        self._gradient_s = 0.0  # the wait that one gradient is worth
        self._first_at = self._latest_at = 0.0  # of the gradients
        self._extended_s: dict[int, float] = {}  # by the stagers that have been granted an extension
        self._in_step_s: dict[int, float] = {}  # by those that need no grant: see UpdateLag
        self._is_extending = False  # one of those has yet to submit
        self._read: Candidates | None = None  # the last, from which these two are:
        self._comes_at: dict[int, float] = {}  # by open partial sum, with its slip
        self._median_due_at: float | None = None

    def choose(
        self, survey: Surveyed, candidates: Candidates, planned: Planned | None, now: float
    ) -> PlanChoice:
        self._estimate(survey, candidates, now)
        extension_s = self._extension_s(survey, now)
        wanted = self._wanted(survey, candidates, planned, extension_s, now)
        awaited = list(candidates.open.values())
        if len(wanted) < len(candidates.stagers):
            awaited = [announced for announced in awaited if announced.id in wanted]
        in_plan = planned.partials if planned else ()
        close_at = self._closing_time(survey, awaited, candidates.unannounced, in_plan, extension_s, now)
        return PlanChoice(
            wanted, bool(awaited) and self._is_time_to_plan(candidates, planned, wanted, now), close_at
        )

    def left_s(self, now: float) -> float | None:
        if self._usual_due_at is None or self._is_extending:
            return None
        left_s = self._usual_due_at + min(self.grace_s, self._spread_s + self._gradient_s) - now
        return max(0.0, left_s) if left_s > 0 or self.submitted else None

    def overdue(self, now: float) -> list[int]:
        """The open partial sums that should have come by now, even with their slips."""
        return [partial for partial, at in self._comes_at.items() if at < now]

    def extended_for(self, at_least_s: float, now: float) -> list[int]:
        is_held = self._is_extending and self.submitted and now - self._first_at > at_least_s
        return list(self._extended_s | self._in_step_s) if is_held else []

    def new_plan_s(self, planned: Planned, routes: Routes, now: float) -> float:
        """By how much a new plan would put the version off."""
        hidden_s = self._history.hidden_s(routes)
        ends_at = max(now, (self._usual_due_at or now) + self._spread_s, planned.at + hidden_s)
        return max(0.0, now + hidden_s - ends_at)

    def is_stale(self, planned: Planned, now: float) -> bool:
        is_heavy = any(now < until for until in self._heavy.awaited_until.values())
        return now - planned.at > 2 * (self.compute_s + self.grace_s) and not is_heavy

    def end(self, now: float) -> None:
        self._history.extensions.note_used(self._base, self._extended_s.keys(), now)

    def _read_offers(self, survey: Surveyed, candidates: Candidates, now: float) -> None:
        """What takes a pass over all stagers, and changes only with their offers."""
        computes_s = [*chain.from_iterable(row.computes_s for row in survey.rows)] or [0.0]
        # Of two nodes, every median is set by the slower.
        is_uneven = (
            len(computes_s) == 2 and max(computes_s) > FAR_SLOWER * min(computes_s) + survey.patience_s / 2
        )
        self.compute_s = min(computes_s) if is_uneven else statistics.median(computes_s)
        self._usual = statistics.median_low if is_uneven else statistics.median_high
        self._missing_rounds = [status for row in survey.rows for status in row.missing_rounds]
        for gradients in (status.gradients for status in self._missing_rounds):
            self._owed.update(each.id for each in gradients.announced if each.misses or gradients.misses)
            self._owed.update(each.id for each in gradients.partials if gradients.misses)
        due_at, self._comes_at = self._due_at, {}
        for partial, announced in candidates.open.items():
            if partial not in due_at and announced.due_in_s is not None:
                due_at[partial] = now + announced.due_in_s
            if partial in due_at:
                self._comes_at[partial] = due_at[partial] + announced.slip_s
        times = list(due_at.values())
        if not due_at.keys() <= candidates.stagers.keys():
            times = [at for partial, at in due_at.items() if partial in candidates.stagers]
        self._median_due_at = self._usual(times) if times else None

    def _estimate(self, survey: Surveyed, candidates: Candidates, now: float) -> None:
        if is_news := candidates is not self._read:
            self._read = candidates
            self._read_offers(survey, candidates, now)
        # Leaving a straggler out means summing again, so waiting is cheaper for at least that long.
        least_s = max(
            self._least_grace_s, survey.answer_s, min(self._history.redo_s(survey.routes), self.compute_s)
        )
        self.grace_s = max(least_s, GRACE_SHARE * self.compute_s)
        if is_news:
            self._heavy.hear(candidates.open, self.grace_s, now)
        heavy_at = [self._due_at[p] for p in self._heavy.awaited_until if p in candidates.stagers]
        self._usual_due_at = None if self._median_due_at is None else max([self._median_due_at, *heavy_at])
        trainers = max(1, candidates.trainers + candidates.unannounced)
        worst_s = self._history.lateness.worst_of(trainers)
        self._spread_s = max(self._least_grace_s, survey.answer_s, SLIP_SHARE * self.compute_s, worst_s)
        self._gradient_s = self.compute_s / trainers
        if candidates.submitted > self.submitted:
            self._first_at, self._latest_at = self._first_at if self.submitted else now, now
        self.submitted = candidates.submitted

    def _extension_s(self, survey: Surveyed, now: float) -> float:
        """Now and then, the round waits for a trainer that smaller batches do not help."""
        needs_s = {
            s.stager: s.gradients.extension_s
            for s in self._missing_rounds
            if s.version == self._base and s.gradients.extension_s
        }
        granted = self._history.extensions.grant(self._base, needs_s, self.compute_s, now)
        # What is left to do shrinks, while the extension counts from the round's first gradient.
        for stager in granted:
            self._extended_s[stager] = max(needs_s[stager], self._extended_s.get(stager, 0.0))
        # The run can go no faster than one that is in step, so the wait for its gradient is not rationed.
        in_step = (s.stager for s in self._missing_rounds if s.gradients.is_in_step and s.stager in needs_s)
        self._in_step_s = {each: max(needs_s[each], self._in_step_s.get(each, 0.0)) for each in in_step}
        awaited_s = [seconds for stager, seconds in self._extended_s.items() if stager in needs_s]
        awaited_s += self._in_step_s.values()
        self._is_extending = bool(awaited_s)
        return max(awaited_s, default=0.0)

    def _wanted(
        self,
        survey: Surveyed,
        candidates: Candidates,
        planned: Planned | None,
        extension_s: float,
        now: float,
    ) -> set[int]:
        """The partial sums that the plan should name, if the round does not close now."""
        latest_at = max(now, self._usual_due_at or now) + extension_s + 2 * self.grace_s
        late = []
        if max(self._comes_at.values(), default=latest_at) > latest_at:
            late = [partial for partial in self._comes_at if self._due_at[partial] > latest_at]
        struck = set() if extension_s else self._struck(survey, candidates, planned, now)
        timely = set(candidates.stagers)
        timely.difference_update(late, struck)
        if planned is None:
            return timely
        if planned.partials.keys() == timely:
            return timely
        if not (newcomers := timely.difference(planned.partials)):
            return planned.partials.keys() - struck
        gain_s = self.compute_s * candidates.trainers_in(newcomers) / candidates.trainers_in(planned.partials)
        # Adding one wastes the sums made so far. A large grid's news of them is old, so the clock counts too.
        wasted_s = planned.progress * self._history.redo_s(survey.routes)
        worth = max(wasted_s, self.new_plan_s(planned, survey.routes, now)) <= max(
            gain_s, self._least_grace_s
        )
        worth |= not struck.isdisjoint(planned.partials)  # they are wasted anyway
        worth |= not self._owed.isdisjoint(newcomers)  # I11: one that has just missed is added at any cost
        return planned.partials.keys() - struck | (newcomers if worth else set())

    def _struck(
        self, survey: Surveyed, candidates: Candidates, planned: Planned | None, now: float
    ) -> set[int]:
        """The partial sums that began so late, or have slipped so far, that they are not worth the wait."""
        comes_at, still_open = self._comes_at, candidates.open
        if (
            self._usual_due_at is None
            or max(comes_at.values(), default=-math.inf) <= self._usual_due_at + self._spread_s
        ):
            return set()
        # If most have slipped, nobody is late.
        usual_at = self._usual([*comes_at.values(), *[now] * len(candidates.sealed)])
        ends_at = max(self._usual_due_at, usual_at) + self._spread_s
        redone_at = now + (self._history.hidden_s(survey.routes) if planned else 0.0)
        free_until = max(ends_at, redone_at)
        spared = self._owed.union(p for p, until in self._heavy.awaited_until.items() if now < until)
        late = {
            p: at
            for p, at in comes_at.items()
            if at > free_until
            if p not in spared  # I11: a heavy batch is not struck, nor one whose trainer has just missed
        }
        waits = ((at, still_open[p].trainers) for p, at in late.items())
        until = latest_worthwhile(waits, free_until, STRIKE_COST * self._gradient_s)
        return {p for p, at in late.items() if at > until}

    def _closing_time(
        self,
        survey: Surveyed,
        awaited: list[Announcement],
        unannounced: int,
        planned: Container[int],
        extension_s: float,
        now: float,
    ) -> float:
        """When to close the round or, if that is still to come, to think again."""
        if not self.submitted:
            return float("inf")
        # I11: a deadline extension counts from the first gradient, as the round may have opened long before.
        if extension_s and now < (until := self._first_at + extension_s + self.grace_s):
            return until
        longest_s = self.compute_s + self.grace_s
        is_owed = self._history.last_chances.awaited(self._base, self._missing_rounds, longest_s)
        # I11: after two misses it is awaited, though news of its gradient is slow to come.
        if is_owed and now < (until := self._first_at + LAST_CHANCE * longest_s):
            return until
        if not awaited and not unannounced:
            return float("-inf")
        if now < (until := max((self._heavy.awaited_until.get(a.id, now) for a in awaited), default=now)):
            return until
        least_s = max(self._least_grace_s, survey.answer_s)
        if any(announced.misses for announced in awaited):  # I11: it is not left out again for a small gain
            least_s = self.grace_s
        earliest_at, latest_at = self._latest_at + least_s, self._first_at + self.compute_s + self.grace_s
        if now < earliest_at or now >= latest_at:
            return min(earliest_at, latest_at)
        usual_at = self._usual_due_at or self._first_at
        # A delay that even the first gradient had says nothing of how much longer the others will take.
        at = now - max(0.0, self._first_at - usual_at)
        stragglers = [
            Straggler(at - self._due_at.get(a.id, usual_at), a.trainers - a.submitted, a.id in planned)
            for a in awaited
        ]
        stragglers += [Straggler(-self.compute_s, 1, False)] * unannounced
        step_s, round_s = (
            max(least_s, STEP_SHARE * self.compute_s, 1e-3),
            self.compute_s + now - self._first_at,
        )
        redo_s = self._history.redo_s(survey.routes)
        if self._history.lateness.is_worth_waiting(stragglers, self.submitted, round_s, redo_s, step_s):
            return min(now + step_s / 2, latest_at)
        return now

    def _is_time_to_plan(
        self, candidates: Candidates, planned: Planned | None, wanted: set[int], now: float
    ) -> bool:
        """Trainers start at nearly the same time, and a plan for each would flood a large grid."""
        if planned is None:
            streaming = candidates.sealed or any(a.progress for a in candidates.open.values())
            return bool(streaming) or not candidates.unannounced
        changed = wanted != planned.partials.keys()
        return changed and (not candidates.unannounced or now - planned.at >= self.grace_s)
