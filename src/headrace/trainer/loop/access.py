"""Who may use a trainer just now: one process, one thread at a time, and nobody once it is closed.

Only `close` may come from another thread or a signal handler, at any moment: see leaving.py and signals.py.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from headrace.core.errors import HeadraceError
from headrace.trainer.loop import signals

OTHER_PROCESS = (
    "A Trainer works only in the process that made it. Take batches in that process: give a DataLoader "
    "num_workers=0, since the next batch is already fetched in the background."
)


class Access:
    def __init__(self) -> None:
        self._pid = os.getpid()
        self.lock = threading.RLock()  # held throughout each call
        self.calls = signals.Calls()
        self.loop_thread: threading.Thread | None = None  # the one whose own code may be using the model
        self.is_closed = False  # `close` has been called, and may have left the rest to a call under way
        self.has_left = False

    @property
    def is_own_process(self) -> bool:
        return os.getpid() == self._pid

    def check_process(self) -> None:
        """A forked child shares the link to the stager, and would garble it for its parent too."""
        if not self.is_own_process:
            raise HeadraceError(OTHER_PROCESS)

    def check_open(self) -> None:
        self.check_process()
        if self.is_closed:
            raise HeadraceError("This trainer has been closed: make a new one to train again.")

    def ask_to_close(self, is_exiting: bool) -> bool:
        """Returns whether it is closed now. A team may have to leave that to its next call."""
        self.is_closed = True
        return True

    def is_closed_by_failure(self) -> bool:
        """Whether a teammate's failure has closed it, and no wish of its own."""
        return False

    def is_model_in_use(self) -> bool:
        """Whether another thread than the caller's may be computing on it."""
        loop = self.loop_thread
        return loop is not None and loop is not threading.current_thread() and loop.is_alive()

    @contextmanager
    def giving_way(self) -> Iterator[None]:
        """Nothing is half done here, so signal handlers and the user's code may run, and may call `close`."""
        with self.calls.giving_way(), signals.let_through():
            yield

    def give_way(self) -> None:
        """Runs the signal handlers that have been held."""
        with self.giving_way():
            pass
