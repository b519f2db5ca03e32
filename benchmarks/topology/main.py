"""The target's whole topology on one machine: 4,096 feeders, 512 stagers, 512 trainers and three keepers.

Every feeder's rank puts 256 samples of 1 KB every 20 s, all at the same moment. That feeds a trainer 102
samples a second, so a batch is 48: half of it fresh, at most four times a second. The rate of versions is
taken over whole periods, bursts included, and compared with that of 8 trainers under the same load each.
Then, just before a burst, the group that holds the root of the sum is killed, and later started again.

Keepers and ranks would have cores of their own. Here they get the higher priority instead, in both runs.
"""

import argparse
import multiprocessing
import os
import shutil
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import psutil

import headrace
from benchmarks.harness.causes import time_by_cause
from benchmarks.harness.drive import add_directory_options, new_directory
from benchmarks.harness.evidence import Claims, Evidence, Offer, gather_ranks, gather_trainers, join
from benchmarks.harness.faults import Strike
from benchmarks.harness.model import digest
from benchmarks.harness.records import Desk
from benchmarks.harness.samples import make_keys
from benchmarks.harness.workload import MB, Field, Kind, Simulation, Training, Workload
from benchmarks.topology.site import Site, SocketWatch, live_status, role_of
from check.judge import measured as checks
from headrace.launch.rundir import create_run, free_keepers

FEEDERS_A_TRAINER, FEEDERS_A_PROCESS, FEEDERS_ALONE = 8, 64, 16
SAMPLES, STEP_S = 256, 20.0
FEW_TRAINERS = 8
DEAD_S, REJOIN_S = 7.0, 8.0
START_PATIENCE_S, END_PATIENCE_S = 120.0, 90.0
NICENESS = {"stager": 5, "trainer": 5, "feeder": 10}
CHECKS = (checks.ending, checks.blocking, checks.intact, checks.accounts)
CHECKS += (checks.used_once, checks.replicas, checks.commits)


@dataclass
class Trial:
    """One run. Times count from the first step."""

    trainers: int
    steady: tuple[float, float]
    loses_group: bool
    niceness: dict[str, int]
    start_s: float = 0.0
    end_s: float = 0.0
    cores: dict[str, float] = field(default_factory=dict)  # by role, in the steady state
    etcd_mb: int = 0
    sockets: dict[str, Counter[str]] = field(default_factory=dict)  # by phase and role
    crashes: list[str] = field(default_factory=list)

    @property
    def seconds(self) -> float:
        return self.steady[1] + (DEAD_S + REJOIN_S if self.loses_group else 0.5)

    def workload(self) -> Workload:
        feeders = FEEDERS_A_TRAINER * self.trainers
        return Workload(
            seed=1,
            seconds=self.seconds,
            keepers=3,
            simulation=Simulation(
                feeders, feeders, STEP_S, step_mb=feeders * SAMPLES * 1024 / MB, pool_kb=64
            ),
            kinds=(Kind("cells", 1.0, (Field("values", "float32", (256,)),)),),
            training=Training(self.trainers, self.trainers, 8000, 48, 250.0, 0.5, checkpoint_every_s=20.0),
            settings={"simulation": {"ranks": feeders}, "staging": {"unseen_mb": 16, "reservoir_mb": 4}},
        )


def play(trial: Trial, desk: Desk) -> Evidence:
    workload, strikes = trial.workload(), []
    desk.set_up(workload)
    desk.run.mkdir()
    with free_keepers(workload.keepers) as keepers:
        settings = workload.run_settings()
        settings["run"]["keepers"] = keepers
        create_run(desk.run, settings)
        with Site(desk, trial.niceness) as site, SocketWatch(desk, site) as watch:
            trial.start_s = _start(workload, desk, site)
            desk.announce(opens_at := time.monotonic() + 1.0)
            watch.phase = "steady"
            site.tend_until(opens_at + trial.steady[0])
            before, machine_before = site.cpu_s(), psutil.cpu_times()
            site.tend_until(opens_at + trial.steady[1])
            trial.cores = _cores(site.cpu_s() - before, machine_before, trial.steady[1] - trial.steady[0])
            etcds = [pid for name, pid in site.processes().items() if role_of(name) == "etcd"]
            trial.etcd_mb = round(max(psutil.Process(pid).memory_info().rss for pid in etcds) / MB)
            if trial.loses_group:
                watch.phase = "loss"
                strikes.append(_lose_group(desk, site))
            site.tend_until(closes_at := opens_at + workload.seconds)
            watch.phase = "end"
            while site.pids and time.monotonic() < closes_at + END_PATIENCE_S:
                site.tend_until(time.monotonic() + 0.25)
            trial.end_s = time.monotonic() - closes_at
    trial.sockets, trial.crashes = watch.peaks, site.crashes
    error = f"{len(site.pids)} processes did not end, such as {next(iter(site.pids))}" if site.pids else ""
    claims, notebooks = _claims(desk), desk.notebooks()
    ranks, trainers = gather_ranks(notebooks), gather_trainers(notebooks)
    return Evidence(workload, opens_at, error, ranks, trainers, strikes, [], 0, site.starts, claims)


