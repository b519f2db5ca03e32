"""The arena: memory that a stager shares with its trainers, as one sparse file with no name, as large as RAM.

It costs only the pages that were touched, never has to be grown or mapped again, and vanishes with
the last process that holds it. Python's reference counts say when a piece is free, so a block that a
buffer, a batch and a link all hold needs no bookkeeping by any of them.

What a burst needed goes back once it has lain unused. That is done in small parts on the thread that takes,
so no page is ever on its way out while a piece is taken, or once `keep_pages` has returned.
"""

import contextlib
import ctypes
import errno
import mmap
import os
import threading
import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import Any

import numpy as np

from headrace.core import memory_files
from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.core.extents import Extents
from headrace.core.host import IDLE_AGES
from headrace.core.sharded import ShardedDict
from headrace.core.untracking import untrack
from headrace.transport.machine import RAM_BYTES

GRAIN_BYTES = 64 << 10  # whole pages on every machine
GONE, DUE, FRESH = b"\0", b"\1", bytes([IDLE_AGES + 2])  # the first age may end just after it was freed
OLDER = bytes([0, 1, *range(1, 255)])

SIZE_STEP_BYTES = 64 << 10  # sizes are rounded up to this, since slices differ by an element or so

MADV_POPULATE_WRITE = 23  # Linux 5.14 and later
WARM_BYTES = 1 << 20  # at a time, since the rest of the process cannot map memory meanwhile
WARMER_BYTES, MOST_WARMERS = 1 << 30, 4  # threads, each with at least so much: see journal/stream-speed.md
SHED_BYTES = 4 << 20  # at a time, which takes about a millisecond
LEAST_POOLED_BYTES = 64 << 10  # the allocators do well with anything smaller
LEAST_FILE_BYTES = 32 << 20  # a smaller one is not worth a thread
SWEEPS = 32  # while the pages may be beyond their limit: in the time in which that many bytes are taken
MAP_FIXED, MAP_NORESERVE = 0x10, 0x4000
THAWED_PIECES = 4096  # at a time
SPREAD = 17 / 16  # the gaps between pieces explain this much

_libc = ctypes.CDLL(None)
_madvise = _libc.madvise


