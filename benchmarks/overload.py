"""Overload for minutes on end: is memory flat, is the mix fair, and is the excess shed at the source?

Three runs: at 3x, at 10x, and at 3x with every trainer killed after the warm-up. Bias is the total variation
between two mixes, less what a random draw of as many samples shows. Regions are single ranks.
"""

import argparse
import shutil
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from benchmarks.harness.causes import time_by_cause
from benchmarks.harness.drive import ROOT, run_workload
from benchmarks.harness.evidence import Evidence, join
from benchmarks.harness.figures import used_keys
from benchmarks.harness.samples import Contents, Keys, key_part
from benchmarks.harness.workload import MB, WORKLOADS, Fault, Workload, load_workload
from check.judge.measured import failures

WARM_UP = 0.2  # of the run
WINDOW_S = 5.0  # over which a trainer's mix is judged
TIME_BINS, SIZE_BINS = 20, 8
AT_SOURCE = ("keep_rate", "deadline", "ring_full")  # never copied, let alone sent


def labels(workload: Workload, keys: Keys, steps_a_bin: int) -> dict[str, NDArray[np.int64]]:
    nbytes = Contents(workload).nbytes(keys)
    return {
        "region": key_part(keys, "rank"),
        "time": key_part(keys, "step") // steps_a_bin,
        "size": (nbytes * SIZE_BINS / (2 * workload.sample_bytes + 1)).astype(np.int64),
        "kind": key_part(keys, "kind"),
    }


def excess_variation(got: NDArray[np.int64], among: NDArray[np.int64]) -> float:
    """How much further the labels `got` are from the mix of `among` than as many drawn at random."""
    bins = int(max(got.max(), among.max())) + 1
    fair = np.bincount(among, minlength=bins) / len(among)
    drawn = np.random.default_rng(0).multinomial(len(got), fair, 16)
    chance = np.abs(drawn / len(got) - fair).sum(1).mean() / 2
    return round(float(np.abs(np.bincount(got, minlength=bins) / len(got) - fair).sum() / 2 - chance), 4)


def selection_bias(evidence: Evidence) -> dict[str, float]:
    """All that was used against all that was offered, start-up included."""
    workload = evidence.workload
    used, offered = (
        labels(workload, keys, -(-workload.steps // TIME_BINS))
        for keys in (evidence.claims.used, evidence.offered)
    )
    return {name: excess_variation(used[name], offered[name]) for name in used}


def trainer_bias(evidence: Evidence) -> dict[str, list[float]]:
    """Each trainer's fresh samples in each window, against all trainers' in it.

    Gives the mean, the worst after the warm-up, and the worst of all.
    """
    workload, windows = evidence.workload, {}
    for offer in evidence.counted():
        window = int((offer.step.ended - evidence.opens_at) / WINDOW_S)
        windows.setdefault(window, {}).setdefault(offer.trainer, []).append(offer.fresh_keys)
    found: dict[str, list[float]] = {}
    steps_a_bin = round(WINDOW_S / workload.simulation.step_s)
    early = 0
    for window, trainers in sorted(windows.items()):
        early += len(trainers) * (window * WINDOW_S < WARM_UP * workload.seconds)
        mixes = [labels(workload, join(keys), steps_a_bin) for keys in trainers.values()]
        for name in mixes[0]:
            everybody = np.concatenate([mix[name] for mix in mixes])
            found.setdefault(name, []).extend(excess_variation(mix[name], everybody) for mix in mixes)
    return {
        name: [round(float(np.mean(values)), 4), max(values[early:]), max(values)]
        for name, values in found.items()
    }


def memory(evidence: Evidence, since: float, until: float) -> dict[str, Any]:
    """The peak of the whole stretch over the peak of its first tenth, so that no growth can hide."""
    sweeps = [sweep for sweep in evidence.sweeps if since <= sweep.time <= until]
    early, peak = (
        max(part, key=lambda sweep: sweep.memory.total()).memory
        for part in (sweeps[: max(1, len(sweeps) // 10)], sweeps)
    )
    return {
        "growth": round(peak.total() / early.total() - 1, 4),
        "mb": {role: [round(early[role] / MB), round(peak[role] / MB)] for role in peak},
    }


def shed_at_source(evidence: Evidence) -> float:
    claims = evidence.claims
    nbytes = Contents(evidence.workload).nbytes(claims.dropped)
    places = [place for place, reason in enumerate(claims.reasons) if reason in AT_SOURCE]
    return round(float(nbytes[np.isin(claims.dropped_for, places)].sum() / nbytes.sum()), 4)


def measure(workload: Workload) -> dict[str, Any]:
    (ROOT / "runs").mkdir(exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="overload-", dir=ROOT / "runs"))
    evidence = run_workload(workload, directory)
    warm_at = evidence.opens_at + WARM_UP * workload.seconds
    result: dict[str, Any] = {"shed_at_source": shed_at_source(evidence), "failures": failures(evidence)}
    result["time_by_cause"] = time_by_cause(evidence)
    if evidence.strikes:  # once the dead trainers' memory has gone, and the buffers have filled
        result["memory"] = memory(evidence, evidence.strikes[0].began + 10, evidence.strikes[0].ended)
    else:
        result["memory"] = memory(evidence, warm_at, evidence.closes_at)
        result["overload"] = round(len(evidence.offered) / len(used_keys(evidence)), 2)
        result |= {"selection_bias": selection_bias(evidence), "trainer_bias": trainer_bias(evidence)}
    if not result["failures"]:
        shutil.rmtree(directory)
    return result


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks overload", description=__doc__)
    parser.add_argument("--seconds", type=float, default=300, help="of each run")
    parser.add_argument("--together", action="store_true", help="run the three side by side")
    options = parser.parse_args(argv)
    if options.seconds < 40:
        parser.error("give --seconds of 40 or more, to leave time without trainers")

    base = replace(load_workload(WORKLOADS / "overload.toml"), seconds=options.seconds)
    warm_s = WARM_UP * options.seconds
    workloads = {
        "3x": base,
        "10x": replace(base, simulation=replace(base.simulation, overload=10.0)),
        "no trainers": replace(
            base, faults=(Fault("kill", "every_trainer", warm_s, for_s=options.seconds - warm_s - 10),)
        ),
    }
    with ProcessPoolExecutor(len(workloads) if options.together else 1) as pool:
        results = dict(zip(workloads, pool.map(measure, workloads.values()), strict=True))
    for name, result in results.items():
        print(name, str(result).replace("'", ""))
    trained = [result for result in results.values() if "overload" in result]
    return {
        "memory_growth": max(result["memory"]["growth"] for result in results.values()),
        "trainer_bias": max(worst for result in trained for *_, worst in result["trainer_bias"].values()),
        "selection_bias": max(max(result["selection_bias"].values()) for result in trained),
        "shed_at_source": min(result["shed_at_source"] for result in results.values()),
        "time_by_cause": {name: result["time_by_cause"] for name, result in results.items()},
        "promises_held": not any(result["failures"] for result in results.values()),
        "seconds": options.seconds,
    }