def _start(workload: Workload, desk: Desk, site: Site) -> float:
    """As fast as they can be forked. The first feeders, which take the top of the relay tree, live alone."""
    began, feeders, trainers = time.monotonic(), workload.simulation.feeders, workload.training.trainers
    edges = sorted({*range(min(FEEDERS_ALONE, feeders)), *range(FEEDERS_ALONE, feeders, FEEDERS_A_PROCESS)})
    crowds = [f"{first}:{last}" for first, last in zip(edges, [*edges[1:], feeders], strict=True)]
    for role, suffixes in (
        ("keeper", range(workload.keepers)),
        ("feeders", crowds),
        ("stager", range(trainers)),
        ("ranks", crowds),
        ("trainer", range(trainers)),
    ):
        for suffix in suffixes:
            site.start(f"{role}-{suffix}")
    while time.monotonic() < began + START_PATIENCE_S:
        site.tend_until(time.monotonic() + 0.5)
        status = live_status(desk.run)
        if (status.get("trainers"), status.get("feeders")) == (trainers, feeders) and status["version"] >= 0:
            return time.monotonic() - began
    raise SystemExit(f"The run did not start: see {desk.directory / 'logs'}.")


def _lose_group(desk: Desk, site: Site) -> Strike:
    while not (groups := live_status(desk.run).get("groups")):
        site.tend()
    stagers = [member["name"] for member in groups[0]]
    names, began = [*stagers, *(name.replace("stager", "trainer") for name in stagers)], time.monotonic()
    for name in names:
        site.kill(name)
    site.tend_until(began + DEAD_S)
    for name in names:
        site.start(name)
    return Strike(action="kill", names=names, began=began, ended=time.monotonic())


def _cores(spent: Counter[str], machine_before: Any, seconds: float) -> dict[str, float]:
    """Keepers and etcd count by their busiest; "elsewhere" is what else the machine was doing."""
    cores: Counter[str] = Counter()
    for name, cpu_s in spent.items():
        role = role_of(name)
        cores[role] = max(cores[role], cpu_s) if role in ("keeper", "etcd") else cores[role] + cpu_s
    idle_s = psutil.cpu_times().idle - machine_before.idle
    cores["elsewhere"] = os.cpu_count() * seconds - idle_s - spent.total()
    return {role: round(cpu_s / seconds, 2) for role, cpu_s in cores.items()}


_forked: Any = None  # what `_in_parallel` shares with its workers


def _in_parallel(shared: Any, jobs: list[tuple[Any, ...]]) -> list[Any]:
    """Each job is a function and its arguments after `shared`."""
    global _forked
    _forked = shared
    with multiprocessing.get_context("fork").Pool(min(len(jobs), len(os.sched_getaffinity(0)))) as pool:
        return pool.starmap(_do, jobs, chunksize=1)


def _do(job: Any, *arguments: Any) -> Any:
    return job(_forked, *arguments)


def _claims(desk: Desk) -> Claims:
    ledger = headrace.Ledger.open(desk.run)
    puts = ledger.lots()
    audit, *parts = _in_parallel(ledger, [(_audit,), *((_fates, puts[i::16]) for i in range(16))])
    used, used_in, dropped, reasons = zip(*parts, strict=True)
    return Claims(
        closed=ledger.closed,
        committed=ledger.committed,
        checkpoint_digest=digest(ledger.state_dict()),
        commits=[commit.version for commit in ledger.commits()],
        versions=ledger.versions(),
        used=join(used),
        used_in=np.concatenate(used_in),
        dropped=join(dropped),
        reasons=sum(reasons, Counter()),
        incarnations={(put.rank, put.incarnation) for put in puts},
        open_ranges=ledger.open_ranges(),
        audit=audit,
    )


def _audit(ledger: "headrace.Ledger") -> list[str]:
    return [str(violation) for violation in ledger.audit()]


def _fates(ledger: "headrace.Ledger", puts: list[Any]) -> tuple[Any, ...]:
    keys = join(make_keys(put.rank, put.step, 0, np.arange(put.count)) for put in puts)
    versions, dropped, reasons, at = np.full(len(keys), -1), np.zeros(len(keys), bool), Counter(), 0
    for put in puts:
        for fate, indices in ledger.fates(put):
            if fate.state == "used":
                versions[at + indices] = fate.version
            elif fate.state == "dropped" and fate.reason:
                dropped[at + indices] = True
                reasons[fate.reason] += len(indices)
        at += put.count
    return keys[versions >= 0], versions[versions >= 0], keys[dropped], reasons


