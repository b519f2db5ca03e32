"""Cuts whole arrays, where they lie in a ring, into the columns of a block.

Each block is cut as it is sent, so a sample that is dropped first is never cut, and the feeder holds no
second copy of a step. The work is a few calls for each field, however many samples there are.
Large samples go to slabs.py instead.
"""

import math
from collections.abc import Callable, Generator, Iterator, Sequence
from itertools import accumulate, islice, pairwise

import numpy as np

from headrace.core.columns import LENGTH, Array, Bytes, Indices, as_raw
from headrace.core.extents import aligned
from headrace.core.native.tiles import TileAxis, TileReader
from headrace.core.samples import Permutation
from headrace.feeder.matching import NO_ROW, Population
from headrace.feeder.particles import SpeciesBins
from headrace.feeder.slabs import Reach, cut_out, interleave
from headrace.feeder.weights import WeightedOrder
from headrace.ring.declaration import MAX_NUMBER, PARTICLE_INDEX, Cut, Recipe

LARGE_BYTES = 1 << 20  # of one field of one sample
LONG_AXIS = 1 << 13  # of a tile: indexing may take a call for each cell along it
TARGETS_AT_ONCE = 16  # between two yields, even if they are small

# Returns one field's column: one piece for a block of small samples, or a piece for each large sample.
# The first axis of a piece counts samples, or the rows of bunches.
Pieces = Generator[None, None, list[Array]]


class Arrays:
    """One whole put's data. Raises ValueError if it does not fit the recipe and the number of samples."""

    def __init__(self, recipe: Recipe, samples: int, data: Bytes) -> None:
        axes = recipe.cut.axes
        count = 2 * axes + sum(1 + axes + len(field.shape) for field in recipe.fields)
        count += sum(3 + len(field.shape) for field in recipe.particles)
        words = iter(np.frombuffer(data, "<i8", count).tolist())
        self.sizes, self.origin = tuple(islice(words, axes)), tuple(islice(words, axes))
        self.grid: tuple[int, ...]
        if recipe.cut.domain:  # its samples are counted by whoever knows the step
            self.grid, samples = (int(all(recipe.cut.box_sizes(self.origin, self.sizes))),), 1
        else:
            self.grid = recipe.cut.grid(self.sizes)
        if min(self.grid) < 1 or math.prod(self.grid) != samples or max(map(abs, self.origin)) > MAX_NUMBER:
            raise ValueError("its sizes or its origin make no sense")
        self.fields: list[tuple[Array, Bytes]] = []  # each array, and the data from its first byte on
        self.ids: Array | None = None  # if targets are matched by them
        for field in recipe.fields:
            shape = (*self.sizes, *field.shape)
            at, *strides = islice(words, 1 + len(shape))
            last = at + sum((size - 1) * stride for size, stride in zip(shape, strides, strict=True))
            if not field.item_bytes:
                self.fields.append((np.empty((*self.sizes, 0), np.uint8), data))
            elif min(at, *strides) < 0 or last + field.dtype.itemsize > len(data):
                raise ValueError("an array leaves its chunk")
            else:
                self.fields.append((as_raw(np.ndarray(shape, field.dtype, data, at, strides)), data[at:]))
            if field.name == recipe.cut.id_field:
                self.ids = self.fields[-1][0]
                if self.ids.nbytes > len(data):  # matching takes memory for each
                    raise ValueError("it claims more ids than it has room for")
        self.species = _read_species(recipe, self, words, data) if recipe.particles else []
        self.particle_bytes = sum(field.nbytes for each in self.species for field in each.fields)
        ends = list(accumulate((scalar.item_bytes for scalar in recipe.scalars), initial=8 * count))
        if ends[-1] > len(data):
            raise ValueError("a scalar leaves its chunk")
        self.scalars = [data[start:end] for start, end in pairwise(ends)]

    def move_to(self, copy: "Arrays") -> None:
        """Whoever keeps a view of `fields` must look whether that is still the same list."""
        self.fields, self.ids, self.scalars = copy.fields, copy.ids, copy.scalars
        for species, its_copy in zip(self.species, copy.species, strict=True):
            species.move_to(its_copy)


