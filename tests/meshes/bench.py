"""A rank and its feeder's reader over a bytearray, where a test decides when each block is answered."""

from collections import Counter, defaultdict
from itertools import count
from random import Random

import numpy as np

from headrace.core.columns import LENGTH, POSITION, Columns, parse_schema
from headrace.core.samples import Permutation
from headrace.core.settings.config import Config
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.records import Dropped, unpack_rows
from headrace.feeder.backlog import Backlog
from headrace.feeder.source import RingSource
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank
from headrace.ring.declaration import declare
from headrace.ring.layout import Geometry
from headrace.ring.reader import RingReader

MB = 1 << 20


class Bench:
    def __init__(self, data_bytes=4 * MB, slots=256, tick_s=0.0, config=None):
        """The rank's clock advances by `tick_s` each time that it is read."""
        geometry, ticks = Geometry(slots, 4096), count()
        self.config = config or Config()
        self.buffer = bytearray(geometry.data_at + data_bytes)
        self.rank = Rank(
            self.config, 0, self.buffer, geometry, Stopwatch(lambda: next(ticks) * tick_s), Random(0)
        )
        self.rows, self.counts = [], Counter()
        self._delivered, self.chances = defaultdict(dict), []
        self._feeders = count(1)
        self.new_feeder()

    def new_feeder(self):
        """The last one dies, with whatever it had not made durable."""
        self.event_buffer, self.backlog = EventBuffer(next(self._feeders)), Backlog()
        self.source = RingSource(RingReader(self.buffer), self.event_buffer, self.backlog, self.config)

    def declare(self, kind, **how):
        self.rank.declare(kind, declare(**how))

    def put(self, step, kind, **fields):
        return self.rank.put(step, kind, fields)

    def drain(self, blocks=np.inf, durable=True):
        while self.source.read():
            pass
        while self.backlog.load and blocks:
            blocks -= 1
            if outgoing := self.backlog.cut(0.5, 4):
                self._receive(outgoing)
                outgoing.put.answered(outgoing, 99, taken=True)
        if durable:
            for batch in self.event_buffer.batches_to_send(0):
                self.rows += unpack_rows(batch.rows)
                self.counts.update(batch.counts)
            self.event_buffer.confirm(self.event_buffer.open_batch, 0)
            self.source.confirm()

    def delivered(self, receipt):
        """{index: (position, {field: (dtype, shape, bytes)})}"""
        return self._delivered[receipt.incarnation, receipt.step, receipt.kind]

    def dropped(self, receipt):
        """{reason: count} by the feeder's rows."""
        priorities = defaultdict(set)
        for row in self.rows:
            put = row.span.put if isinstance(row, Dropped) else None
            if put and (put.incarnation, put.step, put.kind) == (
                receipt.incarnation,
                receipt.step,
                receipt.kind,
            ):
                priorities[str(row.reason)].update(range(row.span.lo, row.span.hi))
        return {reason: len(found) for reason, found in priorities.items()}

    def _receive(self, outgoing):
        span, fields = outgoing.span, parse_schema(outgoing.put.schema)
        self.chances += [outgoing.chance] * len(span)
        columns = Columns(outgoing.put.schema, len(span), np.concatenate(outgoing.parts))
        for at, index in enumerate(Permutation(0, span.put).indices(span.lo, span.hi).tolist()):
            index += span.put.first
            assert index not in self.delivered(span.put), "it was sent twice"
            parts = columns.cut(at, at + 1)
            rows = tuple(parts[0].view(LENGTH)) if fields[0].ragged else ()
            sample = {
                field.name: np.ndarray(rows * field.ragged + field.shape, field.dtype, part)
                for field, part in zip(fields, parts[-len(fields) :], strict=True)
            }
            position = tuple(sample.pop(POSITION).tolist()) if POSITION in sample else None
            self.delivered(span.put)[index] = exact(position, sample)


def exact(position, fields):
    return position, {name: (array.dtype, array.shape, array.tobytes()) for name, array in fields.items()}


def expected(samples, receipt):
    assert receipt.offered == len(samples)
    return {index: exact(*samples[index]) for index in receipt.indices().tolist()}
