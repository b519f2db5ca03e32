"""Makes a box's later samples stand for those that won the rank's draws, and were lost all the same.

A rank cannot know when its feeder will give room back. So in a ring of a few copies a winner may find no
room, or none for its target, and that is in no draw's odds. Nor are the next odds true, since they answer
to that loss. But the feeder sees every put. From such a loss on, it keeps the box's *balance*: what was
offered, less what its samples stand for. Each sample's chance evens out a part of that, so the sum of 1 /
chance is what was offered, box by box. journal/small-rings.md has the other designs.
"""

from dataclasses import dataclass

from headrace.core.bounds import LEAST_CHANCE
from headrace.core.stored.records import Reason
from headrace.feeder.held_put import HeldPut
from headrace.ring.layout import CUT_REASONS, PutEntry

EVENED = 1 / 4  # of the balance, by each put. With more, a few samples would weigh far the most.
MOST_PUTS = 32  # like the next, that a box is owed for. The rest was an outage, and no later step is like it.
CALM_PUTS = 32  # in a row with no loss, after which the draws' odds hold again
MOST_BOXES = 1 << 14  # the one that lost longest ago is forgotten first

Box = tuple[str, int]


@dataclass(slots=True)
class _Balance:
    samples: float
    sent_puts: int = 0  # since the last loss


class Shortfalls:
    """One ring's."""

    def __init__(self) -> None:
        self._balances: dict[Box, _Balance] = {}

    def note_put(self, box: Box, entry: PutEntry, is_weighted: bool) -> None:
        if not entry.wanted or (reason := CUT_REASONS[entry.cut_reason]) is Reason.RUN_ENDED:
            return
        if reason is Reason.RING_FULL and entry.odds and not entry.kept:  # a loser of the draw has odds of 0
            self._note_loss(box, 0.0)
        if balance := self._balances.get(box):
            keep_share = max(LEAST_CHANCE, entry.keep_share)
            balance.samples += entry.samples if is_weighted else entry.wanted / keep_share

    def note_tally(self) -> None:
        """Some puts were only counted, so nobody knows what each box has offered."""
        self._balances.clear()

    def note_drop(self, box: Box, put: HeldPut, reason: Reason) -> None:
        """Of a window. Only a target that the rank could not copy is made up for."""
        if reason is Reason.TARGET_DROPPED:
            self._note_loss(box, _plainly_kept(put) / put.chance)
        elif balance := self._balances.get(box):
            balance.samples -= _plainly_kept(put) / put.chance

    def settle(self, box: Box, put: HeldPut) -> None:
        """Sets its chance, before any of it is sent."""
        if not (balance := self._balances.get(box)):
            return
        own = (kept := _plainly_kept(put)) / put.chance
        owed = min(balance.samples - own, MOST_PUTS * own)
        stands_for = max(own + EVENED * owed, kept / max(LEAST_CHANCE, put.keep_share))
        put.chance = max(LEAST_CHANCE, kept / stands_for)
        balance.samples, balance.sent_puts = own + owed - stands_for, balance.sent_puts + 1
        if balance.sent_puts >= CALM_PUTS:
            del self._balances[box]

    def _note_loss(self, box: Box, uncounted: float) -> None:
        """`uncounted` is what a balance that begins now would lack."""
        self._balances[box] = _Balance(self._balances.pop(box, _Balance(uncounted)).samples)
        if len(self._balances) > MOST_BOXES:
            del self._balances[next(iter(self._balances))]


def _plainly_kept(put: HeldPut) -> float:
    """As if every weight were 1. A draw's loser was not weighed, so no balance can count weights."""
    return put.put.count * max(LEAST_CHANCE, put.keep_share) if put.order else put.kept
