"""Refuses a Loader's transform that leaves samples out, since the ledger would call them used (P2).

A transform may return anything, so the result's shape proves nothing: fewer rows may be a sum, or samples
side by side. So its calls of PyTorch are watched. It is refused only if all that it returns comes from
choices among the samples' rows, and some sample is in none of those. What cannot be followed is taken on
trust, as is whatever a loop computes from its batch.
"""

from collections.abc import Callable
from enum import IntEnum
from numbers import Integral
from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils.weak import WeakIdKeyDictionary

from headrace.core.columns import Ragged
from headrace.core.errors import HeadraceError
from headrace.trainer.batch import Batch
from headrace.trainer.optimizer.optimizing import contents

# If the first axis is as long after one of these as before, it still runs over the samples.
KEEP_ROWS = {"to", "cpu", "cuda", "float", "double", "half", "bfloat16", "clone", "contiguous", "detach"}
KEEP_ROWS |= {"add", "sub", "mul", "div", "abs", "log", "tanh", "clamp", "unsqueeze", "flatten", "cat"}
LEAVE_PYTORCH = {"numpy", "tolist", "item", "__array__", "__dlpack__", "data_ptr"}


class _Made(IntEnum):
    """Of what a tensor is made."""

    OF_A_CHOICE = 1
    OF_ALL_BY_ROW = 2
    OF_ALL = 3


def transformed(transform: Callable[[Batch], Any], batch: Batch) -> Any:
    with _RowWatcher(batch) as watcher:
        result = transform(batch)
    # Rows that have no target must be left out of a loss.
    if not any(mask in each._read for each in batch.kinds.values() for mask in each._masks):
        watcher.refuse_left_out(result)
    return result


class _RowWatcher(TorchFunctionMode):
    def __init__(self, batch: Batch) -> None:
        self._samples, self._chosen = len(batch), set[int]()
        self._unfollowed: _Made | None = None  # any other tensor, once samples may have come back from NumPy
        self._made: Any = WeakIdKeyDictionary()
        for samples in batch.kinds.values():
            made = _Made.OF_ALL_BY_ROW if len(samples) == len(batch) else _Made.OF_ALL
            for field in samples._fields.values():
                values, how = (field.values, _Made.OF_ALL) if isinstance(field, Ragged) else (field, made)
                self._made.update({each: how for each in _tensors_in(values)})

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = function(*args, **kwargs or {})
        if not torch.compiler.is_compiling():
            self._follow(getattr(function, "__name__", ""), args, kwargs, result)
        return result

    def _follow(self, name: str, args: Any, kwargs: Any, result: Any) -> None:
        sources = {self._made.get(each, self._unfollowed) for each in _tensors_in([args, kwargs])} - {None}
        if not sources or name.startswith("new_"):  # that takes only a dtype
            return
        source = max(sources)
        if name in LEAVE_PYTORCH and source is not _Made.OF_A_CHOICE:
            self._unfollowed = _Made.OF_ALL
        for tensor in _tensors_in(result):
            self._made[tensor] = self._made_by(name, args, source, tensor)
        if source is not _Made.OF_A_CHOICE and (
            name == "__setitem__" or (name.endswith("_") and any(result is each for each in args[:1]))
        ):
            written = _tensors_in([args[0], getattr(args[0], "_base", None)])
            self._made.update(
                {each: _Made.OF_ALL for each in written if self._made.get(each) is not _Made.OF_ALL_BY_ROW}
            )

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
    is_numbers = isinstance(first, list) and all(isinstance(each, Integral) for each in first)
    if is_numbers or getattr(first, "ndim", 0) == 1:
        return first.cpu() if isinstance(first, Tensor) else first
    return first if isinstance(first, slice) else None
