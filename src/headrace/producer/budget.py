"""One step's time, shared among its kinds.

If the first kind could use the whole deadline, the last would always be the one dropped. So each kind
leaves the later ones what they needed in the previous step, and if that is too much, all are cut alike.
"""


class Budget:
    def __init__(self, deadline_s: float) -> None:
        self._deadline_s = deadline_s
        self.spent_s = 0.0
        self._needs_s: dict[str, float] = {}  # what each kind of this step would have taken in full
        self._needed_s: dict[str, float] = {}  # the same for the step before

    @property
    def left_s(self) -> float:
        return self._deadline_s - self.spent_s

    def has_put(self, kind: str) -> bool:
        return kind in self._needs_s

    def next_step(self) -> "Budget":
        following = Budget(self._deadline_s)
        following._needed_s = self._needs_s
        return following

    def allowance_s(self, kind: str) -> float:
        later = [need for other, need in self._needed_s.items() if other != kind and not self.has_put(other)]
        if not sum(later):
            return self.left_s
        own = self._needed_s.get(kind, max(later))
        return max(self.left_s - sum(later), self.left_s * own / (own + sum(later)))

    def charge(self, kind: str, spent_s: float, done: float) -> None:
        """`done` is the fraction of the kind's copying that there was time for."""
        self.spent_s += spent_s
        self._needs_s[kind] = spent_s / done if done else max(spent_s, self._deadline_s)
