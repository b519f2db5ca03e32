"""The note that a rank keeps in the run directory while no feeder has read its ring.

A ring goes with the last process that has it, and a rank may be killed at any time. So the note counts what
the rank has put, and holds no sample. A feeder that takes the ring removes the note. If the rank has gone
first, the node's next feeder reports those puts as `no_feeder`.

A ring that was offered to a paused feeder outlives its rank, in that feeder's socket. The note then has the
ring's size too, which later starts and members take off their share of the node's memory.

A node's notes are one folder, with a file for each ring. As in notes.py, nothing is synced.
"""

import io
import os
import re
from collections.abc import Container, Iterable
from pathlib import Path
from typing import Any, NamedTuple

from headrace.core.handlers import tolerating
from headrace.core.samples import MAX_COUNT
from headrace.core.settings.run import Run
from headrace.core.stored.records import Reason, Unrecorded
from headrace.ring.endings import LastWords
from headrace.ring.layout import ENDINGS, count_unread
from headrace.ring.notes import MOST_BYTES, notes_path, read_note

_HEAD = re.compile(rb"(\d{1,15}) (\d) (\S*) \.\n")
_COUNT = re.compile(rb"^" + rb"(\d{1,19}) " * 6 + rb"\.$", re.MULTILINE)


class UnreadRing(NamedTuple):
    name: str
    nbytes: int  # that wait in a feeder's socket
    is_closed: bool
    sign: str  # which is up for as long as the rank can still offer the ring: see handover.py
    puts: list[Unrecorded]


def name_of_ring(rank: int, opened_ns: int) -> str:
    return f"{rank}-{opened_ns}"


def folder_of_node(run: Run, node: str | None) -> Path:
    return notes_path(run, node).with_suffix(".unread")


def describe_ring(memory: Any, words: LastWords, nbytes: int, sign: str) -> bytes:
    """What is put after the run has stopped was never offered to it."""
    serial, counts = (0, []) if words.stopped else count_unread(memory)
    lines = (b"%d %d %d %d %d %d .\n" % (words.rank, *count[:4], serial) for count in counts)
    return b"%d %d %s .\n" % (nbytes, words.closed, sign.encode()) + b"".join(lines)


def write_note(path: Path, text: bytes) -> None:
    """With no text, it is removed. No failure here may stop a simulation."""
    with tolerating(OSError):
        if not text:
            return path.unlink()
        for folder in path.parents[1], path.parent:
            folder.mkdir(0o700, exist_ok=True)
        creates = os.O_CREAT if path.parent.stat().st_size < MOST_BYTES else 0
        # Written over, and never emptied first: the rank may be killed in between.
        with io.FileIO(os.open(path, os.O_WRONLY | os.O_NONBLOCK | creates, 0o600), "w") as file:
            file.truncate(file.write(text))


def unread_rings(run: Run, node: str | None) -> list[UnreadRing]:
    return _read(folder_of_node(run, node).glob("*"))


def bytes_left_behind(run: Run, node: str | None) -> int:
    """In rings that wait for the node's paused feeder."""
    return sum(ring.nbytes for ring in unread_rings(run, node))


def puts_of_closed_ranks(directory: Path) -> list[Unrecorded]:
    """For a reader of a run that has ended. Any other ring may still be there, and reach a feeder yet."""
    rings = _read(directory.glob("logs/*.unread/*"))
    return [puts for ring in rings if ring.is_closed and not ring.nbytes for puts in ring.puts]


def forget_rings(run: Run, node: str | None, names: Container[str]) -> None:
    with tolerating(OSError):
        for path in list(folder_of_node(run, node).iterdir()):
            if path.name in names:
                write_note(path, b"")


def _read(paths: Iterable[Path]) -> list[UnreadRing]:
    rings = []
    with tolerating(OSError):
        for path in paths:
            text = read_note(path)
            nbytes, closed, sign = head.groups() if (head := _HEAD.match(text)) else (b"0", b"0", b"")
            counts = ([int(word) for word in line] for line in _COUNT.findall(text))
            puts = [
                Unrecorded(rank, life, first, last, samples, serial, Reason.NO_FEEDER)
                for rank, life, first, last, samples, serial in counts
                if rank <= MAX_COUNT
                and life
                and first <= last < 1 << 63
                and max(life, samples, serial) <= 1 << 62
            ]
            rings.append(
                UnreadRing(path.name, int(nbytes), int(closed) in ENDINGS, sign.decode("latin-1"), puts)
            )
    return rings
