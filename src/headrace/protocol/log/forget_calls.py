"""Whether the simulation's calls of `forget` have reached all that they were meant to.

A call waits for nobody, so it cannot be refused. It reaches only the starts of its rank that the leader knows
of, and may itself be lost with its ring. So the steps are *unsure* until every rank's call has come, and for
good if some earlier start may be unknown. `status` then names the command, which reads the whole ledger.
"""

from typing import Any

from msgspec import Struct
from pyroaring import BitMap

from headrace.core.stored.forgetting import Forgetting, Recanted

MOST_SURE = 256  # ranges of steps that are still watched for a start that is heard of late


class ForgetCalls(Struct, array_like=True):
    """One member's, for one range of steps."""

    first: int
    last: int
    member: int | None  # in an ensemble
    ranks: tuple[int, int]  # the member's, as a range
    number: int  # the first caller's HEADRACE_START
    callers: bytes
    awaited: bytes  # the other ranks that have had a start
    has_missed: bool  # a start, perhaps

    @property
    def is_sure(self) -> bool:
        return not (self.has_missed or BitMap.deserialize(self.awaited))


class CallBook(Struct, array_like=True):
    calls: list[ForgetCalls] = []
    ranks: bytes = BitMap().serialize()  # that have had a start
    lacks_starts: bool = False  # some were too many to keep, or came before any was kept

    def note_starts(self, starts: list[tuple[int, int, int]]) -> None:
        """Each is a rank, an incarnation and a number, and is new."""
        self.ranks = _packed(BitMap.deserialize(self.ranks) | BitMap(rank for rank, _, _ in starts))
        for each in self.calls:
            ranks, callers = range(*each.ranks), BitMap.deserialize(each.callers)
            late = [(rank, n) for rank, _, n in starts if rank in ranks and not 0 < each.number < n]
            each.awaited = _packed(
                BitMap.deserialize(each.awaited) | BitMap(rank for rank, _ in late) - callers
            )
            each.has_missed |= any(rank in callers and not 0 < n == each.number for rank, n in late)

    def has_called(self, call: Recanted) -> bool:
        """Whether its rank is on record as having named those steps before."""
        like = (each for each in self.calls if (each.first, each.last) == (call.first, call.last))
        return any(call.rank in BitMap.deserialize(each.callers) for each in like)

    def note_call(self, call: Recanted, number: int, size: int, is_again: bool) -> None:
        """`size` is a member's ranks, or 0. A rank that forgets more of the same steps begins a new count."""
        member = call.rank // size if size else None
        like = (e for e in self.calls if (e.first, e.last, e.member) == (call.first, call.last, member))
        calls, caller = next(like, None), BitMap([call.rank])
        if calls is None or is_again:
            ranks = (0, 1 << 31) if member is None else (member * size, (member + 1) * size)
            awaited = BitMap.deserialize(self.ranks)
            awaited.remove_range(0, ranks[0])
            awaited.remove_range(ranks[1], 1 << 32)
            sure = [each for each in self.calls if each.is_sure][: 1 - MOST_SURE]
            self.calls = [each for each in self.calls if each is not calls and each not in sure]
            calls = ForgetCalls(
                call.first, call.last, member, ranks, number, _packed(caller), _packed(awaited), False
            )
            self.calls.append(calls)
        calls.callers = _packed(BitMap.deserialize(calls.callers) | caller)
        calls.awaited = _packed(BitMap.deserialize(calls.awaited) - caller)
        calls.has_missed |= self.lacks_starts

    def covered_by(self, command: Forgetting) -> list[ForgetCalls]:
        return [
            each
            for each in self.calls
            if command.first <= each.first and each.last <= command.last
            if any(rank in range(*each.ranks) for rank, _, _ in command.lives[:1])
        ]

    def note_command(self, command: Forgetting) -> None:
        covered = self.covered_by(command)
        self.calls = [each for each in self.calls if each not in covered]

    def note_reopening(self) -> None:
        """No start of an earlier job can be heard of any more."""
        self.calls = [each for each in self.calls if not each.is_sure]

    def figures(self) -> dict[str, Any]:
        unsure = (each for each in self.calls if not each.is_sure)
        return {"unsure_forgets": [{"member": e.member, "steps": [e.first, e.last]} for e in unsure]}


def _packed(ranks: BitMap) -> bytes:
    ranks.run_optimize()
    return ranks.serialize()
