"""The process supervisor: it starts a set of processes, restarts those that fail, and leaves none behind.

A process that keeps failing is tried less often, since what stops it, such as a full disk, may pass. A role
is never given up, a trainer only once the stream has ended, and a rank at once. No other process is ended for
it: lifecycle.py says what follows for the run.

One thread starts them all, because the kernel's parent-death signal follows the thread that forked.
Each leads a process group, which is killed with it. What it has started outside that group is killed if it
fails, and otherwise at the end. They write straight to their log files, so a slow launcher never blocks one;
the logs are cut back from here.
"""

import contextlib
import logging
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from headrace.client.exits import STACKS_SIGNAL, joined_processes
from headrace.core.errors import INCOMPLETE
from headrace.core.settings.run import JOINED_VARIABLE
from headrace.core.stored.records import Phase
from headrace.launch import parent_death
from headrace.launch.drain_failures import DrainFailures
from headrace.launch.terminal import TerminalLoan
from headrace.transport import process_tree
from headrace.transport.loop import NOTICE_VARIABLE

log = logging.getLogger(__name__)

TICK_S = 0.05
LOG_LIMIT_BYTES = 4 << 20  # NAME.log, and as much again in NAME.log.1
TERM_GRACE_S = 3.0
STRIKES = 4  # this many failures in a row, each soon after its start, are a crash loop
SETTLED_S = 60.0
ROLE_SETTLED_S = 3.0
LONGEST_PAUSE_S = 10.0  # between two starts
ASK_AGAIN_S = 1.0
CANNOT_START = 126  # as a shell says it
# A process brings these on itself. Any other signal comes from outside, and says nothing of the program.
CRASHES = (signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV, signal.SIGSYS)


def signal_in(code: int) -> int:
    """The signal that an exit stands for, or 0. A shell passes one on as 128 and its number."""
    return -code if code < 0 else code - 128 if 128 < code < 128 + signal.NSIG else 0


def was_killed(code: int) -> bool:
    return signal_in(code) not in (0, *CRASHES)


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
    env_of_start: Callable[[int], dict[str, str]] = lambda restarts: {}  # added to `env`
    may_restart: Callable[[], bool] = lambda: True  # now; if not, it is asked again later
    cwd: str | None = None
    stdout: int | None = None  # a descriptor, if that is not to go to its log
    has_terminal: bool = False  # it reads and writes the launcher's, and has no log
    mark: str = ""  # by which the processes that it starts are found. The default is its first name.

    process: subprocess.Popen[bytes] | None = field(default=None, init=False)
    code: int | None = field(default=None, init=False)  # the latest exit; negative for a signal
    failed_with: int = field(default=0, init=False)  # the latest exit that the launcher did not cause
    held: bool = field(default=False, init=False)
    done: bool = field(default=False, init=False)  # down, and never to be started again
    ended: bool = field(default=False, init=False)  # the launcher killed it, so its exit says nothing
    is_dismissed: bool = field(
        default=False, init=False
    )  # it has been asked to end, so it is not asked again
    is_interrupted: bool = field(default=False, init=False)  # as hung, so any exit counts as a kill
    starts: int = field(default=0, init=False)
    started_at: float = field(default=0.0, init=False)
    due_at: float = field(default=0.0, init=False)
    strikes: int = field(default=0, init=False)
    struck_after_s: float = field(default=0.0, init=False)  # the longest life among those strikes
    drain: DrainFailures = field(default_factory=DrainFailures, init=False)
    log_start: int = field(default=0, init=False)  # the log's size at the latest start
    start_error: str = field(default="", init=False)  # why the latest start did not happen
    first_failure: FirstFailure | None = field(default=None, init=False)

    def __post_init__(self) -> None:
        self.mark = self.mark or self.name

    def tail(self, lines: int = 15) -> str:
        return "\n".join(_last_bytes(self.log, 4096).decode(errors="replace").splitlines()[-lines:])

    @property
    def finished(self) -> bool:
        """It exited because its work was over. A keeper's is once the run has closed, whatever it lacks."""
        return self.code == 0 or (self.is_role and self.code == INCOMPLETE)

    @property
    def is_trainer(self) -> bool:
        return self.name.startswith("trainer")

    @property
    def joined_file(self) -> Path:
        """Lists the processes of its latest start that have reached a stager."""
        return self.log.with_suffix(".joined")

    def failure(self) -> str:
        """How it last exited by itself, if that was a failure.

        A trainer that was killed has not failed, unless that kept happening: the run goes on without it.
        """
        code = self.failed_with
        if not code or (self.is_trainer and was_killed(code) and self.strikes < STRIKES):
            return ""
        if code < 0:
            return f"{self.name} was killed by signal {-code} ({signal.strsignal(-code)})"
        return f"{self.name} exited with {code}"

    @property
    def keeps_failing(self) -> bool:
        """It is back once a start has lived well beyond the point at which the others failed."""
        settled_s = max(ROLE_SETTLED_S, 0.0 if self.is_role else 2 * self.struck_after_s)
        is_back = self.process is not None and time.monotonic() > self.started_at + settled_s
        return self.strikes >= STRIKES and not self.finished and not is_back

    @property
    def is_hopeless(self) -> bool:
        """However long each start lives, a trainer that keeps dying in vain will never finish the drain."""
        return self.done or self.drain.in_vain >= STRIKES

    def complaint(self) -> str:
        if self.start_error:
            return f"Cannot start {self.name} ({self.start_error}): check `ulimit -a`, and the disk."
        return f"{self.name} keeps exiting with {self.failed_with}: fix what {self.log} says.\n{self.tail()}"


