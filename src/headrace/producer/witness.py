"""Tells a freeze from a sleep, which the kernel counts alike: a sleep stops one thread, and a freeze all.

While a call does something that could sleep, a second thread takes short naps, and it ends with the first
nap after that. The process was frozen for as long as neither was seen to run. The call never waits for it.

clients/c/src/witness.c does the same.
"""

import _thread
import sys
import threading
import time

from headrace.producer.errands import start_thread

NAP_S = 0.01
GRACE_S = 0.05  # longer than the naps that a call takes unasked, as for a lock in the kernel


class Witness:
    def __init__(self) -> None:
        self._lock = threading.RLock()  # a signal's handler may close the rank
        self._is_wanted = self._runs = False
        self._seen_at = self._frozen_s = 0.0

    def begin(self) -> None:
        if sys.is_finalizing():  # the thread is gone, and may have held the lock
            self._lock, self._runs = threading.RLock(), False
        with self._lock:
            self._is_wanted, self._seen_at, self._frozen_s = True, time.monotonic(), 0.0
            if not self._runs:  # `Thread.start` would wait until it has a core
                self._runs = start_thread(lambda: _thread.start_new_thread(self._watch, ()))

    def end(self) -> None:
        self._is_wanted = False

    def take_frozen_s(self) -> float:
        """Since `begin` or the last call, less GRACE_S of each freeze. With no thread, none is known."""
        with self._lock:
            self._note_running()
            frozen_s, self._frozen_s = self._frozen_s, 0.0
            return frozen_s if self._runs else 0.0

    def _watch(self) -> None:
        while True:
            time.sleep(NAP_S)
            with self._lock:
                self._note_running()
                if not self._is_wanted:
                    self._runs = False
                    return

    def _note_running(self) -> None:
        before, self._seen_at = self._seen_at, time.monotonic()
        self._frozen_s += max(0.0, self._seen_at - before - GRACE_S)
