"""Which samples to leave when a backlog is thinned, so that a few stand for the rest.

One of them may stand for a thousand, so their number must not be left to luck. Each stager leaves a whole
number of each stretch of steps, and at least one. Those that already stand for more are likelier to stay, so
the inverses of the survivors' chances add up to just what the stretch stood for.

If every stager has a part of each step, none of it thinned, and only together can they leave a sample of
each step, they do. Each then has less than one to leave. So all round by one draw, each shifted by its place,
and together leave a whole number of that step. It is a power of two, so that they seldom disagree on it.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from math import log2
from random import Random

import numpy as np
from numpy.typing import NDArray

from headrace.core.samples import PutId
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.sampling import Sieve, threshold_for

SPREAD_BLOCKS = 4  # of a step. A stager that has so many takes it that the others have about as many.

Numbers = NDArray[np.float64]


class BacklogSieves:
    def __init__(self, seed: int | None, random: Random, chance: Callable[[StoredBlock], float]) -> None:
        self._seed, self._random, self._sievings = seed, random, 0
        self._chance = chance  # that a block's samples have had so far
        self._first_steps: dict[int, int] = {}  # by rank: the first that came here

    def note_arrival(self, put: PutId) -> None:
        self._first_steps.setdefault(put.rank, put.step)

    def for_share(
        self, blocks: list[StoredBlock], share: float, place: int, stagers: int
    ) -> Iterator[tuple[StoredBlock, Sieve]]:
        """Each block with the sieve that leaves about this share. Use it before asking for the next."""
        self._sievings += stagers > 1  # only those that all make
        left = share * sum(block.waiting for block in blocks)
        stretches = self._stretches(blocks, len(blocks))
        is_spread = len(blocks) >= SPREAD_BLOCKS * len(stretches) and all(
            self._chance(block) == block.put_weight == 1 for block in blocks
        )
        if not is_spread or not left < len(stretches) <= stagers * left:
            stretches, stagers = self._stretches(blocks, left), 1
        for number, stretch in stretches.items():
            if not (own := [block for block in stretch if block.waiting]):  # evicted since the chore began
                continue
            samples = np.array([block.waiting for block in own], np.float64)
            chances = np.array([self._chance(block) / block.put_weight for block in own])
            left_by_all = 1 << int(log2(max(1.0, stagers * share * samples.sum())))
            left_chance = threshold_for(left_by_all / stagers, samples, chances)
            if len(weights := sorted({block.put_weight for block in own})) > 1:
                yield from self._by_weight(own, weights, samples, chances, left_chance)
                continue
            draw = Random(f"{self._seed} {self._sievings} {number}").random()
            sieve = Sieve(1.0, self._random, (draw + place / stagers) % 1 if stagers > 1 else None)
            for block, chance in zip(own, chances.tolist(), strict=True):
                sieve.share = min(1.0, left_chance / chance)
                yield block, sieve

    def _by_weight(
        self,
        blocks: list[StoredBlock],
        weights: list[int],
        samples: Numbers,
        bounds: Numbers,
        threshold: float,
    ) -> Iterator[tuple[StoredBlock, Sieve]]:
        """A whole number of each weight, or the few light survivors would stand for too many or too few."""
        for weight in weights:
            its = [at for at, block in enumerate(blocks) if block.put_weight == weight]
            left = max(1, round((samples[its] * np.minimum(1, threshold / bounds[its])).sum()))
            own_threshold, sieve = (
                threshold_for(left, samples[its], bounds[its]),
                Sieve(1.0, self._random, None),
            )
            for at in its:
                sieve.share = min(1.0, own_threshold / float(bounds[at]))
                yield blocks[at], sieve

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
