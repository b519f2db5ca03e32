"""Three real keepers with etcd, crowds of puppets, and what is seen of their processes from outside."""

import multiprocessing
import os
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import psutil

from benchmarks.control import crowd
from benchmarks.topology.roles import die_with_parent
from benchmarks.topology.site import GONE, live_status
from headrace.core.settings.run import Run
from headrace.keeper.service import run_keeper
from headrace.launch.rundir import create_run, free_keepers
from headrace.stager.service import serve

SWEEP_EVERY_S, ASK_EVERY_S, WINDOW_S, PATIENCE_S = 0.1, 1.0, 5.0, 120.0
PARAMETERS = 1_100_000  # enough slices for every stager to own one, which makes the most statuses


def first_trainer(run: Path) -> None:
    """The puppets have no weights to give, so a real trainer makes version 0. It then waits for samples."""
    from benchmarks.harness.model import Learner
    from headrace import Trainer

    learner = Learner(PARAMETERS, 0, "")
    next(iter(Trainer(learner.model, learner.optimizer, run=run, node="first").batches(1)))


class Stage:
    """The processes, and the worst that is seen of them in each phase."""

    def __init__(self, directory: Path, roles: tuple[str, ...]) -> None:
        """It watches the keepers, etcd, and the processes whose names begin with one of `roles`."""
        self.run, self._logs = directory / "run", directory
        self._roles = "keeper", *roles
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

    def start_keeper(self, index: int) -> None:
        self.start(f"keeper-{index}", lambda: run_keeper(Run.open(self.run), index, resume=None))

    def start_stagers(self, stagers: range, puppet: Callable, processes: int) -> None:
        for numbers in shares_of(stagers, processes):
            self.start_crowd(f"stagers-{numbers[0]}", partial(crowd.stagers, numbers, puppet))

    def start_feeders(self, count: int, processes: int) -> None:
        for numbers in shares_of(range(count), processes):
            self.start_crowd(f"feeders-{numbers[0]}", partial(crowd.feeders, numbers))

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
            self.check_alive()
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

    def look_on(self, seconds: float) -> tuple[Counter, Counter]:
        """By role, the share of its busiest thread: over the worst window, and over all that time.

        It asks for no status, which would cost the leader time.
        """
        began, before, worst, whole = time.monotonic(), self._cpu_s(), Counter(), Counter()
        self._readings.clear()
        while time.monotonic() < began + seconds:
            time.sleep(SWEEP_EVERY_S)
            worst |= self._shares()
        for (role, _), cpu_s in (self._cpu_s() - before).items():
            whole |= Counter({role: cpu_s / (time.monotonic() - began)})
        return worst | whole, whole

    def check_alive(self) -> None:
        if dead := [name for name, process in self.processes.items() if not process.is_alive()]:
            raise SystemExit(f"{dead[0]} ended:\n{(self._logs / f'{dead[0]}.log').read_text()[-2000:]}")

    def _leader(self) -> int:
        return self.processes[f"keeper-{self.status['keeper']}"].pid

    def _watched(self) -> list[tuple[str, psutil.Process]]:
        found = []
        for name, process in self.processes.items():
            role = name.partition("-")[0]
            with suppress(*GONE):
                found += [(role, psutil.Process(process.pid))] * (role in self._roles)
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


@contextmanager
def staged(directory: Path, *roles: str) -> Iterator[Stage]:
    """A run that has its version 0, and no node."""
    stage = Stage(directory, roles)
    with free_keepers(3) as keepers:
        stage.run.mkdir(parents=True)
        create_run(stage.run, {"run": {"keepers": keepers}, "training": {"checkpoint_every_s": 3600.0}})
        try:
            for index in range(3):
                stage.start_keeper(index)
            stage.start("first-stager", lambda: serve(Run.open(stage.run), "first", "127.0.0.1"))
            stage.start("first-trainer", partial(first_trainer, stage.run))
            stage.watch("set-up", lambda status: status["committed"] == 0)
            stage.kill("first-trainer", "first-stager")
            stage.watch("set-up", lambda status: not status["groups"])
            del stage.phases["set-up"]
            yield stage
        finally:
            stage.kill(*stage.processes)


def has(trainers: int, feeders: int, after: int = 0) -> Callable[[dict[str, Any]], bool]:
    """Whether a status shows so many, and a later version than that."""
    return lambda status: (
        (status["trainers"], status["feeders"]) == (trainers, feeders) and status["version"] > after
    )
