"""What Lightning's `ModelCheckpoint`s know of their files, shared by all of a run's trainers.

Under DDP every rank has the same list of best files, because all validate at the same steps. Here each
validates when it gets there, and only the main trainer writes files. So that one leaves its lists in the
run's directory, and the others take them in place of their own: whenever they would have saved, when they
become the main one, and when the fit ends.
"""

import copy
import logging
import os
from collections.abc import Callable
from pathlib import Path, PurePath
from typing import Any
from weakref import WeakSet

import torch
from fsspec.core import url_to_fs
from fsspec.implementations.local import LocalFileSystem
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger, TensorBoardLogger
from lightning.pytorch.plugins.io import CheckpointIO, TorchCheckpointIO

from headrace.core.settings.run import Run

log = logging.getLogger(__name__)

_in_default_folders: WeakSet[ModelCheckpoint] = WeakSet()


def note_default_folders(callbacks: list[Any], loggers: list[Any]) -> None:
    """Before Lightning names them. A logger that was given no version takes another in each process."""
    if loggers and not (
        isinstance(first := loggers[0], CSVLogger | TensorBoardLogger) and isinstance(first._version, str)
    ):
        _in_default_folders.update(
            each for each in callbacks if isinstance(each, ModelCheckpoint) and not each.dirpath
        )


def _differ_only_in_version(callback: ModelCheckpoint, folder: object) -> bool:
    ours, theirs = (PurePath(str(each)).parent.parent for each in (callback.dirpath, folder))
    return callback in _in_default_folders and ours == theirs


class CheckpointLists:
    def __init__(
        self, run: Run, callbacks: list[Any], trainer_id: int, beginnings: tuple[int, int] = (0, 0)
    ) -> None:
        """`beginnings` are the numbers of the latest `replace_weights` and the latest retrain."""
        self._folder, self._id = run.directory / "lightning", trainer_id
        self._path = self._folder / "best-checkpoints"
        self._owner = run.fingerprint.hex()
        self._beginnings = beginnings
        self._callbacks = {
            f"{each.state_key} {each.filename}": each
            for each in callbacks
            if isinstance(each, ModelCheckpoint)
        }
        self.makes_links = any(each.save_last == "link" for each in self._callbacks.values())
        self._at_first = self.states()
        self._known: tuple[int, int] | None = None  # the stamp of the file that the callbacks agree with
        self._found = self._stamp()  # of the file as this fit began, which may be an earlier stage's
        self._published = self._found  # as this trainer last wrote it
        self._folder.mkdir(exist_ok=True)

    @property
    def best_files(self) -> list[str]:
        return [callback.best_model_path for callback in self._callbacks.values()]

    def is_listed(self, path: object) -> bool:
        states = self._read()[1].values()
        return any(str(path) in (each["best_model_path"], *each["best_k_models"]) for each in states)

    def is_superseded(self, version: int) -> bool:
        """Whether another main trainer has saved a later version since this fit began."""
        return self._stamp() not in (self._found, self._published) and version < self._read()[0]

    def save(self, write: Callable[[Any], None], path: Any, version: int, io: CheckpointIO) -> None:
        """Never over a successor's file. A trainer may pause as it writes, so it asks again after that."""
        fs, place = url_to_fs(str(path))

        def is_taken() -> bool:
            return self.is_superseded(version) and fs.exists(place)

        if is_taken():
            return
        if not (type(io) is TorchCheckpointIO and isinstance(fs, LocalFileSystem)):
            return write(path)  # it may write later, or more than one file
        draft = Path(place).with_name(f".{self._id}.draft")
        try:
            write(draft)
            if not is_taken():
                draft.replace(place)
        finally:
            draft.unlink(missing_ok=True)

    def publish(self, version: int) -> None:
        """A trainer that was paused may still take itself for the main one, and must not undo later lists."""
        written_at, states = self._read()
        if version < written_at:
            self.adopt()
        else:
            lists = version, states | self.states(), self._owner, self._beginnings
            torch.save(lists, draft := self._folder / f"{self._id}.draft")
            os.replace(draft, self._path)
            self._known = self._published = self._stamp()

    def refresh(self) -> None:
        """For the main trainer, whose predecessor may have saved after handing over."""
        if self._callbacks and self._stamp() != self._known:
            self.adopt()

    def adopt(self) -> None:
        self._known = self._stamp()
        self.take(copy.deepcopy(self._at_first) | self._read()[1], is_of_this_fit=self._known != self._found)

    def take(self, states: dict[str, Any], is_of_this_fit: bool = True) -> None:
        """The folders of one fit's trainers count as one, as they would be under DDP."""
        for key, callback in self._callbacks.items():
            # Of another folder, Lightning takes only the best file, and no scores.
            is_one = is_of_this_fit or _differ_only_in_version(callback, states[key]["dirpath"])
            here = {"dirpath": callback.dirpath} if is_one else {}
            ModelCheckpoint.load_state_dict(callback, copy.deepcopy(self._at_first[key]))
            ModelCheckpoint.load_state_dict(callback, states[key] | here)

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
        if owner[:1] not in ([], [self._owner]):
            return -1, {}
        if (owner[1] if owner[1:] else (0, 0)) < self._beginnings:  # its model has been replaced
            return -1, {}
        return version, {key: state for key, state in states.items() if not self._is_cleared(key, state)}

    def _is_cleared(self, key: str, state: dict[str, Any]) -> bool:
        """Whether the best file was in another folder, which has been deleted since."""
        folder, own = os.path.dirname(state["best_model_path"]), self._callbacks.get(key)
        return bool(own and folder and folder != str(own.dirpath) and not own._fs.exists(folder))
