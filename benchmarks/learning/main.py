"""Does training on the stream learn as well as training on a shuffled file?

The turbulence example runs through the real system, under overload and with stalling trainers. The same
model is then trained offline for as many steps, and as a control with shards and drops tied to space.
Each ratio is a run's held-out loss in its worst radial region, over the offline run's in its own.
`largest_region_ratio` is harsher, and not judged: journal/learning.md says why. `trained_on_` is the same
in a run whose schedule has its last quarter after the stream, with `train_on_versions`.

A second run has a slow simulation, which offers a fifth of what the trainers could take. Its figures begin
with `slow_`. Offline training gets the same samples, and as many rounds as the trainers had time for.

Further runs are split into jobs, or lose their stagers (jobs.py). `requeue_loss_ratio` and `churn_loss_ratio`
are their held-out losses in the worst third of the run, over one undisturbed job's. `reported_loss_error` is
how far Headrace's own held-out loss is from the true one after those jobs, as a share of it.

`worst_phase_ratio` is for a run with a `replay_share` of 0.1, whose stream has three regimes, one of them a
burst (phases.py). It is the held-out loss over offline training's, in the regime where that is highest. Its
target of 1.1 is not judged yet. `--only-phases` runs just that.
"""

import argparse
import statistics
import sys
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path

import torch

import headrace
from benchmarks.learning.jobs import compare_jobs
from benchmarks.learning.offline import Stream, fit, shuffled, tied_to_space
from benchmarks.learning.phases import Phases, compare_phases
from benchmarks.learning.roles import Experiment, command, intake_counts, slowed
from headrace.examples.turbulence.evaluate import Score, score
from headrace.examples.turbulence.surrogate import Surrogate

MOST_RATIO = 1.15
LEAST_CONTROL_RATIO = 1.3
LEAST_OVERLOAD = 2.9  # what the buffers hold at the end is used too, which takes a little off 3
MOST_SLOW_LOAD = 0.22
MOST_FOR_JOBS = {"requeue_loss_ratio": 1.1, "churn_loss_ratio": 1.1, "reported_loss_error": 0.1}
TRAIN_ON = 0.25
STAGING = {"reservoir_mb": 16, "group_size": 4}


def train_online(experiment: Experiment, directory: Path) -> tuple[Surrogate, dict]:
    """The committed model, and what the ledger says of the conditions that it was trained under."""
    directory.mkdir(parents=True)
    taken = intake_counts(directory, experiment, "w+")
    with headrace.LocalRun(
        directory,
        simulation=command("rank", experiment),
        ranks=experiment.ranks,
        feeders=2,
        training=command("trainer", experiment),
        trainers=experiment.trainers,
        stagers=experiment.trainers,
        settings={
            "run": {"seed": experiment.seed},
            "staging": STAGING | {"unseen_mb": experiment.unseen_mb},
            "training": {
                "replay_share": experiment.replay_share,
                "train_on_versions": round(experiment.train_on * experiment.rounds),
            },
        },
        env={"OMP_NUM_THREADS": "1", "MKL_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"},
    ) as run:
        run.wait(timeout_s=900)
    ledger = headrace.Ledger.open(directory)
    model = Surrogate()
    model.load_state_dict(ledger.state_dict())

    rounds = [version.contributions for version in ledger.versions() if version.survives]
    rounds = [contributions for contributions in rounds if contributions]
    turns = sorted(Counter(part.trainer for parts in rounds for part in parts).values())
    totals = ledger.totals()
    return model, {
        "rounds": len(rounds),
        "mean_batch": sum(part.samples for parts in rounds for part in parts) / len(rounds),
        "overload": totals["offered"] / totals["used"],
        "load": totals["offered"] / float(taken.sum()),
        "stalled_share": 1 - statistics.mean(turns[: experiment.stalling]) / len(rounds),
        "promises_held": not (ledger.audit() or ledger.unproven())
        and totals["offered"] == experiment.offered,
    }


