"""Steps a fused Adam a piece at a time, and hashes each piece while it is still in the cache.

A whole step and then a digest would each read the state from memory. Here PyTorch's own kernel steps pieces
that are a hash's chunks (`core/hashing.py`), so both the bits and the digest are those of the whole step.
See journal/one-pass.md.
"""

from collections import deque
from collections.abc import Callable, Collection, Iterator
from itertools import pairwise
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.optim import Adam, AdamW, Optimizer

from headrace.core import hashing
from headrace.trainer.threads import side_by_side

LEAST_BYTES = 2 << 20  # of weights: a smaller state stays in the cache anyway
DTYPES = (torch.float32, torch.float64)  # NumPy has no bfloat16, and complex values take another kernel
LEAST_TENSOR_BYTES = 128 << 10  # on average: with less, a piece's Python costs more than it saves
PARCELS_PER_THREAD = 2
MOMENTS = ("exp_avg", "exp_avg_sq", "max_exp_avg_sq")

ReadMean = Callable[[Tensor, int, int], Tensor]  # a parameter's gradient, from one value up to another


class _Swept(NamedTuple):
    """One parameter's part in a step."""

    group: dict[str, Any]
    written: list[Tensor]  # the parameter, and then its moments
    step: Tensor
    hashes: dict[int, list[int]]  # of `written`, by the start of each piece that has been stepped


class _Piece(NamedTuple):
    of: _Swept
    start: int
    stop: int


class Sweep:
    """One step of an optimizer that `only_reads_gradients`."""

    def __init__(self, swept: list[_Swept]) -> None:
        self._swept = swept

    @classmethod
    def plan(cls, optimizer: Optimizer, used: Collection[Tensor], dtype: torch.dtype) -> "Sweep | None":
        """Only if all that is `used` is plain, has been stepped before, and lies apart from the rest."""
        if type(optimizer) not in (Adam, AdamW) or dtype not in DTYPES or torch.get_num_threads() != 1:
            return None
        groups, swept = optimizer.param_groups, []
        least = max(LEAST_BYTES, LEAST_TENSOR_BYTES * len(used))
        if not all(map(_is_known, groups)) or sum(each.nbytes for each in used) < least:
            return None
        for group in groups:
            for parameter in filter(used.__contains__, group["params"]):
                state = optimizer.state.get(parameter, {})
                written = [parameter, *(state.get(name) for name in MOMENTS[: 2 + bool(group["amsgrad"])])]
                if not all(_is_plain(each, dtype) and each.shape == parameter.shape for each in written):
                    return None
                swept.append(_Swept(group, written, state["step"], {}))
        extents = sorted((t.data_ptr(), t.nbytes) for each in swept for t in (*each.written, each.step))
        is_apart = all(start + nbytes <= following for (start, nbytes), (following, _) in pairwise(extents))
        return cls(swept) if swept and is_apart else None

    def run(self, read: ReadMean, threads: int) -> list[tuple[Tensor, int]]:
        """On up to so many threads. Returns each tensor that it wrote, with its hash."""
        parcels = deque(self._parcels())
        views = []  # freeing a tensor gives up the interpreter lock too, so that waits until the threads end
        torch._foreach_add_([each.step for each in self._swept], 1)

        def work(_: int) -> None:
            while torch.get_num_threads() == 1:  # the caller may have set that for its own thread only
                try:
                    parcel = parcels.popleft()
                except IndexError:
                    return
                views.append(_step(parcel, read))

        side_by_side(work, [*range(max(1, min(threads, len(parcels) // PARCELS_PER_THREAD)))])
        return [
            (tensor, hashing.combine([hashes[number] for _, hashes in sorted(each.hashes.items())]))
            for each in self._swept
            for number, tensor in enumerate(each.written)
        ]

    def _parcels(self) -> Iterator[list[_Piece]]:
        """Small pieces go together, since each call of a kernel gives up the interpreter lock."""
        parcel: list[_Piece] = []
        longest = room = hashing.CHUNK_BYTES // self._swept[0].written[0].itemsize
        for each in self._swept:
            count = each.written[0].numel()
            for start in range(0, count or 1, longest):
                stop = min(start + longest, count)
                if parcel and (stop - start > room or each.group is not parcel[0].of.group):
                    yield parcel
                    parcel, room = [], longest
                parcel.append(_Piece(each, start, stop))
                room -= stop - start
        yield parcel


def _is_known(group: dict[str, Any]) -> bool:
    if not group["fused"] or "decoupled_weight_decay" not in group:  # which PyTorch 2.6 lacks
        return False
    return not (group["capturable"] or any(isinstance(v, Tensor) for v in (*group.values(), *group["betas"])))


def _is_plain(tensor: Any, dtype: torch.dtype) -> bool:
    is_dense = type(tensor) in (Tensor, torch.nn.Parameter) and tensor.layout is torch.strided
    return is_dense and tensor.dtype is dtype and tensor.is_cpu and tensor.is_contiguous()


def _step(parcel: list[_Piece], read: ReadMean) -> list[list[Tensor]]:
    """The counts of steps are already those after it. Returns the views that it made of the state."""
    group, steps = parcel[0].of.group, [piece.of.step for piece in parcel]
    arrays = [[t.numpy(force=True).reshape(-1)[start:stop] for t in of.written] for of, start, stop in parcel]
    weights, *moments = ([*map(torch.from_numpy, alike)] for alike in zip(*arrays, strict=True))
    gradients = [read(of.written[0], start, stop) for of, start, stop in parcel]
    lists = weights, gradients, moments[0], moments[1], moments[2] if group["amsgrad"] else []
    settings = {name: group[name] for name in ("lr", "weight_decay", "eps", "amsgrad", "maximize")}
    settings["beta1"], settings["beta2"] = group["betas"]
    kernel = torch._fused_adamw_ if group["decoupled_weight_decay"] else torch._fused_adam_
    kernel(*lists, steps, **settings)
    hashes = iter(hashing.hash_chunks([array for written in arrays for array in written]))
    for piece, written in zip(parcel, arrays, strict=True):
        piece.of.hashes[piece.start] = [next(hashes) for _ in written]
    return [weights, *moments]
