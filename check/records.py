"""What each process of the check writes down: a file for each life, and a line of JSON for each event.

A process can die between any two lines. So what it is about to do is written before the call, and the result
after it. An event has its name under "e", and its time under "t".
"""

import json
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Mix = dict[str, Any]  # a run's shape: see mix.py


def now() -> float:
    """One clock for every node: a fault moves only the wall clocks, and uptimes differ."""
    return time.clock_gettime(time.CLOCK_TAI)


def until(condition: Callable[[], object], seconds: float, every_s: float = 0.01) -> bool:
    end = now() + seconds
    while not (met := condition()) and now() < end:
        time.sleep(every_s)
    return bool(met)


class Recorder:
    """Each line is one write, so that it outlives SIGKILL."""

    def __init__(self, path: Path | str) -> None:
        self._fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)

    def __call__(self, event: str, **fields: object) -> None:
        os.write(self._fd, (json.dumps({"e": event, "t": now(), **fields}) + "\n").encode())


def read(path: Path) -> list[Event]:
    """A last line that is torn is left out."""
    return [json.loads(line) for line in path.read_bytes().split(b"\n")[:-1]]
