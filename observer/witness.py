"""Seeing each contribution in a mean gradient, from outside.

Nearly all of the model is witness coordinates, whose gradient is the contribution's own random pattern of
PERIOD numbers, repeated. A correct mean is then periodic too, so one period says everything, and solving it
for the patterns gives each contribution's coefficient. A contribution that is in only some slices breaks the
periodicity, and the period that differs most is kept as well.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

PERIOD = 251  # prime, so that no slice boundary keeps in step with it
MOST_UNKNOWNS = PERIOD // 2  # with as many patterns as numbers, anything at all could be explained
TOLERANCE = 1e-4  # rounding in float32 leaves about 1e-7, and the least honest coefficient is about 1e-3

Key = tuple[int, int]  # a process's token, and the number of its step


@dataclass(frozen=True)
class Precision:
    """How much rounding on the wire may be excused."""

    coefficient: float
    coordinate: float
    overall: float  # what is left unexplained, as a share of the period's length


PRECISIONS = {
    "float32": Precision(TOLERANCE, TOLERANCE, np.inf),
    # Four roundings to 8 bits leave 0.0033 overall, and 2e-4 in a coefficient. One sample in 200 is 5e-3.
    "bfloat16": Precision(2e-3, 0.05, 0.006),
}


def pattern(key: Key) -> np.ndarray:
    return np.random.default_rng(key).standard_normal(PERIOD, np.float32)


def fold(gradient: np.ndarray) -> list[bytes]:
    """The first period; and the one least like it, if they are not all alike."""
    periods = gradient.reshape(-1, PERIOD)
    distance = np.abs(periods - periods[0]).max(axis=1)
    worst = int(distance.argmax())
    return [periods[0].tobytes()] + ([] if distance[worst] < TOLERANCE else [periods[worst].tobytes()])


def solve(
    period: bytes,
    likely: Sequence[Key],
    others: Sequence[Key] = (),
    precision: Precision = PRECISIONS["float32"],
) -> dict[Key, float] | None:
    """The coefficients that are not zero, or None if these contributions cannot explain the period.

    `others` are too many to solve for at once, so they are tried one by one, the best match first.
    """
    if len(likely) > MOST_UNKNOWNS:
        raise ValueError(f"{PERIOD} numbers cannot tell {len(likely)} contributions apart")
    target = np.frombuffer(period, np.float32).astype(np.float64)
    if not np.isfinite(target).all():
        return None
    keys = list(likely)
    suspects = np.array([pattern(key) for key in others])
    for _ in range(24 if others else 1):
        basis = np.array([pattern(key) for key in keys], np.float64).reshape(-1, PERIOD).T
        coefficients = np.linalg.lstsq(basis, target)[0]
        rest = target - basis @ coefficients
        overall = np.linalg.norm(rest) / max(np.linalg.norm(target), TOLERANCE)
        if np.abs(rest).max() < precision.coordinate and overall < precision.overall:
            found = zip(keys, coefficients, strict=True)
            return {key: float(c) for key, c in found if abs(c) > precision.coefficient}
        if others:
            keys.append(others[int(np.abs(suspects @ rest.astype(np.float32)).argmax())])
    return None
