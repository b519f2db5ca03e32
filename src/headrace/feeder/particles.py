"""The particles inside a tile: sorts a box's by tile, once, and adds them to the columns of a block.

Along each axis the tiles' edges divide the box into *bins*. A tile is one bin along each axis, or two where
the last tile was moved back over its neighbour. With `match`, a tile here includes its halo, and has more.
The sort counts, so it can go a slab at a time: these are generators, as those in slabs.py are.
journal/particles-in-tiles.md has the measurements.

The sort's index lies in the ring, in room that the rank left for it, so it is within the node's memory. Runs
that share the ring each sort for themselves, and write the same numbers there.
"""

import math
from collections.abc import Callable, Generator, Iterator, Sequence
from itertools import product
from typing import NamedTuple, Protocol

import numpy as np

from headrace.core.columns import LENGTH, Array, Bytes, Indices, as_raw
from headrace.feeder.slabs import CACHE_LINE_BYTES, SLAB_BYTES, interleave
from headrace.feeder.tile_targets import Found, TileMatcher
from headrace.ring.declaration import Cut, Recipe

ROW_BITS = 14
ROWS_AT_ONCE = 1 << ROW_BITS  # so few that the sort's temporary arrays stay in the cache
ROWS_A_TURN = 1 << 18  # between two yields
SOURCES_AT_ONCE = 64
MOST_HALO_FACTOR = 8  # of the bytes that are gathered for a block, over its own


class StrayParticle(Exception):
    """A particle's cell is not in its box. The message is for the user."""


class TileRows(NamedTuple):
    """One species' particles in some of a block's tiles, tile after tile."""

    counts: Indices  # for each of the block's tiles
    fields: list[Array]
    rows: Array | None = None  # of those, unless they have nothing else

    def read(self, lo: int, hi: int) -> list[Array]:
        rows = self.rows
        return [field[lo:hi] if rows is None else gathered(field, rows[lo:hi]) for field in self.fields]


