"""Claims: what the records say about ranges of priorities, held as columns.

The target writes over a million of them a second, so no Python runs for one claim. It does run for each
put. decoding.py makes them from event batches and receipts.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from headrace.core.samples import PutId
from headrace.core.stored.records import Offered, Reason

# What a claim says, and what its `value` then is. These numbers and the order of REASONS are in archives.
USED = 0  # the version
HELD_OUT = 1
DROPPED = 2  # the reason's place in REASONS
HELD, DOUBTED = 3, 4  # the process
# What USED shrinks to. Its value is a later version that survives whenever the one that used it does. Earlier
# releases left that 0, and had a second kind for a use that was undone.
SHRUNK, UNDONE = 5, 6
REASONS = list(Reason)
FROM_A_SAVE = 1  # the `hop` of a use that was not fresh: that of a saved sample after a retrain

COLUMNS = {
    "put": np.int32,
    "lo": np.int32,
    "hi": np.int32,
    "hop": np.int32,
    "what": np.int8,
    "value": np.int64,
}
PUT_WEIGHT = 16  # a put takes about as much memory as this many claims

Column = NDArray[Any]


@dataclass(frozen=True)
class Claims:
    """Some puts and the claims on them. The claims on any one put are in the ledger's order."""

    puts: list[PutId]
    offers: list[Offered | None]  # for each put
    arrival: list[int]  # for each put: sorts puts by when the ledger first named them
    put: Column  # for each claim, as are the rest: its put's place in `puts`
    lo: Column
    hi: Column
    hop: Column
    what: Column
    value: Column

    @property
    def weight(self) -> int:
        """A measure of the memory that they take, in claims."""
        return len(self.put) + PUT_WEIGHT * len(self.puts)

    @cached_property
    def steps(self) -> Column:
        return np.array([put.step for put in self.puts], np.int64)

    @cached_property
    def ranks(self) -> Column:
        return np.array([put.rank for put in self.puts], np.int64)

    @property
    def is_use(self) -> Column:
        used: Column = (self.what == USED) | (self.what >= SHRUNK)
        return used

    @property
    def is_holding(self) -> Column:
        holding: Column = (self.what == HELD) | (self.what == DOUBTED)
        return holding

    def of_puts(self, chosen: Column) -> "Claims":
        """`chosen` has a flag for each put."""
        places = np.flatnonzero(chosen).tolist()
        if len(places) == len(self.puts):
            return self
        rows = np.flatnonzero(chosen[self.put]) if places else np.empty(0, np.int64)
        columns = {name: getattr(self, name)[rows] for name in COLUMNS}
        columns["put"] = (np.cumsum(chosen, dtype=np.int32) - 1)[columns["put"]]
        puts, offers = [self.puts[n] for n in places], [self.offers[n] for n in places]
        return Claims(puts, offers, [self.arrival[n] for n in places], **columns)

    @staticmethod
    def merged(runs: Sequence["Claims"]) -> "Claims":
        """Give them in the ledger's order. The result lists each put once, in order of arrival."""
        puts = [put for run in runs for put in run.puts]
        offers = [offer for run in runs for offer in run.offers]
        arrival = [number for run in runs for number in run.arrival]
        places: dict[PutId, int] = {}
        place_of, own_offers, own_arrival = [0] * len(puts), list[Offered | None](), list[int]()
        for row in sorted(range(len(puts)), key=arrival.__getitem__):
            place = place_of[row] = places.setdefault(puts[row], len(places))
            if place == len(own_arrival):
                own_arrival.append(arrival[row])
                own_offers.append(offers[row])
            elif offers[row]:
                own_offers[place] = offers[row]
        renumbered, start = [], 0
        for run in runs:
            renumbered.append(np.array(place_of[start : start + len(run.puts)], np.int32)[run.put])
            start += len(run.puts)
        columns = {
            name: renumbered if name == "put" else [getattr(r, name) for r in runs] for name in COLUMNS
        }
        joined = {name: own[0] if len(own) == 1 else np.concatenate(own) for name, own in columns.items()}
        return Claims(list(places), own_offers, own_arrival, **joined)


def describe_put(put: PutId) -> str:
    which = f", from index {put.first}" if put.first else ""
    return f"rank {put.rank}, incarnation {put.incarnation}, step {put.step}, kind {put.kind!r}{which}"
