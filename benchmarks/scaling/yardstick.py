"""A run's pace beside an ideal all-reduce's on the same links, and beside a small run's.

The ratio to 8 nodes alone is unfair to a large run whose links are slower or shared, and kind to one whose
small run is slow. So `ideal_share` is the ideal's time for a version over ours, times the share of gradients
that counted. `benchmarks scaling` and `tests.simulator.capped` both report it: see journal/fair-yardstick.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from statistics import median

SMALL_GRID = 8


@dataclass(frozen=True)
class Exchange:
    """What every node must do for a version."""

    parameters: float  # the ideal sends float32, whatever the run does
    compute_s: float
    layers: int  # their gradients are written one by one, evenly over the backward pass
    backward_share: float  # of the compute
    nodes_a_link: int = 1

    def ideal_s(self, links_bytes_s: Sequence[float]) -> float:
        """The time for a gradient from every node, with no leader and no delay.

        The ideal goes at its slowest link's pace, or leaves the slowest out where that gains. So one bad link
        does not make it easy to beat.
        """
        rates = sorted(links_bytes_s, reverse=True)
        return min(self._version_s(kept, rate) * len(rates) / kept for kept, rate in enumerate(rates, 1))

    def _version_s(self, links: int, bytes_s: float) -> float:
        """Each node moves two models each way, less what stays behind its link, a layer at a time."""
        busy_s = self.nodes_a_link * 2 * 4 * self.parameters * (links - 1) / links / bytes_s
        hidden_s = self.backward_share * self.compute_s * (self.layers - 1) / self.layers
        return self.compute_s + max(busy_s - hidden_s, busy_s / self.layers)


def yardstick(
    exchange: Exchange, share: float, links_bytes_s: Sequence[float], small_shares: Sequence[float]
) -> dict[str, float | None]:
    """`share` is of a plain loop's pace: the compute over a version's, times the share that counted.

    `small_shares` are those of calm runs of 8 nodes. A figure is None without what it is compared with.
    """
    ideal_s = exchange.ideal_s(links_bytes_s) if links_bytes_s else None
    return {
        "ideal_ms": ideal_s and round(1e3 * ideal_s, 1),
        "ideal_share": ideal_s and round(share * ideal_s / exchange.compute_s, 3),
        "ratio_to_8": round(share / median(small_shares), 3) if small_shares else None,
    }