class SpeciesBins:
    """One species of one box. Every sample and window that needs the box shares it."""

    def __init__(
        self,
        cut: Cut,
        name: str,
        cells: Array,
        fields: list[Array],
        order: Array,
        origin: Sequence[int],
        sizes: Sequence[int],
    ) -> None:
        """`name` is that of `cells`, and `order` is room for the index. `sizes` leave ghosts out."""
        self._order = order
        self._cut, self._name, self.fields = cut, name, fields
        self._cells = cells[:, ::-1] if cut.cells_reversed else cells
        self._origin, self._sizes = origin, sizes
        self._halo = cut.halo if cut.match else (0,) * cut.axes
        self._edges: list[Indices] = []  # of the bins, by axis. They count from the box's origin.
        self._stray = ""
        self._sorting = self._sort()

    def move_to(self, copy: "SpeciesBins") -> None:
        """The copy has the index as far as it is sorted. Rows that were taken share the list of fields."""
        self._order, self._cells, self.fields[:] = copy._order, copy._cells, copy.fields

    def rows_in(self, corners: Indices) -> Generator[None, None, tuple[Indices, Array]]:
        """How many particles each tile has in this box, and their rows. Raises StrayParticle."""
        within = corners - self._origin
        has_only_halos = not ((within < self._sizes) & (-within < self._cut.tile)).all(1).any()
        if has_only_halos and not any(self._halo):
            return np.zeros(len(corners), np.int64), np.zeros(0, np.int64)
        for _ in self._sorting:  # `yield from` would close it for all, if this block is dropped
            yield
        if self._stray:
            raise StrayParticle(self._stray)
        shape, firsts, widths = [len(edges) - 1 for edges in self._edges], [], []
        for axis, (tile, halo) in enumerate(zip(self._cut.tile, self._halo, strict=True)):
            first, stop = (self._bins_before(axis, within[:, axis] + at) for at in (-halo, tile + halo))
            firsts.append(first)
            widths.append(np.minimum(stop - first, shape[axis]))
        offsets = np.array([*product(*(range(max(1, each.max())) for each in widths))]).T
        bins = np.ravel_multi_index(
            [a[:, None] + b for a, b in zip(firsts, offsets, strict=True)], shape, "wrap"
        )
        is_in = np.all([b < width[:, None] for width, b in zip(widths, offsets, strict=True)], axis=0)
        starts = self._starts[bins]
        lengths = (self._starts[bins + 1] - starts) * is_in
        rows, at = np.empty(lengths.sum(), self._order.dtype), 0
        for part in _runs(starts.ravel(), lengths.ravel(), ROWS_A_TURN):
            rows[at : at + len(part)] = self._order[part].clip(
                0, len(self._order) - 1
            )  # the rank could write there
            if (at := at + len(part)) < len(rows):
                yield
        return lengths.sum(1), rows

    def _wraps(self, axis: int) -> bool:
        return self._cut.periodic[axis] and self._halo[axis] > 0

    def _bins_before(self, axis: int, cells: Indices) -> Indices:
        """These count from the box's origin. Round a periodic axis, the box comes again in each turn."""
        edges = self._edges[axis]
        turns, within = np.divmod(cells, self._cut.domain[axis]) if self._wraps(axis) else (0, cells)
        before: Indices = turns * (len(edges) - 1) + edges.searchsorted(within.clip(0, edges[-1]))
        return before

    def _edges_along(self, axis: int) -> Indices:
        cut, size, halo = self._cut, self._sizes[axis], self._halo[axis]
        origin, whole = (self._origin[axis], cut.domain[axis]) if cut.domain else (0, size)
        tile, edges = cut.tile[axis], [np.array((0, size))]
        for turn, side in product((-whole, 0, whole) if self._wraps(axis) else (0,), (-halo, tile + halo)):
            first = origin - turn - side  # the corner of a tile that has this side at the box's origin
            corners = np.arange(max(0, first + -first % tile), min(whole - tile, first + size), tile)
            edges.append(np.append(corners, whole - tile) - first)
        return np.unique(np.concatenate(edges).clip(0, size))

    def _sort(self) -> Iterator[None]:
        count, self._edges = len(self._cells), [self._edges_along(axis) for axis in range(self._cut.axes)]
        bins = math.prod(len(edges) - 1 for edges in self._edges)
        # What each cell along an axis adds to a particle's bin.
        by_cell, apart, wide = [], bins, np.int32 if bins << ROW_BITS <= 1 << 31 else np.int64
        for edges in self._edges:
            apart //= len(edges) - 1
            by_cell.append(np.repeat(np.arange(len(edges) - 1, dtype=wide) * apart, np.diff(edges)))
        counts = np.zeros(bins + 1, np.int64)
        for at in range(0, count, ROWS_AT_ONCE):
            if (key := self._keys(at, by_cell)) is None:
                return
            np.add.at(counts[1:], key, 1)
            if at and not at % ROWS_A_TURN:
                yield
        self._starts = counts.cumsum()
        ends = self._starts[:-1].copy()
        all_places: Indices = np.arange(min(count, ROWS_AT_ONCE), dtype=wide)
        for at in range(0, count, ROWS_AT_ONCE):
            if (key := self._keys(at, by_cell)) is None:
                return
            places = all_places[: len(key)]
            both = np.sort(key << ROW_BITS | places)  # far quicker than a stable argsort
            key = both >> ROW_BITS
            firsts = np.append(0, 1 + np.flatnonzero(key[1:] != key[:-1]))
            present, lengths = key[firsts], np.diff(firsts, append=len(key))
            self._order.put(
                places + np.repeat(ends[present] - firsts, lengths), (both & ROWS_AT_ONCE - 1) + at, "clip"
            )
            ends[present] += lengths
            if at and not at % ROWS_A_TURN:
                yield

    def _keys(self, at: int, by_cell: list[Array]) -> Array | None:
        """The bins of the particles from that row on. None if one is a stray."""
        cells = self._cells[at : at + ROWS_AT_ONCE]
        key = np.zeros(len(cells), by_cell[0].dtype)
        for axis, table in enumerate(by_cell):
            within = np.subtract(cells[:, axis], self._origin[axis], dtype=np.int64, casting="unsafe")
            if (unsigned := within.view(np.uint64)).max() >= len(table):
                self._stray = self._describe(at + int(np.argmax(unsigned >= len(table))))
                return None
            key += table.take(within, mode="wrap")
        return key

    def _describe(self, row: int) -> str:
        order = -1 if self._cut.cells_reversed else 1
        cell, origin, sizes = (
            tuple(x[::order]) for x in (self._cells[row].tolist(), self._origin, self._sizes)
        )
        return (
            f"`{self._name}` has the cell {cell}, which is not in its box of {sizes} cells at {origin}: "
            "count cells as `origin` does, and put each particle with the box that has its cell."
        )


