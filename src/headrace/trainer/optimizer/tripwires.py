"""Tells whether the script has written to a tensor, without reading it, and keeps what it held if so.

A tripwire is a copy-on-write twin. PyTorch moves the tensor to new memory before it lets anybody write, be
that through `.data`, NumPy, an extension or a mere `data_ptr`. So a tensor that still lies where its twin
does is as it was. A tripwire cannot see a fault of the memory, nor a write to an address that was taken
earlier: whoever trusts one must still hash the tensor when it is next read. See journal/round-end.md.
"""

from contextlib import suppress
from typing import Any, NamedTuple

import torch
from torch import Tensor

from headrace.trainer.optimizer.storages import can_move


class Tripwire(NamedTuple):
    """Drop it before taking the tensor's memory, or that costs a copy."""

    tensor: Tensor
    original: Tensor
    place: tuple[Any, ...]

    @property
    def is_unbroken(self) -> bool:
        return self.tensor.layout is torch.strided and _place_of(self.tensor) == self.place


def tripwire_on(tensor: Tensor) -> Tripwire | None:
    """None if anything else refers to its memory, and so could write to it unseen."""
    if can_move(tensor) and not tensor.requires_grad:
        with suppress(RuntimeError):  # PyTorch cannot share some memory, such as what it has borrowed
            return Tripwire(tensor, torch._lazy_clone(tensor), _place_of(tensor))
    return None


def _place_of(tensor: Tensor) -> tuple[Any, ...]:
    address = torch._C._data_address(tensor), tensor.storage_offset()  # type: ignore[attr-defined]
    return *address, tensor.shape, tensor.stride(), tensor.dtype, tensor.is_conj(), tensor.is_neg()
