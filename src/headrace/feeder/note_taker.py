"""Keeps a node's notes (endings.py, unread.py and lost_calls.py in ring/) for its feeder, on its own thread.

The run directory may be on a shared file system that is slow or hung. If the feeder waited for that, it would
send no samples meanwhile. It would not answer a closing rank either, which would then wait for it too.
"""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial

from headrace.core.settings.run import Run
from headrace.core.stored.forgetting import Recanted
from headrace.ring.endings import (
    LastWords,
    forget_endings,
    forget_spares,
    leave_ending,
    leave_spare,
    spares_of_node,
)
from headrace.ring.lost_calls import forget_calls
from headrace.ring.unread import forget_rings

PATIENCE_S = 0.02  # half of what a closing rank has for its feeder
MOST_RINGS = 1 << 16
MOST_CALLS = 1 << 16  # more than a node's notes hold


class NoteTaker:
    def __init__(self, run: Run, node: str | None) -> None:
        self._run, self._node = run, node
        self._changed = threading.Condition()
        self._endings: list[LastWords] = []  # neither written yet, nor filed
        self._forgets_endings = self._forgets_rings = False
        self._rings: deque[str] = deque(maxlen=MOST_RINGS)  # the names of those whose notes are out of date
        self._calls: deque[Recanted] = deque(maxlen=MOST_CALLS)  # that are filed
        # Ranks note calls as they come and go. At other times a call is not worth a look at the disk.
        self._may_have_calls, self._forgets_calls = True, False
        self._is_working = False
        self.inherited = spares_of_node(run, node)  # which stay until they are filed
        self._in_call_since: float | None = None

    def leave_ending(self, words: LastWords) -> None:
        """Returns once it is written, unless the file system turns out to be slow."""
        with self._changed:
            self._endings.append(words)
            self._wake()
            while self._is_working:
                since = self._in_call_since
                left_s = PATIENCE_S if since is None else since + PATIENCE_S - time.monotonic()
                if left_s <= 0:
                    return leave_spare(self._run, self._node, words)
                self._changed.wait(left_s)

    def forget_endings(self) -> None:
        with self._changed:
            self._endings, self._forgets_endings = [], True
            self.inherited = []
            forget_spares(self._run, self._node)
            self._wake()

    def forget_rings(self, names: Iterable[str]) -> None:
        """Earlier ones are looked for again, as a slow file system may have brought their notes since."""
        with self._changed:
            self._rings += names
            self._forgets_rings = self._may_have_calls = True
            self._forgets_calls |= bool(self._calls)
            self._wake()

    def forget_calls(self, filed: Iterable[Recanted]) -> None:
        with self._changed:
            self._calls += filed
            self._forgets_calls = True
            if self._may_have_calls:
                self._wake()

    def finish(self) -> None:
        """So that nothing is lost, and a successor's notes are not removed."""
        with self._changed:
            self._changed.wait_for(lambda: not self._is_working)

    def _wake(self) -> None:
        if not self._is_working:
            threading.Thread(target=self._work, name="headrace-notes", daemon=True).start()
            self._is_working = True

    def _work(self) -> None:
        while True:
            with self._changed:
                job = self._next_job()
                self._is_working, self._in_call_since = bool(job), time.monotonic() if job else None
                if not (job or self.inherited):
                    forget_spares(self._run, self._node)
                self._changed.notify_all()
            if job is None:
                return
            job()

    def _next_job(self) -> Callable[[], None] | None:
        if self._forgets_endings:  # first, since the endings that wait came after it
            self._forgets_endings = False
            return partial(forget_endings, self._run, self._node)
        if self._endings:
            return partial(leave_ending, self._run, self._node, self._endings.pop(0))
        if self._forgets_rings:
            self._forgets_rings = False
            return partial(forget_rings, self._run, self._node, set(self._rings))
        if self._forgets_calls and self._may_have_calls:
            self._forgets_calls = self._may_have_calls = False
            return partial(self._remove_calls, [*self._calls])
        return None

    def _remove_calls(self, filed: list[Recanted]) -> None:
        if not forget_calls(self._run, self._node, set(filed)):
            with self._changed:
                self._may_have_calls = True
