"""A thousand processes on one machine: starting them, and reading their sockets and CPU time from /proc."""

import json
import os
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

import psutil

from benchmarks.harness.drive import ROOT
from benchmarks.harness.records import Desk
from benchmarks.harness.watcher import Sweeper
from benchmarks.topology.roles import MAX_SHARED_FILES, members, owners_path
from headrace.core.messages import Ask
from headrace.core.settings.run import Run
from headrace.transport.keepers import ask

SWEEP_EVERY_S = 0.1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
GONE = (FileNotFoundError, ProcessLookupError, PermissionError, psutil.NoSuchProcess)


def role_of(name: str) -> str:
    return name.partition("-")[0].removesuffix("s")


class Site:
    """Its processes die with it. A keeper, stager or trainer that fails is started again by `tend`."""

    def __init__(self, desk: Desk, niceness: dict[str, int]) -> None:
        self.pids: dict[str, int] = {}
        self.starts: Counter[str] = Counter()
        self.crashes: list[str] = []
        self._desk, self._niceness, self._killed = desk, niceness, set()
        (desk.directory / "logs").mkdir()
        path = os.pathsep.join(filter(None, [str(ROOT), os.environ.get("PYTHONPATH")]))
        self._nurseries = {
            kind: subprocess.Popen(
                [sys.executable, "-m", "benchmarks.topology.roles", desk.directory, kind],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
                env=os.environ | {"PYTHONPATH": path, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"},
            )
            for kind in ("trainers", "others")
        }

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for nursery in self._nurseries.values():
            nursery.kill()
            nursery.communicate()

    def start(self, name: str) -> None:
        if role_of(name) == "feeder":
            owners_path(self._desk, name).write_bytes(bytes(MAX_SHARED_FILES))
        self.pids[name] = int(self._ask("trainers" if role_of(name) == "trainer" else "others", name))
        self.starts[name] += 1
        with suppress(ProcessLookupError):
            os.setpriority(
                os.PRIO_PROCESS, self.pids[name], os.nice(0) + self._niceness.get(role_of(name), 0)
            )

    def kill(self, name: str) -> None:
        self._killed.add(name)
        os.kill(self.pids[name], signal.SIGKILL)

    def tend(self) -> None:
        for kind in self._nurseries:
            for name, code in json.loads(self._ask(kind, "")).items():
                del self.pids[name]
                if name in self._killed:
                    self._killed.remove(name)
                elif code:
                    self.crashes.append(f"{name} exited with {code}")
                    if role_of(name) in ("keeper", "stager", "trainer"):
                        self.start(name)

    def tend_until(self, moment: float) -> None:
        while (left_s := moment - time.monotonic()) > 0:
            self.tend()
            time.sleep(min(left_s, 0.25))

    def processes(self) -> dict[str, int]:
        """With each keeper's etcd member."""
        pids = self.pids.copy()
        for name in [name for name in pids if role_of(name) == "keeper"]:
            with suppress(*GONE):
                for task in Path(f"/proc/{pids[name]}/task").iterdir():
                    for child in (task / "children").read_text().split():
                        pids[name.replace("keeper", "etcd")] = int(child)
        return pids

    def cpu_s(self) -> Counter[str]:
        """Of each live process, so far."""
        return Counter({name: cpu_s(pid) for name, pid in self.processes().items()})

    def _ask(self, kind: str, line: str) -> str:
        nursery = self._nurseries[kind]
        print(line, file=nursery.stdin, flush=True)
        return nursery.stdout.readline()


def live_status(run_dir: Path) -> dict[str, Any]:
    """Empty if no keeper answers in time, where `headrace.status` would go on to read the whole ledger."""
    answer = ask(Run.open(run_dir), Ask(), 2.0).answer
    return answer.status if answer else {}


def cpu_s(pid: int) -> float:
    with suppress(*GONE):
        stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return (int(stat[11]) + int(stat[12])) / TICKS_PER_S
    return 0.0


class SocketWatch(Sweeper):
    """The most sockets that any one keeper, etcd, stager, trainer, feeder or rank had, in each phase.

    To sweep a thousand processes ten times a second, it reads the descriptors' kinds only where there are
    more descriptors than the peak so far.
    """

    def __init__(self, desk: Desk, site: Site) -> None:
        super().__init__(self._watch)
        self.phase = "start"
        self.peaks: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self.sweeps = 0
        self._desk, self._site = desk, site

    def _watch(self) -> None:
        while not self._done.wait(SWEEP_EVERY_S):
            peaks = self.peaks[self.phase]
            for name, pid in self._site.processes().items():
                role = role_of(name)
                with suppress(*GONE):
                    peaks[role] = max(peaks[role], self._count(name, f"/proc/{pid}/fd", peaks[role]))
            self.sweeps += 1

    def _count(self, name: str, directory: str, peak: int) -> int:
        """Exact if it is above `peak`."""
        sharers = len(members(name))
        if sharers == 1:
            # Since Linux 6.2 the directory's size is the number of descriptors.
            if 0 < os.stat(directory).st_size <= peak:
                return 0
            return _sockets(directory, os.listdir(directory))
        if role_of(name) == "rank":  # all alike, and they open nothing after their start
            return (
                0 if peak and self.sweeps % 16 else -(-_sockets(directory, os.listdir(directory)) // sharers)
            )
        owners, by_owner = owners_path(self._desk, name).read_bytes(), defaultdict(list)
        for fd in os.listdir(directory):
            by_owner[owners[int(fd)]].append(fd)
        by_owner.pop(0, None)
        return max((_sockets(directory, fds) for fds in by_owner.values() if len(fds) > peak), default=0)


def _sockets(directory: str, fds: list[str]) -> int:
    found = set()
    for fd in fds:
        with suppress(FileNotFoundError):
            found.add(os.readlink(f"{directory}/{fd}"))
    return sum(target.startswith("socket:") for target in found)
