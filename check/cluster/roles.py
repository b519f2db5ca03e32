"""A role is a place for one process after another. Each of those is a *life*, such as `stager-2.3`."""

import contextlib
import os
import subprocess
from typing import Any

import psutil


class Adopted:
    """A process that the forker orphaned, and that is now our child."""

    def __init__(self, pid: int) -> None:
        self.pid = pid

    def poll(self) -> int | None:
        with contextlib.suppress(ChildProcessError):  # its parent has yet to exit
            pid, status = os.waitpid(self.pid, os.WNOHANG)
            return os.waitstatus_to_exitcode(status) if pid else None
        return None


class Role:
    def __init__(self, name: str, node: str, **job: Any) -> None:
        self.name, self.kind, self.node = name, name.split("-")[0], node
        self.job = job  # what a rank or trainer is told as it starts
        self.flags: list[str] = []  # a keeper's further options
        self.env: dict[str, str] = {}  # further variables
        self.prefix: list[str] = []  # a command that the process is run under
        self.process: subprocess.Popen[bytes] | Adopted | None = None
        self.life, self.lives = "", 0
        self.due: float | None = 0.0  # when it is next started; None for never
        self.held = 0  # how many faults keep it from being started
        self.struck = False  # a fault told this life to end
        self.returns = False  # it was told to leave, and is started again whenever it has
        self.is_team = False

    def family(self) -> list[psutil.Process]:
        """Its process, and then a keeper's children, such as its etcd. A team's trainers come first."""
        with contextlib.suppress(psutil.Error):
            if process := self.process:
                parent = psutil.Process(process.pid)
                if self.is_team:
                    return [*sorted(parent.children(), key=lambda child: child.pid), parent]
                return [parent, *(parent.children(recursive=True) if self.kind == "keeper" else [])]
        return []
