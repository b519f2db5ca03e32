"""Decodes event batches and receipts into claims, a chunk at a time.

This is most of the work of reading segments. The native decoder (core/native/_decoder.c) does it without the
interpreter lock, so large chunks are decoded side by side, each on a thread of its own. It is optional:
Python decodes whatever it leaves. The claims are then the same, and take many times as long.
"""

import struct
from collections.abc import Callable, Iterator, Mapping, Sequence
from importlib import import_module
from importlib.util import find_spec
from typing import NamedTuple

import numpy as np
from msgspec import msgpack

from headrace.core.samples import MAX_COUNT, PutId, Span
from headrace.core.stored import records
from headrace.core.stored.records import Offered
from headrace.ledger.claims import (
    COLUMNS,
    DOUBTED,
    DROPPED,
    FROM_A_SAVE,
    HELD,
    HELD_OUT,
    PUT_WEIGHT,
    REASONS,
    USED,
    Claims,
    Column,
    describe_put,
)
from headrace.ledger.threads import ReadingThreads

# An event batch's rows with None, or a receipt's spans with the version that used them. It may have none.
Packed = tuple[bytes, int | None]
# An event batch's rows that are not only claims; how many samples a receipt lists; or why it made no sense.
Decoded = list[records.Row] | int | ValueError


class NativeRun(NamedTuple):
    """What the native decoder made of consecutive items, up to the first that it did not understand."""

    columns: list[bytes]  # of the claims, as in COLUMNS
    puts: list[bytes]  # the msgpack of each, by the numbers that the claims have
    ends: list[int]  # for each item: where its claims end
    said: list[bytes | int]  # for each item: the msgpack of its other rows, or a receipt's samples


NATIVE = find_spec("headrace.core.native._decoder") is not None
native_decode = import_module("headrace.core.native._decoder").decode if NATIVE else None

_CLAIM = struct.Struct("=iiiib7xq")
_CLAIM_DTYPE = np.dtype([*COLUMNS.items()], align=True)
_REASONS = tuple(msgpack.encode(reason) for reason in REASONS)
_encode, _decode_put = msgpack.Encoder().encode, msgpack.Decoder(PutId).decode


def _decode_natively(items: Sequence[Packed], only_rank: int | None = None) -> list[NativeRun]:
    """One item lies between each run and the next, and is left to Python."""
    runs, start = [], 0
    options = (_REASONS,) if only_rank is None or only_rank >= 1 << 63 else (_REASONS, max(-1, only_rank))
    while native_decode and start < len(items):
        runs.append(NativeRun(*native_decode(tuple(items[start:]), *options)))
        start += len(runs[-1].said) + 1
    return runs


