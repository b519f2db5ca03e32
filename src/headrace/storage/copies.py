"""Tells the directory in which a keeper ran from a copy of it, which stops following the run as it is made.

A reader trusts the newest commit pointer in sight only if it sees enough directories that would have any
later one. A keeper's own directory would. A copy would not, if the run has gone on since it was made. Nor
does it help that a keeper is started on a copy: the directory is its own only once it has caught up there.
"""

import contextlib
import ctypes
import os
import struct
from pathlib import Path

from headrace.core.bounded_files import read_whole
from headrace.core.settings.run import Run
from headrace.core.stored.records import CommitPointer
from headrace.storage.disk import POINTER_FILE, replace_durably
from headrace.storage.etcd.custody import Custody
from headrace.storage.volumes import is_on_another_disk, volume_of

HOME_FILE = "home"  # the directory's inode, which a copy does not keep, this file's own time, and its volume
IN_DOUBT = b"in doubt"  # in its place: a keeper was started on this copy, and has not caught up yet
ELSEWHERE = b"elsewhere"  # stands for the inode, if that was on another volume
SLACK_S = 1.0  # some file systems keep only whole seconds
AT_FDCWD, STATX_BTIME, BIRTH = -100, 0x800, struct.Struct("=I76xqI")  # of statx, which Python lacks


def note_home(directory: Path, has_caught_up: bool = False) -> None:
    """The caller holds that keeper's lock. A keeper whose disk is full must still start."""
    with contextlib.suppress(OSError):
        noted, inode, path = _noted_home(directory), _inode(directory), directory / HOME_FILE
        is_own = noted in (None, inode) and not _was_put_back(directory)
        if has_caught_up or (is_own and not noted):
            os.utime(directory)
            now = directory.stat().st_mtime  # by the file system's clock
            if replace_durably(path, memoryview(b"%s@%f@%s" % (inode, now, volume_of(directory)))):
                os.utime(path, (now, now))  # however long the write took
        elif not is_own and noted != IN_DOUBT:
            replace_durably(path, memoryview(IN_DOUBT))


def is_in_doubt(directory: Path) -> bool:
    with contextlib.suppress(OSError):
        return _noted_home(directory) == IN_DOUBT
    return True


def rolled_back(run: Run) -> set[int]:
    """The keepers whose volume went back to a snapshot, as this machine's temporary files show."""
    return {
        n for n in run.keepers_in_sight() if Custody(run.keeper_directory(n) / "etcd", n).was_rolled_back()
    }


def unvouched(run: Run) -> set[int]:
    """The keepers whose volume may have gone back unseen: they ran on another machine, or before a reboot."""
    in_sight = run.keepers_in_sight()
    return {n for n in in_sight if Custody(run.keeper_directory(n) / "etcd", n).is_of_another_boot()}


def outdated_copies(run: Run, newest: CommitPointer) -> set[int]:
    """The keepers whose directory here is a copy, made before the latest write that is in sight."""
    written_at, copied_at = newest.commit.time if newest.commit else 0.0, {}
    for index in run.keepers_in_sight():
        with contextlib.suppress(OSError):
            head = ((directory := run.keeper_directory(index)) / POINTER_FILE).stat()
            if (home := _noted_home(directory)) == _inode(directory):
                written_at = max(written_at, head.st_mtime)
            elif home and not _has(directory, newest):
                copied_at[index] = _made_at(directory / POINTER_FILE)
    return {index for index, at in copied_at.items() if at < written_at}


def _was_put_back(directory: Path) -> bool:
    """A backup may go back into its own directory. Its files were then written before they were made."""
    head, home = directory / POINTER_FILE, directory / HOME_FILE
    written_at = (
        each.stat().st_mtime + slack_s for each, slack_s in [(head, SLACK_S), (home, 0)] if each.exists()
    )
    return head.exists() and _made_at(head) > max(written_at)


def _made_at(path: Path) -> float:
    """No way of copying carries this over. The time of change stands in for it, though `chmod` moves that."""
    statx, facts = getattr(ctypes.CDLL(None), "statx", None), ctypes.create_string_buffer(256)
    if statx and not statx(AT_FDCWD, os.fsencode(path), 0, STATX_BTIME, facts):
        known, seconds, nanoseconds = BIRTH.unpack_from(facts)
        if known & STATX_BTIME and seconds:
            return float(seconds + nanoseconds / 1e9)
    return path.stat().st_ctime


def _has(directory: Path, pointer: CommitPointer) -> bool:
    with contextlib.suppress(ValueError):
        return CommitPointer.from_json(read_whole(directory / POINTER_FILE)).serial >= pointer.serial
    return True  # a damaged one is not counted anyway


def _inode(directory: Path) -> bytes:
    return str(directory.stat().st_ino).encode()


def _noted_home(directory: Path) -> bytes | None:
    """None if an older Headrace wrote the directory."""
    with contextlib.suppress(FileNotFoundError):
        with (directory / HOME_FILE).open("rb") as file:
            (home, _, rest), changed_at = file.read().partition(b"@"), os.fstat(file.fileno()).st_mtime
        written_at, _, volume = rest.partition(b"@")
        if is_on_another_disk(directory, volume):
            return ELSEWHERE
        with contextlib.suppress(ValueError):
            if home == _inode(directory) and changed_at > float(written_at) + SLACK_S:
                return IN_DOUBT  # a backup was copied over it, without its times
        return home
    return None
