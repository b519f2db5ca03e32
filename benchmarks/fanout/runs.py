"""Four runs on one simulation of two ranks: two that can use the whole stream, and two that are overloaded.

`block_ratio` is the median time of a rank's put with all four, over that with the first alone. `goodput_kept`
is the least, over the other runs, of the fresh samples that a run uses a second while one is paused, killed
or ten times slower, over what such a run uses alone. The first run and an attached one take turns as victim.
"""

import os
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np

import headrace
from benchmarks.fanout.programs import BATCH, SAMPLE_WORDS, STEP_S

PACES = {"first": "fast", "second": "fast", "third": "slow", "fourth": "slow"}
LOADS = {"fast": 0.4, "slow": 2.0}  # the stream, over the fresh half of what the trainer can compute
FAULTS = ("paused", "killed", "slower")
SETTLE_S, PATIENCE_S = 4.0, 120.0
SETTINGS = {"staging": {"memory_mb": 1024, "carry_over_mb": 0}}

Window = tuple[float, float]


class Site:
    """One simulation, and the runs on it."""

    def __init__(self, directory: Path, exits: ExitStack, step_mb: float) -> None:
        directory.mkdir()
        self.directory, self._exits, self._step_mb = directory, exits, step_mb
        self.runs: dict[str, headrace.LocalRun] = {}

    def launch(self, name: str, pace: str) -> None:
        samples_s = 2 * self._step_mb * 2**20 / 4 / SAMPLE_WORDS / STEP_S
        source: dict[str, Any] = {"simulation": self._command("simulate", self._step_mb), "ranks": 2}
        if self.runs:
            source = {"attach": next(iter(self.runs.values())).directory}
        training = self._command("train", LOADS[pace] * BATCH / 2 / samples_s)
        env = {"PYTHONPATH": str(Path(__file__).parents[2]), "OMP_NUM_THREADS": "1"}
        run = headrace.LocalRun(
            self.directory / name, training=training, settings=SETTINGS, env=env, **source
        )
        self.runs[name] = self._exits.enter_context(run)

    def watch(self, seconds: float) -> Window:
        time.sleep(seconds)
        return time.monotonic() - seconds, time.monotonic()

    def settle(self) -> None:
        """Until every run trains, and then a little."""
        began = time.monotonic()
        while not all(len(self._notes(f"used-{name}", (began, np.inf))) for name in self.runs):
            if time.monotonic() > began + PATIENCE_S:
                raise RuntimeError(f"A run in {self.directory} does not train.")
            time.sleep(0.2)
        time.sleep(SETTLE_S)
        if (self.directory / "wrong").exists():
            raise RuntimeError("A trainer got bytes that were not put.")

    def goodput(self, name: str, window: Window) -> float:
        return float(self._notes(f"used-{name}", window).sum()) / (window[1] - window[0])

    def block_ms(self, window: Window) -> float:
        return 1e3 * median(float(s) for rank in range(2) for s in self._notes(f"puts-{rank}", window))

    @contextmanager
    def fault(self, fault: str, name: str) -> Iterator[None]:
        """Of all that is the run's own. The feeder and the ranks are the simulation's."""
        run = self.runs[name]
        pids = {child: pid for child, pid in run.pids().items() if not child.startswith(("feeder", "rank"))}
        with ExitStack() as undo:
            if fault == "slower":
                (flag := self.directory / f"slow-{name}").touch()
                undo.callback(flag.unlink)
            for child, pid in pids.items():
                if fault == "paused":
                    os.kill(pid, signal.SIGSTOP)
                    undo.callback(os.kill, pid, signal.SIGCONT)
                elif fault == "killed":
                    run.hold(child)
                    undo.callback(run.release, child)
                    os.kill(pid, signal.SIGKILL)
            yield

    def _command(self, program: str, number: float) -> list[str]:
        return [sys.executable, "-m", "benchmarks.fanout.programs", program, str(self.directory), str(number)]

    def _notes(self, name: str, window: Window) -> Any:
        path = self.directory / name
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        times, values = np.array([line.split() for line in lines], float).reshape(-1, 2).T
        return values[(window[0] <= times) & (times < window[1])]


def measure(directory: Path, seconds: float, step_mb: float) -> dict[str, Any]:
    alone, kept = {}, {}
    with ExitStack() as exits:
        site = Site(directory / "slow", exits, step_mb)
        site.launch("first", "slow")
        site.settle()
        alone["slow"] = site.goodput("first", site.watch(seconds))
    with ExitStack() as exits:
        site = Site(directory / "four", exits, step_mb)
        site.launch("first", "fast")
        site.settle()
        window = site.watch(seconds)
        alone["fast"], block_ms = site.goodput("first", window), {"one": site.block_ms(window)}
        for name in list(PACES)[1:]:
            site.launch(name, PACES[name])

        def note(case: str, window: Window, victim: str = "") -> None:
            shares = (site.goodput(name, window) / alone[PACES[name]] for name in PACES if name != victim)
            kept[case], block_ms[case] = round(min(shares), 3), site.block_ms(window)

        site.settle()
        time.sleep(2 * SETTLE_S)  # they use up what came while their trainers started
        note("four", site.watch(seconds))
        for victim in "first", "second":
            for fault in FAULTS:
                with site.fault(fault, victim):
                    note(f"{victim} {fault}", site.watch(seconds), victim)
                site.settle()
    return {
        "alone_samples_s": {pace: round(goodput) for pace, goodput in alone.items()},
        "block_ms": {case: round(ms, 2) for case, ms in block_ms.items()},
        "kept": kept,
        "block_ratio": round(block_ms["four"] / block_ms["one"], 3),
        "goodput_kept": min(share for case, share in kept.items() if case != "four"),
    }
