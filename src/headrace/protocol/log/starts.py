"""What the log state keeps of ranks' starts, so that the next leader can go on ordering them.

It is all bitmaps, since a record for each rank would not fit in etcd. protocol/run/rank_order.py uses it, and
imports the log state, so it cannot be there.
"""

from collections.abc import Iterable, Mapping

from msgspec import Struct, field
from pyroaring import BitMap

MOST_NUMBERS = 256  # beyond these, the starts with the lowest count as having none


class StartsOnRecord(Struct, array_like=True):
    """Since the run was last opened."""

    filed_by: int = 0  # the last segment with news of any start
    by_number: dict[int, bytes] = field(default_factory=dict)  # the ranks whose latest start has each
    overlapping: bytes = BitMap().serialize()  # ranks that had two starts open which no number tells apart

    @property
    def highest(self) -> int:
        return max(self.by_number, default=0)

    def number_of(self, rank: int) -> int:
        return next((n for n, ranks in self.by_number.items() if rank in BitMap.deserialize(ranks)), 0)

    def have_overlapped(self, rank: int) -> bool:
        return rank in BitMap.deserialize(self.overlapping)

    def note(self, segment: int, numbers: Mapping[int, int], overlapping: Iterable[int]) -> None:
        """`numbers` is by rank."""
        self.filed_by, renumbered = segment, BitMap(numbers)
        by_number = {n: BitMap.deserialize(ranks) - renumbered for n, ranks in self.by_number.items()}
        for rank, number in numbers.items():
            by_number.setdefault(number, BitMap()).add(rank)
        kept = sorted(number for number, ranks in by_number.items() if number and ranks)[-MOST_NUMBERS:]
        self.by_number = {number: _as_runs(by_number[number]) for number in kept}
        self.overlapping = _as_runs(BitMap.deserialize(self.overlapping) | BitMap(overlapping))


def _as_runs(ranks: BitMap) -> bytes:
    ranks.run_optimize()
    return ranks.serialize()
