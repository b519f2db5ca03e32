"""The threads that reading a ledger uses. It is a file of its own, as three of the readers need it."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from threading import main_thread
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class ReadingThreads(ThreadPoolExecutor):
    """A trainer reads the ledger as it exits. By then a pool takes no work, so the caller does it."""

    def submit(self, work: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        if main_thread().is_alive():
            return super().submit(work, *args, **kwargs)
        done: Future[T] = Future()
        done.set_result(work(*args, **kwargs))
        return done
