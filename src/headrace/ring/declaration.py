"""What a rank declares about a kind: how its whole arrays become samples, and its attributes.

The rank writes this once, in the kind's schema (docs/ring.md). The feeder reads it back as a *recipe*, and
sends on a plain schema that describes the samples as cut. So nothing after the feeder knows of cutting.
"""

import json
import math
import operator
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property, lru_cache
from itertools import product
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec import Struct

from headrace.core.columns import (
    LENGTH,
    POSITION,
    Field,
    encode_schema,
    parse_attributes,
    parse_schema,
    with_meaning,
)
from headrace.core.handlers import raise_if_a_handlers
from headrace.ring.weights import MAX_WEIGHT

MAX_AXES = 8
MAX_TARGETS = 256
MAX_DIMENSIONS = 31  # of an array that is cut: NumPy must have one more for the samples
MAX_SAMPLE_BYTES = 1 << 30
MAX_DOMAIN_CELLS = 1 << 56
MAX_CUT_BYTES = 1 << 51  # of a put, as it is counted: a whole ring of them must add up within 64 bits
MAX_ATTRIBUTES_BYTES = 64 << 10
MAX_SHARED_BYTES = 64 << 10  # of a put's shared arrays together
# With ids, so many low bits of a put's box are its place in the step. It shares the rest with its targets.
PLACE_BITS = 32
MAX_NUMBER = 1 << 61  # so that an origin and a size add up within 64 bits
TARGET = "target/"
BY_ROW = "@row"  # as `match`: the user's word that a row is the same particle in every step
MATCHED = "@matched"  # the field that says which particles were found again by their ids
NOT_FOUND_AGAIN = "particles were not found again"  # in the sentence that reports those that were not
COUNTS = "/@counts"  # after a species, in a window: how many of its particles each target has
PARTICLE_INDEX = np.dtype("<u4")  # a rank leaves room for one after its cells, for the feeder to sort them

_Each = TypeVar("_Each")


