"""A keeper's note that it has had its etcd member's files in its own hands, up to a moment ago.

No disk can show that it is not an old copy of itself, so after an outage the keepers must all compare logs
(recovery.py). But a process that merely restarts need not be doubted. While a keeper knows its member's log
to be current, it writes this note several times a second. The next keeper believes the note only if

- the machine has not booted since, as it would have to come back from an image of its disk;
- etcd's directory is the same inode with the same time of change, which no copy has;
- the log goes at least as far as the note says, and nothing in the directory was changed after it;
- the note is recent; and
- the keeper's *counterfoils* name this very log, and it goes as far as they say. Those are copies of its
  latest note among the machine's temporary files, since a file system that is rolled back as a whole, or a
  disk that the keeper had before, brings back an old note that fits.

A keeper may be paused while its etcd writes on. etcd's doorman then renews the note in its place, but only
one that the keeper wrote for this very start of etcd. So this module must stay light enough for the doorman.

The note also says whose log this is, which exposes a directory that was copied from another keeper.
"""

import contextlib
import os
import threading
import time
from pathlib import Path
from typing import BinaryIO

import msgspec
import xxhash
from msgspec.structs import replace

from headrace.core.stored.checksums import seal_json, unseal_json
from headrace.storage.etcd.wal import LogExtent, LogPosition, measure_log, whole_extent

LAST_WRITES_S = 1.0  # etcd goes on writing between the last note and the crash
BELIEVED_FOR_S = 600.0  # a machine can go back with its counterfoils, and only the time of day shows that
KEPT_FOR_S = 7 * 24 * 3600  # a counterfoil, which tells readers of a rollback too
NOTE_BYTES = 512
STAND_IN_AFTER_S = 0.35  # a keeper that runs renews the note sooner
# Not TMPDIR, which is often on the run's file system, and may differ from one start to the next.
COUNTERFOIL_PLACES, COUNTERFOIL_PREFIX = (Path("/tmp"), Path("/var/tmp")), "headrace-custody-"


class CustodyNote(msgspec.Struct, frozen=True):
    keeper: int
    member_id: int
    boot: str
    inode: tuple[int, int]  # of etcd's directory, with its device
    changed_ns: int
    extent: LogExtent
    # By the file system's clock. The file's own time will not do, as a plain `cp` makes an old note's new.
    noted_at: float = 0.0
    start: str = ""  # names the start of etcd for which it was written
    seat: str = ""  # names the keeper in its run, whichever directory it has