class ClaimsBuilder:
    """Collects the claims of event batches and receipts. `complain` hears of any that make no sense."""

    def __init__(self, complain: Callable[[str], None], only_rank: int | None = None) -> None:
        """With `only_rank`, it keeps nothing of other ranks' puts."""
        self._complain, self._only_rank = complain, only_rank
        self._numbers: dict[bytes, int] = {}  # of puts, by their msgpack
        self._offers: dict[int, Offered] = {}
        self._columns: dict[str, list[Column]] = {name: [] for name in COLUMNS}  # each in pieces
        self._in_columns = 0
        self._packed = bytearray()  # the claims after those, which Python decoded

    @property
    def weight(self) -> int:
        return self._in_columns + len(self._packed) // _CLAIM.size + PUT_WEIGHT * len(self._numbers)

    def decode(
        self, items: Sequence[Packed], in_background: bool = False, carried: Mapping[int, int] | None = None
    ) -> Iterator[Decoded]:
        """Gives a result for each item. One that makes no sense adds no claims.

        `carried` has the `PartialSum.carried_spans` of each receipt with any, by its place among the items.
        Claims are added only as the results are taken, so take all of one call's before any of the next's.
        """
        carried = carried or {}
        # The native decoder knows nothing of those, and leaves to Python an item that makes no sense to it.
        plain = [(b"?", None) if place in carried else item for place, item in enumerate(items)]
        if not in_background:
            return self._results(items, carried, lambda: _decode_natively(plain, self._only_rank))
        thread = ReadingThreads(1)
        runs = thread.submit(_decode_natively, plain, self._only_rank)
        thread.shutdown(wait=False)
        return self._results(items, carried, runs.result)

    def build(self, first_arrival: int) -> Claims:
        """Nothing can be added after this."""
        self._unpack()
        puts = [_decode_put(key) for key in self._numbers]
        claims = Claims(
            puts,
            [self._offers.get(number) for number in range(len(puts))],
            list(range(first_arrival, first_arrival + len(puts))),
            **{name: np.concatenate(self._columns.pop(name)) for name in COLUMNS},
        )
        # An event batch that turned out to make no sense may have left puts of which nothing is said.
        named = np.zeros(len(puts), bool)
        named[claims.put] = named[list(self._offers)] = True
        claims = claims.of_puts(named)
        if len(set(puts)) < len(puts):  # msgpack has several spellings of one put
            return Claims.merged([claims])
        return claims

    def _results(
        self, items: Sequence[Packed], carried: Mapping[int, int], runs: Callable[[], list[NativeRun]]
    ) -> Iterator[Decoded]:
        done = 0
        for run in runs():
            yield from self._add_run(run)
            done += len(run.said) + 1
            if done <= len(items):
                yield self._decode_in_python(*items[done - 1], carried.get(done - 1, 0))
        for place in range(done, len(items)):
            yield self._decode_in_python(*items[place], carried.get(place, 0))

    def _add_run(self, run: NativeRun) -> Iterator[Decoded]:
        if not run.said:
            return
        columns = {
            name: np.frombuffer(data, COLUMNS[name]) for name, data in zip(COLUMNS, run.columns, strict=True)
        }
        numbers = self._numbers
        columns["put"] = np.array([numbers.setdefault(put, len(numbers)) for put in run.puts], np.int32)[
            columns["put"]
        ]
        results: list[Decoded] = []
        sound = np.ones(run.ends[-1], bool)
        for start, end, said in zip([0, *run.ends], run.ends, run.said, strict=False):
            try:
                results.append(said if isinstance(said, int) else records.decode_rows(said) if said else [])
            except ValueError as error:
                results.append(error)
                sound[start:end] = False
        self._unpack()
        self._add_columns(columns if sound.all() else {name: own[sound] for name, own in columns.items()})
        for result in results:
            yield self._take_claims(result) if result and isinstance(result, list) else result

    def _decode_in_python(self, packed: bytes, version: int | None, carried_spans: int) -> Decoded:
        try:
            if version is None:
                return self._take_claims(records.unpack_rows(packed))
            spans = records.unpack_spans(packed) if packed else []
        except ValueError as error:
            return error
        for place, span in enumerate(spans):
            self._add(span, USED, version, FROM_A_SAVE if place >= len(spans) - carried_spans else 0)
        return sum(span.hi - span.lo for span in spans)

    def _unpack(self) -> None:
        table, self._packed = np.frombuffer(self._packed, _CLAIM_DTYPE), bytearray()
        self._add_columns({name: table[name] for name in COLUMNS})

    def _add_columns(self, columns: dict[str, Column]) -> None:
        for name, column in columns.items():
            self._columns[name].append(column)
        self._in_columns += len(columns["put"])

    def _take_claims(self, rows: list[records.Row]) -> list[records.Row]:
        return [row for row in rows if not self._take(row)]

    def _take(self, row: records.Row) -> bool:
        """Whether the fold has nothing more to do with it."""
        if type(row) is records.Held:
            self._add(row.span, HELD, row.process, row.hop)
        elif type(row) is records.Doubted:
            self._add(row.span, DOUBTED, row.process, row.hop)
        elif type(row) is records.Dropped:
            self._add(row.span, DROPPED, REASONS.index(row.reason))
        elif type(row) is records.HeldOut:
            self._add(row.span, HELD_OUT)
        elif type(row) is not Offered:
            return False
        elif self._fits(Span(row.put, 0, row.put.count), row.nbytes):
            if self._only_rank in (None, row.put.rank):
                self._offers[self._number(row.put)] = row
            return False
        return True

    def _add(self, span: Span, what: int, value: int = 0, hop: int = 0) -> None:
        if self._fits(span, value, hop) and self._only_rank in (None, span.put.rank):
            self._packed += _CLAIM.pack(self._number(span.put), span.lo, span.hi, hop, what, value)

    def _number(self, put: PutId) -> int:
        return self._numbers.setdefault(_encode(put), len(self._numbers))

    def _fits(self, span: Span, value: int, hop: int = 0) -> bool:
        put = span.put
        if not 0 <= span.lo <= span.hi <= put.count <= MAX_COUNT - put.first <= MAX_COUNT:
            self._complain(f"Priorities {span.lo}..{span.hi - 1} are out of range for {describe_put(put)}.")
        elif max(put.rank, put.incarnation, put.step, value) >= 1 << 63 or abs(hop) > MAX_COUNT:
            self._complain(f"A record of {describe_put(put)} holds a number that no run writes.")
        else:
            return True
        return False
