"""Leaves a simulation's signals, and what their handlers raise, to the simulation.

A simulation may guard its steps with an alarm whose handler raises `TimeoutError`, which is an `OSError`. To
take that for a failed system call would swallow it, and act on a failure that never was. So in a simulation's
process, whatever catches a built-in exception first lets a handler's pass.
"""

import _signal
import inspect
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import pairwise

ALL_SIGNALS = _signal.valid_signals()


def raise_if_a_handlers(error: BaseException) -> None:
    """A handler is known by being installed, or by its argument: the frame that it interrupts."""
    for (interrupted, _), (frame, _) in pairwise(traceback.walk_tb(error.__traceback__)):
        installed = (getattr(_signal.getsignal(number), "__code__", None) for number in ALL_SIGNALS)
        names, starred, _, values = inspect.getargvalues(frame)
        rest = values.get(starred or "")
        arguments = (*map(values.get, names), *(rest if type(rest) is tuple else ()))
        if any(code is frame.f_code for code in installed) or any(one is interrupted for one in arguments):
            raise error


@contextmanager
def tolerating(*errors: type[Exception]) -> Iterator[None]:
    """As `contextlib.suppress`, but not for what a handler raised."""
    try:
        yield
    except errors as error:
        raise_if_a_handlers(error)


def start_without_signals(start: Callable[[], object]) -> None:
    """For a thread that must take no signal, since the simulation may block that later."""
    # Not through `signal`, in whose wrapper a handler could raise before the mask is set back.
    before = _signal.pthread_sigmask(_signal.SIG_BLOCK, ())
    try:
        _signal.pthread_sigmask(_signal.SIG_BLOCK, ALL_SIGNALS)
        start()
    finally:
        _signal.pthread_sigmask(_signal.SIG_SETMASK, before)
