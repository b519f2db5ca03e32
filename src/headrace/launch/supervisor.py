"""The process supervisor: it starts a set of processes, restarts those that fail, and leaves none behind.

One thread starts them all, because the kernel's parent-death signal follows the thread that forked.
Each leads a process group, which is killed with it. They write straight to their log files, so a
slow launcher never blocks one; the logs are cut back from here.
"""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from headrace.core.errors import INCOMPLETE
from headrace.launch import parent_death

TICK_S = 0.05
LOG_LIMIT_BYTES = 4 << 20  # NAME.log, and as much again in NAME.log.1
TERM_GRACE_S = 3.0
STRIKES = 4  # this many failures in a row, each soon after its start, are a crash loop
SETTLED_S = 60.0
ROLE_SETTLED_S = 3.0


class FirstFailure(NamedTuple):
    """How a process's first start ended, if that was with an error and not by a signal."""

    code: int
    lived_s: float
    last_words: str  # the end of what it wrote


@dataclass
class Child:
    name: str
    argv: list[str]
    env: dict[str, str]
    log: Path
    is_role: bool = False  # one of Headrace's own processes, and not the user's code
    restart: bool = True
    later_argv: Callable[[], list[str]] | None = None  # asked at each restart

    process: subprocess.Popen[bytes] | None = field(default=None, init=False)
    code: int | None = field(default=None, init=False)  # the latest exit; negative for a signal
    held: bool = field(default=False, init=False)
    done: bool = field(default=False, init=False)  # down, and never to be started again
    ended: bool = field(default=False, init=False)  # the launcher killed it, so its exit says nothing
    starts: int = field(default=0, init=False)
    started_at: float = field(default=0.0, init=False)
    due_at: float = field(default=0.0, init=False)
    strikes: int = field(default=0, init=False)
    log_start: int = field(default=0, init=False)  # the log's size at the latest start
    first_failure: FirstFailure | None = field(default=None, init=False)

    def tail(self, lines: int = 15) -> str:
        return "\n".join(_last_bytes(self.log, 4096).decode(errors="replace").splitlines()[-lines:])

    @property
    def finished(self) -> bool:
        """It exited because its work was over. A keeper's is once the run has closed, whatever it lacks."""
        return self.code == 0 or (self.is_role and self.code == INCOMPLETE)

    def failure(self) -> str:
        """How it last exited, if that was by itself and not with 0."""
        if not self.code or self.ended:
            return ""
        if self.code < 0:
            return f"{self.name} was killed by signal {-self.code} ({signal.strsignal(-self.code)})"
        return f"{self.name} exited with {self.code}"

    def complaint(self) -> str:
        return f"{self.name} keeps exiting with {self.code}: fix what {self.log} says.\n{self.tail()}"


