"""One table of cases for samples that span ranks, and what NumPy makes of them. It uses nothing of Headrace.

A case is plain data, so any client can play it: declare `KIND` with `case.declared` on each of `case.ranks`
ranks, make the calls that `puts(case, rank)` lists, and hold what arrives against `sample`.
"""

from dataclasses import dataclass, field
from itertools import pairwise, product
from math import prod
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

KIND = "field"
GHOST = -1  # in every ghost cell, since those are never read
PAIR, WINDOW = {"target_after": 1}, {"target_after": 2, "targets": 3}


@dataclass(frozen=True)
class Case:
    declared: dict
    splits: tuple  # into so many uneven parts along each axis
    ranks: int = 4
    nodes: int = 3
    fields: dict = field(default_factory=lambda: {"u": ("f4", ())})  # each with its dtype and components
    order: str = "C"  # or "F", or "mixed" for both by turns of the ranks
    moves_every: int = 0  # steps, after which boxes have other edges and other ranks
    steps: tuple = tuple(range(4))  # one that is not after the last is a rewind

    @property
    def domain(self):
        return self.declared["domain"]

    @property
    def later(self):
        """How far ahead a sample's targets are."""
        after = self.declared.get("target_after")
        return [after * k for k in range(1, self.declared.get("targets", 1) + 1)] if after else []

    @property
    def attempts(self):
        """Each step, after how many rewinds came before it."""
        rewinds = np.cumsum([0, *(later <= step for step, later in pairwise(self.steps))]).tolist()
        return list(zip(rewinds, self.steps, strict=True))


def whole(*domain, **more):
    return {"domain": domain, "tile": domain, **more}


def tiles(domain, tile, **more):
    return {"domain": domain, "tile": tile, **more}


LONG, TWO_FIELDS = tuple(range(12)), {"b": ("f8", (3,)), "u": ("f4", ())}
CASES = {
    "whole-1": Case(whole(61), (5,)),
    "whole-2": Case(whole(24, 17), (3, 2), order="mixed"),
    "whole-3": Case(whole(9, 12, 7), (2, 3, 2), fields=TWO_FIELDS, order="F"),
    "whole-4": Case(whole(6, 5, 7, 4), (2, 1, 2, 2), order="mixed"),
    "whole-5": Case(whole(4, 5, 3, 6, 4, **PAIR), (2, 2, 1, 2, 2), order="mixed"),
    "whole-periodic-halo": Case(whole(12, 10, halo=(3, 10), periodic=True), (2, 3)),
    "whole-one-box": Case(whole(12, 10, halo=2, periodic=(True, False), edge="repeat"), (1, 1)),
    "whole-of-many-pages": Case(whole(96, 110, 130), (2, 1, 1), nodes=4, order="mixed", steps=(0, 1)),
    "tiles-1": Case(tiles((50,), (8,), halo=3, periodic=True), (6,)),
    "tiles-2": Case(tiles((41, 33), (8, 6), halo=(2, 3), periodic=(True, False), edge="repeat"), (3, 3)),
    "tiles-3": Case(tiles((14, 12, 15), (4, 4, 4), halo=1, periodic=True), (2, 2, 3), order="F"),
    "tiles-4": Case(tiles((7, 6, 8, 5), (3, 3, 4, 2), halo=1, edge="repeat"), (2, 2, 2, 1), order="mixed"),
    "tiles-5": Case(tiles((5, 4, 6, 4, 5), (3, 2, 3, 4, 2), halo=(1, 0, 1, 0, 1), periodic=True), (2,) * 5),
    "tiles-of-one-cell": Case(tiles((7, 5), (1, 1), halo=1, periodic=True), (3, 2)),
    "tiles-in-large-boxes": Case(tiles((120, 90), (8, 8), halo=2, periodic=True), (2, 2), order="mixed"),
    "boxes-smaller-than-halos": Case(tiles((12, 12), (4, 4), halo=5, edge="repeat"), (9, 8)),
    "ghosts": Case(tiles((30, 20), (8, 8), halo=2, ghosts=(3, 1), periodic=True), (3, 2), order="mixed"),
    "channels-first": Case(
        tiles((20, 18), (6, 6), halo=1, periodic=True, axes=(-2, -1), **PAIR), (2, 3), fields=TWO_FIELDS
    ),
    "integers": Case(tiles((20, 18), (6, 6)), (3, 2), fields={"n": ("i8", (2,)), "mask": ("u1", ())}),
    "coarse-whole": Case(whole(24, 16, coarsen=2, **PAIR), (3, 2), order="mixed"),
    "coarse-tiles": Case(
        tiles((27, 18, 12), (9, 6, 6), halo=3, periodic=(True, False, True), edge="repeat", coarsen=3),
        (3, 2, 2),
        fields=TWO_FIELDS,
        order="mixed",
    ),
    "coarse-complex": Case(whole(16, 8, coarsen=4, axes=(-2, -1)), (2, 2), fields={"z": ("c8", (2,))}),
    "window": Case(tiles((20, 18), (8, 8), halo=1, periodic=True, **WINDOW), (2, 2), steps=LONG),
    "moving-whole": Case(whole(20, 18, **WINDOW), (2, 3), moves_every=1, steps=LONG, order="mixed"),
    "moving-tiles": Case(
        tiles((20, 18), (4, 6), halo=2, periodic=True, **PAIR), (3, 3), moves_every=3, steps=LONG
    ),
    "ranks-with-no-box": Case(whole(10, 8, **PAIR), (2, 1), ranks=7, nodes=4, moves_every=2, steps=LONG),
    "one-node": Case(tiles((20, 18), (8, 8), halo=1, periodic=True, **PAIR), (3, 2), nodes=1),
    "one-rank": Case(whole(20, 18, **PAIR), (3, 2), ranks=1, nodes=1, moves_every=1),
    "rewinds": Case(whole(12, 8, **PAIR), (2, 2), moves_every=2, steps=(0, 1, 2, 3, 1, 2, 0, 1, 2, 3, 4)),
    "a-skipped-step": Case(tiles((12, 8), (6, 4), **PAIR), (2, 2), steps=(0, 1, 3, 4, 5)),
}


