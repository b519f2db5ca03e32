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
    history = pointer.history if pointer else ()
    kept = [each.version for each in history if not (is_undone(each, history) or each.is_damaged)]
    good = max((version for version in kept if version <= onset.last_good), default=None)
    return {
        "after_version": max(0, onset.last_good),
        "loss": watch.level if watch.onset else watch.recent[-1],
        "good_loss": onset.good_loss,
        "good_checkpoint": good,
        "command": shlex.join(
            ["headrace", "retrain", str(run_dir), "--from", "scratch" if good is None else str(good)]
        ),
    }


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
