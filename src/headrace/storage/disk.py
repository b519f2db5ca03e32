"""A keeper's directory: KIND/NAME for each immutable file, head.json and mark.json.

A file is written under a temporary name, synced, renamed, and its directory synced, so it is there whole
or not at all. The work is done on threads, in queues: each keeps its order, and none waits for another,
so a segment never queues behind a checkpoint, nor a write behind a read.

A copy that does not match its name is never served, and never destroyed: it may be the last, or a good one
that somebody is still copying in. It stays where it is until a good copy or a later file takes its place, and
is then set aside in damaged/.

The directory is reached through a descriptor, so one that is moved to its path meanwhile is never touched.
"""

import contextlib
import errno
import itertools
import logging
import math
import os
import re
import time
import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO, Literal

import msgspec
import numpy as np
import xxhash

from headrace.core import durable
from headrace.core.bounded_files import read_whole
from headrace.core.columns import Bytes, checksum
from headrace.core.messages import DiskSpace
from headrace.core.stored.checksums import seal_json, unseal_json
from headrace.core.stored.records import CommitPointer, FileRef
from headrace.storage.interfaces import LedgerKind, Mark, Want
from headrace.storage.space import NO_ROOM, SpaceGauge, free_bytes, lacked_by_save
from headrace.transport.host import RealHost

log = logging.getLogger(__name__)

POINTER_FILE, MARK_FILE = "head.json", "mark.json"
Kind = Literal["segment", "checkpoint", "archive"]
KINDS: tuple[Kind, ...] = ("segment", "checkpoint", "archive")
NAME = re.compile(r"([0-9]{10,20})-([0-9a-f]{16})")
TEMPORARY = ".partial"
SET_ASIDE = "damaged"
MOST_SET_ASIDE, MOST_SET_ASIDE_BYTES = 16, 256 << 20  # the latest stays, whatever its size
CHUNK_BYTES = 4 << 20
# A larger file is synced less often, if the disk is fast: its donors hold what it has not taken, and its
# run's versions are too long to notice so short a wait for etcd's log. See journal/teams.md.
LARGE_BYTES, LARGE_SYNC_EVERY_S = 1 << 30, 0.025
MOST_TOGETHER = 16  # segments that are written at once
MAX_QUEUED_BYTES = 512 << 20  # for each kind; a larger file is taken only when none is waiting

OnError = Callable[[OSError], None]


class JobQueue:
    """Runs jobs off the loop, one at a time and in order."""

    def __init__(self, host: RealHost) -> None:
        self._host = host
        self._jobs: deque[tuple[Callable[[], Any], Callable[[Any], None]]] = deque()

    def add(self, work: Callable[[], Any], done: Callable[[Any], None]) -> None:
        self._jobs.append((work, done))
        if len(self._jobs) == 1:
            self._host.in_thread(work, self._finished)

    def _finished(self, result: Any) -> None:
        _, done = self._jobs.popleft()
        if self._jobs:
            self._host.in_thread(self._jobs[0][0], self._finished)
        done(result)


class GroupedWrites:
    """The writes that come while others are under way go together, as one job of a queue.

    Each takes two syncs, so one by one a slow disk would fall ever further behind a run's segments.
    """

    def __init__(self, queue: JobQueue) -> None:
        self._queue, self._is_busy = queue, False
        self._waiting: dict[FileRef, Callable[[], bool]] = {}  # one write does for all of the same file
        self._askers: list[tuple[FileRef, Callable[[bool], None]]] = []

    def add(self, file: FileRef, write: Callable[[], bool], done: Callable[[bool], None]) -> None:
        self._waiting[file] = write
        self._askers.append((file, done))
        if not self._is_busy:
            self._start()

    def _start(self) -> None:
        writes, askers, self._waiting, self._askers = self._waiting, self._askers, {}, []

        def write_all() -> dict[FileRef, bool]:
            first, *others = writes
            with ThreadPoolExecutor(MOST_TOGETHER - 1) as pool:  # it makes threads only as they are needed
                futures = {file: pool.submit(writes[file]) for file in others}
                return {first: writes[first]()} | {file: each.result() for file, each in futures.items()}

        def written(results: dict[FileRef, bool]) -> None:
            self._start()
            for file, done in askers:
                done(results[file])

        self._is_busy = bool(writes)
        if writes:
            self._queue.add(write_all, written)


