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


def start_errand(work: Callable[[], object]) -> None:
    thread = threading.Thread(target=work, name="headrace-note", daemon=True)
    if start_thread(thread.start):
        _threads.append(weakref.ref(thread, _threads.remove))
    else:
        work()


def await_errands(most_s: float = ERRAND_S) -> None:
    give_up_at = time.monotonic() + most_s
    for reference in _threads.copy():
        if thread := reference():
            thread.join(max(0.0, give_up_at - time.monotonic()))


atexit.register(await_errands, AT_EXIT_S)
