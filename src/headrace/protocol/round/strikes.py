"""Leaves a gradient that will be late out of the plan while the others are still being computed.

A plan that is changed at the round's end has its mean spread again while everybody waits. One that is changed
during the backward pass costs next to nothing. So a stager holds each draft against the course that the last
one took (`Course`), and reports a *slip* as soon as it falls behind. The leader then *strikes* those whose
gradients are worth less than the wait for them (`latest_worthwhile`). None of this affects safety.
"""

from bisect import bisect_right
from collections.abc import Iterable

LEAST_SLIP_S, SLIP_SHARE = 0.01, 0.08  # of a gradient's usual time: a smaller slip is not reported
STRIKE_COST = 2  # gradients: one that is struck is mostly too late for the next round as well
MOST_POINTS = 32  # of a course
TYPICAL = 0.1  # a draft sets the course if it took its usual time, to within this share


class Course:
    """How much of the vector a node's drafts have written, by what share of their time."""

    def __init__(self) -> None:
        self._points: list[tuple[int, float]] = []

    def learn(self, writes: list[tuple[int, float]], took_s: float, usual_s: float) -> None:
        """`writes` has the elements that were written by each time, counted from the draft's beginning."""
        if abs(took_s - usual_s) < TYPICAL * usual_s:
            kept = writes[:: -(-len(writes) // MOST_POINTS) or 1]
            self._points = [(elements, at_s / took_s) for elements, at_s in kept]

    def next_share(self, elements: int) -> float:
        """When more than these should have been written. After the last write, the step is due."""
        index = bisect_right(self._points, (elements, float("inf")))
        return self._points[index][1] if index < len(self._points) else 1.0


class DraftProgress:
    """One draft's, against its node's course."""

    def __init__(self, course: Course, usual_s: float, now: float) -> None:
        self._course, self._usual_s, self._began_at = course, usual_s, now
        self._writes: list[tuple[int, float]] = []
        self._next_at = now + usual_s * course.next_share(0)  # its next write, if nothing had held it up
        self._lag_s = 0.0  # as of its last write
        self.least_slip_s = max(LEAST_SLIP_S, SLIP_SHARE * usual_s)

    def note_write(self, elements: int, now: float) -> None:
        self._writes.append((elements, now - self._began_at))
        self._lag_s = max(0.0, now - self._began_at - self._usual_s * self._course.next_share(elements - 1))
        self._next_at = self._began_at + self._usual_s * self._course.next_share(elements)

    def note_submitted(self, now: float) -> None:
        self._course.learn(self._writes, now - self._began_at, self._usual_s)

    def slip_s(self, now: float) -> float:
        """How late it is likely to be. One that stands still is taken to do so for as long again."""
        slip_s = self._lag_s + 2 * max(0.0, now - self._next_at - self._lag_s)
        return slip_s if self._usual_s and slip_s >= self.least_slip_s else 0.0

    def slips_at(self, slip_s: float) -> float:
        """When it will have slipped by this much, unless it writes."""
        return self._next_at + (self._lag_s + slip_s) / 2 if slip_s > self._lag_s else self._began_at


def latest_worthwhile(late: Iterable[tuple[float, int]], free_until: float, gradient_s: float) -> float:
    """Until when to wait, given when each late partial sum should come and how many gradients it has.

    The round would last until `free_until` anyway, and a gradient is worth `gradient_s` of waiting.
    """
    best, worth_s = (0.0, free_until), 0.0
    for at, gradients in sorted(late):
        worth_s += gradients * gradient_s
        best = max(best, (worth_s - (at - free_until), at))
    return best[1]
