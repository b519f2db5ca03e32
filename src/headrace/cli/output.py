"""Shows what the user's programs print, each line under its process's name.

It follows their log files and holds no pipe to them, so a slow or frozen terminal never blocks a rank.
"""

import contextlib
import io
import os
import sys
import threading
from pathlib import Path
from typing import Any, Self, TextIO

from rich.console import Console
from rich.text import Text

EVERY_S = 0.2
MOST_BYTES = 16 << 10  # of one log at each look; a terminal could not keep up with more
COLOURS = {"rank": "cyan", "trainer": "magenta"}


class Unfailing(io.FileIO):
    """A launcher's output. A line that a full disk or a closed pipe refuses is no reason to end the run."""

    def write(self, data: Any, /) -> int:
        try:
            return super().write(data)
        except OSError:
            return len(data)

    @classmethod
    def replace_streams(cls) -> None:
        """Standard error too: Python exits with 120 if it cannot flush that."""
        sys.stdout, sys.stderr = cls._in_place_of(sys.stdout), cls._in_place_of(sys.stderr)

    @classmethod
    def _in_place_of(cls, stream: TextIO | None) -> Any:
        if stream is None:  # the launcher was started with it closed
            return open(os.devnull, "w", errors="replace")
        with contextlib.suppress(OSError, ValueError):  # it is no file
            stream.flush()
            raw = io.BufferedWriter(cls(stream.fileno(), "w", closefd=False))
            return io.TextIOWrapper(raw, stream.encoding, stream.errors, line_buffering=True)
        return stream


class ProgramOutput:
    """Make it before the programs start, since what is in their logs by then is an earlier launch's."""

    def __init__(self, run_dir: Path, console: Console) -> None:
        self._directory, self._console = run_dir / "logs", console
        self._shown_to = self._sizes()
        self._unfinished: dict[str, bytes] = {}  # each log's last line, until its newline comes
        self._leaving = threading.Event()
        self._thread = threading.Thread(target=self._follow, name="headrace-output", daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._leaving.set()
        self._thread.join()
        self._show_news()
        for name, line in self._unfinished.items():
            self._print(name, [line] if line else [])

    def _follow(self) -> None:
        while not self._leaving.wait(EVERY_S):
            self._show_news()

    def _sizes(self) -> dict[str, int]:
        with contextlib.suppress(OSError), os.scandir(self._directory) as logs:
            return {
                log.name.removesuffix(".log"): log.stat().st_size
                for log in logs
                if log.name.endswith(".log") and log.name.partition("-")[0] in COLOURS
            }
        return {}

    def _show_news(self) -> None:
        for name, size in sorted(self._sizes().items()):
            if size != self._shown_to.get(name, 0):
                with contextlib.suppress(OSError):
                    self._show(name, size)

    def _show(self, name: str, size: int) -> None:
        path, shown_to = self._directory / f"{name}.log", self._shown_to.get(name, 0)
        was_cut_back = size < shown_to
        start = max(0 if was_cut_back else shown_to, size - MOST_BYTES)
        with path.open("rb") as log:
            log.seek(start)
            news = log.read(size - start)
        self._shown_to[name], before = size, self._unfinished.get(name, b"")
        if start != shown_to:
            before = f"... (more is in {path})\n".encode(errors="replace")
            news = news.partition(b"\n")[2] if start else news
        *lines, unfinished = (before + news).split(b"\n")
        self._unfinished[name] = unfinished[-MOST_BYTES:]
        self._print(name, lines)

    def _print(self, name: str, lines: list[bytes]) -> None:
        label = Text(f"{name} | ", COLOURS[name.partition("-")[0]])
        # A progress bar redraws itself after each carriage return, so only its last state is shown.
        last_states = (line.rstrip(b"\r").rpartition(b"\r")[2].decode(errors="replace") for line in lines)
        if shown := [Text.assemble(label, Text.from_ansi(line)) for line in last_states]:
            self._console.print(Text("\n").join(shown), soft_wrap=True)
