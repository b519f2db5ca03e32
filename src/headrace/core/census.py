"""Counts the boxes of a kind that spans ranks: which steps are complete, and whether their boxes fit.

The leader does so for a history that several feeders share, and a feeder for one that it has to itself.
The number of ranks need not be told. A step is *complete* once its boxes have as many cells as the domain.
Every sample that begins in it then has an owner, which has said that it needs the step. A step that every
known rank has left, and that stays short for the whole patience, is given up. So is one, at once, in which a
rank had no slot to record a box.

A rank is known only from its first put. So a history is *beginning*, and no step counts as left, until a step
is complete or every declared rank is known. That wait also ends once a lender has no more room for it, or the
run stops. If the known ranks have all ended, it goes on only if they finished, and more ranks are declared.

Cells alone would miss a gap that hides behind an overlap. So each box has a *signature*, and those of a
region's parts add up to the region's only if they cover each of its cells once.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from xxhash import xxh3_64_intdigest

from headrace.core.columns import Array, Indices
from headrace.core.messages.pieces import UNKNOWN, Box, BoxHistory, Lending, LendingMark, StepBoxes

WRAP = 1 << 64  # signatures are sums modulo this
MOST_TABLED = 1 << 10  # weights along one axis
MOST_NAMED = 4  # ranks, in a sentence
LONGEST_SENTENCE = 1024


def signature(origin: Sequence[int], sizes: Sequence[int]) -> int:
    product = 1
    for axis, (at, size) in enumerate(zip(origin, sizes, strict=True)):
        product *= _weight(axis, at + size) - _weight(axis, at)
    return product % WRAP


def signatures(origins: Indices, sizes: Indices) -> Array:
    """Of many boxes within a tile. Both have a row for each axis."""
    products = np.ones(origins.shape[1], np.uint64)
    for axis, (at, stop) in enumerate(zip(origins, origins + sizes, strict=True)):
        if (last := int(stop.max(initial=0))) < MOST_TABLED:
            weights = _weights(axis, 1 << last.bit_length())
            products *= weights.take(stop) - weights.take(at)
        else:  # such tiles are few
            ends = zip(at.tolist(), stop.tolist(), strict=True)
            products *= np.array([(_weight(axis, b) - _weight(axis, a)) % WRAP for a, b in ends], np.uint64)
    return products


@lru_cache(maxsize=64)
def _weights(axis: int, count: int) -> Array:
    return np.array([_weight(axis, at) for at in range(count)], np.uint64)


@lru_cache(maxsize=1 << 12)
def _weight(axis: int, at: int) -> int:
    return xxh3_64_intdigest(b"%d" % at, axis)


def split(box: Box) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Its origin and its sizes."""
    return box[1 : 1 + len(box) // 2], box[1 + len(box) // 2 :]


def pack_boxes(boxes: Sequence[Box]) -> bytes:
    return np.array(boxes, "<i8").tobytes()


def unpack_rows(packed: bytes, width: int) -> Indices:
    return np.frombuffer(packed, "<i8", len(packed) // (8 * width) * width).reshape(-1, width)


def step_of_kind(history: BoxHistory, step: int) -> str:
    """How a sentence about it begins."""
    member = f" in member {history.member}" if history.member else ""
    return f"At step {step} of the kind {history.kind!r}{member}"


class Census:
    """One history's."""

    def __init__(self, history: BoxHistory) -> None:
        self.mark = LendingMark(history)
        self.most_lenders = 0  # that there have been. While one is away, a short step need have no gap.
        self._most_ranks = 0  # likewise
        self._declared_ranks = 0
        self._short_since: dict[int, float] = {}  # by step
        self._judged: set[bool] = set()  # whether a complete step has had a sentence, and a short one

    def count(self, lendings: Sequence[Lending], now: float, patience_s: float) -> LendingMark:
        mark, domain = self.mark, lendings[0].domain
        by_step: defaultdict[int, list[tuple[Lending, StepBoxes]]] = defaultdict(list)
        for lending in lendings:
            for boxes in lending.steps:
                if boxes.step >= mark.below:
                    by_step[boxes.step].append((lending, boxes))
        self._most_ranks = max(self._most_ranks, sum(lending.ranks for lending in lendings))
        self._declared_ranks = lendings[0].declared_ranks
        mark.is_beginning = (
            mark.is_beginning
            and all(sum(boxes.cells for _, boxes in parts) < math.prod(domain) for parts in by_step.values())
            and not 0 < self._declared_ranks <= self._most_ranks
            and all(lending.can_wait for lending in lendings)
            and any(lending.is_running for lending in lendings)
        )
        mark.reached = 0 if mark.is_beginning else min(lending.reached for lending in lendings)
        self.most_lenders = max(self.most_lenders, len(lendings))
        tallied = [range(*steps) for lending in lendings for steps in lending.tallied]
        mark.uncopied = [step for step, parts in by_step.items() if _is_partly_copied(step, parts, tallied)]
        short_since, self._short_since = self._short_since, {}
        below, is_held_up = mark.below, False
        for step, parts in sorted(by_step.items()):
            cells = sum(boxes.cells for _, boxes in parts)
            is_final = sum(boxes.is_final for _, boxes in parts) == self.most_lenders
            is_complete = cells >= math.prod(domain)
            # No rank has a box, so the step lacks this kind. Until a step is counted, some may be unheard.
            is_void = is_final and not cells and below > 0
            if not (is_complete or is_void):
                if step >= mark.reached:
                    break
                self._short_since[step] = since = short_since.get(step, now)
                is_hopeless = any(step in steps for steps in tallied)
                if now < since + patience_s and not is_hopeless:
                    is_held_up = True
                    continue
            if is_complete or (is_final and not is_void):
                self._judge(step, domain, parts, is_complete)
            below = below if is_held_up else step + 1
        mark.counted = below
        mark.below = max(mark.below, min(below, *(lending.needs_from for lending in lendings)))
        return mark

    def _judge(
        self, step: int, domain: tuple[int, ...], parts: list[tuple[Lending, StepBoxes]], is_complete: bool
    ) -> None:
        if is_complete in self._judged or not all(
            UNKNOWN < b.layout < len(each.layouts) for each, b in parts
        ):
            return
        if sum(boxes.signature for _, boxes in parts) % WRAP == signature((0,) * len(domain), domain):
            return
        self._judged.add(is_complete)
        rows = unpack_rows(b"".join(each.layouts[boxes.layout] for each, boxes in parts), 1 + 2 * len(domain))
        if what := misfit(domain, [tuple(row) for row in rows.tolist()]):
            sentence = f"{step_of_kind(self.mark.history, step)}, {what}"
            if not is_complete and self._most_ranks < self._declared_ranks:
                sentence += (
                    f" Only {self._most_ranks:,} of {self._declared_ranks:,} ranks were heard, "
                    "so the box may just be late."
                )
            self.mark.misfits = [*self.mark.misfits, sentence[:LONGEST_SENTENCE]]


def _is_partly_copied(step: int, parts: list[tuple[Lending, StepBoxes]], tallied: list[range]) -> bool:
    are_placed = {boxes.layout != UNKNOWN for _, boxes in parts if boxes.cells}
    return True in are_placed and (False in are_placed or any(step in steps for steps in tallied))


def misfit(domain: tuple[int, ...], boxes: list[Box]) -> str:
    """Tells of the first cell, in C order, that is not in exactly one box. Empty if there is none."""
    if (cell := _first_misfit(domain, boxes)) is None:
        return ""
    if holders := _ranks_within(boxes, cell, 0):
        return f"boxes of {holders} overlap in the cell {cell}: give each cell to one box, without ghosts."
    beside = f", beside those of {near}" if (near := _ranks_within(boxes, cell, 1)) else ""
    return (
        f"no box has the cell {cell}{beside}: cover the whole domain. A box counts only if its node is "
        "heard, and its rank has the same HEADRACE_START, rewinds, declaration and fields."
    )


def _first_misfit(domain: tuple[int, ...], boxes: list[Box]) -> tuple[int, ...] | None:
    """Along each axis in turn, finds the first layer whose boxes' signatures differ from the domain's."""
    cell: list[int] = []
    signed = [(1, *split(box)) for box in boxes] + [(-1, (0,) * len(domain), domain)]
    for axis in range(len(domain)):
        changes: Counter[int] = Counter()
        for sign, origin, sizes in signed:
            across = sign * signature(origin[axis + 1 :], sizes[axis + 1 :])
            changes[origin[axis]] += across
            changes[origin[axis] + sizes[axis]] -= across
        if (at := min((at for at, change in changes.items() if change % WRAP), default=None)) is None:
            return None
        cell.append(at)
        signed = [each for each in signed if 0 <= at - each[1][axis] < each[2][axis]]
    return tuple(cell)


def _ranks_within(boxes: list[Box], cell: tuple[int, ...], distance: int) -> str:
    ranks = sorted({
        box[0]
        for box in boxes
        if all(-distance <= c - at < size + distance for c, at, size in zip(cell, *split(box), strict=True))
    })  # fmt: skip
    named = [*map(str, ranks[:MOST_NAMED]), *[f"{len(ranks) - MOST_NAMED} more"] * (len(ranks) > MOST_NAMED)]
    if len(named) > 1:
        return f"ranks {', '.join(named[:-1])} and {named[-1]}"
    return f"rank {named[0]}" if named else ""
