"""The notes that a rank leaves in the run directory if no feeder answers as it closes.

How it ended is written in its ring, which goes with the rank and its feeder. Without a note the run would
wait for that rank for ever. A feeder that does answer writes the note itself. The node's next feeder reports
the notes, and whichever gets them into the ledger removes them.

An ending from before a resume must not end the new stream, so a note has the run's *opening*: 1 at first, and
one more at each resume. A ring has it from its feeder. If it never had one, the rank reads the leader's file.

While the run's file system is slow, a feeder keeps a *spare* note in the node's memory, for its successor.

Each kind of note is one file for a node, with a line for each. As in notes.py, it is never synced.
"""

import io
import os
import re
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import xxhash

from headrace.core.native.atomics import Words
from headrace.core.samples import MAX_COUNT
from headrace.core.settings.run import Run
from headrace.ring import layout as ring
from headrace.ring.layout import ENDINGS, Ending
from headrace.ring.notes import MOST_BYTES, append_line, notes_path, read_note

SPARES = Path("/dev/shm")
_LINE = re.compile(rb"^" + rb"(\d{1,19}) " * 8 + rb"(\S*) (?:(\d{1,19}) )?\.$", re.MULTILINE)
_OPENING = "logs/opening"


class LastWords(NamedTuple):
    """From the header of a ring that is closed."""

    rank: int
    incarnation: int
    closed: int
    stopped: int
    opening: int
    opened_ns: int
    closed_ns: int
    start: int
    closed_in: int = 0  # the opening in the leader's file as the rank closed, or 0

    @classmethod
    def of(cls, header: Words[int]) -> "LastWords":
        words = ring.RANK, ring.INCARNATION, ring.CLOSED, ring.STOPPED, ring.OPENING
        return cls(*(header[word] for word in (*words, ring.OPENED_NS, ring.CLOSED_NS, ring.START)))

    @property
    def how(self) -> Ending:
        return ENDINGS[self.closed]


def note_opening(directory: Path, opening: int) -> None:
    """For the leader."""
    with suppress(OSError):
        (directory / _OPENING).parent.mkdir(0o700, exist_ok=True)
        (directory / _OPENING).write_bytes(b"%d" % opening)


def leave_ending(run: Run, node: str | None, words: LastWords) -> None:
    if not words.opening and (opening := read_note(run.directory / _OPENING)[:18]).isdigit():
        words = words._replace(closed_in=int(opening))
    append_line(_path(run, node), _as_line(words))


def leave_spare(run: Run, node: str | None, words: LastWords) -> None:
    with suppress(OSError), _open_spares(run, node, os.O_CREAT) as file:
        if file.tell() < MOST_BYTES:
            file.write(b"\n%s\n" % _as_line(words))


def spares_of_node(run: Run, node: str | None) -> list[tuple[LastWords, bool]]:
    with suppress(OSError), _open_spares(run, node) as file:
        return _parse(os.pread(file.fileno(), 2 * MOST_BYTES, 0))
    return []


def forget_spares(run: Run, node: str | None) -> None:
    with suppress(OSError):
        _spares_path(run, node).unlink()


def _spares_path(run: Run, node: str | None) -> Path:
    return SPARES / f"headrace-{xxhash.xxh3_128_hexdigest(os.fsencode(_path(run, node)))}.ends"


def _open_spares(run: Run, node: str | None, flags: int = 0) -> io.FileIO:
    """Anybody may write in that folder, so only a file of this user's own counts."""
    flags |= os.O_RDWR | os.O_APPEND | os.O_NOFOLLOW | os.O_NONBLOCK
    fd = os.open(_spares_path(run, node), flags, 0o600)
    if ((found := os.fstat(fd)).st_uid, found.st_nlink) != (os.geteuid(), 1):
        os.close(fd)
        raise PermissionError
    return io.FileIO(fd, "a+")


def _as_line(words: LastWords) -> bytes:
    return b"%d %d %d %d %d %d %d %d %s %d ." % (*words[:-1], _boot(), words.closed_in)


def endings_of_node(run: Run, node: str | None) -> list[tuple[LastWords, bool]]:
    """Each with whether its times are by the node's present clock, which starts afresh with the machine."""
    return _parse(read_note(_path(run, node)))


def unfiled_endings(directory: Path) -> list[LastWords]:
    """Of all of a run's nodes. Each stays until it is in the ledger, so read that afterwards."""
    return [words for path in directory.glob("logs/*.ends") for words, _ in _parse(read_note(path))]


def _parse(text: bytes) -> list[tuple[LastWords, bool]]:
    lines = _LINE.findall(text)
    boot = _boot() if lines else b""
    notes = [
        (LastWords._make(map(int, [*words, last or 0])), its == boot != b"") for *words, its, last in lines
    ]
    return [note for note in notes if _is_sensible(note[0])]


def clock_of_node(name: str) -> int | None:
    """A name for the node's monotonic clock, which lasts until the machine boots again."""
    return xxhash.xxh3_64_intdigest(boot + os.fsencode(name)) >> 1 if (boot := _boot()) else None


def forget_endings(run: Run, node: str | None) -> None:
    with suppress(OSError):
        _path(run, node).unlink()


def _is_sensible(words: LastWords) -> bool:
    in_range = words.rank <= MAX_COUNT and words.start <= ring.MAX_START and max(words) <= 1 << 62
    return in_range and words.incarnation > 0 and words.closed in ENDINGS


def _path(run: Run, node: str | None) -> Path:
    return notes_path(run, node).with_suffix(".ends")


def _boot() -> bytes:
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    except OSError:
        return b""
