"""A loop's `metrics`, and named scores, checked and made ready to travel (core/monitoring/measures.py)."""

from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch import Tensor

from headrace.core.monitoring.measures import (
    LARGEST_METRIC,
    LONGEST_METRIC_NAME,
    MOST_METRICS,
    Maxima,
    Means,
    Measures,
    bounded,
    has_blown_up,
)
from headrace.trainer.team.tensors import local, number_in

SIZE_EVERY = 8  # versions
SIZED_TENSORS, SIZED_VALUES = 32, 256  # the most that are read, and of each


def is_metric_name(name: object) -> bool:
    return isinstance(name, str) and 0 < len(name) <= LONGEST_METRIC_NAME and name.isprintable()


def measures_of(
    metrics: Mapping[str, Any] | None, samples: int, maxima: Maxima, size: float = 0.0
) -> Measures | None:
    if metrics is None:
        return Measures((), maxima, (), size) if maxima or size else None
    # One that is not finite is left out, so that one batch does not spoil everybody's mean.
    given = named_numbers(metrics, samples, "step()", "metric")
    return Measures(tuple(each for each in given if not has_blown_up(each[1])), maxima, (), size)


def named_numbers(metrics: Mapping[str, Any], samples: int, taker: str, what: str) -> Means:
    """A value that is not finite becomes the largest that can travel."""
    if (
        not isinstance(metrics, Mapping)
        or len(metrics) > MOST_METRICS
        or not all(map(is_metric_name, metrics))
    ):
        raise ValueError(
            f"Give {taker} a dictionary of at most {MOST_METRICS} {what}s, with printable names of at "
            f"most {LONGEST_METRIC_NAME} characters."
        )
    values = {name: _number(name, value, what) for name, value in metrics.items()}
    return tuple((str(name), bounded(value), samples) for name, value in values.items())


@torch.no_grad()
def weight_size(parameters: Sequence[Tensor], version: int) -> float:
    """See `WeightSize`. Each tensor counts alike, and the same values of it are read each time."""
    if version % SIZE_EVERY:
        return 0.0
    spread = (local(each).detach() for each in parameters[:: len(parameters) // SIZED_TENSORS + 1])
    squares = [
        each.as_strided([min(each.numel(), SIZED_VALUES)], [each.numel() // SIZED_VALUES or 1])
        .abs().double().square().mean().to(parameters[0].device)
        for each in spread
        if type(each) is Tensor and each.layout is torch.strided and each.numel() and each.is_contiguous()
    ]  # fmt: skip
    size = torch.stack(squares).mean().sqrt().item() if squares else 0.0
    return size if size <= LARGEST_METRIC else LARGEST_METRIC


def _number(name: str, value: Any, what: str) -> float:
    try:
        return number_in(value)
    except (TypeError, ValueError, RuntimeError):
        raise TypeError(f"Give one number for the {what} {name!r}: its mean over the batch.") from None
