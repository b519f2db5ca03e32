"""A *box* is the part of a whole tensor that one trainer holds: a start and a stop along each axis."""

import math
from typing import Any

import torch
from torch import Tensor
from torch.distributed.tensor import DTensor

from headrace.trainer.optimizer.optimizing import parameters_of
from headrace.trainer.team.tensors import local

Box = tuple[tuple[int, int], ...]

SCALARS = ("step", "mu_product")  # of what PyTorch's optimizers keep for a weight
_known: dict[Any, Box] = {}  # by mesh, placements and shape, since working one out is slow


def box_of(tensor: Tensor) -> Box:
    """By torch.distributed.checkpoint's own account."""
    if not isinstance(tensor, DTensor):
        return tuple((0, size) for size in tensor.shape)
    if (box := _known.get(key := (tensor.device_mesh, tensor.placements, tensor.shape))) is None:
        (chunk,) = tensor.__create_chunk_list__()  # type: ignore[no-untyped-call]
        sides = zip(chunk.offsets, chunk.sizes, strict=True)
        box = _known[key] = tuple((int(at), int(at + size)) for at, size in sides)
    return box


def shape_of(box: Box) -> tuple[int, ...]:
    return tuple(stop - start for start, stop in box)


def cut(whole: Tensor, box: Box) -> Tensor:
    return whole[tuple(slice(*side) for side in box)]


def do_tile(boxes: list[Box], shape: torch.Size) -> bool:
    """Whether these hold each element of the whole once."""
    overlap = any(
        all(max(a[0], b[0]) < min(a[1], b[1]) for a, b in zip(one, other, strict=True))
        for number, one in enumerate(boxes)
        for other in boxes[:number]
    )
    return not overlap and sum(math.prod(shape_of(box)) for box in boxes) == shape.numel()


def writers_of(everyone: list[list[Box]]) -> list[dict[Box, int]]:
    """From each trainer's box of each tensor: who writes each box. Its holders share that work evenly."""
    loads, writers = [0] * len(everyone), []
    for boxes in zip(*everyone, strict=True):
        chosen = {}
        for box in sorted(set(boxes)):
            chosen[box] = min((n for n, held in enumerate(boxes) if held == box), key=loads.__getitem__)
            loads[chosen[box]] += math.prod(shape_of(box))
        writers.append(chosen)
    return writers


def distributed_like(model: Tensor, values: Tensor) -> Tensor:
    """`values` are the whole tensor's, or those of this trainer's box. They are not copied on the CPU."""
    if not isinstance(model, DTensor):
        return values
    own = (cut(values, box_of(model)) if values.shape == model.shape else values).to(local(model).device)
    return DTensor.from_local(
        own, model.device_mesh, model.placements, shape=model.shape, stride=model.stride()
    )


def distributed_moments(optimizer: Any, moments: dict[int, dict[str, Any]]) -> dict[int, dict[str, Any]]:
    """The "state" of an elementwise optimizer's `state_dict`, with each moment like its weight."""
    weights = parameters_of(optimizer)
    return {
        number: {
            key: distributed_like(weights[number], v) if isinstance(v, Tensor) and key not in SCALARS else v
            for key, v in entries.items()
        }
        for number, entries in moments.items()
    }
