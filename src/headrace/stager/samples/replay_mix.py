"""Which samples take the replays' places in a batch.

A batch has one schema for each kind, and a kind may have had several, as after a resume with a larger tile.
Each sample is still to be replayed as often as any other. So a *former* shape, which no fresh sample has,
gets batches of its own, and in the other batches each kind gets its share of what is not former.
"""

from collections import Counter
from collections.abc import Sequence
from itertools import islice
from random import Random

from headrace.core.stored.meanings import Shape
from headrace.stager.samples.blocks import LISTED, Draw, StoredBlock, count_of, fits, seen_draws, without
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.sampling import rounded
from headrace.stager.samples.undone import UndoneSamples
from headrace.stager.samples.unseen_queue import MIX, UnseenQueue


class ReplayMix:
    def __init__(
        self, reservoir: Reservoir, undone: UndoneSamples, queues: Sequence[UnseenQueue], random: Random
    ) -> None:
        self._reservoir, self._undone, self._queues, self._random = reservoir, undone, queues, random

    def _fresh(self) -> set[Shape]:
        return {shape for queue in self._queues for shape in queue.open_shapes()}

    def _is_former(self, shape: Shape, fresh: set[Shape]) -> bool:
        return shape[0] in self._reservoir.reshaped_kinds and shape not in fresh

    def own_batch(self, size: int, odds: float) -> list[Draw]:
        """One of a former shape, if that is due. `odds` is the share of the batch that replays would have."""
        reservoir, undone, random = self._reservoir, self._undone, self._random
        if not (reservoir.reshaped_kinds and size > 1 and (reservoir.samples or undone.samples)):
            return []
        fresh = self._fresh()
        if random.random() >= odds or (reservoir.has_several_kinds and not fresh):
            return []
        if undone.samples and self._is_former(shape := undone.next_shape, fresh) and undone.due_among(1):
            draws = undone.draw(size, dict([shape]))
            return draws + reservoir.draw_shape(shape, size - count_of(draws), MIX)
        if not ((pick := reservoir.pick()) and self._is_former(shape := pick.block.shape, fresh)):
            return []
        draws = reservoir.draw_shape(shape, size, MIX)
        return draws if count_of(draws) > 1 else []

    def draw(self, wanted: int, size: int, schemas: dict[str, bytes]) -> list[Draw]:
        """Up to so many, for a batch of this size that has these schemas so far."""
        reservoir, undone = self._reservoir, self._undone
        draws = undone.draw(undone.due_among(wanted), schemas) if undone.samples else []
        wanted -= count_of(draws)
        if not (reservoir.reshaped_kinds and reservoir.has_several_kinds and size > 1):
            return draws + reservoir.draw(wanted, MIX, schemas)
        # Left to itself, a draw would give the places of all misfits to the kinds that always fit.
        fresh, picks = self._fresh(), reservoir.draw(wanted, MIX, None)
        shapes = [each.block.shape for each in picks for _ in range(each.lo, each.hi)]
        shapes = [shape for shape in shapes if not (fresh and self._is_former(shape, fresh))]
        if not shapes:
            return draws + reservoir.draw(wanted, MIX, schemas)
        self._random.shuffle(shapes)
        chosen, left = dict(shapes), len(shapes)
        for kind, picked in Counter(kind for kind, _ in shapes).items():
            count = rounded(self._random, wanted * picked / left)
            wanted, left = wanted - count, left - picked
            draws += reservoir.draw_shape((kind, schemas.setdefault(kind, chosen[kind])), count, MIX)
        return draws

    def top_up(self, draws: list[Draw], size: int, schemas: dict[str, bytes]) -> list[Draw]:
        """Makes a batch up to this size with undone samples that fit it, and then with other replays."""
        draws = draws + self._undone.draw(max(0, size - count_of(draws)), schemas)
        for block in self._fitting(size, schemas) if count_of(draws) < size else ():
            if count_of(draws) == size:
                break
            is_usable = self._reservoir.holds(block) and fits(block, schemas)
            for draw in without(seen_draws(block), draws) if is_usable else ():
                if count := min(draw.hi - draw.lo, size - count_of(draws)):
                    lo = self._random.randint(draw.lo, draw.hi - count)
                    draws = [*draws, Draw(block, lo, lo + count, False)]
        return draws

    def _fitting(self, size: int, schemas: dict[str, bytes]) -> list[StoredBlock]:
        """Some blocks of just these shapes, at random. If they are too many to list, it draws some first."""
        reservoir, most = self._reservoir, max(size, LISTED)
        listed = list(islice(reservoir.shapes.fitting(schemas), most + 1))
        shapes = schemas.items() if len(listed) > most else ()
        drawn = [draw.block for shape in shapes for draw in reservoir.draw_shape(shape, size, MIX)]
        self._random.shuffle(drawn)
        return drawn + self._random.sample(listed, min(size, len(listed)))