class Supervisor:
    def __init__(
        self, phase: Callable[[], Phase | None] = lambda: None, status: Callable[[], dict[str, Any]] = dict
    ) -> None:
        """`phase` and `status` are the run's. They are asked for only when a user's program has failed."""
        self.phase, self._status = phase, status
        self.children: dict[str, Child] = {}
        self.failure: str | None = None  # why it supervises no more
        self._restarting = True
        self._spared: dict[int, process_tree.ProcessStat] = {}  # by pid; see `_spare`
        self._closing = False
        self._loan = TerminalLoan()
        self._borrowers: list[int] = []  # the groups that may have the terminal. The newest has it.
        self._changed = threading.Condition()
        self._guard_command = [sys.executable, "-I", "-S", parent_death.__file__, str(os.getpid())]
        self._guard = subprocess.Popen(
            self._guard_command,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            bufsize=0,
            start_new_session=True,
        )
        self._mark = process_tree.new_mark()
        self._tell_guard(self._mark)
        self._thread = threading.Thread(target=self._supervise, name="headrace-supervisor", daemon=True)
        self._thread.start()

    def add(self, *children: Child) -> None:
        """Start these processes, and return once each has been started."""
        with self._changed:
            self.children = self.children | {child.name: child for child in children}
            self._changed.notify_all()
            self._changed.wait_for(
                lambda: self.failure or all(c.starts or c.done or c.keeps_failing for c in children)
            )

    def remove(self, child: Child) -> None:
        """End it, and forget it once it has gone."""
        with self._changed:
            self.end(child)
            self._changed.wait_for(lambda: self.failure or not child.process)
            self.children = {name: other for name, other in self.children.items() if other is not child}

    def put_in_place_of(self, name: str, child: Child) -> None:
        """End the process of that name, and give the name to `child`, which is started if need be."""
        with self._changed:
            self.end(old := self.children[name])
            self._changed.wait_for(lambda: self.failure or not old.process)
            others = {other.name: other for other in self.children.values() if other is not child}
            child.name, child.done, child.held = name, child.finished, old.held
            child.restart = not child.has_terminal
            self.children = others | {name: child}

    def debugged(self) -> list[Child]:
        """The trainer that has the terminal and, during a retrain, its candidate; unless they have gone."""
        with self._changed:
            return [child for child in self.children.values() if child.has_terminal and not child.done]

    def failing(self) -> list[Child]:
        with self._changed:
            return [child for child in self.children.values() if child.keeps_failing]

    def pid(self, child: Child) -> int | None:
        with self._changed:
            return child.process.pid if child.process and not _has_exited(child.process) else None

    def signal(self, child: Child, number: int) -> None:
        """That process alone, if it is running."""
        with self._changed:
            if pid := self.pid(child):
                os.kill(pid, number)

    def interrupt(self, child: Child, start: int, number: int) -> None:
        """Have that start of a trainer end, and the next follow. A wrapper might not pass the signal on."""
        with self._changed:
            if child.process and child.starts == start:
                child.is_interrupted = True
                self._ask_to_end(child, number)

    def dismiss(self, child: Child, number: int) -> None:
        """Have it end by itself, for good. Its exit then says nothing."""
        with self._changed:
            child.restart = False
            if self.pid(child) and not child.is_dismissed:
                child.ended = child.is_dismissed = True
                self._ask_to_end(child, number)
                _signal(child, signal.SIGCONT)

    def _ask_to_end(self, child: Child, number: int) -> None:
        if number != signal.SIGKILL and (joined := self._joined(child)):
            process_tree.terminate(joined, number)
        else:
            _signal(child, number)

    def ask_for_stacks(self, child: Child) -> None:
        """Of each process that has joined as a trainer, into its log."""
        with self._changed:
            process_tree.terminate(self._joined(child), STACKS_SIGNAL)

    def _joined(self, child: Child) -> list[process_tree.ProcessStat]:
        pids = joined_processes(child.joined_file)
        return [each for each in self.processes(child) if each.pid in pids]

    def processes(self, child: Child) -> list[process_tree.ProcessStat]:
        """Its own, and all that it has started."""
        return process_tree.trees_of([self.pid(child)], self._mark, child.mark)

    def at_work(self) -> list[Child]:
        """The commands that have a process left, if only one that has detached itself."""
        marked = process_tree.marked_commands(self._mark)
        return [child for child in self.children.values() if child.process or child.mark in marked]

    def stop_restarting(self) -> None:
        self._restarting = False

    def end(self, child: Child) -> None:
        with self._changed:
            child.restart = False
            child.ended |= self.pid(child) is not None
            process_tree.kill_trees([self.pid(child)], self._mark, child.mark)
            self._kill(child)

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
                    self._lend_terminal()
                    if time.monotonic() > trimmed_at + 0.5:
                        trimmed_at = time.monotonic()
                        for child in self.children.values():
                            if not child.done:  # an ensemble leaves thousands that are
                                _trim(child.log)
                    self._changed.notify_all()
                    self._changed.wait(TICK_S)
            except OSError as error:
                self.failure = f"Cannot watch the run's processes ({error}): check `ulimit -a`."
            finally:
                self._end_all()
                self.failure = self.failure or "This run is over: make a new LocalRun."
                self._changed.notify_all()

    def _lend_terminal(self) -> None:
        self._loan.lend_to(self._borrowers[-1] if self._borrowers else None)

    def _tend(self, child: Child) -> None:
        if child.process and _has_exited(child.process) and not self._is_winding_up(child):
            self._reap(child)
            if child.code and not child.is_role:  # or its next start would run beside what is left
                process_tree.kill_trees([], self._mark, child.mark)
            self._judge(child)
            _trim(child.log)
        if child.process or child.done:
            return
        if not self._restarting or (child.starts and not child.restart):
            child.done = True
        elif not child.held and time.monotonic() >= child.due_at:
            # A program that fails after its loop must not do what follows the loop again, with no model.
            if child.starts and not child.is_role and self.phase() in (Phase.CLOSING, Phase.CLOSED):
                child.done = True
            elif child.starts and not child.may_restart():
                child.due_at = time.monotonic() + ASK_AGAIN_S
            else:
                self._try_to_start(child)

    def _is_winding_up(self, child: Child) -> bool:
        """Whether a signal has ended a wrapper, whose programs are still saving their work."""
        assert child.process is not None
        if child.is_dismissed:
            return self._is_at_work(child)
        if not (child.is_trainer and NOTICE_VARIABLE in child.env):
            return False
        ending = os.waitid(os.P_PID, child.process.pid, os.WEXITED | os.WNOWAIT)
        assert ending is not None
        code = ending.si_status if ending.si_code == os.CLD_EXITED else -ending.si_status
        others = (each for each in self._joined(child) if each.pid != ending.si_pid)
        return signal_in(code) == signal.SIGTERM and any(others)

    def _is_at_work(self, child: Child) -> bool:
        if child.is_dismissed and child.process and not self.pid(child):
            return any(each.pid != child.process.pid for each in self.processes(child))
        return self.pid(child) is not None

    def _try_to_start(self, child: Child) -> None:
        try:
            self._start(child)
        except OSError as error:  # such as a fork that fails, or a file system that is away for a while
            child.start_error, child.failed_with = str(error), CANNOT_START
            log.warning("%s", child.complaint())
            self._note_strikes(child, child.strikes + 1, first_pause_s=0.5)
            child.code = CANNOT_START if child.done else child.code
        else:
            child.start_error = ""
            # A rank's new start takes the failed one's place, even if a stop ends it.
            if child.failed_with and child.name.startswith("rank") and self.phase() is Phase.RUNNING:
                child.failed_with = 0

    def _start(self, child: Child) -> None:
        argv, env = child.argv, child.env | child.env_of_start(child.starts) | {self._mark: child.mark}
        if child.is_role or "HEADRACE_NAME" in env:  # that is a trainer, or a candidate for its place
            child.joined_file.unlink(missing_ok=True)
            env[JOINED_VARIABLE] = str(child.joined_file)
        child.log.parent.mkdir(exist_ok=True)  # somebody may have cleared the logs away
        with child.log.open("ab") as output:
            child.log_start = output.tell()
            child.process = subprocess.Popen(
                [*self._guard_command, *argv],
                env=env,
                cwd=child.cwd,
                stdin=None if child.has_terminal else subprocess.DEVNULL,
                stdout=output if child.stdout is None and not child.has_terminal else child.stdout,
                stderr=None if child.has_terminal else output,
                process_group=0,
            )
        if child.has_terminal:
            self._borrowers.append(child.process.pid)
            self._lend_terminal()
        self._tell_guard(child.process.pid)
        child.starts += 1
        child.started_at = time.monotonic()

    def _reap(self, child: Child) -> None:
        assert child.process is not None
        self._kill(child)  # until the leader is reaped, no stranger can have the group's number
        self._tell_guard(-child.process.pid)
        if child.has_terminal:
            self._borrowers.remove(child.process.pid)
            self._lend_terminal()
        code, child.process = child.process.wait(), None
        if child.is_interrupted:
            code, child.is_interrupted = -signal.SIGKILL, False
        if not (child.ended or self._closing):
            child.failed_with = code
        child.code = code

    def _kill(self, child: Child) -> None:
        """Its whole group, but for a bridge that is joining a stream."""
        may_be_bridge = child.process and "HEADRACE_RANKS" in child.env
        leader = child.process.pid if child.process else None
        if not (may_be_bridge and self._spare(process_tree.trees_of([leader], self._mark, child.mark))):
            _signal(child, signal.SIGKILL)

    def _spare(self, tree: list[process_tree.ProcessStat]) -> bool:
        """If a bridge among these is joining, it is left to end once it has. The others are killed."""
        if not (joining := process_tree.joining(tree)):
            return False
        process_tree.kill(tree)  # the writer may be among them, and its death ends the wait too
        for process in joining:
            if process.pid not in self._spared:
                log.warning(
                    "Waiting for the simulation to end a step: it would crash if the bridge that is joining "
                    "it were gone by then. If it never will, run `kill -9 %d`.",
                    process.pid,
                )
            self._spared[process.pid] = process
        return True

    def _judge(self, child: Child) -> None:
        """Decides whether, and when, a process that has just exited runs again."""
        assert child.code is not None
        lived_s = time.monotonic() - child.started_at
        if child.ended:
            child.done = True
            return
        if child.starts == 1 and child.code and not signal_in(child.code):
            last_words = _last_bytes(child.log, 8192, child.log_start).decode(errors="replace")
            child.first_failure = FirstFailure(child.code, lived_s, last_words)
        # A role may choose to crash and start afresh; only a refusal, or failing at once, counts against it.
        settled_s = ROLE_SETTLED_S if child.is_role and child.code != 2 else SETTLED_S
        # Kills count only in the drain, which would otherwise never end if one sample takes all the memory.
        is_draining = bool(child.code) and not child.is_role and self.phase() is Phase.DRAINING
        excused = was_killed(child.code) and not is_draining
        if is_draining and child.is_trainer:
            child.drain.note(self._status() if child.joined_file.exists() else {})
            excused = not child.drain.in_vain
        self._note_strikes(child, 0 if excused or lived_s > settled_s else child.strikes + 1)
        child.struck_after_s = max(child.struck_after_s, lived_s) if child.strikes else 0.0
        child.done |= child.finished

    def _note_strikes(self, child: Child, strikes: int, first_pause_s: float = 0.1) -> None:
        child.strikes = strikes
        child.due_at = time.monotonic() + min(first_pause_s * 2 ** min(strikes, 10), LONGEST_PAUSE_S)
        if strikes >= STRIKES and not child.is_role:
            child.done = not (child.is_trainer and self.phase() in (None, Phase.RUNNING))

    def _end_all(self) -> None:
        alive = [child for child in self.children.values() if child.process]
        trees = process_tree.trees_of({child.process.pid for child in alive if child.process}, self._mark)
        for child in alive:
            if not child.is_dismissed:
                _signal(child, signal.SIGTERM)
                _signal(child, signal.SIGCONT)
        deadline = time.monotonic() + TERM_GRACE_S
        while time.monotonic() < deadline and any(map(self._is_at_work, alive)):
            time.sleep(0.01)
        self._spare(trees)
        while process_tree.joining(self._spared.values()):
            time.sleep(TICK_S)
        for child in alive:
            self._reap(child)
        process_tree.kill(trees)
        process_tree.kill_trees([], self._mark)
        self._guard.kill()
        self._guard.communicate()

    def _tell_guard(self, line: int | str) -> None:
        assert self._guard.stdin is not None
        with contextlib.suppress(BrokenPipeError):
            self._guard.stdin.write(f"{line}\n".encode())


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
