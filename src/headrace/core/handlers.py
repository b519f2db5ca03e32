"""Tells an exception that a signal's handler raised from one of the call that it interrupted.

A simulation may guard its steps with an alarm whose handler raises `TimeoutError`, which is an `OSError`. To
take that for a failed system call would swallow it, and act on a failure that never was. So in a simulation's
process, whatever catches a built-in exception first lets a handler's pass.
"""

import inspect
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise


def raise_if_a_handlers(error: BaseException) -> None:
    """A handler is known by its argument, the frame that it interrupts. System errors have numbers."""
    if isinstance(error, TimeoutError) and error.errno is None:
        raise error
    for (interrupted, _), (frame, _) in pairwise(traceback.walk_tb(error.__traceback__)):
        names, starred, _, values = inspect.getargvalues(frame)
        rest = values.get(starred or "")
        if any(
            one is interrupted for one in (*map(values.get, names), *(rest if type(rest) is tuple else ()))
        ):
            raise error


@contextmanager
def tolerating(*errors: type[Exception]) -> Iterator[None]:
    """As `contextlib.suppress`, but not for what a handler raised."""
    try:
        yield
    except errors as error:
        raise_if_a_handlers(error)
