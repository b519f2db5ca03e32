"""The line that a rank leaves in the run directory, as it closes, if a step blocked it for too long.

A block reaches the ledger through a feeder. But there may be none, or the run may have closed while the call
was still blocked, and the audit would then pass a run that broke P1. A rank that kept P1 writes nothing.
"""

import os
import re
from pathlib import Path

from headrace.core.stored.records import Stalled
from headrace.ring.notes import MOST_BYTES, append_line

LIMIT_US = 500_000
_PATH = "logs/overruns"
_LINE = re.compile(rb"^(\d{1,10}) (\d{1,19}) (\d{1,19})$", re.MULTILINE)


def note_overrun(directory: Path, rank: int, step: int, unexcused_us: int) -> None:
    append_line(directory / _PATH, b"%d %d %d" % (rank, max(0, step), unexcused_us))


def read_overruns(directory: Path) -> list[Stalled]:
    """Those of every node that shares the directory."""
    try:
        with open(os.open(directory / _PATH, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
            lines = _LINE.findall(file.read(MOST_BYTES) or b"")
    except OSError:
        return []
    return [Stalled(int(rank), int(step), int(us) / 1e3) for rank, step, us in lines]
