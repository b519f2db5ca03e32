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


class Budget:
    def __init__(self, deadline_s: float) -> None:
        self._deadline_s = deadline_s
        self.spent_s = self.excused_s = 0.0  # the second is a part of the first: see stopwatch.py
        self._needs_s: dict[str, float] = {}  # what each kind of this step would have taken in full
        self._most_s = deadline_s  # or the largest of those
        self.has_whole = False
        self._by_turns = self._starved = False
        # What each kind needed in the step before, until it is put in this one. A step may have thousands.
        self._places: dict[str, int] = {}  # first to last, if the kinds take turns
        self._owed_s: list[float] = []

    @property
    def left_s(self) -> float:
        return self._deadline_s - self.spent_s

    @property
    def puts(self) -> int:
        return len(self._needs_s)

    def has_put(self, kind: str) -> bool:
        return kind in self._needs_s

    def next_step(self, random: Random) -> "Budget":
        following, kinds = Budget(self._deadline_s), list(self._needs_s)
        if self._starved and self.spent_s < self._deadline_s / 2:
            return following
        if self.has_whole and MARGIN * sum(self._needs_s.values()) > self._deadline_s:
            following._by_turns, kinds = True, random.sample(kinds, len(kinds))
        following._places = {kind: place for place, kind in enumerate(kinds)}
        following._owed_s = [self._needs_s[kind] for kind in kinds]
        return following

    def allowance_s(self, kind: str) -> float:
        place, owed_s = self._places.get(kind), self._owed_s
        if place is not None and self._by_turns:
            return self.left_s - MARGIN * sum(owed_s[:place])
        later_s = sum(owed_s) - (0.0 if place is None else owed_s[place])
        if not later_s:
            return self.left_s
        own_s = max(owed_s) if place is None else owed_s[place]
        return max(self.left_s - later_s, self.left_s * own_s / (own_s + later_s))

    def charge(self, kind: str, spent_s: float, done: float) -> None:
        """`done` is the fraction of the kind's copying that there was time for."""
        self.spent_s += spent_s
        self._starved |= not done
        # A kind that got no time is taken to need as much as any: a lower guess could starve it for good.
        untried_s = self._most_s
        if (place := self._places.get(kind)) is not None:
            untried_s = self._owed_s[place] if self._by_turns else untried_s
            self._owed_s[place] = 0.0
        self._needs_s[kind] = need_s = spent_s / done if done else max(spent_s, untried_s)
        self._most_s = max(self._most_s, need_s)
