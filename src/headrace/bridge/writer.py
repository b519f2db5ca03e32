"""The simulation that a bridge starts with `--writer`, so as to learn how it ends.

A writer that fails may well close its stream as it does, as a Python `with` block would. The stream is then
just like a finished one. Only the exit status tells them apart, and only the writer's parent is told that.
So the parent leaves a note of a failure, for the bridges that are still waiting for the stream.
"""

import logging
import os
import shlex
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from headrace.bridge import user_signals
from headrace.bridge.writer_news import WriterNews
from headrace.core.errors import HeadraceError
from headrace.core.settings.privacy import OPEN_TO_OTHERS
from headrace.core.settings.run import Run
from headrace.ring.layout import START_VARIABLE
from headrace.transport import process_tree
from headrace.transport.gate import guarded_environment

log = logging.getLogger(__name__)

GRACE_S = 5.0  # for a writer that is told to end. Inside ADIOS2, its Python handlers never run.
LOOK_EVERY_S = 1.0


class FailureNote:
    """Of the bridge that starts a writer. A note counts if it is new, or has this start's number."""

    def __init__(self, path: Path) -> None:
        self._path, self._start = path, os.environ.get(START_VARIABLE, "")
        self._earlier = self._read()

    def write(self, error: Exception) -> None:
        with suppress(OSError):  # the others then wait for as long as `wait_s` says
            self._path.parent.mkdir(exist_ok=True)
            (draft := self._path.with_suffix(".new")).write_text(f"{self._start} {time.time_ns()} {error}")
            draft.replace(self._path)

    def remove(self) -> None:
        with suppress(OSError):
            self._path.unlink()

    def check(self) -> None:
        if note := self._read():
            start, _, error = note.split(" ", 2)
            if note != self._earlier or (start and start == self._start):
                raise HeadraceError(f"The bridge that starts the writer has failed. {error}")

    def _read(self) -> str:
        with suppress(OSError, ValueError):
            return note if (note := self._path.read_text()).count(" ") >= 2 else ""
        return ""


class StreamWriter:
    def __init__(self, command: str, news: WriterNews, run: Run) -> None:
        """Starts it, behind the gate and under a umask that keep other users from its stream."""
        self._command, self._news = command, news
        self._mark = process_tree.new_mark()
        news.tell()
        try:
            self._process = subprocess.Popen(
                shlex.split(command),
                env=guarded_environment(run) | {self._mark: "writer"},
                umask=OPEN_TO_OTHERS,
            )
        except (OSError, ValueError, IndexError) as error:
            raise HeadraceError(f"Cannot start {command!r} ({error}): correct --writer.") from None
        user_signals.pass_on_to(self._process.pid)

    def has_finished(self) -> bool:
        """Raises if it has failed."""
        self._news.renew()
        if code := self._process.poll():
            how = f"exited with {code}" if code > 0 else f"was killed by signal {-code}"
            raise HeadraceError(f"The writer, `{self._command}`, {how}: see its output.")
        return code == 0

    def abandon(self, is_stuck: Callable[[], bool]) -> None:
        """After a bridge's failure, which is no reason to end a simulation that is under way.

        But it is ended once it `is_stuck`, at a stream that no bridge has joined or ever will.
        """
        if self._process.poll() is None and not is_stuck():
            log.warning("The writer goes on without this bridge, which exits when the writer does.")
        while not is_stuck():
            with suppress(subprocess.TimeoutExpired):
                self._process.wait(LOOK_EVERY_S)
                return
        self._end()
        self._process.wait()

    def _end(self) -> None:
        """With all that it has started, since the command may be only a shell round the simulation."""
        leader = self._process.pid if self._process.poll() is None else None
        process_tree.terminate(told := process_tree.trees_of([leader], self._mark))
        give_up_at = time.monotonic() + GRACE_S
        while process_tree.marked_commands(self._mark) and time.monotonic() < give_up_at:
            time.sleep(GRACE_S / 100)
        process_tree.kill(told)
        process_tree.kill_trees([], self._mark)
        self._process.kill()  # even if /proc cannot be read
