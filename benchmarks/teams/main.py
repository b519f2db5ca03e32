"""How long does a version take for two teams under FSDP2, against PyTorch's hybrid sharding over Gloo?

Both shard the same model inside each node, on the same cores, and its layers sleep where a GPU would compute.
The peer gets the faster of one and two links for each pair of processes, and Headrace then gets the same. The
second team joins a run that is under way. The case `1b` needs about 100 GB of memory and 30 GB of disk. Both
systems run under tcmalloc, which like a GPU's allocator keeps what is freed, and uses it again.
"""

import argparse
import ctypes.util
import json
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, replace
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import psutil

import headrace
from benchmarks.teams import stripes
from benchmarks.teams.trainer import FIRST, NODES, Case, Step
from headrace.launch.team import team_command

CASES = {
    "tiny": Case(1_000_000, 4, 2, 0.05, "bfloat16", 3, keeps_gathered=False),  # to try the benchmark itself
    "25m": Case(25_000_000, 12, 4, 0.5, "float32", 10, keeps_gathered=True),  # for a small machine
    "100m": Case(100_000_000, 24, 8, 0.5, "float32", 10, keeps_gathered=True),
    "1b": Case(1_000_000_000, 64, 4, 1.0, "bfloat16", 4, keeps_gathered=False, commit_every_s=60),
    "eighth": Case(125_000_000, 16, 4, 1 / 8, "bfloat16", 4, keeps_gathered=False, commit_every_s=60 / 8),
}
TRAINER = [sys.executable, "-m", "benchmarks.teams.trainer"]
ENV = {"PYTHONPATH": str(Path(__file__).parents[2]), "OMP_NUM_THREADS": "1"}
ALLOCATOR = ctypes.util.find_library("tcmalloc_minimal")
SIMULATION = """
import itertools, os, sys, time, numpy, headrace
with headrace.Producer() as out:
    for step in itertools.takewhile(lambda _: not os.path.exists(sys.argv[1]), itertools.count()):
        out.put(step, x=numpy.zeros((64, 16)))
        time.sleep(0.2)
"""
PATIENCE_S, NEVER_S, STATE_COPIES = 600, 1e6, 3  # the weights, and Adam's two moments


