"""Each stager in turn gets SIGTERM, and is started again, as for a patch.

The reservoirs have room for the whole run. So the figure for them is the share of what was used before the
first signal that is in the files which the close saves.
"""

import os
import signal
import time
from pathlib import Path
from typing import Any

import numpy as np

import headrace
from benchmarks.failures import peak
from benchmarks.harness.evidence import join
from benchmarks.harness.faults import Strike
from benchmarks.harness.samples import Keys, make_keys
from headrace.core.samples import Permutation
from headrace.core.settings.run import Run
from headrace.storage.sample_files import Folder, SampleReader

MOST = {"rolling_lost": 0, "rolling_forgotten": 0.01}


def _saved(directory: Path) -> Keys:
    run, keys = Run.open(directory / "run"), []
    for path in Folder(run).path.iterdir():
        with path.open("rb") as file:
            for label, _, _ in SampleReader(file):
                put, lo, hi = label.span.put, label.span.lo, label.span.hi
                keys.append(
                    make_keys(put.rank, put.step, 0, Permutation(run.config.run.seed, put).indices(lo, hi))
                )
    return join(keys)


def measure(directory: Path) -> dict[str, Any]:
    training, exits_s, first_version = peak.WORKLOAD.training, [], []

    def restart(run: "headrace.LocalRun", name: str, closes_at: float) -> Strike:
        began, pid = time.monotonic(), run.pid(name)
        os.kill(pid, signal.SIGTERM)
        peak.comes_by(closes_at, lambda: run.pid(name) != pid)
        exits_s.append(round(time.monotonic() - began, 1))
        time.sleep(peak.WORKLOAD.seconds / 10)
        peak.comes_by(closes_at, lambda: run.status().get("trainers") == training.trainers)
        return Strike("kill", [name], began, time.monotonic())

    def story(run: "headrace.LocalRun", closes_at: float) -> list[Strike]:
        first_version.append(run.status()["version"])
        return [restart(run, f"stager-{number}", closes_at) for number in range(training.stagers)]

    evidence = peak.play(directory, story)
    early = evidence.claims.used[evidence.claims.used_in <= first_version[0]]
    return {
        "rolling_lost": len(peak.dropped_as(evidence, "lost", "link_lost")),
        "rolling_forgotten": round(1 - float(np.isin(early, _saved(directory)).mean()), 3),
        "exits_s": exits_s,
        "used": len(evidence.claims.used),
        "reasons": dict(evidence.claims.reasons),
        **peak.judged(evidence),
    }
