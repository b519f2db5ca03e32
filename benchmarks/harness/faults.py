"""Pauses and kills a run's processes on the workload's timetable. The seed picks the victims."""

import random
import sched
import time
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
import psutil

import headrace
from benchmarks.harness.workload import Fault, Workload


@dataclass
class Strike:
    action: str
    names: list[str]
    began: float
    ended: float


class Saboteur:
    def __init__(self, workload: Workload, run: "headrace.LocalRun") -> None:
        self.strikes: list[Strike] = []
        self._workload, self._run = workload, run
        self._random = random.Random(workload.seed)
        self._timetable = sched.scheduler(time.monotonic, time.sleep)
        self._paused: list[psutil.Process] = []

    def play(self, opens_at: float) -> None:
        """Returns when the window has closed and every fault has been undone."""
        seconds = self._workload.seconds
        for fault in self._workload.faults:
            for at_s in np.arange(fault.first_s, seconds, fault.every_s or seconds):
                self._timetable.enterabs(opens_at + at_s, 0, self._strike, (fault,))
        self._timetable.enterabs(opens_at + seconds, 0, lambda: None)
        try:
            self._timetable.run()
        finally:
            self._resume(list(self._paused))

    def _strike(self, fault: Fault) -> None:
        names = self._victims(fault.role)
        processes = []
        for pid in filter(None, map(self._run.pid, names)):
            with suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)
                processes += [process, *process.children(recursive=True)]
        if fault.action == "kill":
            for name in names:
                self._run.hold(name)
        else:
            self._paused += processes
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill() if fault.action == "kill" else process.suspend()
        now = time.monotonic()
        self.strikes.append(strike := Strike(fault.action, names, now, now))
        self._timetable.enter(fault.for_s, 0, self._undo, (strike, processes))

    def _undo(self, strike: Strike, processes: list[psutil.Process]) -> None:
        strike.ended = time.monotonic()
        if strike.action == "kill":
            for name in strike.names:
                self._run.release(name)
        else:
            self._resume(processes)

    def _resume(self, processes: list[psutil.Process]) -> None:
        for process in processes:
            self._paused.remove(process)
            with suppress(psutil.NoSuchProcess):
                process.resume()

    def _victims(self, role: str) -> list[str]:
        simulation, training = self._workload.simulation, self._workload.training
        if role == "active_keeper":
            active = self._run.status().get("keeper")
            return self._victims("keeper") if active is None else [f"keeper-{active}"]
        if role == "every_trainer":
            return [f"trainer-{trainer}" for trainer in range(training.trainers)]
        if role == "node":
            node = self._random.randrange(training.stagers)
            own = [t for t in range(training.trainers) if t * training.stagers // training.trainers == node]
            return [f"stager-{node}", *(f"trainer-{t}" for t in own)]
        counts = {
            "rank": simulation.ranks,
            "feeder": simulation.feeders,
            "stager": training.stagers,
            "trainer": training.trainers,
            "keeper": self._workload.keepers,
        }
        return [f"{role}-{self._random.randrange(counts[role])}"]
