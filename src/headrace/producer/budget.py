"""One step's time, shared among its kinds.

If the first kind could use the whole deadline, the last would always be the one dropped. So each kind
leaves the later ones what they needed in the previous step, and if that is too much, all are cut alike.

Whole arrays cannot be cut short, so a fair part of their time would be none. Where a step has such a kind
and is too much, the kinds take turns instead: each step draws the order in which their needs are met.

A kind that got no time has only a guess for its need. If most of the step's time then went unused, the
guesses were wrong, as after a pause. All are forgotten, since a step could correct only a few.
"""

from random import Random

MARGIN = 1.25  # on a need that must be met in full
PUT_S = 50e-6  # about what a put takes that copies nothing. That cannot be cut.
PLACES = 256  # in the order of turns. More kinds than this share places, so that a put's work has a bound.


class Budget:
    def __init__(self, deadline_s: float) -> None:
        self._deadline_s = deadline_s
        self.spent_s = self.excused_s = 0.0  # the second is a part of the first: see stopwatch.py
        self._needs_s: dict[str, float] = {}  # what each kind of this step would have taken in full
        self._most_s = deadline_s  # or the largest of those
        self.has_whole = False
        self._starved = 0  # kinds that got no time
        # What each kind needed in the step before, until it is put in this one. A step may have thousands.
        self._owed_s: dict[str, float] = {}
        self._all_owed_s = self._most_owed_s = 0.0
        self._places: dict[str, int] = {}  # first to last, if the kinds take turns
        self._owed_by_place_s: list[float] = []

    @property
    def left_s(self) -> float:
        return self._deadline_s - self.spent_s

    @property
    def puts(self) -> int:
        return len(self._needs_s)

    def has_put(self, kind: str) -> bool:
        return kind in self._needs_s

    def next_step(self, random: Random) -> "Budget":
        following, needs_s = Budget(self._deadline_s), self._needs_s
        if self._starved and self.spent_s - 2 * PUT_S * self._starved < self._deadline_s / 2:
            return following
        following._owed_s = dict(needs_s)
        following._all_owed_s = sum(needs_s.values())
        following._most_owed_s = max(needs_s.values(), default=0.0)
        if self.has_whole and MARGIN * following._all_owed_s > self._deadline_s:
            following._owed_by_place_s = [0.0] * PLACES
            for number, kind in enumerate(random.sample(list(needs_s), len(needs_s))):
                following._places[kind] = place = number * PLACES // max(PLACES, len(needs_s))
                following._owed_by_place_s[place] += needs_s[kind]
        return following

    def allowance_s(self, kind: str) -> float:
        left_s = self.left_s
        later_kinds = len(self._owed_s) - (kind in self._owed_s)
        if not later_kinds:
            return left_s
        most_s = left_s - PUT_S * later_kinds
        if (place := self._places.get(kind)) is not None:
            return min(most_s, left_s - MARGIN * sum(self._owed_by_place_s[:place]))
        later_s = self._all_owed_s - self._owed_s.get(kind, 0.0)
        if later_s <= 0:
            return most_s
        own_s = self._owed_s.get(kind, self._most_owed_s)
        return min(most_s, max(left_s - later_s, left_s * own_s / (own_s + later_s)))

    def charge(self, kind: str, spent_s: float, done: float) -> None:
        """`done` is the fraction of the kind's copying that there was time for."""
        self.spent_s += spent_s
        self._starved += not done
        owed_s = self._owed_s.pop(kind, 0.0)
        self._all_owed_s -= owed_s
        # A kind that got no time is taken to need as much as any: a lower guess could starve it for good.
        untried_s = self._most_s
        if (place := self._places.get(kind)) is not None:
            untried_s = owed_s
            self._owed_by_place_s[place] -= owed_s
        self._needs_s[kind] = need_s = spent_s / done if done else max(spent_s, untried_s)
        self._most_s = max(self._most_s, need_s)
