"""Refuses a Loader's transform that leaves samples out, since the ledger would call them used (P2).

A transform may return anything, so the result's shape proves nothing: fewer rows may be a sum, or samples
side by side. So its calls of PyTorch are watched. It is refused only if all that it returns comes from
choices among the samples' rows, and some sample is in none of those. What cannot be followed is taken on
trust, as is whatever a loop computes from its batch.
"""

from collections.abc import Callable
from enum import IntEnum
from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils.weak import WeakIdKeyDictionary

from headrace.core.errors import HeadraceError
from headrace.trainer.batch import Batch
from headrace.trainer.optimizer.optimizing import contents

# If the first axis is as long after one of these as before, it still runs over the samples.
KEEP_ROWS = {"to", "cpu", "cuda", "float", "double", "half", "bfloat16", "clone", "contiguous", "detach"}
KEEP_ROWS |= {"add", "sub", "mul", "div", "abs", "log", "tanh", "clamp", "unsqueeze", "flatten", "cat"}


class _Made(IntEnum):
    """Of what a tensor is made."""

    OF_A_CHOICE = 1
    OF_ALL_BY_ROW = 2
    OF_ALL = 3


def transformed(transform: Callable[[Batch], Any], batch: Batch) -> Any:
    with _RowWatcher(batch) as watcher:
        result = transform(batch)
    # Rows that have no target must be left out of a loss.
    if not any(each._has_unmatched and each._was_mask_read for each in batch.kinds.values()):
        watcher.refuse_left_out(result)
    return result


class _RowWatcher(TorchFunctionMode):
    def __init__(self, batch: Batch) -> None:
        self._samples, self._chosen = len(batch), set[int]()
        self._made: Any = WeakIdKeyDictionary()
        for samples in batch.kinds.values():
            made = _Made.OF_ALL_BY_ROW if len(samples) == len(batch) else _Made.OF_ALL
            self._made.update({each: made for each in _tensors_in(samples._fields)})

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = function(*args, **kwargs or {})
        if not torch.compiler.is_compiling():
            sources = {self._made.get(each) for each in _tensors_in([args, kwargs])} - {None}
            for tensor in _tensors_in(result) if sources else ():
                self._made[tensor] = self._made_by(
                    getattr(function, "__name__", ""), args, max(sources), tensor
                )
        return result

    def refuse_left_out(self, result: Any) -> None:
        plain = dict, list, tuple, int, float, str, type(None)
        parts = [each for each in contents(result) if not isinstance(each, plain)]
        are_chosen = (
            isinstance(each, Tensor)
            and self._made.get(each) is _Made.OF_A_CHOICE
            and not self._is_whole(each)
            for each in parts
        )
        if parts and all(are_chosen) and len(self._chosen) < self._samples:
            raise HeadraceError(
                f"The Loader's transform kept {len(self._chosen)} of {self._samples} samples, but the ledger "
                "would call them all used: return them all with a mask for the loss, or leave them out in "
                "the simulation. To pass over a whole batch, call trainer.skip()."
            )

    def _made_by(self, name: str, args: Any, source: _Made, result: Tensor) -> _Made:
        index = _index_of_rows(name, args)
        if index is not None and self._made.get(args[0]) is _Made.OF_ALL_BY_ROW:
            rows = set(torch.arange(self._samples, device="cpu")[index].view(-1).tolist())
            if len(rows) < self._samples:
                self._chosen |= rows
                return _Made.OF_A_CHOICE
        keeps_rows = (index is not None or name in KEEP_ROWS) and self._is_whole(result)
        return source if keeps_rows or source is _Made.OF_A_CHOICE else _Made.OF_ALL

    def _is_whole(self, tensor: Tensor) -> bool:
        return tensor.is_nested or tensor.shape[:1] == (self._samples,)


def _tensors_in(value: Any) -> list[Tensor]:
    return [each for each in contents(value) if isinstance(each, Tensor)]


def _index_of_rows(name: str, args: Any) -> Any:
    """What a call takes along the first axis, if that stays the first. Otherwise None."""
    if name == "index_select" and len(args) == 3 and args[1] == 0:
        return args[2].cpu()
    if name != "__getitem__":
        return None
    first, *rest = (args[1] or [...]) if isinstance(args[1], tuple) else [args[1]]
    if not all(each is None or each is ... or isinstance(each, slice | int) for each in rest):
        return None
    if isinstance(first, list) or getattr(first, "ndim", 0) == 1:
        return first.cpu() if isinstance(first, Tensor) else first
    return first if isinstance(first, slice) else None
