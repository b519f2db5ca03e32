"""Which receipts of the next version have gone ahead of it in a segment, because they are too large for etcd.

A stager announces the receipt that it expects, so most are on disk before the backward pass ends. Such a
forecast decides nothing. A version leaves a receipt out only if those very bytes are the last that were filed
under its partial sum's id, and the ledger reads no others (I15).
"""

MAX_INLINE_RECEIPT_BYTES = 32 << 10  # etcd keeps its recent swaps in memory


class FiledReceipts:
    """There is one for each version."""

    def __init__(self) -> None:
        self._filed: dict[int, bytes] = {}  # by partial sum
        self.last_in = 0  # the segment that takes the last of them

    def take(self, receipts: dict[int, bytes], segment: int) -> dict[int, bytes]:
        """Those that must go in this segment: none, if all that are not filed yet fit in etcd."""
        new = self.unfiled(receipts)
        if sum(map(len, new.values())) <= MAX_INLINE_RECEIPT_BYTES:
            return {}
        self._filed |= new
        self.last_in = segment
        return new

    def unfiled(self, receipts: dict[int, bytes]) -> dict[int, bytes]:
        filed = self._filed
        if receipts.items() <= filed.items():  # as nearly always at a round's end
            return {}
        return {
            partial: receipt
            for partial, receipt in receipts.items()
            if partial not in filed
            or filed[partial] != receipt  # I15: a forecast that was wrong does not stand for a receipt
        }
