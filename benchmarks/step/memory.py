"""How many copies of the model a node holds beyond those of a plain training loop, as the kernel counts them.

A node's memory is the PSS of its stager and trainers, anonymous and shared, at its peak over several rounds.
Three things are taken from it: the same node's memory with a tiny model, which is the empty processes and the
sample buffers; what a plain loop needs for the real model over the tiny one; and `update_log_mb`.
"""

import time
from typing import Any

from msgspec.structs import replace

from benchmarks.harness.layered import layer_width
from benchmarks.harness.watcher import pss_bytes
from benchmarks.harness.workload import MB
from benchmarks.step.runs import Run, start_headrace, start_without_headrace
from benchmarks.step.setup import merge_settings

WATCH_S = 3.0
FURTHER_TRAINERS = 2
TINY_PARAMETERS = 25_000


def model_copies(run: Run) -> dict[str, Any]:
    """The run must have one stager more than it has trainers, for a trainer that joins."""
    setup, nodes = run.setup, [[f"stager-{n}", f"trainer-{n}"] for n in range(run.setup.stagers)]
    run.local.add_trainer(stager=setup.stagers - 1)
    loop_bytes, empty_node_bytes, empty_trainer_bytes = _references(run, nodes)
    run.wait_for_everybody(setup.stagers)
    peaks = _peaks_after_a_checkpoint(run, nodes)
    crowded = nodes[-1] + [run.local.add_trainer(stager=setup.stagers - 1) for _ in range(FURTHER_TRAINERS)]
    run.wait_for_everybody(setup.stagers + FURTHER_TRAINERS)
    (crowded_peak,) = _peaks_after_a_checkpoint(run, [crowded])

    model_bytes = 4 * setup.layers * layer_width(setup.parameters, setup.layers) ** 2
    log_bytes = setup.settings["training"]["update_log_mb"] * 2**20
    copies = [(peak - empty_node_bytes - loop_bytes - log_bytes) / model_bytes for peak in peaks]
    further_bytes = (crowded_peak - peaks[-1]) / FURTHER_TRAINERS - empty_trainer_bytes - loop_bytes
    return {
        "copies": round(max(copies), 1),
        "copies_by_node": [round(each, 1) for each in copies],  # the last one joined
        "copies_a_further_trainer": round(further_bytes / model_bytes, 1),
        "plain_loop_copies": round(loop_bytes / model_bytes, 1),
        "log_copies": round(log_bytes / model_bytes, 1),
        "node_mb": round(max(peaks) / MB),
        "empty_node_mb": round(empty_node_bytes / MB),
    }


def _references(run: Run, nodes: list[list[str]]) -> tuple[int, int, int]:
    """The bytes that a plain loop needs for the model, and those of a node and of a trainer without it."""
    setup = run.setup
    # With so small a model the log would hold hundreds of updates, which are no part of an empty process.
    settings = merge_settings(setup.settings, {"training": {"update_log_mb": 0.001}})
    tiny = replace(setup, parameters=TINY_PARAMETERS, trainers=setup.stagers, settings=settings)
    with (
        start_without_headrace(replace(setup, trainers=1), run.directory / "plain", "alone") as plain,
        start_without_headrace(replace(tiny, trainers=1), run.directory / "plain-tiny", "alone") as small,
    ):
        loop_bytes = _peaks(plain, [["trainer-0"]], 1)[0] - _peaks(small, [["trainer-0"]], 0)[0]
    with start_headrace(tiny, run.directory / "tiny") as empty:
        return loop_bytes, min(_peaks(empty, nodes, 0)), _peaks(empty, [["trainer-0"]], 0)[0]


def _peaks_after_a_checkpoint(run: Run, groups: list[list[str]]) -> list[int]:
    """Begins two versions after a commit, so it ends before the next but counts what that one left behind."""

    def committed() -> int:
        return int(run.board.begun(0)["committed"][-1])

    before = committed()
    run.wait_until(lambda: committed() > before, "a commit")
    run.wait_for_version(run.board.newest() + 2)
    return _peaks(run, groups)


def _peaks(run: Run, groups: list[list[str]], watch_s: float = WATCH_S) -> list[int]:
    """For each group of processes, the most that they held together."""
    pids, stop_at = run.pids(), time.monotonic() + watch_s
    sweeps = []
    while not sweeps or time.monotonic() < stop_at:
        sweeps.append([sum(pss_bytes(pids[name]) for name in group) for group in groups])
        time.sleep(0.005)
    return [max(readings) for readings in zip(*sweeps, strict=True)]
