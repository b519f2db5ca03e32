"""Background repair: each keeper makes its disk hold the latest checkpoint and the whole ledger.

For the ledger, it walks the chain of segments back until it meets one that it has checked, and fetches each
file of the archive that it lacks. So a keeper with an old or empty disk catches up by the same path as one
that missed a single file. A durable *mark* says how far the chain was whole, so that a restart reads only
what came after. Damage behind the mark is found by the scrubber, and at the close, when all is read again.

A keeper deletes a file only once it has read a good copy of what replaces it on its own disk, the commit
pointer there names that, and etcd or a leader has confirmed the pointer. Whoever had a checkpoint, or a copy
of a record, therefore still has one.
"""

import logging
from collections.abc import Callable
from itertools import chain

from pyroaring import BitMap

from headrace.core.columns import Bytes
from headrace.core.host import Host, T
from headrace.core.settings.config import MB, LedgerSettings
from headrace.core.stored.records import ArchiveRef, CommitPointer, FileRef, Phase, previous_segment
from headrace.storage.archive_files import FileSet, Work, in_slices, named_by, paced, take_listing
from headrace.storage.blobs import BlobStore
from headrace.storage.interfaces import Disk, Mark, PeerView

log = logging.getLogger(__name__)

CHECKPOINT_TICK_S = 0.25
SCRUB_S = 5.0
SCRUB_BYTES_PER_S = 20e6


class CheckpointRepair:
    """Keeps a good copy of the latest checkpoint here, and removes those that have left the history."""

    def __init__(self, host: Host, disk: Disk, peers: PeerView, blobs: BlobStore) -> None:
        self._host, self._disk, self._peers, self._blobs = host, disk, peers, blobs
        self.missing: FileRef | None = None  # the latest checkpoint, if no keeper in reach has a good copy
        self.ruined: FileRef | None = None  # likewise, if every keeper has said so
        self._held: FileRef | None = None  # the checkpoint that was last read, if our copy was good
        self._looked: tuple[FileRef | None, float] = None, 0.0  # the last that was looked for, and from when
        self._refused: FileRef | None = None  # by our disk, so that it is not fetched again at once
        self._scrubbing = False
        self._scrub_at = 0.0
        self._tick()

    @property
    def caught_up(self) -> bool:
        commit = self._peers.pointer.commit
        return self._held == (commit and commit.file)

    def has_reached(self, pointer: CommitPointer) -> bool:
        """Whether it has read a good copy of that pointer's checkpoint, or of a later one."""
        return not pointer.commit or (
            self._held is not None and self._held.number >= pointer.commit.file.number
        )

    def found_bad(self, file: FileRef) -> bool:
        """Whether the last look was for this checkpoint, and left no good copy of it here."""
        return self._looked[0] == file and self._held is None

    def has_looked(self, since: float) -> bool:
        """Whether the latest checkpoint has been looked for since then. If not, that is begun now."""
        commit, (file, began) = self._peers.pointer.commit, self._looked
        if commit is None or (file == commit.file and began >= since):
            return True
        self._scrub(commit.file)
        return False

    def _tick(self) -> None:
        self._host.after(CHECKPOINT_TICK_S, self._tick)
        commit = self._peers.pointer.commit
        if commit and (self._host.now() > self._scrub_at or commit.file not in (self._held, self._refused)):
            self._scrub(commit.file)
        self._remove_old_checkpoints()

    def _scrub(self, file: FileRef) -> None:
        began = self._host.now()

        def checked(found: bool, denied: bool, stored: bool) -> None:
            self._scrubbing, self._looked, self._held = False, (file, began), file if stored else None
            # A later commit may have come while we looked, and keepers then delete the earlier checkpoint.
            latest = self._peers.pointer.commit
            missing = not found and latest is not None and latest.file == file
            if missing and denied and self.ruined != file:
                log.error("No keeper has a good copy of checkpoint %s", file.name)
            self.missing = file if missing else None
            self.ruined = file if missing and (denied or self.ruined == file) else None
            self._scrub_at = self._host.now() + max(SCRUB_S, file.nbytes / SCRUB_BYTES_PER_S)
            self._refused = file if found and not stored else None
            self._remove_old_checkpoints()

        if not self._scrubbing and not self._blobs.checkpoints.is_collecting(file):
            self._scrubbing = True
            self._blobs.checkpoints.keep(file, checked)

    def _remove_old_checkpoints(self) -> None:
        """Those behind a good copy of a commit, and behind the commit pointer on our own disk.

        A later one may be about to be committed.
        """
        held, noted = self._held, self._peers.noted.commit
        if held is None or noted is None or not self._peers.confirmed:
            return
        # By name, since a copy that was cut short is listed with its own size.
        history = (*self._peers.pointer.history, *self._peers.noted.history)
        kept = {held.name, noted.file.name, *(each.commit.file.name for each in history)}
        for file in self._disk.checkpoints():
            if file.number <= min(held.number, noted.file.number) and file.name not in kept:
                self._disk.remove(file)


