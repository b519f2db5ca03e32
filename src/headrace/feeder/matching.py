"""Finds each particle's row in a later step, by its id.

A sort of tens of millions of ids is one call of seconds, and a feeder that is silent so long is taken for
lost. A hash table can be filled and read a slice at a time, so this is a generator, as those in slabs.py are.
The table holds only rows of the later step; the ids stay in the ring.
"""

import secrets
from collections.abc import Generator, Iterator

import numpy as np

from headrace.core.columns import Array, Indices

NO_ROW = -1
IDS_AT_ONCE = 1 << 14
FILLED_AT_ONCE = 1 << 19
SALT = np.uint64(secrets.randbits(64))  # so that no pattern of ids is always slow; it changes no result
MIXER = np.uint64(0x9E3779B97F4A7C15)


def later_rows(ids: Array, later_ids: Array) -> Generator[None, None, Array]:
    """For each of `ids`, its row in `later_ids`; or NO_ROW, unless it occurs just once in both."""
    dtype = np.min_scalar_type(-max(len(ids), len(later_ids)))
    table = yield from _filled(2 << (len(later_ids) - 1).bit_length(), NO_ROW, dtype)
    ambiguous = yield from _filled(len(later_ids), False, np.dtype(bool))
    for part in _parts(len(later_ids)):
        rows = np.arange(part.start, part.stop)
        first = _probe(table, later_ids, later_ids[part], insert=rows)
        ambiguous[first[first != rows]] = True
        yield

    found = np.empty(len(ids), dtype)
    claimant = yield from _filled(len(later_ids), NO_ROW, dtype)
    for part in _parts(len(ids)):
        found[part] = _probe(table, later_ids, ids[part])
        rows = part.start + np.flatnonzero(found[part] != NO_ROW)
        claimed = found[rows]
        taken = claimant[claimed] != NO_ROW
        claimant[claimed] = rows
        ambiguous[claimed[taken | (claimant[claimed] != rows)]] = True
        yield

    for part in _parts(len(ids), 8 * IDS_AT_ONCE):
        found[part][ambiguous[found[part]]] = NO_ROW
        yield
    return found


def _probe(table: Array, ids: Array, wanted: Array, insert: Indices | None = None) -> Indices:
    """The table's row of `ids` for each wanted id. One that is absent gets its row in `insert`, or NO_ROW."""
    mixed = (wanted.astype(np.uint64) ^ SALT) * MIXER
    mixed = (mixed ^ mixed >> np.uint64(32)) * MIXER
    slots = (mixed >> np.uint64(65 - len(table).bit_length())).astype(np.int64)
    found, pending = np.empty(len(wanted), np.int64), np.arange(len(wanted))
    while len(pending):  # it ends, since the table is at most half full
        rows = table[slots]
        if insert is not None:
            free = np.flatnonzero(rows == NO_ROW)
            table[slots[free]] = insert[pending[free]]
            rows = table[slots]  # several may have wanted one slot
        found[pending] = rows
        other = np.flatnonzero((rows != NO_ROW) & (ids[rows] != wanted))
        pending, wanted, slots = pending[other], wanted[other], (slots[other] + 1) & (len(table) - 1)
    return found


def _filled(size: int, value: int, dtype: np.dtype[np.generic]) -> Generator[None, None, Array]:
    """A new array, filled in order so that the first scattered writes do not fault every page in."""
    array = np.empty(size, dtype)
    for part in _parts(size, FILLED_AT_ONCE):
        if part.start:
            yield
        array[part] = value
    return array


def _parts(size: int, each: int = IDS_AT_ONCE) -> Iterator[slice]:
    return (slice(at, min(size, at + each)) for at in range(0, size, each))
