"""Whether a long run stays flat: memory, descriptors and directories, read from the operating system.

The first third of a run is for buffers to fill. The last third's median is held against the middle third's,
since faults make spikes. Checkpoints must also never take twice their usual room, nor reach a new peak
beyond a third file, which passes through too rarely to be sure of seeing it early. Other directories go by
their peaks, since etcd's log is a slow sawtooth.

A process's memory is what is resident, together with what it has set aside and not yet touched: a feeder's
rings, and etcd's heap. Otherwise a fixed buffer that is first used late in the run would look like a leak.
"""

import contextlib
import re
import statistics
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

from check.cluster.etcd_memory import EtcdMemory

MIB = 1 << 20
GROWTH = 0.05  # allowed from one third to the next, on top of each gauge's slack
SLACK = {"memory MiB": 4.0, "descriptors": 3.0, "threads": 3.0, "disk MiB": 1.0}
HISTORY = ("segment", "archive")  # the ledger's, which is the one thing that may grow


@dataclass(frozen=True)
class Level:
    name: str
    gauge: str
    before: float
    after: float

    @property
    def flat(self) -> bool:
        return self.name.endswith(HISTORY) or self.after <= self.before * (1 + GROWTH) + SLACK[self.gauge]

    def __str__(self) -> str:
        return f"{self.name}: {self.gauge} went from {self.before:.1f} to {self.after:.1f}"


class Levels:
    def __init__(self, run: Path) -> None:
        self._run = run
        self.series: dict[tuple[str, str], list[tuple[float, float]]] = defaultdict(list)
        self._glimpsed: dict[Path, float] = {}  # peaks since the last sample
        self._etcd = EtcdMemory(run)

    def glance(self) -> None:
        """Call it often: a new checkpoint lies beside the old one so briefly that samples see it by luck."""
        for directory in self._run.glob("keeper-*/checkpoint"):
            self._glimpsed[directory] = max(_size(directory), self._glimpsed.get(directory, 0.0))

    def sample(self, pids: dict[str, int | None], at_s: float) -> None:
        for name, pid in pids.items():
            with contextlib.suppress(psutil.Error):
                if pid is not None:
                    process = psutil.Process(pid)
                    memory = _with_rings(process) if name.startswith("feeder") else process.memory_info().rss
                    self._process(name, process, memory, at_s)
                    for child in process.children() if name.startswith("keeper") else ():
                        if is_etcd(child):  # the other has no level to keep, as it lives for seconds
                            self.sample_etcd(name, child, at_s)
        for directory in filter(Path.is_dir, self._run.glob("keeper-*/*")):
            size = max(_size(directory), self._glimpsed.pop(directory, 0.0))
            self.series[str(directory.relative_to(self._run)), "disk MiB"].append((at_s, size))

    def sample_etcd(self, keeper: str, member: psutil.Process, at_s: float) -> None:
        self._process(f"{keeper}'s etcd", member, self._etcd.read(keeper, member), at_s)

    def _process(self, name: str, process: psutil.Process, memory_bytes: int, at_s: float) -> None:
        readings = {
            "memory MiB": memory_bytes / MIB,
            "descriptors": process.num_fds(),
            "threads": process.num_threads(),
        }
        for gauge, value in readings.items():
            self.series[name, gauge].append((at_s, value))

    def compare(self) -> Iterator[Level]:
        third_s = max(points[-1][0] for points in self.series.values()) / 3
        for (name, gauge), points in sorted(self._by_duty().items()):
            sawtooth = gauge == "disk MiB" and not name.endswith("checkpoint")
            since_s, summary = (0, max) if sawtooth else (third_s, statistics.median)
            before = [value for at_s, value in points if since_s <= at_s < 2 * third_s]
            after = [value for at_s, value in points if at_s >= 2 * third_s]
            if before and after:
                yield Level(name, gauge, summary(before), summary(after))
                if name.endswith("checkpoint"):
                    peak = max(value for _, value in points)
                    yield Level(f"{name}, half of its peak", gauge, summary(before), peak / 2)
                    earlier = max(value for at_s, value in points if at_s < 2 * third_s)
                    three_files = 1.5 * summary(before)  # a reading usually has an old one and a new
                    yield Level(f"{name}, its peak", gauge, max(earlier, three_files), max(after))

    def _by_duty(self) -> dict[tuple[str, str], list[tuple[float, float]]]:
        """The keeper in charge has more links, and they take turns. So theirs are compared busiest first."""
        series, moments = defaultdict(list), defaultdict(list)
        for (name, gauge), points in self.series.items():
            if name.startswith("keeper") and gauge == "descriptors":
                for at_s, value in points:
                    moments[re.sub(r"-\d+", "", name), at_s].append(value)
            else:
                series[name, gauge] = points
        for (role, at_s), values in moments.items():
            for place, value in enumerate(sorted(values, reverse=True), start=1):
                series[f"{role}, busiest-{place}", "descriptors"].append((at_s, value))
        return series


def is_etcd(child: psutil.Process) -> bool:
    """A keeper's other child compacts the ledger."""
    return not any("compaction" in word for word in child.cmdline()[:3])


def _with_rings(feeder: psutil.Process) -> int:
    """Its own memory, and all that its rings have been given, whether or not it has read those pages yet."""
    proc, rings = Path("/proc", str(feeder.pid)), {}
    try:
        status = dict(line.split(":", 1) for line in (proc / "status").read_text().splitlines())
        for descriptor in (proc / "fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if str(descriptor.readlink()).startswith("/memfd:"):
                    stat = descriptor.stat()
                    rings[stat.st_ino] = stat.st_blocks * 512
        resident, shared = (int(status[key].split()[0]) << 10 for key in ("VmRSS", "RssShmem"))
    except (OSError, KeyError):
        raise psutil.NoSuchProcess(feeder.pid) from None
    return resident - shared + max(shared, sum(rings.values()))


def _size(directory: Path) -> float:
    total = 0
    with contextlib.suppress(FileNotFoundError):
        for path in directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_blocks * 512
    return total / MIB
