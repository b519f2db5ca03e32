"""The real compaction, reading from the simulated disks and writing to the leader's."""

import tempfile
from collections.abc import Callable
from pathlib import Path

import msgspec

from headrace.core.errors import HeadraceError
from headrace.core.settings.config import LedgerSettings
from headrace.core.stored.archive import Archive, Generation, Manifest
from headrace.core.stored.records import CommitPointer, FileRef, Segment
from headrace.ledger.compaction import compact
from headrace.ledger.source import decode_segment
from tests.simulator.storage import Platter
from tests.simulator.world import Process


def read(platters: list[Platter], file: FileRef) -> bytes:
    for platter in platters:
        if platter.holds(file):
            return platter.files[file]
    raise HeadraceError(f"no disk has {file}")


def records_of(
    pointer: CommitPointer, platters: list[Platter]
) -> tuple[Archive | None, list[tuple[FileRef, Segment]]]:
    """The archive, and the segments after it."""
    archive, segments, file = None, [], pointer.segment
    if pointer.archive:
        manifest = msgspec.msgpack.decode(read(platters, pointer.archive.manifest), type=Manifest)
        archive = Archive(manifest, lambda file: read(platters, file))
    while file and not (archive and file == archive.manifest.through):
        segments.append((file, decode_segment(file, read(platters, file))))
        file = segments[-1][1].previous
    return archive, segments[::-1]


class Compactor:
    """Implements keeper.interfaces.Compactor. It adds each segment that it compacts to `originals`."""

    def __init__(
        self,
        process: Process,
        own: Platter,
        platters: list[Platter],
        settings: LedgerSettings,
        originals: dict[int, Segment],
    ) -> None:
        self._process, self._own, self._platters = process, own, platters
        self._settings, self._originals = settings, originals
        self._wanted: object = None

    def start(self, pointer: CommitPointer, done: Callable[[Generation | None], None]) -> None:
        self._wanted = job = object()
        self._process.after(
            self._process.world.random.uniform(0.05, 1.0),
            lambda: done(self._compact(pointer)) if self._wanted is job else None,
        )

    def cancel(self) -> None:
        self._wanted = None

    def _compact(self, pointer: CommitPointer) -> Generation | None:
        if self._own.full:
            return None
        with tempfile.TemporaryDirectory() as name:
            try:
                archive, segments = records_of(pointer, self._platters)
                generation = compact(pointer, archive, segments, self._settings, Path(name))
            except HeadraceError:  # it has been replaced as the leader, and does not know yet
                return None
            self._own.files |= {file: (Path(name) / file.name).read_bytes() for file in generation.files}
        self._originals |= {segment.number: segment for _, segment in segments}
        return generation
