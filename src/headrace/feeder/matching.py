"""Finds each particle's row in a later step, by its id, in whichever of that step's puts it lies.

A sort of tens of millions of ids is one call of seconds, and a feeder that is silent so long is taken for
lost. A hash table can be filled and read a slice at a time, so this is a generator, as those in slabs.py are.
The table holds only rows of the later step. The ids stay in the ring, unless several puts' must be joined.
"""

import secrets
from collections.abc import Generator, Iterator, Sequence

import numpy as np

from headrace.core.columns import Array, Indices
from headrace.feeder.slabs import take_rows

NO_ROW = -1
IDS_AT_ONCE = 1 << 14
FILLED_AT_ONCE = 1 << 19
SALT = np.uint64(secrets.randbits(64))  # so that no pattern of ids is always slow; it changes no result
MIXER = np.uint64(0x9E3779B97F4A7C15)


class Population:
    """All of a rank's particles of one kind in one step. Its rows are those of the puts, end to end.

    Every window that has this step as a target shares it, and the first to ask pays for the table.
    """

    def __init__(self, ids: Sequence[Array], fields: Sequence[Sequence[Array]]) -> None:
        """Both have an entry for each put that has rows."""
        self._fields, self._starts = fields, np.cumsum([0, *map(len, ids)])
        self._count = int(self._starts[-1])
        self._indexing = self._index(ids)

    def rows_of(self, ids: Array) -> Generator[None, None, Array]:
        """For each of `ids`, its row; or NO_ROW, unless it occurs just once there and here."""
        for _ in self._indexing:  # `yield from` would close it for all, if this window is dropped
            yield
        dtype = np.min_scalar_type(-max(len(ids), self._count))
        found = np.empty(len(ids), dtype)
        # For each row that is asked for, who asks. Many small puts must not each pay for all the rows.
        if len(ids) > FILLED_AT_ONCE:
            claimant = yield from _filled(self._count, NO_ROW, dtype)
        else:
            claimant = np.empty(self._count, dtype)

        def claims(part: slice) -> tuple[Indices, Array]:
            rows = part.start + np.flatnonzero(found[part] != NO_ROW)
            return rows, found[rows]

        for part in _parts(len(ids)):
            found[part] = _probe(self._table, self._ids, ids[part])
            rows, claimed = claims(part)
            claimant[claimed] = np.where(self._is_repeated[claimed], NO_ROW, rows)
            yield
        # Of the rows that share an id, all but one have lost their claim. They take that one's away too.
        for part in _parts(len(ids), 4 * IDS_AT_ONCE):
            rows, claimed = claims(part)
            winners = claimant[claimed]
            lost = winners != rows
            found[rows[lost]] = found[winners[lost & (winners != NO_ROW)]] = NO_ROW
            yield
        return found

    def take(self, field: int, rows: Array) -> Generator[None, None, Array]:
        """Those rows of one field, with zeros for NO_ROW."""
        if len(self._fields) == 1:
            return (yield from take_rows(self._fields[0][field], rows))
        out = yield from take_rows(self._fields[0][field], np.broadcast_to(NO_ROW, len(rows)))
        for part in _parts(len(rows), max(1, min(IDS_AT_ONCE, FILLED_AT_ONCE // max(1, out[:1].nbytes)))):
            puts = np.searchsorted(self._starts, rows[part], "right") - 1
            for put in np.unique(puts[puts >= 0]).tolist():
                places = part.start + np.flatnonzero(puts == put)
                out[places] = self._fields[put][field][rows[places] - self._starts[put]]
            yield
        return out

    def _index(self, ids: Sequence[Array]) -> Iterator[None]:
        count, self._ids = self._count, ids[0]
        if len(ids) > 1:
            self._ids = np.empty(count, ids[0].dtype)
            for start, own in zip(self._starts, ids, strict=False):
                for part in _parts(len(own), FILLED_AT_ONCE):
                    self._ids[start:][part] = own[part]
                    yield
        self._table = yield from _filled(2 << (count - 1).bit_length(), NO_ROW, np.min_scalar_type(-count))
        self._is_repeated = yield from _filled(count, False, np.dtype(bool))
        for part in _parts(count):
            rows = np.arange(part.start, part.stop)
            first = _probe(self._table, self._ids, self._ids[part], insert=rows)
            self._is_repeated[first[first != rows]] = True
            yield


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
