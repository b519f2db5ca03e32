"""The simulation that a bridge starts with `--writer`, so as to learn how it ends.

A writer that fails may well close its stream as it does, as a Python `with` block would. The stream is then
just like a finished one. Only the exit status tells them apart, and only the writer's parent is told that.
"""

import logging
import shlex
import subprocess

from headrace.core.errors import HeadraceError
from headrace.core.privacy import OPEN_TO_OTHERS

log = logging.getLogger(__name__)


class StreamWriter:
    def __init__(self, command: str) -> None:
        """Starts it, under a umask that keeps other users from its stream."""
        self._command = command
        try:
            self._process = subprocess.Popen(shlex.split(command), umask=OPEN_TO_OTHERS)
        except (OSError, ValueError, IndexError) as error:
            raise HeadraceError(f"Cannot start {command!r} ({error}): correct --writer.") from None

    def has_finished(self) -> bool:
        """Raises if it has failed."""
        if code := self._process.poll():
            how = f"exited with {code}" if code > 0 else f"was killed by signal {-code}"
            raise HeadraceError(f"The writer, `{self._command}`, {how}: see its output.")
        return code == 0

    def abandon(self, was_joined: bool) -> None:
        """After a bridge's failure, which is no reason to end a simulation that is under way.

        One that no bridge has joined may wait for its readers for ever, so it is ended.
        """
        if not was_joined:
            self._process.terminate()
        elif self._process.poll() is None:
            log.warning("The writer goes on without this bridge, which exits when the writer does.")
        self._process.wait()
