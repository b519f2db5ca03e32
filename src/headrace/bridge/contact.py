"""A stream's contact file, STREAM.sst, in which its writer says where it listens."""

import fcntl
import os
import struct
import time
from pathlib import Path
from typing import BinaryIO

from headrace.core.columns import checksum
from headrace.producer.ring import MAX_RELAYED

FILE_LOCK = struct.Struct("hhqqi4x")
# SST reads a coarse clock, a moment after we do.
EARLIEST_S, LATEST_S = 0.05, 0.5


def stream_id(path: Path) -> int | None:
    """It differs each time that a writer starts. None while there is no writer."""
    try:
        text = path.read_bytes()
    except FileNotFoundError:
        return None
    return checksum(text) % MAX_RELAYED if text else None


def claim_name(path: Path) -> BinaryIO | None:
    """Returns in a second in which this process may open the stream. Keep the file open while reading.

    SST names a process after its pid plus the time in seconds. A writer takes two readers of one name for
    the same, and that hangs or crashes them. So each reader locks the byte at its name in the contact file,
    which all of them can see, and waits for the next second if another has it.
    """
    try:
        file = path.open("r+b")
    except OSError:
        return None  # another user's, say: take the risk
    while True:
        second, fraction = divmod(time.time(), 1)
        if EARLIEST_S <= fraction <= LATEST_S:
            lock = FILE_LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, os.getpid() + int(second), 1, 0)
            try:
                fcntl.fcntl(file, fcntl.F_OFD_SETLK, lock)
            except (BlockingIOError, PermissionError):
                pass
            except OSError:
                return file  # a file system without locks
            else:
                return file
        time.sleep(EARLIEST_S)
