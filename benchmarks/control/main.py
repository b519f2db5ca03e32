"""Three real keepers, with etcd, under the control traffic of 8,192 feeders and 2,048 stagers.

Those are puppets (puppets.py) on the real relay trees. All start at once. After a steady stretch the leader's
process is killed with its etcd member, and then a row's worth of stagers. A thread's share is its processor
time over the worst five seconds, so it also counts on a busy machine, if the versions keep their rate.

The stagers that are killed have a process of their own, in which every link is a socket. Its share is that
of a whole row with both relays, and so more than any one relay's.
"""

import argparse
import math
import multiprocessing
import os
import shutil
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import psutil

from benchmarks.control import crowd
from benchmarks.harness.drive import add_directory_options, new_directory
from benchmarks.topology.roles import die_with_parent
from benchmarks.topology.site import GONE, live_status
from headrace.core.settings.run import Run
from headrace.keeper.service import run_keeper
from headrace.launch.rundir import create_run, free_keepers
from headrace.stager.service import serve

SWEEP_EVERY_S, ASK_EVERY_S, WINDOW_S, PATIENCE_S = 0.1, 1.0, 5.0, 60.0
PARAMETERS = 1_100_000  # enough slices for every stager to own one, which makes the most statuses


def first_trainer(run: Path) -> None:
    """The puppets have no weights to give, so a real trainer makes version 0. It then waits for samples."""
    from benchmarks.harness.model import Learner
    from headrace import Trainer

    learner = Learner(PARAMETERS, 0, "")
    next(iter(Trainer(learner.model, learner.optimizer, run=run, node="first").batches(1)))


