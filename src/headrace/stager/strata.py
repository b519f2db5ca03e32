"""Picks blocks so that any run of picks has the buffer's own mix of kinds, ranks and ages.

A block's samples travel together, so independent picks would mix worse than a shuffle of samples. Here
blocks lie in rows, by kind and band of ranks, each row in order of arrival. The picks follow a sequence that
covers a square evenly: one coordinate chooses the row, by its size, and the other the place in it. The
sequence starts at random, so every block has the same chance.
"""

from bisect import bisect_right
from collections.abc import Hashable
from itertools import accumulate
from random import Random
from typing import Generic, TypeVar

from headrace.core.tickets import Lot

KINDS, BAND_BITS = 4, 6  # further kinds share rows, and bands widen to cover the highest rank
STRIDES = 0.6180339887498949, 0.4142135623730951  # no small whole numbers relate them
BLUR = 16  # places. Removals shift the rest, and a sharp sequence would then favour some in a small buffer.
MOST_GAPS = 1 / 8  # of a row, before it is closed up

Block = TypeVar("Block", bound=Hashable)


class Strata(Generic[Block]):
    def __init__(self, random: Random) -> None:
        self._random = random
        self._across, self._along = random.random(), random.random()
        self._kinds: dict[str, int] = {}
        self._shift = 0  # from a rank to its band
        self._places: dict[Block, tuple[Lot, int]] = {}  # in order of arrival
        self._rows: list[list[Block | None]] = []
        self._sizes: list[int] = []  # without gaps

    def add(self, block: Block, lot: Lot) -> None:
        if (shift := lot.rank.bit_length() - BAND_BITS) > self._shift:
            self._shift, self._rows, self._sizes = shift, [], []
            for other, (its_lot, _) in list(self._places.items()):
                self.add(other, its_lot)
        number = self._row_of(lot)
        while len(self._rows) <= number:
            self._rows.append([])
            self._sizes.append(0)
        self._sizes[number] += 1
        self._append(self._rows[number], block, lot)

    def remove(self, block: Block) -> None:
        lot, place = self._places.pop(block)
        number = self._row_of(lot)
        row = self._rows[number]
        row[place] = None
        self._sizes[number] -= 1
        if self._sizes[number] < (1 - MOST_GAPS) * len(row):
            self._rows[number] = []
            for other in row:
                if other is not None:
                    self._append(self._rows[number], other, self._places[other][0])

    def pick(self) -> Block:
        """Call while there is one. It stays until it is removed."""
        ends = list(accumulate(self._sizes))
        self._across = (self._across + STRIDES[0]) % 1
        row = self._rows[bisect_right(ends, self._near(self._across, ends[-1]))]
        while True:
            self._along = (self._along + STRIDES[1]) % 1
            if (block := row[self._near(self._along, len(row))]) is not None:
                return block

    def _near(self, point: float, places: int) -> int:
        return int(point * places + self._random.random() * min(BLUR, places)) % places

    def _row_of(self, lot: Lot) -> int:
        kind = self._kinds.setdefault(lot.kind, len(self._kinds) % KINDS)
        return (kind << BAND_BITS) + (abs(lot.rank) >> self._shift)

    def _append(self, row: list[Block | None], block: Block, lot: Lot) -> None:
        self._places[block] = lot, len(row)
        row.append(block)
