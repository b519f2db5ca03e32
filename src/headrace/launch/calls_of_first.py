"""Gives an attached run the simulation's calls of `forget` that it has not heard itself.

A call reaches the runs that are reading its ring. One that was made before a run attached, or while it was
away, is only in the first run's records. So they are read before the run's first sample is served, and again
at growing intervals, since a call may have passed just as it attached.
"""

import logging
import threading
import time
from collections.abc import Callable

from headrace.client.client import REPLY_S
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings.run import Run
from headrace.core.stored.forget_notes import write_note
from headrace.core.stored.forgetting import Forgetting
from headrace.ledger.reading import read_log_state
from headrace.ledger.source import Source, await_keepers, pointers_on_disk
from headrace.protocol.log.forgetting import ForgettingBook
from headrace.transport.keepers import ask

FIRST_PAUSE_S, LONGEST_PAUSE_S = 1.0, 60.0
MOST_AT_ONCE = 256  # orders

log = logging.getLogger(__name__)


class CallsOfFirst:
    def __init__(self, run: Run, first: Run) -> None:
        self._run, self._first = run, first
        self._reader: threading.Thread | None = None
        self._pause_s, self._due_at = FIRST_PAUSE_S, 0.0

    def take_over(self, patience_s: float) -> None:
        """Before the run's keepers start, who then find the notes. A new run has nothing to forget."""
        self._begin(self._leave_notes).join(patience_s)

    def follow(self, run: Run) -> None:
        """At each tick, once it has asked for samples."""
        self._run, now = run, time.monotonic()
        if now >= self._due_at and not (self._reader and self._reader.is_alive()):
            self._due_at, self._pause_s = now + self._pause_s, min(2 * self._pause_s, LONGEST_PAUSE_S)
            self._begin(self._tell_leader)

    def _begin(self, work: Callable[[], None]) -> threading.Thread:
        def run() -> None:
            try:
                work()
            except (HeadraceError, OSError) as error:
                log.warning("Cannot yet learn which steps the simulation has forgotten. %s", error)

        self._reader = threading.Thread(target=run, name="headrace-calls", daemon=True)
        self._reader.start()
        return self._reader

    def _leave_notes(self) -> None:
        for order in self._unheard() if pointers_on_disk(self._run) else ():
            write_note(self._run.directory, order)

    def _tell_leader(self) -> None:
        orders = self._unheard()
        for at in range(0, len(orders), MOST_AT_ONCE):
            ask(self._run, Ask(forget=tuple(orders[at : at + MOST_AT_ONCE])), REPLY_S)

    def _unheard(self) -> list[Forgetting]:
        first = Run.open(self._first.directory)
        if first.config.run.id != self._first.config.run.id:
            return []
        if not (calls := [order for order in _book_of(first).orders if order.is_call]):
            return []
        return list(filter(_book_of(self._run).needs, calls))


def _book_of(run: Run) -> ForgettingBook:
    return Source(run, await_keepers(run)).follow(read_log_state).forgetting