class DamagedFiles:
    """The copies that were found damaged, and are still in place. Its methods run on the queues' threads."""

    def __init__(self, aside: Path) -> None:
        self._aside, self._paths = aside, set[Path]()

    def __contains__(self, path: Path) -> bool:
        return path in self._paths

    def clear(self, path: Path) -> None:
        self._paths.discard(path)

    def look_again(self, path: Path, file: FileRef) -> bool:
        """Call it in the writers' queue, as a good copy may have just arrived. Whether any copy is there."""
        if not os.path.lexists(path):
            self.clear(path)
            return False
        # A caller may have asked with a wrong size, which says nothing against the copy.
        if path not in self and not _has_digest(path, file.digest):
            log.error("%s is damaged or incomplete, and will not be used as it is", os.path.realpath(path))
            self._paths.add(path)
        return True

    def set_aside(self, path: Path) -> None:
        """Only if it is damaged. The oldest that were set aside make room.

        An unreadable one stays until a good copy takes its name: the error may pass, and the write fail.
        """
        if path not in self:
            return
        self.clear(path)
        with contextlib.suppress(OSError):
            if path.is_file() and path.name.endswith(f"{_checksum_of(path):016x}"):
                return
            _remake_directory(self._aside)
            path.replace(self._aside / f"{time.time_ns()}-{path.parent.name}-{path.name}")
            nbytes = 0
            for count, kept in enumerate(sorted(self._aside.iterdir(), reverse=True)):
                nbytes += kept.stat().st_size
                if count and (count >= MOST_SET_ASIDE or nbytes > MOST_SET_ASIDE_BYTES):
                    _unlink(kept)

    def give_way(self) -> None:
        """On a full disk, only the latest stays set aside."""
        with contextlib.suppress(OSError):
            for kept in sorted(self._aside.iterdir())[:-1]:
                _unlink(kept)


