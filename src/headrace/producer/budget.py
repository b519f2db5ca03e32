"""One step's time, shared among its kinds.

If the first kind could use the whole deadline, the last would always be the one dropped. So each kind
leaves the later ones what they needed in the previous step, and if that is too much, all are cut alike.

Whole arrays cannot be cut short, so a fair part of their time would be none. Where a step has such a kind
and is too much, the kinds take turns instead: each step draws the order in which their needs are met.
"""

from random import Random

MARGIN = 1.25  # on a need that must be met in full


class Budget:
    def __init__(self, deadline_s: float) -> None:
        self._deadline_s = deadline_s
        self.spent_s = 0.0
        self._needs_s: dict[str, float] = {}  # what each kind of this step would have taken in full
        self._needed_s: dict[str, float] = {}  # the same for the step before
        self.has_whole = False
        self._favoured: list[str] = []  # first to last, if the kinds take turns

    @property
    def left_s(self) -> float:
        return self._deadline_s - self.spent_s

    def has_put(self, kind: str) -> bool:
        return kind in self._needs_s

    def next_step(self, random: Random) -> "Budget":
        following = Budget(self._deadline_s)
        following._needed_s = self._needs_s
        if self.has_whole and MARGIN * sum(self._needs_s.values()) > self._deadline_s:
            following._favoured = random.sample(list(self._needs_s), len(self._needs_s))
        return following

    def allowance_s(self, kind: str) -> float:
        if kind in self._favoured:
            ahead = self._favoured[: self._favoured.index(kind)]
            return self.left_s - MARGIN * sum(self._needed_s[k] for k in ahead if not self.has_put(k))
        later = [need for other, need in self._needed_s.items() if other != kind and not self.has_put(other)]
        if not sum(later):
            return self.left_s
        own = self._needed_s.get(kind, max(later))
        return max(self.left_s - sum(later), self.left_s * own / (own + sum(later)))

    def charge(self, kind: str, spent_s: float, done: float) -> None:
        """`done` is the fraction of the kind's copying that there was time for."""
        self.spent_s += spent_s
        # A kind that got no time is taken to need as much as any: a lower guess could starve it for good.
        most_s = max([self._deadline_s, *self._needs_s.values()])
        untried_s = self._needed_s[kind] if kind in self._favoured else most_s
        self._needs_s[kind] = spent_s / done if done else max(spent_s, untried_s)
