"""Checks the arrays of one put, and copies chosen samples of them into columns (see core/columns.py).

Values move as raw bytes, so every dtype arrives exact. No single copy is much larger than a chunk, so
that the caller can look at the clock often enough.
"""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache
from itertools import islice
from typing import Any

import numpy as np

from headrace.core import columns
from headrace.core.columns import LENGTH, Array, Bytes, Indices, Ragged, as_raw, encode_schema
from headrace.core.handlers import raise_if_a_handlers
from headrace.core.samples import MAX_COUNT
from headrace.ring.declaration import Cut

CHUNK_BYTES = 4 << 20
LONG_LIST_ROWS = 64  # from here on, a slice for each list beats an index for each row
LARGE_ITEM_BYTES = 16 << 10  # from here on, a copy for each item beats a temporary array
TEMPORARY_BYTES = 256 << 10  # malloc would keep the room of a larger array, in the simulation's heap
NATIVE_ITEM_BYTES = 256  # below this, working out each item's place costs more than streaming saves
LIST_BATCH = 1 << 14
CHECKED_AT_ONCE, CONVERTED_AT_ONCE = 256, 8  # samples of a list: one that is not yet an array is slow
LISTED_VALUES, MAX_AXES = 4096, 64  # NumPy reads about so many values of a Python list in 0.2 ms
UNINTERRUPTED_VALUES, CHECKED_OFFSETS = 500, 1 << 20  # up to the second, offsets are compared in such parts
MAX_LETTERS = 4096  # of a string in a list, since NumPy makes every other as long
FEW_VALUES = 32  # a list of no more is read, and so checked, however late it is

Late = Callable[[], bool]
SEQUENCES = (list, tuple, range)
NUMBERS = (int, float, complex)
TEXTS = (str, bytes)
SINGLE = (*NUMBERS, np.generic, *TEXTS)


class TooLate(Exception):
    """The deadline came while a long Python list was being read."""


class _Masked(Exception):
    """An array has a masked cell."""


class Items:
    """An array that is copied along its first axis. A dense field's items are its samples."""

    def __init__(self, array: Array) -> None:
        self.dtype, self.shape, self.count = array.dtype, array.shape[1:], len(array)
        self.item_bytes = array.itemsize * math.prod(self.shape)
        self.nbytes = array.nbytes
        self._flat: Bytes | None = None  # for the native gather, if it can be used
        if array.flags.c_contiguous and self.nbytes:
            flat = array.reshape(-1).view(np.uint8)
            array, self._flat = flat.reshape(self.count, self.item_bytes), flat if columns.NATIVE else None
        self.raw = as_raw(array) if self.nbytes else array

    def take(self, indices: Indices, out: Bytes) -> None:
        target, size = self._shaped(out), self.item_bytes
        if self._flat is not None and size >= NATIVE_ITEM_BYTES:
            columns.gather_runs(self._flat, indices * size, np.full(len(indices), size, np.int64), out)
        elif self.raw.flags.c_contiguous:
            # Any other mode copies twice, and any other source would first be copied whole.
            np.take(self.raw, indices, axis=0, out=target, mode="clip")
        elif self.item_bytes >= LARGE_ITEM_BYTES:
            for position, index in enumerate(indices.tolist()):
                target[position] = self.raw[index]
        else:
            at_once = TEMPORARY_BYTES // size
            for at in range(0, len(indices), at_once):
                target[at : at + at_once] = self.raw[indices[at : at + at_once]]

    def take_runs(self, starts: Indices, lengths: Indices, out: Bytes) -> None:
        if self._flat is not None:
            return columns.gather_runs(self._flat, starts * self.item_bytes, lengths * self.item_bytes, out)
        ends = np.cumsum(lengths)
        if ends[-1] < LONG_LIST_ROWS * len(lengths):
            self.take(np.repeat(starts - ends + lengths, lengths) + np.arange(ends[-1]), out)
            return
        target, source = self._shaped(out), self.raw
        for start, length, end in zip(starts.tolist(), lengths.tolist(), ends.tolist(), strict=True):
            target[end - length : end] = source[start : start + length]

    def _shaped(self, out: Bytes) -> Array:
        return out.view(self.raw.dtype).reshape(-1, *self.raw.shape[1:])


