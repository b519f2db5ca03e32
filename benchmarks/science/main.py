"""Does a model learn as much from the stream as from a disk that could hold it all, or a part?

The example in examples/mpi_fno trains a whole-field FNO on an MPI solver's turbulence, which offers ten times
the windows that the trainers take. Settings are the defaults. The same model is then trained offline, from
the same first weights, for as many updates of the same sizes: on every window, and on 1 in 20 and 1 in 100,
which is what a slow disk could take. Each is scored on a simulation that none has seen.

`error_over_offline` is the stream's one-step error over that of offline training on everything, and
`spectrum_over_offline` the same for the spectrum of long rollouts. `disk_over_stream` is the one-step error
with 1 window in 100 over the stream's. Each is a ratio of the seeds' means. A seed needs eight cores.
"""

import argparse
import math
import multiprocessing
import os
import statistics
import tempfile
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import accumulate, pairwise
from pathlib import Path

import evaluate
import numpy as np
import torch
from plasma import AHEAD
from surrogate import build, loss_of, network

import headrace
from benchmarks.harness.drive import ROOT
from benchmarks.science.roles import Experiment, command, fields_of, progress_of

MPIRUN = [
    "mpirun",
    "--allow-run-as-root",
    "--oversubscribe",
    "--bind-to",
    "none",
    "--mca",
    "mpi_yield_when_idle",
    "1",
]
WINDOWS_APART = {"offline": 1, "disk_20": 20, "disk_100": 100}
TITLES = {"stream": "Streamed", "offline": "All on disk", "disk_100": "1 in 100 on disk"}
MOST = {"error_over_offline": 1.1, "spectrum_over_offline": 1.15}
ONE_THREAD = {"OMP_NUM_THREADS": "1", "MKL_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
LEAST_OVERLOAD = 0.9  # of what was asked for


def train_on_the_stream(experiment: Experiment, directory: Path) -> tuple[list[int], dict]:
    """The size of each update, and the conditions that the ledger shows."""
    fields_of(directory, experiment, "w+")
    progress_of(directory, "w+")
    with headrace.LocalRun(
        directory,
        simulation=[*MPIRUN, "-n", str(experiment.ranks), *command("rank", experiment)],
        mpi=True,
        ranks=experiment.ranks,
        training=command("trainer", experiment),
        trainers=experiment.trainers,
        stagers=experiment.trainers,
        settings={"run": {"seed": experiment.seed}},
        env=ONE_THREAD | {"PYTHONPATH": str(ROOT)},
    ) as run:
        run.wait(timeout_s=300 + 2 * experiment.updates)
    if not headrace.overview(directory)["succeeded"]:
        raise RuntimeError(f"The run of seed {experiment.seed} failed: its programs' errors are above.")
    ledger = headrace.Ledger.open(directory)
    totals, versions = ledger.totals(), [each for each in ledger.versions() if each.survives]
    sizes = [size for each in versions if (size := sum(part.samples for part in each.contributions))]
    is_exact = not directory.with_suffix(".inexact").exists()
    return sizes, {
        "updates": len(sizes),
        "samples": sum(sizes),
        "overload": round(totals["offered"] / totals["used"], 2),
        "dropped": dict(totals["dropped"]),
        "promises_held": is_exact and not (ledger.audit() or ledger.unproven()),
    }


def train_offline(experiment: Experiment, directory: Path, apart: int, sizes: list[int]) -> torch.nn.Module:
    """In shuffled epochs."""
    fields, random = fields_of(directory, experiment, "r"), np.random.default_rng(experiment.seed)
    kept = np.arange(0, experiment.windows, apart)
    order = np.concatenate([random.permutation(kept) for _ in range(math.ceil(sum(sizes) / len(kept)))])
    model, optimizer, scheduler = build(experiment.seed, experiment.updates)
    for first, end in pairwise(accumulate(sizes, initial=0)):
        steps = order[first:end]
        optimizer.zero_grad()
        loss_of(model, torch.from_numpy(fields[steps]), torch.from_numpy(fields[steps + AHEAD])).backward()
        optimizer.step()
        scheduler.step()
    return model


def score(name: str, experiment: Experiment, directory: Path, sizes: list[int], rollout: int) -> dict:
    if name in WINDOWS_APART:
        model = train_offline(experiment, directory, WINDOWS_APART[name], sizes)
    else:
        (model := network()).load_state_dict(headrace.Ledger.open(directory).state_dict())
    return evaluate.score(model, torch.load(directory.with_name("truth.pt")), rollout)


def compare(
    experiment: Experiment, directory: Path, rollout: int, pool: ProcessPoolExecutor
) -> tuple[dict, dict]:
    sizes, conditions = train_on_the_stream(experiment, directory)
    names = ("stream", *WINDOWS_APART)
    scoring = {name: pool.submit(score, name, experiment, directory, sizes, rollout) for name in names}
    return {name: each.result() for name, each in scoring.items()}, conditions


def finite(value: float) -> float | None:
    """A rollout that blew up has no figure."""
    return round(value, 5) if math.isfinite(value) else None


def main(argv: list[str]) -> dict:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--updates", type=int, default=1500, help="that the stream's length allows")
    parser.add_argument("--overload", type=float, default=10)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--rollout", type=int, default=evaluate.ROLLOUT)
    parser.add_argument("--picture", type=Path, help="where to draw the first seed's rollouts")
    options = parser.parse_args(argv)
    os.environ.update(ONE_THREAD)
    cores = len(os.sched_getaffinity(0))
    with (
        tempfile.TemporaryDirectory(prefix="headrace-science-") as scratch,
        ProcessPoolExecutor(cores, multiprocessing.get_context("spawn")) as pool,
        ThreadPoolExecutor(max(1, cores // 8)) as at_once,
    ):
        torch.save(
            truth := evaluate.reference(2 * evaluate.STARTS * options.rollout), Path(scratch, "truth.pt")
        )

        def one(seed: int) -> tuple[dict, dict]:
            experiment = Experiment(seed, options.updates, options.overload, options.ranks)
            return compare(experiment, Path(scratch, f"seed-{seed}"), options.rollout, pool)

        scores, runs = zip(*at_once.map(one, options.seeds), strict=True)
    if options.picture:
        evaluate.draw({title: scores[0][name] for name, title in TITLES.items()}, truth, options.picture)
    for run, own in zip(runs, scores, strict=True):
        run |= {key: {name: finite(own[name][key]) for name in own} for key in ("error", "spectrum_error")}

    def ratio(key: str, over: str, under: str) -> float | None:
        above, below = (statistics.mean(own[name][key] for own in scores) for name in (over, under))
        return finite(above / below) if math.isfinite(below) else None

    figures = {
        "error_over_offline": ratio("error", "stream", "offline"),
        "spectrum_over_offline": ratio("spectrum_error", "stream", "offline"),
        "disk_20_over_stream": ratio("error", "disk_20", "stream"),
        "disk_over_stream": ratio("error", "disk_100", "stream"),
        "persistence": finite(scores[0]["stream"]["persistence"]),
        "overload": min(run["overload"] for run in runs),
        "promises_held": all(run["promises_held"] for run in runs),
    }
    are_met = all((figures[key] or math.inf) <= most for key, most in MOST.items())
    passed = are_met and figures["promises_held"] and figures["overload"] >= LEAST_OVERLOAD * options.overload
    return {"runs": runs, **figures, "passed": passed}
