"""Times what a script adds to the end of each round, so that `status` can name the costliest part."""

import inspect
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from statistics import median
from typing import Any

from headrace.core.monitoring.measures import CostlyLine

GRADIENTS = 5  # over which a median is taken, so that neither a first step nor a pause counts
LEAST_S = 0.005
LONGEST_TEXT = 400


class CostlyLines:
    def __init__(self) -> None:
        self._spent_s: dict[str, float] = {}  # since the last gradient
        self._before = deque([self._spent_s] * GRADIENTS, GRADIENTS)

    @contextmanager
    def timing(self, what: str) -> Iterator[None]:
        """`what` is in words for the user. Nothing is timed if it is empty."""
        began = time.monotonic()
        yield
        if what:
            self._spent_s = self._spent_s | {what: self._spent_s.get(what, 0) + time.monotonic() - began}

    def worst(self) -> CostlyLine | None:
        """Call it once for each gradient."""
        self._before.append(self._spent_s)
        self._spent_s, lately = {}, self._before
        usual = [(median(each.get(what, 0.0) for each in lately), what) for what in set[str]().union(*lately)]
        seconds, what = max(usual, default=(0.0, ""))
        text = what[:LONGEST_TEXT].encode(errors="replace").decode()  # a file's name need not be Unicode
        return CostlyLine(text, seconds) if seconds >= LEAST_S else None


def line_of(function: Any) -> str:
    """Its name, and where it is defined."""
    while isinstance(function, partial):
        function = function.func
    code = getattr(function if inspect.isroutine(function) else type(function).__call__, "__code__", None)
    name = getattr(function, "__name__", type(function).__name__)
    return f"{name} ({Path(code.co_filename).name}:{code.co_firstlineno})" if code else name
