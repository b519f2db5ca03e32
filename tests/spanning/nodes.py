"""Ranks and their feeders' lending, on the simulator's network, under a leader that only keeps the atlas.

A test decides when each rank puts, and time passes only in `run`. Another client's ring goes in by `attach`.
"""

from collections import Counter, defaultdict
from functools import partial
from itertools import count
from random import Random

import numpy as np

from headrace.core.columns import POSITION, Columns, parse_schema
from headrace.core.messages import FeederAssignment, FeederReport
from headrace.core.samples import Permutation
from headrace.core.settings.config import Config
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.records import Dropped, Offered, Phase, unpack_rows
from headrace.core.transfer.relay import lost_after_s
from headrace.feeder.backlog import Backlog
from headrace.feeder.source import RingSource
from headrace.feeder.spanning import Spanning
from headrace.keeper.flow.atlas import AtlasMaker
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank
from headrace.ring.declaration import declare
from headrace.ring.layout import Geometry
from headrace.ring.reader import RingReader
from tests.meshes.bench import MB, exact
from tests.simulator.network import Network
from tests.simulator.world import Process, World
from tests.spanning import cases
from tests.spanning.cases import KIND

EVERY_S = 0.25


class Node:
    """One life of a feeder."""

    def __init__(self, nodes, name, writer):
        self.process = process = Process(nodes.network, name, name, lambda: None)
        self.event_buffer, self.backlog = EventBuffer(writer), Backlog(process.now)
        self.spanning = Spanning(process, nodes.config, self.event_buffer, self.backlog, self.wake)
        self.spanning.listen = partial(nodes.network.listen, process, f"{name}:0")
        self.sources, self.rings, self.is_sending = [], [], True
        self._nodes, self.name = nodes, name
        process.after(process.random.uniform(0, EVERY_S), self._report)

    def attach(self, ring, reader=None):
        config, now = self._nodes.config, self.process.now
        reader = reader or RingReader(ring)
        self.sources.append(
            RingSource(reader, self.event_buffer, self.backlog, config, now, 1, self.spanning)
        )
        self.rings.append(ring)
        self.wake()

    def wake(self):
        self.process.after(0, self._read)

    def _read(self):
        while any([source.read() for source in self.sources]):
            pass
        while self.backlog.load and self.is_sending:
            if outgoing := self.backlog.cut(0.5, 4):
                self._nodes.receive(outgoing)
                outgoing.put.answered(outgoing, 99, taken=True)

    def _report(self):
        self.process.after(EVERY_S, self._report)
        self._read()
        report = FeederReport(self.event_buffer.writer, self.name, 0, [], 0, 0, 0, False, 0)
        report.lends_at, report.lendings = self.spanning.address, self.spanning.lendings()
        self._nodes.reports[self.name] = report, self.process.now()
        for batch in self.event_buffer.batches_to_send(0):
            self._nodes.rows += unpack_rows(batch.rows)
            self._nodes.sentences += batch.misfits
        self.event_buffer.confirm(self.event_buffer.open_batch, 0)
        for source in self.sources:
            source.confirm()

    def hear(self, news):
        for source in self.sources:
            source.steer(news.keep_rate, news.phase is not Phase.RUNNING)
        self.spanning.hear(news)


