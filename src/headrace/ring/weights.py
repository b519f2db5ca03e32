"""What a rank and its feeder both work out for a kind whose samples have weights.

A sample's *class* is the logarithm of its weight, which is a power of two. Each class of a put is drawn by
itself, at the share `min(1, keep share * weight)`. The put's priorities then count the winners, the heaviest
class first. So a range of priorities within one class has one chance, and the put is still one entry, one
copy and one receipt. journal/weights.md has the other designs.
"""

from collections.abc import Sequence

MAX_WEIGHT = 1024
MAX_WEIGHED = 1 << 22  # samples of a put: a feeder sorts them into their classes at once
WEIGHT = "weight"  # the put's argument


def kept_by_class(counts: Sequence[int], share: float, gate: float, dither: float) -> list[int]:
    """In a step that has passed a gate with those odds. `counts` begins with the lightest class."""
    return [min(n, int(min(1.0, share * (1 << c)) / gate * n + dither)) for c, n in enumerate(counts)]


def mean_share(counts: Sequence[int], share: float) -> float:
    return sum(min(1.0, share * (1 << c)) * n for c, n in enumerate(counts)) / max(1, sum(counts))
