"""Which versions are undone: the one rule for a restore, a retrain and `replace_weights`.

A restore *erases* the versions after its checkpoint, for good. A retrain or `replace_weights` *abandons*
committed ones, and a later retrain from one of their checkpoints brings them back. Stagers and the leader
both go by this. A reader of the ledger, who has every version, comes to the same (ledger/history.py).
"""

from msgspec import Struct
from msgspec.structs import replace

from headrace.core.stored.records import Retraining

MOST_RESTORES = 16  # a score may come so many restores late


class Undone(Struct, frozen=True, array_like=True):
    restores: tuple[tuple[int, int], ...] = ()  # the last few: each one's version, and its checkpoint's
    retraining: Retraining = Retraining()

    def __contains__(self, version: int) -> bool:
        return (bool(self.restores) and self.erases(version)) or self.retraining.undoes(version)

    def erases(self, version: int) -> bool:
        """A restore is only a new number for its checkpoint, so another restore does not erase it."""
        is_after = (checkpoint < version < at for at, checkpoint in self.restores)
        return any(is_after) and all(version != at for at, _ in self.restores)

    def count_left(self, first: int, end: int) -> int:
        """How many of these committed versions no retrain has abandoned."""
        overlaps = (range(max(first, start), min(end, stop)) for start, stop in self.retraining.undone)
        return end - first - sum(map(len, overlaps))

    def after_restore(self, version: int, checkpoint: int) -> "Undone":
        return replace(self, restores=(*self.restores, (version, checkpoint))[-MOST_RESTORES:])