class Cut(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, dict=True, cache_hash=True):
    """Tiles, or bunches, or with neither a sample for each entry of the first axis."""

    tile: tuple[int, ...] = ()
    halo: tuple[int, ...] = ()
    ghosts: tuple[int, ...] = ()
    periodic: tuple[bool, ...] = ()
    bunch: int = 0
    target_after: int = 0
    targets: int = 0  # of a window. With 0, a pair: it has one target too, but no axis to count them.
    match: str = ""
    along: tuple[int, ...] = ()  # which of an array's axes the tile's are, if the user said so
    domain: tuple[int, ...] = ()  # its cells along each axis, if tiles lie on it and may span ranks
    coarsen: int = 1
    shared: tuple[str, ...] = ()  # the fields that are not cut: each sample gets all of them
    max_weight: int = 0  # unless 0, its samples have weights: see weights.py
    particles: tuple[str, ...] = ()  # for each species, the field of its cells, as "e/cell"
    cells_reversed: bool = False  # those list the last axis first, as Fortran's do

    def __post_init__(self) -> None:
        if self.tile and self.bunch:
            raise ValueError("Give `tile` for a mesh or `bunch` for particles, not both.")
        if not len(self.tile) == len(self.halo) == len(self.ghosts) == len(self.periodic) <= MAX_AXES:
            raise ValueError(
                f"Give `tile` up to {MAX_AXES} axes, and `halo`, `ghosts` and `periodic` 1 value or as many."
            )
        if min(self.tile, default=1) < 1 or min(*self.halo, *self.ghosts, self.bunch, self.target_after) < 0:
            raise ValueError("Give a `tile` of 1 or more along each axis, and nothing negative.")
        if self.along and not len(self.tile) == len(self.along) == len(set(self.along)):
            raise ValueError("Give `axes` only with a `tile`, and a different axis for each of its sizes.")
        if not 0 <= self.targets <= MAX_TARGETS or (self.targets and not self.target_after):
            raise ValueError(f"Give `targets` from 1 to {MAX_TARGETS}, and only with `target_after`.")
        if self.match and (not self.target_after or (self.tile and not (self.domain and self.particles))):
            raise ValueError(
                "Give `match` only with `target_after`, and with no `tile` "
                "unless that has a `domain` and `particles`."
            )
        if self.target_after and not (self.tile or self.match):
            raise ValueError(
                "Say how rows are paired: give `match` the name of an integer field of ids, "
                f"or {BY_ROW!r} if rows never change their order, come or go."
            )
        if self.domain or self.coarsen != 1:
            self._check_domain()
        if not 0 <= self.max_weight <= MAX_WEIGHT or self.max_weight.bit_count() > 1:
            raise ValueError(f"Give `max_weight` as a power of two, from 1 to {MAX_WEIGHT}.")
        if self.particles:
            self._check_species()
        if self.tile_ids and any(
            t < d and not h for t, d, h in zip(self.tile, self.domain, self.halo, strict=True)
        ):
            raise ValueError(
                "Give a `halo` of as many cells as a particle can move until its last target: "
                "`match` looks for it in its tile and that halo."
            )

    def _check_species(self) -> None:
        if not self.tile:
            raise ValueError("Give `particles` only with a `tile`, for them to lie in.")
        species = [name.partition("/")[0] for name in self.particles]
        if len(set(species)) < len(species) or not all(all(name.partition("/")) for name in self.particles):
            raise ValueError(
                'Name each species once in `particles`, with the field of its cells, as "e/cell".'
            )

    def species_of(self, field: str) -> int | None:
        """Its place in `particles`, if the field is a species'."""
        for number, cells in enumerate(self.particles):
            if field.startswith(cells[: cells.index("/") + 1]):
                return number
        return None

    def check_particles(self, rows: Mapping[str, tuple[np.dtype[Any], tuple[int, ...]]]) -> None:
        """Raises ValueError if the species' fields will not do. Each has the dtype and shape of one row."""
        for name in self.particles:
            if name not in rows or rows[name][0].kind not in "iu" or rows[name][1] != (self.axes,):
                raise ValueError(
                    f"Put `{name}` with {self.axes} integers for each particle: "
                    "its cell along each axis of the tile."
                )
        for name in self.tile_ids:
            if name not in rows or rows[name][0].kind not in "iu" or rows[name][1]:
                raise ValueError(f"Put a field {name!r} with one integer a row, since `match` names it.")
        for name, (dtype, shape) in rows.items():
            if self.species_of(name) is None or not dtype.itemsize * math.prod(shape):
                raise ValueError(f"Give `{name}` some bytes for each particle.")
            if name.endswith((COUNTS, f"/{MATCHED}")) or (self.target_after and name.startswith(TARGET)):
                raise ValueError(f"Rename the field {name!r}: the cutting adds fields with such names.")

    def _check_domain(self) -> None:
        if not self.domain or len(self.domain) != len(self.tile):
            raise ValueError("Give `domain` a size for each axis of a `tile`, and `coarsen` only with them.")
        if any(whole < max(sizes) for whole, *sizes in zip(self.domain, self.tile, self.halo, strict=True)):
            raise ValueError(
                f"Give a `tile` and a `halo` that are no larger than the `domain` {self.domain}."
            )
        if math.prod(self.domain) > MAX_DOMAIN_CELLS:
            raise ValueError("Give a `domain` of at most 2**56 cells.")
        if self.coarsen < 1 or any(size % self.coarsen for size in (*self.domain, *self.tile, *self.halo)):
            raise ValueError("Give a `coarsen` that divides `domain`, `tile` and `halo` along every axis.")

    @property
    def domain_tiles(self) -> int:
        return _count_tiles(self.domain, self.tile)

    def box_sizes(self, origin: Sequence[int], sizes: Sequence[int]) -> list[int]:
        """Those of arrays less their ghosts, or zeros if they have no cells of their own.

        Raises ValueError if that box does not fit in the domain.
        """
        inner = [size - 2 * ghosts for size, ghosts in zip(sizes, self.ghosts, strict=True)]
        if 0 in sizes or 0 in inner:
            return [0] * len(inner)
        for axis, (at, size, whole) in enumerate(zip(origin, inner, self.domain, strict=True)):
            if size < 0:
                raise ValueError(
                    f"Give arrays that have their `ghosts` {self.ghosts}, not the sizes {sizes}."
                )
            if not 0 <= at <= whole - size:
                cell = (*origin[:axis], at if at < 0 else max(at, whole), *origin[axis + 1 :])
                raise ValueError(
                    f"Keep each box within the `domain` {self.domain}: this one, of {tuple(inner)} cells at "
                    f"{tuple(origin)}, has the cell {cell}. `origin` counts from 0, and ghosts are declared."
                )
            if at % self.coarsen or size % self.coarsen:
                raise ValueError(
                    f"Give boxes whose origins and sizes `coarsen={self.coarsen}` divides: this one has "
                    f"{tuple(inner)} cells at {tuple(origin)}."
                )
        return inner

    @property
    def id_field(self) -> str | None:
        """Of a kind whose rows are the particles."""
        return self.match if self.match not in ("", BY_ROW) and not self.tile else None

    @property
    def tile_ids(self) -> list[str]:
        """For each species its field of ids, if the particles in a tile are matched by them."""
        return [f"{cells.partition('/')[0]}/{self.match}" for cells in self.particles] if self.match else []

    @cached_property
    def axes(self) -> int:
        """How many axes are cut. In a ring they are an array's first, wherever the user has them."""
        return len(self.tile) or 1

    def order(self, ndim: int) -> tuple[int, ...]:
        """An array's axes, those that are cut first. Raises ValueError if it lacks one of those."""
        cut = [axis % ndim for axis in self.along if -ndim <= axis < ndim]
        if len(set(cut)) != len(self.along):
            raise ValueError(
                f"Give every field the `axes` {self.along}, which one with {ndim} axes lacks. "
                "If only some fields have channels first, count from the end, as in `axes=(-2, -1)`."
            )
        return (*cut, *(axis for axis in range(ndim) if axis not in cut))

    def as_put(self, by_axis: Sequence[_Each]) -> tuple[_Each, ...]:
        """Something for each axis of an array, from the ring's order back in the user's."""
        order = self.order(len(by_axis))
        return tuple(by_axis[order.index(axis)] for axis in range(len(order)))

    @property
    def later_steps(self) -> int:
        """How many targets a sample has."""
        return self.targets or (1 if self.target_after else 0)

    @cached_property
    def padded_tile(self) -> tuple[int, ...]:
        """A tile with its halo."""
        return tuple(tile + 2 * halo for tile, halo in zip(self.tile, self.halo, strict=True))

    @cached_property
    def cube_cells(self) -> int:
        """How many `coarsen` makes into one."""
        return math.prod([self.coarsen] * self.axes)

    @cached_property
    def sample_cells(self) -> int:
        return math.prod(size // self.coarsen for size in self.padded_tile)

    def grid(self, sizes: Sequence[int]) -> tuple[int, ...]:
        """The number of samples along each axis. Raises ValueError if the arrays cannot be cut."""
        if not self.tile:
            return (-(-sizes[0] // (self.bunch or 1)),)
        inner = [size - 2 * ghosts for size, ghosts in zip(sizes, self.ghosts, strict=True)]
        if 0 in sizes or 0 in inner:
            return (0,) * len(sizes)
        if any(size < tile for size, tile in zip(inner, self.tile, strict=True)):
            raise ValueError(
                f"Give a mesh at least as large as its tile {self.tile}, not {tuple(inner)} (less ghosts). "
                "If the mesh's axes are not the first, declare which they are, as in `axes=(-2, -1)`."
            )
        return tuple(-(-size // tile) for size, tile in zip(inner, self.tile, strict=True))

    def check_edge(self, edge: Any) -> None:
        """Raises ValueError if a halo would make up cells unasked. An array's end may be a seam."""
        if edge not in (None, "repeat"):
            raise ValueError(f'Give `edge` as "repeat", or leave it out: not as {edge!r}.')
        if (
            self.domain
            and not edge
            and any(h and not p for h, p in zip(self.halo, self.periodic, strict=True))
        ):
            raise ValueError(
                'Say what the `halo` has beyond the `domain`: give `periodic`, or `edge="repeat"` at a wall.'
            )
        axes = zip(self.halo, self.ghosts, self.periodic, strict=True)
        if not edge and any(halo > ghosts and not periodic for halo, ghosts, periodic in axes):
            raise ValueError(
                "Say what the `halo` has beyond the array: give `ghosts` as wide as it where a neighbour "
                'has those cells, `periodic` where the array wraps round, or `edge="repeat"` at a wall.'
            )

    def check(
        self, cells: Mapping[str, tuple[np.dtype[Any], tuple[int, ...]]], scalars: Iterable[str] = ()
    ) -> None:
        """Raises ValueError if these fields will not do. Each array has the dtype and shape of one cell."""
        for name, (dtype, shape) in cells.items():
            if self.coarsen > 1 and dtype.kind not in "fc":
                raise ValueError(f"Give `{name}` as floating-point numbers, since `coarsen` averages them.")
            if self.domain and not dtype.itemsize * math.prod(shape):
                raise ValueError(f"Give `{name}` some bytes in each cell, since its kind has a `domain`.")
            if self.axes + len(shape) > (most := MAX_DIMENSIONS - bool(self.targets)):
                raise ValueError(f"Give `{name}` at most {most} axes, since its kind is cut.")
        for name in (*cells, *scalars):
            if name in (POSITION, MATCHED) or (self.target_after and name.startswith(TARGET)):
                raise ValueError(f"Rename the field {name!r}: the cutting adds fields with such names.")
        cell_bytes = sum(dtype.itemsize * math.prod(shape) for dtype, shape in cells.values())
        if self.id_field:
            ids = cells.get(self.id_field)
            if ids is None or ids[0].kind not in "iu" or ids[1]:
                raise ValueError(
                    f"Put a field {self.match!r} with one integer a row, since `match` names it."
                )
            cell_bytes += 1  # for MATCHED
        state_bytes = max(1, cell_bytes) * self.sample_cells * (self.bunch or 1)
        if state_bytes * (self.targets or 1) > MAX_SAMPLE_BYTES:
            raise ValueError(
                "Declare a smaller `tile`, `halo` or `bunch`, or fewer `targets`: "
                "a sample may have at most 1 GiB, and its targets as much."
            )


@lru_cache(maxsize=256)
def _count_tiles(domain: tuple[int, ...], tile: tuple[int, ...]) -> int:
    return math.prod(-(-whole // size) for whole, size in zip(domain, tile, strict=True))


class Declaration(NamedTuple):
    cut: Cut | None = None
    origin: tuple[int, ...] = ()
    attributes: bytes = b""  # JSON
    may_be_placed: bool = True  # false if a halo wraps, on no word that the array is whole

    def check_placing(self, has_origin: bool) -> None:
        """Raises ValueError if a halo could wrap round a part of an axis. The first part's origin is 0."""
        if has_origin and not self.may_be_placed:
            raise ValueError(
                "Give `ghosts` as wide as the `halo` along an axis that is split among ranks or boxes: "
                "`periodic` wraps round this array alone, and it has an `origin`. "
                "If the array does span each periodic axis, say `whole=True`."
            )

    def schema(self, plain: bytes) -> bytes:
        """From a schema that is only a list of fields."""
        members = {"fields": plain, "attributes": self.attributes}
        if self.cut:
            members["cut"] = msgspec.json.encode(self.cut)
        present = {name: msgspec.Raw(text) for name, text in members.items() if text}
        return msgspec.json.encode(present) if plain and len(present) > 1 else plain


def declare(
    *,
    tile: Any = None,
    axes: Any = None,
    halo: Any = 0,
    ghosts: Any = 0,
    periodic: Any = False,
    edge: Any = None,
    bunch: Any = None,
    origin: Any = None,
    target_after: Any = None,
    targets: Any = None,
    match: Any = None,
    attributes: Any = None,
    whole: Any = False,
    domain: Any = None,
    coarsen: Any = 1,
    shared: Any = (),
    max_weight: Any = None,
    particles: Any = None,
) -> Declaration:
    """Checks the arguments of `Producer.declare`. Raises TypeError or ValueError if they are wrong."""
    if tile is None and (np.any(halo) or np.any(ghosts) or np.any(periodic) or axes is not None or edge):
        raise ValueError("Give a `tile` too: `axes`, `halo`, `ghosts`, `periodic` and `edge` are for meshes.")
    if tile is None and (domain is not None or coarsen != 1):
        raise ValueError("Give a `tile` too. For whole fields, it is the same as the `domain`.")
    if domain is not None and not (np.ndim(domain) == 1 and len(domain)):
        raise TypeError("Give `domain` a size for each of the mesh's axes, as in `domain=(512, 512)`.")
    if match is not None and not isinstance(match, str):
        raise TypeError(f"Give `match` as the name of a field of ids, or as {BY_ROW!r}.")
    shared = (shared,) if isinstance(shared, str) else shared
    if not isinstance(shared, Sequence) or not all(isinstance(name, str) for name in shared):
        raise TypeError('Give `shared` as the names of fields, as in `shared=("parameters",)`.')
    particles = {} if particles is None else particles
    if not isinstance(particles, Mapping) or not all(
        isinstance(name, str) and "/" not in name for name in (*particles, *particles.values())
    ):
        raise TypeError(
            'Give `particles` the field of each species\' cells, as in `particles={"e": "cell"}`.'
        )
    if all(rule is None for rule in (tile, bunch, target_after, targets, max_weight)) and not (
        match or particles
    ):
        if shared:
            raise ValueError("Give `shared` only with `tile`, `bunch`, `target_after` or `max_weight`.")
        if origin is not None:
            raise ValueError("Give `origin` only with `tile`, `bunch` or `target_after`.")
        return Declaration(attributes=_as_json(attributes))
    if tile is not None and not (np.ndim(tile) == 1 and len(tile)):
        raise TypeError("Give `tile` a size for each of the mesh's axes, as in `tile=(32, 32)`.")
    along = () if axes is None else tuple(_integer("axes", at, -MAX_DIMENSIONS) for at in _each(axes, 1))
    axes = 0 if tile is None else len(tile)
    if any(not isinstance(flag, bool | np.bool_) for flag in _each(periodic, axes)):
        raise TypeError("Give `periodic` as True or False, or as one of these for each axis.")
    if not isinstance(whole, bool | np.bool_):
        raise TypeError("Give `whole` as True or False: it holds for every periodic axis.")
    cut = Cut(
        tuple(_integer("tile", size, 1) for size in _each(tile, axes)),
        tuple(_integer("halo", size, 0) for size in _each(halo, axes)),
        tuple(_integer("ghosts", size, 0) for size in _each(ghosts, axes)),
        tuple(map(bool, _each(periodic, axes))),
        0 if bunch is None else _integer("bunch", bunch, 1),
        0 if target_after is None else _integer("target_after", target_after, 1),
        0 if targets is None else _integer("targets", targets, 1),
        str(match or ""),
        along,
        () if domain is None else tuple(_integer("domain", size, 1) for size in domain),
        _integer("coarsen", coarsen, 1),
        tuple(sorted(set(shared))),
        0 if max_weight is None else _integer("max_weight", max_weight, 1),
        tuple(sorted(f"{species}/{cells}" for species, cells in particles.items())),
    )
    cut.check_edge(edge)
    placed = (0,) * cut.axes if origin is None else checked_origin(cut, origin)
    wraps = any(cut.periodic[axis] and cut.halo[axis] > cut.ghosts[axis] for axis in range(axes))
    declared = Declaration(cut, placed, _as_json(attributes), bool(whole or cut.domain) or not wraps)
    declared.check_placing(origin is not None)
    return declared


def checked_part(part: Any) -> int:
    return _integer("part", part, 0)


def checked_origin(cut: Cut, origin: Any) -> tuple[int, ...]:
    if not isinstance(origin, (tuple, list)):
        origin = origin.tolist() if type(origin) is np.ndarray and origin.ndim == 1 else _each(origin, 1)
    if len(origin) != cut.axes:
        raise ValueError(f"Give `origin` one number for each axis that is cut, which makes {cut.axes}.")
    for at in origin:
        if type(at) is not int or not -MAX_NUMBER <= at <= MAX_NUMBER:
            return tuple(_integer("origin", at, -MAX_NUMBER) for at in origin)
    return tuple(origin)


def _each(value: Any, axes: int) -> tuple[Any, ...]:
    return tuple(value) if np.ndim(value) else (value,) * axes


def _integer(name: str, value: Any, least: int) -> int:
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise TypeError(f"Give `{name}` in whole numbers, not as {value!r}.")
    if not least <= (number := operator.index(value)) <= MAX_NUMBER:
        raise ValueError(f"Give `{name}` in numbers from {least} to 2**61, not {number}.")
    return number


def _as_json(attributes: Any) -> bytes:
    if attributes is not None and not isinstance(attributes, dict):
        raise TypeError(f"Give `attributes` as a dictionary, not as {type(attributes).__name__}.")
    if not attributes:
        return b""
    try:
        text = json.dumps(attributes, allow_nan=False, default=lambda value: value.tolist())
        canonical = _canonical(msgspec.json.decode(text))
    except (TypeError, ValueError, AttributeError, RecursionError) as error:
        raise_if_a_handlers(error)
        raise TypeError(f"Give `attributes` only what JSON can hold, and finite numbers ({error}).") from None
    if len(canonical) > MAX_ATTRIBUTES_BYTES:
        raise ValueError(f"Keep `attributes` within {MAX_ATTRIBUTES_BYTES} bytes, not {len(canonical)}.")
    return canonical


def _canonical(attributes: dict[str, Any]) -> bytes:
    """So that ranks agree."""
    return msgspec.json.encode(attributes, order="sorted")


@lru_cache(maxsize=1024)
def canonical_schema(schema: bytes) -> bytes:
    """Of a kind that is not cut. A C rank's attributes are spelt as its user gave them."""
    try:
        members = msgspec.json.decode(schema, type=dict[str, msgspec.Raw])
        attributes = parse_attributes(schema)
        return Declaration(attributes=_canonical(attributes) if attributes else b"").schema(
            bytes(members["fields"])
        )
    except (ValueError, RecursionError):  # it is only a list of fields, or is later refused
        return schema


class Recipe(NamedTuple):
    cut: Cut
    fields: tuple[Field, ...]  # as put: `shape` is that of one cell or particle
    schema: bytes  # as cut: those fields, the same for targets, any MATCHED, the scalars, and the position
    scalars: tuple[Field, ...] = ()  # one value or shared array for the put, of which each sample gets a copy
    particles: tuple[Field, ...] = ()  # the fields of all species

    def fields_of(self, species: int) -> list[Field]:
        return [field for field in self.particles if self.cut.species_of(field.name) == species]

    def is_like(self, other: "Recipe") -> bool:
        """In all but its attributes. A pair has those of its first step."""
        return self._replace(schema=other.schema) == other

    @property
    def cell_bytes(self) -> int:
        return sum(field.item_bytes for field in self.fields)

    def cut_bytes(self, samples: int, array_bytes: int) -> int:
        """The size of a put once it is cut, which is what training's intake must be compared with.

        With a domain, `array_bytes` are those of the samples' particles alone.
        """
        cut, later, added = self.cut, self.cut.later_steps, 8 * self.cut.axes * samples
        cell_bytes = self.cell_bytes
        if cut.bunch:  # blocks are sized by this, so the rank is believed only about the last bunch
            values = max(array_bytes, (samples - 1) * cut.bunch * cell_bytes)
            added += (later * (values // cell_bytes) + LENGTH.itemsize * samples) if cut.id_field else 0
            added += LENGTH.itemsize * len(self.fields) * samples * (2 if later else 1)
        else:
            added += later * samples if cut.id_field else 0
            values = samples * cut.sample_cells * cell_bytes
        if self.particles:  # they have what the mesh leaves, more or less
            mesh_bytes = 0 if cut.domain else samples * math.prod(cut.tile) * cell_bytes
            values += max(0, array_bytes - mesh_bytes) + LENGTH.itemsize * len(self.particles) * samples
        values += samples * sum(scalar.item_bytes for scalar in self.scalars)
        return min(MAX_CUT_BYTES, added + values * (1 + later))


class _Declared(Struct, forbid_unknown_fields=True):
    fields: list[tuple[str, Any, tuple[int, ...] | None, bool]]  # a scalar has no shape
    cut: Cut
    attributes: dict[str, Any] = {}


@lru_cache(maxsize=1024)
def read_recipe(schema: bytes) -> Recipe | None:
    """None unless it declares a cut that makes sense. One that does not is later refused as a schema."""
    try:
        declared = msgspec.json.decode(schema, type=_Declared)
        cut, listed, encode = declared.cut, declared.fields, msgspec.json.encode
        cut = msgspec.structs.replace(
            cut, shared=tuple(sorted({*cut.shared})), particles=tuple(sorted(cut.particles))
        )
        once = [field for field in listed if field[2] is None or field[0] in cut.shared]
        scalars = parse_schema(encode([(*field[:2], field[2] or (), False) for field in once]))
        arrays = parse_schema(encode([field for field in listed if field not in once]))
        fields, rows = (tuple(each for each in arrays if each.ragged == is_so) for is_so in (False, True))
        cut.check_particles({field.name: (field.dtype, field.shape) for field in rows})
        cut.check({field.name: (field.dtype, field.shape) for field in fields}, [s.name for s in scalars])
        sample = [size // cut.coarsen for size in cut.padded_tile]
        shapes = [cut.as_put((*sample, *field.shape)) for field in fields]
        attributes = _canonical(declared.attributes) if declared.attributes else b""
    except (ValueError, TypeError, RecursionError):
        return None
    scalar_bytes = sum(scalar.item_bytes for scalar in scalars) * (cut.targets or 1)
    if (rows and not fields) or scalar_bytes > MAX_SAMPLE_BYTES:
        return None
    by_target = (cut.targets,) if cut.targets else ()
    leading = {"": (), TARGET: by_target} if cut.target_after else {"": ()}  # a field's new axes, by prefix
    columns = [
        (prefix + field.name, field.dtype, (*axes, *shape), cut.bunch > 0)
        for prefix, axes in leading.items()
        for field, shape in zip(fields, shapes, strict=True)
    ]
    if cut.id_field:
        columns.append((MATCHED, np.dtype(bool), by_target, cut.bunch > 0))
    columns += [
        (prefix + s.name, s.dtype, (*axes, *s.shape), False)
        for prefix, axes in leading.items()
        for s in scalars
    ]
    columns.append((POSITION, np.dtype("<i8"), (cut.axes,), False))
    for (prefix, axes), (number, cells) in product(leading.items(), enumerate(cut.particles)):
        species, by_row = cells.partition("/")[0], axes if cut.match else ()
        columns += [
            (prefix + f.name, f.dtype, (*by_row, *f.shape), True)
            for f in rows
            if cut.species_of(f.name) == number
        ]
        if prefix and cut.match:
            columns.append((f"{species}/{MATCHED}", np.dtype(bool), axes, True))
        elif axes:
            columns.append((prefix + species + COUNTS, np.dtype("<i8"), axes, False))
    plain = encode_schema(columns)
    schema = Declaration(attributes=attributes).schema(plain)
    halo = any(cut.halo) and tuple(size // cut.coarsen for size in cut.halo)
    coarsen = cut.coarsen > 1 and cut.coarsen
    schema = with_meaning(schema, target_after=cut.target_after, halo=halo, coarsen=coarsen)
    return Recipe(cut, fields, schema, scalars, rows)
