"""Notices a disk that has stopped answering, so that nothing piles up for it and the leader can go round it.

Such a disk cannot be told from one that is very slow, and it may hold the only copy of a file. So nothing
that it was asked is given up on, and its silence never counts as "no such file". It is just given no more to
write until it has caught up, and a file that the leader waits for is asked of the other keepers as well.

Reads and writes of each kind of file are watched apart, as they wait in separate queues (disk.py).
"""

import logging
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic

from headrace.core.columns import Bytes
from headrace.core.host import Host, T
from headrace.core.stored.records import FileRef
from headrace.core.transfer.files import transfer_time_s
from headrace.storage.interfaces import ChunkWriter, Disk

log = logging.getLogger(__name__)

MOST_STUCK_READS = 64  # in one queue, before other processes are turned away
ASK_AGAIN_S = 1.0
COMPLAIN_EVERY_S = 60.0

# Is handed a callback, which hears the file or that it is good, and if not, whether every keeper denied it.
Search = Callable[[Callable[[T, bool], None]], None]


@dataclass(eq=False)
class _DiskJob:
    nbytes: int
    due_at: float


class WatchedDisk:
    """The part of a `Disk` that files go through. Call `tick` often."""

    def __init__(self, host: Host, disk: Disk) -> None:
        self._host, self._disk = host, disk
        self._jobs: defaultdict[str, list[_DiskJob]] = defaultdict(list)  # by queue, oldest first
        self._detours: list[_Detour[Any]] = []
        self._complain_at = self.now = 0.0

    @property
    def hangs(self) -> bool:
        return any(map(self._is_stuck, self._jobs))

    @property
    def overdue_s(self) -> float:
        return max([0.0, *(self.now - jobs[0].due_at for jobs in self._jobs.values() if jobs)])

    def hangs_on_reading(self, file: FileRef) -> bool:
        return self._is_stuck(f"read {file.kind}")

    def is_clogged(self, file: FileRef) -> bool:
        """Whether to turn away a process that asks for this file. Its question would outlast its link."""
        queues = f"read {file.kind}", f"read chunks of {file.kind}"
        return any(self._is_stuck(each) and len(self._jobs[each]) > MOST_STUCK_READS for each in queues)

    def tick(self, now: float) -> None:
        """`now` must leave out this process's pauses."""
        self.now = now
        if now >= self._complain_at and self.hangs:
            self._complain_at = now + COMPLAIN_EVERY_S
            log.warning("This keeper's disk does not answer, so the others' are used in its place: check it")
        self._detours = [detour for detour in self._detours if not detour.ended]
        for detour in list(self._detours):
            detour.advance()

    def search(
        self, file: FileRef, usual: Search[T], around: Search[T], done: Callable[[T, bool], None]
    ) -> None:
        """`usual` begins with our disk, and `around` never touches it. `done` is called once."""
        self._detours.append(detour := _Detour(self, file, usual, around, done))
        detour.advance()

    def checkpoints(self) -> list[FileRef]:
        return self._disk.checkpoints()

    def write(self, file: FileRef, data: Bytes, done: Callable[[bool], None]) -> None:
        if self._is_stuck(file.kind):
            return self._host.after(0, lambda: done(False))
        self._disk.write(file, data, self.watch(file.kind, file.nbytes, done))

    def begin(self, file: FileRef) -> ChunkWriter:
        if self._is_stuck(file.kind):
            return NoWriter(self._host)
        return _WatchedWriter(self, file, self._disk.begin(file))

    def read(self, file: FileRef, done: Callable[[Bytes | None], None]) -> None:
        self._disk.read(file, self.watch(f"read {file.kind}", file.nbytes, done))

    def verify(self, file: FileRef, done: Callable[[bool], None]) -> None:
        self._disk.verify(file, self.watch(f"read {file.kind}", file.nbytes, done))

    def read_chunk(
        self, file: FileRef, offset: int, nbytes: int, done: Callable[[Bytes | None], None]
    ) -> None:
        self._disk.read_chunk(file, offset, nbytes, self.watch(f"read chunks of {file.kind}", nbytes, done))

    def watch(self, queue: str, nbytes: int, done: Callable[[T], None]) -> Callable[[T], None]:
        """Returns the callback to give the disk in place of `done`."""
        jobs = self._jobs[queue]
        job = _DiskJob(nbytes, self.now + transfer_time_s(nbytes + sum(earlier.nbytes for earlier in jobs)))
        jobs.append(job)

        def answered(result: T) -> None:
            jobs.remove(job)
            done(result)

        return answered

    def _is_stuck(self, queue: str) -> bool:
        jobs = self._jobs.get(queue)
        return bool(jobs and self.now > jobs[0].due_at)


class _Detour(Generic[T]):
    """One search for a file. It lasts until the usual way has answered, or the way around has the file."""

    def __init__(
        self,
        disk: WatchedDisk,
        file: FileRef,
        usual: Search[T],
        around: Search[T],
        done: Callable[[T, bool], None],
    ) -> None:
        self._disk, self._file, self._around = disk, file, around
        self._usual: Search[T] | None = usual  # until it has been begun
        self._done: Callable[[T, bool], None] | None = done
        self._ask_at = 0.0

    @property
    def ended(self) -> bool:
        return self._done is None

    def advance(self) -> None:
        if self._done and (usual := self._usual) and not self._disk.hangs_on_reading(self._file):
            self._usual = None
            usual(self._end)
        if self._done and self._disk.now >= self._ask_at and self._disk.hangs:
            self._ask_at = float("inf")
            self._around(self._on_asked)

    def _on_asked(self, found: T, denied: bool) -> None:
        if found is None or found is False:
            self._ask_at = self._disk.now + ASK_AGAIN_S
        else:
            self._end(found, False)

    def _end(self, found: T, denied: bool) -> None:
        done, self._done = self._done, None
        if done:
            done(found, denied)


class _WatchedWriter:
    def __init__(self, disk: WatchedDisk, file: FileRef, writer: ChunkWriter) -> None:
        self._disk, self._queue, self._writer = disk, file.kind, writer

    def add(self, chunk: Bytes, done: Callable[[bool], None]) -> None:
        self._writer.add(chunk, self._disk.watch(self._queue, len(chunk), done))

    def finish(self, done: Callable[[bool], None]) -> None:
        self._writer.finish(self._disk.watch(self._queue, 0, done))

    def abandon(self) -> None:
        self._writer.abandon()


class NoWriter:
    """A `ChunkWriter` that refuses everything, as a full disk's does."""

    def __init__(self, host: Host) -> None:
        self._host = host

    def add(self, chunk: Bytes, done: Callable[[bool], None]) -> None:
        self.finish(done)

    def finish(self, done: Callable[[bool], None]) -> None:
        self._host.after(0, lambda: done(False))

    def abandon(self) -> None:
        pass
