"""For `headrace run --debug`: lends the launcher's terminal to one trainer, as a shell does to a job."""

import os
import signal
import termios
from contextlib import suppress
from typing import Any

DEBUG_VARIABLE = "HEADRACE_DEBUG"  # tells a keeper to wait for a trainer without limit
STDIN = 0
STOPPED_OR_GONE = os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT


class TerminalLoan:
    """It does nothing unless the launcher is in a terminal's foreground: a pipe needs no lending."""

    def __init__(self) -> None:
        self._group: int | None = None  # that has it
        self._modes: list[Any] | None = None  # as the launcher had them

    def lend_to(self, group: int | None) -> None:
        """With None, the launcher takes it back. Call it again and again."""
        if group != self._group:
            with suppress(OSError, termios.error):
                self._pass_to(group)
            self._group = group
        # After a Ctrl-Z, or a read while another had the terminal, nobody would read the keys.
        if group and self._modes and os.waitid(os.P_PID, group, STOPPED_OR_GONE):
            with suppress(ProcessLookupError):
                os.killpg(group, signal.SIGCONT)

    def _pass_to(self, group: int | None) -> None:
        if self._group is None:
            self._modes = termios.tcgetattr(STDIN) if os.tcgetpgrp(STDIN) == os.getpgrp() else None
        if self._modes:
            # From the background, these would otherwise stop the launcher.
            before = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTTOU})
            try:
                termios.tcsetattr(STDIN, termios.TCSANOW, self._modes)  # a debugger may have turned echo off
                os.tcsetpgrp(STDIN, group or os.getpgrp())
            finally:
                signal.pthread_sigmask(signal.SIG_SETMASK, before)
