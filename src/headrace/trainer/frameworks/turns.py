"""Has trainers take turns at a folder to which all of them save, so that its files are of one version."""

import fcntl
import logging
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

log = logging.getLogger(__name__)

PATIENCE_S, RETRY_S = 300.0, 0.05  # the other may be frozen for good


@contextmanager
def taking_turns(folder: str | os.PathLike[str], writes: bool) -> Iterator[None]:
    with ExitStack() as stack:
        with suppress(OSError):  # nobody has saved there, or it is a file system with no locks
            lock = stack.enter_context(Path(folder, ".lock").open("ab" if writes else "rb"))
            if not _takes(lock, writes):
                log.info("Waiting up to %g s for another trainer to finish with %s.", PATIENCE_S, folder)
                give_up_at = time.monotonic() + PATIENCE_S
                while not _takes(lock, writes) and time.monotonic() < give_up_at:
                    time.sleep(RETRY_S)
        yield


def _takes(lock: BinaryIO, writes: bool) -> bool:
    try:
        fcntl.flock(lock, (fcntl.LOCK_EX if writes else fcntl.LOCK_SH) | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