class Dense:
    ragged = False

    def __init__(self, name: str, value: Any) -> None:
        self.items = items = Items(as_array(name, value))
        self.dtype, self.shape, self.item_bytes = items.dtype, items.shape, items.item_bytes
        self.count, self.nbytes = items.count, items.nbytes

    def rows(self, indices: Indices) -> Indices:
        return np.ones(len(indices), np.int64)

    def sample(self, index: int) -> Array:
        return self.items.raw[index : index + 1]

    def copy(self, indices: Indices, rows: Indices, out: Bytes) -> None:
        self.items.take(indices, out)


class Offsets:
    ragged = True

    def __init__(self, name: str, value: Ragged, late: Late) -> None:
        self.offsets = offsets = array_in_time(name, value.offsets, late)
        if offsets.ndim != 1 or offsets.dtype.kind not in "iu" or not len(offsets):
            raise ValueError(f"Give `{name}` integer offsets, one more than it has samples.")
        values = value.values if is_list(value.values) else as_array(name, value.values)
        rows = checked_rows(name, offsets, len(values))
        self.items = items = Items(array_in_time(name, values, late))
        self.dtype, self.shape, self.item_bytes = items.dtype, items.shape, items.item_bytes
        self.count = len(offsets) - 1
        self.nbytes = rows * self.item_bytes + LENGTH.itemsize * self.count

    def rows(self, indices: Indices) -> Indices:
        lengths: Indices = (self.offsets[indices + 1] - self.offsets[indices]).astype(np.int64)
        return lengths

    def sample(self, index: int) -> Array:
        return self.items.raw[self.offsets[index] : self.offsets[index + 1]]

    def copy(self, indices: Indices, rows: Indices, out: Bytes) -> None:
        self.items.take_runs(self.offsets[indices].astype(np.int64), rows, out)


class Listed:
    """A list of arrays. Even checking it costs time for each sample, so that too heeds the deadline."""

    ragged = True

    def __init__(self, name: str, value: Sequence[Any], late: Late) -> None:
        self.count = len(value)
        first = array_in_time(name, value[0], late) if value else np.empty(0)
        self.dtype, self.shape = first.dtype, first.shape[1:]
        self.item_bytes = first.itemsize * math.prod(self.shape)
        self.arrays: list[Array] = []
        rows, at_once = 0, CHECKED_AT_ONCE if value and first is value[0] else CONVERTED_AT_ONCE
        for at in range(0, self.count, at_once):
            batch = [] if at else [first]
            with suppress(TooLate):
                for sample in value[at or 1 : at + at_once]:
                    batch.append(array_in_time(name, sample, late))
            if any(a.dtype != self.dtype or a.shape[1:] != self.shape or len(a) >> 32 for a in batch):
                raise ValueError(
                    f"Give every array of `{name}` one dtype, and one shape after its first axis."
                )
            self.arrays += batch
            rows += sum(map(len, batch))
            if late():
                break  # the put is dropped whole, and its size is an estimate
        rows = rows * self.count // max(1, len(self.arrays))
        self.nbytes = rows * self.item_bytes + LENGTH.itemsize * self.count

    def rows(self, indices: Indices) -> Indices:
        return np.array([len(self.arrays[index]) for index in indices.tolist()], np.int64)

    def sample(self, index: int) -> Array:
        return as_raw(self.arrays[index])

    def copy(self, indices: Indices, rows: Indices, out: Bytes) -> None:
        samples = [self.sample(index) for index in indices.tolist()]
        np.concatenate(samples, out=out.view(samples[0].dtype).reshape(-1, *self.shape))


class Unread:
    """A field that there was no time to read. Only its count is known, and its put is dropped whole."""

    def __init__(self, value: Any) -> None:
        self.count = len(value)


