"""One open step of an ADIOS2 stream: its variables as arrays, and its attributes as plain values."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from itertools import count
from typing import Any, NamedTuple

import numpy as np
from adios2 import bindings as adios

from headrace.bridge import long_double
from headrace.bridge.arrays import Array, Attributes, Values, as_json
from headrace.core.columns import EMPTIED
from headrace.core.errors import HeadraceError

DTYPES: dict[str, np.dtype[Any]] = {
    "char": np.dtype("i1"),
    "float": np.dtype("f4"),
    "double": np.dtype("f8"),
    "float complex": np.dtype("c8"),
    "double complex": np.dtype("c16"),
    **{f"{sign}int{bits}_t": np.dtype(f"{sign}int{bits}") for sign in ("", "u") for bits in (8, 16, 32, 64)},
}
MOST_REQUEST_BYTES = (2 << 30) - (1 << 20)  # SST never answers a larger one
MARK = 0xA5  # any byte would do, and a rare one saves a second read


# Where the writers' blocks lie in an array, and whether they fill it.
#
# ADIOS2 leaves whatever was in memory in the cells that nobody wrote. Blocks may overlap, so their sizes
# alone do not tell.


class WriterBlock(NamedTuple):
    sizes: tuple[int, ...]
    corner: tuple[int, ...] | None  # None if ADIOS2 will not say


def blocks_of(engine: Any, variable: Any) -> list[WriterBlock]:
    try:
        described = engine.BlocksInfo(variable.Name(), engine.CurrentStep())
    except UnicodeDecodeError:  # the bindings take the least and greatest of an array of bytes for text
        return _one_by_one(variable)
    # With MarshalMethod BP, a local block has no start.
    return [WriterBlock(_numbers(block["Count"]), _numbers(block["Start"]) or None) for block in described]


def _numbers(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split(","))) if text else ()


def _one_by_one(variable: Any) -> list[WriterBlock]:
    blocks = []
    for number in count():
        variable.SetBlockSelection(number)
        try:
            blocks.append(WriterBlock(tuple(variable.Count()), None))
        except ValueError:  # past the last
            break
    return blocks


def fill(blocks: list[WriterBlock], shape: tuple[int, ...]) -> bool:
    """Whether the blocks cover the array.

    It marks the boxes between their edges, which are far fewer than the cells.
    """
    if sum(math.prod(block.sizes) for block in blocks) < math.prod(shape):
        return False
    if not blocks or blocks[0].corner is None:
        return True  # as far as can be told: see `_fill_whole`
    corners = np.array([block.corner for block in blocks])
    spans = np.minimum([corners, corners + [block.sizes for block in blocks]], shape)
    edges = [np.union1d(spans[..., axis], (0, size)) for axis, size in enumerate(shape)]
    places = np.stack([np.searchsorted(along, spans[..., axis]) for axis, along in enumerate(edges)], axis=-1)
    filled = np.zeros([len(along) - 1 for along in edges], bool)
    for first, stop in zip(*places.tolist(), strict=True):
        filled[tuple(map(slice, first, stop))] = True
    return bool(filled.all())


class Step:
    """One step of a stream. It is valid only until the stream moves on."""

    def __init__(self, io: Any, engine: Any, empties_lists: bool = True) -> None:
        """SST's usual marshalling `empties_lists` of strings: each becomes one empty string."""
        self._io, self._engine = io, engine
        self._empty_text = EMPTIED if empties_lists else ""
        self.number: int = engine.CurrentStep()
        self.variables: dict[str, dict[str, str]] = io.AvailableVariables()
        try:
            self._described: dict[str, dict[str, str]] = io.AvailableAttributes()
        except UnicodeDecodeError as error:
            raise HeadraceError(
                f"Write every attribute as UTF-8, which {error.object[:80]!r} is not."
            ) from None
        self.owners: defaultdict[str, list[str]] = defaultdict(list)  # `phi/unit` is `unit`, owned by `phi`
        self.inherited: dict[str, Attributes] = {}  # by owner: what was sent before this process joined
        self.outdated: dict[str, Attributes] = {}  # likewise: what was heard, but is older than that
        for name in self._described:
            self.owners[name.rpartition("/")[0]].append(name)

    def attribute(self, name: str) -> Any:
        """A string, a list of them, a NumPy scalar or an array; None if there is none."""
        if name not in self._described:
            return None
        found = self._io.InquireAttribute(name)
        if found.Type() == "string":
            values = found.DataString()
        elif found.Type() in DTYPES:
            values = found.Data()
        elif found.Type() == "long double":
            values = long_double.read(found)
        else:
            return None
        return values[0] if found.SingleValue() else values

    def attributes(self, owner: str) -> Attributes:
        """The owner's attributes. One that JSON cannot carry is None."""
        plain = {
            name.rpartition("/")[2]: as_json(self.attribute(name), self._empty_text)
            for name in self.owners.get(owner, ())
        }
        outdated = self.outdated.get(owner, {})
        heard = {name: value for name, value in plain.items() if name not in outdated}
        return self.inherited.get(owner, {}) | heard

    def is_array(self, name: str) -> bool:
        return bool(self._io.InquireVariable(name).ShapeID() != adios.ShapeID.GlobalValue)

    def shape(self, name: str) -> tuple[int, ...]:
        """Empty unless it is a global array."""
        return tuple(self._io.InquireVariable(name).Shape())

    def integer(self, name: str) -> int | None:
        """None unless the variable is one integer."""
        variable = self._io.InquireVariable(name)
        dtype = DTYPES.get(variable.Type())
        if dtype is None or dtype.kind not in "iu" or (self.is_array(name) and variable.Shape() != [1]):
            return None
        value = np.zeros(1, dtype)
        self._engine.Get(variable, value.ctypes.data, adios.Mode.Sync)
        return int(value[0])

    def scalar(self, name: str) -> np.generic:
        """A single value, or an array whose blocks are one cell each and all equal."""
        variable, where = self._io.InquireVariable(name), f"{name!r} in step {self.number} of the stream"
        dtype, values = DTYPES.get(variable.Type()), np.zeros(0)
        if dtype is not None and not self.is_array(name):
            values = np.zeros(1, dtype)
            self._engine.Get(variable, values.ctypes.data, adios.Mode.Sync)
        elif dtype is not None and variable.SingleValue():  # a local value, with one cell for each writer
            values = np.zeros(variable.Shape(), dtype)
            self._fill(variable, 0, values)
        elif dtype is not None and all(
            math.prod(one.sizes) == 1 for one in blocks_of(self._engine, variable)
        ):
            array = self.array(name)
            values = array.read(np.arange(array.shape[0]))
        if len(numbers := np.unique(values)) != 1:
            raise HeadraceError(f"Name among `scalars` only what is one number in a step, and not {where}.")
        number: np.generic = numbers[0]
        return number

    def array(self, name: str) -> Array:
        variable = self._io.InquireVariable(name)
        where = f"{name!r} in step {self.number} of the stream"
        if (dtype := DTYPES.get(variable.Type())) is None:
            raise HeadraceError(f"{where} has the type {variable.Type()!r}: take only NumPy's number types.")
        if not self.is_array(name):
            raise HeadraceError(f"{where} is a single value: take only arrays.")
        blocks = blocks_of(self._engine, variable)
        if variable.ShapeID() == adios.ShapeID.LocalArray:
            counts = [block.sizes for block in blocks]
            rests = {count[1:] for count in counts if count[0]} or {max(counts)[1:]}
            if len(rests) != 1:
                raise HeadraceError(f"The blocks of {where} differ after their first axis: write them alike.")
            if max(map(math.prod, counts)) * dtype.itemsize > MOST_REQUEST_BYTES:
                raise HeadraceError(
                    f"A block of {where} has 2 GiB or more, which SST cannot send: "
                    "write smaller blocks, or a global array."
                )
            rows = tuple(count[0] for count in counts)
            read = partial(self._fill_from_blocks, variable, rows)
            return Array((sum(rows), *rests.pop()), dtype, read, self.attributes(name), rows)
        shape = tuple(variable.Shape())
        holed = f"The writers filled only part of {where}, of shape {shape}: write it all."
        if not fill(blocks, shape):
            raise HeadraceError(holed)
        read = partial(self._fill, variable)
        if blocks and blocks[0].corner is None:
            read = partial(_fill_whole, read, holed)
        return Array(shape, dtype, read, self.attributes(name))

    def _fill(self, variable: Any, row: int, out: Values) -> None:
        for corner, part in requests(out, [row] + [0] * (out.ndim - 1)):
            variable.SetSelection((corner, list(part.shape)))
            self._engine.Get(variable, part.ctypes.data, adios.Mode.Sync)

    def _fill_from_blocks(self, variable: Any, blocks: tuple[int, ...], row: int, out: Values) -> None:
        start, spilled = -row, []
        for number, rows in enumerate(blocks):
            lo, hi = max(0, start), min(len(out), start + rows)
            if lo < hi:
                room = out[lo:hi]
                if hi - lo < rows:
                    room = np.empty((rows, *out.shape[1:]), out.dtype)
                    spilled.append((out[lo:hi], room[lo - start : hi - start]))
                variable.SetBlockSelection(number)
                self._engine.Get(variable, room.ctypes.data, adios.Mode.Deferred)
            start += rows
        self._engine.PerformGets()
        for target, source in spilled:
            target[...] = source


def requests(out: Values, corner: list[int], axis: int = 0) -> Iterator[tuple[list[int], Values]]:
    """Contiguous parts of `out` that SST can send, each with its corner in the global array."""
    if out.nbytes <= MOST_REQUEST_BYTES:
        yield corner, out
        return
    each = max(1, MOST_REQUEST_BYTES * out.shape[axis] // out.nbytes)
    for at in range(0, out.shape[axis], each):
        part = out[(slice(None),) * axis + (slice(at, at + each),)]
        yield from requests(part, [*corner[:axis], corner[axis] + at, *corner[axis + 1 :]], axis + 1)


def _fill_whole(read: Callable[[int, Values], None], holed: str, row: int, out: Values) -> None:
    """For an array whose blocks' places are unknown. A cell that keeps both marks was not written."""
    cells = out.view(np.uint8)
    cells.fill(MARK)
    read(row, out)
    if (unsure := cells == MARK).any():
        cells.fill(MARK + 1)
        read(row, out)
        if (cells[unsure] != MARK).any():
            raise HeadraceError(holed)
