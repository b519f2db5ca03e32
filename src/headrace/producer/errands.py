"""Reads and writes a rank's notes in the run directory, each on a thread of its own.

A shared file system may take any time over one line, and a call to it cannot be given up. So the rank waits
only briefly for its errands. A process that exits waits longer, since its threads would end with it.

clients/c/src/errands.c does the same.
"""

import atexit
import sys
import threading
import time
import weakref
from collections.abc import Callable

from headrace.core.handlers import raise_if_a_handlers, start_without_signals
from headrace.transport.machine import address_space_left

ERRAND_S, AT_EXIT_S = 0.04, 10.0
# glibc reserves 72 MB of address space for a thread. With less than this left, the simulation needs it more.
LEAST_ADDRESS_BYTES = 1 << 30

_threads: list["weakref.ref[threading.Thread]"] = []


def start_thread(start: Callable[[], object]) -> bool:
    """One that takes no signal. Returns whether it was started."""
    if sys.is_finalizing():  # it would never run
        return False
    if (left := address_space_left()) is not None and left < LEAST_ADDRESS_BYTES:
        return False
    try:
        start_without_signals(start)
    except RuntimeError as error:  # no thread can be started at exit, or beyond the system's limit
        raise_if_a_handlers(error)
        return False
    return True


def try_errand(work: Callable[[], object]) -> bool:
    """Returns whether it has found a thread."""
    thread = threading.Thread(target=work, name="headrace-note", daemon=True)
    if has_thread := start_thread(thread.start):
        _threads.append(weakref.ref(thread, _threads.remove))
    return has_thread


def start_errand(work: Callable[[], object]) -> None:
    if not try_errand(work):
        work()


def await_errands(most_s: float = ERRAND_S) -> None:
    give_up_at = time.monotonic() + most_s
    for reference in _threads.copy():
        if thread := reference():
            thread.join(max(0.0, give_up_at - time.monotonic()))


class KeptNote:
    """A note that is written over and over. Errands take turns, and each writes the latest text."""

    def __init__(self, write: Callable[[bytes], None]) -> None:
        self._write = write
        self._turn = threading.RLock()
        self._is_due = False  # an errand waits for its turn
        self.text = b""

    def set(self, text: bytes, is_last: bool = False) -> bool:
        """Returns whether it has begun an errand. Only the last is run here if there is no thread for it."""
        self.text = text
        if self._is_due:
            return False
        self._is_due = True
        if not try_errand(self._work):
            self._is_due = False
            if is_last:
                self._work()
        return True

    def _work(self) -> None:
        with self._turn:
            self._is_due = False
            self._write(self.text)


atexit.register(await_errands, AT_EXIT_S)
