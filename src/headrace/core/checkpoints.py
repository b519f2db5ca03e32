"""The checkpoints that a run keeps, as users see and name them."""

from collections.abc import Sequence
from typing import Any, Literal

from headrace.core.errors import HeadraceError
from headrace.core.records import CommitPointer, KeptCheckpoint


def kept_by(pointer: CommitPointer | None) -> tuple[KeptCheckpoint, ...]:
    """Oldest first. An earlier release kept only the latest."""
    if pointer is None or pointer.commit is None:
        return ()
    return pointer.history or (KeptCheckpoint(pointer.commit),)


def best_first(history: Sequence[KeptCheckpoint], by_loss: bool = False) -> list[KeptCheckpoint]:
    """The later of two that are equal comes first. Any that is unscored, untrained or undone is left out."""
    best_by = history[-1].best_by if history and not by_loss else ""
    name, sign = best_by.removeprefix("-"), -1 if best_by.startswith("-") else 1
    if best_by:
        scored = [
            (sign * each.scores[name].value, -each.version, each) for each in history if name in each.scores
        ]
    else:
        scored = [(each.score.loss, -each.version, each) for each in history if each.score]
    return [each for _, _, each in sorted(scored) if not (each.commit.untrained or _is_undone(each, history))]


def _is_undone(kept: KeptCheckpoint, history: Sequence[KeptCheckpoint]) -> bool:
    return history[-1].commit.retraining.undoes(kept.version)


def choose(pointer: CommitPointer | None, which: int | Literal["best"]) -> KeptCheckpoint:
    history = kept_by(pointer)
    if not history:
        raise HeadraceError("The run has no checkpoint yet: wait until a trainer has joined it.")
    versions = ", ".join(str(each.version) for each in history)
    if which == "best":
        if ranked := best_first(history):
            return ranked[0]
        if best_by := history[-1].best_by:
            raise HeadraceError(
                f"No checkpoint has the score {best_by.removeprefix('-')!r}, which training.best_by names: "
                f"have `evaluate` or a follower give it, or name one of the versions {versions}."
            )
        raise HeadraceError(
            "No checkpoint has a held-out loss, which takes training.held_out_share and the Trainer's "
            f"`evaluate`: name one of the versions {versions}."
        )
    if found := [each for each in history if each.version == which]:
        return found[0]
    raise HeadraceError(f"The run keeps no checkpoint of version {which}: choose one of {versions}.")


def describe_checkpoints(pointer: CommitPointer | None) -> list[dict[str, Any]]:
    """As `headrace.status` has them."""
    history = kept_by(pointer)
    best = best_first(history)[:1]
    return [
        {
            "version": each.version,
            "time": each.commit.time,
            "nbytes": each.commit.file.nbytes,
            "loss": each.loss,
            "held_out_loss": each.score.loss if each.score else None,
            "held_out_version": each.score.version if each.score else None,
            "scores": {name: score.value for name, score in sorted(each.scores.items())},
            "best": each in best,
            "untrained": bool(each.commit.untrained),
            "undone": _is_undone(each, history),
        }
        for each in history
    ]