def _findings(evidence: Evidence, check: Any) -> list[str]:
    return [f"{check.__name__}: {text}" for text in list(check(evidence))[: checks.MOST_LISTED]]


def judge(trial: Trial, evidence: Evidence) -> dict[str, Any]:
    """From the trainers' own records: a version's time is when the first of them held it."""
    first: dict[int, float] = {}
    for move in (move for trainer in evidence.trainers for move in trainer.moves):
        first[move.version] = min(move.time - evidence.opens_at, first.get(move.version, np.inf))
    begin, end = trial.steady
    steady = {version for version, at in first.items() if begin <= at < end}
    offers = [offer for offer in evidence.offers if offer.version in steady]
    times = np.sort(list(first.values()))
    gaps_ms = np.diff(times[(begin <= times) & (times < end)], prepend=begin, append=end) * 1000
    figures = {
        "versions_s": round(len(steady) / (end - begin), 3),
        "participation": round(len(offers) / max(1, len(steady)) / trial.trainers, 3),
        "mean_batch": round(sum(offer.size for offer in offers) / max(1, len(offers)), 1),
        "gap_ms": [round(gap) for gap in np.percentile(gaps_ms, [10, 50, 90, 100])],
        "round_ms": _timeline_ms(offers),
    }
    if trial.loses_group:
        after = times[(end <= times) & (times < trial.seconds)]
        last = {version for version, at in first.items() if trial.seconds - 2 <= at < trial.seconds}
        figures["loss_gap_ms"] = round(np.diff(after, prepend=end, append=trial.seconds).max() * 1000)
        figures["in_step_at_end"] = sum(any(m.version in last for m in t.moves) for t in evidence.trainers)
    found = _in_parallel(evidence, [(_findings, check) for check in CHECKS])
    return figures | {"failures": [text for texts in found for text in texts]}


def _timeline_ms(offers: list[Offer]) -> dict[str, list[int]]:
    """In the median round: when the first, middle and last trainer got so far, from the first offer."""
    rounds = defaultdict(list)
    for offer in offers:
        rounds[offer.version].append((offer.step.offered, offer.step.ended))
    spreads = [np.percentile(times, [0, 50, 100], axis=0).T - min(times)[0] for times in rounds.values()]
    medians = (np.median(spreads or [np.zeros((2, 3))], axis=0) * 1000).round().astype(int).tolist()
    return dict(zip(("offered", "applied"), medians, strict=True))


def measure(trial: Trial, directory: Path) -> dict[str, Any]:
    evidence = play(trial, Desk(directory))
    figures = judge(trial, evidence)
    print(f"{trial.trainers} trainers: up in {trial.start_s:.0f} s, closed in {trial.end_s:.0f} s;", figures)
    print(f"  cores {trial.cores}; etcd {trial.etcd_mb} MB; dropped {dict(evidence.claims.reasons)}")
    print(f"  {len(trial.crashes)} unplanned exits {trial.crashes[:3]}")
    return figures | {"time_by_cause": time_by_cause(evidence)}


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks topology", description=__doc__)
    parser.add_argument("--trainers", type=int, default=512, help="with 8 feeders for each")
    parser.add_argument("--periods", type=int, default=2, help="of 20 s each, in the steady state")
    parser.add_argument("--alone", action="store_true", help="leave out the run with 8 trainers")
    parser.add_argument("--same-priority", action="store_true", help="for all processes")
    add_directory_options(parser)
    options = parser.parse_args(argv)
    directory = new_directory("topology", options.under)

    niceness = {} if options.same_priority else NICENESS
    few = (
        None
        if options.alone
        else measure(Trial(FEW_TRAINERS, (3, 3 + STEP_S), False, niceness), directory / "few")
    )
    # The first period warms up. The steady state ends, and the group dies, a second before a burst.
    trial = Trial(options.trainers, (STEP_S - 1, (options.periods + 1) * STEP_S - 1), True, niceness)
    many = measure(trial, directory / "many")
    for phase, peaks in trial.sockets.items():
        print(f"  sockets, {phase}: {dict(peaks)}")
    failures = many.pop("failures") + (few["failures"] if few else [])
    if not failures and not options.keep:
        shutil.rmtree(directory)
    return {
        "max_sockets": max(max(peaks.values()) for peaks in trial.sockets.values()),
        "version_rate_ratio": round(many["versions_s"] / few["versions_s"], 3) if few else None,
        "participation": many["participation"],
        "time_by_cause": many["time_by_cause"],
        "promises_held": not failures,
        "trainers": trial.trainers,
        "feeders": FEEDERS_A_TRAINER * trial.trainers,
        "batch": trial.workload().training.batch,
        "versions_s": many["versions_s"],
    }