class FileDisk:
    def __init__(
        self,
        directory: Path,
        host: RealHost,
        before_note: Callable[[CommitPointer], None] = lambda _: None,
        saves: Path | None = None,
    ) -> None:
        """`before_note` is called, on a thread, before each write of head.json. Stagers write in `saves`."""
        self._host, self._before_note = host, before_note
        self._queues: dict[str, JobQueue] = defaultdict(lambda: JobQueue(host))
        self._segments = GroupedWrites(self._queues["segment"])
        self._queued_bytes = dict.fromkeys(KINDS, 0)
        self._next_note: tuple[CommitPointer, list[Callable[[bool], None]]] | None = None
        self._noting = self._failing = False
        self._saves, self._is_looking = saves, False
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for kind in KINDS:
            (directory / kind).mkdir(exist_ok=True)
        for litter in [*directory.glob(f"*{TEMPORARY}"), *directory.glob(f"*/*{TEMPORARY}")]:
            _unlink(litter)
        # A keeper that was killed between a rename and its sync left a file that is not durable yet.
        for made in (*(directory / kind for kind in KINDS), directory, directory / ".."):
            durable.sync_folder(made)
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        weakref.finalize(self, os.close, descriptor).atexit = False  # threads may outlast the loop
        self._directory = Path(f"/proc/self/fd/{descriptor}")
        self._damaged = DamagedFiles(self._directory / SET_ASIDE)
        self._gauge = SpaceGauge(self._directory / "checkpoint")
        self._on_error = partial(self._gauge.note_error, "records", 0)
        # Segments are only ever asked for by name. A list of them would grow for as long as the run lasts.
        self._checkpoints = {self._path(file): file for file in list_files(directory, "checkpoint")}
        self._noted = read_pointer(directory)

    def checkpoints(self) -> list[FileRef]:
        return list(self._checkpoints.values())

    def space(self) -> DiskSpace | None:
        return self._gauge.space

    def take_shortfalls(self) -> dict[Want, int]:
        return self._gauge.take_shortfalls()

    def look_after_save(self) -> None:
        def looked(nbytes: int) -> None:
            self._is_looking = False
            if nbytes:
                self._gauge.note_shortfall("save", nbytes)

        if self._saves and not self._is_looking:
            self._is_looking = True
            self._host.in_thread(partial(lacked_by_save, self._saves, self._directory), looked)

    def write(self, file: FileRef, data: Bytes, done: Callable[[bool], None]) -> None:
        path, queued = self._path(file), self._queued_bytes[file.kind]

        def written(succeeded: bool) -> None:
            self._queued_bytes[file.kind] -= data.nbytes
            self._failing = not succeeded
            if succeeded and file.kind == "checkpoint":
                self._checkpoints[path] = file
            done(succeeded)

        if queued and queued + data.nbytes > MAX_QUEUED_BYTES:
            self._host.after(0, lambda: done(False))
            return
        self._queued_bytes[file.kind] += data.nbytes
        store = partial(_store, path, file, data, self._damaged, self._on_error)
        if file.kind == "segment":
            self._segments.add(file, store, written)
        else:
            self._queues[file.kind].add(store, written)

    def read(self, file: FileRef, done: Callable[[Bytes | None], None]) -> None:
        def loaded(data: Bytes | None) -> None:
            self._on_read(file, data is not None, lambda: done(data))

        self._queues[f"read {file.kind}"].add(lambda: _load(self._path(file), file), loaded)

    def begin(self, file: FileRef) -> "FileWriter":
        path, queue = self._path(file), self._queues[file.kind]

        def stored() -> None:
            self._checkpoints[path] = file

        return FileWriter(path, file, queue, self._damaged, self._gauge, stored)

    def verify(self, file: FileRef, done: Callable[[bool], None]) -> None:
        def looked(good: bool) -> None:
            self._on_read(file, good, lambda: done(good))

        self._queues[f"read {file.kind}"].add(lambda: _is_good(self._path(file), file), looked)

    def read_chunk(
        self, file: FileRef, offset: int, nbytes: int, done: Callable[[Bytes | None], None]
    ) -> None:
        path, damaged = self._path(file), self._damaged
        self._queues["read chunks"].add(
            lambda: None if path in damaged else _load_chunk(path, offset, nbytes), done
        )

    def remove(self, file: FileRef) -> None:
        path = self._path(file)

        def unlink() -> None:
            self._damaged.set_aside(path)
            _unlink(path)

        def forget(_: None) -> None:
            self._checkpoints.pop(path, None)

        forget(None)
        self._queues[file.kind].add(unlink, forget)  # again, in case a write of it was still queued

    def note(self, pointer: CommitPointer, done: Callable[[bool], None]) -> None:
        """If several arrive while one is being written, only the last is written, for all of them."""
        waiting = self._next_note[1] if self._next_note else []
        self._next_note = pointer, [*waiting, done]
        self._write_note()

    def is_failing(self) -> bool:
        return self._failing

    def noted(self) -> CommitPointer | None:
        return self._noted

    def listing(self, kind: LedgerKind, done: Callable[[list[FileRef]], None]) -> None:
        # Not sorted, which would hold the interpreter's lock for longer the more there are.
        self._queues["listing"].add(lambda: list(_scan(self._directory, kind)), done)

    def prune(self, kind: LedgerKind, below: int, keep: Collection[FileRef]) -> None:
        self._queues["listing"].add(
            lambda: _prune(self._directory / kind, below, keep, self._damaged), lambda _: None
        )

    def mark(self, mark: Mark, done: Callable[[bool], None]) -> None:
        content = memoryview(seal_json(msgspec.json.encode({"mark": mark})))
        self._host.in_thread(lambda: replace_durably(self._directory / MARK_FILE, content), done)

    def marked(self) -> Mark:
        try:
            content = unseal_json(read_whole(self._directory / MARK_FILE))
            return msgspec.json.decode(content, type=dict[str, Mark])["mark"]
        except (OSError, ValueError, KeyError, msgspec.MsgspecError):
            return Mark()

    def _on_read(self, file: FileRef, good: bool, done: Callable[[], None]) -> None:
        path = self._path(file)

        def looked(there: bool) -> None:
            if there and file.kind == "checkpoint":  # somebody may have put it there by hand
                self._checkpoints[path] = file
            else:
                self._checkpoints.pop(path, None)
            done()

        if good:
            self._damaged.clear(path)
            looked(True)
        else:
            self._queues[file.kind].add(lambda: self._damaged.look_again(path, file), looked)

    def _write_note(self) -> None:
        if self._noting or not self._next_note:
            return
        (pointer, waiting), self._next_note, self._noting = self._next_note, None, True
        content = memoryview(pointer.to_json())

        def written(succeeded: bool) -> None:
            self._noting, self._failing = False, not succeeded
            self._write_note()
            for done in waiting:
                done(succeeded)

        def write() -> bool:
            self._before_note(pointer)
            return replace_durably(self._directory / POINTER_FILE, content, self._on_error)

        self._host.in_thread(write, written)

    def _path(self, file: FileRef) -> Path:
        return self._directory / file.kind / file.name


