"""Steps Adam a piece at a time, and hashes each piece while it is still in the cache.

A whole step and then a digest would each read the state from memory, and an Adam that is not fused would read
it several times more. Here PyTorch's own kernels step pieces that are a hash's chunks (`core/hashing.py`), so
both the bits and the digest are those of the whole step. See journal/calm-version.md.
"""

from collections import deque
from collections.abc import Iterator
from itertools import pairwise
from typing import Any, NamedTuple

import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.optim import Adam, AdamW, Optimizer
from torch.optim.adam import adam

from headrace.core import hashing
from headrace.trainer.threads import side_by_side

LEAST_BYTES = 2 << 20  # of weights: a smaller state stays in the cache anyway
LEAST_UNFUSED_BYTES = 512 << 10  # for each tensor: with less, threads mostly wait for the interpreter lock
PARCELS_PER_THREAD = 2
MOMENTS = ("exp_avg", "exp_avg_sq", "max_exp_avg_sq")


class _Piece(NamedTuple):
    tensors: tuple[Tensor, ...]  # the gradient, and then what is written: the weights and the moments
    written: tuple[NDArray[Any], ...]
    step: Tensor
    hashes: list[int]  # of `written`, once it is stepped


class _Swept(NamedTuple):
    """One parameter's part in a step."""

    written: list[Tensor]
    gradient: Tensor
    step: Tensor

    def pieces(self) -> list[_Piece]:
        tensors = [self.gradient, *(each.detach() for each in self.written)]
        if self.gradient.nbytes <= hashing.CHUNK_BYTES:
            return [_Piece(tuple(tensors), tuple(each.numpy() for each in tensors[1:]), self.step, [])]
        length = hashing.CHUNK_BYTES // self.gradient.itemsize
        parts = zip(*(each.view(-1).split(length) for each in tensors), strict=True)  # type: ignore[no-untyped-call]
        arrays = zip(*(hashing.chunks_of(each.numpy()) for each in tensors[1:]), strict=True)
        return [_Piece(*each, self.step, []) for each in zip(parts, arrays, strict=True)]


def sweep(optimizer: Optimizer, stand_ins: dict[Tensor, Tensor], threads: int) -> list[tuple[Tensor, int]]:
    """Steps one that `only_reads_gradients`, with the stand-ins' gradients, on up to so many threads.

    Returns each tensor that it wrote, with its hash. If that is none, it has done nothing.
    """
    if not (groups := _plan(optimizer, stand_ins)):
        return []
    pieces = [[each.pieces() for each in swept] for _, swept in groups]
    parcels = deque(
        (group, parcel)
        for (group, _), of_group in zip(groups, pieces, strict=True)
        for parcel in _parcels([piece for some in of_group for piece in some])
    )
    torch._foreach_add_([each.step for _, swept in groups for each in swept], 1)

    def work(_: int) -> None:
        while (
            parcels and torch.get_num_threads() == 1
        ):  # which a thread of a pool may have set only for itself
            try:
                taken = parcels.popleft()
            except IndexError:  # another has taken the last
                return
            _step(*taken)

    side_by_side(work, [*range(max(1, min(threads, len(parcels) // PARCELS_PER_THREAD)))])
    return [
        (tensor, hashing.combine([piece.hashes[number] for piece in some]))
        for (_, swept), of_group in zip(groups, pieces, strict=True)
        for each, some in zip(swept, of_group, strict=True)
        for number, tensor in enumerate(each.written)
    ]


def _plan(optimizer: Optimizer, stand_ins: dict[Tensor, Tensor]) -> list[tuple[dict[str, Any], list[_Swept]]]:
    """Empty unless every tensor is plain, has been stepped before, and lies apart from the others."""
    if type(optimizer) not in (Adam, AdamW) or torch.get_num_threads() != 1:
        return []
    is_fused = all(group["fused"] for group in optimizer.param_groups)
    least = max(LEAST_BYTES, 0 if is_fused else LEAST_UNFUSED_BYTES * len(stand_ins))
    if sum(each.nbytes for each in stand_ins) < least:
        return []
    groups: list[tuple[dict[str, Any], list[_Swept]]] = []
    extents = []
    for group in optimizer.param_groups:
        has_tensor = any(isinstance(value, Tensor) for value in (*group.values(), *group["betas"]))
        if has_tensor or group["capturable"] or "decoupled_weight_decay" not in group:  # as in PyTorch 2.6
            return []
        groups.append((group, []))
        for parameter in group["params"]:
            if (gradient := stand_ins[parameter].grad if parameter in stand_ins else None) is None:
                continue
            state = optimizer.state.get(parameter, {})
            written = [parameter, *(state.get(name) for name in MOMENTS[: 2 + bool(group["amsgrad"])])]
            if not all(_is_plain(each, gradient) for each in (gradient, *written)):
                return []
            groups[-1][1].append(_Swept(written, gradient, state["step"]))
            extents += [(each.data_ptr(), each.nbytes) for each in (*written, state["step"])]
    is_apart = all(
        start + nbytes <= following for (start, nbytes), (following, _) in pairwise(sorted(extents))
    )
    return groups if extents and is_apart else []


def _is_plain(tensor: Any, like: Tensor) -> bool:
    return (
        type(tensor) in (Tensor, torch.nn.Parameter)
        and tensor.dtype is like.dtype
        and tensor.dtype in (torch.float32, torch.float64)
        and tensor.is_cpu
        and tensor.layout is torch.strided
        and tensor.is_contiguous()
        and tensor.shape == like.shape
    )


def _parcels(pieces: list[_Piece]) -> Iterator[list[_Piece]]:
    """Small pieces go together, since each call of a kernel gives up the interpreter lock."""
    parcel: list[_Piece] = []
    nbytes = 0
    for piece in pieces:
        if parcel and (
            nbytes + piece.written[0].nbytes > hashing.CHUNK_BYTES
            or piece.tensors[0].dtype is not parcel[0].tensors[0].dtype
        ):
            yield parcel
            parcel, nbytes = [], 0
        parcel.append(piece)
        nbytes += piece.written[0].nbytes
    if parcel:
        yield parcel


def _step(group: dict[str, Any], parcel: list[_Piece]) -> None:
    """The counts of steps are those after it."""
    gradients, weights, *moments = map(list, zip(*(piece.tensors for piece in parcel), strict=True))
    lists = weights, gradients, moments[0], moments[1], moments[2] if group["amsgrad"] else []
    settings = {name: group[name] for name in ("lr", "weight_decay", "eps", "amsgrad", "maximize")}
    settings["beta1"], settings["beta2"] = group["betas"]
    if group["fused"]:
        kernel = torch._fused_adamw_ if group["decoupled_weight_decay"] else torch._fused_adam_
        kernel(*lists, [piece.step for piece in parcel], **settings)
    else:
        settings |= {name: group[name] for name in ("foreach", "decoupled_weight_decay")}
        adam(*lists, [piece.step - 1 for piece in parcel], fused=False, **settings)
    for piece in parcel:
        piece.hashes.extend(map(hashing.hash_chunk, piece.written))
