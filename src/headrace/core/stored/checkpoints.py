"""The checkpoints that a run keeps, as users see and name them."""

from collections.abc import Iterator, Sequence
from typing import Any, Literal

from msgspec.structs import replace

from headrace.core.errors import HeadraceError
from headrace.core.monitoring.measures import has_blown_up
from headrace.core.stored.records import CommitPointer, KeptCheckpoint

ROOM_FOR_A_COMMIT = "room for a commit"  # as what `status` is waiting for
BEFORE_A_COMMIT = " before it is committed"  # ends what `status` waits for, if training goes on meanwhile
LOSS = "loss"  # as `best_by`: the lowest held-out loss that was reported, whatever its samples
LATEST_FEW, BEST_FEW = 3, 2  # the runner-up too, since the best may be scored by only some trainers so far


def kept_by(pointer: CommitPointer | None) -> tuple[KeptCheckpoint, ...]:
    """Oldest first. An earlier release kept only the latest."""
    if pointer is None or pointer.commit is None:
        return ()
    return pointer.history or (KeptCheckpoint(pointer.commit),)


def _merit(kept: KeptCheckpoint, best_by: str) -> float | None:
    """Lower is better. Releases up to format 7 made no comparisons, so theirs go by their loss."""
    name, sign = best_by.removeprefix("-"), -1 if best_by.startswith("-") else 1
    if name in kept.scores:
        return sign * kept.scores[name].value
    if kept.score and (name == LOSS or (not name and kept.score.missing is None)):
        return sign * kept.score.loss
    return kept.grade.loss if kept.grade and kept.score and not name else None


def best_first(history: Sequence[KeptCheckpoint], best_by: str | None = None) -> list[KeptCheckpoint]:
    """The one ranking, by the leader's `best_by` unless one is given. Of two equals, the later comes first.

    Any that is unscored, untrained, undone or damaged is left out, and so is one whose score blew up. One
    whose held-out loss blew up only for some trainers comes last, since a bad sample can do that to them all.
    """
    if best_by is None:
        best_by = history[-1].best_by if history else ""
    rows: list[tuple[bool, float, int, KeptCheckpoint]] = []
    for each in history:
        is_sound = not (each.commit.untrained or each.is_damaged or is_undone(each, history))
        if is_sound and (merit := _merit(each, best_by)) is not None and not has_blown_up(merit):
            rows.append((each.blew_up_at is not None, merit, -each.version, each))
    return [row[3] for row in sorted(rows)]


def _best_few(history: Sequence[KeptCheckpoint]) -> list[KeptCheckpoint]:
    """If `best_by` is misspelt, or nobody gives that score, the held-out loss still keeps its best.

    Grades that are not all of one series rest on an estimate, so the lowest held-out loss then stays too.
    One that seems damaged keeps its place, since a read may fail only for a while, or a copy come back.
    """
    sound = [replace(each, is_damaged=False) for each in history]
    named = best_first(sound) if history and history[-1].best_by else []
    ranked = named or best_first(sound, "")
    few = ranked[:BEST_FEW]
    if not named and len({each.grade and each.grade.series for each in ranked}) > 1:
        few += [each for each in best_first(sound, LOSS)[:1] if each not in few]
    return [history[sound.index(each)] for each in few]


def is_for_going_back(kept: KeptCheckpoint, history: Sequence[KeptCheckpoint]) -> bool:
    """A retrain is about to begin from it, or the last one abandoned it."""
    return kept.held_for == "retrain" or kept.version in history[-1].commit.retraining.abandoned[-1:]


def precious(history: Sequence[KeptCheckpoint]) -> list[KeptCheckpoint]:
    """Those that a disk gives up only if nothing could be committed otherwise."""
    return [*_best_few(history)[:1], *(each for each in history if is_for_going_back(each, history))]


def in_order_of_going(history: Sequence[KeptCheckpoint]) -> Iterator[KeptCheckpoint]:
    """All but the latest, the least worthy first. Those that are left lie ever more thinly with age."""
    left, best, last_to_go = list(history), _best_few(history), precious(history)

    def worth(place: int) -> tuple[float, ...]:
        each, age = left[place], left[-1].number - left[place].number
        gap_without = left[place + 1].number - (left[place - 1].number if place else 0)
        merit = len(best) - best.index(each) if each in best else 0
        need = each.held_for == "retrain", each in best[:1], each in last_to_go, bool(each.held_for)
        was_abandoned = each.version in left[-1].commit.retraining.abandoned
        return *need, merit, was_abandoned, age < LATEST_FEW, gap_without / age

    while len(left) > 1:
        yield left.pop(min(range(len(left) - 1), key=worth))


def is_undone(kept: KeptCheckpoint, history: Sequence[KeptCheckpoint]) -> bool:
    return history[-1].commit.retraining.undoes(kept.version)


def choose(pointer: CommitPointer | None, which: int | Literal["best"], best_by: str = "") -> KeptCheckpoint:
    history = kept_by(pointer)
    if not history:
        raise HeadraceError("The run has no checkpoint yet: wait until a trainer has joined it.")
    versions = ", ".join(str(each.version) for each in history)
    if which == "best":
        if ranked := best_first(history, best_by):
            return ranked[0]
        if best_by:
            raise HeadraceError(
                f"No checkpoint has the score {best_by.removeprefix('-')!r}, which training.best_by names: "
                f"have `evaluate` or a follower give it, or name one of the versions {versions}."
            )
        if any(each.score and not (each.grade or each.commit.untrained) for each in history):
            raise HeadraceError(
                f"No checkpoint has been compared with another yet: name one of the versions {versions}."
            )
        raise HeadraceError(
            "No checkpoint has a held-out loss, which takes training.held_out_share and the Trainer's "
            f"`evaluate`: name one of the versions {versions}."
        )
    if found := [each for each in history if each.version == which]:
        return found[0]
    raise HeadraceError(f"The run keeps no checkpoint of version {which}: choose one of {versions}.")


def is_latest_unscored(pointer: CommitPointer | None, best_by: str) -> bool:
    return _merit(kept_by(pointer)[-1], best_by) is None


def describe_checkpoints(pointer: CommitPointer | None, best_by: str | None = None) -> list[dict[str, Any]]:
    """As `headrace.status` has them."""
    history = kept_by(pointer)
    winners = best_first(history, best_by)[:1]
    return [
        {
            "version": each.version,
            "time": each.commit.time,
            "nbytes": each.commit.file.nbytes,
            "loss": each.loss,
            "held_out_loss": each.score.loss if each.score else None,
            "held_out_version": each.score.version if each.score else None,
            "scores": {name: score.value for name, score in sorted(each.scores.items())},
            "best": [each] == winners,
            "untrained": bool(each.commit.untrained),
            "undone": is_undone(each, history),
            "damaged": each.is_damaged,
        }
        for each in history
    ]
