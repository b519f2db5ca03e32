"""What the leader adds to a version, and how soon another takes over, at 8, 512 and 2,048 stagers.

Three real keepers with etcd lead the puppets of `control`, which compute for 0.5 s and exchange for free.
The *tail* runs from a version's last gradient until every row is told of it. `tail_ratio_N` is its median at
N stagers over that at 8. `busiest_thread_share` is of any thread of a keeper or etcd, over the worst five
seconds of the largest grid's calm. `takeover_s_N` runs from killing the leader and its etcd member, halfway
through the compute, to the first version with 98% of the gradients.

It needs 32 free cores. With fewer, the puppets wait for each other, and that counts as tail.
"""

import argparse
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from benchmarks.control.stage import PATIENCE_S, Stage, has, staged
from benchmarks.harness.drive import add_directory_options, new_directory
from benchmarks.harness.records import sleep_until
from benchmarks.harness.workload import WORKLOADS
from benchmarks.tail.board import Board, TimedPuppet

FROZEN = WORKLOADS / "tail.toml"
NEARLY_ALL = 0.98
FEWEST_VERSIONS, LOOK_EVERY_S = 3, 0.01


class Grid(Struct, forbid_unknown_fields=True):
    stagers: int
    feeders: int
    stager_processes: int
    feeder_processes: int


class Grids(Struct, forbid_unknown_fields=True):
    compute_s: float
    settle_s: float
    seconds: float
    grids: list[Grid]


def wait_for(stage: Stage, what: str, find: Callable[[], Any]) -> Any:
    give_up_at = time.monotonic() + PATIENCE_S
    while not (found := find()):
        stage.check_alive()
        if time.monotonic() > give_up_at:
            raise SystemExit(f"There was no {what}: see the logs in {stage.run.parent}.")
        time.sleep(LOOK_EVERY_S)
    return found


def time_calm(stage: Stage, board: Board, seconds: float) -> dict[str, Any]:
    began = time.monotonic()
    worst, whole = stage.look_on(seconds)

    def enough() -> list[int]:
        made = board.made_between(began, time.monotonic())
        return made if len(made) >= FEWEST_VERSIONS else []

    versions = wait_for(stage, "progress", enough)
    wait_for(stage, "version that reached every stager", board.told_at[versions[-1]].all)
    return board.figures(versions) | {
        "busiest_thread_share": round(max(worst["keeper"], worst["etcd"]), 2),
        "mean_shares": {role: round(share, 2) for role, share in whole.items()},
    }


def time_takeover(stage: Stage, board: Board, compute_s: float) -> dict[str, Any]:
    """No version is on its way in the middle of the compute, so each later one is a new leader's."""
    before = board.latest()
    wait_for(stage, "progress", lambda: board.latest() > before)
    sleep_until(board.made_at(last := board.latest()) + compute_s / 2)
    killed_at = time.monotonic()
    stage.kill(f"keeper-{stage.status['keeper']}")

    def nearly_whole() -> int | None:
        later = range(last + 1, board.latest() + 1)
        return next((v for v in later if board.gradients[v] >= NEARLY_ALL * board.stagers), None)

    version = wait_for(stage, "version with nearly all gradients after the takeover", nearly_whole)
    first = board.made_between(killed_at, time.monotonic())[0]
    return {
        "takeover_s": round(board.made_at(version) - killed_at, 2),
        "first_version_s": round(board.made_at(first) - killed_at, 2),
        "first_counted": round(int(board.gradients[first]) / board.stagers, 3),
    }


def measure(grid: Grid, workload: Grids, directory: Path) -> dict[str, Any]:
    board = Board(grid.stagers)
    with staged(directory, "stagers", "feeders") as stage:
        puppet = partial(TimedPuppet, board=board, compute_s=workload.compute_s)
        stage.start_stagers(range(grid.stagers), puppet, grid.stager_processes)
        stage.start_feeders(grid.feeders, grid.feeder_processes)
        stage.watch("start", has(grid.stagers, grid.feeders))
        time.sleep(workload.settle_s)
        calm = time_calm(stage, board, workload.seconds)
        stage.watch("calm", has(grid.stagers, grid.feeders))  # all are still there, and this keeper leads
        return calm | time_takeover(stage, board, workload.compute_s)


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks tail", description=__doc__)
    parser.add_argument("--workload", type=Path, default=FROZEN, metavar="FILE")
    parser.add_argument("--only", type=int, nargs="+", metavar="STAGERS", help="these grids, and the first")
    add_directory_options(parser)
    options = parser.parse_args(argv)
    workload = msgspec.toml.decode(options.workload.read_bytes(), type=Grids)
    small, *large = workload.grids
    if options.only:
        if not set(options.only) <= set(sizes := [grid.stagers for grid in workload.grids]):
            parser.error(f"give --only some of {sizes}")
        large = [grid for grid in large if grid.stagers in options.only]
    directory, grids = new_directory("tail", options.under), {}
    for grid in small, *large:
        grids[grid.stagers] = measure(grid, workload, directory / str(grid.stagers))
        print(grid.stagers, grids[grid.stagers], flush=True)
    if not options.keep:
        shutil.rmtree(directory)
    result, small_ms = {}, grids[small.stagers]["tail_ms"]
    for stagers in (grid.stagers for grid in large):
        result[f"tail_ratio_{stagers}"] = round(grids[stagers]["tail_ms"] / small_ms, 2)
        result[f"takeover_s_{stagers}"] = grids[stagers]["takeover_s"]
    if largest := grids.get(workload.grids[-1].stagers):
        result["busiest_thread_share"] = largest["busiest_thread_share"]
    return result | {"as_frozen": options.workload.resolve() == FROZEN.resolve(), "grids": grids}
