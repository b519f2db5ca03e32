"""What the views say of a training that diverges (core/monitoring/divergence.py), and of the way back."""

import shlex
from pathlib import Path
from typing import Any

from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.stored.checkpoints import is_undone
from headrace.core.stored.records import CommitPointer, Reason
from headrace.watch.situation import Finding


def figures(
    metrics_history: MetricsHistory, pointer: CommitPointer | None, run_dir: Path
) -> dict[str, Any] | None:
    """The overview's key `diverging`."""
    watch, counts = metrics_history.loss_watch, metrics_history.current.lately.counts
    if not (onset := watch.divergence(counts.get(f"dropped/{Reason.NON_FINITE}", 0) > 0)):
        return None
    good = _kept_up_to(onset.last_good, pointer)
    return {
        "after_version": max(0, onset.last_good),
        "loss": watch.level if watch.onset else watch.recent[-1],
        "good_loss": onset.good_loss,
        "good_checkpoint": good,
        "command": _way_back(run_dir, good),
    }


def overflow_figures(
    metrics_history: MetricsHistory, pointer: CommitPointer | None, run_dir: Path
) -> dict[str, Any] | None:
    """The overview's key `overflowed`. The last finite checkpoint may have diverged already."""
    if (kept := metrics_history.overflows.kept) is None:
        return None
    diverging = figures(metrics_history, pointer, run_dir)
    command = diverging["command"] if diverging else _way_back(run_dir, _kept_up_to(kept, pointer))
    return {"finite_checkpoint": kept, "command": command}


def overflow_finding(overflowed: dict[str, Any]) -> Finding:
    evidence = (
        "weights that are not finite are never committed, so training goes back to the last finite "
        f"checkpoint, which was version {overflowed['finite_checkpoint']}"
    )
    advice = f"lower the script's learning rate, and start it with `{overflowed['command']}`"
    return Finding("overflowed", "The weights overflowed", evidence, advice)


def _kept_up_to(version: int, pointer: CommitPointer | None) -> int | None:
    history = pointer.history if pointer else ()
    kept = [each.version for each in history if not (is_undone(each, history) or each.is_damaged)]
    return max((each for each in kept if each <= version), default=None)


def _way_back(run_dir: Path, version: int | None) -> str:
    source = "scratch" if version is None else str(version)
    return shlex.join(["headrace", "retrain", str(run_dir), "--from", source])


def finding(diverging: dict[str, Any]) -> Finding:
    good = diverging["good_checkpoint"]
    kept = "no checkpoint from before is kept"
    if good is not None:
        kept = f"the last checkpoint from before is version {good}"
    before, now = diverging["good_loss"], diverging["loss"]
    fold = f"{now / before:.3g}-fold " if before > 0 else ""
    evidence = (
        f"the loss rose {fold}since version {diverging['after_version']}, from {before:.3g} to {now:.3g}"
    )
    advice = (
        "unless the samples have become that much harder, lower the script's learning rate, and go back with "
        f"`{diverging['command']}`"
    )
    return Finding("diverging", "The loss has risen", f"{evidence}, and {kept}", advice)
