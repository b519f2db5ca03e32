"""Picks samples of like cost on all stagers, where batches are too small to be cut.

A stager draws more samples than it needs, as fairly as ever, and tells the leader how long the batches would
take that it could make of them. The leader names a time (protocol/round/heavy.py), and the batch that is
nearest to it is served. The rest stay on the *shortlist*, so this changes only the order in which samples are
used, and never which.
"""

from collections import deque
from dataclasses import replace

from headrace.protocol.replica.speed import Cost
from headrace.protocol.round.heavy import HEAVIER, nearest
from headrace.stager.samples.blocks import Draw

LENGTH = 16  # samples for each trainer: see journal/huge-samples.md
MOST_PASSED_OVER = 64  # batches for each trainer, after which a sample is served whatever the others have
REMEMBERED = 32  # draws


class Shortlist:
    def __init__(self) -> None:
        self.trainers = 1  # that take their batches from it
        self.choices_s: tuple[float, ...] = ()  # see GradientStatus
        self._sizes: deque[float] = deque(maxlen=REMEMBERED)  # of a sample, in each of the latest draws

    @property
    def length(self) -> int:
        return LENGTH * self.trainers

    def note_drawn(self, draws: list[Draw]) -> None:
        self._sizes.extend(draw.nbytes / (draw.hi - draw.lo) for draw in draws)

    def is_worthwhile(self, size: int, cost: Cost, grace_s: float) -> bool:
        """Whether batches of this many samples differ in time by more than a round waits anyway."""
        if not self._sizes:
            return False
        least_s, most_s = (cost.predict_s(size, size * pick(self._sizes)) for pick in (min, max))
        return most_s > HEAVIER * least_s + grace_s

    def order(self, draws: list[Draw], size: int, cost: Cost, like_s: float) -> list[Draw]:
        """Their samples one by one: first the `size` that are to be served, and then the rest, by age."""
        samples = [
            replace(draw, lo=at, hi=at + 1, passed_over=draw.passed_over + 1)
            for draw in draws
            for at in range(draw.lo, draw.hi)
        ]
        if not samples:
            return []
        samples.sort(key=lambda each: -each.passed_over)
        batches, times_s = self._choices(samples, size, cost, 1)
        first = batches[times_s.index(times_s[nearest(times_s, like_s)])] if like_s else samples[:size]
        chosen = set(map(id, first))
        rest = [each for each in samples if id(each) not in chosen]
        self.choices_s = tuple(self._choices(rest, size, cost, self.trainers)[1][:: self.trainers])
        return first + rest

    def _choices(
        self, samples: list[Draw], size: int, cost: Cost, trainers: int
    ) -> tuple[list[list[Draw]], list[float]]:
        """Batches of neighbours in size, and their rising times. Each leaves shorter ones for the rest."""
        ordered = sorted(samples, key=lambda each: each.nbytes)  # those of one size stay in order of age
        stops = range(min(size * trainers, len(ordered)), len(ordered) + 1) if ordered else ()
        batches = [ordered[max(0, stop - size) : stop] for stop in stops]
        if samples and samples[0].passed_over > MOST_PASSED_OVER * self.trainers:
            batches = [batch for batch in batches if any(each is samples[0] for each in batch)] or batches
        return batches, [cost.predict_s(len(batch), sum(each.nbytes for each in batch)) for batch in batches]