# The ledger.

LEDGER_TICK_S = 0.25
MARK_EVERY_S, MARK_EVERY_BYTES = 10.0, 16 * MB
# Going through a manifest takes the loop some microseconds for each file. So the more files there are, the
# more generations a keeper lets pass, and that work stays the same small share of its time.
REST_FOR_A_FILE_S = 0.001
# So that a reader who has just been given the commit pointer before can finish with its files.
DELETE_AFTER_S = 10.0


class LedgerRepair:
    def __init__(
        self, host: Host, disk: Disk, peers: PeerView, blobs: BlobStore, settings: LedgerSettings
    ) -> None:
        self._host, self._disk, self._peers, self._blobs = host, disk, peers, blobs
        self._good = BitMap()  # segments' numbers
        self._to_check: list[FileRef] = []
        self._archive: ArchiveRef | None = None  # the latest whose manifest has been read
        self._files = FileSet()  # of that archive
        self._found_at_start = FileSet()  # of the archive, by name and size
        self._trusted_to = 0  # the generation up to which those were behind the mark
        self._lacking: dict[FileRef, None] = {}  # those of `_files` that are to be fetched, in turn
        self._swept: ArchiveRef | None = None  # the last for which deleting has been set in motion
        self._reported: set[FileRef] = set()  # as being on no keeper
        self._found_damage = False  # which stays in place, so the mark must tell a restart of it at once
        self._walking = self._fetching = self._sweeping = self._marking = False
        self._mark, self._marked_at, self._unmarked_bytes = disk.marked(), host.now(), 0
        self._scrubber = Scrubber(
            host, blobs, settings.scrub_mb_s * MB, self._mark.scrub_next, self._on_damage
        )
        self._last_look: Scrubber | None = None  # see `check_again`
        self._started, self._next_manifest_at = False, 0.0
        self.progress = 0  # grows with each slice, and each lacking or unchecked file that is now good
        disk.listing("segment", self._trust_mark)

    @property
    def caught_up(self) -> bool:
        return self._lacks_nothing() and (self._last_look is None or self._last_look.has_read_all)

    def has_reached(self, pointer: CommitPointer) -> bool:
        """Whether it has every record up to that pointer. In a busy run it seldom has the very latest."""
        archived = self._archive.through if self._archive else 0
        whole_to = self._whole_to(self._archive.keep_from if self._archive else 1)
        wanted = pointer.segment.number if pointer.segment else 0
        return self._started and not self._lacking and max(archived, whole_to) >= wanted

    def _lacks_nothing(self) -> bool:
        pointer = self._peers.pointer
        whole = not pointer.segment or self._whole_to(pointer.first_segment) >= pointer.segment.number
        archived = self._archive == pointer.archive and not self._lacking
        return self._started and whole and archived

    def check_again(self) -> None:
        """Reads every file at full speed. The copy is whole only after a pass that found all of them good."""

        def on_damage(file: FileRef) -> None:
            self._on_damage(file)
            if self._last_look is look:  # the segments behind that one have not been read
                self.check_again()

        self.stop_checking()
        self._last_look = look = Scrubber(
            self._host, self._blobs, float("inf"), None, on_damage, self._get_on
        )

    def stop_checking(self) -> None:
        if self._last_look:
            self._last_look.is_stopped, self._last_look = True, None

    def _get_on(self) -> None:
        self.progress += 1

    def _in_slices(self, work: Work[T], done: Callable[[T], None]) -> None:
        """A week's archive takes longer than a closed run's keeper waits for a copy that gets no further."""
        in_slices(self._host, work, done, self._get_on)

    def _trust_mark(self, segments: list[FileRef]) -> None:
        """Only if no segment has gone from behind it. Otherwise the chain is walked to its start."""
        noted = self._peers.noted
        last = min(self._mark.whole_to, noted.segment.number if noted.segment else 0)
        marked = BitMap(range(noted.first_segment, last + 1))
        if marked <= BitMap(file.number for file in segments if file.number <= last):
            self._good = marked
        self._disk.listing("archive", lambda present: self._in_slices(take_listing(present), self._start))

    def _start(self, archived: FileSet) -> None:
        self._found_at_start, self._trusted_to = archived, self._mark.archive_to
        self._started = True
        self._tick()

    def _tick(self) -> None:
        self._host.after(LEDGER_TICK_S, self._tick)
        pointer = self._peers.pointer
        self.check_new_segments()
        self._fetch()
        self._sweep()
        if self._archive or not pointer.archive:
            self._scrubber.tick(pointer, self._files)
        if self._last_look and not self._last_look.has_read_all and self._lacks_nothing():
            self._last_look.tick(pointer, self._files)
        self._save_mark()

    def check_new_segments(self) -> None:
        latest = self._peers.pointer.segment
        if self._started and not self._walking:
            if latest and latest not in self._to_check:
                # The new end of the chain leads to every segment that was waiting just behind it.
                self._to_check = [file for file in self._to_check if file.number + 1 in self._good]
                self._to_check.append(latest)
            self._walk()

    def _walk(self) -> None:
        first = self._peers.pointer.first_segment
        self._to_check = [f for f in self._to_check if f.number >= first and f.number not in self._good]
        self._walking = bool(self._to_check)
        if self._walking:
            file = self._to_check[-1]
            self._blobs.keep(file, lambda data, denied: self._on_segment(file, data, denied))

    def _on_segment(self, file: FileRef, data: Bytes | None, denied: bool) -> None:
        self._walking = False
        if data is not None:
            self._good.add(file.number)
            self.progress += 1
            self._unmarked_bytes += file.nbytes
            if previous := previous_segment(data.data):
                self._to_check.append(previous)
            self._walk()
        elif denied and file.number >= self._peers.pointer.first_segment:
            self._report(file)

    def _fetch(self) -> None:
        """The latest manifest, and then what it names."""
        latest = self._peers.pointer.archive
        due = self._host.now() >= self._next_manifest_at or self._peers.pointer.phase is Phase.CLOSED
        file = (
            latest.manifest if due and latest and latest != self._archive else next(iter(self._lacking), None)
        )
        if self._fetching or file is None:
            return

        def fetched(data: Bytes | None, denied: bool) -> None:
            self._fetching = False
            wanted = file in self._lacking
            self._lacking.pop(file, None)
            if data is not None:
                self.progress += 1
                if latest and file == latest.manifest and latest != self._archive:
                    self._fetching = True
                    return self._in_slices(self._take_manifest(latest, data), taken)
                return self._fetch()
            if wanted:
                self._lacking[file] = None  # at the back of the line
            if denied and latest == self._peers.pointer.archive:
                self._report(file)

        def taken(_: None) -> None:
            self._fetching = False
            self._fetch()

        self._fetching = True
        self._blobs.keep(file, fetched)

    def _take_manifest(self, archive: ArchiveRef, manifest: Bytes) -> Work[None]:
        # A manifest names no file of an earlier generation that the manifests in between did not.
        known, found = self._archive.manifest.number if self._archive else 0, self._found_at_start
        files, lacking = FileSet(), dict[FileRef, None]()

        def take(file: FileRef) -> None:
            files.add(file)
            if file.number > known and not (file.number <= self._trusted_to and file in found):
                lacking[file] = None

        yield from paced(chain(named_by(manifest.data), [archive.manifest]), take)
        # Only now, as damage may have been found meanwhile. These are few, unless a disk is being refilled.
        lacking |= dict.fromkeys(file for file in self._lacking if file in files)
        self._archive, self._files, self._lacking = archive, files, lacking
        self._next_manifest_at = self._host.now() + len(files) * REST_FOR_A_FILE_S
        self._found_at_start = FileSet()

    def _look_for_gone(self, files: FileSet, listing: list[FileRef]) -> Work[bool]:
        """Whether any of these is not in the listing. Those that are still wanted will be fetched."""
        present, any_gone = (yield from take_listing(listing)), False

        def look(file: FileRef) -> None:
            nonlocal any_gone
            if file not in present:
                any_gone = True
                if file in self._files:
                    self._lacking[file] = None

        yield from paced(iter(files), look)
        return any_gone

    def _on_damage(self, file: FileRef) -> None:
        """The scrubber found no good copy here, and got none from another keeper."""
        self._found_damage = True
        if file.kind == "segment":
            self._good.discard(file.number)
            self._to_check.insert(0, file)
        elif file in self._files:
            self._lacking[file] = None

    def _report(self, file: FileRef) -> None:
        if file not in self._reported:
            self._reported.add(file)
            log.error(
                "No keeper has a good copy of %s %s, so the ledger cannot be read", file.kind, file.name
            )

    def _sweep(self) -> None:
        archive, files, noted = self._archive, self._files, self._peers.noted.archive
        if self._sweeping or self._lacking or archive in (None, self._swept) or not noted:
            return
        assert archive is not None
        if noted.manifest.number < archive.manifest.number or not self._peers.confirmed:
            return

        def delete() -> None:
            self._sweeping = False
            # Files of later generations may be about to be named.
            self._disk.prune("archive", archive.manifest.number + 1, keep=files)
            self._disk.prune("segment", min(archive.keep_from, self._peers.pointer.first_segment), keep=[])

        # A file may have gone, or been found damaged, since it was read.
        def check(present: list[FileRef]) -> None:
            self._in_slices(self._look_for_gone(files, present), checked)

        def checked(any_gone: bool) -> None:
            if not any_gone and not any(file in files for file in self._lacking):
                return delete()
            self._sweeping, self._swept = False, None

        self._sweeping, self._swept = True, archive
        self._host.after(DELETE_AFTER_S, lambda: self._disk.listing("archive", check))

    def _whole_to(self, first: int) -> int:
        """The last of the good segments that follow each other from `first` on."""
        end = max(first, self._good.max() + 1) if self._good else first
        gaps = BitMap(range(first, end + 1)) - self._good
        return gaps.min() - 1

    def _save_mark(self) -> None:
        due = self._unmarked_bytes >= MARK_EVERY_BYTES or self._host.now() >= self._marked_at + MARK_EVERY_S
        if self._marking or not (due or self._found_damage):
            return
        archive_to = self._archive.manifest.number if self._archive else self._mark.archive_to
        archive_to = min([archive_to, *(file.number - 1 for file in self._lacking)])
        mark = Mark(self._whole_to(self._peers.pointer.first_segment), self._scrubber.next, archive_to)
        self._marked_at, self._unmarked_bytes, self._found_damage = self._host.now(), 0, False

        def saved(ok: bool) -> None:
            self._marking, self._mark = False, mark if ok else self._mark

        if mark != self._mark:
            self._marking = True
            self._disk.mark(mark, saved)


