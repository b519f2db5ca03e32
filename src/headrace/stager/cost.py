"""How long one trainer takes for a batch, learnt from the batches that it has computed.

The time is taken to be `level * bytes**elasticity * (samples / bytes)**per_sample`. So an elasticity of 1 is
a cost in proportion to the batch, and 0 a fixed cost; `per_sample` is 0 if only the bytes matter, and equals
the elasticity if only the count does.

The exponents are fitted to the change from each batch to the next, and the level to the last few batches. A
node that slows down thus changes only its level. A fit to the times themselves would see smaller batches
taking as long as the large ones did before, and conclude that the cost is fixed.
"""

import math
from collections import deque
from statistics import median_low

RECENT = 5  # batches whose median sets the level, so that a pause or a warm-up does not
MEMORY = 0.99  # the weight that the fit of the exponents keeps from one batch to the next
PRIOR = 1.0, 0.5  # the exponents until batches have differed
PRIOR_WEIGHTS = 0.05, 0.02  # in squared logarithms of a change in size
LARGEST_SURPRISE = 0.5  # a logarithm. A time that changes by more, beyond what sizes explain, is cut to this.
LEAST_ELASTICITY, MOST_ELASTICITY = 0.3, 1.25


class Cost:
    def __init__(self) -> None:
        self.elasticity, self._per_sample = PRIOR
        self._level = 0.0  # its logarithm
        self._recent: deque[tuple[float, float, float]] = deque(
            maxlen=RECENT
        )  # two sizes and a time, as logs
        self._sums = [0.0] * 5  # of the least-squares fit: xx, xz, zz, xy and zy

    @property
    def is_known(self) -> bool:
        return bool(self._recent)

    @property
    def can_shrink(self) -> bool:
        """Whether a smaller batch can be expected to take less time. A first batch says nothing."""
        return len(self._recent) > 1 and self.elasticity >= LEAST_ELASTICITY

    def predict_s(self, samples: float, nbytes: float) -> float:
        """0 before any batch has been timed."""
        return math.exp(self._level + self._shape(*_logs(samples, nbytes))) if self._recent else 0.0

    def observe(self, samples: int, nbytes: int, seconds: float) -> None:
        now = *_logs(samples, nbytes), math.log(max(seconds, 1e-6))
        if len(self._recent) > 1:  # the first batch's time includes warming up
            self._fit(*(new - old for new, old in zip(now, self._recent[-1], strict=True)))
        self._recent.append(now)
        self._level = median_low(y - self._shape(x, z) for x, z, y in self._recent)

    def _shape(self, x: float, z: float) -> float:
        return self.elasticity * x + self._per_sample * z

    def _fit(self, x: float, z: float, y: float) -> None:
        explained = self._shape(x, z)
        slack = LARGEST_SURPRISE + abs(x) + abs(z)  # the exponents themselves may be wrong by about 1
        y = min(max(y, explained - slack), explained + slack)
        terms = x * x, x * z, z * z, x * y, z * y
        self._sums = [MEMORY * total + term for total, term in zip(self._sums, terms, strict=True)]
        (xx, xz, zz, xy, zy), (x_weight, z_weight) = self._sums, PRIOR_WEIGHTS
        xx, xy = xx + x_weight, xy + x_weight * PRIOR[0]
        zz, zy = zz + z_weight, zy + z_weight * PRIOR[1]
        determinant = xx * zz - xz * xz
        self.elasticity = min(max((xy * zz - zy * xz) / determinant, 0.0), MOST_ELASTICITY)
        self._per_sample = min(max((zy * xx - xy * xz) / determinant, 0.0), self.elasticity)


def _logs(samples: float, nbytes: float) -> tuple[float, float]:
    """Each sample counts for a byte more than it has, since some have none."""
    nbytes += samples
    return math.log(nbytes), math.log(samples / nbytes)
