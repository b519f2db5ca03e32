"""The facts about lots, sorted on disk.

A lot's facts may be anywhere in the ledger, and none can be judged before the last segment is in. So they
leave memory as the segments are read, and come back one lot at a time. SQLite does the sorting.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from itertools import groupby
from pathlib import Path

from msgspec import msgpack

from headrace.core.tickets import Lot
from headrace.ledger.fold import LotFacts

_SETUP = """
PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -32768;
CREATE TABLE facts (
    step, rank, incarnation, kind, count, turn, packed,
    PRIMARY KEY (step, rank, incarnation, kind, count, turn)
)
"""


class Spill:
    def __init__(self, path: Path) -> None:
        # No other process opens it, and some parallel file systems have no locks.
        self._database = sqlite3.connect(f"{path.absolute().as_uri()}?nolock=1", uri=True)
        self._database.executescript(_SETUP)
        self._turns = 0

    def add(self, lots: Iterable[tuple[Lot, LotFacts]]) -> None:
        self._turns += 1
        rows = (
            (lot.step, lot.rank, lot.incarnation, lot.kind, lot.count, self._turns, msgpack.encode(facts))
            for lot, facts in lots
        )
        with self._database:
            self._database.executemany("INSERT INTO facts VALUES (?, ?, ?, ?, ?, ?, ?)", rows)

    def lots(self) -> Iterator[tuple[Lot, LotFacts]]:
        """By step and rank, each with all of its facts in the ledger's order."""
        decode = msgpack.Decoder(LotFacts).decode
        rows = self._database.execute(
            "SELECT rank, incarnation, step, kind, count, packed FROM facts "
            "ORDER BY step, rank, incarnation, kind, count, turn"
        )
        for name, own in groupby(rows, key=lambda row: row[:5]):
            facts = LotFacts()
            for row in own:
                facts.extend(decode(row[5]))
            yield Lot(*name), facts

    def close(self) -> None:
        self._database.close()
