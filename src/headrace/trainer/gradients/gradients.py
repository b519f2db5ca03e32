"""The trained parameters' part of the vector: every gradient in C order, then a flag for each.

A flag is the number of samples that gave the parameter a gradient. If its mean is 0, no trainer used
the parameter, and the optimizer sees None, as it would on one machine. On a bfloat16 wire the gradients
are packed two to an element, and on an int8 wire in blocks (`core/native/int8.py`); the flags never are. So a
*value* is one number of a gradient, and an *element* is one entry of the vector. No block spans two
parameters, whose gradients may differ greatly in size: zeros fill up each one's last block.

A sparse optimizer moves every row that was looked up, even if its gradient is zero. So each row of its
parameters has a flag too, after the others.

This module has the layout, and hands a mean to the optimizer. `writer.py` fills the vector.
"""

import logging
import math
import mmap
import random
import warnings
import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.multiprocessing.reductions import StorageWeakRef

from headrace.core.native import int8, sums
from headrace.core.native.hashing import usable_threads
from headrace.trainer.threads import side_by_side

log = logging.getLogger(__name__)

ALIGNED_VALUES = 16  # PyTorch aligns a new tensor to 64 bytes
VALUES_PER_THREAD = 1 << 20  # for fewer, starting a thread costs more than it saves
COLD_BYTES = 16 << 20  # a vector of this size does not stay in the cache from one round to the next
HOST = torch.device("cpu")
TOO_LARGE = (
    "A gradient times its batch's samples is %.1e, and only %.1e can be summed over trainers, so it is "
    "refused. Unless the training has blown up, divide the loss by a constant, or train in float64."
)


def as_real(tensor: Tensor) -> Tensor:
    return torch.view_as_real(tensor.resolve_conj()) if tensor.is_complex() else tensor


class MeanReader(NamedTuple):
    read: Callable[[int, int, int], NDArray[Any]]  # by a parameter's number, from one value up to another
    scale: float  # by which those are still to be multiplied, for clipping


