"""A `headrace.LocalRun` of the observed scripts, watched from outside."""

import contextlib
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

import headrace
from observer import boxes, meshes, records
from observer.checks import Verdict, check
from observer.watch import Progress, Usage
from observer.workload import Workload

CHECKPOINT_EVERY_S = 2.0
COMPACT_AFTER_MB = 0.15  # which this workload files in about four seconds
PATIENCE_S = 90.0  # for anything that must happen at all; speed is judged elsewhere


def settings(group_size: int, workload: Workload) -> dict:
    chosen = {
        "simulation": {"ring_mb": workload.ring_mb},
        "staging": {
            "group_size": group_size,
            "unseen_mb": workload.unseen_mb,
            "reservoir_mb": 2,
            "held_out_mb": 1,
        },
        "training": {
            "checkpoint_every_s": CHECKPOINT_EVERY_S,
            "update_log_mb": 24,
            "wire_dtype": workload.wire_dtype,
            "held_out_share": workload.held_out_share,
            "held_out_steps": _held_out_steps(workload),
        },
    }
    if workload.compaction:
        chosen["ledger"] = {"compact_after_mb": COMPACT_AFTER_MB}
    if workload.tls:
        chosen["run"] = {"tls": "all"}
    return chosen


def _held_out_steps(workload: Workload) -> int:
    if workload.boxes:
        return boxes.HELD_OUT_STEPS
    return 2 * meshes.TARGET_AFTER if workload.meshes else 1


def setup(nodes: int, workload: Workload) -> records.Setup:
    held_out = workload.held_out_share, _held_out_steps(workload)
    return records.Setup(nodes, workload.overload, CHECKPOINT_EVERY_S, workload.wire_dtype, *held_out)


class Stuck(Exception):
    """The run stopped making progress. It is on record as a violation."""


@dataclass
class ObservedRun:
    """`env` goes to every process. Its PYTHONPATH may lead to a sitecustomize that plants a bug."""

    directory: Path
    workload: Workload = field(default_factory=Workload)
    feeders: int = 2
    stagers: int = 6
    keepers: int = 3
    group_size: int = 2
    keeper_addresses: list[str] | None = None
    env: dict[str, str] = field(default_factory=dict)
    wrap: Callable[[str, list[str]], list[str]] = lambda name, argv: argv

    def __post_init__(self) -> None:
        self.records = self.directory / "records"
        self.orders = self.records / "orders"
        self.orders.mkdir(parents=True)
        self.recorder = records.Recorder(self.records, "watch", "run")
        self.recorder.write(setup(self.feeders + self.stagers + self.keepers, self.workload))
        self.progress = Progress(self.records)
        self._usage = Usage(self.directory)
        self._first_feeders: set[int] = set()

    @contextlib.contextmanager
    def launched(self) -> Iterator[None]:
        """Start every process. Entering again resumes the run. Being stuck ends the block early."""
        paths = [self.env.get("PYTHONPATH"), os.environ.get("PYTHONPATH"), str(Path(__file__).parents[1])]
        env = self.env | {
            "PYTHONPATH": os.pathsep.join(filter(None, paths)),
            "OBSERVER_RECORDS": str(self.records),
            "OBSERVER_WORKLOAD": msgspec.json.encode(self.workload).decode(),
            "OMP_NUM_THREADS": "1",
            "OPENBLAS_NUM_THREADS": "1",
        }
        chosen = settings(self.group_size, self.workload)
        if self.keeper_addresses:
            chosen.setdefault("run", {})["keepers"] = self.keeper_addresses
        with headrace.LocalRun(
            self.directory,
            simulation=[sys.executable, "-m", "observer.simulation"],
            training=[sys.executable, "-m", "observer.training"],
            ranks=self.workload.ranks,
            trainers=self.workload.trainers,
            feeders=self.feeders,
            stagers=self.stagers,
            keepers=self.keepers,
            settings=chosen,
            env=env,
            wrap=self.wrap,
            restart_ranks=True,
        ) as self.local:
            self._first_feeders = self._first_feeders or self._feeder_pids()
            over = threading.Event()
            watcher = threading.Thread(target=self._watch, args=(over,), daemon=True)
            watcher.start()
            try:
                yield
            except Stuck as stuck:
                self.recorder.write(records.Stuck(f"{stuck}; status: {headrace.status(self.directory)}"))
            finally:
                over.set()
                watcher.join()

    def _feeder_pids(self) -> set[int]:
        return {pid for name, pid in self.local.pids().items() if name.startswith("feeder")}

    def _watch(self, over: threading.Event) -> None:
        ticks = 0
        while not over.wait(0.025):
            self.progress.follow()
            if ticks % 20 == 0:
                self._usage.sample(self.local.pids())
            ticks += 1

    def until(self, what: str, condition: Callable[[], object], patience_s: float = PATIENCE_S) -> None:
        end = time.monotonic() + patience_s
        while not condition():
            if time.monotonic() > end:
                raise Stuck(f"waited {patience_s:.0f} s for {what}")
            time.sleep(0.02)

    def advance(self, versions: int) -> None:
        target = len(self.progress.version_times) + versions
        self.until(f"{versions} new versions", lambda: len(self.progress.version_times) >= target)

    def settle(self) -> None:
        """Wait until every trainer that is running has contributed."""

        def everyone_trains() -> bool:
            pids = {pid for name, pid in self.local.pids().items() if name.startswith("trainer") and pid}
            return len(pids) >= self.workload.trainers and pids <= self.progress.training

        self.until("every trainer to contribute", everyone_trains)

    def calm(self, seconds: float) -> float:
        """Leave the run alone for a while, and return its goodput."""
        start, commits = time.monotonic(), len(self.progress.commits)
        time.sleep(seconds)
        self.recorder.write(records.Calm(seconds, len(self.progress.commits) - commits))
        return self.progress.goodput(start, time.monotonic())

    def finish(self) -> None:
        if self._feeder_pids() == self._first_feeders:
            self.recorder.write(records.FeedersSurvived())
        (self.orders / "finish").touch()
        failure: list[Exception] = []

        def wait() -> None:
            try:
                self.local.wait()
            except headrace.HeadraceError as error:
                failure.append(error)

        waiter = threading.Thread(target=wait, daemon=True)
        waiter.start()
        self.until("the run to close", lambda: not waiter.is_alive())
        if failure:
            raise Stuck(f"the run did not close: {failure[0]}")

    def verdict(self) -> Verdict:
        """To be asked once, when no process is left."""
        for finding in self._usage.findings():
            self.recorder.write(finding)
        self.recorder.close()
        return check([self.records], self.directory)