class FileWriter:
    """Implements `interfaces.Writer`. The methods with an underscore run on the queue's thread."""

    _numbers = itertools.count()  # two writers may be at work on one file

    def __init__(
        self,
        path: Path,
        file: FileRef,
        queue: JobQueue,
        damaged: DamagedFiles,
        gauge: SpaceGauge,
        on_stored: Callable[[], None],
    ) -> None:
        self._damaged, self._gauge, self._free_before = damaged, gauge, math.inf
        self._path, self._file, self._queue, self._on_stored = path, file, queue, on_stored
        self._temporary = path.with_name(f"{path.name}.{next(self._numbers)}{TEMPORARY}")
        self._stream: BinaryIO | None = None
        self._checksum, self._nbytes, self._unsynced, self._failed = xxhash.xxh3_64(), 0, 0, False
        self._most_unsynced, self._synced_at = CHUNK_BYTES, time.monotonic()

    def add(self, chunk: Bytes, done: Callable[[bool], None]) -> None:
        self._queue.add(lambda: self._try(self._append, chunk), done)

    def finish(self, done: Callable[[bool], None]) -> None:
        def finished(ok: bool) -> None:
            if ok:
                self._on_stored()
            done(ok)

        self._queue.add(lambda: self._try(self._rename), finished)

    def abandon(self) -> None:
        self._queue.add(self._discard, lambda _: None)

    def _try(self, work: Callable[..., None], *arguments: Any) -> bool:
        try:
            if not self._failed:
                work(*arguments)
        except OSError as error:
            log.error("Cannot write %s: %s", os.path.realpath(self._path), error.strerror)
            self._gauge.note_error(self._file, self._file.nbytes - self._nbytes, error, self._free_before)
            self._discard()
            if error.errno in NO_ROOM:
                self._damaged.give_way()
        return not self._failed

    def _append(self, chunk: Bytes) -> None:
        if self._stream is None:
            _remake_directory(self._path.parent)
            self._free_before = free_bytes(self._path.parent)
            if self._free_before < self._file.nbytes:  # each try would take the last bytes from etcd
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            self._stream = self._temporary.open("wb")
        is_large = self._file.nbytes > LARGE_BYTES
        if self._unsynced >= self._most_unsynced:
            _sync_politely(self._stream)
            if is_large:
                bytes_s = self._unsynced / max(time.monotonic() - self._synced_at, LARGE_SYNC_EVERY_S / 2)
                self._most_unsynced = max(CHUNK_BYTES, int(bytes_s * LARGE_SYNC_EVERY_S))
            self._unsynced, self._synced_at = 0, time.monotonic()
        self._stream.write(chunk.data)
        self._stream.flush()
        if is_large:  # the disk begins on this chunk at once, and the pages of the last are used again
            with contextlib.suppress(OSError):
                os.posix_fadvise(self._stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self._checksum.update(chunk.data)
        self._nbytes, self._unsynced = self._nbytes + len(chunk), self._unsynced + len(chunk)

    def _rename(self) -> None:
        file = self._file
        if not self._stream or (self._nbytes, self._checksum.intdigest()) != (file.nbytes, file.digest):
            return self._discard()
        os.fsync(self._stream)
        self._stream.close()
        self._damaged.set_aside(self._path)
        durable.rename(self._temporary, self._path, is_synced=True)
        self._gauge.measure()

    def _discard(self) -> None:
        self._failed = True
        if self._stream:
            with contextlib.suppress(OSError):
                self._stream.close()
            _unlink(self._temporary)


def list_files(directory: Path, kind: Kind) -> list[FileRef]:
    return sorted(_scan(directory, kind), key=lambda file: (file.number, file.digest))


def _scan(directory: Path, kind: Kind) -> Iterator[FileRef]:
    with contextlib.suppress(OSError), os.scandir(directory / kind) as entries:
        for entry in entries:
            with contextlib.suppress(OSError):  # it has just been deleted
                if (match := NAME.fullmatch(entry.name)) and entry.is_file():
                    file = FileRef(kind, int(match[1]), int(match[2], 16), entry.stat().st_size)
                    if file.name == entry.name:
                        yield file


def _prune(directory: Path, below: int, keep: Collection[FileRef], damaged: DamagedFiles) -> None:
    kept = {file.name for file in keep}
    with contextlib.suppress(OSError):
        for name in os.listdir(directory):
            if name not in kept and (match := NAME.fullmatch(name)) and int(match[1]) < below:
                damaged.set_aside(directory / name)
                _unlink(directory / name)


def read_pointer(directory: Path) -> CommitPointer | None:
    try:
        return CommitPointer.from_json(read_whole(directory / POINTER_FILE))
    except (OSError, ValueError):
        return None


def _matches(file: FileRef, data: Bytes) -> bool:
    return data.nbytes == file.nbytes and checksum(data) == file.digest


def _store(path: Path, file: FileRef, data: Bytes, damaged: DamagedFiles, on_error: OnError) -> bool:
    if not _matches(file, data):
        return False
    _remake_directory(path.parent)
    damaged.set_aside(path)
    return replace_durably(path, data.data, on_error)


def _remake_directory(directory: Path) -> None:
    with contextlib.suppress(OSError):  # it is there, unless somebody has deleted it under a running keeper
        directory.mkdir()
        durable.sync_folder(directory.parent)


def _load(path: Path, file: FileRef) -> Bytes | None:
    try:
        data = np.fromfile(path, np.uint8, min(path.stat().st_size, file.nbytes + 1))  # it may have grown
    except OSError:
        return None
    return data if _matches(file, data) else None


def _load_chunk(path: Path, offset: int, nbytes: int) -> Bytes | None:
    try:
        with path.open("rb") as stream:
            chunk = os.pread(stream.fileno(), nbytes, offset)
    except (OSError, OverflowError):
        return None
    return np.frombuffer(chunk, np.uint8) if len(chunk) == nbytes else None


def _checksum_of(path: Path) -> int:
    running = xxhash.xxh3_64()
    with path.open("rb") as stream:
        while chunk := stream.read(1 << 20):
            running.update(chunk)
    return running.intdigest()


def _has_digest(path: Path, digest: int) -> bool:
    try:
        return _checksum_of(path) == digest
    except OSError:
        return False


def _is_good(path: Path, file: FileRef) -> bool:
    try:
        return path.stat().st_size == file.nbytes and _checksum_of(path) == file.digest
    except OSError:
        return False


def replace_durably(path: Path, content: memoryview, on_error: OnError = lambda _: None) -> bool:
    temporary = path.with_name(path.name + TEMPORARY)
    try:
        with temporary.open("wb") as file:
            for start in range(0, len(content), CHUNK_BYTES):
                if start:
                    _sync_politely(file)
                file.write(content[start : start + CHUNK_BYTES])
                file.flush()
            os.fsync(file)
        durable.rename(temporary, path, is_synced=True)
    except OSError as error:
        log.error("Cannot write %s: %s", os.path.realpath(path), error.strerror)
        _unlink(temporary)
        on_error(error)
        return False
    return True


def _sync_politely(stream: BinaryIO) -> None:
    """Between chunks, as etcd's log shares this disk, and its sync would wait for all that we leave dirty."""
    began = time.monotonic()
    os.fdatasync(stream)
    time.sleep(min((time.monotonic() - began) / 4, 0.05))


def _unlink(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()