class Stage:
    """The processes, and the worst that is seen of them in each phase."""

    def __init__(self, directory: Path) -> None:
        self.run, self._logs = directory / "run", directory
        self.processes: dict[str, Any] = {}
        self.status: dict[str, Any] = {}
        self.phases: dict[str, dict[str, Any]] = {}
        self._context = multiprocessing.get_context("fork")
        self.puppet_sockets = self._context.RawArray("i", 1)
        self._readings: deque[tuple[float, Counter]] = deque()
        self._asked_at = 0.0

    def start(self, name: str, play: Callable[[], object]) -> None:
        def live() -> None:
            die_with_parent()
            log = os.open(self._logs / f"{name}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
            os.dup2(log, 2)
            play()

        self.processes[name] = self._context.Process(target=live)
        self.processes[name].start()

    def start_crowd(self, name: str, cast: Callable, is_wired: bool = False) -> None:
        self.start(name, partial(crowd.play, self.run, cast, is_wired, self.puppet_sockets))

    def kill(self, *names: str) -> None:
        for process in map(self.processes.pop, names):
            with suppress(*GONE):
                for each in [parent := psutil.Process(process.pid), *parent.children(recursive=True)]:
                    each.kill()
            process.join()

    def watch(self, phase: str, until: Callable[[dict[str, Any]], bool], least_s: float = 0.0) -> None:
        """For at least so long, and until the run's status is as wanted."""
        began, before, first = time.monotonic(), self._cpu_s(), self.status.get("version", 0)
        if self.status:
            print(f"{phase}: the leader is process {self._leader()}", flush=True)
        shares, sockets, took_s = Counter(), Counter(), None
        self.status, self.puppet_sockets[0] = {}, 0
        while took_s is None or time.monotonic() < began + least_s or not self.status:
            time.sleep(SWEEP_EVERY_S)
            shares |= self._shares()
            sockets |= self._sockets()
            if (now := time.monotonic()) > self._asked_at + ASK_EVERY_S:
                self._asked_at, self.status = now, live_status(self.run)
                if took_s is None and self.status and until(self.status):
                    took_s = time.monotonic() - began
            if now > began + PATIENCE_S + least_s:
                seen = {key: self.status.get(key) for key in ("version", "trainers", "feeders")}
                raise SystemExit(f"The {phase} did not end ({seen}): see the logs in {self._logs}.")
        seconds, versions = time.monotonic() - began, self.status["version"] - first
        leader = self._leader()
        self.phases[phase] = {
            "took_s": round(took_s, 1),
            "versions_s": round(versions / seconds, 2),
            "leader_ms_a_version": round(
                1000 * (self._cpu_s() - before)["keeper", leader] / max(1, versions)
            ),
            "shares": {role: round(share, 2) for role, share in shares.most_common(4)},
            "sockets": dict(sockets) | {"puppet": self.puppet_sockets[0]},
        }
        print(phase, self.phases[phase], flush=True)

    def _leader(self) -> int:
        return self.processes[f"keeper-{self.status['keeper']}"].pid

    def _watched(self) -> list[tuple[str, psutil.Process]]:
        found = []
        for name, process in self.processes.items():
            role = name.partition("-")[0]
            with suppress(*GONE):
                found += [(role, psutil.Process(process.pid))] * (role in ("keeper", "row"))
                for task in Path(f"/proc/{process.pid}/task").iterdir() if role == "keeper" else ():
                    children = (psutil.Process(int(pid)) for pid in (task / "children").read_text().split())
                    found += [
                        ("etcd" if "etcd" in child.name() else "compactor", child) for child in children
                    ]
        return found

    def _cpu_s(self) -> Counter:
        """By role and thread. Compacting is left out: it runs beside the rounds, and `ledger` measures it."""
        spent = Counter()
        for role, process in self._watched():
            with suppress(*GONE):
                for thread in process.threads() if role != "compactor" else ():
                    spent[role, thread.id] = thread.user_time + thread.system_time
        return spent

    def _shares(self) -> Counter:
        readings, now = self._readings, time.monotonic()
        if readings and now < readings[-1][0] + WINDOW_S / 10:
            return Counter()
        readings.append((now, self._cpu_s()))
        while len(readings) > 1 and readings[1][0] <= now - WINDOW_S:
            readings.popleft()
        shares = defaultdict(float)
        for (role, _), cpu_s in (readings[-1][1] - readings[0][1]).items():
            shares[role] = max(shares[role], cpu_s / max(WINDOW_S, now - readings[0][0]))
        return Counter(shares)

    def _sockets(self) -> Counter:
        most = Counter()
        for role, process in self._watched():
            count = 0
            with suppress(*GONE):
                for fd in Path(f"/proc/{process.pid}/fd").iterdir() if role in ("keeper", "etcd") else ():
                    with suppress(*GONE):
                        count += os.readlink(fd).startswith("socket:")
            most |= Counter({role: count})
        return most


def shares_of(numbers: range, parts: int) -> list[range]:
    size = -(-len(numbers) // parts)
    return [numbers[first : first + size] for first in range(0, len(numbers), size)]


def play(stage: Stage, options: argparse.Namespace) -> None:
    def keeper(index: int) -> None:
        stage.start(f"keeper-{index}", lambda: run_keeper(Run.open(stage.run), index, resume=None))

    def has(trainers: int, after: int = 0) -> Callable[[dict[str, Any]], bool]:
        wanted = trainers, options.feeders
        return lambda status: (status["trainers"], status["feeders"]) == wanted and status["version"] > after

    for index in range(3):
        keeper(index)
    stage.start("first-stager", lambda: serve(Run.open(stage.run), "first", "127.0.0.1"))
    stage.start("first-trainer", partial(first_trainer, stage.run))
    stage.watch("set-up", lambda status: status["committed"] == 0)
    stage.kill("first-trainer", "first-stager")
    stage.watch("set-up", lambda status: not status["groups"])
    del stage.phases["set-up"]

    round_s, row = 1 / options.rate, round(math.sqrt(options.stagers / 2))
    stage.start_crowd("row", partial(crowd.stagers, range(row), round_s), is_wired=True)
    for numbers in shares_of(range(row, options.stagers), options.processes):
        stage.start_crowd(f"stagers-{numbers[0]}", partial(crowd.stagers, numbers, round_s))
    for numbers in shares_of(range(options.feeders), options.processes):
        stage.start_crowd(f"feeders-{numbers[0]}", partial(crowd.feeders, numbers))
    stage.watch("start", has(options.stagers), WINDOW_S)
    stage.watch("settling", has(options.stagers), WINDOW_S)
    stage.watch("steady", has(options.stagers), options.seconds)
    if not options.calm:
        stage.kill(f"keeper-{(leader := stage.status['keeper'])}")
        keeper(leader)
        stage.watch("new leader", has(options.stagers, stage.status["version"] + 20), 2 * WINDOW_S)
        stage.kill("row")
        stage.watch("dead row", has(options.stagers - row), 2 * WINDOW_S)


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks control", description=__doc__)
    parser.add_argument("--stagers", type=int, default=2048)
    parser.add_argument("--feeders", type=int, default=8192)
    parser.add_argument("--rate", type=float, default=10.0, help="the most versions a second")
    parser.add_argument("--seconds", type=float, default=20.0, help="of the steady stretch")
    parser.add_argument("--calm", action="store_true", help="kill nothing")
    cores = len(os.sched_getaffinity(0))
    parser.add_argument("--processes", type=int, default=max(1, cores // 4), help="for each role")
    add_directory_options(parser)
    options = parser.parse_args(argv)
    stage = Stage(directory := new_directory("control", options.under))
    with free_keepers(3) as keepers:
        stage.run.mkdir()
        create_run(stage.run, {"run": {"keepers": keepers}, "training": {"checkpoint_every_s": 3600.0}})
        try:
            play(stage, options)
        finally:
            stage.kill(*stage.processes)
    if not options.keep:
        shutil.rmtree(directory)
    phases, steady = stage.phases.values(), stage.phases["steady"]
    return {
        "busiest_thread_share": max(max(phase["shares"].values()) for phase in phases),
        "max_sockets": max(max(phase["sockets"].values()) for phase in phases),
        "versions_s": steady["versions_s"],
        "leader_ms_a_version": steady["leader_ms_a_version"],
        "stagers": options.stagers,
        "feeders": options.feeders,
    }
