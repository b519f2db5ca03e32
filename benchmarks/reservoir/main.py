"""A real stager with a million blocks goes through a retrain, a forget, a joiner, SIGTERM and a close.

`lost` counts the samples, less the forgotten step's, that are in no file of the save, and those that the
ledger does not call used at the end. `longest_turn_ms` is the longest call on any stager's event loop,
garbage collections included, and `longest_late_ms` the longest that a timer waited for that loop.
`longest_round_ms` is the longest time between two versions at a stager whose trainer is at work. A trickle
of samples keeps them coming, about four a second. `phases` has all three for each part, and the most
processor time of a turn. It takes up to 20 minutes.
"""

import argparse
import json
import os
import shutil
import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import headrace
from benchmarks.harness.drive import ROOT, add_directory_options, new_directory
from benchmarks.reservoir import programs
from headrace.core.samples import SampleSet
from headrace.core.settings.run import Run
from headrace.storage.sample_files import Folder, SampleReader

MOST = {"lost": 0, "longest_turn_ms": 250, "longest_round_ms": 1000}
FORGOTTEN_STEP, STEPS_AHEAD, PATIENCE_S = 1, 3, 900.0
# The buffers and the save have room and time for everything. Few replays make the filling quicker.
SETTINGS = {
    "staging": {"stock": "memory", "reservoir_mb": 4000, "carry_over_mb": 2000, "carry_over_s": 300},
    "training": {"replay_share": 0.02, "max_replays": 0},
}


def command(program: str, directory: Path, *args: object) -> list[str]:
    return [sys.executable, "-m", programs.__name__, program, str(directory), *map(str, args)]


def until(what: str, condition: Callable[[], object]) -> None:
    give_up_at = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > give_up_at:
            raise TimeoutError(f"Waited {PATIENCE_S} s for {what}.")
        time.sleep(0.05)


class Story:
    def __init__(self, directory: Path, steps: int) -> None:
        self._directory, self._steps = directory, steps
        self._files: dict[Path, Any] = {}
        self.lines: list[dict[str, Any]] = []  # see programs.stager
        self.phases: dict[str, tuple[float, float]] = {}

    def wrap(self, name: str, argv: list[str]) -> list[str]:
        if (role := name.partition("-")[0]) not in ("stager", "feeder"):
            return argv
        return command(role, self._directory, *argv[argv.index(role) :], *[name] * (role == "stager"))

    def latest(self, node: str, since: float = 0.0) -> dict[str, Any]:
        """That stager's last line, if it has written one since then."""
        for path in self._directory.glob("turns-*.jsonl"):
            if path not in self._files:
                self._files[path] = path.open()
            self.lines += map(json.loads, self._files[path].readlines())
        own = (line for line in reversed(self.lines) if line["node"] == node and line["at"] > since)
        return next(own, {"blocks": 0, "is_sorting": True})

    @contextmanager
    def phase(self, name: str) -> Iterator[float]:
        yield (began := time.time())
        self.phases[name] = began, time.time()
        print(f"{name}: {time.time() - began:.0f} s", flush=True)

    def play(self, run: "headrace.LocalRun") -> None:
        path, blocks = run.directory, self._steps * programs.STEP_SAMPLES

        def used() -> int:
            return int(run.status().get("samples", {}).get("used", 0))

        with self.phase("fill"):
            until("the trainer", lambda: run.status().get("trainers"))
            for step in range(self._steps):
                least = (step - STEPS_AHEAD) * programs.STEP_SAMPLES
                until("room for a step", lambda: used() >= least)  # noqa: B023
                (self._directory / f"step-{step}").touch()
                time.sleep(programs.STEP_S)
            until("all to be used", lambda: self.latest("stager-0")["blocks"] >= blocks)
            (self._directory / "filled").touch()
        with self.phase("retrain"):
            headrace.retrain(path, source="scratch")
            since = time.time()
            until("all to be served again", lambda: not self.latest("stager-0", since)["is_sorting"])
        with self.phase("forget"):
            headrace.forget(path, FORGOTTEN_STEP, FORGOTTEN_STEP)
        with self.phase("joiner") as since:
            run.add_trainer(stager=1)
            until("the joiner's copies", lambda: self.latest("stager-1", since)["blocks"])
        with self.phase("sigterm"):
            pid = run.pid("stager-0")
            assert pid is not None
            os.kill(pid, signal.SIGTERM)
            until("the stager to end", lambda: run.pid("stager-0") != pid)
            until("both trainers", lambda: run.status().get("trainers") == 2)
        with self.phase("close"):
            (self._directory / "end").touch()
            run.wait(PATIENCE_S)

    def figures(self, began: float, ended: float) -> dict[str, float]:
        lines = [line for line in self.lines if began < line["at"] <= ended + 0.3]
        longest = {key: max((line[key] for line in lines), default=0.0) for key in programs.FIGURES}
        return {"seconds": round(ended - began, 1)} | {key: round(ms) for key, ms in longest.items()}


def saved_samples(path: Path) -> int:
    known, count = SampleSet(), 0
    for name in Folder(Run.open(path)).path.glob("*.samples"):
        with name.open("rb") as file:
            for label, _, _ in SampleReader(file):
                count += sum(hi - lo for lo, hi in known.add(label.span))
    return count


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser(prog="python -m benchmarks reservoir", description=__doc__)
    parser.add_argument("--blocks", type=int, default=1_000_000)
    parser.add_argument("--trickle", type=int, default=1200, help="samples a step, once it is full")
    add_directory_options(parser)
    options = parser.parse_args(argv)
    directory = new_directory("reservoir", options.under)
    steps = max(FORGOTTEN_STEP + 2, options.blocks // programs.STEP_SAMPLES)
    story, path = Story(directory, steps), directory / "run"
    with headrace.LocalRun(
        path,
        simulation=command("rank", directory, steps, options.trickle),
        ranks=programs.RANKS,
        training=command("trainer", directory),
        stagers=2,
        settings=SETTINGS,
        env={"PYTHONPATH": os.pathsep.join(filter(None, (str(ROOT), os.environ.get("PYTHONPATH"))))},
        wrap=story.wrap,
    ) as run:
        story.play(run)
    story.latest("")
    status, totals = headrace.status(path), headrace.Ledger.open(path).totals()
    offered = steps * programs.STEP_SAMPLES + sum(int(n.read_text()) for n in directory.glob("trickled-*"))
    due, saved = offered - programs.STEP_SAMPLES, saved_samples(path)
    result = {
        "blocks": max(line["blocks"] for line in story.lines),
        "lost": due - saved + offered - totals["used"],
        "longest_turn_ms": round(max(line["turn_ms"] for line in story.lines)),
        "longest_late_ms": round(max(line["late_ms"] for line in story.lines)),
        "longest_round_ms": round(max(line["round_ms"] for line in story.lines)),
        "stagers_lost": status["lost_processes"],
        "dropped": totals["dropped"],
        "carry_over_errors": status["carry_over_errors"],
        "phases": {name: story.figures(*times) for name, times in story.phases.items()},
    }
    result["misses"] = [name for name, most in MOST.items() if result[name] > most]
    if not (options.keep or result["misses"]):
        shutil.rmtree(directory)
    return result
