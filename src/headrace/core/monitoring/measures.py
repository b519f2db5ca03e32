"""The few numbers that a trainer sends beside a gradient, and how those of many trainers are pooled.

They take the control path, from trainer to stager to leader, and come back in the version's decision. So they
are pooled over exactly the gradients that are in the version, and every replica gets the same bits. The
all-reduce would not do: the leader never sees its result, and it can only add.
"""

import math
from collections.abc import Iterable
from typing import Annotated, TypeVar

from msgspec import Meta, Struct

from headrace.core.bounds import Name, Natural, Seconds, Weight

MOST_METRICS, LONGEST_METRIC_NAME, LARGEST_METRIC = 16, 64, 1e200
MOST_POOLED_METRICS = 256  # since trainers may give different names
MOST_MAXIMA, MOST_WEIGHT = 2048, 1 << 48
MOST_RANGES, MOST_FIELDS = 8, 256  # in one message, and in a run

MetricName = Annotated[str, Meta(min_length=1, max_length=LONGEST_METRIC_NAME)]
MetricValue = Annotated[float, Meta(ge=-LARGEST_METRIC, le=LARGEST_METRIC)]
# By place among a model's maxima and minima: see `Extreme` in trainer/state/buffers.py.
Maxima = Annotated[
    tuple[tuple[Annotated[int, Meta(ge=0, lt=MOST_MAXIMA)], float], ...], Meta(max_length=MOST_MAXIMA)
]
# Of the samples' fields: a checksum of kind and name, and the least and greatest value seen.
# Only those that have just widened are listed.
Ranges = Annotated[tuple[tuple[Natural, MetricValue, MetricValue], ...], Meta(max_length=MOST_RANGES)]
# Named numbers: each with its mean, and how many samples that is over.
Means = Annotated[tuple[tuple[MetricName, MetricValue, Weight], ...], Meta(max_length=MOST_METRICS)]
PooledMeans = Annotated[
    tuple[tuple[MetricName, MetricValue, Weight], ...], Meta(max_length=MOST_POOLED_METRICS)
]
# The root mean square of the weights, from a few of them, and 0 in most versions. See divergence.py.
WeightSize = Annotated[float, Meta(ge=0, le=LARGEST_METRIC)]
T = TypeVar("T")


class CostlyLine(Struct, frozen=True, array_like=True):
    """The part of a script that most delays its rounds' ends: see trainer/loop/costly_lines.py."""

    what: Name
    seconds: Seconds  # for a version


class Measures(Struct, frozen=True, array_like=True):
    metrics: PooledMeans = ()  # the user's
    maxima: Maxima = ()
    ranges: Ranges = ()  # the stager adds these
    weight_size: WeightSize = 0.0
    is_cut: bool = False  # names were dropped for want of room, so any that it lacks may have been given


def pool(parts: Iterable[Measures | None]) -> Measures | None:
    """A metric's mean is over all who gave it, or there is none. None is nothing, to keep messages short."""
    given: dict[str, list[tuple[float, int]]] = {}
    maxima: dict[int, float] = {}
    ranges: dict[int, tuple[int, float, float]] = {}
    size, cut = 0.0, list[set[str]]()
    for part in filter(None, parts):
        if part.is_cut:
            cut.append({name for name, _, _ in part.metrics})
        size = max(size, part.weight_size)
        for name, mean, samples in part.metrics:
            given.setdefault(name, []).append((mean, samples))
        for place, value in part.maxima:
            maxima[place] = max(value, maxima.get(place, -math.inf))
        for field, low, high in part.ranges:
            _, least, most = ranges.get(field, (field, low, high))
            ranges[field] = field, min(low, least), max(high, most)
    metrics = tuple((name, *_weighted_mean(given[name])) for name in sorted(set(given).intersection(*cut)))
    is_cut = bool(cut) or len(metrics) > MOST_POOLED_METRICS
    if len(metrics) > MOST_METRICS:  # the most widely given come last, so no table drops one that all give
        metrics = tuple(sorted(metrics, key=lambda each: each[2]))[-MOST_POOLED_METRICS:]
    widened = tuple(ranges.values())[:MOST_RANGES]
    pooled = Measures(metrics, tuple(sorted(maxima.items())), widened, size, is_cut)
    return pooled if metrics or maxima or ranges or size or is_cut else None


def pool_means(*parts: Means) -> Means:
    """Held-out scores are pooled again and again, so any that are cut off must be the same each time."""
    return tuple(sorted((pool(map(Measures, parts)) or Measures()).metrics))[:MOST_METRICS]


def keep_latest(known: dict[str, T], news: Iterable[tuple[str, T]]) -> None:
    """Update a table by metric. If there are too many, those that were given longest ago go."""
    for name, value in news:
        known.pop(name, None)
        known[name] = value
    while len(known) > MOST_METRICS:
        del known[next(iter(known))]


def has_blown_up(score: float) -> bool:
    """A score that is not finite travels as the largest, and so does any mean that it has a part in."""
    return not abs(score) < LARGEST_METRIC


def bounded(score: float) -> float:
    return LARGEST_METRIC if math.isnan(score) else min(max(score, -LARGEST_METRIC), LARGEST_METRIC)


def _weighted_mean(values: list[tuple[float, int]]) -> tuple[float, int]:
    """The result is within the bounds of a message, whatever the rounding."""
    total = sum(samples for _, samples in values)
    mean = math.fsum(value * samples for value, samples in values) / total
    mean = max((value for value, _ in values if has_blown_up(value)), default=mean)
    return min(max(mean, min(values)[0]), max(values)[0]), min(total, MOST_WEIGHT)
