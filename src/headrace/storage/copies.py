"""Tells the directory in which a keeper ran from a copy of it, which stops following the run as it is made.

A reader trusts the newest commit pointer in sight only if it sees enough directories that would have any
later one. A keeper's own directory would. A copy would not, if the run has gone on since it was made.
"""

import contextlib
from pathlib import Path

from headrace.core.records import CommitPointer
from headrace.core.run import Run
from headrace.storage.disk import POINTER_FILE, replace_durably

HOME_FILE = "home"  # the directory's inode, which a copy does not keep


def note_home(directory: Path) -> None:
    """The caller holds that keeper's lock. A keeper whose disk is full must still start."""
    with contextlib.suppress(OSError):
        if _noted_home(directory) != (inode := _inode(directory)):
            replace_durably(directory / HOME_FILE, memoryview(inode))


def outdated_copies(run: Run, newest: CommitPointer) -> set[int]:
    """The keepers whose directory here is a copy, made before the latest write that is in sight."""
    written_at, copied_at = newest.commit.time if newest.commit else 0.0, {}
    for index in range(len(run.config.run.keepers)):
        with contextlib.suppress(OSError):
            head = ((directory := run.keeper_directory(index)) / POINTER_FILE).stat()
            if (home := _noted_home(directory)) == _inode(directory):
                written_at = max(written_at, head.st_mtime)
            elif home and not _has(directory, newest):
                copied_at[index] = head.st_ctime  # which no way of copying can carry over
    return {index for index, at in copied_at.items() if at < written_at}


def _has(directory: Path, pointer: CommitPointer) -> bool:
    with contextlib.suppress(ValueError):
        return CommitPointer.from_json((directory / POINTER_FILE).read_bytes()).serial >= pointer.serial
    return True  # a damaged one is not counted anyway


def _inode(directory: Path) -> bytes:
    return str(directory.stat().st_ino).encode()


def _noted_home(directory: Path) -> bytes | None:
    """None if an older Headrace wrote the directory."""
    with contextlib.suppress(FileNotFoundError):
        return (directory / HOME_FILE).read_bytes()
    return None
