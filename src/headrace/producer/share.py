"""Lowers a ring's limit when its node has more rings than the rank's launcher told of.

A node has one memory setting, and no process that is sure to be awake to divide it. So each rank looks for
the others by itself. Those that run show by their gauges (ring/handover.py), if no launcher has said how
many there are. Those that have gone show by their notes (ring/unread.py), for as long as their rings wait for
a paused feeder. The marks of attached runs come out of the share too.

clients/c/src/memory.c does the same.
"""

import math
import time

from headrace.core.settings.config import MB, Config
from headrace.core.settings.memory_budget import LEAST_RING_BYTES, ring_bytes, share_bytes
from headrace.core.settings.run import Run
from headrace.ring.handover import Doorbell, Gauge
from headrace.ring.layout import LEAST_ROOM_MB
from headrace.ring.unread import bytes_left_behind
from headrace.ring.writer import RingWriter
from headrace.transport.machine import knows_local_ranks, local_ranks, node_bytes

LOOK_EVERY_S = 1.0  # and whenever the ring has grown
UNASKED_PART = 8  # the simulation may need the memory, so a backlog gets only one part in so many by default
LOOK_S = 0.02  # the most for finding the gauges


def burst_bytes(config: Config, most_bytes: int) -> int:
    """How much of its ring a rank may fill, however small its steps are."""
    is_stated = config.simulation.ring_mb or config.simulation.memory_mb
    return most_bytes if is_stated else max(LEAST_ROOM_MB * MB, most_bytes // UNASKED_PART)


class RingShare:
    def __init__(self, run: Run, node: str | None, doorbell: Doorbell, tables_bytes: int) -> None:
        self._run, self._node, self._doorbell, self._tables_bytes = run, node, doorbell, tables_bytes
        self._node_bytes, self._told_ranks = node_bytes(), local_ranks()
        settings = run.config.simulation
        counts_ranks = not knows_local_ranks() and bool(settings.memory_mb or not settings.ring_mb)
        self._gauge = Gauge(run, node, doorbell.inode) if counts_ranks else None
        self._other_ranks = 0  # that run on this node, by their gauges
        self._looked_at, self._top = -math.inf, 0
        self._marks_bytes = 0  # of attached runs, as far as `_tables_bytes` has them
        self._left_bytes = 0  # by earlier starts and members
        self._share_bytes = self._share_of(self._told_ranks)

    def read_notes(self) -> None:
        """An errand for a rank, as it opens beside a feeder."""
        self._left_bytes = bytes_left_behind(self._run, self._node)

    def show(self) -> None:
        """Call it whenever the ring may have grown or shrunk."""
        if self._gauge:
            self._gauge.show(self._doorbell.resident_bytes)

    def close(self) -> None:
        gauge, self._gauge = self._gauge, None
        if gauge:
            gauge.close()

    def most_bytes(self, writer: RingWriter) -> int:
        """For the step that begins. It may read /proc, but nothing there that waits for a disk or a peer."""
        now, top = time.monotonic(), writer.extents.top
        if more := writer.marks_bytes - self._marks_bytes:
            self._marks_bytes, self._tables_bytes = self._marks_bytes + more, self._tables_bytes + more
            self._share_bytes = min(self._share_bytes, self._share_of(self._ranks))
        if now - self._looked_at > LOOK_EVERY_S or top > self._top + MB:
            self._looked_at, self._top = now, max(top, self._top)
            if self._gauge:
                self._look(self._gauge)
        left_bytes = self._left_bytes * self._doorbell.is_connected
        if left_bytes and not writer.is_taken:
            by_node = share_bytes(self._run.config, self._node_bytes, self._ranks, self._tables_bytes)
            untaken = max(by_node, self._share_bytes) - left_bytes // self._ranks
            return max(0, min(self._share_bytes, untaken))
        return self._share_bytes

    @property
    def _ranks(self) -> int:
        return max(self._told_ranks, 1 + self._other_ranks)

    def _look(self, gauge: Gauge) -> None:
        others, are_all = gauge.others(LOOK_S)
        self._other_ranks = max(len(others), 0 if are_all else self._other_ranks)
        # One that came first may have filled more than is now its share.
        untaken = share_bytes(self._run.config, self._node_bytes, 1, self._tables_bytes) - sum(others)
        share = min(self._share_of(self._ranks), max(LEAST_RING_BYTES, untaken))
        self._share_bytes = share if are_all else min(share, self._share_bytes)

    def _share_of(self, ranks: int) -> int:
        return ring_bytes(self._run.config, self._node_bytes, ranks, self._tables_bytes)
