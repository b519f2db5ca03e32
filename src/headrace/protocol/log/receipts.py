"""Which receipts of the next version have gone ahead of it in a segment, because they are too large for etcd.

A stager announces the receipt that it expects, so most are on disk before the backward pass ends. Such a
forecast decides nothing. A version leaves a receipt out only if those very bytes are the last that were filed
under its partial sum's id, and the ledger reads no others (I15).
"""

from msgspec.structs import replace

from headrace.core.stored.records import PartialSum

MAX_INLINE_RECEIPT_BYTES = 32 << 10  # etcd keeps its recent swaps in memory


class FiledReceipts:
    """There is one for each version."""

    def __init__(self) -> None:
        self._filed: dict[int, bytes] = {}  # by partial sum
        self.last_in = 0  # the segment that takes the last of them

    def take(self, receipts: dict[int, bytes], segment: int) -> dict[int, bytes]:
        """Those that must go in this segment: none, if all that are not filed yet fit in etcd."""
        filed = self._filed
        new = {partial: receipt for partial, receipt in receipts.items() if filed.get(partial) != receipt}
        if sum(map(len, new.values())) <= MAX_INLINE_RECEIPT_BYTES:
            return {}
        filed |= new
        self.last_in = segment
        return new

    def left_out_of(self, partials: list[PartialSum]) -> list[PartialSum]:
        """These, as their version stores them."""
        filed = self._filed
        return [
            replace(each, receipt=b"")
            if each.id in filed
            and filed[each.id] == each.receipt  # I15: a forecast that was wrong does not stand for a receipt
            else each
            for each in partials
        ]