class ParticleSource(Protocol):
    """One box's particles of one species, on this node or borrowed."""

    def take(self, corners: Indices, first: int) -> Generator[None, None, TileRows]:
        """The tiles at these corners have the put's priorities from `first`."""


class LocalRows(NamedTuple):
    bins: SpeciesBins

    def take(self, corners: Indices, first: int) -> Generator[None, None, TileRows]:
        counts, rows = yield from self.bins.rows_in(corners)
        return TileRows(counts, self.bins.fields, rows)


class BorrowedRows(NamedTuple):
    """A page of a lender's answer."""

    priorities: Indices  # of the tiles that have particles in it, ascending
    starts: Indices  # of their rows, and the last one's end
    fields: list[Array]

    def take(self, corners: Indices, first: int) -> Generator[None, None, TileRows]:
        yield from ()
        lo, hi = self.priorities.searchsorted((first, first + len(corners))).tolist()
        counts = np.zeros(len(corners), np.int64)
        counts[self.priorities[lo:hi] - first] = np.diff(self.starts[lo : hi + 1])
        return TileRows(counts, [field[self.starts[lo] : self.starts[hi]] for field in self.fields])


def no_rows(recipe: Recipe, species: int) -> ParticleSource:
    fields = [as_raw(np.empty((0, *field.shape), field.dtype)) for field in recipe.fields_of(species)]
    return BorrowedRows(np.zeros(0, np.int64), np.zeros(1, np.int64), fields)


class MeshCutter(Protocol):
    def cut(self, lo: int, hi: int) -> Generator[None, None, list[Bytes]]:
        """The last column has the tiles' positions."""


class ParticleColumns(NamedTuple):
    lengths: list[Array]  # of each ragged field
    values: list[Array]


