"""Runs a team's trainers as one process of a launcher's: `python -m headrace.launch.team SIZE COMMAND...`.

It passes signals on, and ends as its trainers do. If one fails, it ends the others, so that the launcher
starts the whole team again. If it is killed, the kernel kills them.
"""

import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import suppress

from headrace.core import memory_files
from headrace.launch import parent_death
from headrace.transport.gate import guarded_environment
from headrace.transport.machine import MEETING_NAME, MEETING_VARIABLE

OPTIONS = ["-P", "-m", "headrace.launch.team"]
GUARD = ["-P", "-m", "headrace", "guard"]
# torchrun opens a port of its own before any trainer starts.
TORCHRUN = re.compile(r"(^|[\s/])(torchrun|torch\.distributed\.(run|launch))(\s|$)")
PASSED_ON = [signal.Signals[f"SIG{name}"] for name in ("HUP", "INT", "QUIT", "TERM", "USR1", "USR2")]
GRACE_S = 2.0  # for the others to print their own errors


def team_command(size: int, command: list[str]) -> list[str]:
    if size == 1 and any(TORCHRUN.search(word) for word in command) and command[1:5] != GUARD:
        return [sys.executable, *GUARD, *command]
    if size == 1 or not command:
        return command
    return [sys.executable, *OPTIONS, str(size), *command]


def team_size(command: Sequence[str]) -> int:
    """Of a command from `team_command`, which may have been wrapped since."""
    places = range(len(OPTIONS), len(command))
    return next((int(command[at]) for at in places if [*command[at - len(OPTIONS) : at]] == OPTIONS), 1)


def one_trainers_command(command: Sequence[str]) -> tuple[str, ...]:
    """What `team_command` was given."""
    return tuple(command[len(OPTIONS) + 2 :] if [*command[1 : len(OPTIONS) + 1]] == OPTIONS else command)


def run_team(size: int, command: list[str]) -> int:
    """The exit status of the first trainer to fail, or 0. A kill is taken for the cause of any error."""
    # A file with no name, which nothing can leave behind, and which only this user can open.
    meeting = f"/proc/{os.getpid()}/fd/{(inherited := memory_files.create(MEETING_NAME))}"
    first = int(os.environ.get("LOCAL_RANK", 0)) * size
    shared = guarded_environment()  # a script may start a process group before it calls anything of ours
    shared |= {MEETING_VARIABLE: meeting, "WORLD_SIZE": str(size), "LOCAL_WORLD_SIZE": str(size)}
    argv = [sys.executable, "-I", "-S", parent_death.__file__, str(os.getpid()), *command]
    trainers = [  # each in its own group, so that a signal to this one's reaches it only once
        subprocess.Popen(
            argv,
            env=shared | {"RANK": str(n), "LOCAL_RANK": str(first + n)},
            process_group=0,
            pass_fds=[inherited],
        )
        for n in range(size)
    ]

    def pass_on(number: int, _: object) -> None:
        for trainer in trainers:
            if trainer.returncode is None:
                with suppress(ProcessLookupError):
                    os.kill(trainer.pid, number)

    for number in PASSED_ON:
        signal.signal(number, pass_on)
    while None in (codes := [trainer.poll() for trainer in trainers]) and not any(codes):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
    deadline = time.monotonic() + GRACE_S
    for trainer in trainers:
        try:
            trainer.wait(max(0.0, deadline - time.monotonic()))
        except subprocess.TimeoutExpired:
            os.killpg(trainer.pid, signal.SIGKILL)
            trainer.wait()
    return min(filter(None, codes), default=0)


if __name__ == "__main__":
    if (code := run_team(int(sys.argv[1]), sys.argv[2:])) < 0:
        with suppress(OSError):  # SIGKILL has no handler to take away
            signal.signal(-code, signal.SIG_DFL)
        os.kill(os.getpid(), -code)
    sys.exit(code)
