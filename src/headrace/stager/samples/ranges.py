"""Notices when the values in fresh samples leave their range so far, for core/monitoring/divergence.py."""

from collections.abc import Iterator
from itertools import islice
from zlib import crc32

import numpy as np

from headrace.core.columns import parse_schema
from headrace.core.monitoring.measures import LARGEST_METRIC, MOST_FIELDS, MOST_RANGES, Measures
from headrace.stager.samples.blocks import Draw

MOST_VALUES = 64  # that are read of one field in one draw, for at most MOST_RANGES of those in a batch
NEWS = 1.1  # a range is told again once it is so many times as wide
REPEATS = 4  # batches that tell of it, since a gradient may miss its round


class FieldRanges:
    def __init__(self) -> None:
        self._told: dict[int, tuple[float, float]] = {}
        self._repeats: dict[int, int] = {}
        self._turn = 0  # so that all draws, fields and places in a sample are looked at in time

    def news_in(self, draws: list[Draw]) -> Measures | None:
        self._turn += 1
        for name, values in islice(self._glimpses([draw for draw in draws if draw.fresh]), MOST_RANGES):
            told = self._told.get(name)
            if not values or (told is None and len(self._told) >= MOST_FIELDS):
                continue
            values += told or ()
            if told is None or max(values) - min(values) > NEWS * (told[1] - told[0]):
                self._told[name], self._repeats[name] = (min(values), max(values)), REPEATS
        news = tuple((name, *self._told[name]) for name in islice(self._repeats, MOST_RANGES))
        for name, _, _ in news:
            if left := self._repeats.pop(name) - 1:
                self._repeats[name] = left
        return Measures(ranges=news) if news else None

    def _glimpses(self, draws: list[Draw]) -> Iterator[tuple[int, list[float]]]:
        turn = self._turn
        for draw in (draws[(turn + at) % len(draws)] for at in range(len(draws))):
            fields, kind = parse_schema(draw.block.columns.schema), draw.block.span.put.kind
            columns = draw.block.columns.cut(draw.lo, draw.hi)  # those of ragged fields' lengths come first
            for at in (-1 - (turn * MOST_RANGES + each) % len(fields) for each in range(len(fields))):
                if (dtype := fields[at].dtype).kind in "fc":
                    values = columns[at].view(dtype).real
                    stride = (len(values) // MOST_VALUES) | 1  # odd, so as not to follow one line of a tile
                    with np.errstate(all="ignore"):  # a signalling NaN, or too large: both are left out below
                        some = values[turn % stride :: stride].astype(float).tolist()
                    name = crc32(f"{kind}/{fields[at].name}".encode())
                    yield name, [value for value in some if abs(value) <= LARGEST_METRIC]
