"""For `headrace run --debug`: lends the launcher's terminal to one trainer, as a shell does to a job."""

import os
import signal
import termios
from contextlib import suppress
from typing import Any

DEBUG_VARIABLE = "HEADRACE_DEBUG"  # tells a keeper to wait for a trainer without limit
STDIN = 0


class TerminalLoan:
    """It does nothing unless the launcher is in a terminal's foreground: a pipe needs no lending."""

    def __init__(self, group: int) -> None:
        self._group = group
        self._modes: list[Any] | None = None
        with suppress(OSError, termios.error):
            if os.tcgetpgrp(STDIN) == os.getpgrp():
                self._modes = termios.tcgetattr(STDIN)
                _give_to(group)

    def keep_going(self) -> None:
        """Undoes a Ctrl-Z, after which neither the trainer nor the shell would read the keys."""
        if self._modes and os.waitid(
            os.P_PID, self._group, os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT
        ):
            with suppress(ProcessLookupError):
                os.killpg(self._group, signal.SIGCONT)

    def end(self) -> None:
        if self._modes:
            with suppress(OSError, termios.error):
                _give_to(os.getpgrp())
                termios.tcsetattr(STDIN, termios.TCSANOW, self._modes)  # a debugger may have turned echo off


def _give_to(group: int) -> None:
    """From the background, that would otherwise stop the launcher."""
    before = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTTOU})
    try:
        os.tcsetpgrp(STDIN, group)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)