class Supervisor:
    def __init__(self) -> None:
        self.children: dict[str, Child] = {}
        self.failure: str | None = None  # why it gave up on a process
        self._restarting = True
        self._closing = False
        self._changed = threading.Condition()
        self._guard_command = [sys.executable, "-I", "-S", parent_death.__file__, str(os.getpid())]
        self._guard = subprocess.Popen(
            self._guard_command,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            bufsize=0,
            start_new_session=True,
        )
        self._thread = threading.Thread(target=self._supervise, name="headrace-supervisor", daemon=True)
        self._thread.start()

    def add(self, *children: Child) -> None:
        """Start these processes, and return once each has been started."""
        with self._changed:
            self.children = self.children | {child.name: child for child in children}
            self._changed.notify_all()
            self._changed.wait_for(lambda: self.failure or all(c.starts or c.done for c in children))

    def pid(self, child: Child) -> int | None:
        with self._changed:
            return child.process.pid if child.process and not _has_exited(child.process) else None

    def stop_restarting(self) -> None:
        self._restarting = False

    def end(self, child: Child) -> None:
        with self._changed:
            child.restart, child.ended = False, self.pid(child) is not None
            _signal(child, signal.SIGKILL)

    def close(self) -> None:
        with self._changed:
            self._closing = True
            self._changed.notify_all()
        self._thread.join()

    def _supervise(self) -> None:
        trimmed_at = 0.0
        with self._changed:
            try:
                while not self._closing:
                    for child in self.children.values():
                        self._tend(child)
                    if time.monotonic() > trimmed_at + 0.5:
                        trimmed_at = time.monotonic()
                        for child in self.children.values():
                            if not child.done:  # an ensemble leaves thousands that are
                                _trim(child.log)
                    self._changed.notify_all()
                    self._changed.wait(TICK_S)
            except OSError as error:
                self.failure = f"Cannot start or watch the run's processes ({error}): check `ulimit -a`."
            finally:
                self._end_all()
                self.failure = self.failure or "This run is over: make a new LocalRun."
                self._changed.notify_all()

    def _tend(self, child: Child) -> None:
        if child.process and _has_exited(child.process):
            self._reap(child)
            self._judge(child)
            _trim(child.log)
        if child.process or child.done:
            return
        if not self._restarting or (child.starts and not child.restart):
            child.done = True
        elif not child.held and time.monotonic() >= child.due_at:
            self._start(child)

    def _start(self, child: Child) -> None:
        argv = child.later_argv() if child.starts and child.later_argv else child.argv
        child.log.parent.mkdir(exist_ok=True)  # somebody may have cleared the logs away
        with child.log.open("ab") as log:
            child.log_start = log.tell()
            child.process = subprocess.Popen(
                [*self._guard_command, *argv],
                env=child.env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                process_group=0,
            )
        self._tell_guard(child.process.pid)
        child.starts += 1
        child.started_at = time.monotonic()

    def _reap(self, child: Child) -> None:
        assert child.process is not None
        _signal(child, signal.SIGKILL)  # until the leader is reaped, no stranger can have the group's number
        self._tell_guard(-child.process.pid)
        child.code = child.process.wait()
        child.process = None

    def _judge(self, child: Child) -> None:
        """Decides whether, and when, a process that has just exited runs again."""
        assert child.code is not None
        lived_s = time.monotonic() - child.started_at
        by_signal = child.code < 0 or child.code > 128
        if child.starts == 1 and child.code and not by_signal:
            last_words = _last_bytes(child.log, 8192, child.log_start).decode(errors="replace")
            child.first_failure = FirstFailure(child.code, lived_s, last_words)
        # A role may choose to crash and start afresh; only a refusal, or failing at once, is hopeless.
        settled_s = ROLE_SETTLED_S if child.is_role and child.code != 2 else SETTLED_S
        child.strikes = 0 if by_signal or lived_s > settled_s else child.strikes + 1
        child.due_at = time.monotonic() + 0.1 * 2**child.strikes
        child.done = child.finished
        if not child.done and child.strikes >= STRIKES:
            child.done = True
            self.failure = self.failure or child.complaint()

    def _end_all(self) -> None:
        alive = [child for child in self.children.values() if child.process]
        for child in alive:
            _signal(child, signal.SIGTERM)
            _signal(child, signal.SIGCONT)
        deadline = time.monotonic() + TERM_GRACE_S
        while time.monotonic() < deadline and any(self.pid(child) for child in alive):
            time.sleep(0.01)
        for child in alive:
            self._reap(child)
        self._guard.kill()
        self._guard.communicate()

    def _tell_guard(self, group: int) -> None:
        assert self._guard.stdin is not None
        with contextlib.suppress(BrokenPipeError):
            self._guard.stdin.write(b"%d\n" % group)


def _has_exited(process: subprocess.Popen[bytes]) -> bool:
    """Whether the process has exited. It is not reaped, so its group's number cannot be reused yet."""
    return os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


def _signal(child: Child, number: int) -> None:
    if child.process:
        for send in (os.killpg, os.kill):  # a wrapper may have moved the leader out of its group
            with contextlib.suppress(ProcessLookupError, PermissionError):
                send(child.process.pid, number)
                if number != signal.SIGKILL:
                    break


def _last_bytes(path: Path, count: int, start: int = 0) -> bytes:
    try:
        with path.open("rb") as file:
            size = path.stat().st_size
            file.seek(max(start if start <= size else 0, size - count))
            return file.read(count)
    except OSError:
        return b""


def _trim(log: Path) -> None:
    with contextlib.suppress(OSError):
        if log.stat().st_size > LOG_LIMIT_BYTES:
            kept = _last_bytes(log, LOG_LIMIT_BYTES)
            os.truncate(log, 0)
            log.with_name(log.name + ".1").write_bytes(kept)
