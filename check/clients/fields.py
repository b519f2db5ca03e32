"""The kinds whose samples span ranks, and how the ranks of one simulation keep together for them.

Every byte follows from a *history*: the member, the start and the attempt, within which boxes may join. So a
cell from any other shows. The seams move, one rank now and then has no box, and another has two.
"""

import contextlib
import os
import struct
from itertools import pairwise, product
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from check.records import Mix

DOMAIN, HALO = (32, 44), 2
RULES: dict[str, dict[str, Any]] = {
    "field": {"tile": (8, 8), "axes": (-2, -1), "halo": HALO, "periodic": (True, False), "edge": "repeat"},
    "whole": {"tile": DOMAIN, "axes": (-2, -1), "coarsen": 2},
}
NUDGE_EVERY = 53  # steps, at which the boxes' scalars differ
REWIND_EVERY, REWIND_BY = 97, 5  # steps, for all ranks together
FAR = 100  # steps, between ranks that no longer try to meet
_PLACE = struct.Struct("2q")


class Slab(NamedTuple):
    first: int  # of its rows
    stop: int


class Place(NamedTuple):
    history: int
    step: int


def ranks_of(mix: Mix) -> int:
    """In one simulation."""
    return 2 if mix["members"] else int(mix["ranks"])


def history(member: int, start: int, attempt: int) -> int:
    return member << 32 | start << 16 | attempt


def slabs(step: int, rank: int, ranks: int) -> list[Slab]:
    seams = [0, *(2 * (16 * k // ranks + step // 7 % 3 - 1) for k in range(1, ranks)), DOMAIN[0]]
    if step % 13 == 4 and ranks > 1:
        seams[-2] = DOMAIN[0]
    own = seams[rank : rank + 2]
    return [Slab(*each) for each in pairwise([0, 2, own[1]] if not rank and step % 5 == 2 else own)]


def owned(kind: str, step: int, slab: Slab) -> list[tuple[int, ...]]:
    """The corners of the tiles that a put offers, by the rule that every client follows."""
    tile = RULES[kind]["tile"]
    down, across = ([min(at, w - n) for at in range(0, w, n)] for w, n in zip(DOMAIN, tile, strict=True))
    anchor = xxh3_64_intdigest(struct.pack("<q", step), seed=0) % tile[0]
    return list(product([x for x in down if slab.first <= x + anchor < slab.stop], across))


def places(kind: str, corner: tuple[int, ...]) -> tuple[NDArray[Any], NDArray[Any]]:
    """The rows and columns of the domain that a tile has."""
    halo, (x, y), (height, width) = RULES[kind].get("halo", 0), corner, RULES[kind]["tile"]
    xs, ys = np.arange(x - halo, x + height + halo), np.arange(y - halo, y + width + halo)
    return xs % DOMAIN[0], ys.clip(0, DOMAIN[1] - 1)


class Board:
    """Where each rank is. It stands for the messages by which a real simulation's ranks keep in step."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._file = os.open(root / "board", os.O_RDWR | os.O_CREAT, 0o600)

    def close(self) -> None:
        os.close(self._file)

    def show(self, slot: int, place: Place) -> None:
        os.pwrite(self._file, _PLACE.pack(*place), slot * _PLACE.size)

    def read(self) -> list[Place]:
        """By slot."""
        return [Place(*each) for each in _PLACE.iter_unpack(os.pread(self._file, 1 << 16, 0))]

    def steps_beside(self, own: Place) -> list[int]:
        return [step for its, step in self.read() if its == own.history and abs(step - own.step) < FAR]

    def last_step(self, own: Place) -> int:
        """The first rank that is told to end decides for all."""
        agreed = self._root / f"last-step-{own.history}"
        with contextlib.suppress(FileExistsError):
            agreed.symlink_to(str(max(self.steps_beside(own)) + 1))
        return min(int(agreed.readlink().name), max(self.steps_beside(own)) + 1)
