"""What became of each sample. docs/ledger.md gives the rules.

Every fact about a lot is a *claim* on a range of its tickets. `claims` lists them, strongest first,
and each ticket takes the fate of the first claim that covers it. The last claim covers them all.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cached_property
from itertools import groupby, pairwise
from typing import Literal, NamedTuple

from pyroaring import BitMap

from headrace.core.records import Phase, Reason
from headrace.core.tickets import Lot
from headrace.ledger.fold import Custody, Fold, Incarnation, LotFacts
from headrace.ledger.history import History
from headrace.ledger.unheard import ranks_in_doubt


class Fate(NamedTuple):
    state: Literal["used", "held_out", "dropped", "in_flight", "open", "unaccounted"]
    reason: str | None = None
    version: int | None = None  # that used it, even if it was undone
    process: str | None = None  # that had it last, as "name (id)", if that is what its fate rests on


ANY_RANK = -1


class OpenRange(NamedTuple):
    rank: int  # ANY_RANK stands for every rank that the ledger names nowhere
    incarnation: int  # 0 stands for any that the ledger never heard of
    from_step: int


HELD_OUT, OPEN, UNACCOUNTED = Fate("held_out"), Fate("open"), Fate("unaccounted")
DROPPED = {reason: Fate("dropped", reason.value) for reason in Reason}


class Fates:
    def __init__(self, fold: Fold, history: History, crashed: bool) -> None:
        self._fold, self._crashed = fold, crashed
        self._by_version = {
            version: Fate("used", None, version)
            if version in history.surviving
            else Fate("dropped", Reason.ROLLED_BACK.value, version)
            for version in (entry.decision.version for entry in history.entries)
        }
        self._surviving = history.surviving

    def claims(self, lot: Lot) -> Iterator[tuple[int, int, Fate]]:
        facts = self._fold.lots[lot]
        for survives in (True, False):
            for lo, hi, version in facts.used:
                if (version in self._surviving) is survives:
                    yield lo, hi, self._by_version[version]
        for lo, hi in facts.held_out:
            yield lo, hi, HELD_OUT
        for lo, hi, reason in facts.dropped:
            yield lo, hi, DROPPED[reason]
        for lo, hi, _, certain, process in sorted(facts.custody, key=self._standing)[::-1]:
            yield lo, hi, self._in_custody(process, certain)
        yield 0, lot.count, OPEN if facts.offered is None else UNACCOUNTED

    def _standing(self, custody: Custody) -> tuple[int, bool, bool]:
        """A dead feeder's last page may arrive after its successor's first. Otherwise the later row wins."""
        _, _, hop, certain, process = custody
        return hop, certain, process not in self._fold.superseded

    def tickets(self, lot: Lot) -> dict[Fate, BitMap]:
        left = BitMap(range(lot.count))
        found: defaultdict[Fate, BitMap] = defaultdict(BitMap)
        for lo, hi, fate in self.claims(lot):
            if taken := left & BitMap(range(lo, hi)):
                found[fate] |= taken
                left -= taken
            if not left:
                break
        return found

    def counts(self, lot: Lot) -> Counter[Fate]:
        """As `tickets`, without building the sets."""
        left = BitMap(range(lot.count))
        found: Counter[Fate] = Counter()
        for lo, hi, fate in self.claims(lot):
            if taken := left.range_cardinality(lo, hi):
                found[fate] += taken
                left.remove_range(lo, hi)
            if not left:
                break
        return found

    def spans(self, lot: Lot) -> list[tuple[int, int, Fate]]:
        """As `tickets`, in the longest ranges that have one fate, and in order."""
        left, taken = BitMap(range(lot.count)), BitMap([lot.count])
        starts: dict[int, Fate] = {}
        for lo, hi, fate in self.claims(lot):
            while left.range_cardinality(lo, hi):
                start = left.next_set_bit(lo)
                lo, starts[start] = min(hi, taken.next_set_bit(start)), fate
                left.remove_range(start, lo)
                taken.add_range(start, lo)
            if not left:
                break
        edges = [next(alike) for _, alike in groupby(sorted(starts), key=starts.get)]
        return [(lo, hi, starts[lo]) for lo, hi in pairwise([*edges, lot.count])]

    def of_unknown_lot(self, rank: int, incarnation: int, step: int) -> Fate:
        life = self._fold.incarnations.get((rank, incarnation))
        if life is None:
            return OPEN
        if any(puts.first_step <= step <= puts.last_step for puts in life.unrecorded.values()):
            return DROPPED[Reason.RING_FULL]
        if not life.closed and (life.last_step is None or step >= life.last_step):
            return OPEN
        return OPEN if self._open_from.get((rank, incarnation), math.inf) <= step else UNACCOUNTED

    def open_ranges(self, declared_ranks: int) -> list[OpenRange]:
        fold = self._fold
        vanished = [
            feeder
            for feeder in fold.complete_to.keys() - fold.signed_off
            if self._crashed or feeder in fold.gone_at
        ]
        unheard = set(ranks_in_doubt(fold, vanished, self._life_is_over))
        if fold.phase is Phase.CLOSED or self._crashed or vanished:
            # A node that never reached a keeper left no sign, so any rank that no feeder named may have run.
            possible = {*(range(declared_ranks) or [ANY_RANK]), *(rank for rank, _ in self._open_from)}
            unheard |= possible - {rank for rank, _ in fold.incarnations}
        starts = self._open_from | {(rank, 0): 0 for rank in unheard}
        return sorted(OpenRange(rank, incarnation, step) for (rank, incarnation), step in starts.items())

    @cached_property
    def _open_from(self) -> dict[tuple[int, int], int]:
        """For the incarnations that the ledger has heard of. Worked out once: the fold must be whole."""
        fold = self._fold
        # The last step on record is included, since it may have had more kinds.
        starts = {
            key: life.last_step or 0 for key, life in fold.incarnations.items() if self._is_cut_off(life)
        }
        for lot, facts in fold.lots.items():
            if facts.offered is None:
                key = lot.rank, lot.incarnation
                life = fold.incarnations.get(key)
                # Lots before this one may have left no trace at all.
                last_heard = (life and life.last_step) or 0
                starts[key] = min(starts.get(key, last_heard), lot.step)
        return starts

    def _life_is_over(self, life: Incarnation) -> bool:
        return bool(life.closed) or self._is_cut_off(life)

    def _is_cut_off(self, life: Incarnation) -> bool:
        return not life.closed and all(map(self._is_lost_or_done, life.feeders))

    def _is_lost_or_done(self, process: int) -> bool:
        return self._is_lost(process) or self._is_done(process)

    def _in_custody(self, process: int, certain: bool) -> Fate:
        name = self._fold.describe(process)
        if self._is_lost(process):
            return Fate("dropped", Reason.LOST.value, None, name)
        if not certain:
            return Fate("dropped", Reason.LINK_LOST.value, None, name)
        return Fate("unaccounted" if self._is_done(process) else "in_flight", None, None, name)

    def _is_lost(self, process: int) -> bool:
        return process in self._fold.lost or (self._crashed and not self._is_done(process))

    def _is_done(self, process: int) -> bool:
        fold = self._fold
        return process in fold.signed_off or process in fold.left_at_close or fold.phase is Phase.CLOSED


def reached(facts: LotFacts, hop: int) -> int:
    """How many of a lot's samples are known to have come at least as far as this hop."""
    tickets = BitMap()
    for lo, hi, at, certain, _ in facts.custody:
        if certain and at >= hop:
            tickets.add_range(lo, hi)
    for lo, hi, _ in facts.used:
        tickets.add_range(lo, hi)
    return len(tickets)
