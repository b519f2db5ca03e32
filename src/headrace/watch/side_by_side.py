"""The figures of all the runs on one stream, for the overview's `runs`. Each is asked with its own secret."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from headrace.client.client import status_of
from headrace.client.close_detector import last_close
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings.attachments import on_one_stream
from headrace.core.settings.run import Run
from headrace.core.stored.records import FileRef, held_out_figures
from headrace.ledger.source import ask_own

REPLY_S = 0.5
FIGURES = ("version", "loss", *held_out_figures([]))

Row = dict[str, Any]


class SideBySide:
    """A run that does not answer keeps its last figures, and one that has closed is read once."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._rows: dict[Path, Row] = {}
        self._closes: dict[Path, FileRef] = {}

    def rows(self, own: dict[str, Any]) -> list[Row]:
        """`own` is this run's status. Empty if it is alone."""
        if not (directories := on_one_stream(self._directory)):
            return []

        def row(directory: Path) -> Row:
            is_own = directory.resolve() == self._directory.resolve()
            return _row(directory, own) if is_own else self._look_at(directory)

        with ThreadPoolExecutor(len(directories)) as threads:
            return list(threads.map(row, (path for path in directories if path.is_dir())))

    def _look_at(self, directory: Path) -> Row:
        with suppress(HeadraceError, OSError):
            run = Run.beside(directory)
            if close := last_close(run):
                if self._closes.get(directory) != close:
                    self._rows[directory], self._closes[directory] = _row(directory, status_of(run)), close
                return self._rows[directory]
            if answer := ask_own(run, Ask(), REPLY_S).answer:
                self._rows[directory] = _row(directory, answer.status)
                return self._rows[directory]
        return self._rows.get(directory, _row(directory, {})) | {"phase": "silent"}


def _row(directory: Path, status: dict[str, Any]) -> Row:
    samples = status.get("samples", {})
    return {
        "run": str(directory),
        "phase": "silent" if status.get("stale") else status.get("phase"),
        **{key: status.get(key) for key in FIGURES},
        "used": samples.get("used"),
        "lagged": samples.get("dropped", {}).get("lagged", 0),
    }
