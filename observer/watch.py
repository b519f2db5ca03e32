"""Watching a live run: its processes through the operating system, and its progress through the records."""

import contextlib
import os
import re
import time
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import psutil

from observer import records
from observer.levels import is_etcd
from observer.samples import MARKER


def samples_on_disk(directory: Path) -> Iterator[Path]:
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and MARKER in path.read_bytes():
                yield path


def alive(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


class Usage:
    """Peaks by sampling, so a spike between two samples is missed."""

    def __init__(self, run: Path, *logs: Path) -> None:
        self._searched = [directory.resolve() for directory in (run, *logs)]
        self._peaks: dict[str, records.Usage] = {}
        self._processes: dict[psutil.Process, str] = {}
        self._shared: set[str] = set()
        self._written: set[tuple[str, str]] = set()

    def sample(self, pids: dict[str, int | None]) -> None:
        for name, pid in pids.items():
            with contextlib.suppress(psutil.Error, OSError):
                if pid is not None:
                    process = psutil.Process(pid)
                    self._sample(name, process)
                    for child in process.children() if name.startswith("keeper") else ():
                        self._sample(f"{name}'s {'etcd' if is_etcd(child) else 'compactor'}", child)

    def _sample(self, name: str, process: psutil.Process) -> None:
        self._processes[process] = name
        targets = {}
        for fd in os.scandir(f"/proc/{process.pid}/fd"):
            with contextlib.suppress(OSError):  # a link's own mode tells how the file was opened
                targets[os.readlink(fd)] = bool(fd.stat(follow_symlinks=False).st_mode & 0o200)
        peak = self._peaks.setdefault(name, records.Usage(name, 0, 0))
        peak.sockets = max(peak.sockets, sum(target.startswith("socket:") for target in targets))
        peak.memory_bytes = max(peak.memory_bytes, process.memory_info().rss)
        maps = Path(f"/proc/{process.pid}/maps").read_text()
        self._shared |= set(re.findall(r"/dev/shm/\S+", " ".join([maps, *targets])))
        for target, writable in targets.items():
            elsewhere = not target.startswith((*map(str, self._searched), "/dev/", "/memfd:", "/proc/"))
            if writable and target.startswith("/") and elsewhere and "__pycache__" not in target:
                self._written.add((name, target))

    def peaks(self) -> list[records.Usage]:
        return list(self._peaks.values())

    def findings(self) -> Iterator[records.Event]:
        """To be asked once the run is over."""
        yield from self.peaks()
        for process, name in self._processes.items():
            if alive(process):
                yield records.Litter(f"{name} was left running")
        for path in self._shared:
            if os.path.exists(path):
                yield records.Litter(f"shared memory was left behind: {path}")
        for directory in self._searched:
            for path in samples_on_disk(directory):
                yield records.Litter(f"sample bytes reached the disk: {path}")
        for name, path in self._written:
            if name.startswith(("feeder", "stager")):  # they hold samples, and have no business with files
                yield records.Litter(f"{name} wrote to {path}")


class Progress:
    """Follows the trainers' records as they grow, and times them by this process's clock alone."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._offsets: dict[Path, int] = {}
        self.version = -1
        self.version_times: list[float] = []  # when each new update was first seen
        self.intake: list[tuple[float, int]] = []  # fresh samples in applied gradients
        self.commits: set[int] = set()
        self.ready: set[int] = set()  # the pids of trainers that have got as far as calling Headrace
        self.training: set[int] = set()  # and of those that have had a gradient applied
        self._pids: dict[Path, int] = {}

    def follow(self) -> None:
        for path in self._directory.glob("trainer.*.jsonl"):
            offset = self._offsets.get(path, 0)
            if path.stat().st_size > offset:
                with path.open("rb") as file:
                    file.seek(offset)
                    *lines, partial = file.read().split(b"\n")
                    self._offsets[path] = file.tell() - len(partial)
                for line in lines:
                    self._see(path, records.DECODER.decode(line), time.monotonic())

    def _see(self, path: Path, event: records.Event, now: float) -> None:
        if isinstance(event, records.Started):
            self._pids[path] = event.pid
            self.ready.add(event.pid)
        elif isinstance(event, records.Moved) and event.how == "update" and event.version > self.version:
            self.version = event.version
            self.version_times.append(now)
        elif isinstance(event, records.Stepped) and event.status == "applied":
            self.training.add(self._pids[path])
            self.intake.append((now, event.fresh))
        elif isinstance(event, records.SawCommit):
            self.commits.add(event.version)

    def goodput(self, start: float, end: float) -> float:
        """In fresh samples a second."""
        return sum(fresh for when, fresh in self.intake if start <= when < end) / (end - start)

    def longest_gap_s(self, start: float, end: float) -> float:
        times = [start, *(when for when in self.version_times if start < when < end), end]
        return max(later - earlier for earlier, later in pairwise(times))
