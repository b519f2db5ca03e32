"""Divides a team's batch among its data-parallel trainers, so that each copies only its own rows."""

import math
from bisect import bisect
from itertools import accumulate, groupby

import numpy as np
from msgspec.structs import replace

from headrace.core.columns import LENGTH, Bytes, parse_schema
from headrace.core.dealing import are_within, deal_by_bytes
from headrace.core.messages import BatchRef, Part, WantBatch
from headrace.protocol.replica.speed import FEWEST_SAMPLES


def rows_of(ref: BatchRef, memory: Bytes, place: int, size: int, limits: WantBatch) -> tuple[BatchRef, int]:
    """The part of the trainer at this place, within one trainer's `limits`, and how many rows that has.

    A short batch goes to fewer trainers, so that none has a single row. One that is left without rows must
    still take part in every collective, so it gets the first one's, and the count is then 0. It gets all of
    them: a masked mean over only some could be NaN, which a weight of 0 does not take away.
    """
    parts = sorted(ref.parts, key=lambda part: part.span.put.kind)
    starts = [0, *accumulate(len(part.span) for part in parts)]
    fewest = max(1, min(FEWEST_SAMPLES, limits.size))
    hands = _deal_by_kind(
        parts, min(size, max(1, starts[-1] // fewest, -(-starts[-1] // max(1, limits.size))))
    )
    if limits.max_bytes and size > 1:
        singles = (
            _cut(p, ref.schemas[p.span.put.kind], memory, n, n + 1) for p in parts for n in range(len(p.span))
        )
        sizes = [sum(stop - start for start, stop in single.extents) for single in singles]
        if not are_within(hands, sizes, limits.max_bytes):
            hands = deal_by_bytes(sizes, size, limits.size)
    hand = hands[place] if place < len(hands) else []
    own: list[Part] = []
    for _, run in groupby(
        enumerate(hand or hands[0]), lambda each: (each[1] - each[0], bisect(starts, each[1]))
    ):
        rows = [row for _, row in run]
        part, start = parts[at := bisect(starts, rows[0]) - 1], starts[at]
        own.append(_cut(part, ref.schemas[part.span.put.kind], memory, rows[0] - start, rows[-1] + 1 - start))
    return replace(ref, parts=own), len(hand)


def _deal_by_kind(parts: list[Part], shares: int) -> list[list[int]]:
    """Each kind is divided by itself, so that all get the same mix."""
    hands: list[list[int]] = [[] for _ in range(shares)]
    at = 0
    for _, alike in groupby(parts, lambda part: part.span.put.kind):
        dealt, count = at, sum(len(part.span) for part in alike)
        for share, hand in enumerate(hands):
            hand += range(at, at := at + len(range((share - dealt) % shares, count, shares)))
    return hands


def _cut(part: Part, schema: bytes, memory: Bytes, lo: int, hi: int) -> Part:
    """Its samples lo..hi-1. The columns are the ragged fields' lengths, and then every field's values."""
    if hi - lo == (count := len(part.span)):
        return part
    fields = parse_schema(schema)
    extents = [(a + (b - a) // count * lo, a + (b - a) // count * hi) for a, b in part.extents]
    ragged = [(n, field) for n, field in enumerate(fields, len(extents) - len(fields)) if field.ragged]
    for (start, stop), (column, field) in zip(part.extents, ragged, strict=False):
        lengths, at = memory[start:stop].view(LENGTH), part.extents[column][0]
        row_bytes = math.prod(field.shape) * np.dtype(field.dtype).itemsize
        extents[column] = at + int(lengths[:lo].sum()) * row_bytes, at + int(lengths[:hi].sum()) * row_bytes
    span = replace(part.span, lo=part.span.lo + lo, hi=part.span.lo + hi)
    return replace(part, span=span, extents=extents)
