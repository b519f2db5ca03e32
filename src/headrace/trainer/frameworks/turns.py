"""How a framework's trainers wait for each other outside training: by locks in the run's directory.

They take turns at files that all of them write, and at the end they wait for what only the main one writes.
No other user can open that directory, and so none can hold a lock.
"""

import fcntl
import json
import logging
import math
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run

log = logging.getLogger(__name__)

PATIENCE_S, RETRY_S = 300.0, 0.05  # the other may be frozen for good
MOST_PATHS = 256
_turns: set[tuple[int, str]] = set()  # that this process has, each with its thread


@contextmanager
def taking_turns(run: str | os.PathLike[str] | None, at: str, writes: bool = True) -> Iterator[None]:
    if (turn := (threading.get_ident(), at)) in _turns:  # `flock` would wait for this very thread
        yield
        return
    with ExitStack() as stack:
        _turns.add(turn)
        stack.callback(_turns.remove, turn)
        with suppress(OSError, HeadraceError):  # a file system with no locks, or a script with no run
            lock = stack.enter_context(_lock_file(Run.open(run), at).open("a+b"))
            if not _takes(lock, writes):
                log.info("Waiting up to %g s for another trainer to finish %s.", PATIENCE_S, at)
                _wait(lambda: _takes(lock, writes), PATIENCE_S)
        yield


class BarrierCount:
    """Shows that this trainer is at work, by its lock, and how many barriers it has passed, by the size."""

    def __init__(self, run: Run, trainer_id: int) -> None:
        self._run, self._id, self._passed = run, trainer_id, 0
        self._lock = os.open(_lock_file(run, str(trainer_id)), os.O_RDWR | os.O_CREAT, 0o600)
        with suppress(OSError):
            fcntl.flock(self._lock, fcntl.LOCK_EX)
        self.close = weakref.finalize(self, _release, self._lock, _lock_file(run, str(trainer_id)))

    def barrier(self, main_id: int, gives_up: Callable[[], bool] = bool) -> None:
        """Returns once the main trainer has come as far, or has ended."""
        self.arrive()
        path, patience_s = _lock_file(self._run, str(main_id)), self._run.config.training.leave_timeout_s
        if main_id != self._id and self._is_behind(path):
            log.info("Waiting up to %g s for the main trainer.", patience_s)
            if not _wait(lambda: not self._is_behind(path) or gives_up(), patience_s):
                raise HeadraceError(
                    f"The main trainer has not come to this barrier in {patience_s:g} s, so its files may be "
                    "old: have every trainer stop by the same rule, such as a version, and wait only after "
                    "its loop; or raise training.leave_timeout_s."
                )

    def arrive(self) -> None:
        """Passes a barrier without waiting."""
        self._passed += 1
        os.ftruncate(self._lock, self._passed)

    def note_file(self, place: object, main_id: int) -> bool:
        """Records that the script saves there outside its loop. True if that file is the main trainer's.

        It is once that one, still at work, has done the same. Until then nothing shows that it ever will.
        """
        if not isinstance(place, str | os.PathLike):
            return False
        entry = b"\0%b\0" % os.fsencode(os.path.realpath(place))
        with suppress(OSError):
            with _lock_file(self._run, str(self._id)).with_suffix(".files").open("ab") as own:
                own.write(entry)
            main = _lock_file(self._run, str(main_id))
            if main_id != self._id and _barriers_of(main) < math.inf and os.path.exists(place):
                return entry in main.with_suffix(".files").read_bytes()
        return False

    def _is_behind(self, path: Path) -> bool:
        return _barriers_of(path) < self._passed


class SavedVersions:
    """The version that was last saved to each path, so that a trainer that lags writes over no later one."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._found = {at: self._read(at) for at in ("saving", "writing")}  # which a crash may have undone

    def has_later(self, at: str, place: object, version: int) -> bool:
        """It goes by the very file too, since one path may lead to a disk of each node's own."""
        with suppress(OSError, TypeError, KeyError):
            path, stamp = _path_and_stamp(place)
            last = self._read(at)[path]
            if last[0] > version and last[1:] == stamp and last != self._found[at].get(path):
                log.info("Version %d is not saved to %s, which has version %d.", version, path, last[0])
                return True
        return False

    def note(self, at: str, place: object, version: int) -> None:
        """After the save, and still in that turn."""
        with suppress(OSError, TypeError):
            path, stamp = _path_and_stamp(place)
            others = [each for each in self._read(at).items() if each[0] != path]
            self._file(at).write_text(json.dumps([*others, (path, [version, *stamp])][-MOST_PATHS:]))

    def _read(self, at: str) -> dict[str, list[int]]:
        with suppress(OSError, ValueError):
            return dict(json.loads(self._file(at).read_text()))
        return {}

    def _file(self, at: str) -> Path:
        return _lock_file(self._run, at).with_suffix(".versions")


def _path_and_stamp(place: Any) -> tuple[str, list[int]]:
    """Raises TypeError for what is no path, such as an open file."""
    status = os.stat(path := os.fsdecode(os.path.realpath(place)))
    return path, [status.st_ino, status.st_mtime_ns]


def _barriers_of(path: Path) -> float:
    """A trainer that has ended has passed them all."""
    with suppress(OSError), path.open("rb") as lock:
        if not _takes(lock, writes=False):
            return os.fstat(lock.fileno()).st_size
    return math.inf


def _lock_file(run: Run, name: str) -> Path:
    (folder := run.directory / "turns").mkdir(0o700, exist_ok=True)
    return folder / f"{name}.lock"


def _release(lock: int, path: Path) -> None:
    path.unlink(missing_ok=True)
    path.with_suffix(".files").unlink(missing_ok=True)
    os.close(lock)


def _wait(is_done: Callable[[], bool], patience_s: float) -> bool:
    give_up_at = time.monotonic() + patience_s
    while not (done := is_done()) and time.monotonic() < give_up_at:
        time.sleep(RETRY_S)
    return done


def _takes(lock: BinaryIO, writes: bool) -> bool:
    try:
        fcntl.flock(lock, (fcntl.LOCK_EX if writes else fcntl.LOCK_SH) | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