class Watch:
    """One run's folder, and each node's peak memory: that of the processes in `pids` and their children."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.peak_gb = folder, [0.0] * NODES
        self.pids: Callable[[], list[list[int | None]]] = list
        self.stored_at: dict[int | None, float] = {}  # by version: when its checkpoint had been written

    def steps(self, name: str) -> list[Step]:
        path = self.folder / f"{name}.jsonl"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [Step(*json.loads(line)) for line in lines]

    def until(self, is_done: Callable[[], bool]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not is_done():
            if time.monotonic() > deadline:
                raise TimeoutError("The benchmark has stalled.")
            time.sleep(0.02)

    def weigh(self, has_ended: threading.Event) -> None:
        while not has_ended.wait(1.0):
            with suppress(OSError):
                for file in (each for each in self.folder.glob("run/**/checkpoint/*") if not each.suffix):
                    age_s = time.time() - file.stat().st_mtime
                    self.stored_at[int(file.name.split("-")[0])] = time.monotonic() - age_s
            for node, pids in enumerate(self.pids()):
                with suppress(psutil.Error):
                    roots = [psutil.Process(pid) for pid in pids if pid]
                    trees = [each for root in roots for each in (root, *root.children(recursive=True))]
                    gb = sum(each.memory_full_info().pss for each in trees) / 1e9
                    self.peak_gb[node] = max(self.peak_gb[node], gb)


@contextmanager
def watching(case: Case) -> Iterator[Watch]:
    with tempfile.TemporaryDirectory(prefix="headrace-teams-") as name:
        watch, has_ended = Watch(Path(name)), threading.Event()
        (watch.folder / "case.json").write_text(json.dumps(asdict(case)))
        threading.Thread(target=watch.weigh, args=(has_ended,), daemon=True).start()
        try:
            yield watch
        finally:
            has_ended.set()


def run_peer(case: Case, links: int) -> dict[str, Any]:
    with watching(case) as watch:
        command = team_command(NODES * case.team, [*TRAINER, str(watch.folder), "hsdp"])
        with subprocess.Popen(command, env=os.environ | _env(links)) as peer:
            watch.pids = lambda: [[peer.pid]]
        if peer.returncode:
            raise RuntimeError("The peer failed.")
        return {
            "step_s": _median_s(watch.steps("hsdp")[1:]),
            "node_gb": watch.peak_gb[0] / NODES,
            "links": links,
        }


def run_headrace(
    case: Case, links: int, system: str = "team", commit_every_s: float = NEVER_S
) -> dict[str, Any]:
    training = {"wire_dtype": case.wire, "checkpoint_every_s": commit_every_s, "checkpoint_history_mb": 0}
    staging = {"memory_mb": 2000 + case.parameters * 60e-6, "unseen_mb": 64, "reservoir_mb": 64}
    with (
        watching(case) as watch,
        headrace.LocalRun(
            watch.folder / "run",
            simulation=[sys.executable, "-c", SIMULATION, str(watch.folder / "finish")],
            training=[*TRAINER, str(watch.folder), system],
            team=case.team if system == "team" else 1,
            stagers=NODES,
            settings={"training": training, "staging": staging},
            env=_env(links),
        ) as run,
    ):

        def steps(name: str) -> list[Step]:
            for failed in (each for each, code in run.exit_codes().items() if code):
                raise RuntimeError(f"{failed} failed: {run.log_tail(failed)}")
            return watch.steps(name)

        def stagers_s() -> float:
            return sum(sum(psutil.Process(run.pid(f"stager-{n}")).cpu_times()[:2]) for n in range(NODES))

        watch.pids = lambda: [[*map(run.pids().get, (f"stager-{n}", f"trainer-{n}"))] for n in range(NODES)]
        joiner = run.add_trainer(stager=1)
        watch.until(lambda: len(steps(FIRST)) > 1 and (watch.folder / "ready").exists())
        last = steps(FIRST)[-1]  # a joiner comes in the middle of a round, on average
        time.sleep(max(0, last.at + last.passes_s / 2 - time.monotonic()))
        (watch.folder / "join").touch()
        watch.until(lambda: len(steps(joiner)) > 2)
        before_s = stagers_s()
        watch.until(lambda: len(steps(joiner)) > 2 + case.steps)
        stager_s = (stagers_s() - before_s) / NODES / case.steps
        if commit_every_s < NEVER_S:
            watch.until(lambda: steps(joiner)[-1].at - steps(joiner)[2].at > 2 * commit_every_s)
        attached, counted, *timed = steps(joiner)
        result = {
            "step_s": _median_s(timed),
            "mean_step_s": (timed[-1].at - timed[0].at) / (len(timed) - 1),
            "passes_s": statistics.median(step.passes_s for step in timed),
            "stager_s": stager_s,
            "join_s": counted.at - attached.at,
        }
        if commit_every_s < NEVER_S:
            result |= commit_costs([counted, *timed], watch.stored_at)
        print(system, result, watch.peak_gb, flush=True)
        (watch.folder / "finish").touch()
        headrace.stop(run.directory, patience_s=_median_s(timed), wait=False)
        run.wait(PATIENCE_S)
        steps(joiner)  # which raises if any trainer's weights were wrong
    return result | {
        "node_gb": max(watch.peak_gb),
        "donor_gb": watch.peak_gb[0],
        "joiner_gb": watch.peak_gb[1],
    }


def commit_costs(steps: list[Step], stored_at: dict[int | None, float]) -> dict[str, float]:
    """Within one run, whose versions differ less than two runs do. A save is beside the version after it."""
    versions = [(later.at - step.at, step.version in stored_at) for step, later in pairwise(steps)]
    took_s = [stored_at[step.version] - step.at for step in steps if step.version in stored_at]
    print("versions, * beside a save:", *(f"{s:.2f}{'*' * saves}" for s, saves in versions), flush=True)
    calm_s, saving_s = ([s for s, saves in versions if saves == wanted] for wanted in (False, True))
    figures = {"checkpoint_s": took_s, "calm_step_s": calm_s, "saving_step_s": saving_s}
    return {name: statistics.median(values) for name, values in figures.items() if values}


def transfer_s(nbytes: int) -> float:
    """Over one TCP link on loopback, into fresh memory."""
    source, left = np.ones(nbytes, np.uint8), np.empty(nbytes, np.uint8).data
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as out,
    ):
        began = time.monotonic()
        threading.Thread(target=out.sendall, args=(source.data,)).start()
        with server.accept()[0] as link:
            while len(left):
                left = left[link.recv_into(left) :]
    return time.monotonic() - began


def measure(name: str, wanted: list[str], links: list[int]) -> dict[str, Any]:
    case = CASES[name]
    model_gb = 4 * case.parameters / 1e9
    peer = min((run_peer(case, count) for count in links), key=lambda result: result["step_s"])
    print(name, "hsdp", peer, flush=True)
    ours = run_headrace(case, peer["links"])
    plain_s = transfer_s(STATE_COPIES * 4 * case.parameters)
    runs = {"hsdp": peer, "headrace": ours | {"transfer_s": plain_s}}
    figures = {
        "hsdp_ratio": ours["step_s"] / peer["step_s"],
        "extra_copies": (ours["node_gb"] - peer["node_gb"]) / model_gb - STATE_COPIES,  # a small run's copy
        "join_ratio": ours["join_s"] / (plain_s + 2 * ours["step_s"]),
    }
    print(name, runs, figures, flush=True)
    if "cost" in wanted:
        # With passes as long as the team's, since a stager also spends time on heartbeats and samples.
        runs["alone"] = run_headrace(replace(case, compute_s=ours["passes_s"]), 1, "alone")
        figures["team_cost_ratio"] = ours["stager_s"] / runs["alone"]["stager_s"]
    if "commits" in wanted:
        runs["committing"] = run_headrace(case, peer["links"], commit_every_s=case.commit_every_s)
        figures["checkpoint_kept"] = ours["mean_step_s"] / runs["committing"]["mean_step_s"]
        figures["extra_copies"] += max(0, runs["committing"]["node_gb"] - ours["node_gb"]) / model_gb
    rounded = {system: {key: round(value, 3) for key, value in run.items()} for system, run in runs.items()}
    return {name: rounded} | {f"{figure}_{name}": round(value, 3) for figure, value in figures.items()}


def _env(links: int) -> dict[str, str]:
    return ENV | {"GLOO_SOCKET_IFNAME": ",".join(["lo"] * links), "LD_PRELOAD": ALLOCATOR or ""}


def _median_s(steps: list[Step]) -> float:
    return statistics.median(later.at - earlier.at for earlier, later in pairwise(steps))


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks teams", description=__doc__)
    parser.add_argument("--only", nargs="+", choices=[*CASES, "stripes"], default=["stripes", "100m", "1b"])
    parser.add_argument("--links", nargs="+", type=int, default=[1, 2], help="those to try for the peer")
    parser.add_argument("--short", action="store_true", help="leave out the stager's cost, and the commits'")
    options, result = parser.parse_args(argv), {}
    if not ALLOCATOR and set(options.only) - {"tiny", "stripes"}:
        parser.error("Memory cannot be compared under glibc's allocator: install libtcmalloc-minimal4.")
    for name in options.only:
        if name == "stripes":
            result |= stripes.main([])
            continue
        further = "commits" if CASES[name].commit_every_s else "cost"
        result |= measure(name, [] if options.short else [further], options.links)
    return result
