"""Times calls as the first promise does: less the time frozen, or waiting for a core as the kernel counts it.

A freeze shows as a gap in a ticking thread. A call that keeps the interpreter busy makes such a gap too, so
the processor time that the call used is never excused.
"""

import contextlib
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from observer.orders import Orders
from observer.records import Blocked

FROZEN_AFTER_S = 0.15


def _waited_for_core_s() -> float:
    return int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9


class Stopwatch:
    def __init__(self, orders: Orders) -> None:
        self._orders = orders
        self._raw_s = self._excused_s = 0.0
        self._ticked = (time.monotonic(), 0.0)  # when, and the gaps until then
        threading.Thread(target=self._tick, daemon=True).start()

    def _tick(self) -> None:
        while True:
            time.sleep(0.02)
            self._ticked = self._gaps()

    def _gaps(self) -> tuple[float, float]:
        last, total_s = self._ticked
        now = time.monotonic()
        return now, total_s + (now - last if now - last > FROZEN_AFTER_S else 0.0)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        held, waited, worked, gaps = (
            self._orders.held_s,
            _waited_for_core_s(),
            time.thread_time(),
            self._gaps(),
        )
        start = time.monotonic()
        try:
            yield
        finally:
            raw_s = time.monotonic() - start
            frozen_s = self._gaps()[1] - gaps[1] - (time.thread_time() - worked)
            waited_s, held_s = _waited_for_core_s() - waited, self._orders.held_s - held
            self._raw_s += raw_s
            self._excused_s += min(raw_s, max(frozen_s, waited_s + held_s))

    def lap(self, what: str) -> Blocked:
        blocked = Blocked(what, self._raw_s * 1e3, self._excused_s * 1e3)
        self._raw_s = self._excused_s = 0.0
        return blocked
