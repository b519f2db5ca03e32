"""Does training on the stream learn as well as training on a shuffled file?

The turbulence example runs through the real system, under overload and with stalling trainers. The same
model is then trained offline for as many steps, and as a control with shards and drops tied to space.
Each ratio is a run's held-out loss in its worst radial region, over the offline run's in its own.
`largest_region_ratio` is harsher, and not judged: journal/learning.md says why.
"""

import argparse
import statistics
import sys
import tempfile
from collections import Counter
from pathlib import Path

import torch

import headrace
from benchmarks.learning.offline import Stream, fit, shuffled, tied_to_space
from benchmarks.learning.roles import Experiment, appetite, command
from headrace.examples.turbulence.evaluate import Score, score
from headrace.examples.turbulence.surrogate import Surrogate

MOST_RATIO = 1.15
LEAST_CONTROL_RATIO = 1.3
LEAST_OVERLOAD = 2.9  # what the buffers hold at the end is used too, which takes a little off 3
# A stager's. All the unseen buffers together hold under 1% of the stream, so they cannot hide the overload.
STAGING = {"unseen_mb": 0.5, "reservoir_mb": 16, "group_size": 4}


def train_online(experiment: Experiment, directory: Path) -> tuple[Surrogate, dict]:
    """The committed model, and what the ledger says of the conditions that it was trained under."""
    directory.mkdir(parents=True)
    appetite(directory, experiment, "w+")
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
            "staging": STAGING,
            "training": {"replay_share": experiment.replay_share},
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
        "stalled_share": 1 - statistics.mean(turns[: experiment.stalling]) / len(rounds),
        "promises_held": not ledger.audit() and totals["offered"] == experiment.offered,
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
        "largest_region_ratio": max(
            loss / scores["offline"].by_region[region] for region, loss in scores["online"].by_region.items()
        ),
        **conditions,
        "loss_by_region": {name: result.by_region for name, result in scores.items()},
    }


def worst_ratio(run: Score, offline: Score) -> float:
    return max(run.by_region.values()) / max(offline.by_region.values())


def main(argv: list[str]) -> dict:
    parser = argparse.ArgumentParser(prog="python -m benchmarks learning", description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--steps", type=int, default=Experiment.steps, help="of the simulation")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="leave the run directories here")
    options = parser.parse_args(argv)
    torch.set_num_threads(1)

    runs = []
    with tempfile.TemporaryDirectory(prefix="headrace-learning-") as scratch:
        for seed in options.seeds:
            runs.append(
                compare(Experiment(seed, options.steps), Path(options.keep or scratch, f"seed-{seed}"))
            )
            print(runs[-1], file=sys.stderr)
    medians = {
        key: round(statistics.median(run[key] for run in runs), 3)
        for key, value in runs[0].items()
        if isinstance(value, float)
    }
    promises_held = all(run["promises_held"] for run in runs)
    passed = (
        promises_held
        and medians["overload"] >= LEAST_OVERLOAD
        and medians["worst_region_loss_ratio"] <= MOST_RATIO
        and medians["control_loss_ratio"] >= LEAST_CONTROL_RATIO
    )
    return {**medians, "promises_held": promises_held, "passed": passed, "runs": runs}