class Fields:
    """The arrays of one put. Raises TypeError or ValueError if they are wrong."""

    def __init__(self, values: Mapping[str, Any], late: Late) -> None:
        scalars = scalars_in(values)
        named = {name: _field(name, values[name], late) for name in sorted(values) if name not in scalars}
        counts = {name: field.count for name, field in named.items()}
        self.count = max(counts.values())
        if min(counts.values()) != self.count:
            raise ValueError(f"Give every field as many samples along its first axis, not {counts}.")
        if self.count > MAX_COUNT:
            raise ValueError(f"Put at most {MAX_COUNT} samples of a kind in a step.")
        if scalars:
            named |= {name: Dense(name, np.broadcast_to(one, self.count)) for name, one in scalars.items()}
            named = dict(sorted(named.items()))
        read = {name: field for name, field in named.items() if not isinstance(field, Unread)}
        self._fields = fields = list(read.values())
        self.nbytes = sum(field.nbytes for field in fields)
        self._lengths_bytes = LENGTH.itemsize * sum(field.ragged for field in fields)
        self.any_list = any(isinstance(field, Listed) for field in fields)
        # An empty list does not tell its dtype.
        self.schema = b""
        if (self.count or not self.any_list) and len(read) == len(named):
            self.schema = schema_of(*[(name, f.dtype, f.shape, f.ragged) for name, f in read.items()])

    def fit(self, indices: Indices, room: int) -> tuple[list[Indices], int]:
        """As many of the samples as fit in `room`, but at least one: their rows by field, and their size."""
        indices = indices[: max(1, CHUNK_BYTES // len(self._fields))]  # a field of no bytes takes time too
        if not self._lengths_bytes:  # every sample is as large as the next
            size = self.nbytes // self.count
            indices = indices[: max(1, room // size) if size else None]
            count = len(indices)
            return [np.ones(count, np.int64)] * len(self._fields), size * count
        rows = [field.rows(indices) for field in self._fields]
        sizes = np.full(len(indices), self._lengths_bytes)
        for field, lengths in zip(self._fields, rows, strict=True):
            sizes += lengths * field.item_bytes
        ends = np.cumsum(sizes)
        count = max(1, int(np.searchsorted(ends, room, side="right")))
        return [lengths[:count] for lengths in rows], int(ends[count - 1])

    def copy(self, indices: Indices, rows: list[Indices], out: Bytes, late: Late) -> bool:
        """Returns False if it gave up, which it does only within a sample that is larger than a chunk."""
        at = 0
        for field, lengths in zip(self._fields, rows, strict=True):
            if field.ragged:
                out[at : at + LENGTH.itemsize * len(lengths)].view(LENGTH)[:] = lengths
                at += LENGTH.itemsize * len(lengths)
        for field, lengths in zip(self._fields, rows, strict=True):
            column = out[at : at + field.item_bytes * (int(lengths.sum()) if field.ragged else len(lengths))]
            at += len(column)
            if len(column) and len(out) > CHUNK_BYTES:
                source = field.sample(int(indices[0]))
                for piece in pieces(source, column.view(source.dtype).reshape(source.shape)):
                    if late():
                        return False
                    plain_copy(*piece)
            elif len(column):
                field.copy(indices, lengths, column)
        return True


@lru_cache(maxsize=256)
def schema_of(*fields: tuple[str, np.dtype[Any], tuple[int, ...] | None, bool]) -> bytes:
    for name, dtype, _, _ in fields:
        try:
            _ = dtype.descr
        except ValueError as error:
            raise_if_a_handlers(error)
            raise ValueError(
                f"Give `{name}` a dtype whose members are in order and do not overlap, "
                "as `numpy.lib.recfunctions.repack_fields` makes."
            ) from None
    return encode_schema(fields)


def scalars_in(values: Mapping[str, Any]) -> dict[str, Array]:
    """The values that are single numbers, sorted by name, each as an array of one. An array must remain."""
    if not values:
        raise TypeError("Name at least one array, as in `put(step, density=density)`.")
    names: list[str] = []
    for name in values:
        value = values[name]
        if value.__class__ is np.ndarray and value.ndim:  # the usual case, which so costs no call
            continue
        if isinstance(value, NUMBERS) or getattr(value, "ndim", 1) == 0:
            names.append(name)
    if not names:
        return {}
    if len(names) == len(values):
        raise ValueError(f"Put an array with a first axis beside `{names[0]}`, for it to arrive with.")
    scalars = {name: as_array(name, values[name], least_axes=0).reshape(1) for name in sorted(names)}
    for name, scalar in scalars.items():
        if scalar.dtype.kind not in "biufc":
            raise ValueError(f"Give `{name}` as a number, or as an array with a first axis.")
    return scalars


def checked_rows(name: str, offsets: Array, most_rows: int) -> int:
    """How many rows a ragged field's samples have in all."""
    first, last = offsets.item(0), offsets.item(-1)
    if first < 0 or last > most_rows or _ever_falls(offsets):
        raise ValueError(f"Give `{name}` offsets that never fall, within its {most_rows} rows.")
    if (last - first) >> 32 and np.diff(offsets).max() >> 32:
        raise ValueError(f"Split the samples of `{name}`: each must have fewer than 2**32 rows.")
    return int(last - first)


def _ever_falls(offsets: Array) -> bool:
    """NumPy lets other threads run in a longer comparison, and each that is busy then takes 5 ms."""
    if len(offsets) > CHECKED_OFFSETS:
        return bool((offsets[1:] < offsets[:-1]).any())
    for at in range(0, len(offsets) - 1, UNINTERRUPTED_VALUES):
        part = offsets[at : at + UNINTERRUPTED_VALUES + 1]
        if b"\1" in (part[1:] < part[:-1]).tobytes():
            return True
    return False


def _field(name: str, value: Any, late: Late) -> Dense | Offsets | Listed | Unread:
    try:
        if isinstance(value, Ragged):
            return Offsets(name, value, late)
        if isinstance(value, list | tuple):
            return Listed(name, value, late)
        return Dense(name, array_in_time(name, value, late))
    except TooLate:
        return Unread(value)


def read_in_time(values: Mapping[str, Any], cut: Cut | None, late: Late) -> tuple[dict[str, Any], bool]:
    """Reads the arrays that are not NumPy's, which may be slow. Says whether there was time for all.

    The rest get stand-ins, with which the put can be counted.
    """
    read, shape, are_all = dict(values), tuple[int, ...](), True
    id_field, uncut = (cut.id_field, cut.shared) if cut else (None, ())
    for name, value in values.items():
        if name == "origin" or isinstance(value, (Ragged, *SINGLE)) or is_list(value):
            continue
        if name in uncut or (
            cut and cut.particles and (isinstance(value, Mapping) or cut.species_of(name) is not None)
        ):
            continue
        if shape and not isinstance(value, np.ndarray) and late():
            read[name], are_all = (
                np.broadcast_to(np.uint8(0), shape[:1] if name == id_field else shape),
                False,
            )
        elif (array := as_array(name, value, least_axes=0)).ndim:
            read[name], shape = array, array.shape
    return read, are_all


def array_in_time(name: str, value: Any, late: Late) -> Array:
    """As `as_array`, but a long Python list is read in parts, with a look at the clock before each."""
    if not is_list(value) or (values := _values_in(value)) <= FEW_VALUES:
        return as_array(name, value)
    if late():
        raise TooLate
    if values <= LISTED_VALUES:
        return as_array(name, value)
    at_once, parts = LISTED_VALUES * len(value) // values, []
    for run in _slices(value, at_once or 1, late):
        part = as_array(name, run) if at_once else array_in_time(name, run[0], late)
        parts.append(part if at_once else part[None])
    if len({part.shape[1:] for part in parts}) > 1:
        raise TypeError(f"Give `{name}` as a NumPy array or a tensor on the CPU (its rows differ in shape).")
    if len({part.dtype for part in parts}) > 1 and not isinstance(value, range):
        return _promoted(name, value, (len(value), *parts[0].shape[1:]), late)
    dtype = as_array(name, [np.empty(0, part.dtype) for part in parts]).dtype  # as NumPy would promote them
    whole, at = np.empty((len(value), *parts[0].shape[1:]), dtype), 0
    for part in parts:
        for source, target in pieces(part, whole[at : at + len(part)]):
            if late():
                raise TooLate
            target[...] = source
        at += len(part)
    return whole


def _promoted(name: str, value: Sequence[Any], shape: tuple[int, ...], late: Late) -> Array:
    """Read a list of unlike types as NumPy does: promote value by value, and convert each only once."""
    dtype = None
    for _, run in _runs(value, shape, late):
        if not isinstance(run, SEQUENCES):
            found = run.dtype
        else:
            found = as_array(name, run if dtype is None else [np.zeros(np.shape(run[0]), dtype), *run]).dtype
        dtype = found if dtype is None else as_array(name, [np.empty(0, dtype), np.empty(0, found)]).dtype
    whole = np.empty(shape, dtype)
    for where, run in _runs(value, shape, late):
        whole[where] = np.asarray(run, dtype)
    return whole


def _runs(value: Any, shape: tuple[int, ...], late: Late) -> Iterator[tuple[tuple[int | slice, ...], Any]]:
    """A nested list in parts that are quick to read, each with its place."""
    value = value if is_list(value) else np.asarray(value)
    at_once = LISTED_VALUES // max(1, math.prod(shape[1:]))
    for at, rows in enumerate(_slices(value, at_once or 1, late)):
        if at_once:
            yield (slice(at * at_once, (at + 1) * at_once),), rows
        else:
            yield from (((at, *where), run) for where, run in _runs(rows[0], shape[1:], late))


def _slices(value: Any, length: int, late: Late) -> Iterator[Any]:
    """With a look at the clock before each. A deque, for one, cannot be sliced."""
    rows = None if isinstance(value, (*SEQUENCES, np.ndarray)) else iter(value)
    for at in range(0, len(value), length):
        if late():
            raise TooLate
        yield value[at : at + length] if rows is None else list(islice(rows, length))


def is_list(value: Any) -> bool:
    """Whether NumPy would read it item by item, as it does a list."""
    kind = type(value)
    if kind is np.ndarray or kind in SEQUENCES:
        return kind is not np.ndarray
    if isinstance(value, (*SINGLE, Mapping)) or not (
        hasattr(kind, "__len__") and hasattr(kind, "__getitem__")
    ):
        return False
    if any(hasattr(value, name) for name in ("__array__", "__array_interface__", "__array_struct__")):
        return False
    try:
        memoryview(value).release()
    except (TypeError, ValueError, BufferError) as error:
        raise_if_a_handlers(error)
        return True
    return False


def _values_in(value: Any) -> int:
    """Estimate how many values a nested list has, from the first item at each depth.

    It is 0 for what is too deep for NumPy, which then refuses it.
    """
    values = 1
    for _ in range(MAX_AXES):
        if not is_list(value) or not len(value):
            return values * max(1, math.prod(getattr(value, "shape", ())))
        values, value = values * len(value), next(iter(value))
    return 0


def as_array(name: str, value: Any, least_axes: int = 1) -> Array:
    try:
        array = value if type(value) is np.ndarray else np.asarray(_unmasked(value))
    except _Masked:
        raise ValueError(
            f"Fill the masked cells of `{name}`, as `.filled(np.nan)` does, and put the mask as a field if "
            "training needs it: what lies under a mask would arrive as data."
        ) from None
    except (TypeError, ValueError, RuntimeError) as error:
        raise_if_a_handlers(error)
        raise TypeError(f"Give `{name}` as a NumPy array or a tensor on the CPU ({error}).") from None
    if array.dtype.hasobject:
        raise TypeError(f"Give `{name}` a dtype that holds no Python objects, not {array.dtype}.")
    if array.ndim < least_axes:
        raise ValueError(f"Give `{name}` as an array with a first axis, or as a list of such arrays.")
    return array


def _unmasked(value: Any, depth: int = 0) -> Any:
    """The same, with every array in it read. NumPy would drop their masks without a word.

    A netCDF variable has no mask until it is read, and is read only once.
    """
    if not is_list(value):
        read = np.asanyarray(value.detach() if hasattr(value, "detach") else value)
        if isinstance(mask := getattr(read, "mask", None), np.ndarray | np.generic) and np.count_nonzero(
            mask
        ):
            raise _Masked
        return read
    if depth == MAX_AXES:
        raise ValueError("it is nested too deeply")
    kinds = set(map(type, value))
    if kinds.issubset(NUMBERS):
        return value
    has_text = any(issubclass(kind, TEXTS) for kind in kinds)
    if has_text and any(isinstance(row, TEXTS) and len(row) > MAX_LETTERS for row in value):
        raise ValueError(f"a string in a list may have at most {MAX_LETTERS} letters")
    if all(issubclass(kind, SINGLE) for kind in kinds):
        return value
    return [row if isinstance(row, SINGLE) else _unmasked(row, depth + 1) for row in value]


def pieces(source: Array, target: Array) -> Iterator[tuple[Array, Array]]:
    """The same parts of both, in order, none larger than a chunk unless it is a single value."""
    if source.nbytes <= CHUNK_BYTES or source.size == 1:
        yield source, target
    elif len(source) == 1:
        yield from pieces(source[0], target[0])
    else:
        half = len(source) // 2
        yield from pieces(source[:half], target[:half])
        yield from pieces(source[half:], target[half:])


def plain_copy(source: Array, target: Array) -> None:
    """`target` is contiguous."""
    if source.flags.c_contiguous:
        flat, out = (array.reshape(-1).view(np.uint8) for array in (source, target))
        columns.gather_runs(flat, np.zeros(1, np.int64), np.full(1, len(flat), np.int64), out)
    else:
        target[...] = source
