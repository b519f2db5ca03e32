"""The lots that wait to be sent, and which of them gives the next block.

Taking ranks in turn would fall into step with taking groups in turn, and tie each rank to a group. So the
caller gives a point in [0, 1), from a sequence that each group spreads evenly by itself, and every lot
owns a stretch as wide as the number of blocks that it has left. All lots then drain together, and each
group gets the same mix of them, whenever in the burst its turn comes.
"""

from bisect import bisect_right
from collections import deque
from itertools import accumulate, islice

from headrace.core.records import Reason
from headrace.feeder.custody import HeldLot, Parcel, block_samples

MIXED_LOTS = 64  # only the oldest compete, which bounds the work for each block


class Backlog:
    def __init__(self) -> None:
        self._lots: deque[HeldLot] = deque()
        self._block_samples: dict[HeldLot, int] = {}
        self._unfinished: HeldLot | None = None  # it goes first, so that only one block is ever half cut
        self.affordable_bytes = 0.0  # see Bulletin.block_bytes
        self.load = 0  # bytes, and one more for each sample so that empty ones weigh something

    def add(self, lot: HeldLot) -> None:
        self._lots.append(lot)
        self.load += _load(lot)

    def cut(self, point: float, trainers: int) -> Parcel | None:
        """Call while there is load. None if the block is not finished yet, or was corrupt."""
        sizes = self._block_samples
        for lot in islice(self._lots, len(sizes), MIXED_LOTS):
            sizes[lot] = block_samples(lot.kept, lot.kept_bytes, trainers, self.affordable_bytes)
        ends = list(accumulate(-(-lot.unsent // samples) for lot, samples in sizes.items()))
        lot = self._unfinished or self._lots[bisect_right(ends, point * ends[-1])]
        self.load -= _load(lot)
        parcel = lot.cut(sizes[lot])
        self.load += _load(lot)
        self._unfinished = lot if lot.in_mid_cut else None
        if not lot.unsent:
            self._lots.remove(lot)
            del sizes[lot]
        return parcel

    def bytes_put_before(self, time: float) -> int:
        return sum(lot.unsent_bytes for lot in self._lots if lot.put_at < time)

    def drop(self, reason: Reason, put_before: float = float("inf")) -> None:
        doomed = [lot for lot in self._lots if lot.put_at < put_before]
        if doomed:
            self._lots = deque(lot for lot in self._lots if lot.put_at >= put_before)
        if self._unfinished in doomed:
            self._unfinished = None
        for lot in doomed:
            self.load -= _load(lot)
            self._block_samples.pop(lot, None)
            lot.drop_unsent(reason)


def _load(lot: HeldLot) -> int:
    return lot.unsent_bytes + lot.unsent
