"""What Lightning's `ModelCheckpoint`s know of their files, shared by all of a run's trainers.

Under DDP every rank has the same list of best files, because all validate at the same steps. Here each
validates when it gets there, and only the main trainer writes files. So that one leaves its lists in the
run's directory, and the others take them in place of their own: whenever they would have saved, when they
become the main one, and when the fit ends. Each holds a lock of its own during the fit, so that the others
can wait for the last main trainer's last checkpoint, or for its death.
"""

import contextlib
import copy
import fcntl
import logging
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
from lightning.pytorch.callbacks import ModelCheckpoint

from headrace.core.run import Run

log = logging.getLogger(__name__)

RETRY_S = 0.05


class CheckpointLists:
    def __init__(self, run: Run, callbacks: list[Any], trainer_id: int) -> None:
        self._folder, self._id = run.directory / "lightning", trainer_id
        self._path = self._folder / "best-checkpoints"
        self._owner = run.fingerprint.hex()
        self._patience_s = run.config.training.leave_timeout_s
        self._callbacks = {
            f"{each.state_key} {each.filename}": each
            for each in callbacks
            if isinstance(each, ModelCheckpoint)
        }
        self._at_first = self.states()
        self._known: tuple[int, int] | None = None  # the stamp of the file that the callbacks agree with
        self._lock: int | None = None
        if self._callbacks:
            self._folder.mkdir(exist_ok=True)
            self._lock = os.open(self._lock_of(trainer_id), os.O_RDWR | os.O_CREAT, 0o600)
            with contextlib.suppress(OSError):  # some parallel file systems have no locks
                fcntl.flock(self._lock, fcntl.LOCK_EX)

    @property
    def best_files(self) -> list[str]:
        return [callback.best_model_path for callback in self._callbacks.values()]

    def is_listed(self, path: object) -> bool:
        states = self._read()[1].values()
        return any(str(path) in (each["best_model_path"], *each["best_k_models"]) for each in states)

    def publish(self, version: int) -> None:
        """A trainer that was paused may still take itself for the main one, and must not undo later lists."""
        written_at, states = self._read()
        if version < written_at:
            self.adopt()
        elif self._callbacks:
            lists = version, states | self.states(), self._owner
            torch.save(lists, draft := self._folder / f"{self._id}.draft")
            os.replace(draft, self._path)
            self._known = self._stamp()

    def refresh(self) -> None:
        """For the main trainer, whose predecessor may have saved after handing over."""
        if self._callbacks and self._stamp() != self._known:
            self.adopt()

    def adopt(self) -> None:
        self._known = self._stamp()
        self.take(copy.deepcopy(self._at_first) | self._read()[1])

    def take(self, states: dict[str, Any]) -> None:
        for key, callback in self._callbacks.items():
            ModelCheckpoint.load_state_dict(callback, copy.deepcopy(self._at_first[key]))
            ModelCheckpoint.load_state_dict(callback, states[key])  # of another folder, only the best file

    def await_end_of(self, trainer_id: int, gives_up: Callable[[], bool]) -> None:
        """Until that trainer's fit has ended."""
        lock, give_up_at = self._lock_of(trainer_id), time.monotonic() + self._patience_s
        if trainer_id != self._id and _is_held(lock):
            log.info("Waiting up to %g s for the main trainer's last checkpoint.", self._patience_s)
            while _is_held(lock) and time.monotonic() < give_up_at and not gives_up():
                time.sleep(RETRY_S)

    def close(self) -> None:
        lock, self._lock = self._lock, None
        if lock is not None:
            self._lock_of(self._id).unlink(missing_ok=True)
            os.close(lock)

    def _lock_of(self, trainer_id: int) -> Path:
        return self._folder / f"{trainer_id}.lock"

    def _stamp(self) -> tuple[int, int] | None:
        try:
            status = self._path.stat()
        except FileNotFoundError:
            return None
        return status.st_ino, status.st_mtime_ns

    def states(self) -> dict[str, Any]:
        states = {key: ModelCheckpoint.state_dict(callback) for key, callback in self._callbacks.items()}
        return copy.deepcopy(states)

    def _read(self) -> tuple[int, dict[str, Any]]:
        """The version at which the lists were written, and each callback's."""
        try:
            version, states, *owner = torch.load(self._path, map_location="cpu", weights_only=True)
        except FileNotFoundError:
            return -1, {}
        except Exception as error:  # as after a power cut; the checkpoints themselves are still there
            log.warning("%s cannot be read, so the best checkpoints are chosen anew: %r", self._path, error)
            return -1, {}
        # A copy of a run would delete the original's files as it beat them. An older list names no run.
        return (version, states) if owner in ([], [self._owner]) else (-1, {})


def _is_held(lock: Path) -> bool:
    try:
        with lock.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