class Nodes:
    def __init__(self, nodes, config=None, seed=0):
        self.world, self.config = World(seed, trace=False), config or Config()
        self.network, self._writers = Network(self.world, 1e-4), count(1)
        self.patience_s = lost_after_s(self.config, EVERY_S)
        self.keep_rate, self.phase, self.has_leader = 1.0, Phase.RUNNING, True
        self.reports, self.rows, self.sentences, self.leader = {}, [], [], AtlasMaker()
        self.delivered, self.chances = defaultdict(dict), {}  # by put; the first also by index
        self.feeders = [Node(self, f"sim-{n}", next(self._writers)) for n in range(nodes)]
        self.world.after(EVERY_S, self._lead)

    def _lead(self):
        self.world.after(EVERY_S, self._lead)
        if not self.has_leader:
            return
        now = self.world.now
        self.leader.update(
            [r for r, at in self.reports.values() if at > now - self.patience_s], now, self.patience_s
        )
        news = FeederAssignment(1, [], EVERY_S, self.phase, self.keep_rate, b"", [], 1, [], {})
        news.atlas, news.marks = self.leader.atlas, self.leader.marks
        for feeder in self.feeders:
            feeder.process.after(1e-3, partial(feeder.hear, news))

    def rank(self, number, node, ring_bytes=MB, slots=1024, start=1, now=lambda: 0.0, **declared):
        geometry = Geometry(slots, 4096)
        ring = bytearray(geometry.data_at + ring_bytes)
        rank = Rank(self.config, number, ring, geometry, Stopwatch(now), Random(number + 1000 * start))
        rank.writer.note_start(start)
        rank.declare(KIND, declare(**declared))
        self.feeders[node].attach(ring)
        return rank

    def replace_feeder(self, node):
        """It dies with all that it had not made durable, and another inherits its rings."""
        (dead := self.feeders[node]).process.exit()
        self.feeders[node] = heir = Node(self, dead.name, next(self._writers))
        for ring in dead.rings:
            heir.attach(ring)

    def run(self, for_s):
        for feeder in self.feeders:
            feeder.wake()
        self.world.run(for_s)

    def receive(self, outgoing):
        span, fields = outgoing.span, parse_schema(outgoing.put.schema)
        columns = Columns(outgoing.put.schema, len(span), np.concatenate(outgoing.parts))
        self.chances[span.put] = outgoing.put.chance
        for at, index in enumerate(
            Permutation(self.config.run.seed, span.put).indices(span.lo, span.hi).tolist()
        ):
            assert index not in self.delivered[span.put], "it was sent twice"
            parts = zip(fields, columns.cut(at, at + 1), strict=True)
            sample = {field.name: np.ndarray(field.shape, field.dtype, part) for field, part in parts}
            self.delivered[span.put][index] = exact(tuple(sample.pop(POSITION).tolist()), sample)

    def fates(self):
        """By step, how many samples were sent, or dropped for each reason. Each has just one fate."""
        fates = defaultdict(dict)
        for put, samples in self.delivered.items():
            priority = Permutation(self.config.run.seed, put).priority
            fates[put] = {priority(index): "sent" for index in samples}
        for row in self.rows:
            for at in range(row.span.lo, row.span.hi) if isinstance(row, Dropped) else ():
                assert fates[row.span.put].setdefault(at, str(row.reason)) == row.reason
        by_step = defaultdict(Counter)
        for put in {row.put for row in self.rows if isinstance(row, Offered) and row.put.count}:
            by_step[put.step].update(fates[put].get(at, "waiting") for at in range(put.count))
        return by_step

    def totals(self):
        return dict(sum(self.fates().values(), Counter()))


class Play:
    """A case on such nodes. Whatever arrives is held against NumPy."""

    def __init__(self, case, config=None, seed=0, **of_ranks):
        self.case, self.nodes, self._calls = case, Nodes(case.nodes, config, seed), {}
        self.ranks = [
            self.nodes.rank(n, n % case.nodes, **of_ranks, **case.declared) for n in range(case.ranks)
        ]

    def put(self, step, ranks=None, attempt=0):
        ranks = range(self.case.ranks) if ranks is None else ranks
        return [self.call(n, call) for n in ranks for call in cases.calls(self.case, n, attempt, step)]

    def call(self, rank, call, **more):
        values = {name: np.copy(v) if np.ndim(v) else v for name, v in call.values.items()}
        receipt = self.ranks[rank].put(call.step, KIND, {"origin": call.origin, **values, **more})
        for array in (v for v in values.values() if np.ndim(v)):
            array.fill(0)  # it may be used again at once
        assert receipt.offered == len(call.owned)
        if call.owned:
            self._calls[receipt.incarnation, call.step, receipt.first] = call
        return receipt

    def steps(self, steps, step_s=0.1):
        for step in steps:
            self.put(step)
            self.nodes.run(step_s)

    def finish(self):
        """Returns the totals, once every ring is empty."""
        for rank in self.ranks:
            rank.close("finished")
        self.nodes.run(4 * self.nodes.patience_s)
        for put, samples in self.nodes.delivered.items():
            call = self._calls[put.incarnation, put.step, put.first]
            for index, got in samples.items():
                corner = call.owned[index]
                assert got == exact(
                    corner, cases.sample(self.case, int(call.values["attempt"]), put.step, corner)
                )
        for feeder in (feeder for feeder in self.nodes.feeders if feeder.process.alive):
            assert (
                feeder.spanning.is_drained and not feeder.spanning.lendings() and not feeder.process.sockets()
            )
            assert not any(source.reader.unsettled(source.reader.last_published) for source in feeder.sources)
        return self.nodes.totals()
