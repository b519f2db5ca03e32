"""The leader's part in compacting the ledger.

When enough segments have been filed, it has the compactor make the archive's next generation, stores the new
files on two keepers a few at a time, and only then names their manifest in the commit pointer. Until that
swap the segments are the only record, and nobody deletes them (see storage/repair.py). If the term ends
first, the next keeper does the work again.

The compactor need not wait for the disks: while one generation is being stored, it may make the next from the
files on this keeper's disk. Generations are still stored and named strictly in order.
"""

import logging
from collections import deque
from functools import partial

from msgspec.structs import replace

from headrace.core.columns import Bytes
from headrace.core.host import Host
from headrace.core.settings.config import MB, LedgerSettings
from headrace.core.stored.archive import PART_SEGMENTS, Generation
from headrace.core.stored.records import ArchiveRef, FileRef
from headrace.keeper.log_writer import LogWriter
from headrace.protocol.log.commit_log_events import NameArchive
from headrace.storage.blobs import BlobStore
from headrace.storage.interfaces import Compactor

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.25
RETRY_S = 30.0
FILES_AT_ONCE = 4  # as many as a generation with one part has. Each is in memory until it has been stored.


class Archiver:
    def __init__(
        self,
        host: Host,
        writer: LogWriter,
        blobs: BlobStore,
        compactor: Compactor,
        settings: LedgerSettings,
    ) -> None:
        """`host` must stop calling timers when the term ends."""
        self._writer, commit_log = writer, writer.commit_log
        self._host, self._commit_log, self._blobs = host, commit_log, blobs
        self._compactor, self._settings = compactor, settings
        self._filed_before = 0  # the commit log's count of bytes when the last compaction began
        self._backlog = self._compacting = False
        self._unnamed: deque[Generation] = deque()  # the first is being stored, and a second waits for it
        self._retry_at = 0.0
        host.after(LOOK_EVERY_S, self._tick)

    def close(self) -> None:
        self._compactor.cancel()

    def _tick(self) -> None:
        self._host.after(LOOK_EVERY_S, self._tick)
        self._compact_if_due()

    def _compact_if_due(self) -> None:
        commit_log = self._commit_log
        if self._compacting or len(self._unnamed) > 1 or self._host.now() < self._retry_at:
            return
        if commit_log.stopped or commit_log.published is None or commit_log.log_state.closed:
            return
        pointer = commit_log.published.pointer
        if self._unnamed:
            pointer = replace(pointer, archive=self._unnamed[-1].archive)
        last = pointer.segment.number if pointer.segment else 0
        waiting = last - (pointer.archive.through if pointer.archive else 0)
        enough = commit_log.filed_bytes - self._filed_before >= self._settings.compact_after_mb * MB
        if not waiting or not (enough or self._backlog or waiting >= PART_SEGMENTS):
            return

        def compacted(generation: Generation | None) -> None:
            self._compacting = False
            if generation is None:
                return self._retry_later()
            self._backlog = generation.archive.through < last
            self._unnamed.append(generation)
            if len(self._unnamed) == 1:
                self._store(*generation)
            self._compact_if_due()

        self._compacting, self._filed_before = True, commit_log.filed_bytes
        self._compactor.start(pointer, compacted)

    def _store(self, archive: ArchiveRef, files: list[FileRef]) -> None:
        unfinished, unreadable = set(files[:FILES_AT_ONCE]), list[FileRef]()

        def read(file: FileRef, data: Bytes | None, denied: bool) -> None:
            if data is None:
                unreadable.append(file)
                return finished(file)
            self._blobs.put(file, data, partial(finished, file), lambda: self._commit_log.stopped)

        def finished(file: FileRef) -> None:
            unfinished.remove(file)
            if unfinished:
                return
            if unreadable:
                return self._give_up()
            self._store(archive, files[FILES_AT_ONCE:])

        if self._commit_log.stopped:
            return
        if not files:
            return self._writer.submit(NameArchive(archive), self._on_named)
        for file in files[:FILES_AT_ONCE]:
            self._blobs.get(file, partial(read, file))

    def _on_named(self) -> None:
        self._unnamed.popleft()
        if self._unnamed:
            self._store(*self._unnamed[0])
        self._compact_if_due()

    def _give_up(self) -> None:
        """A generation cannot be stored, so the next, which builds on it, must not be named either."""
        self._unnamed.clear()
        self._compactor.cancel()
        self._compacting = False
        self._retry_later()

    def _retry_later(self) -> None:
        log.warning("The ledger was not compacted, and its segments stay: trying again in %.0f s", RETRY_S)
        self._backlog, self._retry_at = True, self._host.now() + RETRY_S
