"""Whole arrays are copied all or not at all, and a pair is dropped for want of a target only if it had none.

The trainers verify the bytes and positions of what is cut; see `implied.intact`.
"""

from collections.abc import Iterator

from observer import meshes, records
from observer.checks.p1_blocking import ONLY_IN_A_RANK
from observer.claims import Claims
from observer.history import History
from observer.records import Lot, Put
from observer.truth import Truth


def check(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    trained = {(s[0], s[2]) for offer in history.offers.values() for s in offer.offered.fresh}
    for lot, [(_, put), *_] in history.puts.items():
        if lot in history.boxes:  # windows.py judges these, box by box
            continue
        if lot[3] in meshes.RULES and put.kept and put.dropped.keys() & ONLY_IN_A_RANK:
            yield f"{lot} is whole arrays, yet {put.kept} were kept and {put.dropped} dropped"
        for fate, indices in claims.fates.get(lot, []):
            if fate.reason in ("no_target", "target_dropped") and (why := _false(history, lot, fate.reason)):
                yield f"{len(indices)} of {lot} were dropped as {fate.reason}, but {why}"
            if fate.reason == "held_out_overlap" and gives_way_to(history, lot) <= trained:
                yield f"{len(indices)} of {lot} were dropped as {fate.reason}, but overlap nothing held out"
    given = {s[:4] for offer in history.offers.values() for s in offer.offered.fresh if s[3] == "pairs"}
    for lot in given:
        if _moves(lot) or not (_target(history, lot) or _perhaps_put(history, lot)):
            yield f"a trainer was given pairs of {lot}, which had no target"
    scored = {
        s[:4] for _, scoring in history.of(records.Evaluated) for s in scoring.samples if s[3] == "pairs"
    }
    for rank, step in sorted(_steps_of(scored) & (_steps_of(given) | trained)):
        yield f"step {step} of rank {rank} is in a held-out pair, and in one that was trained on"


def gives_way_to(history: History, lot: Lot) -> set[tuple[int, int]]:
    """The (rank, step)s whose being held out would keep these samples from training."""
    return _steps_of({lot}) if lot[3] == "pairs" else set()


def _steps_of(pairs: set[Lot]) -> set[tuple[int, int]]:
    return {(rank, step + later) for rank, _, step, _ in pairs for later in (0, meshes.TARGET_AFTER)}


def _false(history: History, lot: Lot, reason: str) -> str:
    if lot[3] != "pairs":
        return "they are not pairs"
    target = _target(history, lot)
    if reason == "target_dropped":
        if target and target.kept:
            return "the target was copied"
        return "" if target or _perhaps_put(history, lot) else "the target was never put"
    return "the target was put" if target and not _moves(lot) else ""


def _target(history: History, lot: Lot) -> Put | None:
    rank, incarnation, step, kind = lot
    puts = history.puts.get((rank, incarnation, step + meshes.TARGET_AFTER, kind))
    return puts[0][1] if puts else None


def _perhaps_put(history: History, lot: Lot) -> bool:
    """The rank died in the target's put, or the record of it was lost."""
    target = lot[0], lot[2] + meshes.TARGET_AFTER, lot[3]
    return any((put.rank, put.step, put.kind) == target for put in history.unfinished_puts) or any(
        process.truncated and int(process.started.name) == lot[0] for process in history.in_role("rank")
    )


def _moves(lot: Lot) -> bool:
    rank, _, step, kind = lot
    return meshes.origin(kind, rank, step) != meshes.origin(kind, rank, step + meshes.TARGET_AFTER)
