"""Stagers that answer the keeper, yet are left out of rounds because links between stagers are cut.

When an attempt stands still, each stager says whose slices it lacks. One end of each such gap is shunned.
If the next attempt stands still too, more are added, until those who are left can all reach each other.
They all come back together a few seconds later, and if the cut is still there they all go again at once.
"""

from collections import Counter
from random import Random

FIRST_S, LONGEST_S = 1.0, 4.0
SAME_CUT_S = 3.0


class Outcasts:
    def __init__(self, random: Random) -> None:
        self._random = random
        self._stagers: set[int] = set()
        self._until, self._for_s = float("-inf"), FIRST_S

    def at(self, now: float) -> set[int]:
        return self._stagers if now < self._until else set()

    def lately(self, now: float) -> bool:
        """Whether the last cut may still be there."""
        return now <= self._until + SAME_CUT_S

    def blame(self, gaps: list[tuple[int, int]], offering: set[int], now: float) -> set[int]:
        """Returns who is newly shunned. Some of `offering`, who have gradients, are always left."""
        culprits = self._cover(gaps, offering)
        if not self.lately(now) or offering <= self._stagers | culprits:
            self._stagers, self._for_s = culprits, FIRST_S
        else:
            self._stagers, self._for_s = self._stagers | culprits, min(2 * self._for_s, LONGEST_S)
        self._until = now + self._for_s
        return culprits

    def _cover(self, gaps: list[tuple[int, int]], offering: set[int]) -> set[int]:
        """Few stagers that touch every gap: the busiest ends first, and then those with least to give."""
        culprits: set[int] = set()
        self._random.shuffle(gaps)
        while gaps:
            ends = Counter(end for gap in gaps for end in gap)
            last = offering - culprits if len(offering - culprits) == 1 else set()
            culprit = max(ends, key=lambda end: (end not in last, ends[end], end not in offering))
            culprits.add(culprit)
            gaps = [gap for gap in gaps if culprit not in gap]
        return culprits
