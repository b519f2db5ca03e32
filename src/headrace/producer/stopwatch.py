"""Times a rank's calls, and says how much of that the thread only waited for a core, which P1 excuses.

The kernel's count of those waits takes three system calls, so it is read about once a millisecond.
Whatever is in doubt is not excused: a brief call, the time since the last reading, a kernel with no count.
"""

import ctypes
import math
import os
import threading
from collections.abc import Callable

BRIEF_S = 1e-3

# Its calls keep the interpreter lock. After each of `os`'s, a busy thread could hold up the put for 5 ms.
_libc = ctypes.PyDLL(None)


def core_waits_s() -> float:
    """Of this thread, since it began. NaN if the kernel does not say."""
    text = ctypes.create_string_buffer(128)
    if (fd := _libc.open(b"/proc/thread-self/schedstat", os.O_RDONLY | os.O_CLOEXEC)) >= 0:
        _libc.read(fd, text, ctypes.c_size_t(len(text)))
        _libc.close(fd)
    words = text.value.split()
    return int(words[1]) / 1e9 if len(words) > 1 else math.nan


class Stopwatch:
    def __init__(self, now: Callable[[], float], waits_s: Callable[[], float] | None = None) -> None:
        """With no `waits_s`, nothing is excused."""
        self.now, self._waits_s = now, waits_s
        self.since = self._read_at = -math.inf
        self._waited_s, self._thread = math.nan, 0

    def start(self) -> float:
        self.since = self.now()
        if self.since - self._read_at > BRIEF_S or self._thread != threading.get_ident():
            self._read(self.since)
        return self.since

    def lap(self) -> tuple[float, float]:
        """The seconds since the start or the last lap, and how many of them are excused."""
        now, excused_s = self.now(), 0.0
        if self._waits_s and now - self.since > BRIEF_S:
            before_s = self._waited_s + (self.since - self._read_at)
            self._read(now)
            if self._waited_s > before_s:  # not if either is NaN
                excused_s = self._waited_s - before_s
            now = self.now()  # after the count, so that no later wait is excused
        elapsed_s, self.since = now - self.since, now
        return elapsed_s, min(excused_s, elapsed_s)

    def _read(self, now: float) -> None:
        if self._waits_s:
            self._read_at, self._waited_s, self._thread = now, self._waits_s(), threading.get_ident()
