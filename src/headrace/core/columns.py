"""The columnar format of samples, which is the same in a ring, on the wire and in a replay buffer.

A *schema* is JSON: a list of a kind's fields, or an object with `fields` and the user's `attributes`.
The bytes are columns, back to back with no padding:
first, for each ragged field, every sample's number of rows as little-endian uint32; then, for each
field in the schema's order, every sample's values in C order. Samples are in priority order, so any
smaller span is one slice of each column.
"""

import math
from collections.abc import Callable, Iterable
from functools import lru_cache
from importlib import import_module
from importlib.util import find_spec
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from numpy.typing import NDArray

Array = NDArray[Any]
Bytes = NDArray[np.uint8]
Indices = NDArray[np.int64]
LENGTH = np.dtype("<u4")
POSITION = "@position"  # the field that a feeder adds to what it cuts
MISSED = "@missed"  # among a bridge's attributes: its stream may have others, which it did not hear
EMPTIED = "@emptied"  # as the value of one: it came as an empty text, as SST sends a list of them


class Field(msgspec.Struct, frozen=True):
    name: str
    dtype: np.dtype[Any]
    shape: tuple[int, ...]  # of one sample, or of one row if ragged
    ragged: bool
    item_bytes: int


Listed = list[tuple[str, Any, tuple[int, ...], bool]]


class DescribedFields(msgspec.Struct, forbid_unknown_fields=True):
    fields: Listed
    attributes: dict[str, Any] = {}
    meaning: dict[str, Any] = {}  # what its feeder's cutting did that no shape shows: see meanings.py


_decode_schema = msgspec.json.Decoder(Listed | DescribedFields).decode


def encode_schema(fields: Iterable[tuple[str, np.dtype[Any], tuple[int, ...] | None, bool]]) -> bytes:
    """Fields are (name, dtype, shape, ragged). Give them sorted by name, so that ranks agree."""
    listed = [(name, dtype_to_descr(dtype), shape, ragged) for name, dtype, shape, ragged in fields]
    return msgspec.json.encode(listed, enc_hook=str)  # a name may be one of NumPy's strings


@lru_cache(maxsize=1024)
def parse_schema(schema: bytes) -> tuple[Field, ...]:
    """Raises ValueError if it is not a schema."""
    try:
        decoded = _decode_schema(schema)
        listed = decoded.fields if isinstance(decoded, DescribedFields) else decoded
        typed = [
            (name, descr_to_dtype(_tuples(descr)), shape, ragged) for name, descr, shape, ragged in listed
        ]
    except (msgspec.MsgspecError, TypeError, IndexError, SyntaxError, OverflowError, RecursionError) as error:
        raise ValueError(f"not a schema: {error}") from None
    if any(dtype.hasobject or min(shape, default=0) < 0 for _, dtype, shape, _ in typed):
        raise ValueError("not a schema: a field holds objects or has a negative size")
    return tuple(Field(n, d, shape, ragged, d.itemsize * math.prod(shape)) for n, d, shape, ragged in typed)


def parse_attributes(schema: bytes) -> dict[str, Any]:
    decoded = _decode_schema(schema)
    return decoded.attributes if isinstance(decoded, DescribedFields) else {}


@lru_cache(maxsize=1024)
def without_meaning(schema: bytes) -> bytes:
    """As it would be with no `meaning`."""
    members = msgspec.json.decode(schema, type=dict[str, msgspec.Raw] | list[msgspec.Raw])
    if isinstance(members, list) or members.pop("meaning", None) is None:
        return schema
    return msgspec.json.encode(members if len(members) > 1 else members["fields"])


def with_meaning(schema: bytes, **meaning: object) -> bytes:
    """Samples whose schemas differ only in this still share no batch. What is empty or 0 is left out."""
    if not (meaning := {name: value for name, value in meaning.items() if value}):
        return schema
    members = msgspec.json.decode(schema, type=dict[str, msgspec.Raw] | list[msgspec.Raw])
    members = {"fields": msgspec.Raw(schema)} if isinstance(members, list) else members
    return msgspec.json.encode(members | {"meaning": meaning})


@lru_cache(maxsize=1024)
def _shared(schema: bytes) -> bytes:
    """One shared copy of a schema: each block brings its own, which can outweigh a small block."""
    return schema


def _tuples(descr: Any) -> Any:
    """Undo what JSON did to the description of a structured dtype."""
    if isinstance(descr, str):
        return descr
    return [
        (name if isinstance(name, str) else tuple(name), _tuples(inner), *map(tuple, shape))
        for name, inner, *shape in descr
    ]


COLUMN_BYTES = 144  # of the objects that say where a column lies
USUAL_INDEX_BYTES = 1024  # which is a part of every block's cost: see settings/memory_budget.py


