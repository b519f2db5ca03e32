"""The note that a rank leaves in the run directory if no feeder is there to take its ring.

Such a rank may end before any feeder comes, and the keepers would then hear exactly what they hear if it had
never started. So the node's next feeder files the notes, and a reader of a run that has ended looks for them
too. A start that is noted, and that the ledger names nowhere else, gives its rank an open range.

A node's notes are one file, with a line for each start. It is never synced, so that no rank waits for a disk.
"""

import io
import math
import os
import re
from collections.abc import Iterator
from pathlib import Path

from headrace.core.handlers import tolerating
from headrace.core.settings.run import Run
from headrace.core.stored.records import Started

MOST_BYTES = 1 << 20  # of a file. One that is full stands for a start of any rank.
_LINE = re.compile(rb"(\d{1,10}) (\d{1,19})\n")


def leave_note(run: Run, node: str | None, rank: int, incarnation: int) -> None:
    append_line(notes_path(run, node), b"%d %d" % (rank, incarnation))


def append_line(path: Path, line: bytes) -> None:
    """No failure here may stop a simulation."""
    flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT | os.O_NONBLOCK
    with tolerating(OSError):
        path.parent.mkdir(0o700, exist_ok=True)
        with io.FileIO(os.open(path, flags, 0o600), "a") as file:  # `open` is gone as the interpreter ends
            if os.fstat(file.fileno()).st_size < MOST_BYTES:
                file.write(b"\n%s\n" % line)  # a full disk may have cut the last line short


def read_note(path: Path) -> bytes:
    with tolerating(OSError), io.FileIO(os.open(path, os.O_RDONLY | os.O_NONBLOCK)) as file:
        return file.read(2 * MOST_BYTES) or b""
    return b""


def notes_of_node(run: Run, node: str | None) -> list[Started]:
    return list(_read(notes_path(run, node)))


def all_notes(directory: Path, written_before: float = math.inf) -> list[Started]:
    """Those of every node that shares the directory, and has written none since that time of day."""
    return [note for path in directory.glob("logs/*.starts") for note in _read(path, written_before)]


def notes_path(run: Run, node: str | None) -> Path:
    return run.directory / "logs" / f"{run.local_address('feeder', node).removeprefix('@')}.starts"


def _read(path: Path, written_before: float = math.inf) -> Iterator[Started]:
    try:
        with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
            if os.fstat(file.fileno()).st_mtime >= written_before:
                return
            notes = file.read(MOST_BYTES) or b""
    except OSError:
        return
    if len(notes) == MOST_BYTES:
        yield Started(None, 0)
    yield from (Started(int(rank), int(incarnation)) for rank, incarnation in _LINE.findall(notes))
