"""Which samples to leave when a backlog is thinned, so that a few stand for the rest.

One of them may stand for a thousand, so their number must not be left to luck. A stager leaves a whole number
of each stretch of steps, and at least one. Those that already stand for more are likelier to stay, so the
inverses of the survivors' chances add up to just what the stretch stood for.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from random import Random

import numpy as np

from headrace.core.samples import PutId
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.sampling import Sieve, threshold_for


class BacklogSieves:
    def __init__(self, random: Random, chance: Callable[[StoredBlock], float]) -> None:
        self._random = random
        self._chance = chance  # that a block's samples have had so far
        self._first_steps: dict[int, int] = {}  # by rank: the first that came here

    def note_arrival(self, put: PutId) -> None:
        self._first_steps.setdefault(put.rank, put.step)

    def for_share(
        self, blocks: list[StoredBlock], share: float, most_share: float
    ) -> Iterator[tuple[StoredBlock, Sieve]]:
        """Each block with its sieve, which is to be used before the next is asked for.

        They leave about `share` of the samples, or up to `most_share` if each step can then keep one.
        """
        for stretch in self._stretches(blocks, most_share * sum(block.waiting for block in blocks)):
            if not (own := [block for block in stretch if block.waiting]):  # evicted since the chore began
                continue
            samples = np.array([block.waiting for block in own], np.float64)
            chances = np.array([self._chance(block) for block in own])
            left_chance = threshold_for(max(1, round(share * samples.sum())), samples, chances)
            sieve = Sieve(1.0, self._random)
            for block, chance in zip(own, chances.tolist(), strict=True):
                sieve.share = min(1.0, left_chance / chance)
                yield block, sieve

    def _stretches(self, blocks: list[StoredBlock], most: float) -> list[list[StoredBlock]]:
        """By step, or by several if they are too many. Ranks may have begun at different steps."""
        steps = [abs(block.span.put.step - self._first_steps[block.span.put.rank]) for block in blocks]
        distinct, shift = set(steps), 0
        while len({step >> shift for step in distinct}) > max(1.0, most):
            shift += 1
        stretches = defaultdict(list)
        for block, step in zip(blocks, steps, strict=True):
            stretches[step >> shift].append(block)
        return list(stretches.values())