# Scrubbing.

REST_S = 60.0  # between passes, or a small ledger would be read without pause
LEAST_BYTES = 16 << 10  # that a file counts for


class Scrubber:
    """Reads a keeper's copy of the ledger over and over, at `ledger.scrub_mb_s`, to find damaged files.

    Reading through the blob store is all that it takes, since that replaces a bad copy with a peer's. A pass
    goes back along the segments and then through the archive. Its place is part of the keeper's durable
    mark, so that restarts do not keep it from ever reaching the end.
    """

    def __init__(
        self,
        host: Host,
        blobs: BlobStore,
        bytes_per_s: float,
        resume_at: FileRef | None,
        on_damage: Callable[[FileRef], None],
        on_good: Callable[[], None] = lambda: None,
    ) -> None:
        """`on_damage` hears of each file that could be neither read nor replaced."""
        self._host, self._blobs, self._on_damage = host, blobs, on_damage
        self._bytes_per_s, self._on_good = bytes_per_s, on_good
        self.next = resume_at  # None between passes
        self._pointer, self._archive = CommitPointer(), FileSet()
        self._pass: FileSet | None = None  # the archive's files, once this pass has come to them
        self._whole_pass = self._busy = self.has_read_all = self.is_stopped = False
        self._rest_until = 0.0

    def tick(self, pointer: CommitPointer, archive: FileSet) -> None:
        """Call it often, with the latest commit pointer and the files of its archive."""
        self._pointer, self._archive = pointer, archive
        if self._busy or self._host.now() < self._rest_until:
            return
        if self.next is None:
            self.next, self._whole_pass = pointer.segment, True
        self._step()

    def _step(self) -> None:
        if self.is_stopped:
            return
        file = self.next
        if file and file.kind == "segment" and file.number < self._pointer.first_segment:
            file = self._archived_after(None)
        self.next, self._busy = file, file is not None
        if file:
            self._blobs.keep(file, lambda data, denied: self._on_read(file, data))
        elif self._whole_pass:
            self.has_read_all, self._rest_until, self._pass = True, self._host.now() + REST_S, None
        else:
            self._pass = None

    def _on_read(self, file: FileRef, data: Bytes | None) -> None:
        if data is None:
            self._on_damage(file)
        else:
            self._on_good()
        if file.kind == "segment":
            self.next = (None if data is None else previous_segment(data.data)) or self._archived_after(None)
        else:
            self.next = self._archived_after(file)
        self._host.after(max(file.nbytes, LEAST_BYTES) / self._bytes_per_s, self._step)

    def _archived_after(self, file: FileRef | None) -> FileRef | None:
        """A pass may name a file that has been replaced since it began. Nobody minds if that one is gone."""
        if self._pass is None:
            self._pass = self._archive
        return self._pass.after(file)
