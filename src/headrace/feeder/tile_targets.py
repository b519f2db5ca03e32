"""Gives each particle of a tile its own later rows, wherever in the tile and its halo it has gone.

The halo's particles come with its cells, from any box of any rank, so a particle that changes rank needs
nothing more. These are generators, as those in slabs.py are. journal/particles-across-boxes.md has the
other designs.
"""

from collections.abc import Generator, Iterator
from typing import NamedTuple

import numpy as np

from headrace.core.columns import Array, Indices
from headrace.feeder.matching import NO_ROW, Population
from headrace.feeder.slabs import take_rows
from headrace.ring.declaration import Recipe

ROWS_AT_ONCE = 1 << 17
# Added to an id for each earlier tile, since one particle may be in several tiles' halos.
TILE_STRIDE = np.uint64(0xD6E8FEB86659FD93)


class Found(NamedTuple):
    """One species' particles in a block's tiles at one step, tile after tile."""

    counts: Indices
    fields: list[Array]

    def slabs(self) -> Iterator[tuple[slice, Indices]]:
        """Some rows at a time, with the tile of each."""
        ends = self.counts.cumsum()
        for lo in range(0, ends[-1], ROWS_AT_ONCE):
            hi = min(ends[-1], lo + ROWS_AT_ONCE)
            yield slice(lo, hi), np.repeat(np.arange(len(ends)), np.diff(ends.clip(lo, hi), prepend=lo))


class TileMatcher:
    """For one species."""

    def __init__(self, recipe: Recipe, species: int) -> None:
        self._cut, fields = recipe.cut, recipe.fields_of(species)
        names = [field.name for field in fields]
        self._cells = names.index(self._cut.particles[species])
        self._ids, self._cells_dtype = names.index(self._cut.tile_ids[species]), fields[self._cells].dtype

    def without_halos(self, found: Found, corners: Indices) -> Generator[None, None, Found]:
        cut = self._cut
        if not any(cut.halo) or not found.counts.any():
            return found
        cells = found.fields[self._cells].view(self._cells_dtype)[:, :: -1 if cut.cells_reversed else 1]
        counts, kept = np.zeros_like(found.counts), []
        for part, tiles in found.slabs():
            within = cells[part].astype(np.int64) - corners[tiles]
            is_in = ((within >= 0) & (within < cut.tile)).all(1)
            counts += np.bincount(tiles[is_in], minlength=len(counts))
            kept.append(part.start + np.flatnonzero(is_in))
            yield
        rows, fields = np.concatenate(kept), []
        for field in found.fields:
            fields.append((yield from take_rows(field, rows)))
        return Found(counts, fields)

    def targets(self, own: Found, later: Found) -> Generator[None, None, list[Array]]:
        """Each field's later rows, in the order of `own`, with zeros for those not found; and the mask."""
        ids, later_ids = own.fields[self._ids], later.fields[self._ids]
        if not len(ids) or not len(later_ids):
            return [*(np.zeros(field.shape, field.dtype) for field in own.fields), np.zeros(len(ids), bool)]
        population = Population([(yield from self._keys(later))], [later.fields])
        rows = yield from population.rows_of((yield from self._keys(own)))
        for part, _ in own.slabs():  # another id of another tile could have the same key
            rows[part][later_ids[rows[part]] != ids[part]] = NO_ROW
            yield
        fields = []
        for number in range(len(own.fields)):
            fields.append((yield from population.take(number, rows)))
        return [*fields, rows != NO_ROW]

    def _keys(self, found: Found) -> Generator[None, None, Array]:
        ids = found.fields[self._ids]
        keys = np.empty(len(ids), np.uint64)
        for part, tiles in found.slabs():
            keys[part] = ids[part] + tiles.astype(np.uint64) * TILE_STRIDE
            yield
        return keys
