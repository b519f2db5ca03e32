"""Looks up in the ledger a version that the leader does not remember.

The log state remembers only so many trainers, but a gradient can be in just one version, and the ledger lists
that version's contributions. And a new leader has not seen the digest of what a trainer far behind holds.
The leader follows the segments back to the version, or finds its part of the archive. Files are read one at a
time and decoded in a thread, so rounds go on meanwhile. The question comes again at each heartbeat, so a
search that fails is simply made again.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple, TypeVar

from msgspec import MsgspecError, Struct

from headrace.core.columns import Bytes
from headrace.core.host import Host
from headrace.core.messages.assignment import FORGOTTEN
from headrace.core.stored import migrations
from headrace.core.stored.archive import Manifest
from headrace.core.stored.records import CommitPointer, Entry, FileRef, Segment, Version, inflate
from headrace.protocol.log.commit_log import CommitLog
from headrace.storage.blobs import BlobStore

RETRY_S = 0.5
MOST_KEPT = 16  # versions. A stager's trainers all lose their verdicts on the same one.

T = TypeVar("T")


class _OldRecord(NamedTuple):
    gradients: set[tuple[int, int]]  # each by its trainer and its number
    base_state: int


class _Timeline(Struct):
    """All that is wanted of an archive's `Events`, whose module a keeper does not load."""

    timeline: list[Entry]


class OldVersions:
    def __init__(self, host: Host, commit_log: CommitLog, blobs: BlobStore) -> None:
        self._host, self._commit_log, self._blobs = host, commit_log, blobs
        self._found: dict[int, _OldRecord | None] = {}  # by version; None if no keeper has its record
        self._wanted, self._pointer = 0, CommitPointer()  # of the search that is under way
        self._retry_at = 0.0

    def verdict(self, trainer: int, gradient: int, version: int) -> int | None:
        """`version` if that has this gradient, 0 if not, or FORGOTTEN. None until the ledger is read."""
        if not self._has_read(version):
            return None
        record = self._found[version]
        return FORGOTTEN if record is None else version * ((trainer, gradient) in record.gradients)

    def digest(self, version: int) -> int | None:
        """As the next version has it on record, or 0 if that is gone. None until the ledger is read."""
        if not self._has_read(version + 1):
            return None
        record = self._found[version + 1]
        return record.base_state if record else 0

    def _has_read(self, version: int) -> bool:
        """If not, it begins to, as soon as it is free."""
        if version not in self._found and not self._wanted and self._host.now() >= self._retry_at:
            self._wanted, self._pointer = version, self._commit_log.pointer
            self._follow(self._pointer.segment)
        return version in self._found

    def _follow(self, segment: FileRef | None) -> None:
        archive = self._pointer.archive
        if segment and not (archive and segment.number <= archive.through):
            self._read(segment, partial(migrations.decode, kind=Segment), self._on_segment)
        elif archive:
            self._read(archive.manifest, partial(migrations.decode, kind=Manifest), self._on_manifest)
        else:
            self._try_later()

    def _on_segment(self, segment: Segment) -> None:
        versions = _versions(segment.entries)
        if self._wanted in versions:
            self._end(versions[self._wanted])
        elif versions and max(versions) < self._wanted:  # it is not filed yet
            self._try_later()
        else:
            self._follow(segment.previous)

    def _on_manifest(self, manifest: Manifest) -> None:
        part = next((part for part in manifest.parts if part.last_version >= self._wanted), None)
        self._search(part.events if part else (), {})

    def _search(self, events: tuple[FileRef, ...], versions: dict[int, _OldRecord]) -> None:
        if self._wanted in versions:
            self._end(versions[self._wanted])
        elif events:
            self._read(events[0], _archived_versions, partial(self._search, events[1:]))
        else:
            self._try_later()

    def _read(self, file: FileRef, decode: Callable[[bytes], T], then: Callable[[T], None]) -> None:
        def decode_if_sound(data: Bytes) -> T | None:
            try:
                return decode(bytes(data))
            except (ValueError, MsgspecError):
                return None

        def on_read(data: Bytes | None, denied: bool) -> None:
            if data is not None:
                self._host.in_thread(partial(decode_if_sound, data), on_decoded)
            elif denied and self._commit_log.pointer.archive == self._pointer.archive:  # so it was not pruned
                self._end(None)
            else:
                self._try_later()

        def on_decoded(content: T | None) -> None:
            return self._end(None) if content is None else then(content)

        self._blobs.get(file, on_read)

    def _end(self, record: _OldRecord | None) -> None:
        self._found[self._wanted], self._wanted = record, 0
        if len(self._found) > MOST_KEPT:
            del self._found[next(iter(self._found))]

    def _try_later(self) -> None:
        self._wanted, self._retry_at = 0, self._host.now() + RETRY_S


def _versions(entries: list[Entry]) -> dict[int, _OldRecord]:
    return {
        entry.decision.version: _OldRecord(
            {(c.trainer, c.number) for each in entry.partials for c in each.contributions},
            entry.decision.base_state,
        )
        for entry in entries
        if isinstance(entry, Version)
    }


def _archived_versions(data: bytes) -> dict[int, _OldRecord]:
    return _versions(migrations.decode(inflate(data), _Timeline).timeline)
