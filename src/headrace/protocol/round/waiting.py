"""The leader's policy of waiting: every choice between going on and waiting longer, behind one interface.

The round (round.py) and the coordinator ask, and stay safe whatever the answers are. Those only set goodput.

    before a plan    for most stagers to catch up       `holds_back`    pacing.py
    while it stands  for stragglers' gradients          `choose`        deadline.py, pacing.py
                     for a trainer to begin one         `closes_in_s`   which stagers turn into a StartBy
                     for a stager that is silent        `bears_with`    sum_times.py
    once it closes   for slices that do not arrive      `is_stuck`      stalls.py
                     for slices that are slow           `left_alone_until`
"""

import math
from collections import deque

from headrace.core.layout import Routes
from headrace.core.messages import Status
from headrace.protocol.round.deadline import PlanChoice, RoundDeadline, RoundHistory
from headrace.protocol.round.pacing import Majority
from headrace.protocol.round.stalls import Stalls
from headrace.protocol.round.survey import Candidates, Planned, Surveyed

MANY_PARTIALS = 24  # one that returns in mid-round begins late, and so many would lose more than it brings
REDO_QUEUES = 2  # times what a healthy link may hold one slice up: the least that a redo's hops take
FIRST_BACKOFF_S, MOST_BACKOFFS = 0.02, 6  # for which a plan stands: it doubles with each that has failed


class Waiting:
    """There is one for each term. Call `open` as each round begins."""

    def __init__(self, least_grace_s: float) -> None:
        self._least_grace_s, self._history, self._stalls = least_grace_s, RoundHistory(), Stalls()
        self._gradients_seen: dict[int, int] = {}  # by stager, so that each is counted once
        self._summings_s = deque([0.0], maxlen=2)  # the lesser counts, so that one pause does not
        self._silent_since: dict[int, float] = {}
        self._closed_at = 0.0

    # What happens.

    def open(self, base: int) -> None:
        self._deadline = RoundDeadline(base, self._history, self._least_grace_s)
        self._majority = Majority(min(self._summings_s))
        self._stalls.note_decision()

    def hear(self, statuses: list[Status], planned: Planned | None) -> bool:
        """Whether this news may change what `choose` says."""
        for status in statuses:
            count, late_s = status.gradients.lateness
            if self._gradients_seen.get(status.stager, 0) != count and math.isfinite(late_s):
                self._gradients_seen[status.stager] = count
                self._history.lateness.add(late_s)
        announced = (announced for status in statuses for announced in status.gradients.announced)
        submissions = self._deadline.submitted or any(status.gradients.partials for status in statuses)
        return bool(submissions) or any(
            planned is None or each.submitted or each.slip_s for each in announced
        )

    def note_close(self, now: float) -> None:
        self._closed_at = now

    def note_failure(self) -> None:
        self._stalls.note_failure()

    def note_proposal(self, survey: Surveyed, planned: Planned, now: float) -> None:
        if len(seen := self._gradients_seen) > len(survey.members):
            self._gradients_seen = {s: count for s, count in seen.items() if s in survey.members}
        self._summings_s.append(now - self._closed_at)
        self._history.sums.note_result(planned, self._closed_at, now)
        self._deadline.end(now)

    # What to do.

    def holds_back(self, answering: list[Status], now: float) -> bool:
        """Whether to make no plan yet."""
        return self._majority.is_behind(answering, now)

    def choose(
        self, survey: Surveyed, candidates: Candidates, planned: Planned | None, now: float
    ) -> PlanChoice:
        """Its `close_at` is infinite until a gradient has been submitted."""
        return self._deadline.choose(survey, candidates, planned, now)

    @property
    def compute_s(self) -> float:
        return self._deadline.compute_s

    @property
    def grace_s(self) -> float:
        return self._deadline.grace_s

    def overdue(self, now: float) -> list[int]:
        return self._deadline.overdue(now)

    def closes_in_s(self, now: float) -> float | None:
        return self._deadline.left_s(now)

    def extended_for(self, at_least_s: float, now: float) -> list[int]:
        return self._deadline.extended_for(at_least_s, now)

    def may_give_up(self, planned: Planned, now: float) -> bool:
        """Whether new routes would waste nothing, or this plan has kept newcomers out for long enough."""
        is_early = not planned.progress and len(planned.partials) < MANY_PARTIALS
        return is_early or self._deadline.is_stale(planned, now)

    def bears_with(
        self, silent: set[int], planned: Planned, routes: Routes, queue_s: float, now: float
    ) -> tuple[set[int], float]:
        """Which of the plan's silent stagers are worth a longer wait, and how long a silence may be so far.

        Most silences on busy machines are shorter than a redo. So each is borne for as long as giving up
        would cost, which at worst doubles that cost. And a redo fills the links, so that pulses and answers
        stand behind its slices: to give up whoever then seems silent would fill them once more.
        """
        self._silent_since = since = {stager: self._silent_since.get(stager, now) for stager in silent}
        redo_s = max(self._history.redo_s(routes), queue_s)
        if len(planned.partials) >= MANY_PARTIALS:  # a term's first round has timed neither of those
            redo_s = max(redo_s, FIRST_BACKOFF_S * (2 ** min(self._stalls.failures, MOST_BACKOFFS) - 1))
        if planned.is_redo and now < planned.at + redo_s:
            return silent, math.inf
        cost_s = self._deadline.new_plan_s(planned, routes, now)
        if cost_s <= self._least_grace_s:
            return set(), 0.0
        return {stager for stager in silent if now < since[stager] + cost_s}, cost_s

    def left_alone_until(self, planned: Planned, routes: Routes, queue_s: float) -> float:
        """Until when a large grid's sum is not given up for a slow stager.

        To leave one out costs a redo, which fills the links and makes the next ones look slow. So the sum is
        first given that long, which at worst doubles the cost. See journal/stolen-time.md.
        """
        return max(planned.at, self._closed_at) + max(self._history.redo_s(routes), REDO_QUEUES * queue_s)

    def is_stuck(self, planned: Planned, statuses: list[Status], patience_s: float, now: float) -> bool:
        """Ask often, while the plan waits for nothing but the network."""
        return self._stalls.is_stuck(planned.attempt, statuses, patience_s, now)
