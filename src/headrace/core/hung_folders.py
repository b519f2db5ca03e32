"""Finds out which of the keepers' directories answer, so that one hung disk stops nobody who can do without.

No call to a file system has a deadline, and a process with a thread in such a call may be unable to exit. So
a directory on a disk of its own is first tried by a child process, which stays behind if it hangs. That
directory is then passed over at once, until the child comes back.
"""

import math
import os
import subprocess
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from subprocess import DEVNULL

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
            command = "/bin/sh", "-c", 'read -r line < "$0"', folder / "head.json"
            subprocess.run(command, stdin=DEVNULL, stdout=DEVNULL, stderr=DEVNULL, check=False)
        with self.changed:
            self._latest.pop(folder, _Try()).has_ended = True
            self.changed.notify_all()


_tries = _Tries()
os.register_at_fork(after_in_child=_tries.reset)


def _on_other_disks(folders: Sequence[Path]) -> list[Path]:
    """Those that may be, as mounts or links. Even `lstat` would wait for a mount that hangs."""
    mounts = b""
    with suppress(OSError):
        mounts = Path("/proc/self/mountinfo").read_bytes()
    return [each for each in folders if b"/%s " % os.fsencode(each.name) in mounts or os.path.islink(each)]


def answering(folders: Sequence[Path]) -> list[int]:
    """Their places. It waits for a majority however long that takes, since all may be on one slow disk."""
    if len(folders) <= 2:
        return list(range(len(folders)))
    apart = _on_other_disks(folders)
    with _tries.changed:
        tries = [_tries.begin(folder) if folder in apart else _Try(has_ended=True) for folder in folders]
        _tries.changed.wait_for(lambda: 2 * sum(each.has_ended for each in tries) > len(tries))
        for each in tries:
            each.hung_at = min(each.hung_at, time.monotonic() + HUNG_AFTER_S)
        while left_s := [each.hung_at - time.monotonic() for each in tries if not each.has_ended]:
            if max(left_s) <= 0:
                break
            _tries.changed.wait(max(left_s))
        return [place for place, each in enumerate(tries) if each.has_ended]