class Call(NamedTuple):
    step: int
    origin: tuple
    values: dict  # the arrays, and the single numbers `time` and `attempt`
    owned: list  # the corners of its samples, by their index


def state(case, attempt, step):
    """The whole fields, with the mesh's axes first. Floating-point sums of their values do round."""
    fields = {}
    for name, (dtype, components) in case.fields.items():
        random = np.random.default_rng([attempt, step, *name.encode()])
        values = random.uniform(0, 250, (2, *case.domain, *components))
        fields[name] = (values[0] + 1j * values[1] if dtype[0] == "c" else values[0]).astype(dtype)
    return fields


def scalars(attempt, step):
    return {"attempt": np.int64(attempt), "time": np.float64(step / 8)}


def boxes(case, step):
    """Each has its rank, and the range of its cells along each axis."""
    random = np.random.default_rng(step // case.moves_every if case.moves_every else 0)
    unit, parts = case.declared.get("coarsen", 1), []
    for size, count in zip(case.domain, case.splits, strict=True):
        inner = unit * np.sort(random.choice(np.arange(1, size // unit), count - 1, replace=False))
        parts.append([range(*ends) for ends in pairwise([0, *inner.tolist(), size])])
    ranks = random.permutation(max(case.ranks, prod(case.splits))) % case.ranks
    return list(zip(ranks.tolist(), product(*parts), strict=False))


def corners(case):
    return list(product(*map(_starts, case.domain, case.declared["tile"])))


def _starts(size, tile):
    return [*range(0, size - tile, tile), size - tile]


def puts(case, rank):
    """The rank's calls, in a list for each step."""
    return [calls(case, rank, attempt, step) for attempt, step in case.attempts]


def calls(case, rank, attempt, step):
    own = [cells for holder, cells in boxes(case, step) if holder == rank]
    fields = state(case, attempt, step)
    return [
        call(case, rank, attempt, step, cells, fields) for cells in own or [[range(0)] * len(case.domain)]
    ]


def call(case, rank, attempt, step, cells, fields):
    axes = len(case.domain)
    ghosts = np.broadcast_to(case.declared.get("ghosts", 0), axes) * all(cells)
    order = "CF"[rank % 2] if case.order == "mixed" else case.order
    values = {}
    for name, array in fields.items():
        widths = [(g, g) for g in ghosts] + [(0, 0)] * (array.ndim - axes)
        box = np.pad(
            array[tuple(slice(c.start, c.stop) for c in cells)], widths, constant_values=GHOST * any(ghosts)
        )
        values[name] = np.asarray(_as_put(case, box), order=order)
    name = step.to_bytes(8, "little")
    offsets = [xxh3_64_intdigest(name, axis) % tile for axis, tile in enumerate(case.declared["tile"])]
    starts = map(_starts, case.domain, case.declared["tile"])
    owned = [
        [at for at in each if at + offset in c]
        for each, offset, c in zip(starts, offsets, cells, strict=True)
    ]
    return Call(step, tuple(c.start for c in cells), values | scalars(attempt, step), list(product(*owned)))


def _as_put(case, array):
    axes = case.declared.get("axes")
    return np.moveaxis(array, range(len(axes)), axes) if axes else array


def sample(case, attempt, step, corner, state=state):
    """Its fields by name."""
    own, *later = (
        {name: _tile(case, array, corner) for name, array in state(case, attempt, at).items()}
        | scalars(attempt, at)
        for at in (step + ahead for ahead in (0, *case.later))
    )
    for name in list(own) if later else ():
        own[f"target/{name}"] = (
            np.stack([each[name] for each in later]) if "targets" in case.declared else later[0][name]
        )
    return own


def _tile(case, array, corner):
    axes, how = len(corner), case.declared
    halo, periodic = (np.broadcast_to(how.get(name, 0), axes) for name in ("halo", "periodic"))
    for axis, (at, tile, size) in enumerate(zip(corner, how["tile"], case.domain, strict=True)):
        cells = np.arange(at - halo[axis], at + tile + halo[axis])
        array = array.take(cells % size if periodic[axis] else cells.clip(0, size - 1), axis)
    if (unit := how.get("coarsen", 1)) > 1:
        total = array.astype(np.result_type(array, np.float64))
        for axis in range(axes):
            total = sum(total.take(np.arange(first, total.shape[axis], unit), axis) for first in range(unit))
        array = (total / unit**axes).astype(array.dtype)
    return _as_put(case, array)


def has_targets(case, attempt, step):
    return all((attempt, step + ahead) in case.attempts for ahead in case.later)