def compare(experiment: Experiment, directory: Path) -> dict:
    model, conditions = train_online(experiment, directory)
    stream, rounds = Stream(experiment), conditions["rounds"]
    models = {
        "online": model,
        "offline": fit(experiment, stream, shuffled(experiment, rounds)),
        "control": fit(experiment, stream, tied_to_space(experiment, rounds, conditions["stalled_share"])),
    }
    scores = {name: score(model, experiment.seed) for name, model in models.items()}
    return {
        "seed": experiment.seed,
        "worst_region_loss_ratio": worst_ratio(scores["online"], scores["offline"]),
        "control_loss_ratio": worst_ratio(scores["control"], scores["offline"]),
        "largest_region_ratio": largest_ratio(scores["online"], scores["offline"]),
        **conditions,
        "loss_by_region": {name: result.by_region for name, result in scores.items()},
    }


def compare_trained_on(experiment: Experiment, directory: Path) -> dict:
    model, conditions = train_online(experiment, directory)
    offline = fit(experiment, Stream(experiment), shuffled(experiment, conditions["rounds"]))
    scores = score(model, experiment.seed), score(offline, experiment.seed)
    return {
        "trained_on_largest_region_ratio": largest_ratio(*scores),
        "trained_on_promises_held": conditions["promises_held"],
    }


def compare_slow(experiment: Experiment, directory: Path) -> dict:
    model, conditions = train_online(experiment, directory)
    # Trainers that stood idle make fewer rounds, and that must not shorten the offline run.
    rounds = max(conditions["rounds"], experiment.rounds)
    online = score(model, experiment.seed)
    offline = score(fit(experiment, Stream(experiment), shuffled(experiment, rounds)), experiment.seed)
    return {
        "slow_worst_region_loss_ratio": worst_ratio(online, offline),
        "slow_largest_region_ratio": largest_ratio(online, offline),
        "slow_used_share": 1 / conditions.pop("overload"),
        **{f"slow_{key}": value for key, value in conditions.items()},
        "slow_loss_by_region": {"online": online.by_region, "offline": offline.by_region},
    }


def largest_ratio(run: Score, offline: Score) -> float:
    return max(loss / offline.by_region[region] for region, loss in run.by_region.items())


def worst_ratio(run: Score, offline: Score) -> float:
    return max(run.by_region.values()) / max(offline.by_region.values())


def main(argv: list[str]) -> dict:
    parser = argparse.ArgumentParser(prog="python -m benchmarks learning", description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--steps", type=int, default=Experiment.steps, help="of the simulation")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="leave the run directories here")
    parser.add_argument("--only-phases", action="store_true", help="measure only worst_phase_ratio")
    options = parser.parse_args(argv)
    torch.set_num_threads(1)

    runs = []
    with tempfile.TemporaryDirectory(prefix="headrace-learning-") as scratch:
        for seed in options.seeds:
            experiment, directory = Experiment(seed, options.steps), Path(options.keep or scratch)
            runs.append(compare_phases(Phases(seed), directory / f"seed-{seed}-phases"))
            if options.only_phases:
                continue
            runs[-1] |= compare(experiment, directory / f"seed-{seed}")
            runs[-1] |= compare_slow(slowed(experiment), directory / f"seed-{seed}-slow")
            runs[-1] |= compare_trained_on(
                replace(experiment, train_on=TRAIN_ON), directory / f"seed-{seed}-on"
            )
            runs[-1] |= compare_jobs(seed, options.steps, directory / f"seed-{seed}-jobs")
            print(runs[-1], file=sys.stderr)
    medians = {
        key: round(statistics.median(run[key] for run in runs), 3)
        for key, value in runs[0].items()
        if isinstance(value, float)
    }
    promises_held = all(held for run in runs for key, held in run.items() if key.endswith("promises_held"))
    if options.only_phases:
        return {**medians, "promises_held": promises_held, "passed": promises_held, "runs": runs}
    passed = (
        promises_held
        and medians["overload"] >= LEAST_OVERLOAD
        and medians["worst_region_loss_ratio"] <= MOST_RATIO
        and medians["control_loss_ratio"] >= LEAST_CONTROL_RATIO
        and medians["slow_worst_region_loss_ratio"] <= MOST_RATIO
        and medians["slow_load"] <= MOST_SLOW_LOAD
        and all(medians[key] <= most for key, most in MOST_FOR_JOBS.items())
        and all(run["slow_used_share"] == 1 for run in runs)
    )
    return {**medians, "promises_held": promises_held, "passed": passed, "runs": runs}
