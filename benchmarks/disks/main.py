"""Damages each kind of file on a keeper's disk in each way, and resumes the run.

It trains a closed run and a crashed one, with one keeper and with three. Each case spoils a copy of one, and
starts its keepers in a random order with random delays. The run must go on from the last commit's exact
state, and each keeper that then exits with 0 must have all of it. Only a lone keeper, or keepers whose shared
run.toml or secret is damaged, may stop instead: with an error, and with every good file still there.
Damage to the stagers' saved samples may stop no run, and `status` must report it.

It needs root, since the copies have the same ports and so a network each, and for the full disks.
"""

import argparse
import ctypes
import itertools
import json
import multiprocessing
import random
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.disks import originals
from benchmarks.disks.damage import DAMAGES, KINDS, applies, unknown_files
from benchmarks.disks.originals import ENDS, Original
from benchmarks.disks.trial import Case, Trial
from headrace.launch.rundir import free_keepers

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
TRAINING_SHARE = 0.1

Originals = dict[int, dict[str, Original]]  # by the number of keepers, and by how the run ended


def every_case(
    seed: int, keepers: list[int], kinds: Iterable[str] = KINDS, damages: Iterable[str] = DAMAGES
) -> list[Case]:
    rng, combinations = random.Random(seed), itertools.product(keepers, ENDS, kinds, damages)
    cases = [Case(*each, seed, rng.random() < TRAINING_SHARE) for each in combinations if applies(*each[2:])]
    return rng.sample(cases, len(cases))


def parse_case(text: str) -> Case:
    keepers, end, kind, damage, seed, trains = text.split(":")
    return Case(int(keepers), end, kind, damage, int(seed), trains == "1")


def train_originals(directory: Path, counts: list[int]) -> Originals:
    def train(count: int) -> dict[str, Original]:
        with free_keepers(count) as keepers:
            return originals.train(directory / f"original-{count}", keepers, with_snapshot=True)

    with ThreadPoolExecutor() as threads:
        return dict(zip(counts, threads.map(train, counts), strict=True))


def try_case(runs: Originals, directory: Path, case: Case) -> dict:
    """What is left of a violation stays in the directory."""
    (directory := directory / str(case).replace(":", "-")).mkdir()
    stranger = next(runs[count][case.end].directory for count in runs if count != case.keepers)
    began = time.monotonic()
    try:
        result = Trial(case, runs[case.keepers][case.end], stranger, directory).perform()
    except Exception:  # one that a reader of the run raises is no clear error either
        result = {"outcome": "violation", "said": traceback.format_exc()}
    if result["outcome"] != "violation":
        shutil.rmtree(directory)
    return {"case": str(case), "seconds": round(time.monotonic() - began, 1), **result}


def isolate() -> None:
    """Gives this process a network and mounts of its own."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET):
        raise PermissionError("The sweep needs root, for its namespaces.")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def main(argv: list[str]) -> dict:
    parser = argparse.ArgumentParser(prog="python -m benchmarks disks", description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--keepers", type=int, nargs="+", default=[1, 3], choices=(1, 3, 5))
    parser.add_argument("--kinds", nargs="+", default=list(KINDS), choices=KINDS)
    parser.add_argument("--damages", nargs="+", default=list(DAMAGES), choices=DAMAGES)
    parser.add_argument("--share", type=float, default=1.0, help="of the cases, to rehearse")
    parser.add_argument("--cases", type=parse_case, nargs="+", help="only these, as the output names them")
    parser.add_argument("--jobs", type=int, default=8, help="cases at a time; they mostly wait")
    args = parser.parse_args(argv)
    cases = args.cases or every_case(args.seed, args.keepers, args.kinds, args.damages)
    cases = cases[: max(1, round(args.share * len(cases)))]
    isolate()
    directory, results = Path(tempfile.mkdtemp(prefix="disks-")), []
    runs = train_originals(directory, sorted({1, 3, *(case.keepers for case in cases)}))
    with multiprocessing.get_context("spawn").Pool(args.jobs, isolate) as pool:
        for result in pool.imap_unordered(partial(try_case, runs, directory), cases):
            print(json.dumps(result), file=sys.stderr, flush=True)
            results.append(result)
    failed = [result["case"] for result in results if result["outcome"] == "violation"]
    unknown = sorted({name for run in runs[3].values() for name in unknown_files(run.directory)})
    if not failed:
        shutil.rmtree(directory)
    summary = {"cases": len(results), **Counter(result["outcome"] for result in results)}
    summary |= {"failed": failed, "unknown_files": unknown}
    if failed:
        print(json.dumps(summary | {"directory": str(directory)}), flush=True)
        sys.exit(1)
    return summary