class ParticleCutter:
    """Stands in for a mesh's cutter, and adds the particles."""

    def __init__(
        self,
        recipe: Recipe,
        mesh: MeshCutter,
        sources: list[list[list[ParticleSource]]],
        on_unmatched: Callable[[int, int], None] = lambda *_: None,
    ) -> None:
        """`sources` is by step, and then by species. Each has at least one.

        `on_unmatched` is told how many of a block's particles lack a target, and out of how many.
        """
        self._cut, self._mesh, self._sources, self._on_unmatched = recipe.cut, mesh, sources, on_unmatched
        self._matchers = [TileMatcher(recipe, species) for species in range(len(recipe.cut.tile_ids))]
        # With `match`, each row of the first step gets one for every target, found or not.
        self._with_targets = sum(map(len, sources[0])) if self._matchers else 0  # of `_flat`
        self._flat = [source for of_step in sources for of_species in of_step for source in of_species]
        self._counts_bytes = 8 * len(recipe.particles) * len(sources)  # for each sample, at most
        self._ready: tuple[tuple[int, int], list[Bytes], list[TileRows]] | None = None  # by `fitting`

    def fitting(self, lo: int, hi: int, most_bytes: int) -> Generator[None, None, int]:
        """How many of these priorities make a block. Tiles differ a lot, and gathering twice is slow."""
        if self._matchers:  # the halos' particles are gathered, but not sent
            most_bytes *= min(MOST_HALO_FACTOR, math.prod(self._cut.padded_tile) // math.prod(self._cut.tile))
        while True:
            columns = yield from self._mesh.cut(lo, hi)
            corners, found = columns[-1].view(np.int64).reshape(hi - lo, -1), []
            sizes = np.full(hi - lo, sum(map(len, columns)) // (hi - lo) + self._counts_bytes)
            for number, source in enumerate(self._flat, 1):
                found.append(part := (yield from source.take(corners, lo)))
                copies = len(self._sources) if number <= self._with_targets else 1
                sizes += part.counts * copies * sum(field[:1].nbytes for field in part.fields)
                if not number % SOURCES_AT_ONCE:
                    yield
            if (count := max(1, int(sizes.cumsum().searchsorted(most_bytes, "right")))) == hi - lo:
                self._ready = (lo, hi), columns, found
                return count
            hi = lo + count

    def cut(self, lo: int, hi: int) -> Generator[None, None, list[Bytes]]:
        if not self._ready or self._ready[0] != (lo, hi):
            yield from self.fitting(lo, hi, 1 << 62)
        assert self._ready
        (_, columns, taken), self._ready = self._ready, None
        found = dict(zip(map(id, self._flat), taken, strict=True))
        corners = columns[-1].view(np.int64).reshape(hi - lo, -1)
        lengths, values = (
            yield from self._by_id(found, corners) if self._matchers else self._by_place(found, hi - lo)
        )
        return [
            np.ascontiguousarray(each).reshape(-1).view(np.uint8) for each in (*lengths, *columns, *values)
        ]

    def _by_id(self, found: dict[int, TileRows], corners: Indices) -> Generator[None, None, ParticleColumns]:
        own, later = ParticleColumns([], []), ParticleColumns([], [])
        for matcher, *by_step in zip(self._matchers, *self._sources, strict=True):
            first, by_target = None, []
            for sources in by_step:
                parts = [found[id(source)] for source in sources]
                near = Found(np.sum([part.counts for part in parts], 0), (yield from _by_tile(parts)))
                if first is None:
                    first = yield from matcher.without_halos(near, corners)
                else:
                    by_target.append((yield from matcher.targets(first, near)))
            assert first is not None
            lengths = first.counts.astype(LENGTH)
            own.lengths.extend([lengths] * len(first.fields))
            own.values.extend(first.fields)
            for of_each_target in zip(*by_target, strict=True):
                later.lengths.append(lengths)
                later.values.extend((yield from interleave(of_each_target)))
            if not (mask := by_target[-1][-1]).all():
                self._on_unmatched(int(np.count_nonzero(~mask)), len(mask))
        return ParticleColumns(own.lengths + later.lengths, own.values + later.values)

    def _by_place(self, found: dict[int, TileRows], tiles: int) -> Generator[None, None, ParticleColumns]:
        lengths: list[Array] = []
        values: list[Array] = []
        for states in (self._sources[:1], self._sources[1:]):
            for of_species in zip(*states, strict=True):
                parts, by_state = [], np.zeros((tiles, len(states)), np.int64)
                for state, sources in enumerate(of_species):
                    for source in sources:
                        parts.append(found[id(source)])
                        by_state[:, state] += parts[-1].counts
                fields = yield from _by_tile(parts)
                lengths += [by_state.sum(1).astype(LENGTH)] * len(fields)
                values += fields
                if self._cut.targets and states[0] is not self._sources[0]:
                    values.append(by_state)
        return ParticleColumns(lengths, values)


def _by_tile(parts: list[TileRows]) -> Generator[None, None, list[Array]]:
    """Each tile's particles together, in the order of the parts."""
    filled = [part for part in parts if part.counts.any()] or parts[:1]
    if len(filled) == 1 and (count := filled[0].counts.sum()) <= rows_in_a_slab(filled[0].fields):
        return filled[0].read(0, count)
    counts = np.stack([part.counts for part in filled], axis=1)
    starts = counts.cumsum().reshape(counts.shape) - counts
    joined = [np.empty((counts.sum(), *field.shape[1:]), field.dtype) for field in filled[0].fields]
    each, work = rows_in_a_slab(joined), 0
    for number, part in enumerate(filled):
        at = 0
        for places in _runs(starts[:, number], part.counts, each):
            for out, field in zip(joined, part.read(at, at + len(places)), strict=True):
                _as_items(out)[places] = _as_items(field)
            at, work = at + len(places), work + len(places)
            if work >= each:
                work = 0
                yield
    return joined


def _runs(starts: Indices, lengths: Indices, each: int) -> Iterator[Indices]:
    """The numbers in these runs, one run after another, so many at a time."""
    ends = lengths.cumsum()
    for lo in range(0, ends[-1], each):
        hi = min(ends[-1], lo + each)
        runs = slice(ends.searchsorted(lo, "right"), ends.searchsorted(hi) + 1)
        begins = ends[runs] - lengths[runs]
        yield np.repeat(starts[runs] - begins, ends[runs].clip(lo, hi) - begins.clip(lo, hi)) + np.arange(
            lo, hi
        )


def _as_items(rows: Array) -> Array:
    """A contiguous array with each row as one item, which NumPy moves far more quickly."""
    return rows.reshape(len(rows), -1).view(np.uint8).view(f"V{rows[:1].nbytes}")[:, 0]


def gathered(field: Array, rows: Array) -> Array:
    """`take` would first copy an array that is not contiguous."""
    taken: Array = field.take(rows, 0) if field.flags.c_contiguous else np.ascontiguousarray(field[rows])
    return taken


def rows_in_a_slab(fields: list[Array]) -> int:
    return max(1, 4 * SLAB_BYTES // sum(max(CACHE_LINE_BYTES, field[:1].nbytes) for field in fields))
