"""Keeps Python's signal handlers from running in the middle of a trainer's work.

A handler runs between any two bytecodes of the main thread. One that exits there can leave the last replica
half updated, which loses all training since the last commit, and one that calls `close` would find a frame
half sent or a gradient half written. So handlers are held while the trainer works, and run whenever it waits
or calls the user's code. A second Ctrl-C is never held, in case the work itself has hung.
"""

import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from importlib import import_module
from types import FrameType
from typing import Any

from headrace.core.errors import HeadraceError

# Those with which people, schedulers and timers end a job, and a DataLoader ends it if a worker has died.
ENDING = [
    signal.Signals[f"SIG{name}"]
    for name in ("HUP", "INT", "QUIT", "TERM", "USR1", "USR2", "ALRM", "XCPU", "CHLD")
]
# `signal` tries to make an enum of each handler, which took a sixth of the time of a backward pass's hooks.
_plain = import_module("_signal")
AGAIN_S = 0.05


@dataclass(eq=False)
class _Call:
    at_work: bool = True


class Calls:
    """A trainer's calls that are under way, one inside another.

    A handler that raises can strike just inside a `with` statement, whose generator is then ended late, as it
    is collected. So each of these changes only its own call, which by then is nobody's concern.
    """

    def __init__(self) -> None:
        self._stack: list[_Call] = []

    @property
    def at_work(self) -> bool:
        """Whether the innermost is at a point where `close` must not cut in."""
        return bool(self._stack) and self._stack[-1].at_work

    @contextmanager
    def working(self) -> Iterator[None]:
        call = _Call()
        try:
            self._stack.append(call)
            yield
        finally:
            if call in self._stack:
                del self._stack[self._stack.index(call) :]

    @contextmanager
    def giving_way(self) -> Iterator[None]:
        call = self._stack[-1] if self._stack else _Call()
        was_at_work = call.at_work
        try:
            call.at_work = False
            yield
        finally:
            call.at_work = was_at_work

    def forget(self) -> None:
        self._stack = []


class SignalHold:
    def __init__(self) -> None:
        self.handlers: dict[int, Callable[..., Any]] = {
            number: handler for number in ENDING if callable(handler := _plain.getsignal(number))
        }
        self.is_on, self._pid = False, os.getpid()
        self.is_over = False  # it has been ended before its block has
        self._pending: dict[int, FrameType | None] = {}

    def intercept(self, number: int, frame: FrameType | None) -> None:
        is_on = self.is_on and os.getpid() == self._pid  # nothing would ever lift it in a forked child
        if is_on and not (number == signal.SIGINT and number in self._pending):
            self._pending[number] = frame
        else:
            self._pending.pop(number, None)
            self.handlers[number](number, frame)

    def lift(self) -> None:
        self.is_on = False
        if self._pending:
            number = next(iter(self._pending))
            try:
                self.handlers[number](number, self._pending.pop(number, None))
            finally:
                self.lift()

    def end(self) -> None:
        if threading.current_thread() is threading.main_thread():
            self.is_over = True
            self.lift()

    def send_again(self) -> None:
        """For a generator that is being collected, where Python would ignore what a handler raises."""
        while self._pending:
            timer = threading.Timer(AGAIN_S, os.kill, (self._pid, self._pending.popitem()[0]))
            timer.daemon = True
            timer.start()


class _Holds(threading.local):
    innermost: SignalHold | None = None  # only ever set on the main thread


_holds = _Holds()
hidden_errors: set[str] = set()  # the texts of those whose place a held handler's exception took


@contextmanager
def held() -> Iterator[SignalHold | None]:
    """Gives the hold, unless there is no need of a new one."""
    outer = _holds.innermost
    if (outer and outer.is_on) or threading.current_thread() is not threading.main_thread():
        yield None
        return
    hold, failure = SignalHold(), ""
    try:
        _holds.innermost, hold.is_on = hold, True
        for number in hold.handlers:
            _plain.signal(number, hold.intercept)
        yield hold
    except GeneratorExit:
        hold.send_again()
        raise
    except HeadraceError as error:
        hidden_errors.add(failure := str(error))
        raise
    finally:
        try:
            _holds.innermost = outer
            for number, handler in hold.handlers.items():
                if _plain.getsignal(number) == hold.intercept:  # or the user's code has set another
                    _plain.signal(number, handler)
        finally:
            hold.lift()
            hidden_errors.discard(failure)


@contextmanager
def let_through() -> Iterator[None]:
    """Inside `held`: run the handlers that are waiting, and any others as their signals come."""
    hold = _holds.innermost
    if hold is None or not hold.is_on:
        yield
        return
    try:
        hold.lift()
        yield
    finally:
        hold.is_on = not hold.is_over


@contextmanager
def heedless_of_workers() -> Iterator[None]:
    """For a process that is exiting. What ended it may end its workers too, and PyTorch raises for each."""
    handler = _plain.getsignal(signal.SIGCHLD)
    if not callable(handler) or threading.current_thread() is not threading.main_thread():
        yield
        return
    try:
        _plain.signal(signal.SIGCHLD, lambda *_: None)
        yield
    finally:
        _plain.signal(signal.SIGCHLD, handler)


def waiting() -> list[int]:
    """The signals whose handlers are being held."""
    return [*hold._pending] if (hold := _holds.innermost) else []
