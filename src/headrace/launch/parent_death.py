"""The parent-death guard. It kills the launcher's processes when the launcher dies, even by SIGKILL.

This file is run as a script, with no site packages, in two ways:

    parent_death.py LAUNCHER COMMAND...   asks the kernel for SIGKILL when it dies, then becomes COMMAND
    parent_death.py LAUNCHER              kills at that time all that the commands on its input have started

The first has no gap, but covers neither a command's own children nor one that changes its credentials.
The second covers both. A script does this because code between fork and exec can deadlock among threads.
"""

import contextlib
import ctypes
import importlib
import os
import select
import signal
import sys

PR_SET_PDEATHSIG = 1


def become(launcher: int, command: list[str]) -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    if os.getppid() != launcher:
        sys.exit(1)
    for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(ignored_by_python, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # for silence.py, though a shell's `&` has had it ignored
    try:
        os.execvp(command[0], command)
    except OSError as error:
        print(f"Cannot run {command[0]} ({error.strerror}): check the command.", file=sys.stderr)
        sys.exit(127)


def guard(launcher: int) -> None:
    """The first line of input is the launcher's mark. Each other adds a group or, if negative, removes it."""
    sys.path.append(os.path.join(os.path.dirname(os.path.dirname(__file__)), "transport"))
    process_tree, mark = importlib.import_module("process_tree"), ""
    groups: set[int] = set()
    partial = b""
    while True:
        # A fork of the launcher may hold the pipe open, so its end alone is not enough to go by.
        if select.select([0], [], [], 0.2)[0]:
            if not (data := os.read(0, 65536)):
                break
            *lines, partial = (partial + data).split(b"\n")
            if lines and not mark:
                mark = lines.pop(0).decode()
            for group in map(int, lines):
                groups.add(group) if group > 0 else groups.discard(-group)
        elif os.getppid() != launcher:
            break
    if mark:
        process_tree.kill_trees(groups, mark)
        groups -= {each.group for each in process_tree.joining(process_tree.trees_of(groups, mark))}
    for group in groups:  # even if /proc cannot be read
        with contextlib.suppress(OSError):
            os.killpg(group, signal.SIGKILL)


if __name__ == "__main__":
    become(int(sys.argv[1]), sys.argv[2:]) if sys.argv[2:] else guard(int(sys.argv[1]))
