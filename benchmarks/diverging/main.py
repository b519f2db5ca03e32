"""Is the verdict "diverging" given in time, and only when it is true?

It is put to the loss curves of small trainings in plain PyTorch (trainings.py). `false_alarms` counts sound
runs that get it, also when they are watched only from a later version, as if they began with trained weights.
Seeds under 1,400 were used to choose the rule.
"""

import argparse
import multiprocessing
from collections import Counter
from statistics import median

import torch

from benchmarks.diverging.trainings import WITHIN, Training, train
from headrace.core.monitoring.divergence import LossWatch
from headrace.core.stored.records import Decision

TRAINED_AT = 150


def verdict_on(run: Training, first: int = 0) -> tuple[int, int] | None:
    """The version at which it is given, and the one that it calls the last good one."""
    watch = LossWatch()
    for version in range(first, len(run.losses)):
        ranges = tuple((field, -size, size) for field, size in enumerate(run.sizes[version].values()))
        watch.enter(
            Decision(version, loss=run.losses[version], ranges=ranges, weight_size=run.weight_sizes[version])
        )
        if watch.onset:
            return version, watch.onset.last_good
    return None


def main(argv: list[str]) -> dict:
    parser = argparse.ArgumentParser(prog="python -m benchmarks diverging", description=__doc__)
    parser.add_argument("--first", type=int, default=5000, help="seed")
    parser.add_argument("--runs", type=int, default=400)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args(argv)
    with multiprocessing.get_context("spawn").Pool(options.jobs, torch.set_num_threads, [1]) as pool:
        runs = pool.map(train, range(options.first, options.first + options.runs), 1)
    sound = [run for run in runs if run.label == "sound"]
    diverged = [(run, verdict_on(run)) for run in runs if run.label == "diverged"]
    delays = [verdict[0] - run.onset for run, verdict in diverged if verdict]
    missed = [run for run, verdict in diverged if not verdict or verdict[0] - run.onset > WITHIN]
    return {
        "runs": Counter(run.label for run in runs),
        "false_alarms": sum(bool(verdict_on(run)) for run in sound),
        "false_alarms_if_trained": sum(bool(verdict_on(run, TRAINED_AT)) for run in sound),
        "in_time": len(diverged) - len(missed),
        "median_after_versions": median(delays) if delays else None,
        "good_too_late": sum(verdict[1] >= run.onset for run, verdict in diverged if verdict),
        **{
            f"missed_by_{key}": {
                name: [sum(run.kind[key] == name for run in missed), count]
                for name, count in Counter(run.kind[key] for run, _ in diverged).items()
            }
            for key in ("loss", "regime")
        },
    }
