"""Makes a ring's memory ready while its rank has yet to put, since a first touch costs several times a copy.

Nobody has said how large a step will be, but it is hardly larger than the rank's own memory. So that much is
touched, within a small share of what the node has free. From its second step on, the rank gives back what it
does not need (producer/footprint.py). A rank that has called `reserve` has said, and is left alone.
One that puts at once is helped during that put, since this begins as it opens and keeps ahead of its copy.

It makes huge pages, since the rank would otherwise still take a fault for each small one. Before Linux 6.1
that is refused, and only half is gained. See journal/first-step.md.
"""

import ctypes
import mmap
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import takewhile
from pathlib import Path

from headrace.core.host import Host
from headrace.core.settings.config import MB, Config
from headrace.core.settings.memory_budget import share_bytes
from headrace.ring.handover import HUGE_PAGE_BYTES
from headrace.ring.reader import RingReader
from headrace.transport.machine import node_bytes
from headrace.transport.memory import MADV_POPULATE_WRITE

MADV_COLLAPSE = 25
LEAST_BYTES = 96 * MB  # a smaller rank is mostly its interpreter, and its first step is quick anyway
FREE_SHARE = 1 / 32  # for all rings together, since the simulation may not have allocated yet
LOOK_S, PAUSE_S = 0.1, 0.001
PAGES_AT_ONCE = 8  # about 4 ms of the loop's time

_libc = ctypes.CDLL(None)


@dataclass
class _ColdRing:
    pid: int
    memory: mmap.mmap
    reader: RingReader
    stop: int  # of what has been touched, in the file


class Warmer:
    def __init__(self, host: Host, config: Config) -> None:
        self._host, self._config, self._node_bytes = host, config, node_bytes()
        self._rings: list[_ColdRing] = []
        self._is_running = self._has_newcomer = False
        self._touched: Counter[int] = Counter()  # bytes, by the process: one that has put may still hold them

    def add(self, pid: int, memory: mmap.mmap, reader: RingReader) -> None:
        if self._config.simulation.ranks_per_member:  # what members leave behind is bounded by what they put
            return
        start = reader.geometry.data_at
        self._rings.append(_ColdRing(pid, memory, reader, start + -start % HUGE_PAGE_BYTES))
        self._has_newcomer = True
        if not self._is_running:
            self._is_running = True
            self._host.after(0, self._look)

    def _look(self) -> None:
        self._has_newcomer = False
        own = [(ring, _own_bytes(ring.pid)) for ring in self._rings]
        own = [(ring, nbytes) for ring, nbytes in own if nbytes and ring.reader.is_unused]
        self._rings, self._is_running = [ring for ring, _ in own], bool(own)
        if not own:
            return
        for pid in [pid for pid in self._touched if not _own_bytes(pid)]:
            del self._touched[pid]
        free = min(_read_bytes("/proc/meminfo", "MemAvailable:"), self._node_bytes - sum(n for _, n in own))
        tables_bytes = sum(ring.reader.geometry.attached_at for ring in self._rings)
        most = int(min(FREE_SHARE * free, share_bytes(self._config, self._node_bytes, 1, tables_bytes)))
        wanted = [(ring, min(nbytes, most // len(own))) for ring, nbytes in own if nbytes >= LEAST_BYTES]
        self._touch(wanted, most)

    def _touch(self, wanted: list[tuple[_ColdRing, int]], most: int) -> None:
        """A little of the first that lacks any, which then goes last. `most` is for all rings together."""
        if self._has_newcomer:  # the limit is to be shared with it
            return self._look()
        while wanted:
            ring, nbytes = wanted.pop(0)
            data_at = ring.reader.geometry.data_at
            lacking = min(data_at + nbytes, len(ring.memory)) - ring.stop
            pages = min(PAGES_AT_ONCE, min(lacking, most - self._touched.total()) // HUGE_PAGE_BYTES)
            if pages > 0 and ring.reader.is_unused:
                start, ring.stop = ring.stop, ring.stop + pages * HUGE_PAGE_BYTES
                self._touched[ring.pid] += ring.stop - start
                ring.reader.note_warmed(ring.stop - data_at)
                _populate(ring.memory, range(start, ring.stop, HUGE_PAGE_BYTES))
                self._host.after(PAUSE_S, partial(self._touch, [*wanted, (ring, nbytes)], most))
                return
        self._host.after(LOOK_S, self._look)


def _populate(memory: mmap.mmap, starts: range) -> None:
    """It changes no byte, so the rank may begin to put meanwhile.

    A rank that catches up is left the rest of these. To collapse what it is filling would only hold both up.
    """
    for start in takewhile(partial(_is_hole, memory), starts):
        with suppress(OSError):
            memory.madvise(MADV_POPULATE_WRITE, start, mmap.PAGESIZE)  # a hole cannot be collapsed
            memory.madvise(MADV_COLLAPSE, start, HUGE_PAGE_BYTES)
        with suppress(OSError):
            memory.madvise(MADV_POPULATE_WRITE, start, HUGE_PAGE_BYTES)


def _is_hole(memory: mmap.mmap, start: int) -> bool:
    page, flags = ctypes.c_char.from_buffer(memory, start), ctypes.c_ubyte()
    _libc.mincore(ctypes.byref(page), ctypes.c_size_t(1), ctypes.byref(flags))
    return not flags.value & 1


def _own_bytes(pid: int) -> int:
    return _read_bytes(f"/proc/{pid}/status", "RssAnon:")


def _read_bytes(path: str, label: str) -> int:
    """0 if it cannot be read, as of a rank that has gone or is in a container of its own."""
    with suppress(OSError):
        for line in Path(path).read_text(errors="replace").splitlines():
            if line.startswith(label):
                return 1024 * int(line.split()[1])
    return 0