def _read_species(recipe: Recipe, box: Arrays, words: Iterator[int], data: Bytes) -> list[SpeciesBins]:
    cut, rows, orders, species = recipe.cut, {}, {}, []
    for field in recipe.particles:
        count, at, *strides = islice(words, 3 + len(field.shape))
        if min(count, at, *strides) < 0 or count * field.item_bytes > len(data) - at:
            raise ValueError("its particles leave their chunk")
        rows[field.name] = np.ndarray((count, *field.shape), field.dtype, data, at, strides)
        if field.name in cut.particles:
            orders[field.name] = np.frombuffer(
                data, PARTICLE_INDEX, count, count and at + aligned(count * field.item_bytes)
            )
    inner = [size - 2 * ghosts for size, ghosts in zip(box.sizes, cut.ghosts, strict=True)]
    for number, name in enumerate(cut.particles):
        fields = [as_raw(rows[field.name]) for field in recipe.fields_of(number)]
        if any(len(field) != len(rows[name]) for field in fields):
            raise ValueError("a species' fields differ in length")
        species.append(SpeciesBins(cut, name, rows[name], fields, orders[name], box.origin, inner))
    return species


class Cutter:
    """Stands in for a chunk's `Columns`."""

    def __init__(
        self,
        cut: Cut,
        permutation: Permutation | WeightedOrder,
        own: Arrays,
        targets: Sequence[Arrays],
        populations: Sequence[Population],
        on_unmatched: Callable[[int, int], None] = lambda *_: None,
    ) -> None:
        """If rows are matched by id, each target has a population for its rows, and gives only scalars.

        `on_unmatched` is told how many of the put's rows lack a target, and out of how many.
        """
        self._cut, self._permutation, self._own, self._targets = cut, permutation, own, targets
        self._populations, self._on_unmatched = populations, on_unmatched
        self._later_rows: list[Array] = []  # for each target that is matched by id
        leading = cut.padded_tile or (cut.bunch or 1,)
        shapes = [((*leading, *array.shape[cut.axes :]), array.itemsize) for array, _ in own.fields]
        self._by_slabs = any(
            math.prod(shape) * itemsize * (cut.targets or 1) > LARGE_BYTES
            or (cut.tile and max(shape) > LONG_AXIS)
            for shape, itemsize in shapes
        )
        self._readers: dict[int, TileReader] = {}  # by the array's id
        self._grid = np.array(own.grid)
        self._apart = np.array([math.prod(own.grid[axis + 1 :]) for axis in range(len(own.grid))])
        self._lengths = np.array(cut.tile or leading)
        # The last tile ends at the edge, whereas the last bunch is short.
        self._last = own.sizes - 2 * np.array(cut.ghosts) - self._lengths if cut.tile else np.array(own.sizes)

    def cut(self, lo: int, hi: int) -> Generator[None, None, list[Bytes]]:
        """Returns the columns for priorities lo..hi-1. Yields now and then if they are large."""
        cut, own, indices = self._cut, self._own, self._permutation.indices(lo, hi)
        corners, columns = self._corners(indices), []
        if cut.bunch:
            ragged = len(own.fields) * (2 if self._targets else 1) + (1 if cut.id_field else 0)
            columns += [np.minimum(cut.bunch, own.sizes[0] - corners[:, 0]).astype(LENGTH)] * ragged
        for field in own.fields:
            columns += yield from self._by_place(indices, corners, *field)
        rows = (yield from self._matched_rows(indices)) if cut.id_field else []
        for number in range(len(own.fields) if self._targets else 0):
            by_target: list[list[Array]] = []
            for later, target in enumerate(self._targets):
                if rows:
                    by_target.append((yield from _by_rows(self._populations[later], number, rows[later])))
                else:
                    by_target.append((yield from self._by_place(indices, corners, *target.fields[number])))
                if not (later + 1) % TARGETS_AT_ONCE:
                    yield
            columns += yield from _by_sample(by_target)
        columns += yield from _by_sample([[piece != NO_ROW for piece in pieces] for pieces in rows])
        columns += [np.tile(scalar, hi - lo) for scalar in own.scalars]
        for of_each_target in zip(*(target.scalars for target in self._targets), strict=True):
            columns.append(np.tile(np.concatenate(of_each_target), hi - lo))
        columns.append(corners + own.origin)
        return [np.ascontiguousarray(column).reshape(-1).view(np.uint8) for column in columns]

    def _by_place(self, indices: Indices, corners: Indices, array: Array, data: Bytes) -> Pieces:
        """These samples, out of one field of any step."""
        cut = self._cut
        if not array.size:
            return []
        if not self._by_slabs:
            if cut.tile or (cut.bunch and indices.max() < len(array) // cut.bunch):
                tiles = self._reader(array, data).take(corners)
                return [tiles if cut.tile else tiles.reshape(-1, *array.shape[1:])]
            return [_bunches(array, cut.bunch, indices) if cut.bunch else array[indices]]
        pieces = []
        for corner in corners.tolist():
            piece = yield from self._slab(array, corner)
            pieces.append(piece[None] if cut.tile else piece)
        return pieces

    def _reader(self, array: Array, data: Bytes) -> TileReader:
        if id(array) not in self._readers:
            cut = self._cut
            places = cut.order(array.ndim) if cut.tile else range(array.ndim)
            axes = _tile_axes(cut) if cut.tile else [TileAxis(cut.bunch)]
            self._readers[id(array)] = TileReader(array, data, axes, places)
        return self._readers[id(array)]

    def _slab(self, array: Array, corner: tuple[int, ...]) -> Generator[None, None, Array]:
        """One large sample, with its axes in the order in which the user put them."""
        cut, reaches = self._cut, self._reaches(corner)
        if not cut.along:
            return cut_out(array, reaches)
        reaches += [Reach(range(size)) for size in array.shape[cut.axes :]]
        return cut_out(array.transpose(cut.as_put(range(array.ndim))), cut.as_put(reaches))

    def _matched_rows(self, indices: Indices) -> Generator[None, None, list[list[Array]]]:
        """For each target, the rows of these samples' particles in it. The first block pays for all."""
        own, bunch = self._own, self._cut.bunch or 1
        for population in self._populations[len(self._later_rows) :]:
            assert own.ids is not None
            self._later_rows.append(found := (yield from population.rows_of(own.ids)))
            if unmatched := int(np.count_nonzero(found == NO_ROW)):
                self._on_unmatched(unmatched, len(found))
        if self._by_slabs:
            return [[rows[at : at + bunch] for at in (indices * bunch).tolist()] for rows in self._later_rows]
        return [[_bunches(rows, bunch, indices)] for rows in self._later_rows]

    def _corners(self, indices: Indices) -> Indices:
        """A row for each sample: where it starts along each axis. Halo and ghosts are not counted."""
        places = indices[:, None] // self._apart % self._grid
        corners: Indices = np.minimum(places * self._lengths, self._last)
        return corners

    def _reaches(self, corner: tuple[int, ...]) -> list[Reach]:
        cut, sizes = self._cut, self._own.sizes
        if not cut.tile:
            return [Reach(range(corner[0], min(sizes[0], corner[0] + (cut.bunch or 1))))]
        return [
            Reach(
                range(at + ghosts - halo, at + ghosts + tile + halo),
                range(ghosts, size - ghosts) if periodic else None,
            )
            for at, size, tile, halo, ghosts, periodic in zip(
                corner, sizes, cut.tile, cut.halo, cut.ghosts, cut.periodic, strict=True
            )
        ]


def _by_rows(population: Population, field: int, rows: list[Array]) -> Pieces:
    pieces = []
    for its_rows in rows:
        pieces.append((yield from population.take(field, its_rows)))
    return pieces


def _by_sample(by_target: list[list[Array]]) -> Pieces:
    """From a column for each target, one column in which each sample or row has its targets together."""
    pieces = []
    for of_each_target in zip(*by_target, strict=True):
        pieces += yield from interleave(of_each_target)
    return pieces


def _tile_axes(cut: Cut) -> list[TileAxis]:
    return [
        TileAxis(tile + 2 * halo, ghosts - halo, ghosts if periodic else -1)
        for tile, halo, ghosts, periodic in zip(cut.tile, cut.halo, cut.ghosts, cut.periodic, strict=True)
    ]


def _bunches(array: Array, bunch: int, indices: Indices) -> Array:
    full = len(array) // bunch
    bunches = array[: full * bunch].reshape(full, bunch, *array.shape[1:])
    rows = bunches[indices[indices < full]].reshape((indices < full).sum() * bunch, *array.shape[1:])
    if indices.max() < full:
        return rows
    short_at = bunch * int(indices.argmax())
    return np.concatenate([rows[:short_at], array[full * bunch :], rows[short_at:]])