class Custody:
    """Nothing is synced: the note counts only until the next boot, and without it a keeper only waits."""

    def __init__(self, data: Path, index: int, start: str = "", seat: str = "") -> None:
        """`data` is etcd's directory. Whoever writes the note gives a new `start` for each start of etcd."""
        self.index, self.data, self.start, self._seat = index, data, start, seat
        self._path = data.with_name("etcd.custody")
        self._written: CustodyNote | None = None
        self._renewed_at = 0.0  # by the keeper, as its stand-in saw it
        self._keeping = threading.Lock()

    def is_owner(self, log: LogPosition) -> bool | None:
        """Whether that log is this keeper's own. None if there is no note to tell."""
        note = self._read()
        return None if note is None else (note.keeper, note.member_id) == (self.index, log.member_id)

    def noted_extent(self) -> LogExtent | None:
        note = self._read()
        return note.extent if note else None

    def is_unbroken(self, log: LogPosition) -> bool:
        with contextlib.suppress(OSError):
            if not (note := self._read()) or not (counterfoils := _read_counterfoils(note.seat)):
                return False
            now = replace(
                self._as_it_is(log.member_id), noted_at=note.noted_at, start=note.start, seat=note.seat
            )
            changed_at = max(path.stat().st_ctime for path in (self.data, *self.data.rglob("*")))
            is_recent = note.noted_at > max(changed_at - LAST_WRITES_S, time.time() - BELIEVED_FOR_S)
            extent = whole_extent(self.data)
            is_whole = all(
                (each.member_id, each.inode) == (note.member_id, note.inode) and each.extent <= extent
                for each in (note, *counterfoils.values())
            )
            return is_recent and is_whole and replace(now, extent=note.extent) == note
        return False

    def was_rolled_back(self) -> bool:
        """Whether the counterfoils show that this very directory has had more than it has now."""
        with contextlib.suppress(OSError):
            if not (note := self._read()):
                return False
            facts = self.data.stat()
            here = note.boot, (facts.st_dev, facts.st_ino), facts.st_ctime_ns
            own = [
                each
                for each in _read_counterfoils(note.seat).values()
                if (each.boot, each.inode, each.changed_ns) == here
            ]
            # A kill may leave a counterfoil ahead of its note, but not of the log.
            reached = max((each.extent[:2] for each in own), default=note.extent[:2])
            return note.extent[:2] < reached and measure_log(self.data, note.extent)[:2] < reached
        return False

    def is_of_another_boot(self) -> bool:
        """If so, no counterfoil could show a rollback."""
        note = self._read()
        return note is not None and note.boot != _boot()

    def keep(self, member_id: int) -> None:
        """Call it often, for as long as that member's log is known to be current."""
        with self._keeping, contextlib.suppress(OSError), contextlib.ExitStack() as exits:
            # Before the look, so that a directory which is moved here after it is not written to.
            directory = os.open(self._path.parent, os.O_RDONLY | os.O_DIRECTORY)
            exits.callback(os.close, directory)
            note, last = self._as_it_is(member_id), self._written
            if last and (note.inode != last.inode or note.extent < last.extent):  # it was changed under us
                return
            _write_counterfoils(note)
            # In place, so that neither a kill nor a full disk empties it.
            descriptor = os.open(self._path.name, os.O_RDWR | os.O_CREAT, 0o666, dir_fd=directory)
            with open(descriptor, "r+b") as file:
                os.utime(file.fileno())
                note = replace(note, noted_at=os.fstat(file.fileno()).st_mtime)
                file.write(_sealed(note))
            self._written = note
            if not last:
                _clear_old_counterfoils()

    def renew(self) -> None:
        """Before the keeper vouches for a commit, so that no log which has lost that passes for current."""
        if last := self._written:
            self.keep(last.member_id)

    def stand_in(self) -> None:
        """Call it often, for as long as this start of etcd lasts. It does nothing while the keeper runs."""
        note, last = self._read(), self._written
        is_of_this_start = note is not None and note.start == self.start
        # An earlier note of this start is a copy that has been put back.
        if note and is_of_this_start and (not last or note.noted_at > last.noted_at):
            self._written, self._seat, self._renewed_at = note, note.seat, time.monotonic()
        elif last and time.monotonic() > self._renewed_at + STAND_IN_AFTER_S:
            self.keep(last.member_id)

    def forget(self) -> None:
        """Before etcd runs on a log that is in doubt. No note follows what it writes, so none may count."""
        for path in _counterfoil_paths(self._seat):
            with contextlib.suppress(OSError):
                path.unlink()

    def give_up(self) -> None:
        self.forget()
        self._path.unlink(missing_ok=True)

    def _as_it_is(self, member_id: int) -> CustodyNote:
        boot, data = _boot(), self.data.stat()
        extent = measure_log(self.data, self._written.extent if self._written else None)
        inode = data.st_dev, data.st_ino
        return CustodyNote(
            self.index, member_id, boot, inode, data.st_ctime_ns, extent, start=self.start, seat=self._seat
        )

    def _read(self) -> CustodyNote | None:
        with contextlib.suppress(OSError):
            return _unsealed(self._path.read_bytes())
        return None


def _boot() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def _sealed(note: CustodyNote) -> bytes:
    return seal_json(msgspec.json.encode(note)).ljust(NOTE_BYTES)


def _unsealed(content: bytes) -> CustodyNote | None:
    with contextlib.suppress(ValueError, msgspec.MsgspecError):
        return msgspec.json.decode(unseal_json(content.rstrip()), type=CustodyNote)
    return None


# Counterfoils. Other users may write where they lie, and can at worst make a keeper wait.


def _counterfoil_paths(seat: str) -> list[Path]:
    """One in each place, since any may be full."""
    return [
        place / (COUNTERFOIL_PREFIX + xxhash.xxh3_64_hexdigest(seat.encode())) for place in COUNTERFOIL_PLACES
    ]


def open_counterfoil(path: Path, flags: int = 0) -> BinaryIO:
    descriptor = os.open(path, os.O_RDWR | os.O_NOFOLLOW | os.O_NONBLOCK | flags, 0o600)
    if (facts := os.fstat(descriptor)).st_uid != os.geteuid() or facts.st_nlink != 1:
        os.close(descriptor)
        raise PermissionError("it is somebody else's")
    return open(descriptor, "r+b")


def _read_counterfoils(seat: str) -> dict[Path, CustodyNote]:
    found = {}
    for path in _counterfoil_paths(seat):
        with contextlib.suppress(OSError), open_counterfoil(path) as file:
            if counterfoil := _unsealed(file.read(NOTE_BYTES)):
                found[path] = counterfoil
    return found


def _write_counterfoils(note: CustodyNote) -> None:
    for path in _counterfoil_paths(note.seat):
        try:
            with open_counterfoil(path, os.O_CREAT) as file:
                file.write(_sealed(note))
        except OSError:
            with contextlib.suppress(OSError):
                path.unlink()  # an earlier one would vouch for an earlier log


def _clear_old_counterfoils() -> None:
    for place in COUNTERFOIL_PLACES:
        for path in place.glob(f"{COUNTERFOIL_PREFIX}*"):
            with contextlib.suppress(OSError):
                facts = path.lstat()
                if facts.st_uid == os.geteuid() and facts.st_mtime < time.time() - KEPT_FOR_S:
                    path.unlink()
