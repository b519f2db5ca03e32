"""Whether the simulation's calls of `forget` have reached all that they were meant to.

A call waits for nobody, so it cannot be refused, and it speaks only for its own rank. So the steps are
*unsure* until every rank's call has come, and for good if one may have missed samples. `status` then names
the command, which reads the whole ledger.
"""

from typing import Any

from msgspec import Struct
from pyroaring import BitMap

from headrace.core.attempts import RankAttempt
from headrace.core.stored.forgetting import NO_RANKS, Forgetting, Recanted, pack_ranks, unpack_ranks

MOST_CALLS = 256  # ranges of steps that are watched. The sure ones make room first.


class ForgetCalls(Struct, array_like=True):
    """One member's, for one range of steps."""

    first: int
    last: int
    member: int | None  # in an ensemble
    ranks: tuple[int, int]  # the member's, as a range
    number: int  # the first caller's HEADRACE_START
    callers: bytes
    awaited: bytes  # the other ranks that have had a start
    has_missed: bool  # one of the calls was not carried out
    opened_us: int = 0  # the first caller's, as in RankAttempt
    rewinds: int = 0  # likewise

    @property
    def is_sure(self) -> bool:
        return not self.has_missed and self.awaited == NO_RANKS

    def may_concern(self, attempt: RankAttempt) -> bool:
        """Whether a rank that begins with this attempt may have had to call too."""
        is_same_start = 0 < self.number == attempt.start
        return is_same_start or not RankAttempt(self.number, self.opened_us).precedes(attempt)

    def is_helped_by(self, order: Forgetting) -> bool:
        """A command speaks for all ranks. Calls from notes or from another run speak for their own."""
        if not order.first <= self.first <= self.last <= order.last:
            return False
        if order.is_call:
            is_as_late = (order.before.start, order.before.rewinds) >= (self.number, self.rewinds)
            return is_as_late and unpack_ranks(order.ranks).intersect(unpack_ranks(self.awaited))
        named = unpack_ranks(order.ranks) or [rank for rank, _, _ in order.lives[:1]]
        return bool(named) and named[0] in range(*self.ranks)


class CallBook(Struct, array_like=True):
    calls: list[ForgetCalls] = []
    ranks: bytes = NO_RANKS  # that have had a start
    lacks_starts: bool = False  # only for the calls of format 8: see former_calls.py
    unlisted: int = 0  # unsure ones that have made room for later ones
    # By first and last step: the ranks whose calls came as notes or from another run, before any was counted.
    uncounted: dict[tuple[int, int], bytes] = {}

    def note_starts(self, starts: list[tuple[int, RankAttempt]]) -> None:
        """Each is a rank, with the first attempt of a Producer."""
        known = BitMap.deserialize(self.ranks)
        if starts := [each for each in starts if each[0] not in known]:
            self.ranks = pack_ranks(known | BitMap(rank for rank, _ in starts))
        for each in self.calls if starts else ():
            late = (
                rank
                for rank, its in starts
                if each.ranks[0] <= rank < each.ranks[1] and each.may_concern(its)
            )
            if ranks := BitMap(late):
                awaited = BitMap.deserialize(each.awaited) | ranks
                each.awaited = pack_ranks(awaited - BitMap.deserialize(each.callers))

    def note_call(self, call: Recanted, size: int, is_news: bool, is_missed: bool) -> None:
        """`size` is a member's ranks, or 0. A rank that forgets more of the same steps begins a new count."""
        member, caller = call.rank // size if size else None, BitMap([call.rank])
        named = call.first, call.last, member
        calls = next((e for e in reversed(self.calls) if (e.first, e.last, e.member) == named), None)
        if calls is None and not (is_news or named[:2] in self.uncounted):  # it was counted long ago
            return
        if calls is None or (is_news and call.rank in BitMap.deserialize(calls.callers)):
            self.calls = [each for each in self.calls if each is not calls]
            calls = self._begin(call, member, size)
        if (noted := self.uncounted.pop(named[:2], None)) and not is_news:
            caller |= unpack_ranks(noted)
        calls.callers = pack_ranks(BitMap.deserialize(calls.callers) | caller)
        calls.awaited = pack_ranks(BitMap.deserialize(calls.awaited) - caller)
        calls.has_missed |= is_missed

    def _begin(self, call: Recanted, member: int | None, size: int) -> ForgetCalls:
        while len(self.calls) >= MOST_CALLS:
            oldest = next((at for at, each in enumerate(self.calls) if each.is_sure), 0)
            self.unlisted += not self.calls.pop(oldest).is_sure
        ranks = (0, 1 << 31) if member is None else (member * size, (member + 1) * size)
        awaited, attempt = BitMap.deserialize(self.ranks), call.attempt or RankAttempt()
        awaited.remove_range(0, ranks[0])
        awaited.remove_range(ranks[1], 1 << 32)
        counts = NO_RANKS, pack_ranks(awaited), False, attempt.opened_us, attempt.rewinds
        self.calls.append(calls := ForgetCalls(call.first, call.last, member, ranks, attempt.start, *counts))
        return calls

    def covered_by(self, order: Forgetting) -> list[ForgetCalls]:
        return [each for each in self.calls if each.is_helped_by(order)]

    def note_order(self, order: Forgetting, is_news: bool) -> None:
        if is_news and order.is_call:
            noted = unpack_ranks(self.uncounted.pop((order.first, order.last), NO_RANKS))
            self.uncounted[order.first, order.last] = pack_ranks(noted | unpack_ranks(order.ranks))
            if len(self.uncounted) > MOST_CALLS:
                del self.uncounted[next(iter(self.uncounted))]
        for each in self.covered_by(order):
            if order.is_call:
                each.awaited = pack_ranks(unpack_ranks(each.awaited) - unpack_ranks(order.ranks))
            else:
                self.calls.remove(each)

    def note_reopening(self) -> None:
        """No start of an earlier job can be heard of any more."""
        self.calls = [each for each in self.calls if not each.is_sure]

    def figures(self) -> dict[str, Any]:
        unsure = [{"member": e.member, "steps": [e.first, e.last]} for e in self.calls if not e.is_sure]
        return {"unsure_forgets": unsure, "unlisted_unsure_forgets": self.unlisted}
