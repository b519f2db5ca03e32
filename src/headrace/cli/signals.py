"""What SIGTERM and SIGHUP do to a command."""

import signal
import sys


def exit_on(*numbers: signal.Signals) -> None:
    """Lets it clean up, as on Ctrl-C. Under `nohup`, SIGHUP stays ignored."""
    for number in numbers:
        if number != signal.SIGHUP or signal.getsignal(number) is not signal.SIG_IGN:
            signal.signal(number, lambda number, frame: sys.exit(128 + number))