class _ColumnLayout(NamedTuple):
    # Each is (where it starts, bytes an item, where each sample's items start if ragged).
    columns: list[tuple[int, int, Indices | None]]
    nbytes: int
    index_bytes: int  # of these objects, beyond the usual


def _layout(fields: tuple[Field, ...], count: int, data: Bytes) -> _ColumnLayout:
    columns: list[tuple[int, int, Indices | None]] = []
    row_starts = {}
    at = 0
    for field in fields:
        if field.ragged:
            if at + count * LENGTH.itemsize > len(data):
                raise ValueError("the block is too short for its lengths")
            row_starts[field.name] = starts = np.zeros(count + 1, np.int64)
            np.add.accumulate(np.frombuffer(data, LENGTH, count, at), dtype=np.int64, out=starts[1:])
            columns.append((at, LENGTH.itemsize, None))
            at += count * LENGTH.itemsize
    for field in fields:
        rows = row_starts.get(field.name)
        columns.append((at, field.item_bytes, rows))
        at += field.item_bytes * (count if rows is None else int(rows[-1]))
    index_bytes = COLUMN_BYTES * len(columns) + sum(starts.nbytes for starts in row_starts.values())
    return _ColumnLayout(columns, at, max(0, index_bytes - USUAL_INDEX_BYTES))


@lru_cache(maxsize=256)
def _shared_layout(schema: bytes, count: int) -> _ColumnLayout | None:
    """That of all such blocks, unless a field is ragged."""
    fields = parse_schema(schema)
    return None if any(field.ragged for field in fields) else _layout(fields, count, np.empty(0, np.uint8))


class Columns:
    """The bytes of `count` samples. Raises ValueError if they do not fit the schema."""

    __slots__ = ("_columns", "count", "data", "index_bytes", "schema")

    def __init__(self, schema: bytes, count: int, data: Bytes) -> None:
        self.schema, self.count, self.data = _shared(schema), count, data
        layout = _shared_layout(self.schema, count) or _layout(parse_schema(schema), count, data)
        self._columns, nbytes, self.index_bytes = layout
        if nbytes != len(data):
            raise ValueError(f"the schema needs {nbytes} bytes but the block has {len(data)}")

    def extents(self, lo: int, hi: int) -> list[tuple[int, int]]:
        """Where samples lo..hi-1 of these lie in `data`: a (start, stop) for each column."""
        return [
            (at + size * lo, at + size * hi)
            if rows is None
            else (at + size * int(rows[lo]), at + size * int(rows[hi]))
            for at, size, rows in self._columns
        ]

    def cut(self, lo: int, hi: int) -> list[Bytes]:
        """Views that, joined, are the columns of samples lo..hi-1 alone."""
        return [self.data[start:stop] for start, stop in self.extents(lo, hi)]


def checksum(*parts: Any) -> int:
    """The checksum of these buffers, joined together."""
    if len(parts) == 1:
        return xxhash.xxh3_64_intdigest(parts[0])
    running = xxhash.xxh3_64()
    for part in parts:
        running.update(part)
    return running.intdigest()


class Ragged:
    """Samples of different lengths, such as lists of particles.

    Sample i is `values[offsets[i]:offsets[i + 1]]`. Both are arrays on the way in, and tensors in a batch.
    """

    __slots__ = ("offsets", "values")

    def __init__(self, values: Any, offsets: Any) -> None:
        self.values, self.offsets = values, offsets

    @property
    def lengths(self) -> Any:
        """Each sample's number of rows."""
        return self.offsets[1:] - self.offsets[:-1]

    def __len__(self) -> int:
        return len(self.offsets) - 1

    def __getitem__(self, sample: int) -> Any:
        sample = range(len(self))[sample]
        return self.values[self.offsets[sample] : self.offsets[sample + 1]]

    def __repr__(self) -> str:
        return f"Ragged({len(self)} samples, values of shape {tuple(self.values.shape)})"


Integers = NDArray[np.int64]
Gather = Callable[[Bytes, Integers, Integers, Bytes], None]


def gather_in_numpy(source: Bytes, starts: Integers, sizes: Integers, out: Bytes) -> None:
    """Copies scattered runs of bytes into one: the inner loop of both a put and a batch.

    The native half (_runs.c) is optional. Without it the bytes are the same, and take about twice as long.

    Fill `out` with `source[start : start + size]` of each run in turn. All four are contiguous.
    """
    at = 0
    for start, size in zip(starts.tolist(), sizes.tolist(), strict=True):
        out[at : at + size] = source[start : start + size]
        at += size


NATIVE = find_spec("headrace.core.native._runs") is not None
gather_runs: Gather = import_module("headrace.core.native._runs").gather if NATIVE else gather_in_numpy


def as_raw(array: Array) -> Array:
    """The same memory in a dtype that NumPy copies bit for bit, padding included."""
    return array.view(f"u{array.itemsize}" if array.itemsize in (1, 2, 4, 8) else f"V{array.itemsize}")
