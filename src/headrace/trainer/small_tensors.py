"""Work on many small tensors in one native call (`core/native/_tensors.c`).

Python takes several microseconds to reach a tensor's bytes, which is longer than a small one takes to read.
No address is kept from one call to the next, so the script may rebind or free what it likes in between.
Each function takes the small, contiguous, real tensors on the CPU, and leaves the others to its caller. It
leaves all of them without the native half, or with a PyTorch that lacks DLPack's table of C functions.
`hashes` and `join` also take other strides. See journal/many-tensors.md.
"""

from collections.abc import Sequence
from importlib import import_module
from importlib.util import find_spec
from typing import Any

import numpy as np
import torch
import xxhash
from numpy.typing import NDArray
from torch import Tensor

ALIGNMENT = 64

native: Any = (
    import_module("headrace.core.native._tensors") if find_spec("headrace.core.native._tensors") else None
)
_table = native and getattr(Tensor, "__dlpack_c_exchange_api__", None)
# A smaller tensor is copied, stepped in place and read again in less time than it takes to move or watch it.
LARGE_BYTES = 256 << 10 if _table else 64 << 10
NATIVE = bool(
    _table
    and native.set_up(
        _table,
        Tensor,
        torch.nn.Parameter,
        Tensor.nbytes,
        Tensor.layout,
        torch.strided,
        Tensor.is_neg,
        xxhash.xxh3_64_intdigest,
        LARGE_BYTES,
    )
)


def hashes(tensors: Sequence[Tensor]) -> tuple[list[Any], list[int], bytes]:
    """Each one's hash or None, the places of the Nones, and a key to the others' dtypes and shapes."""
    if not NATIVE:
        return [None] * len(tensors), [*range(len(tensors))], b""
    found, left, key = native.hashes(tuple(tensors))
    return found, left, bytes(key)


def copy(targets: Sequence[Tensor], sources: Sequence[Tensor]) -> list[int]:
    """Returns the places of those that it has left, as it does any two of different forms."""
    return [*(native.copy(tuple(targets), tuple(sources)) if NATIVE else range(len(sources)))]


def join(out: NDArray[Any], tensors: Sequence[Tensor | None], ranges: NDArray[np.int64]) -> list[int]:
    """Puts each one's values in its range of `out`, which begins with the first. Returns the places left."""
    is_native = NATIVE and out.dtype == np.float32
    return [*(native.join(out, tuple(tensors), ranges) if is_native else range(len(tensors)))]


def counts(columns: Sequence[Sequence[Any]], steps: Sequence[Any]) -> list[float | None]:
    """For each row whose tensors are float32 and alike, the value of its count of steps, or 0 if it has none.

    A row of single values is left too, since PyTorch has other kernels for those.
    """
    return [*native.counts(*map(tuple, columns), tuple(steps))] if NATIVE else [None] * len(steps)


def suspects(tensors: Sequence[Tensor]) -> list[int]:
    """The places of those that it has not found to be finite."""
    return [*(native.suspects(tuple(tensors)) if NATIVE else range(len(tensors)))]


def extents(tensors: Sequence[Tensor]) -> tuple[NDArray[np.int64], list[int]]:
    """Addresses and sizes, and the places of those that it has left. It takes large ones too."""
    found, left = native.extents(tuple(tensors)) if NATIVE else (b"", [*range(len(tensors))])
    return np.frombuffer(found, np.int64).reshape(-1, 2), left


def outline(tree: Any) -> tuple[bytes, list[Tensor]] | None:
    """A key that tells all about a tree but what its tensors are, and those tensors.

    None unless it holds only lists, dictionaries, integers, strings, None and dense tensors.
    """
    found = native.outline(tree) if NATIVE else None
    return found and (bytes(found[0]), found[1])


def are_dense(values: list[Any]) -> bool:
    """Whether they are all strided tensors, of any size and on any device."""
    if (found := outline(values)) and [*map(id, found[1])] == [*map(id, values)]:
        return True
    return all(isinstance(each, Tensor) and each.layout is torch.strided for each in values)


class SmallCopies:
    """Copies of the small ones among some tensors, end to end in one block."""

    def __init__(self, tensors: Sequence[Tensor] = ()) -> None:
        """It takes the first copies."""
        left = {*hashes(tensors)[1]}
        is_small = [place not in left and each.is_contiguous() for place, each in enumerate(tensors)]
        sizes = np.array([each.nbytes if is_small[n] else 0 for n, each in enumerate(tensors)], np.int64)
        stops = np.cumsum(rooms := sizes + -sizes % ALIGNMENT)
        self._ranges = np.stack([stops - rooms, stops - rooms + sizes], axis=1)
        block = torch.empty(int(rooms.sum()), dtype=torch.uint8, device="cpu")
        self.copies = {  # by their tensors' places
            place: block[start:stop].view(each.dtype).as_strided(each.shape, each.stride())
            for place, (each, (start, stop)) in enumerate(zip(tensors, self._ranges.tolist(), strict=True))
            if is_small[place]
        }
        self._block = block.numpy()
        self.left, self._forms = self._pack(tensors)

    def renew(self, tensors: Sequence[Tensor]) -> bool:
        """False if they have other forms than the first. The copies are then worthless."""
        return len(tensors) == len(self._ranges) and self._pack(tensors) == (self.left, self._forms)

    def _pack(self, tensors: Sequence[Tensor]) -> tuple[list[int], bytearray]:
        if not self.copies:
            return [*range(len(tensors))], bytearray()
        left, forms = native.pack(self._block, tuple(tensors), self._ranges)
        return left, forms
