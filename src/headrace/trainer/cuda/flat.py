"""Copies many small tensors between a device and the host at once. One by one, each would be a wait."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import torch
from torch import Tensor

from headrace.trainer.cuda import fast
from headrace.trainer.cuda.words import has_own_memory


def are_far(tensors: Sequence[Tensor]) -> bool:
    """Whether these should be copied together."""
    return (
        any(map(fast.is_on_a_gpu, tensors)) and all(map(has_own_memory, tensors)) and fast.is_on("statistics")
    )


@torch.no_grad()
def download(tensors: Sequence[Tensor]) -> list[Tensor]:
    """Copies on the host."""
    copies: dict[int, Tensor] = {}
    for numbers in _alike(tensors):
        some = [tensors[number] for number in numbers]
        copies |= zip(numbers, _split(_joined(some).cpu(), some), strict=True)
    return [copies[number] for number in range(len(tensors))]


@torch.no_grad()
def upload(targets: Sequence[Tensor], sources: Sequence[Tensor]) -> None:
    """Through `.data`, so that no graph takes a target for changed. The sources may be written to at once."""
    for numbers in _alike(targets):
        some = [targets[number].data for number in numbers]
        flat = _joined([sources[number].to(some[0].dtype) for number in numbers])
        torch._foreach_copy_(some, _split(flat.to(some[0].device, non_blocking=True), some))


def _alike(tensors: Sequence[Tensor]) -> Iterable[list[int]]:
    numbers: dict[tuple[torch.device, torch.dtype], list[int]] = defaultdict(list)
    for number, tensor in enumerate(tensors):
        numbers[tensor.device, tensor.dtype].append(number)
    return numbers.values()


def _joined(tensors: list[Tensor]) -> Tensor:
    return torch.cat([tensor.reshape(-1) for tensor in tensors])


def _split(flat: Tensor, like: list[Tensor]) -> list[Tensor]:
    parts = flat.split_with_sizes([tensor.numel() for tensor in like])
    return [part.view(tensor.shape) for part, tensor in zip(parts, like, strict=True)]
