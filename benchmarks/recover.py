"""Is a run that diverges halfway, and is retrained from its best checkpoint, as good as one that never did?

Both train the turbulence example under overload, as in learning/jobs.py. One has a mistake in its schedule,
which multiplies the rate from halfway on. Once the verdict says that it diverges, it is retrained without
that mistake. The simulation never waits for that, so all that it puts meanwhile goes to the diverged model.
"""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

import msgspec

import headrace
from benchmarks.learning import jobs
from benchmarks.learning.jobs import Job

MISTAKE = 300.0  # times the right rate
MOST = {
    "loss_ratio": 1.15,
    "retrain_gap_s": 5.0,
    "diverging_after_versions": 50,
    "simulation_restarts": 0,
    "max_block_ms": 500.0,
}
LONGEST_S = 900


def halfway(job: Job) -> int:
    return round(job.steps * jobs.ROUNDS_PER_STEP / 2)


def command(role: str, job: Job) -> list[str]:
    return [sys.executable, "-m", "benchmarks.recover", role, msgspec.json.encode(job).decode()]


def launch(job: Job, directory: Path, trainer: str) -> headrace.LocalRun:
    directory.mkdir(parents=True)
    jobs.progress_of(directory, "w+")
    if trainer == "mistaken":  # or a short run would close before its retrain
        (directory / "awaits_retrain").touch()
    return headrace.LocalRun(
        directory,
        simulation=command("rank", job),
        ranks=jobs.RANKS,
        training=command(trainer, job),
        trainers=job.nodes,
        stagers=job.nodes,
        settings={
            "run": {"seed": job.seed},
            "staging": {"reservoir_mb": 16, "held_out_mb": 16, "unseen_mb": 8 / job.nodes},
            "training": {"held_out_share": 0.1, "evaluate_every": 4, "checkpoint_every_s": 2.0},
        },
        env={
            "OMP_NUM_THREADS": "1",
            "OPENBLAS_NUM_THREADS": "1",
            "PYTHONPATH": str(Path(__file__).parents[1]),
        },
    )


def await_verdict(run: headrace.LocalRun) -> int:
    """The version at which a watcher is first told that the run diverges."""
    give_up_at = time.monotonic() + LONGEST_S
    while time.monotonic() < give_up_at and not run.closed:
        seen = headrace.overview(run.directory)
        if seen.get("diverging"):
            return seen["version"]
        time.sleep(0.05)
    raise RuntimeError("The run was never said to diverge.")


def compare(job: Job, directory: Path, source: str = "best") -> dict:
    with launch(job, directory / "sound", "trainer") as run:
        run.wait(LONGEST_S)
    with launch(job, directory / "retrained", "mistaken") as run:
        told_at = await_verdict(run)
        version = headrace.retrain(run.directory, training=command("trainer", job), source=source)
        (run.directory / "awaits_retrain").unlink()
        run.wait(LONGEST_S)
    ledgers = {name: headrace.Ledger.open(directory / name) for name in ("sound", "retrained")}
    _, thirds = jobs.true_losses(ledgers, job, directory / "sound")
    ledger = ledgers["retrained"]
    updates = [each for each in ledger.versions() if each.contributions]
    before = [each for each in updates if each.version < version]
    return {
        "seed": job.seed,
        "loss_ratio": max(thirds["retrained"]) / max(thirds["sound"]),
        # The new script starts while the old one trains, so nothing is taken off for that.
        "retrain_gap_s": updates[len(before)].time - before[-1].time,
        "diverging_after_versions": told_at - halfway(job),
        "simulation_restarts": len(ledger.endings()) - jobs.RANKS,
        "max_block_ms": ledger.max_block_ms(),
        "promises_held": not any(each.audit() for each in ledgers.values()),
        "versions": len(updates),
        "versions_undone": sum(not each.survives for each in updates),
        "went_back_to": max((each.version for each in before if each.survives), default=0),
        "worst_training_loss": max(each.loss for each in before),
        "rolled_back_share": ledger.totals()["dropped"].get("rolled_back", 0) / ledger.totals()["offered"],
        "loss_by_third": thirds,
    }


def main(argv: list[str]) -> dict:
    parser = argparse.ArgumentParser(prog="python -m benchmarks recover", description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--steps", type=int, default=450, help="of the simulation")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="leave the run directories here")
    options = parser.parse_args(argv)
    runs = []
    with tempfile.TemporaryDirectory(prefix="headrace-recover-") as scratch:
        for seed in options.seeds:
            job = Job(seed, options.steps, stop=options.steps)
            runs.append(compare(job, Path(options.keep or scratch) / f"seed-{seed}"))
            print(runs[-1], file=sys.stderr)
    worst = {key: round(max(run[key] for run in runs), 3) for key in MOST}
    promises_held = all(run["promises_held"] for run in runs)
    cried_wolf = any(run["diverging_after_versions"] < 0 for run in runs)
    passed = promises_held and not cried_wolf and all(worst[key] <= most for key, most in MOST.items())
    return {**worst, "promises_held": promises_held, "passed": passed, "runs": runs}


if __name__ == "__main__":
    role, given = sys.argv[1], msgspec.json.decode(sys.argv[2], type=Job)
    progress = jobs.progress_of(directory := Path(os.environ["HEADRACE_RUN"]))
    if role == "mistaken":
        jobs.trainer(given, progress, lambda done: MISTAKE if done >= halfway(given) else 1.0)
    elif role == "rank":
        jobs.rank(given, progress, may_end=lambda: not (directory / "awaits_retrain").exists())
    else:
        jobs.trainer(given, progress)
