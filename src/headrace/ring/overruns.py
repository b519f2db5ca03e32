"""The line that a rank leaves in the run directory, as it closes, if a step blocked it for too long.

A block reaches the ledger through a feeder. But there may be none, or the run may have closed while the call
was still blocked, and the audit would then pass a run that broke P1. A rank that kept P1 writes nothing.
"""

import re
from pathlib import Path

from headrace.core.stored.records import Stalled
from headrace.ring.notes import append_line, read_note

LIMIT_US = 500_000
_PATH = "logs/overruns"
_LINE = re.compile(rb"^(\d{1,10}) (\d{1,19}) (\d{1,19})( worked)?$", re.MULTILINE)


def note_overrun(directory: Path, rank: int, step: int, blocked_us: int, is_worked: bool) -> None:
    append_line(directory / _PATH, b"%d %d %d%s" % (rank, max(0, step), blocked_us, b" worked" * is_worked))


def read_overruns(directory: Path) -> list[Stalled]:
    """Those of every node that shares the directory."""
    lines = _LINE.findall(read_note(directory / _PATH))
    return [
        Stalled(int(rank), int(step), int(us) / 1e3, is_worked=bool(how)) for rank, step, us, how in lines
    ]
