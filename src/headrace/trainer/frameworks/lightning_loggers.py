"""Keeps Lightning's loggers shut during the set-up, in which every trainer is rank zero.

Each would otherwise open a log of its own, and a `CSVLogger` would delete the main trainer's. What the script
logs meanwhile is kept, and is logged if this trainer turns out to be the main one.
"""

import csv
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from operator import attrgetter
from pathlib import Path
from typing import Any

from lightning.pytorch.utilities import rank_zero_only

from headrace.trainer.frameworks.callers import is_called_by

Keep = Callable[[Callable[[], Any]], Any]


class ShutLoggers:
    def __init__(self, loggers: list[Any]) -> None:
        self._kinds = [(logger, type(logger)) for logger in loggers]
        self._kept: list[Callable[[], Any]] | None = []  # until the main trainer is known
        for logger, kind in self._kinds:
            logger.__class__ = _shut(kind, self._keep)

    def release(self) -> None:
        """From now on they go by the rank, as usual."""
        while self._kinds:
            logger, kind = self._kinds.pop()
            logger.__class__ = kind

    def catch_up(self, is_main: bool) -> None:
        kept, self._kept = self._kept or [], None
        for call in kept if is_main else ():
            call()

    def _keep(self, call: Callable[[], Any]) -> Any:
        """The script may go on using what it took from a logger in its set-up."""
        return call() if self._kept is None else self._kept.append(call)


def take_over_csv(logger: Any, step: int) -> None:
    """Opening it would delete what the last main trainer wrote. And that one may not know yet, and write."""
    if (earlier := Path(logger.log_dir, "metrics.csv")).exists():
        earlier.replace(earlier.with_stem(f"metrics-before-{step}"))
    logger.experiment.save = partial(_save_by_its_header, logger.experiment)


def _save_by_its_header(writer: Any) -> None:
    """Lightning takes a file's columns for those that it has written itself."""
    if writer.metrics:
        with suppress(FileNotFoundError), writer._fs.open(writer.metrics_file_path, "r", newline="") as file:
            writer.metrics_keys = next(csv.reader(file), [])
    type(writer).save(writer)


class _Later:
    """In place of a logger's method or its `experiment`."""

    def __init__(self, logger: Any, path: str, keep: Keep) -> None:
        self._logger, self._path, self._keep = logger, path, keep

    def __getattr__(self, name: str) -> "_Later":
        if name.startswith("_"):
            raise AttributeError(name)
        return _Later(self._logger, f"{self._path}.{name}", self._keep)

    def __setitem__(self, key: Any, value: Any) -> None:
        _Later(self._logger, f"{self._path}.__setitem__", self._keep)(key, value)

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        return self._keep(lambda: attrgetter(self._path)(self._logger)(*arguments, **options))


def _shut(kind: Any, keep: Keep) -> type:
    def look_up(logger: Any, name: str) -> Any:
        is_scripts = not is_called_by("lightning") and not rank_zero_only.rank  # type: ignore[attr-defined]
        with _not_rank_zero():
            found = kind.__getattribute__(logger, name)
        logs = name == "experiment" or (name.startswith(("log_", "watch")) and callable(found))
        if is_scripts and logs:
            return _Later(logger, name, keep)
        if name == "log_dir" and is_scripts and found and "://" not in str(found):
            os.makedirs(found, exist_ok=True)  # as opening the logger would have
        return _not_rank_zero()(found) if getattr(found, "__self__", None) is logger else found

    return type(kind.__name__, (kind,), {"__getattribute__": look_up})


@contextmanager
def _not_rank_zero() -> Iterator[None]:
    ranked: Any = rank_zero_only
    rank, ranked.rank = ranked.rank, 1
    try:
        yield
    finally:
        ranked.rank = rank