class IdleGrains:
    """Which grains of a region have lain free for so long that their pages should go back.

    Each grain has a countdown. Taking any byte of it winds that up, and it runs down only while the whole
    grain is free. So a grain that is due holds nothing, however long ago its last piece was taken.

    `stager/stager.py` says how fast the countdowns run. A rank's ring keeps nothing for long, so it
    needs no grains and only lowers its top: see `producer/footprint.py`.
    """

    def __init__(self) -> None:
        self._grains = bytearray()

    def note(self, offset: int, nbytes: int) -> None:
        """Record that these bytes have been allocated, which restarts their countdowns."""
        first, stop = offset // GRAIN_BYTES, -(-(offset + nbytes) // GRAIN_BYTES)
        if stop > len(self._grains):
            self._grains += GONE * (stop - len(self._grains))
        self._grains[first:stop] = FRESH * (stop - first)

    def age(self, free: Iterable[range]) -> None:
        for extent in free:
            inside = slice(-(-extent.start // GRAIN_BYTES), extent.stop // GRAIN_BYTES)
            self._grains[inside] = self._grains[inside].translate(OLDER)

    def due(self, floor: int, most_bytes: int) -> Iterator[range]:
        """Bytes above the floor that the caller must now release, highest first. Each is named once."""
        grains, lowest, left = self._grains, -(-floor // GRAIN_BYTES), most_bytes // GRAIN_BYTES
        stop = len(grains)
        while left and (stop := grains.rfind(DUE, lowest, stop) + 1):
            first = max(lowest, stop - left)
            first += len(grains[first:stop].rstrip(DUE))
            grains[first:stop] = GONE * (stop - first)
            left -= stop - first
            yield range(first * GRAIN_BYTES, stop * GRAIN_BYTES)


class _PoolLoan(weakref.ref[Bytes]):
    __slots__ = ("room",)
    room: Bytes


class BufferPool:
    """Buffers of a few fixed sizes that are used again and again, so that their pages stay mapped.

    Touching a page for the first time costs ten times as much as copying it, and a round needs the same
    buffers as the round before. A buffer returns when the last array or view that refers to it dies, which
    may be on any thread. The one returned last is lent first, so those that only a pause or a join needed
    sink to the bottom, and `trim` gives them back.

    Any thread may `take`, if it may `allocate`.
    """

    def __init__(self, allocate: Callable[[int], Bytes]) -> None:
        self._allocate = allocate
        self._free: defaultdict[int, deque[tuple[int, Bytes]]] = defaultdict(deque)  # and when freed
        self._loans: dict[int, _PoolLoan] = {}  # by their own ids. `weakref.finalize` costs twice as much.
        self._trims = 0

    def take(self, nbytes: int) -> Bytes:
        """Uninitialised."""
        size = -(-nbytes // SIZE_STEP_BYTES) * GRAIN_BYTES
        try:
            _, room = self._free[size].pop()
        except IndexError:
            room = self._allocate(size)
        # Built on a memoryview, not sliced: only then do its views keep it alive, and not just the room.
        array: Bytes = np.frombuffer(room.data, np.uint8, nbytes)
        loan = _PoolLoan(array, self._give_back)
        loan.room, self._loans[id(loan)] = room, loan
        return array

    def trim(self) -> list[Bytes]:
        """Takes out the buffers that have been free since before the last call."""
        idle = []
        for free in list(self._free.values()):
            with suppress(IndexError):  # another thread may take the last one at any moment
                while free[0][0] < self._trims:
                    idle.append(free.popleft()[1])
        self._trims += 1
        return idle

    def _give_back(self, loan: weakref.ref[Bytes]) -> None:
        room = self._loans.pop(id(loan)).room
        self._free[len(room)].append((self._trims, room))


class _Loan(weakref.ref[Bytes]):
    __slots__ = ("freezes", "nbytes", "offset")
    freezes: int  # that came before it
    nbytes: int
    offset: int


class Arena:
    """The stager's allocator. Take from one thread only; arrays may be dropped on any."""

    def __init__(self) -> None:
        self.fd = memory_files.create("headrace-arena", sealable=True)
        weakref.finalize(self, os.close, self.fd)
        os.fchmod(self.fd, 0o600)
        with _explaining_limits():
            os.ftruncate(self.fd, RAM_BYTES)
        # A trainer that shrank the file would kill the stager with SIGBUS.
        memory_files.seal_size(self.fd)
        self._map = _map(self.fd)
        self._start = _address(np.frombuffer(self._map, np.uint8))
        self._extents = Extents(RAM_BYTES)
        self._loans = ShardedDict[int, _Loan]()
        # An array can die anywhere, even inside the allocator, so its death only appends here.
        self._returned: deque[_Loan] = deque()
        self._on_return = self._returned.append  # one for each loan would be the collector's to walk
        self._freezes = self._frozen_before = 0  # a loan with fewer `freezes` than the second is frozen
        self._frozen: list[_Loan] = []  # those that have been returned
        self._warmed = 0
        self._warmer: threading.Thread | None = None
        self._idle_grains = IdleGrains()
        self._peak = 0  # in use, in this age
        self._keeping = False
        self._spent: deque[Bytes] = deque()  # the rooms of files that nothing refers to any more
        self._slots, self._scratch = BufferPool(self._take_slot), BufferPool(_private)
        self._slot_bytes: dict[int, int] = {}  # by offset
        self._floor = RAM_BYTES  # below it, what was warmed stays
        self._remover: threading.Thread | None = None
        self._limit: float = RAM_BYTES
        self._reach = self._unswept = (
            0  # the end of the pages that may be there; and bytes taken since a sweep
        )

    @property
    def in_use(self) -> int:
        self._collect()
        return self._extents.in_use

    def take(self, nbytes: int) -> Bytes:
        self._collect()
        offset = self._extents.take(nbytes)
        if offset is None:
            raise MemoryError(f"shared memory has no room for {nbytes} more bytes")
        self._idle_grains.note(offset, nbytes)
        self._peak = max(self._peak, self._extents.in_use)
        self._reach, self._unswept = max(self._reach, self._extents.top), self._unswept + nbytes
        if self._reach > self._limit and self._unswept * SWEEPS > self._limit and not self._keeping:
            self._sweep()
        # Built on the mapping, not sliced from a larger array: only then do its views keep it alive.
        array: Bytes = np.ndarray(nbytes, np.uint8, self._map, offset)
        self._loans[offset] = loan = _Loan(array, self._on_return)
        loan.offset, loan.nbytes, loan.freezes = offset, nbytes, self._freezes
        untrack(loan)
        return array

    def move_in(self, private: Bytes) -> Bytes:
        array = self.take(len(private))
        for at in range(0, len(private), SHED_BYTES):
            array[at : at + SHED_BYTES] = part = private[at : at + SHED_BYTES]
            _advise_on(part, mmap.MADV_DONTNEED)
        return array

    def limit(self, nbytes: float) -> None:
        if self._warmer and self._warmer.is_alive() and nbytes < self._warmed:
            return  # it would bring pages back, so the next call does it
        before, self._limit = self._limit, max(nbytes, LEAST_FILE_BYTES)
        if self._limit < min(before, self._reach) and not self._keeping:
            self._collect()
            self._sweep()

    def _sweep(self) -> None:
        """Gives back enough free pages to be within the limit. The smallest holes are of least use."""
        top, page = self._extents.top, mmap.PAGESIZE
        kept, excess = max(top, int(self._limit)), self._reach - self._limit
        for free in (
            range(kept, self._reach),
            *(each for each in self._extents.free(page) if each.start < top),
        ):
            start, stop = free.start + -free.start % page, free.stop & -page
            if excess > 0 and start < stop:
                _advise(self._start + start, self._start + stop, mmap.MADV_REMOVE)
                excess -= stop - start
        self._reach, self._unswept = kept, 0

    def _take_slot(self, nbytes: int) -> Bytes:
        room = self.take(nbytes)
        self._slot_bytes[self.locate(room)] = nbytes
        return room

    def slot(self, nbytes: int) -> Bytes:
        return self._slots.take(nbytes) if nbytes >= LEAST_POOLED_BYTES else self.take(nbytes)

    def scratch(self, nbytes: int) -> Bytes:
        return self._scratch.take(nbytes) if nbytes >= LEAST_POOLED_BYTES else np.empty(nbytes, np.uint8)

    def file(self, nbytes: int, warm: bool = False) -> Bytes:
        room = self.take(nbytes)
        if nbytes < LEAST_FILE_BYTES or self._keeping:
            return room
        array: Bytes = np.frombuffer(room.data, np.uint8)  # as in `BufferPool.take`
        weakref.finalize(array, self._spent.append, room).atexit = False
        if warm:
            first = self.locate(room) // WARM_BYTES * WARM_BYTES + WARM_BYTES
            offsets = range(first, first + nbytes - 2 * WARM_BYTES, WARM_BYTES)  # those wholly inside it
            # The thread holds the array, so that no page comes after the file has been given back.
            threading.Thread(target=lambda _: _touch(self._map, offsets), args=(array,), daemon=True).start()
        return array

    def unmap(self, part: Bytes) -> None:
        if len(part) >= LEAST_FILE_BYTES:
            threading.Thread(target=_advise_on, args=(part, mmap.MADV_DONTNEED), daemon=True).start()

    def spend(self, part: Bytes) -> None:
        self._spent.append(part)

    def trim(self) -> None:
        self._scratch.trim()
        self._remove_beside(self._slots.trim)

    def locate(self, array: np.ndarray[Any, Any]) -> int:
        offset = _address(array) - self._start
        if not 0 <= offset <= RAM_BYTES:
            raise ValueError("this array is not in shared memory")
        return offset

    def warm(self, nbytes: int) -> None:
        nbytes = min(nbytes, RAM_BYTES // 2, int(self._limit)) // WARM_BYTES * WARM_BYTES
        if nbytes > self._warmed and not (self._warmer and self._warmer.is_alive()):
            offsets, self._warmed = range(self._warmed, nbytes, WARM_BYTES), nbytes
            self._reach = max(self._reach, nbytes)
            self._warmer = threading.Thread(target=_touch, args=(self._map, offsets), daemon=True)
            self._warmer.start()

    def cool(self, nbytes: int) -> None:
        if (nbytes := nbytes // WARM_BYTES * WARM_BYTES) < self._warmed:
            self._idle_grains.note(nbytes, self._warmed - nbytes)  # or pages that nobody took would stay
            self._warmed = nbytes

    def age(self) -> None:
        if not self._keeping:
            self._collect()
            needed, self._peak = max(self._warmed, self._peak), self._extents.in_use
            # After a burst, new pieces are steered to low offsets so that high pages fall idle. At other
            # times that only does harm, since blocks would split the holes that vectors need.
            self._extents.draw_line(needed if self._extents.top > SPREAD * needed else RAM_BYTES)
            free = list(self._extents.free(GRAIN_BYTES))
            self._idle_grains.age(free)
            self._floor = self._find_floor(free)

    def _find_floor(self, free: list[range]) -> int:
        """Slots stay where they lie. Once a burst has pushed them up, their warmed room is spare."""
        spare = sum(nbytes for offset, nbytes in self._slot_bytes.items() if offset >= self._warmed)
        floor = self._warmed
        for extent in sorted(free, key=lambda extent: -extent.start):
            if spare and extent.start < (stop := min(extent.stop, floor)):
                floor = max(extent.start, stop - spare)
                spare -= stop - floor
        return floor if floor < self._warmed else RAM_BYTES

    def shed(self) -> None:
        self._remove_beside(lambda: [self._spent.pop() for _ in range(len(self._spent))])
        if self._keeping:
            self._spent.clear()
        else:
            for idle in self._idle_grains.due(min(self._warmed, self._floor), SHED_BYTES):
                with contextlib.suppress(OSError):  # a sandbox may refuse, and then the pages stay
                    self._map.madvise(mmap.MADV_REMOVE, idle.start, len(idle))

    def keep_pages(self) -> None:
        self._keeping = True
        if self._remover:
            self._remover.join()

    def freeze(self) -> None:
        self._freezes = self._frozen_before = self._freezes + 1
        # These would lend a piece again, or remove its pages, without ever returning it.
        self._slots, self._spent = BufferPool(self._take_slot), deque()

    def thaw(self) -> None:
        self._frozen_before = 0
        self._returned += self._frozen[-THAWED_PIECES:]
        del self._frozen[-THAWED_PIECES:]

    def _remove_beside(self, rooms: Callable[[], list[Bytes]]) -> None:
        if not self._keeping and not (self._remover and self._remover.is_alive()) and (idle := rooms()):
            self._remover = threading.Thread(target=_remove, args=(idle,), daemon=True)
            self._remover.start()

    def _collect(self) -> None:
        while self._returned:
            loan = self._returned.popleft()
            if loan.freezes < self._frozen_before:
                self._frozen.append(loan)
                continue
            self._loans.pop(loan.offset)
            self._slot_bytes.pop(loan.offset, None)
            self._extents.give_back(loan.offset, loan.nbytes)


class ArenaView:
    """Another process's arena. The descriptor stays the caller's, and may be closed at once.

    A forked child, such as a `DataLoader`'s worker, finds zeros in its place. It would otherwise keep all of
    a dead stager's memory for as long as it lives.
    """

    def __init__(self, fd: int) -> None:
        self.data: Bytes = np.frombuffer(mapping := _map(fd), np.uint8)
        _viewed[mapping] = os.fstat(fd)


_viewed: weakref.WeakKeyDictionary[mmap.mmap, os.stat_result] = weakref.WeakKeyDictionary()


def _let_go_in_child() -> None:
    """Mappings and descriptors are replaced, not closed, since their owners will still close them."""
    for mapping, file in list(_viewed.items()):
        start, flags = _address(np.frombuffer(mapping, np.uint8)), mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        _libc.mmap(
            ctypes.c_void_p(start),
            ctypes.c_size_t(len(mapping)),
            mmap.PROT_READ | mmap.PROT_WRITE,
            flags | MAP_FIXED | MAP_NORESERVE,
            -1,
            ctypes.c_long(0),
        )
        with open(os.devnull, "rb") as nothing:
            for fd in map(int, os.listdir("/proc/self/fd")):
                with suppress(OSError):  # the listing's own is closed by now
                    if os.path.samestat(os.fstat(fd), file):
                        os.dup2(nothing.fileno(), fd, inheritable=False)
    _viewed.clear()


os.register_at_fork(after_in_child=_let_go_in_child)


def private_view(fd: int, offset: int, nbytes: int) -> Bytes:
    """Part of another process's arena, copied on write: what is written to it, nobody else sees."""
    skipped = offset % mmap.ALLOCATIONGRANULARITY
    mapping = mmap.mmap(fd, skipped + nbytes, access=mmap.ACCESS_COPY, offset=offset - skipped)
    mapping.madvise(mmap.MADV_DONTDUMP)
    return np.frombuffer(mapping, np.uint8, nbytes, skipped)


def give_back(part: Bytes) -> None:
    """Of another process's arena. Several may unmap their pages at once, though only one can free them."""
    for advice in (mmap.MADV_DONTNEED, mmap.MADV_REMOVE):
        _advise_on(part, advice)


def _touch(mapping: mmap.mmap, offsets: range) -> None:
    """In a new virtual machine, one thread touches memory more slowly than a large step arrives."""
    start = _address(np.frombuffer(mapping, np.uint8))
    left = iter(offsets)  # shared, so that the lowest pages, which are needed first, come first

    def touch() -> None:
        for offset in left:
            _advise(start + offset, start + offset + WARM_BYTES, MADV_POPULATE_WRITE)

    count = min(len(offsets) * WARM_BYTES // WARMER_BYTES, MOST_WARMERS, len(os.sched_getaffinity(0)) // 2)
    others = [threading.Thread(target=touch, daemon=True) for _ in range(count - 1)]
    for thread in others:
        thread.start()
    touch()
    for thread in others:
        thread.join()


def _remove(idle: list[Bytes]) -> None:
    """Return idle ranges' pages to the kernel.

    The ranges stay allocated meanwhile, so nothing new is written there.
    """
    while idle:
        _advise_on(idle.pop(), mmap.MADV_REMOVE)


def _advise_on(room: Bytes, advice: int) -> None:
    """On its whole pages."""
    start = _address(room)
    _advise(start + -start % mmap.PAGESIZE, (start + len(room)) & -mmap.PAGESIZE, advice)


def _advise(start: int, stop: int, advice: int) -> None:
    """Call madvise through ctypes, since `mmap.madvise` keeps the interpreter lock.

    A kernel may refuse, harmlessly.
    """
    for at in range(start, stop, WARM_BYTES):
        _madvise(ctypes.c_void_p(at), ctypes.c_size_t(min(WARM_BYTES, stop - at)), advice)


def _private(nbytes: int) -> Bytes:
    """A buffer with a mapping of its own, since malloc might keep the pages when they are freed."""
    mapping = mmap.mmap(-1, nbytes, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    with suppress(OSError):  # all of it will be used, so large pages waste nothing
        mapping.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(mapping, np.uint8)


@contextlib.contextmanager
def _explaining_limits() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.EFBIG, errno.ENOMEM):
            raise
        raise HeadraceError(
            f"Cannot map a sparse file as large as this machine's memory ({error.strerror}): "
            "lift `ulimit -f` and `ulimit -v` for stagers and trainers."
        ) from None


def _map(fd: int) -> mmap.mmap:
    with _explaining_limits():
        mapping = mmap.mmap(fd, 0)
    mapping.madvise(mmap.MADV_DONTDUMP)  # a core dump would put samples on a disk
    return mapping


def _address(array: np.ndarray[Any, Any]) -> int:
    return int(array.__array_interface__["data"][0])