class Gradients:
    hears_means = False  # it has a use for `mean_ready`

    def __init__(
        self, parameters: list[Tensor], sparse: set[Tensor], wire_dtype: str, device: torch.device = HOST
    ) -> None:
        """For those in `sparse`, the optimizer is handed only the rows that some trainer used."""
        self.parameters = parameters
        reals = [as_real(parameter.detach()) for parameter in parameters]
        double = any(real.dtype == torch.float64 for real in reals)
        self.torch_dtype = torch.float64 if double else torch.float32
        self.dtype = np.dtype(np.float64 if double else np.float32)
        self.places: list[range] = []  # each parameter's values
        self._placings = []
        self.count = 0
        self._grain = int8.VALUES if wire_dtype == "int8" and not double else 1
        for real in reals:
            self.places.append(range(self.count, self.count + real.numel()))
            self._placings.append((real.shape, torch.empty(real.shape, device="meta").stride(), self.count))
            self.count = self.padded(self.places[-1]).stop
        self.bounds = np.array([(place.start, place.stop) for place in self.places], np.int64)
        self.pairs = -(-self.count // 2) if wire_dtype == "bfloat16" and not double else 0
        self.blocks = self.count // int8.VALUES if self._grain > 1 else 0
        self.is_narrow = bool(self.pairs or self.blocks)
        self.value_bytes = 1 if self.blocks else 2 if self.pairs else self.dtype.itemsize
        self._flags_at = self.elements_holding(range(self.count)).stop
        self._seeds = random.Random(0)
        self._largest_term = sums.LARGEST_TERM[self.dtype.name]
        self._has_warned_of_size = False
        self.elements = self._flags_end = self._flags_at + len(parameters)
        self._row_flags: dict[int, slice] = {}  # by the parameter's number
        for number, parameter in enumerate(parameters):
            if parameter in sparse:
                self._row_flags[number] = slice(self.elements, self.elements + len(parameter))
                self.elements += len(parameter)
        self.flagged_rows = self.elements - self._flags_end

        self._copy: NDArray[Any] | None = None  # room for a private copy of the mean
        self._lent: weakref.ref[NDArray[Any]] | None = None
        self._loan: tuple[StorageWeakRef, NDArray[Any]] | None = None  # of a private mapping: see `lend`
        # A gradient needs its parameter's dtype, device and strides. Most can be views of the mean.
        self._viewable = [
            p.dtype == self.torch_dtype and p.device == device and p.stride() == strides
            for p, (_, strides, _) in zip(parameters, self._placings, strict=True)
        ]

    def values_in(self, vector: NDArray[Any]) -> NDArray[Any]:
        """A view with an entry for each value, or of all the blocks. A bfloat16 is shown as its bits."""
        return vector[: self.pairs].view(np.uint16)[: self.count] if self.pairs else vector[: self._flags_at]

    def entries(self, values: range) -> slice:
        """Where these values are in `values_in`."""
        place = self.elements_holding(values) if self.blocks else values
        return slice(place.start, place.stop)

    def padded(self, values: range) -> range:
        """These values, and the zeros that fill their last block."""
        return range(values.start, values.stop + -values.stop % self._grain)

    def new_seed(self) -> int:
        """For rounding one gradient, so that even one that never changes is rounded without bias."""
        return self._seeds.getrandbits(31)

    def write(self, source: NDArray[Any], factor: int, vector: NDArray[Any], start: int, seed: int) -> bool:
        """The values from `start` on become `source * factor`. False if they could spoil a sum."""
        out = self.values_in(vector)[self.entries(range(start, start + len(source)))]
        if self.blocks:
            return self.can_sum(int8.pack(source, factor, out, seed + start // int8.VALUES))
        return self.can_sum(sums.scale(source, factor, out, is_cold=vector.nbytes >= COLD_BYTES))

    def can_sum(self, largest: float) -> bool:
        """Whether values of up to this size can be added to all other trainers'."""
        if self._largest_term < largest < math.inf and not self._has_warned_of_size:
            self._has_warned_of_size = True
            log.warning(TOO_LARGE, largest, self._largest_term)
        return largest <= self._largest_term

    def flags_in(self, vector: NDArray[Any]) -> NDArray[Any]:
        return vector[self._flags_at : self._flags_end]

    def elements_of(self, number: int) -> range:
        """The elements that hold any of that parameter's values."""
        return self.elements_holding(self.places[number])

    def elements_holding(self, values: range) -> range:
        if self.blocks:
            first, stop = values.start // int8.VALUES, int8.blocks_for(values.stop)
            return range(first * int8.ELEMENTS, stop * int8.ELEMENTS)
        return range(values.start // 2, -(-values.stop // 2)) if self.pairs else values

    def elements_read(self, length: int) -> list[range]:
        """Those of a mean that `install` looks at."""
        return [range(length)]

    def grad_of(self, number: int) -> Tensor | None:
        return self.parameters[number].grad

    def dense(self, number: int) -> Tensor | None:
        """That parameter's gradient as it stands: dense, real, and in the precision of the sum."""
        grad = self.grad_of(number)
        if grad is None or (grad.dtype == self.torch_dtype and grad.layout is torch.strided):
            return grad
        # Widened before it is weighted: half precision would overflow in the product.
        return as_real(grad.detach().to_dense()).to(self.torch_dtype)

    def write_flags(self, vector: NDArray[Any], samples: int) -> None:
        self.flags_in(vector)[:] = [0 if p.grad is None else samples for p in self.parameters]
        for number, place in self._row_flags.items():
            vector[place] = 0
            if (grad := self.parameters[number].grad) is not None:
                rows = (grad if grad.is_sparse else grad.to_sparse(1))._indices()[0]
                vector[place][rows.cpu().numpy()] = samples
        self.clear_padding(vector)

    def clear_padding(self, vector: NDArray[Any]) -> None:
        """The spare half of the last pair, if there is one."""
        vector[: self.pairs].view(np.uint16)[self.count :] = 0

    def least_to_send(self, sent_bytes: int) -> int:
        """How many bytes hooks should gather before they write, when they have written so many."""
        return 0

    def mean_ready(self, token: int, vector: NDArray[Any], ranges: list[tuple[int, int]]) -> None:
        """See `interfaces.Replica.mean_ready`."""

    def applying(self, token: int, decision: object) -> AbstractContextManager[None]:
        """Surrounds an update, whose token says whether `install` may use what `mean_ready` heard."""
        return nullcontext()

    def install(self, mean: NDArray[Any], clip_norm: float | None, read_only: bool = False) -> None:
        """Make the mean the parameters' gradients.

        With `read_only` the caller vouches that nobody will write to those gradients or keep them. They are
        then views of `mean` itself, unless it has to be widened or clipped. Otherwise they are a copy.
        """
        self._hand_out(mean, self._prepared(mean, clip_norm, read_only))

    def lend(self, mean: NDArray[Any], clip_norm: float | None, is_private: bool) -> None:
        """As `install`, for the script's hooks. A mean that is mapped copy-on-write needs no copy."""
        flat = self._prepared(mean, clip_norm, read_only=is_private)
        if flat.data_ptr() == mean.ctypes.data:
            self._loan = StorageWeakRef(flat.untyped_storage()), mean  # type: ignore[no-untyped-call]
        self._hand_out(mean, flat)

    def end_loan(self) -> None:
        """Once `.grad` is cleared. If a hook has kept one, its pages must not follow the stager's."""
        loan, self._loan = self._loan, None
        if loan and not loan[0].expired():  # type: ignore[no-untyped-call]
            kept = loan[1].view(np.uint8)
            kept[:: mmap.PAGESIZE] |= 0
            kept[-1:] |= 0

    def stand_ins(self, mean: NDArray[Any], clip_norm: float | None) -> dict[Tensor, Tensor]:
        """For each parameter, a tensor in the same memory that has the gradient of a `read_only` install."""
        stand_ins = [parameter.detach() for parameter in self.parameters]
        self._hand_out(mean, self._prepared(mean, clip_norm, read_only=True), stand_ins)
        return dict(zip(self.parameters, stand_ins, strict=True))

    def piece_reader(self, mean: NDArray[Any], clip_norm: float | None) -> MeanReader:
        """Any thread may use it. A narrow wire is widened only then, to be in the cache for its step."""
        flat = self.values_in(mean) if not self.is_narrow else None
        if self.is_narrow and clip_norm is not None:
            flat = self._copy_of(mean)

        def read(number: int, start: int, stop: int) -> NDArray[Any]:
            place = self.places[number]
            if flat is not None:
                return flat[place.start + start : min(place.start + stop, place.stop)]
            values = place[start:stop]
            self._read(mean, self.padded(values), room := np.empty(len(self.padded(values)), self.dtype))
            return room[: len(values)]

        return MeanReader(read, 1.0 if flat is None else _clipping(flat, clip_norm))

    def stand_in(self, number: int, mean: MeanReader) -> Tensor:
        """One of those that `stand_ins` would give."""
        values = mean.read(number, 0, len(self.places[number]))
        flat = _as_tensor(values * mean.scale if mean.scale < 1 else values)
        stand_in, (shape, strides, _) = self.parameters[number].detach(), self._placings[number]
        stand_in.grad = self._fitted(number, flat.as_strided(shape, strides))
        return stand_in

    def _prepared(self, mean: NDArray[Any], clip_norm: float | None, read_only: bool) -> Tensor:
        values = self.values_in(mean)
        if self.is_narrow:
            values = self._copy_of(mean)
        if (scale := _clipping(values, clip_norm)) < 1:
            room = values if self.is_narrow else self._room()
            _in_parts(lambda part: np.multiply(values[part], scale, out=room[part]), self.count)
            values = room
        elif not self.is_narrow and not read_only:
            values = self._copy_of(mean)
        return _as_tensor(values)

    def reader(self, mean: NDArray[Any], read_only: bool) -> Callable[[int], Tensor]:
        """A function that makes one parameter's gradient as `install` would, unclipped, on any thread."""
        flat = _as_tensor(self.values_in(mean)) if read_only and not self.is_narrow else None

        def read(number: int) -> Tensor:
            shape, strides, start = self._placings[number]
            if flat is not None:
                return self._fitted(number, flat.as_strided(shape, strides, start))
            # It is aligned as it would be in a copy of the whole mean, since BLAS may round by alignment.
            place, padding = self.padded(self.places[number]), start % ALIGNED_VALUES
            room = torch.empty(padding + len(place), dtype=self.torch_dtype, device=HOST)
            self._read(mean, place, room.numpy()[padding:])
            return self._fitted(number, room.as_strided(shape, strides, padding))

        return read

    def release_copy(self) -> None:
        """Free the room for a private copy. It is allocated again when it is next needed."""
        self._copy = self._lent = None

    def _read(self, mean: NDArray[Any], values: range, out: NDArray[Any]) -> None:
        source = self.values_in(mean)[self.entries(values)]
        if self.is_narrow:
            (int8.widen if self.blocks else sums.widen)(source, out)
        else:
            out[:] = source

    def _copy_of(self, mean: NDArray[Any]) -> NDArray[Any]:
        room = self._room()
        _in_parts(lambda part: self._read(mean, range(self.count)[part], room[part]), self.count)
        return room

    def _room(self) -> NDArray[Any]:
        """Memory for the gradients: the same every time, unless an optimizer or hook kept the last ones."""
        if self._copy is None or (self._lent and self._lent() is not None):
            self._copy = torch.empty(self.count, dtype=self.torch_dtype, device=HOST).numpy()
        room = self._copy[:]  # a new view, which lives for as long as a gradient that was made from it
        self._lent = weakref.ref(room)
        return room

    def _hand_out(self, mean: NDArray[Any], flat: Tensor, to: list[Tensor] | None = None) -> None:
        """The views are made anew each time: if we kept them, we could not tell when others do."""
        takers = to or self.parameters
        for number, flag in enumerate(self.flags_in(mean).tolist()):
            if flag:
                grad = self._fitted(number, flat.as_strided(*self._placings[number]))
                if place := self._row_flags.get(number):
                    rows = torch.from_numpy(np.flatnonzero(mean[place])).to(grad.device)
                    grad = torch.sparse_coo_tensor(
                        rows[None], grad[rows], grad.shape, is_coalesced=True, check_invariants=False
                    )
                takers[number].grad = grad

    def _fitted(self, number: int, view: Tensor) -> Tensor:
        """That parameter's gradient, from a view of its values."""
        parameter, grad = self.parameters[number], view
        if not self._viewable[number] or parameter.stride() != view.stride():  # a hook may have changed them
            grad = torch.empty_like(parameter)
            as_real(grad).copy_(view)
        return grad


def _clipping(values: NDArray[Any], clip_norm: float | None) -> float:
    return 1.0 if clip_norm is None else min(1.0, clip_norm / (sums.norm(values, _in_parts) + 1e-6))


def _as_tensor(values: NDArray[Any]) -> Tensor:
    if values.flags.writeable:
        return torch.from_numpy(values)
    with warnings.catch_warnings():  # PyTorch warns that it has no read-only tensors
        warnings.simplefilter("ignore", UserWarning)
        return torch.from_numpy(values)


def _in_parts(work: Callable[[slice], object], count: int, grain: int = int8.VALUES) -> None:
    """Call `work` on slices that cover `range(count)`, on a few threads if that is long."""
    parts = max(1, min(usable_threads(), count // VALUES_PER_THREAD))
    starts = [count * part // parts // grain * grain for part in range(parts)]
    side_by_side(work, [*map(slice, starts, [*starts[1:], count])])
