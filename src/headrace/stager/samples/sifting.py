"""How much of each step to leave when a backlog is thinned, so that a few samples stand for the rest.

That may be less than one a step on each stager. If each rounded by its own luck, some steps would be stood
for twice and others not at all. So all round by one draw, each shifted by its place, and together leave a
whole number of each step. It is a power of two, so that they seldom disagree on it.
"""

from collections import defaultdict
from collections.abc import Iterator
from math import log2
from random import Random

from headrace.core.samples import PutId
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.sampling import Sieve


class BacklogSieves:
    def __init__(self, seed: int | None, random: Random) -> None:
        self._seed, self._random, self._sievings = seed, random, 0
        self._first_steps: dict[int, int] = {}  # by rank: the first that came here

    def note_arrival(self, put: PutId) -> None:
        self._first_steps.setdefault(put.rank, put.step)

    def for_share(
        self, blocks: list[StoredBlock], share: float, place: int, stagers: int
    ) -> Iterator[tuple[list[StoredBlock], Sieve]]:
        """The blocks of each stretch of steps, with the sieve that leaves about this share of them."""
        self._sievings += 1
        left = stagers * share * sum(block.waiting for block in blocks)
        for number, own in self._stretches(blocks, left).items():
            samples = sum(block.waiting for block in own)
            left_by_all = 1 << int(log2(max(1.0, stagers * share * samples)))
            draw = Random(f"{self._seed} {self._sievings} {number}").random()
            yield own, Sieve(left_by_all / stagers / samples, self._random, (draw + place / stagers) % 1)

    def _stretches(self, blocks: list[StoredBlock], most: float) -> dict[int, list[StoredBlock]]:
        """By step, or by several if they are too many. Ranks may have begun at different steps."""
        steps = [abs(block.span.put.step - self._first_steps[block.span.put.rank]) for block in blocks]
        distinct, shift = set(steps), 0
        while len({step >> shift for step in distinct}) > max(1.0, most):
            shift += 1
        stretches = defaultdict(list)
        for block, step in zip(blocks, steps, strict=True):
            stretches[step >> shift].append(block)
        return stretches
