"""Shows a trainer's launcher that it still makes calls, and heeds a launcher's notice to leave.

The trainer touches the file in which it has told its launcher of joining. That is done only a few times in
`hung_after_s`, so a shared file system does not notice it. launch/silence.py is the other side.
"""

import faulthandler
import math
import os
import signal
import sys
import threading
import time
from contextlib import suppress
from types import FrameType

from headrace.client.exits import PULSES, STACKS_SIGNAL
from headrace.core.settings.config import TrainingSettings
from headrace.core.settings.run import JOINED_VARIABLE
from headrace.trainer.loop.signals import SignalHold
from headrace.transport.loop import NOTICE_VARIABLE

STDERR = 2


class CallPulse:
    def __init__(self, settings: TrainingSettings) -> None:
        self._path = os.environ.get(JOINED_VARIABLE, "")
        self._every_s = settings.longest_silence_s / PULSES
        self._due_at = 0.0 if self._path else math.inf
        if self._path:  # this handler needs no interpreter, so it works in a collective too
            faulthandler.register(STACKS_SIGNAL, file=STDERR)

    def beat(self) -> None:
        """In each call, and again and again in one that waits."""
        if (now := time.monotonic()) >= self._due_at:
            self._due_at = now + self._every_s
            with suppress(OSError):
                os.utime(self._path)

    def end(self) -> None:
        """The trainer has no more part in the run, so its script may take as long as it likes."""
        self._due_at = math.inf
        with suppress(OSError):
            os.utime(self._path, (0, 0))


def leave_at_notice() -> None:
    """Where SIGTERM is a scheduler's notice, a script that has no handler exits, which commits its version.

    The signal is neither blocked nor ignored, since the script's own workers would inherit that.
    """
    is_free = signal.getsignal(signal.SIGTERM) is signal.SIG_DFL
    if NOTICE_VARIABLE in os.environ and is_free and threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, _exit)


def _exit(number: int, _: FrameType | None) -> None:
    sys.exit(128 + number)


def _forget_in_child() -> None:
    """A pool ends its forked workers with SIGTERM, also in the middle of native code."""
    handler = signal.getsignal(signal.SIGTERM)
    hold = getattr(handler, "__self__", None)
    if (hold.handlers.get(signal.SIGTERM) if isinstance(hold, SignalHold) else handler) is _exit:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


os.register_at_fork(after_in_child=_forget_in_child)
