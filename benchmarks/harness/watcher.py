"""Reads the sockets, memory and CPU time of a run's processes, and their children, from /proc.

Memory is each process's anonymous pages, plus each shared-memory file once, by the blocks that it holds.
That is read from counters. PSS would be the usual measure, but it walks every page table, so it is taken
once, after the window, in case some shared memory is mapped without an open file.
"""

import os
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

import psutil

PERIOD_S = 0.25
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


@dataclass
class Sweep:
    time: float
    machine_cpu_s: float  # since boot, whoever used it
    sockets: Counter[str] = field(default_factory=Counter)  # by role, the most in one process
    memory: Counter[str] = field(default_factory=Counter)  # bytes by role, and "shared"
    cpu_s: Counter[str] = field(default_factory=Counter)  # by role, so far, the dead included
    peak_bytes: Counter[str] = field(default_factory=Counter)  # by role, one process's highest RSS so far


class Sweeper:
    """Runs `watch` in a thread while in a `with` block. It must return once `_done` is set."""

    def __init__(self, watch: Callable[[], None]) -> None:
        self._done = threading.Event()
        self._thread = threading.Thread(target=watch, name="watcher")

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        died = not self._thread.is_alive()
        self._done.set()
        self._thread.join()
        if died:
            raise RuntimeError("The watcher died, so the peaks are unknown.")


class Watcher(Sweeper):
    """`pids` returns the processes by name."""

    def __init__(self, pids: Callable[[], dict[str, int]]) -> None:
        super().__init__(self._watch)
        self.sweeps: list[Sweep] = []
        self.lives: defaultdict[str, set[int]] = defaultdict(set)  # every pid that each name has had
        self._pids = pids
        self._cpu_s: dict[tuple[str, int], float] = {}

    def pss_bytes(self) -> int:
        """Of anonymous and shared memory. Slow."""
        total = 0
        for _, pid in self._processes():
            with suppress(FileNotFoundError, ProcessLookupError):
                total += pss_bytes(pid)
        return total

    def _watch(self) -> None:
        while True:
            self.sweeps.append(self._sweep())
            if self._done.wait(PERIOD_S):
                return

    def _sweep(self) -> Sweep:
        times = psutil.cpu_times()
        sweep = Sweep(time.monotonic(), times.user + times.nice + times.system + times.irq + times.softirq)
        shared: dict[tuple[int, int], int] = {}
        for role, pid in self._processes():
            # The files of a process that is exiting belong to root.
            with suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                sweep.sockets[role] = max(sweep.sockets[role], _read_descriptors(pid, shared))
                sweep.memory[role] += _sum_bytes(f"/proc/{pid}/status", ("RssAnon:",))
                sweep.peak_bytes |= {role: _sum_bytes(f"/proc/{pid}/status", ("VmHWM:",))}
                stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                self._cpu_s[role, pid] = (int(stat[11]) + int(stat[12])) / TICKS_PER_S
        sweep.memory["shared"] = sum(shared.values())
        for (role, _), cpu_s in self._cpu_s.items():
            sweep.cpu_s[role] += cpu_s
        sweep.cpu_s["driver"] = time.process_time()
        return sweep

    def _processes(self) -> list[tuple[str, int]]:
        """Each as (role, pid). A keeper's child is its etcd member; any other has its parent's role."""
        children = defaultdict(list)
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                children[process.ppid()].append(process.pid)
        found = []
        for name, pid in self._pids().items():
            self.lives[name].add(pid)
            found.append((name.rpartition("-")[0], pid))
        for role, pid in found:  # grows as it goes
            found += [("etcd" if role == "keeper" else role, child) for child in children[pid]]
        return found


def pss_bytes(pid: int) -> int:
    """A process's anonymous memory, and its share of the shared memory that it has touched."""
    return _sum_bytes(f"/proc/{pid}/smaps_rollup", ("Pss_Anon:", "Pss_Shmem:"))


def _read_descriptors(pid: int, shared: dict[tuple[int, int], int]) -> int:
    """Returns how many sockets the process has open, and adds its shared-memory files to `shared`."""
    sockets = set()
    for number in os.listdir(f"/proc/{pid}/fd"):
        path = f"/proc/{pid}/fd/{number}"
        try:
            target = os.readlink(path)
            if target.startswith("socket:"):
                sockets.add(target)
            elif target.startswith(("/memfd:", "/dev/shm/")):
                stat = os.stat(path)
                shared[stat.st_dev, stat.st_ino] = stat.st_blocks * 512
        except FileNotFoundError:
            continue  # closed since it was listed
    return len(sockets)


def _sum_bytes(path: str, labels: tuple[str, ...]) -> int:
    with open(path) as lines:
        return sum(int(line.split()[1]) * 1024 for line in lines if line.startswith(labels))
