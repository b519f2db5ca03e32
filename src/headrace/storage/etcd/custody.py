"""A keeper's note that it has had its etcd member's files in its own hands, up to a moment ago.

No disk can show that it is not an old copy of itself, so after an outage the keepers must all compare logs
(recovery.py). But a process that merely restarts need not be doubted. While a keeper knows its member's log
to be current, it touches this note several times a second. The next keeper believes the note only if

- the machine has not booted since, as it would have to come back from an image of its disk;
- etcd's directory is the same inode with the same time of change, which no copy has;
- nothing in that directory was changed after the note; and
- the note is recent, since a file system that is rolled back as a whole brings back an old note that fits.

The note also says whose log this is, which exposes a directory that was copied from another keeper.
"""

import contextlib
import os
import time
from pathlib import Path

import msgspec

from headrace.core.checksums import seal_json, unseal_json
from headrace.core.run import Run
from headrace.storage.etcd.settings import data_directory
from headrace.storage.etcd.wal import LogPosition

LAST_WRITES_S = 1.0  # etcd goes on writing between the note's last touch and the crash
BELIEVED_FOR_S = 600.0


class CustodyNote(msgspec.Struct, frozen=True):
    keeper: int
    member_id: int
    boot: str
    inode: tuple[int, int]  # of etcd's directory, with its device
    changed_ns: int


class Custody:
    """Nothing is synced: the note counts only until the next boot, and without it a keeper only waits."""

    def __init__(self, run: Run, index: int) -> None:
        self._index, self._data = index, data_directory(run, index)
        self._path = run.keeper_directory(index) / "etcd.custody"
        self._written: CustodyNote | None = None

    def is_owner(self, log: LogPosition) -> bool | None:
        """Whether that log is this keeper's own. None if there is no note to tell."""
        note = self._read()
        return None if note is None else (note.keeper, note.member_id) == (self._index, log.member_id)

    def is_unbroken(self, log: LogPosition) -> bool:
        with contextlib.suppress(OSError):
            note, touched = self._as_it_is(log), self._path.stat().st_mtime
            changed = max(path.stat().st_ctime for path in (self._data, *self._data.rglob("*")))
            is_recent = changed - LAST_WRITES_S < touched > time.time() - BELIEVED_FOR_S
            return is_recent and self._read() == note
        return False

    def keep(self, log: LogPosition) -> None:
        """Call it often, for as long as that log is known to be current."""
        with contextlib.suppress(OSError):
            note = self._as_it_is(log)
            if note == self._written:
                os.utime(self._path)
            elif self._written is None or note.inode == self._written.inode:  # else it was swapped under us
                self._path.write_bytes(seal_json(msgspec.json.encode(note)))
                self._written = note

    def give_up(self) -> None:
        self._path.unlink(missing_ok=True)

    def _as_it_is(self, log: LogPosition) -> CustodyNote:
        boot, data = Path("/proc/sys/kernel/random/boot_id").read_text().strip(), self._data.stat()
        return CustodyNote(self._index, log.member_id, boot, (data.st_dev, data.st_ino), data.st_ctime_ns)

    def _read(self) -> CustodyNote | None:
        with contextlib.suppress(OSError, ValueError, msgspec.MsgspecError):
            return msgspec.json.decode(unseal_json(self._path.read_bytes()), type=CustodyNote)
        return None
