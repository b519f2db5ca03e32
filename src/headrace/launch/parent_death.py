"""The parent-death guard. It kills the launcher's processes when the launcher dies, even by SIGKILL.

This file is run as a script, with no site packages, in two ways:

    parent_death.py LAUNCHER COMMAND...   asks the kernel for SIGKILL when it dies, then becomes COMMAND
    parent_death.py LAUNCHER              kills the process groups named on its input at that time

The first has no gap, but covers neither a command's own children nor one that changes its credentials.
The second covers both. A script does this because code between fork and exec can deadlock among threads.
"""

import contextlib
import ctypes
import os
import select
import signal
import sys

PR_SET_PDEATHSIG = 1
JOINING = b"sst-joining"  # see core/joining.py


def become(launcher: int, command: list[str]) -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    if os.getppid() != launcher:
        sys.exit(1)
    for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(ignored_by_python, signal.SIG_DFL)
    try:
        os.execvp(command[0], command)
    except OSError as error:
        print(f"Cannot run {command[0]} ({error.strerror}): check the command.", file=sys.stderr)
        sys.exit(127)


def guard(launcher: int) -> None:
    """Kill process groups when the launcher dies. Each line of input adds one or, if negative, removes it."""
    groups: set[int] = set()
    partial = b""
    while True:
        # A fork of the launcher may hold the pipe open, so its end alone is not enough to go by.
        if select.select([0], [], [], 0.2)[0]:
            if not (data := os.read(0, 65536)):
                break
            *lines, partial = (partial + data).split(b"\n")
            for group in map(int, lines):
                groups.add(group) if group > 0 else groups.discard(-group)
        elif os.getppid() != launcher:
            break
    for group, members in members_of(groups).items():
        # A negative id stands for the whole group.
        for pid, is_joining in members.items() if any(members.values()) else [(-group, False)]:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGTERM if is_joining else signal.SIGKILL)


def members_of(groups: set[int]) -> dict[int, dict[int, bool]]:
    """Each group's processes, and whether each is a bridge whose death just now would crash its writer."""
    members: dict[int, dict[int, bool]] = {group: {} for group in groups}
    with contextlib.suppress(OSError):
        for pid in filter(str.isdecimal, os.listdir("/proc")):
            with contextlib.suppress(OSError, IndexError, KeyError), open(f"/proc/{pid}/stat", "rb") as file:
                head, _, rest = file.read().rpartition(b")")
                members[int(rest.split()[2])][int(pid)] = head.endswith(b"(" + JOINING)
    return members


if __name__ == "__main__":
    become(int(sys.argv[1]), sys.argv[2:]) if sys.argv[2:] else guard(int(sys.argv[1]))
