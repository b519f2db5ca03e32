"""The time from offer to decided update, beside Gloo's all-reduce on the same cores.

It times two nodes of 12 cores each, as rounds/two_nodes.py says. `gloo_ratio` is our rate over Gloo's, and
`tcp_share` over bare TCP's. `gloo_cpu_ratio` is the processor time of our stagers and keepers over Gloo's,
and `gloo_cpu_ratio_with_trainers` adds that of writing the gradients and checking the replicas.

With --crowded, many nodes share all the cores. A round is then timed until the last optimizer is entered, and
the ratios are of our time over Gloo's. Either way a round counts only if every trainer's gradient is in it.
journal/allreduce-speed.md and journal/exchange-roofline.md have the reasons and the figures.
"""

import argparse
import os
import re
import subprocess
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from statistics import median
from typing import Any

import psutil

import headrace
from benchmarks.rounds import lockstep, site, two_nodes
from benchmarks.rounds.lockstep import Conductor, Turn
from benchmarks.rounds.two_nodes import Timing

MB = 1 << 20
# (megabytes, trainers, timed rounds, dtypes on the wire)
CASES = [
    (1, 32, 200, ("float32",)),
    (16, 32, 30, ("float32",)),
    (64, 32, 15, ("float32", "bfloat16")),
    (400, 8, 5, ("float32",)),
]
WARM_UP_ROUNDS = 8  # until the log of updates is full, a round touches fresh memory
TOLERANCE = {"float32": 1e-3, "bfloat16": 0.5}  # a missing gradient is off by about 3
GRACE_MS = 2000  # Gloo waits for everybody, so Headrace is told to as well


@dataclass
class Series:
    in_hand_ms: list[float] = field(default_factory=list)
    step_ms: list[float] = field(default_factory=list)
    versions: list[int] = field(default_factory=list)
    sent: list[int] = field(default_factory=list)  # by the busiest node, in each round
    error: float = 0.0
    identical: bool = True

    def add(self, turns: list[Turn], error: float, identical: bool) -> None:
        self.error = max(self.error, error)
        if all(turn.version and turn.version == turns[0].version and turn.updates == 1 for turn in turns):
            last_call = max(turn.called for turn in turns)
            self.in_hand_ms.append(1000 * (max(turn.in_hand for turn in turns) - last_call))
            self.step_ms.append(1000 * (max(turn.returned for turn in turns) - last_call))
            self.versions.append(turns[0].version)
            self.identical &= identical

    def __str__(self) -> str:
        times, step_ms = self.in_hand_ms, median(self.step_ms)
        return f"{median(times):.1f} ms ({min(times):.1f}-{max(times):.1f}), whole step {step_ms:.1f}"


def bytes_sent(nodes: list[list[int]]) -> list[dict[str, int]]:
    """The kernel's count for each TCP socket of each node's processes, retransmissions included."""
    listing = subprocess.run(["ss", "-tineHO"], capture_output=True, text=True, check=True).stdout
    counts = {f"socket:[{ino}]": int(n) for ino, n in re.findall(r"ino:(\d+).*? bytes_sent:(\d+)", listing)}
    sockets: list[dict[str, int]] = [{} for _ in nodes]
    for own, pids in zip(sockets, nodes, strict=True):
        for entry in (entry for pid in pids for entry in os.scandir(f"/proc/{pid}/fd")):
            with suppress(OSError, KeyError):
                own[name] = counts[name := os.readlink(entry)]
    return sockets


def conduct(conductor: Conductor, rounds: int, nodes: list[list[int]], ready: Callable[[], None]) -> Series:
    conductor.admit_everybody()
    series = Series(error=max(conductor.play()[1] for _ in range(WARM_UP_ROUNDS)))
    ready()
    before = bytes_sent(nodes) if nodes else []
    for _ in range(rounds):
        series.add(*conductor.play())
        if nodes:
            after = bytes_sent(nodes)
            pairs = zip(before, after, strict=True)
            series.sent.append(max(sum(n - old.get(s, 0) for s, n in new.items()) for old, new in pairs))
            before = after
    if not series.versions:
        raise SystemExit("No round held every trainer's gradient.")
    return series


def time_gloo(megabytes: int, trainers: int, rounds: int) -> Series:
    with site.scratch("gloo") as directory:
        conductor = Conductor(directory, trainers)
        with site.start_peers(lockstep.with_gloo, trainers, directory, megabytes * MB, trainers):
            return conduct(conductor, rounds, [], lambda: None)


