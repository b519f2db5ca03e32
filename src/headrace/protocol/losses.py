"""What the live figures count as `lost` and `link_lost`, which nobody writes in a row.

The leader opens no event batch, so it keeps books by counts. A sample that has no fate yet is in one of two
places: a process's `holding`, or the *balance* of a link, which is what the sender says that it has let go,
less what the receiver says that it has got. The two ends report at different times, and a dead one never
does, so a balance may be negative. When every live process has reported, the books agree with the ledger's
rules in ledger/fates.py.
"""

from msgspec import Struct

from headrace.core.records import Reason

LOST, LINK_LOST = f"dropped/{Reason.LOST}", f"dropped/{Reason.LINK_LOST}"

LinkId = tuple[int, int, int]  # sender, receiver, and the sender's number for it


class Balance(Struct, array_like=True, gc=False):
    samples: int = 0
    doubted: int = 0  # how many were unanswered when the link broke
    changed_at: int = 0  # the segment

    def losses(self, sender_is_lost: bool, receiver_is_lost: bool) -> dict[str, int]:
        """What this link adds to the lost processes' holdings."""
        # The receiver died before it told of these. Or the sender did, and its holding still has them.
        if receiver_is_lost or (sender_is_lost and self.samples < 0):
            return {LOST: self.samples}
        return {LINK_LOST: max(0, min(self.samples, self.doubted))}
