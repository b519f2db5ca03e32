"""The note that a rank leaves in the run directory if it closes while no feeder is there.

How it ended is written in its ring, which goes with the rank. Without the note the run would wait for that
rank for ever. The node's next feeder reports the notes, and removes them once they are in the ledger.

A node's notes are one file, with a line for each. As in notes.py, it is never synced.
"""

import os
import re
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from headrace.core.run import Run
from headrace.core.samples import MAX_COUNT
from headrace.ring.layout import ENDINGS, Ending
from headrace.ring.notes import MOST_BYTES, append_line, notes_path

_LINE = re.compile(rb"^" + rb"(\d{1,19}) " * 7 + rb"(\S*) \.$", re.MULTILINE)


class LastWords(NamedTuple):
    """From the header of a ring that is closed."""

    rank: int
    incarnation: int
    closed: int
    stopped: int
    opening: int
    opened_ns: int
    closed_ns: int

    @property
    def how(self) -> Ending:
        return ENDINGS[self.closed]


def leave_ending(run: Run, node: str | None, words: LastWords) -> None:
    append_line(_path(run, node), b"%d %d %d %d %d %d %d %s ." % (*words, _boot()))


def endings_of_node(run: Run, node: str | None) -> list[tuple[LastWords, bool]]:
    """Each with whether its times are by the node's present clock, which starts afresh with the machine."""
    try:
        with open(os.open(_path(run, node), os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
            lines = _LINE.findall(file.read(2 * MOST_BYTES) or b"")
    except OSError:
        return []
    boot = _boot()
    notes = [(LastWords(*map(int, line[:-1])), line[-1] == boot != b"") for line in lines]
    return [note for note in notes if _is_sensible(note[0])]


def forget_endings(run: Run, node: str | None) -> None:
    with suppress(OSError):
        _path(run, node).unlink()


def _is_sensible(words: LastWords) -> bool:
    in_range = words.rank <= MAX_COUNT and max(words) <= 1 << 62
    return in_range and words.incarnation > 0 and words.closed in ENDINGS


def _path(run: Run, node: str | None) -> Path:
    return notes_path(run, node).with_suffix(".ends")


def _boot() -> bytes:
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    except OSError:
        return b""
