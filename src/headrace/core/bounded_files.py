"""Reads a run's file whole, unless it is far larger than it can be, as after a slip with `>>` or `dd`."""

import errno
from pathlib import Path

MOST_BYTES = 256 << 20  # of a setting or a record: far more than any has, and still safe to read


def read_whole(path: Path, most_bytes: int = MOST_BYTES) -> bytes:
    """One that is too large raises OSError, as does any other that cannot be read."""
    if (nbytes := path.stat().st_size) > most_bytes:
        raise OSError(errno.EFBIG, f"it has {nbytes:,} bytes, which is more than it can have", str(path))
    return path.read_bytes()
