"""Stands between Slurm and one of the simulation's ranks, so that a warned rank can write its restart file.

    task.py WARNED COMMAND...      run as a script, with no site packages

Slurm ends a task's other processes when the task exits, and all the other tasks if it exits with an error. A
warning does both by accident: it kills the shell that started the solver, and the first rank to finish its
file may exit with 143. So once the launcher has filled the file WARNED, a task lasts until all that it
started has exited, and then exits with 0. In any other case it exits as its command did.

Some sites send a signal to every process of a task, and others only to this one. An idle child, the witness,
shows which it was, so that the command gets each signal once.
"""

import contextlib
import ctypes
import os
import resource
import select
import signal
import sys
import time

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
WITNESS_S = 0.5  # for Slurm to get round to the witness
LAUNCHER_S = 15.0  # for the launcher to hear of a notice that this task has had
NAMES = "HUP", "INT", "QUIT", "ABRT", "USR1", "USR2", "ALRM", "TERM", "URG", "XCPU"
PASSED_ON = {*(signal.Signals[f"SIG{name}"] for name in NAMES), *range(signal.SIGRTMIN, signal.SIGRTMAX + 1)}


class Witness:
    def __init__(self) -> None:
        self._reports, reporting = os.pipe()
        self.pid = os.fork()
        if not self.pid:
            ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
            with contextlib.suppress(OSError):
                while True:
                    os.write(reporting, bytes([signal.sigwait(PASSED_ON)]))
            os._exit(0)
        os.close(reporting)
        self._had: list[int] = []

    def has_had(self, number: int) -> bool:
        while number not in self._had and select.select([self._reports], [], [], WITNESS_S)[0]:
            if not (report := os.read(self._reports, 1)):
                break
            self._had += report
        if number not in self._had:
            return False
        self._had.remove(number)
        return True

    def end(self) -> None:
        with contextlib.suppress(ProcessLookupError, ChildProcessError):
            os.kill(self.pid, signal.SIGKILL)
            os.waitpid(self.pid, 0)


def start(command: list[str], mask: set[int | signal.Signals]) -> int:
    if pid := os.fork():
        return pid
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(ignored_by_python, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    with open("/proc/self/environ", "rb") as file:  # Python adds a locale to its own
        env = dict(each.partition(b"=")[::2] for each in file.read().split(b"\0") if each)
    try:
        with contextlib.suppress(FileNotFoundError):
            os.execvpe(command[0], command, env)
        os.execve(command[0], command, env)  # as srun does, it looks in the working directory last
    except OSError as error:
        print(f"Cannot run {command[0]} ({error.strerror}): check --simulation.", file=sys.stderr, flush=True)
    os._exit(127)


def children() -> set[int]:
    """With the orphans that this process has adopted."""
    found = set()
    for pid in filter(str.isdecimal, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError), open(f"/proc/{pid}/stat", "rb") as file:
            if int(file.read().rpartition(b")")[2].split()[1]) == os.getpid():
                found.add(int(pid))
    return found


def is_warned(path: str, patience_s: float) -> bool:
    give_up_at = time.monotonic() + patience_s
    while True:
        # A network file system may show an old size for a file that is not opened.
        with contextlib.suppress(OSError), open(path, "rb") as file:
            if file.read(1):
                return True
        if time.monotonic() >= give_up_at:
            return False
        time.sleep(0.2)


def follow(command: int, witness: Witness) -> tuple[int, dict[int, bool]]:
    """Returns its exit code; and the signals that came, with whether Slurm left each to this process."""
    signals: dict[int, bool] = {}
    while True:
        if (number := signal.sigwait({*PASSED_ON, signal.SIGCHLD})) != signal.SIGCHLD:
            signals[number] = not witness.has_had(number)
            if signals[number]:
                os.kill(command, number)
            continue
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if ended[0] == command:
                # Its own signal may have come first.
                late = dict.fromkeys(signal.sigpending() & PASSED_ON, False)
                return os.waitstatus_to_exitcode(ended[1]), late | signals


def outlast_orphans(code: int, signals: dict[int, bool]) -> None:
    """A process that has died of a signal has not passed it on, so those that it leaves get it from here."""
    told = set[int]()
    with contextlib.suppress(ChildProcessError):
        while True:
            orphans = children() - told
            told |= orphans
            for pid in orphans if signals.get(-code) else ():
                os.kill(pid, -code)
            code = os.waitstatus_to_exitcode(os.wait()[1])


def main(warned: str, command: list[str]) -> int:
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, {*PASSED_ON, signal.SIGCHLD})
    witness = Witness()
    code, signals = follow(start(command, mask), witness)
    witness.end()
    # The launcher fills the file before it sends a warning, but only after Slurm has sent a notice.
    may_be_noticed = code != 0 and (signal.SIGTERM in signals or code == -signal.SIGTERM)
    if is_warned(warned, LAUNCHER_S if may_be_noticed else 0.0):
        outlast_orphans(code, signals)
        return 0
    if code < 0:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # the command's is the one to keep
        if code != -signal.SIGKILL:
            signal.signal(-code, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {-code})
        os.kill(os.getpid(), -code)
    return code


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], sys.argv[2:]))
