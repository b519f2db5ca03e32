"""The batch that the training loop sees: its samples, copied out of the stager's memory column by column."""

import copy
import weakref
from collections import deque
from contextlib import suppress
from functools import cached_property
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from headrace.core.columns import LENGTH, POSITION, Bytes, Ragged, gather_runs, parse_attributes, parse_schema
from headrace.core.errors import HeadraceError
from headrace.core.messages import BatchRef, Part
from headrace.core.samples import Permutation, SampleId
from headrace.core.settings.config import Config
from headrace.protocol.replica.batches import between
from headrace.ring.declaration import MATCHED, TARGET
from headrace.trainer.loop.attributes import guarded
from headrace.trainer.loop.modes import outside_modes

LEAST_BYTES = 256 << 10  # malloc does well with anything smaller
MOST_SPARES = 16

Runs = tuple[NDArray[np.int64], NDArray[np.int64]]  # the starts and the sizes of a column's parts, in bytes


class Recycler:
    """Memory for batches, used again once the user has let go of it.

    malloc hands large arrays back to the kernel, so each new batch would be faulted in and zeroed before it
    was filled. Here an array's memory is kept when the last view or tensor of it dies.

    Any thread may take arrays or drop them.
    """

    def __init__(self) -> None:
        self._spares: deque[Bytes] = deque(maxlen=MOST_SPARES)

    def take(self, nbytes: int) -> Bytes:
        """Uninitialised, and the caller's for as long as it refers to any of it."""
        if nbytes < LEAST_BYTES:
            return np.empty(nbytes, np.uint8)
        room = self._spare(nbytes)
        if room is None:
            room = np.empty(nbytes + nbytes // 4, np.uint8)  # ragged columns vary
        # Built on a memoryview, not sliced: only then do its views keep it alive, and not just the room.
        array = np.frombuffer(room.data, np.uint8, nbytes)
        weakref.finalize(array, self._spares.append, room)
        return array

    def _spare(self, nbytes: int) -> Bytes | None:
        with suppress(IndexError):  # another thread took the last
            for _ in range(len(self._spares)):
                room = self._spares.popleft()
                if nbytes <= len(room) <= 2 * nbytes:
                    return room
                self._spares.append(room)
        return None


_recycler = Recycler()


class Placement:
    """Where a batch's fields are put: in ordinary memory, unless a subclass takes them on to a device."""

    def take(self, nbytes: int) -> Bytes:
        return _recycler.take(nbytes)

    def gathered(self, memory: Bytes, runs: Runs, shape: tuple[int, ...], dtype: Any) -> Any:
        """A field's tensor, if the device reads these runs of the memory itself. Otherwise None."""
        return None

    def tensor(self, array: NDArray[Any]) -> Any:
        try:
            return torch.from_numpy(array)
        except (TypeError, ValueError):  # PyTorch lacks the dtype, or its byte order
            return array

    def wait(self) -> None:
        """Until the tensors may be used."""


class Samples:
    """A batch's samples of one kind, with where each came from.

    `len(samples)` and `samples[name]` are as for a batch, and are needed if two kinds share a field's name.
    The properties are NumPy arrays with one entry a sample, unless they say otherwise.
    """

    def __init__(
        self, kind: str, schema: bytes, parts: list[Part], memory: Bytes, config: Config, place: Placement
    ) -> None:
        self.kind, self._parts, self._config, self._place = kind, parts, config, place
        self._schema = schema
        self._counts = [len(part.span) for part in parts]
        self._count = sum(self._counts)
        fields = parse_schema(schema)
        ragged = [field.name for field in fields if field.ragged]
        columns = (_runs_of(parts, column) for column in range(len(ragged) + len(fields)))
        self._offsets = offsets = dict[str, NDArray[np.int64]]()
        for name in ragged:
            offsets[name] = np.zeros(self._count + 1, np.int64)
            np.cumsum(
                _gather(memory, next(columns), place).view(LENGTH), dtype=np.int64, out=offsets[name][1:]
            )
        self._fields: dict[str, Any] = {}
        self._masks: list[str] = []  # those that are false for some row
        self._read: set[str] = set()  # the fields that the loop has asked for
        for field, runs in zip(fields, columns, strict=True):
            rows = int(offsets[field.name][-1]) if field.ragged else self._count
            shape, is_mask = (rows, *field.shape), field.name.rpartition("/")[2] == MATCHED
            if (
                is_mask
                or field.name == POSITION
                or (values := place.gathered(memory, runs, shape, field.dtype)) is None
            ):
                array = np.ndarray(shape, field.dtype, _gather(memory, runs, place))
                if is_mask and not array.all():
                    self._masks.append(field.name)
                values = array if field.name == POSITION else place.tensor(array)
            self._fields[field.name] = (
                Ragged(values, place.tensor(offsets[field.name])) if field.ragged else values
            )

    def __len__(self) -> int:
        return self._count

    def __contains__(self, name: object) -> bool:
        return name in self._fields

    def __getitem__(self, name: str) -> Any:
        if name not in self._fields:
            raise KeyError(f"The kind {self.kind!r} has no field {name!r}: use one of {self.names}.")
        self._read.add(name)
        self._place.wait()
        return self._fields[name]

    def __repr__(self) -> str:
        return f"Samples({self._count} of {self.kind!r}: {', '.join(self.names)})"

    @property
    def names(self) -> list[str]:
        """A list of the fields' names, those of a target included."""
        return [name for name in self._fields if name != POSITION]

    @cached_property
    def rank(self) -> NDArray[np.int64]:
        """The rank that put it."""
        return self._each([part.span.put.rank for part in self._parts], np.int64)

    @cached_property
    def member(self) -> NDArray[np.int64]:
        """Its member of an ensemble; 0 if the run is none."""
        member_of = self._config.simulation.member_of
        return self._each([member_of(part.span.put.rank) for part in self._parts], np.int64)

    @cached_property
    def incarnation(self) -> NDArray[np.int64]:
        """Which life of that rank put it."""
        return self._each([part.span.put.incarnation for part in self._parts], np.int64)

    @cached_property
    def step(self) -> NDArray[np.int64]:
        """The simulation's step."""
        return self._each([part.span.put.step for part in self._parts], np.int64)

    @cached_property
    def fresh(self) -> NDArray[np.bool_]:
        """False for each sample that is replayed, or that an earlier job has saved."""
        return self._each([part.fresh for part in self._parts], np.bool_)

    @cached_property
    def chance(self) -> NDArray[np.float64]:
        """The probability with which it was kept. Weight by its inverse to estimate all that was put.

        It is 1 under a light load, and less wherever the keep rate, the policy's weights, a rank's deadline
        or a stager's buffer thinned the stream. A replayed sample has that of its first use, times its
        weight in replay, and at most 1. It corrects only in part for a rank that is short of time or room.
        """
        return self._each([part.chance for part in self._parts], np.float64)

    @cached_property
    @outside_modes
    def index(self) -> NDArray[np.int64]:
        """Its number among the samples of its rank, step and kind."""
        spans = [part.span for part in self._parts]
        indices = [
            span.put.first + Permutation(self._config.run.seed, span.put).indices(span.lo, span.hi)
            for span in spans
        ]
        return np.concatenate(indices) if indices else np.empty(0, np.int64)

    @cached_property
    @outside_modes
    def position(self) -> NDArray[np.int64]:
        """A row a sample: `origin` plus the tile's first cell, halo not counted, or the bunch's first row.

        For a kind that is not cut, it is `index`.
        """
        if POSITION not in self._fields:
            return self.index[:, None]
        return np.asarray(self._fields[POSITION])

    @cached_property
    @outside_modes
    def attributes(self) -> dict[str, Any]:
        """The dictionary that was declared, or `{}`."""
        return guarded(parse_attributes(self._schema))

    @cached_property
    @outside_modes
    def ids(self) -> list[SampleId]:
        """A list of the samples' identities."""
        columns = (self.rank, self.incarnation, self.step, self.index)
        return [
            SampleId(rank, incarnation, step, self.kind, index)
            for rank, incarnation, step, index in zip(*(column.tolist() for column in columns), strict=True)
        ]

    def _part(self, lo: int, hi: int) -> "Samples":
        """Its samples lo..hi-1, in the same memory."""
        part = object.__new__(Samples)
        own = {name: value for name, value in vars(self).items() if not hasattr(Samples, name)}  # none cached
        vars(part).update(own, _parts=between(self._parts, lo, hi), _count=hi - lo, _fields={}, _offsets={})
        part._counts = [len(each.span) for each in part._parts]
        part._read = set()
        self._place.wait()
        for name, field in self._fields.items():
            if (offsets := self._offsets.get(name)) is None:
                part._fields[name] = field[lo:hi]
                continue
            first, stop = int(offsets[lo]), int(offsets[hi])
            part._offsets[name] = offsets[lo : hi + 1] - first
            part._fields[name] = Ragged(field.values[first:stop], field.offsets[lo : hi + 1] - first)
        return part

    @outside_modes
    def _each(self, by_part: list[Any], dtype: type) -> NDArray[Any]:
        return np.repeat(np.array(by_part, dtype), np.array(self._counts, np.int64))


class Batch:
    """The samples for one step of training. It owns its data, so it may be kept.

    `len(batch)` counts the samples of all kinds. `batch[name]` is a field: a tensor, a `Ragged` of tensors,
    or a NumPy array if PyTorch lacks the dtype. `name in batch` works too.

    Attributes:
        kinds (dict[str, Samples]): For each kind that this node has seen so far, even if none is in this
            batch.
        is_repeat (bool): True if `evaluate` gets it only to compare a checkpoint with an earlier one, or to
            try a sample that trainers have died with. It is then no part of the held-out loss.
    """

    def __init__(self, ref: BatchRef, memory: Bytes, config: Config, place: Placement | None = None) -> None:
        place = place or Placement()
        parts: dict[str, list[Part]] = {kind: [] for kind in sorted(ref.schemas)}
        for part in ref.parts:
            parts[part.span.put.kind].append(part)
        self.kinds = {
            kind: Samples(kind, ref.schemas[kind], parts[kind], memory, config, place) for kind in parts
        }
        self.is_repeat = ref.is_repeat
        self._parts, self._shortened_to = ref.parts, 0

    def __len__(self) -> int:
        return sum(map(len, self.kinds.values()))

    def __contains__(self, name: object) -> bool:
        return any(name in samples for samples in self.kinds.values())

    def __getitem__(self, name: str) -> Any:
        owners = [kind for kind, samples in self.kinds.items() if name in samples]
        if not owners:
            raise KeyError(f"No field {name!r} has been seen yet: test `{name!r} in batch`. This is {self}.")
        if len(owners) > 1:
            raise ValueError(
                f"The kinds {owners} all have a field {name!r}: use batch.kinds[kind][{name!r}]."
            )
        return self.kinds[owners[0]][name]

    @cached_property
    @outside_modes
    def fresh(self) -> NDArray[np.bool_]:
        """False for each sample that is replayed. Several kinds follow each other as in `kinds`."""
        return np.concatenate([np.empty(0, np.bool_), *(samples.fresh for samples in self.kinds.values())])

    @outside_modes
    def _part(self, lo: int, hi: int) -> "Batch":
        """Its samples lo..hi-1 in the order in which they were served, which mixes the kinds."""
        part, before = copy.copy(self), between(self._parts, 0, lo)
        vars(part).pop("fresh", None)
        part._parts, part.kinds = between(self._parts, lo, hi), {}
        for kind, samples in self.kinds.items():
            first, count = (
                sum(len(each.span) for each in some if each.span.put.kind == kind)
                for some in (before, part._parts)
            )
            part.kinds[kind] = samples._part(first, first + count)
        return part

    def _shorten(self, samples: int) -> None:
        self.__dict__ = vars(self._part(0, samples)) | {"_shortened_to": samples}

    def _require_mask(self) -> None:
        """Raises if a loss may have taken the zeros of a row that has no target for data."""
        for kind, samples in self.kinds.items():
            for mask in (mask for mask in samples._masks if mask not in samples._read):
                if any(name.startswith(TARGET + mask.removesuffix(MATCHED)) for name in samples._read):
                    raise HeadraceError(
                        f"Some rows of {kind!r} were not found again by their id, so their targets are "
                        f'zeros: take the loss only where batch.kinds["{kind}"]["{mask}"] is true.'
                    )

    def __repr__(self) -> str:
        return f"Batch({', '.join(map(repr, self.kinds.values()))})"


def _runs_of(parts: list[Part], column: int) -> Runs:
    extents = np.array([part.extents[column] for part in parts], np.int64).reshape(-1, 2)
    return extents[:, 0].copy(), extents[:, 1] - extents[:, 0]


def _gather(memory: Bytes, runs: Runs, place: Placement) -> Bytes:
    starts, sizes = runs
    out = place.take(int(sizes.sum()))
    gather_runs(memory, starts, sizes, out)
    return out
