"""Copies whole arrays into the ring, in their memory's order, for a kind that the feeder cuts into samples.

Part of a mesh would be a part of space, so a copy that cannot be finished is given up altogether.
docs/ring.md has the layout: a head of sizes, origin, strides and scalars, and then the values.
"""

import math
import operator
import struct
from collections.abc import Mapping
from functools import lru_cache
from typing import Any

import numpy as np

from headrace.core.columns import Array, Bytes, Ragged, as_raw
from headrace.core.extents import aligned
from headrace.core.samples import MAX_COUNT
from headrace.producer.gather import Late, as_array, is_list, pieces, plain_copy, scalars_in, schema_of
from headrace.ring.anchors import owned
from headrace.ring.declaration import MAX_SHARED_BYTES, PARTICLE_INDEX, Cut, checked_origin, checked_part

TOO_MUCH_SHARED = f"Keep the `shared` arrays within {MAX_SHARED_BYTES} bytes: each sample gets a copy."
_Listed = tuple[str, np.dtype[Any], tuple[int, ...] | None]  # a field, as its schema has it


class Whole:
    """The arrays of one put. Raises TypeError or ValueError if they are wrong."""

    def __init__(self, cut: Cut, origin: tuple[int, ...], values: Mapping[str, Any]) -> None:
        self.cut = cut
        self.origin, values = split_origin(cut, origin, values)
        rows: dict[str, Array] = {}
        shared: dict[str, Array] = {}
        if cut.shared or cut.particles:
            shared, values = _split_shared(cut, values)
            rows, values = _split_particles(cut, values)
        scalars = scalars_in(values)
        arrays = {
            name: _whole_array(name, values[name], cut) for name in sorted(values) if name not in scalars
        }
        self._shapes = {name: array.shape for name, array in arrays.items()}
        shapes = {name: array.shape[: cut.axes] for name, array in arrays.items()}
        sizes = self.sizes = next(iter(shapes.values()))
        if any(shape != sizes for shape in shapes.values()):
            raise ValueError(f"Give every field the same size along the axes that are cut, not {shapes}.")
        cells = [(name, array.dtype, array.shape[cut.axes :]) for name, array in arrays.items()]
        once: list[_Listed] = [(name, one.dtype, None) for name, one in scalars.items()]
        if shared:
            once = sorted(once + [(name, one.dtype, one.shape) for name, one in shared.items()])
            scalars = dict(sorted((scalars | shared).items()))
        if rows:
            cells += [(name, array.dtype, array.shape[1:]) for name, array in rows.items()]
        self.schema = _checked_schema(cut, *cells, *once)
        self.count = 0 if cut.domain else _count_samples(cut, sizes)  # see `place_box`
        self.nbytes = sum(array.nbytes for array in arrays.values())
        self.particle_bytes = sum(array.nbytes for array in rows.values()) if rows else 0
        self.classes: Bytes | None = None  # see `weigh`

        self._head = [*sizes, *self.origin]
        self._scalars = b"".join(scalar.tobytes() for scalar in scalars.values())
        words = len(self._head) + sum(1 + array.ndim for array in arrays.values())
        if rows:
            if self.particle_bytes and not all(n > 2 * g for n, g in zip(sizes, cut.ghosts, strict=True)):
                raise ValueError("Put particles only with a box that has cells: this one is empty.")
            self.nbytes += self.particle_bytes
            words += sum(2 + array.ndim for array in rows.values())
            arrays |= rows
        self.room_bytes = aligned(8 * words + len(self._scalars))
        self._sources: list[tuple[int, Array]] = []
        for name, array in arrays.items():
            if name in rows:
                self._head.append(len(array))
            slowest_first = sorted(range(array.ndim), key=lambda axis: -abs(array.strides[axis]))
            strides, stride = [0] * array.ndim, array.itemsize
            for axis in reversed(slowest_first):
                strides[axis], stride = stride, stride * array.shape[axis]
            self._head += [self.room_bytes, *strides]
            if array.nbytes:
                self._sources.append((self.room_bytes, as_raw(array).transpose(slowest_first)))
            self.room_bytes += aligned(array.nbytes)
            if name in cut.particles:
                self.room_bytes += aligned(PARTICLE_INDEX.itemsize * len(array))

    def weigh(self, classes: Bytes) -> None:
        """Once its samples are counted. Their classes end its chunk."""
        self.classes = classes
        self._sources.append((self.room_bytes, as_raw(classes)))
        self.room_bytes += aligned(len(classes))

    @property
    def placing(self) -> bytes:
        """The beginning of its head: the sizes and the origin."""
        return struct.pack(f"<{2 * self.cut.axes}q", *self._head[: 2 * self.cut.axes])

    def check_axes(self) -> None:
        """Raises ValueError if the user did not say which axes to tile, and the first look like channels.

        They do if the last axes could be tiled as well, and each array is shorter along its first axis than
        along its last. An array with no components leaves no doubt, nor does a tile that is one cell thick.
        """
        tile, shapes = self.cut.tile, list(self._shapes.values())
        if not tile or tile[0] == 1 or self.cut.along or self.cut.domain:
            return
        if any(len(s) == len(tile) or s[0] >= s[-1] for s in shapes):
            return
        last, *others = (shape[-len(tile) :] for shape in shapes)
        if self.count and all(other == last for other in others) and all(map(operator.ge, last, tile)):
            raise ValueError(
                f"Declare which axes of {shapes[0]} to tile: `axes={tuple(range(-len(tile), 0))}` if its "
                f"channels come first, as they seem to, or else `axes={tuple(range(len(tile)))}`."
            )

    def copy(self, out: Bytes, late: Late) -> float:
        """Into `room_bytes`. Returns the share that there was time for."""
        head = struct.pack(f"<{len(self._head)}q", *self._head) + self._scalars
        out.data[: len(head)] = head
        copied = 0
        for at, array in self._sources:
            for source, target in pieces(array, np.ndarray(array.shape, array.dtype, out, at)):
                if late():
                    return copied / sum(array.nbytes for _, array in self._sources)
                plain_copy(source, target)
                copied += source.nbytes
        return 1.0


