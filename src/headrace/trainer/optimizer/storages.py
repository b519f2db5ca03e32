"""Who holds a tensor's memory: whether it may change places, and whether another thread may read it."""

from collections.abc import Iterable
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import torch
from numpy.typing import NDArray
from torch import Tensor, UntypedStorage

_allocated: WeakSet[UntypedStorage] = WeakSet()  # see `note_allocated`
_lenders: WeakKeyDictionary[UntypedStorage, NDArray[Any]] = WeakKeyDictionary()  # see `anchor`


def note_allocated(values: Iterable[Any]) -> None:
    """Remember the storages that PyTorch allocated itself, and did not borrow from NumPy, a file or C.

    Only those can be resized. Hashing one through NumPy takes that sign away, so this comes first.
    """
    for value in values:
        if isinstance(value, Tensor) and (storage := value.untyped_storage()).resizable():
            _allocated.add(storage)


def can_move(tensor: Tensor) -> bool:
    """PyTorch does not count the lender of borrowed memory among its holders."""
    return (storage := tensor.untyped_storage()) in _allocated and _has_one_holder(storage)


def anchor(tensor: Tensor) -> None:
    """If it can, makes the tensor's memory last as long as any NumPy view of it. No value moves.

    `share_memory`, which a `multiprocessing` queue calls too, frees a storage's memory under such a view.
    So the tensor gets a storage that only borrows the memory from the old one, which nobody else can reach.
    """
    if not _has_one_holder(tensor.untyped_storage()):
        return
    was_allocated, lender = tensor.untyped_storage() in _allocated, tensor.data.numpy()
    with torch.inference_mode(False):
        tensor.data = torch.from_numpy(lender)
    _lenders[tensor.untyped_storage()] = lender
    if was_allocated:
        _allocated.add(tensor.untyped_storage())


def is_anchored(tensor: Tensor) -> bool:
    return tensor.untyped_storage() in _lenders


def _has_one_holder(storage: UntypedStorage) -> bool:
    return _CAN_COUNT and _holders(storage) == _SOLE_HOLDER and not storage.is_shared()


def _holders(storage: UntypedStorage) -> int:
    """How many references there are to that memory. PyTorch has no public call for this."""
    return torch._C._storage_Use_Count(storage._cdata)


_CAN_COUNT = hasattr(torch._C, "_storage_Use_Count")  # before PyTorch 2.8, only builds with CUDA can
_SOLE_HOLDER = _holders((_ := torch.empty(1, device="cpu")).untyped_storage()) if _CAN_COUNT else None
