"""What followers cost a training, and how far behind they are.

It is the step benchmark's run of a 25 M model, with every mean checked. It takes turns without followers and
with them, of which an eighth are paused in the middle of each turn and stay so.

- `followed_goodput_kept`: samples in versions a second with followers, over those without.
- `follow_lag_s`: from a version's decision until a running follower's program holds it or a later one. It is
  the 95th percentile over all versions and followers, those that were skipped included.
  `delivered_lag_s` is the same for only the versions that were given.

Every delivery is held against the weights that the trainers read at that version.
"""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import xxhash
from msgspec.structs import replace

import headrace
from benchmarks.harness.layered import PERIOD
from benchmarks.sst.launch import die_with_parent
from benchmarks.step.cases import PEERS
from benchmarks.step.replay import check_means
from benchmarks.step.runs import ENVIRONMENT, Run, start_headrace

PAUSED_SHARE, SETTLE_S = 8, 4.0
Window = tuple[float, float]  # by the time of day, as the ledger's


def watch(directory: Path, name: str) -> None:
    """One follower's program. It follows while the file `follow` exists."""
    follow, flag = headrace.follow, directory / "follow"
    with open(directory / f"{name}.jsonl", "a", buffering=1) as notes:
        while True:
            while not flag.exists():
                time.sleep(0.1)
            with follow(directory / "run") as follower:
                for version, weights in follower:
                    at, period = (
                        time.time(),
                        np.stack([w.view(-1)[:PERIOD].numpy() for w in weights.values()]),
                    )
                    print(json.dumps([version, at, xxhash.xxh3_64_intdigest(period)]), file=notes)
                    if not flag.exists():
                        break


@contextmanager
def programs(directory: Path, count: int) -> Iterator[list[psutil.Process]]:
    with ExitStack() as stack:
        started = []
        for n in range(count):
            command = [sys.executable, "-m", __spec__.name, str(directory), f"follower-{n}"]
            process = subprocess.Popen(command, env=os.environ | ENVIRONMENT, preexec_fn=die_with_parent)
            stack.enter_context(process)
            stack.callback(process.kill)
            started.append(psutil.Process(process.pid))
        yield started


@contextmanager
def pausing(parents: list[psutil.Process]) -> Iterator[None]:
    """With their own processes, as if their machines had frozen."""
    frozen = [each for parent in parents for each in (parent, *parent.children())]
    try:
        for process in frozen:
            process.suspend()
        yield
    finally:
        for process in frozen:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal.SIGCONT)


def deliveries(directory: Path, number: int) -> list[tuple[int, float, int]]:
    lines = (directory / f"follower-{number}.jsonl").read_text().split("\n")[:-1]
    return [tuple(json.loads(line)) for line in lines]


def take_turns(run: Run, crowd: list[psutil.Process], seconds: float, turns: int) -> list[Window]:
    """The first and the last are without followers."""

    def window() -> Window:
        began = time.time()
        time.sleep(seconds)
        return began, time.time()

    windows, flag = [window()], run.directory / "follow"
    for _ in range(turns):
        flag.touch()
        newest = run.board.newest()
        run.wait_until(
            lambda v=newest: all(
                any(d[0] > v for d in deliveries(run.directory, n)) for n in range(len(crowd))
            ),
            "every follower's first weights",
            0.5,
        )
        time.sleep(SETTLE_S)
        began = time.time()
        time.sleep(seconds / 2)
        with pausing(crowd[::PAUSED_SHARE]):
            time.sleep(seconds / 2)
            windows.append((began, time.time()))
            time.sleep(SETTLE_S)  # for the last versions to arrive
        flag.unlink()
        run.wait_until(lambda: not any(each.children() for each in crowd), "the followers to leave", 0.5)
        time.sleep(SETTLE_S / 2)
        windows.append(window())
    return windows


def measure(directory: Path, seconds: float, count: int = 64, turns: int = 2, **setup: Any) -> dict[str, Any]:
    with start_headrace(replace(PEERS["25m"], **setup), directory / "followed") as run:
        with programs(run.directory, count) as crowd:
            run.wait_until(
                lambda: len([*run.directory.glob("follower-*")]) == count, "the followers' imports"
            )
            windows = take_turns(run, crowd, seconds, turns)
        versions = headrace.Ledger.open(run.directory / "run").versions()
    problems = check_means(run.board, run.setup)[1]

    def within(window: Window) -> list[Any]:
        return [each for each in versions if window[0] <= each.time <= window[1]]

    def goodput(window: Window) -> float:
        first, *rest = within(window)
        return sum(c.samples for each in rest for c in each.contributions) / (rest[-1].time - first.time)

    batches = np.concatenate([*map(run.board.begun, run.board.present())])
    read = dict(zip(batches["base"].tolist(), batches["weights"].tolist(), strict=True))
    lags, delivered = [], []
    for number in range(count):
        got = deliveries(run.directory, number)
        problems += [
            f"follower {number} has other weights at {v}" for v, _, bits in got if read.get(v, bits) != bits
        ]
        for each in (v for window in windows[1::2] for v in within(window) if number % PAUSED_SHARE):
            version, at = next(((v, at) for v, at, _ in got if v >= each.version), (-1, np.inf))
            lags.append(at - each.time)
            delivered += lags[-1:] * (version == each.version)
    rates = [*map(goodput, windows)]
    return {
        "followed_goodput_kept": round(float(np.mean(rates[1::2]) / np.mean(rates[::2])), 3),
        "follow_lag_s": round(float(np.percentile(lags, 95, method="higher")), 2),
        "following": {
            "followers": count,
            "goodput_by_turn": [round(rate) for rate in rates],
            "median_lag_s": round(float(np.median(lags)), 2),
            "worst_lag_s": round(max(lags), 2),
            "delivered_lag_s": round(float(np.percentile(delivered, 95)), 2),
            "delivered_share": round(len(delivered) / len(lags), 2),
            "failures": problems[:3],
        },
    }


if __name__ == "__main__":
    watch(Path(sys.argv[1]), sys.argv[2])