def time_headrace(
    megabytes: int, trainers: int, rounds: int, dtype: str, tls: str
) -> tuple[Series, list[str]]:
    settings: dict[str, Any] = {"grace_ms": GRACE_MS, "update_log_mb": min(256, 4 * megabytes)}
    if dtype != "float32":
        settings["wire_dtype"] = dtype
    with site.scratch("allreduce") as directory:
        conductor = Conductor(directory, trainers)
        command = [lockstep.__name__, str(directory), str(megabytes * MB), str(trainers)]
        with site.start_run(directory, command, trainers, 100 * trainers, settings, tls) as run:
            nodes = [[run.pid(f"stager-{i}"), run.pid(f"trainer-{i}")] for i in range(trainers)]
            cpu = Cpu(run)
            series = conduct(conductor, rounds, nodes if megabytes >= 64 else [], cpu.start)
            print(f"  CPU ms a round, each: {cpu.report(rounds)}")
            conductor.dismiss()
            ledger = site.finish_run(directory, run)
        return series, failures_of(series, ledger, trainers, dtype)


def failures_of(series: Series, ledger: "headrace.Ledger", trainers: int, dtype: str) -> list[str]:
    whole = {version.version for version in ledger.versions() if len(version.contributions) == trainers}
    failures = [str(violation) for violation in ledger.audit()]
    if not whole >= set(series.versions):
        failures.append("the ledger lacks a contribution that a trainer was told is applied")
    if series.error > TOLERANCE[dtype] or not series.identical:
        failures.append(f"a mean is off by {series.error:.3g}, or the replicas' weights differ")
    return failures


def time_two_nodes(options: argparse.Namespace, megabytes: int) -> tuple[list[Timing], float, list[str]]:
    """The whole rounds, the trainers' processor time in one, and what went wrong."""

    def on_its_cores(name: str, argv: list[str]) -> list[str]:
        role, _, number = name.partition("-")
        cores = two_nodes.cores_of(int(number) if role in ("stager", "trainer") else 2, options.cores)
        return ["taskset", "-c", ",".join(map(str, cores)), *site.number_trainers(name, argv)]

    dtype, series, used_s, cpus_s = options.dtype or "float32", Series(), [], []
    settings = {"grace_ms": GRACE_MS, "checkpoint_every_s": 1e6, "wire_dtype": dtype}
    with site.scratch("allreduce") as directory:
        conductor, command = (
            Conductor(directory, 2),
            [two_nodes.__name__, str(directory), str(megabytes * MB)],
        )
        with site.start_run(directory, command, 2, 200, settings, options.tls, on_its_cores) as run:
            conductor.admit_everybody()
            series.error = max(conductor.play()[1] for _ in range(WARM_UP_ROUNDS))
            pids = [pid for name, pid in run.pids().items() if name.startswith(("stager", "keeper"))]
            pids += [etcd.pid for pid in pids for etcd in psutil.Process(pid).children()]
            for _ in range(options.rounds):
                series.add(*conductor.play(lambda: used_s.append(sum(map(two_nodes.cpu_s, pids)))))
                if len(series.versions) > len(cpus_s):
                    cpus_s.append(used_s[-1] - used_s[-2])
            conductor.dismiss()
            ledger = site.finish_run(directory, run)
        if not series.versions:
            raise SystemExit("No round held every trainer's gradient.")
        timings = [Timing(ms / 1000, cpu_s) for ms, cpu_s in zip(series.in_hand_ms, cpus_s, strict=True)]
        return (
            timings,
            two_nodes.trainers_cpu_s(directory, options.rounds),
            failures_of(series, ledger, 2, dtype),
        )


