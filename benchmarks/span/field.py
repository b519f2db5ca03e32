"""The field that every part puts, and a node with no uplink for the parts that need no whole run."""

import math
from collections.abc import Callable, Iterator, Sequence
from itertools import product
from random import Random
from typing import Any

import numpy as np

from headrace.core.host import Host
from headrace.core.messages import FeederReport
from headrace.core.settings.config import Config
from headrace.core.stored.event_buffer import EventBuffer
from headrace.feeder.backlog import Backlog
from headrace.feeder.held_put import OutgoingBlock
from headrace.feeder.source import RingSource
from headrace.feeder.spanning import Spanning
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank
from headrace.ring.declaration import declare
from headrace.ring.layout import Geometry
from headrace.ring.reader import RingReader

KIND = "field"
PRIMES = (7919, 104729, 1299709)


def values(step: int, cells: Sequence[Any]) -> Any:
    """`cells` has their places along each axis."""
    terms = (along * prime % 65521 for along, prime in zip(np.ix_(*cells), PRIMES, strict=False))
    return sum((term.astype("f4") for term in terms), np.float32(step))


def boxes(domain: Sequence[int], splits: Sequence[int]) -> list[tuple[range, ...]]:
    parts = (
        [range(n * k // s, n * (k + 1) // s) for k in range(s)] for n, s in zip(domain, splits, strict=True)
    )
    return list(product(*parts))


def as_put(step: int, box: Sequence[range]) -> dict[str, Any]:
    return {"origin": tuple(cells.start for cells in box), "u": values(step, box)}


def check(outgoing: OutgoingBlock, declared: dict[str, Any]) -> None:
    """Every byte of a block of periodic tiles."""
    *cells, positions = outgoing.parts
    halo, domain = declared.get("halo", 0), declared["domain"]
    tiles = np.concatenate(cells).view("f4").reshape(-1, *(size + 2 * halo for size in declared["tile"]))
    corners = positions.view("<i8").reshape(len(tiles), -1).tolist()
    for tile, corner in zip(tiles, corners, strict=True):
        places = [(np.arange(n) + at - halo) % w for n, at, w in zip(tile.shape, corner, domain, strict=True)]
        if not np.array_equal(tile, values(outgoing.span.put.step, places)):
            raise RuntimeError(f"The tile at {corner} of {outgoing.span.put} is wrong.")


class BareNode:
    def __init__(self, host: Host, number: int = 0, wake: Callable[[], None] = lambda: None) -> None:
        self._config, self._number = Config(), number
        self.event_buffer, self.backlog = EventBuffer(1 + number), Backlog()
        self.spanning = Spanning(host, self._config, self.event_buffer, self.backlog, wake)
        self._sources: list[RingSource] = []

    def rank(self, number: int, ring_bytes: int, now: Callable[[], float], declared: dict[str, Any]) -> Rank:
        geometry = Geometry(256 if ring_bytes > 1 << 16 else 16, 4096)
        ring = bytearray(b"\0") * (geometry.data_at + ring_bytes)  # resident
        rank = Rank(self._config, number, ring, geometry, Stopwatch(now), Random(number))
        rank.writer.note_start(1)
        rank.declare(KIND, declare(**declared))
        reader = RingReader(ring)
        self._sources.append(
            RingSource(reader, self.event_buffer, self.backlog, self._config, spanning=self.spanning)
        )
        return rank

    def read(self) -> None:
        while any([source.read() for source in self._sources]):
            pass

    def blocks(self) -> Iterator[OutgoingBlock]:
        while self.backlog.load:
            if outgoing := self.backlog.cut(0.5, 4):
                yield outgoing
                outgoing.put.answered(outgoing, 2, taken=True)

    def settle(self) -> None:
        self.event_buffer.batches_to_send(0)
        self.event_buffer.confirm(self.event_buffer.open_batch, 0)
        for source in self._sources:
            source.confirm()

    def report(self) -> FeederReport:
        report = FeederReport(1 + self._number, str(self._number), 0, [], 0, 0, 1, False, 0)
        report.lends_at, report.lendings = self.spanning.address, self.spanning.lendings()
        return report


def nbytes_of(sizes: Sequence[int]) -> int:
    return 4 * math.prod(sizes)
