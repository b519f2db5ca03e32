"""Divides a team's batch among its data-parallel trainers, so that each copies only its own rows."""

import math
from itertools import accumulate

import numpy as np
from msgspec.structs import replace

from headrace.core.columns import LENGTH, Bytes, parse_schema
from headrace.core.messages import BatchRef, Part


def rows_of(ref: BatchRef, memory: Bytes, place: int, size: int) -> tuple[BatchRef, int]:
    """The part of the trainer at this place, and how many rows that has.

    Each kind is divided by itself, so that all get the same mix. A trainer that would have no rows gets the
    batch's first, since it must still take part in every collective, and the count is then 0.
    """
    own: list[Part] = []
    dealt = 0
    for kind, schema in sorted(ref.schemas.items()):
        parts = [part for part in ref.parts if part.span.put.kind == kind]
        starts = [0, *accumulate(len(part.span) for part in parts)]
        counts = [len(range((each - dealt) % size, starts[-1], size)) for each in range(size)]
        first, last = sum(counts[:place]), sum(counts[: place + 1])
        for part, start in zip(parts, starts, strict=False):
            if (lo := max(first - start, 0)) < (hi := min(last - start, len(part.span))):
                own.append(_cut(part, schema, memory, lo, hi))
        dealt += starts[-1]
    rows = sum(len(part.span) for part in own)
    own = own or [_cut(part, ref.schemas[part.span.put.kind], memory, 0, 1) for part in ref.parts[:1]]
    return replace(ref, parts=own), rows


def _cut(part: Part, schema: bytes, memory: Bytes, lo: int, hi: int) -> Part:
    """Its samples lo..hi-1. The columns are the ragged fields' lengths, and then every field's values."""
    count, fields = len(part.span), parse_schema(schema)
    if hi - lo == count:
        return part
    extents = [(a + (b - a) // count * lo, a + (b - a) // count * hi) for a, b in part.extents]
    ragged = [(n, field) for n, field in enumerate(fields, len(extents) - len(fields)) if field.ragged]
    for (start, stop), (column, field) in zip(part.extents, ragged, strict=False):
        lengths, at = memory[start:stop].view(LENGTH), part.extents[column][0]
        row_bytes = math.prod(field.shape) * np.dtype(field.dtype).itemsize
        extents[column] = at + int(lengths[:lo].sum()) * row_bytes, at + int(lengths[:hi].sum()) * row_bytes
    span = replace(part.span, lo=part.span.lo + lo, hi=part.span.lo + hi)
    return replace(part, span=span, extents=extents)
