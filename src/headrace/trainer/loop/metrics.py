"""A loop's `metrics`, and named scores, checked and made ready to travel (see core/measures.py)."""

from collections.abc import Mapping
from typing import Any

from headrace.core.measures import LARGEST_METRIC, LONGEST_METRIC_NAME, MOST_METRICS, Maxima, Means, Measures
from headrace.trainer.team.tensors import number_in


def is_metric_name(name: object) -> bool:
    return isinstance(name, str) and 0 < len(name) <= LONGEST_METRIC_NAME and name.isprintable()


def measures_of(metrics: Mapping[str, Any] | None, samples: int, maxima: Maxima) -> Measures | None:
    if metrics is None:
        return Measures((), maxima) if maxima else None
    return Measures(named_numbers(metrics, samples, "step()", "metric"), maxima)


def named_numbers(metrics: Mapping[str, Any], samples: int, taker: str, what: str) -> Means:
    """A value that is not finite is left out, so that one batch does not spoil everybody's mean."""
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
    return tuple((str(name), v, samples) for name, v in values.items() if abs(v) <= LARGEST_METRIC)


def _number(name: str, value: Any, what: str) -> float:
    try:
        return number_in(value)
    except (TypeError, ValueError, RuntimeError):
        raise TypeError(f"Give one number for the {what} {name!r}: its mean over the batch.") from None
