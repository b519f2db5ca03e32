"""The line that a rank leaves in the run directory, as it closes, if a step blocked it for too long.

A block reaches the ledger through a feeder. But there may be none, or the run may have closed while the call
was still blocked, and the audit would then pass a run that broke P1. A rank that kept P1 writes nothing.
"""

import os
import re
from contextlib import suppress
from pathlib import Path

from headrace.core.records import Stalled

LIMIT_US = 500_000
MOST_BYTES = 1 << 20
_PATH = "logs/overruns"
_LINE = re.compile(rb"^(\d{1,10}) (\d{1,19}) (\d{1,19})$", re.MULTILINE)


def note_overrun(directory: Path, rank: int, step: int, unexcused_us: int) -> None:
    """No failure here may stop a simulation."""
    if unexcused_us <= LIMIT_US:
        return
    path, flags = directory / _PATH, os.O_WRONLY | os.O_APPEND | os.O_CREAT | os.O_NONBLOCK
    with suppress(OSError):
        path.parent.mkdir(0o700, exist_ok=True)
        with open(os.open(path, flags, 0o600), "ab", buffering=0) as file:
            if os.fstat(file.fileno()).st_size < MOST_BYTES:
                file.write(b"\n%d %d %d\n" % (rank, max(0, step), unexcused_us))


def read_overruns(directory: Path) -> list[Stalled]:
    """Those of every node that shares the directory."""
    try:
        with open(os.open(directory / _PATH, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
            lines = _LINE.findall(file.read(MOST_BYTES) or b"")
    except OSError:
        return []
    return [Stalled(int(rank), int(step), int(us) / 1e3) for rank, step, us in lines]