def compare_two_nodes(options: argparse.Namespace) -> dict[str, Any]:
    def summary(name: str, timings: list[Timing]) -> Timing:
        usual, times_ms = (
            Timing(*map(median, zip(*timings, strict=True))),
            [1000 * t.seconds for t in timings],
        )
        print(
            f"{name}: {1000 * usual.seconds:.1f} ms ({min(times_ms):.1f}-{max(times_ms):.1f}), "
            f"{nbytes / usual.seconds / 1e9:.2f} GB/s each way, {usual.cpu_s / 2e-9 / nbytes:.2f} core-s/GB",
            flush=True,
        )
        return usual

    (megabytes,), options.rounds = options.mb or [400], options.rounds or 12
    nbytes, options.cores = megabytes * MB, max(1, min(options.cores, len(os.sched_getaffinity(0)) // 2))
    timings, trainers_s, failures = time_two_nodes(options, megabytes)
    ours = summary(f"{megabytes} MB, {options.cores} cores a node, Headrace", timings)
    result = {
        "cores": options.cores,
        "round_ms": round(1000 * ours.seconds, 1),
        "cpu_ms": round(500 * ours.cpu_s),
    }
    result |= {
        "full_share": round(len(timings) / options.rounds, 3),
        "correct": not failures,
        "failures": failures,
    }
    if options.no_peers:
        return result
    peer = two_nodes.time_peer(two_nodes.with_gloo, nbytes, options.cores, options.rounds)
    gloo = summary("Gloo, {} groups of {} pieces".format(*peer.setting), peer.timings)
    peer = two_nodes.time_peer(two_nodes.with_tcp, nbytes, options.cores, options.rounds)
    tcp = summary("TCP, {} streams".format(*peer.setting), peer.timings)
    return result | {
        "gloo_cpu_ratio_with_trainers": round((ours.cpu_s + trainers_s) / gloo.cpu_s, 3),
        "gloo_ratio": round(gloo.seconds / ours.seconds, 3),
        "gloo_cpu_ratio": round(ours.cpu_s / gloo.cpu_s, 3),
        "tcp_share": round(tcp.seconds / ours.seconds, 3),
    }


class Cpu:
    """What the stagers and the busiest keeper use, between rounds too."""

    def __init__(self, run: "headrace.LocalRun") -> None:
        self._processes = {name: psutil.Process(pid) for name, pid in run.pids().items()}
        self._before: dict[str, float] = {}

    def start(self) -> None:
        self._before = self._read()

    def report(self, rounds: int) -> str:
        used = {name: 1000 * (s - self._before[name]) / rounds for name, s in self._read().items()}
        stager = median(ms for name, ms in used.items() if name.startswith("stager"))
        keeper = max(ms for name, ms in used.items() if name.startswith("keeper"))
        return f"stager {stager:.1f}, keeper {keeper:.1f}"

    def _read(self) -> dict[str, float]:
        return {name: sum(process.cpu_times()[:2]) for name, process in self._processes.items()}


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks allreduce", description=__doc__)
    parser.add_argument(
        "--mb", type=int, nargs="+", help="of the gradient; with --crowded, of 1, 16, 64 and 400"
    )
    parser.add_argument(
        "--cores", type=int, default=12, help="of each of the two nodes, if there are so many"
    )
    parser.add_argument("--no-peers", action="store_true", help="time only Headrace on the two nodes")
    parser.add_argument("--crowded", action="store_true", help="many nodes that share all the cores")
    parser.add_argument("--trainers", type=int, help="another number of those, for a quick look")
    parser.add_argument("--rounds", type=int, help="another number of timed rounds")
    parser.add_argument("--dtype", choices=list(TOLERANCE), help="only this one on the wire")
    parser.add_argument("--tls", choices=["control", "all"], default="control", help="for run.toml")
    options = parser.parse_args(argv)
    if options.crowded and not {case[0] for case in CASES}.issuperset(options.mb or ()):
        parser.error("with --crowded, give --mb as 1, 16, 64 or 400")
    if not options.crowded and (options.trainers or len(options.mb or ()) > 1):
        parser.error("--trainers, and several sizes, need --crowded")
    return compare_crowds(options) if options.crowded else compare_two_nodes(options)


def compare_crowds(options: argparse.Namespace) -> dict[str, Any]:
    result: dict[str, Any] = {}
    failures, shares = [], []
    for megabytes, trainers, rounds, dtypes in CASES:
        if options.mb and megabytes not in options.mb:
            continue
        trainers, rounds = options.trainers or trainers, options.rounds or rounds
        gloo = time_gloo(megabytes, trainers, rounds)
        print(f"{megabytes} MB x {trainers}, Gloo: {gloo}", flush=True)
        if gloo.error > TOLERANCE["float32"]:
            failures.append(f"Gloo's mean is off by {gloo.error:.3g}")
        for dtype in [options.dtype] if options.dtype else dtypes:
            series, failed = time_headrace(megabytes, trainers, rounds, dtype, options.tls)
            print(f"  {dtype}: {series}; {len(series.versions)} of {rounds} rounds had all", flush=True)
            failures += failed
            shares.append(len(series.versions) / rounds)
            tag = "" if dtype == "float32" else "_bf16"
            for key, ours, theirs in (
                ("gloo_ratio", series.in_hand_ms, gloo.in_hand_ms),
                ("step_ratio", series.step_ms, gloo.step_ms),
            ):
                result[f"{key}_{megabytes}mb{tag}"] = round(median(ours) / median(theirs), 3)
            if megabytes == 64:
                result[f"node_bytes_ratio{tag}"] = round(max(series.sent) / (megabytes * MB), 3)
                print(f"  busiest node's bytes, median round: {median(series.sent) / (megabytes * MB):.2f}")
    return result | {"full_share": round(min(shares), 3), "correct": not failures, "failures": failures}