@lru_cache(maxsize=256)
def _checked_schema(cut: Cut, *fields: _Listed) -> bytes:
    """Each field has the shape of one cell, or None if it is a scalar."""
    cells = {name: (dtype, shape) for name, dtype, shape in fields if shape is not None}
    once = [name for name, _, shape in fields if shape is None or name in cut.shared]
    rows = {
        name: cell for name, cell in cells.items() if name not in once and cut.species_of(name) is not None
    }
    cut.check({name: cell for name, cell in cells.items() if name not in once and name not in rows}, once)
    cut.check_particles(rows)
    return schema_of(*[(*field, field[0] in rows) for field in fields])


@lru_cache(maxsize=256)
def _count_samples(cut: Cut, sizes: tuple[int, ...]) -> int:
    return math.prod(cut.grid(sizes))


def place_box(
    cut: Cut,
    origin: tuple[int, ...],
    sizes: tuple[int, ...],
    nbytes: int,
    particle_bytes: int,
    rank: int,
    step: int,
) -> tuple[int, int]:
    """For a kind with a domain: the samples that these arrays own, and their bytes without ghosts."""
    try:
        inner, cells, with_ghosts = _placed(cut, origin, sizes)
    except ValueError as error:
        raise ValueError(f"Rank {rank}, step {step}: {error}") from None
    return (
        (
            math.prod(map(len, owned(cut, origin, inner, step))),
            (nbytes - particle_bytes) * cells // with_ghosts + particle_bytes,
        )
        if cells
        else (0, 0)
    )


@lru_cache(maxsize=1024)
def _placed(cut: Cut, origin: tuple[int, ...], sizes: tuple[int, ...]) -> tuple[list[int], int, int]:
    """The box's sizes and its cells, and the cells with its ghosts."""
    inner = cut.box_sizes(origin, sizes)
    return inner, math.prod(inner), math.prod(sizes)


def split_origin(
    cut: Cut, declared: tuple[int, ...], values: Mapping[str, Any]
) -> tuple[tuple[int, ...], Mapping[str, Any]]:
    """A put's origin, and its fields. An array that could be cut is a field, even one named `origin`."""
    if (given := values.get("origin")) is None or getattr(given, "ndim", 0) >= cut.axes:
        return declared, values
    fields = dict(values)
    del fields["origin"]
    return checked_origin(cut, given), fields


def split_part(values: Mapping[str, Any]) -> tuple[int | None, Mapping[str, Any]]:
    """A paired put's `part`, and its fields. An array is a field, even one of that name."""
    if "part" not in values or getattr(values["part"], "ndim", 0) > 0:
        return None, values
    fields = dict(values)
    given = fields.pop("part")
    return None if given is None else checked_part(given), fields


def _split_shared(cut: Cut, values: Mapping[str, Any]) -> tuple[dict[str, Array], Mapping[str, Any]]:
    fields, shared = dict(values), {}
    for name in cut.shared:
        if name not in fields:
            raise ValueError(f"Put `{name}` too, since `shared` names it.")
        if is_list(value := fields.pop(name)) and len(value) > MAX_SHARED_BYTES:
            raise ValueError(TOO_MUCH_SHARED)
        shared[name] = as_array(name, value, least_axes=0)
    if sum(array.nbytes for array in shared.values()) > MAX_SHARED_BYTES:
        raise ValueError(TOO_MUCH_SHARED)
    return shared, fields


def _split_particles(cut: Cut, values: Mapping[str, Any]) -> tuple[dict[str, Array], Mapping[str, Any]]:
    """The species' fields, by name, and the others."""
    fields, rows = flattened(cut, values), {}
    counts: dict[int, int] = {}
    for name in sorted(fields):
        if (species := cut.species_of(name)) is None:
            continue
        if isinstance(fields[name], Ragged) or is_list(fields[name]):
            raise TypeError(f"Give `{name}` as one array, with a row for each particle.")
        rows[name] = as_array(name, fields.pop(name))
        if counts.setdefault(species, len(rows[name])) != len(rows[name]) or len(rows[name]) > MAX_COUNT:
            raise ValueError(
                f"Give `{name}` a row for each particle, as its species' other fields have, and under 2**31."
            )
    return rows, fields


def flattened(cut: Cut, values: Mapping[str, Any]) -> dict[str, Any]:
    """With `e={"v": v}` as `e/v`."""
    fields = dict(values)
    for species in (cells.partition("/")[0] for cells in cut.particles):
        if not isinstance(given := fields.pop(species, {}), Mapping):
            raise TypeError(f"Give `{species}` as a dictionary of arrays, since `particles` names it.")
        fields |= {f"{species}/{name}": value for name, value in given.items()}
    return fields


def _whole_array(name: str, value: Any, cut: Cut) -> Array:
    """With the axes that are cut first."""
    if isinstance(value, Ragged) or is_list(value):
        raise TypeError(f"Give `{name}` as one whole array: its kind was declared to be cut or paired.")
    array = as_array(name, value)
    if array.ndim < cut.axes:
        raise ValueError(f"Give `{name}` the {cut.axes} axes of its tile, not the shape {array.shape}.")
    return array.transpose(cut.order(array.ndim)) if cut.along else array
