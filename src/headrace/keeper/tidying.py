"""Gives a keeper's memory back, without needlessly stopping the one in charge.

A term that has ended is one large cycle, and a keeper makes too few others to set off a collection. Nor
would malloc return what a term needed only once, such as the segments that it read to begin with. But a
collection walks every stager's and feeder's state while rounds wait, so one that stays in charge is spared.
"""

import ctypes
import gc
from collections.abc import Callable

from headrace.core.host import Host

EVERY_S = 30.0
MOST_NEW_OBJECTS = 5000  # since the last collection: closed links leave small cycles


class Tidying:
    def __init__(self, host: Host, term: Callable[[], int | None]) -> None:
        """`term` is the one for which this keeper is in charge, if any."""
        self._host, self._term = host, term
        self._last_term: int | None = None
        self._trim = getattr(ctypes.CDLL(None), "malloc_trim", None)  # glibc's
        host.after(EVERY_S, self._tidy)

    def _tidy(self) -> None:
        self._host.after(EVERY_S, self._tidy)
        before, self._last_term = self._last_term, self._term()
        if before is None or before != self._last_term or gc.get_count()[0] > MOST_NEW_OBJECTS:
            gc.collect()
        if self._trim:
            self._trim(0)
