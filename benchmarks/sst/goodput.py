"""The peer's goodput on a workload: the same window, pauses and checks of the bytes as for Headrace.

Every step that ends inside the window counts, as if a checkpoint had been taken for free when it closed.
"""

import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.harness.causes import account_for_logs
from benchmarks.harness.drive import NOTICE_S
from benchmarks.harness.evidence import Notebooks, gather_trainers, join
from benchmarks.harness.faults import Saboteur, Strike
from benchmarks.harness.records import Call, Desk
from benchmarks.harness.samples import Contents
from benchmarks.harness.watcher import Sweep, Watcher
from benchmarks.harness.workload import MB, Workload
from benchmarks.sst.launch import PeerRun, Tuning


def can_run(workload: Workload) -> bool:
    """Plain DDP does not outlive a kill, and the peer has no feeders, stagers or keepers to pause."""
    return all(f.action == "pause" and f.role in ("rank", "trainer", "node") for f in workload.faults)


def measure(
    workload: Workload,
    directory: Path,
    tuning: Tuning,
    roles: Sequence[str] = ("benchmarks.sst.roles",),
    launcher: type[PeerRun] = PeerRun,
) -> dict[str, Any]:
    """`roles` is the module of the ranks and trainers, and its first arguments."""
    desk = Desk(directory.resolve())
    desk.set_up(workload)
    with launcher(desk, list(roles), tuning) as run, Watcher(run.pids) as watcher:
        run.await_start()
        opens_at = time.monotonic() + NOTICE_S
        desk.announce(opens_at)
        saboteur = Saboteur(workload, run)
        saboteur.play(opens_at)
        failed = run.failures()
    return summarize(workload, desk.notebooks(), opens_at, watcher.sweeps, failed, saboteur.strikes)


def summarize(
    workload: Workload,
    notebooks: Notebooks,
    opens_at: float,
    sweeps: list[Sweep],
    failed: list[str],
    strikes: Sequence[Strike] = (),
) -> dict[str, Any]:
    """`failed` is what is known to have gone wrong already."""
    closes_at = opens_at + workload.seconds
    trainers = gather_trainers(notebooks)
    offers = [o for trainer in trainers for o in trainer.offers if o.version and o.step.ended <= closes_at]
    fresh = join(offer.fresh_keys for offer in offers)
    used = np.unique(fresh)

    failed = failed + [problem for trainer in trainers for problem in trainer.problems][:3]
    if len(used) < len(fresh):
        failed.append(f"{len(fresh) - len(used)} samples were fresh twice")
    states = {(weights.version, weights.digest) for trainer in trainers for weights in trainer.weights}
    if len(states) > len(dict(states)):
        failed.append("the replicas differed")
    blocked_s = defaultdict(float)
    for name, records in notebooks:
        for call in (record for record in records if isinstance(record, Call)):
            blocked_s[name, call.step] += call.ended - call.began - call.queued_s

    def median_ms(seconds: list[float]) -> float:
        return round(1000 * float(np.median(seconds or [0])), 1)

    steps = [offer.step for offer in offers]
    return {
        "goodput_mb_s": round(int(Contents(workload).nbytes(used).sum()) / workload.seconds / MB, 2),
        "max_block_ms": round(1000 * max(blocked_s.values(), default=0), 1),
        "max_sockets": max(max(sweep.sockets.values(), default=0) for sweep in sweeps),
        "versions": max((offer.version or 0 for offer in offers), default=0),
        "replayed_share": round(1 - len(fresh) / max(1, sum(offer.size for offer in offers)), 3),
        "median_wait_ms": median_ms([step.served - step.asked for step in steps]),
        "median_compute_ms": median_ms([step.offered - step.served for step in steps]),
        "median_step_ms": median_ms([step.ended - step.offered for step in steps]),
        "time_by_cause": account_for_logs(workload, trainers, opens_at, closes_at, strikes),
        "failures": failed,
    }
