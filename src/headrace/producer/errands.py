"""Reads and writes a rank's notes in the run directory, each on a thread of its own.

A shared file system may take any time over one line, and a call to it cannot be given up. So the rank waits
only briefly for its errands. A process that exits waits longer, since its threads would end with it.

clients/c/src/errands.c does the same.
"""

import _thread
import atexit
import os
import sys
import threading
import time
from collections.abc import Callable
from functools import cache
from pathlib import Path

from headrace.core.handlers import raise_if_a_handlers, start_without_signals
from headrace.ring.unread import write_note
from headrace.ring.writer import RingWriter
from headrace.transport.machine import address_space_left

ERRAND_S, AT_EXIT_S, NAP_S = 0.04, 10.0, 1e-4
# glibc reserves 72 MB of address space for a thread. With less than this left, the simulation needs it more.
LEAST_ADDRESS_BYTES = 1 << 30

# A token for each errand, with whether it is long. No lock guards this, as a handler may close a rank.
_unfinished: dict[object, bool] = {}


def _start_thread(start: Callable[[], object]) -> bool:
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


def try_errand(work: Callable[[], object], is_long: bool = False) -> bool:
    """Returns whether it has found a thread. Only the process's exit waits for a long one."""
    token, has_thread = object(), False

    def run() -> None:
        try:
            work()
        finally:
            _unfinished.pop(token, None)

    try:
        _unfinished[token] = is_long
        # `Thread.start` would wait until it has a core.
        has_thread = _start_thread(lambda: _thread.start_new_thread(run, ()))
        return has_thread
    finally:
        if not has_thread:
            _unfinished.pop(token, None)


def start_errand(work: Callable[[], object]) -> None:
    if not try_errand(work):
        work()


def await_errands(most_s: float = ERRAND_S) -> None:
    give_up_at = time.monotonic() + most_s
    while not all(_unfinished.copy().values()) and time.monotonic() < give_up_at:
        time.sleep(NAP_S)


def _await_at_exit() -> None:
    give_up_at = time.monotonic() + AT_EXIT_S
    while _unfinished and time.monotonic() < give_up_at:
        time.sleep(ERRAND_S)
    _unfinished.clear()  # an exit may come here twice


@cache
def hold_exit_of(pid: int) -> None:
    """Call it with this process's id. A child that `multiprocessing` forked runs no `atexit` handler."""
    if util := sys.modules.get("multiprocessing.util"):
        util.Finalize(None, _await_at_exit, exitpriority=-1)


class UnreadNote:
    """A rank's note of ring/unread.py. Errands take turns, and each writes the latest text."""

    def __init__(self, path: Path, writer: RingWriter) -> None:
        self._path, self._writer = path, writer
        self._feeder = 0  # that the ring had just before the rank found it unread
        self._turn = threading.RLock()
        self._is_due = False  # an errand waits for its turn
        self.text = b""

    def set(self, text: bytes, feeder: int, is_last: bool = False) -> bool:
        """Returns whether it has begun an errand. Only the last is run here if there is no thread for it."""
        self._feeder = feeder
        self.text = text
        if self._is_due and not is_last:
            return False
        has_thread = False
        try:
            self._is_due = True
            has_thread = try_errand(self._work)
        finally:
            if not has_thread:
                self._is_due = False
        if is_last and not has_thread:
            self._work()
        return has_thread

    def _work(self) -> None:
        with self._turn:
            self._is_due = False
            write_note(self._path, self.text)
            if self._writer.feeder != self._feeder:  # a new one has it, and may have looked too early
                write_note(self._path, b"")


atexit.register(_await_at_exit)
os.register_at_fork(after_in_child=_unfinished.clear)
