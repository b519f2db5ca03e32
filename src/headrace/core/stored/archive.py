"""The archive: the older part of the ledger, compacted into Parquet. docs/ledger.md describes it.

The commit pointer names a *manifest*, and the manifest names every other file. All are immutable and named by
their digests, like segments, so they are stored, read and repaired in the same way. Each compaction is one
*generation*, and the files that it writes carry the generation's number.
"""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from headrace.core.stored.migrations import FORMAT
from headrace.core.stored.records import ArchiveRef, Commit, FileRef

PART_SEGMENTS = 512  # a run that writes little is compacted after this many segments, whatever their size


class ArchivePart(Struct, frozen=True, array_like=True):
    """What some consecutive segments said."""

    claims: FileRef  # Parquet: see ledger/parquet.py
    events: tuple[FileRef, ...]  # everything that is about no put: see ledger/fold.py
    steps: tuple[int, int] | None  # the least and the greatest of its puts, if it has any
    ranks: tuple[int, int] | None  # likewise
    weight: int  # see Claims.weight
    last_version: int  # the latest that had been decided by its end
    last_segment: int
    time: float  # of that segment
    shrunk: bool = False
    index: FileRef | None = None  # each rank's steps, if ranks are not in step: see ledger/step_index.py

    def files(self) -> list[FileRef]:
        return [self.claims, *self.events, *([self.index] if self.index else [])]


class Manifest(Struct, frozen=True):
    through: FileRef  # the last segment that is in the archive
    segment_bytes: int  # of all segments up to that one
    commit: Commit | None  # the last that they hold
    summary: FileRef  # what a reader has to know of them to go on with the next: see ledger/fold.py
    parts: list[ArchivePart]  # oldest first
    format: int = FORMAT

    def files(self) -> list[FileRef]:
        return [self.summary, *(file for part in self.parts for file in part.files())]


class Generation(NamedTuple):
    """What one compaction has made."""

    archive: ArchiveRef
    files: list[FileRef]  # those that are new, with the manifest


class Archive(NamedTuple):
    """A manifest, and how a reader gets its files."""

    manifest: Manifest
    read: Callable[[FileRef], bytes]  # raises HeadraceError if there is no good copy
    locate: Callable[[FileRef], Path | None] = lambda file: None  # a good copy on this machine
