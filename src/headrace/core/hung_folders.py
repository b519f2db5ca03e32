"""Finds out which of the keepers' directories answer, so that one hung disk stops nobody who can do without.

No call to a file system has a deadline. So each directory is first tried on a thread, which stays behind if
it hangs. That directory is then passed over at once, until its thread comes back.
"""

import math
import os
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from headrace.core.handlers import start_without_signals

HUNG_AFTER_S = 2.0  # once a majority have answered


@dataclass
class _Try:
    has_ended: bool = False
    hung_at: float = math.inf


class _Tries:
    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self.changed = threading.Condition()
        self._latest: dict[Path, _Try] = {}  # only while it is under way

    def begin(self, folder: Path) -> _Try:
        """Or join the one that is under way. Hold `changed`."""
        if folder not in self._latest:
            thread = threading.Thread(target=self._run, args=(folder,), name="headrace-disk", daemon=True)
            start_without_signals(thread.start)
            self._latest[folder] = _Try()
        return self._latest[folder]

    def _run(self, folder: Path) -> None:
        with suppress(OSError):  # an error is an answer too
            os.listdir(folder)
            with (folder / "head.json").open("rb") as file:
                file.read(1)
        with self.changed:
            self._latest.pop(folder, _Try()).has_ended = True
            self.changed.notify_all()


_tries = _Tries()
os.register_at_fork(after_in_child=_tries.reset)


def answering(folders: Sequence[Path]) -> list[int]:
    """Their places. It waits for a majority however long that takes, since all may be on one slow disk."""
    if len(folders) <= 2:
        return list(range(len(folders)))
    with _tries.changed:
        tries = list(map(_tries.begin, folders))
        _tries.changed.wait_for(lambda: 2 * sum(each.has_ended for each in tries) > len(tries))
        for each in tries:
            each.hung_at = min(each.hung_at, time.monotonic() + HUNG_AFTER_S)
        while left_s := [each.hung_at - time.monotonic() for each in tries if not each.has_ended]:
            if max(left_s) <= 0:
                break
            _tries.changed.wait(max(left_s))
        return [place for place, each in enumerate(tries) if each.has_ended]
