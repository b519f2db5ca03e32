"""Tells across which gaps of a stream a sample may still be paired with its target.

A simulation that goes back to a checkpoint begins another history, and a rank sees that by its step going
down. But SST may discard just those steps, so that the next to arrive is later than the last after all. What
gives it away is the stream's own count: it has gone on further than the simulation has.

That holds only for a writer whose outputs are always equally far apart. Any other can go back and then skip
ahead within one gap. So no gap is bridged unless the user has vouched for the writer with `fixed_pace`.
"""

from collections.abc import Sequence, Set
from fractions import Fraction


class Rewinds:
    def __init__(self, fixed_pace: bool) -> None:
        self._fixed_pace = fixed_pace
        self.possible = 0  # those that were seen, and the gaps that may hide one
        self._latest: tuple[int, int] | None = None  # the stream's count, and the simulation's step
        self._paces: set[Fraction] = set()  # simulation steps for each of the stream's; two, if they vary
        self._due, self._has_gap = 0, False  # the stream's next count; whether any was missed since `_latest`
        self._step, self._kinds = -1, set[str]()  # the latest that was put, and with which kinds

    def follow(self, count: int, steps: Sequence[int]) -> None:
        """Call for each step of the stream, with the simulation's steps that it has, which may be none."""
        self._has_gap |= count > self._due
        self._due = count + 1
        for step in steps:
            if self._latest is not None:
                self._advance(count - self._latest[0], step - self._latest[1])
            self._latest, self._has_gap = (count, step), False

    def note_kinds(self, step: int, kinds: Set[str]) -> bool:
        """Call before each step's puts. Returns whether it brings a kind again: then it is done anew."""
        is_again = step == self._step and not self._kinds.isdisjoint(kinds)
        self.possible += is_again
        if is_again or step != self._step:
            self._step, self._kinds = step, set()
        self._kinds |= kinds
        return is_again

    def _advance(self, outputs: int, steps: int) -> None:
        pace = Fraction(steps, max(1, outputs))
        if steps < 0:  # the rank misses it if nothing of that step is put
            self.possible += 1
        elif self._has_gap:
            self.possible += not self._fixed_pace or self._paces != {pace}
        elif steps > 0 and len(self._paces) < 2:
            self._paces.add(pace)
