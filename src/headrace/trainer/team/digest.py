"""A digest of a team's state that is the same however the state is divided, so any team can check any file.

A tensor's *sum* is that of its words, of at most 32 bits, each times a key of its place in the whole tensor,
modulo 2^64. So the sums of its boxes add up to the whole's. A key is the product of an odd random number for
each axis. Any change to one word therefore changes the sum, and wider damage slips through with a chance of
about 2^-32 at worst.
"""

import math
import os
from collections import defaultdict
from collections.abc import Callable
from functools import lru_cache
from importlib import import_module
from importlib.util import find_spec
from typing import Any

import msgspec
import numpy as np
import torch
from torch import Tensor

from headrace.core.columns import checksum
from headrace.core.native.hashing import usable_threads
from headrace.storage import snapshot
from headrace.trainer.cuda import fast
from headrace.trainer.cuda.words import has_own_memory, word_of, words_of
from headrace.trainer.team.boxes import Box, box_of
from headrace.trainer.team.tensors import local
from headrace.trainer.threads import side_by_side

CHUNK_WORDS = 1 << 24  # on a GPU, where a chunk needs 8 bytes a word
MASK = (1 << 64) - 1
MOST_KERNEL_WORDS = 1 << 30  # in a box, since the kernel counts columns in 32 bits
BYTES_PER_THREAD = 32 << 20

_native = import_module("headrace.core.native._keyed") if find_spec("headrace.core.native._keyed") else None
NATIVE = bool(_native and _native.usable())


def team_digest(state: object, exchange: Callable[[str, Any], list[Any]]) -> int:
    """If two copies of anything differ, it never gives the same twice. So that state passes no check."""
    text, tensors = snapshot.flatten(state, canonical=True)
    rest = checksum(text, msgspec.json.encode([(str(each.dtype), [*each.shape]) for each in tensors]))
    boxes = [*map(box_of, tensors)]
    own = [*zip(boxes, keyed_sums([*zip(map(local, tensors), boxes, strict=True)]), strict=True)]
    everyone = exchange("a digest", (rest, own, os.urandom(8)))
    by_tensor = [set(sums) for sums in zip(*(sums for _, sums, _ in everyone), strict=False)]
    if any(each != rest for each, _, _ in everyone) or any(len(dict(s)) < len(s) for s in by_tensor):
        return checksum(everyone[0][2])
    totals = [sum(value for _, value in sums) & MASK for sums in by_tensor]
    return checksum(msgspec.json.encode([rest, totals]))


def keyed_sums(boxed: list[tuple[Tensor, Box]]) -> list[int]:
    sums = _by_kernels(boxed)
    left = iter([(number, each) for number, each in enumerate(boxed) if number not in sums])

    def take_turns(_: int) -> None:
        for number, each in left:
            sums[number] = keyed_sum(*each)

    threads = sum(values.nbytes for values, _ in boxed) // BYTES_PER_THREAD
    if not all(values.is_cpu for values, _ in boxed):  # another thread would use another stream
        threads = 1
    side_by_side(take_turns, [*range(max(1, min(threads, usable_threads())))])
    return [sums[number] for number in range(len(boxed))]


def _by_kernels(boxed: list[tuple[Tensor, Box]]) -> dict[int, int]:
    """The sums of those that are on a GPU, by their numbers: a launch and a wait for each kind of word."""
    alike: dict[tuple[torch.device, torch.dtype], list[int]] = defaultdict(list)
    for number, (values, _) in enumerate(boxed):
        is_fit = has_own_memory(values) and 0 < 2 * values.numel() <= MOST_KERNEL_WORDS
        if fast.kernels_for(values.device) and is_fit:
            alike[values.device, word_of(values.dtype)].append(number)
    sums: dict[int, int] = {}
    for (device, word), numbers in alike.items():
        tensors = [boxed[number][0].contiguous() for number in numbers]
        keys = [_keys(boxed[n][1], boxed[n][0].element_size() // word.itemsize, device) for n in numbers]
        found = fast.kernels_for(device).keyed_sums(tensors, word, keys).tolist()
        sums |= {number: each & MASK for number, each in zip(numbers, found, strict=True)}
    return sums


def copy_and_sum(values: Tensor, box: Box, place: Tensor) -> int:
    """The sum of what is then in `place`, even if the values change meanwhile. In C it takes one pass."""
    are_blocks = values.is_cpu and values.is_contiguous() and place.is_contiguous() and not values.is_neg()
    if not (_native and NATIVE and are_blocks and values.dtype == torch.float32 and values.numel()):
        return keyed_sum(place.copy_(values), box)
    row_keys, column_keys = (keys.numpy() for keys in _keys(box, 1, values.device))
    _native.row_sums(values.numpy(), column_keys, sums := np.empty_like(row_keys), place.numpy())
    return int(np.dot(sums, row_keys)) & MASK


def keyed_sum(values: Tensor, box: Box) -> int:
    if not values.numel():
        return 0
    size = values.element_size()
    words = words_of(values, word_of(values.dtype))
    row_keys, column_keys = _keys(box, max(size // 4, 1), words.device)
    rows = words.view(len(row_keys), -1)
    if rows.is_cpu:
        if _native and NATIVE and size >= 4:
            _native.row_sums(rows.numpy(), column_keys.numpy(), sums := np.empty(len(rows), np.int64))
        else:  # NumPy widens the words a few at a time, where PyTorch would copy them all
            sums = np.einsum("ij,j->i", rows.numpy(), column_keys.numpy())
        return int(np.dot(sums, row_keys.numpy())) & MASK
    chunks = rows.split(max(1, CHUNK_WORDS // rows.shape[1]))  # type: ignore[no-untyped-call]
    return int((torch.cat([(chunk * column_keys).sum(1) for chunk in chunks]) * row_keys).sum()) & MASK


@lru_cache(maxsize=1024)
def _keys(box: Box, words: int, device: torch.device) -> tuple[Tensor, Tensor]:
    """Of the box seen as a matrix, which is as near to square as its axes allow, so that the keys are few."""
    axes = [_axis_keys(axis, *side) for axis, side in enumerate((*box, (0, words)))]
    sizes = [*map(len, axes)]
    split = min(range(len(axes)), key=lambda at: 16 * math.prod(sizes[:at]) + math.prod(sizes[at:]))
    sides = []
    for some in axes[:split], axes[split:]:
        keys = np.ones(1, np.uint64)
        for each in some:
            keys = np.multiply.outer(keys, each).ravel()
        sides.append(torch.from_numpy(keys.view(np.int64)).to(device))
    return sides[0], sides[1]


def _axis_keys(axis: int, start: int, stop: int) -> np.ndarray:
    """By SplitMix64. Checkpoints' digests depend on these, so they must never change."""
    keys = (np.arange(start, stop, dtype=np.uint64) + np.uint64(axis + 1 << 48)) * np.uint64(
        0x9E3779B97F4A7C15
    )
    for shift, odd in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        keys = (keys ^ keys >> np.uint64(shift)) * np.uint64(odd)
    return keys | np.uint64(1)
