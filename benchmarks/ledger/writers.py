"""The rows and receipts that the target's feeders and stagers write, without the samples.

Each block's way (its feeder, the stager that takes it in, the one that keeps it) is a hash of the block, so
every process works out for itself what its own writers would see. Feeders report through the real relay
tree. Stagers have no rounds to take part in here, so they hand their event batches and partial sums to a
`Clerk`.
"""

import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial

import numpy as np

from headrace.core.host import Link, Receiver, new_id
from headrace.core.messages import EventBatches, FeederAssignment, FeederReport, Message
from headrace.core.samples import PutId, Span
from headrace.core.settings.run import Run
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.records import Contribution, EventBatch, Held, Offered, PartialSum, pack_spans
from headrace.feeder.backlog import reach
from headrace.feeder.held_put import block_samples
from headrace.feeder.sender import TURN_BYTES
from headrace.feeder.uplink import FANOUT, FeederUplink
from headrace.transport.host import RealHost

RANKS_A_NODE, NODE_BYTES, SAMPLE_BYTES = 8, 1_460_000_000, 64 << 10
PUT_SAMPLES = -(-NODE_BYTES // RANKS_A_NODE // SAMPLE_BYTES) + 23  # rounded up to 4.6 M a second in all
STEP_S, ROUNDS_A_STEP = 20.0, 80
GROUP_SIZE, FEEDER_LINKS = 16, 4
RECEIPTS = 3  # in a tally, beside hops 0 to 2


def scramble(*parts: np.ndarray | int) -> np.ndarray:
    mixed = np.zeros(1, np.uint64)
    for part in parts:
        mixed = (mixed + np.asarray(part).astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
        mixed ^= mixed >> np.uint64(29)
    return (mixed >> np.uint64(2)).astype(np.int64)


def weigh(rank: np.ndarray | int, lo: np.ndarray | int, hi: np.ndarray | int) -> np.ndarray | int:
    """Sums, over spans, to a figure that tells one set of samples from another however it is cut."""
    return (hi - lo) * (rank + 1) + hi * hi - lo * lo


@dataclass(frozen=True)
class Traffic:
    feeders: int
    stagers: int
    rounds: int
    round_s: float

    @property
    def ranks(self) -> int:
        return self.feeders * RANKS_A_NODE

    @property
    def block(self) -> int:
        return block_samples(PUT_SAMPLES, PUT_SAMPLES * SAMPLE_BYTES, reach(self.stagers, self.feeders))

    def stager_ids(self) -> list[int]:
        return (scramble(np.arange(self.stagers), 1) + 1).tolist()

    def puts(self, step: int) -> list[PutId]:
        incarnations = scramble(np.arange(self.ranks), 2).tolist()
        return [PutId(rank, life, step, "default", PUT_SAMPLES) for rank, life in enumerate(incarnations)]

    def blocks(self, number: int) -> np.ndarray:
        """Of one round, as columns: rank, first priority, end, intake, keeper. All puts drain together."""
        turn, count = number % ROUNDS_A_STEP, -(-PUT_SAMPLES // self.block)
        nth = np.arange(turn * count // ROUNDS_A_STEP, (turn + 1) * count // ROUNDS_A_STEP)
        rank, nth = np.tile(np.arange(self.ranks), len(nth)), np.repeat(nth, self.ranks)
        luck, feeder = scramble(rank, nth, number), rank // RANKS_A_NODE
        link_rounds = max(1, FEEDER_LINKS * TURN_BYTES * ROUNDS_A_STEP // NODE_BYTES)
        intake = scramble(feeder, luck % FEEDER_LINKS, number // link_rounds) % self.stagers
        keeper = (intake // GROUP_SIZE * GROUP_SIZE + luck // FEEDER_LINKS % GROUP_SIZE) % self.stagers
        lo = nth * self.block
        return np.stack([rank, lo, np.minimum(lo + self.block, PUT_SAMPLES), intake, keeper])


def as_batch(partial_sum: PartialSum, number: int) -> EventBatch:
    """A partial sum in a wrapping that the wire knows. Event batch numbers are positive; a round's is not."""
    return EventBatch(
        partial_sum.stager, -number, partial_sum.receipt, {"fresh": partial_sum.fresh}, [], [], False
    )


def as_partial(batch: EventBatch, partial_sum: int) -> PartialSum:
    fresh = batch.counts["fresh"]
    offer = Contribution(batch.writer ^ 1, 1 - batch.number, 2 * fresh, 0.5)
    return PartialSum(partial_sum, batch.writer, 1 << 60, [offer], fresh, fresh * SAMPLE_BYTES, batch.rows)


class Writers(Receiver):
    """One process's share of the feeders and stagers."""

    def __init__(self, run: Run, traffic: Traffic, share: int, shares: int, clerk: str) -> None:
        self.host = host = RealHost(run)
        self.cpu_s: Counter[str] = Counter()
        self.late_s = 0.0
        self._traffic, self._share, self._shares = traffic, share, shares
        self._ids, self._puts = traffic.stager_ids(), traffic.puts(0)
        self._feeders = {f: EventBuffer(new_id(host.random)) for f in range(share, traffic.feeders, shares)}
        self._stagers = {id: EventBuffer(id) for id in self._ids[share::shares]}
        self._clerk = host.dial(clerk, self)
        for event_buffer in self._feeders.values():
            report, hear = partial(self._report, event_buffer), partial(self._hear, event_buffer)
            uplink = FeederUplink(host, run.config.run.keepers, event_buffer, report, hear)
            uplink.address = host.listen("127.0.0.1:0", uplink, limit=FANOUT + 8)

    @property
    def settled(self) -> bool:
        return all(
            event_buffer.settled for event_buffer in (*self._feeders.values(), *self._stagers.values())
        )

    def on_message(self, link: Link, message: Message, payload: np.ndarray) -> None:
        with self._timing("stager"):
            self._stagers[message.writer].confirm(message.durable, self.host.now())

    def play(self, number: int, due: float) -> None:
        """A round's worth of blocks passes through, and is used."""
        traffic = self._traffic
        self.late_s = max(self.late_s, self.host.now() - due)
        with self._timing("plan"):
            blocks, step = traffic.blocks(number), number // ROUNDS_A_STEP
            sent, shuffled, kept = (
                blocks[:, by % self._shares == self._share].T.tolist()
                for by in (blocks[0] // RANKS_A_NODE, blocks[3], blocks[4])
            )
            self._puts = self._puts if self._puts[0].step == step else traffic.puts(step)
        puts, ids = self._puts, self._ids
        with self._timing("feeder"):
            if number % ROUNDS_A_STEP == 0:
                self._offer()
            for rank, lo, hi, intake, _ in sent:
                event_buffer = self._feeders[rank // RANKS_A_NODE]
                event_buffer.write(Held(Span(puts[rank], lo, hi), 1, ids[intake]))
                event_buffer.counts["staged"] += hi - lo
                event_buffer.counts["holding"] -= hi - lo
        with self._timing("stager"):
            for rank, lo, hi, intake, keeper in shuffled:
                if keeper != intake:
                    self._stagers[ids[intake]].write(Held(Span(puts[rank], lo, hi), 2, ids[keeper]))
            fresh: dict[int, list[Span]] = {stager: [] for stager in self._stagers}
            for rank, lo, hi, intake, keeper in kept:
                event_buffer, span = self._stagers[ids[keeper]], Span(puts[rank], lo, hi)
                event_buffer.write(Held(span, 1 if keeper == intake else 2, event_buffer.writer))
                event_buffer.counts["holding"] += hi - lo
                fresh[event_buffer.writer].append(span)
            for stager, spans in fresh.items():
                partial_sum = PartialSum(0, stager, 0, [], sum(map(len, spans)), 0, pack_spans(spans))
                self._clerk.send(EventBatches(stager, 0, [as_batch(partial_sum, number)]))
            self.send_event_batches()

    def send_event_batches(self) -> None:
        for event_buffer in self._stagers.values():
            if event_batches := event_buffer.batches_to_send(self.host.now()):
                self._clerk.send(EventBatches(event_buffer.writer, event_buffer.durable, event_batches))

    def _offer(self) -> None:
        for feeder, event_buffer in self._feeders.items():
            for put in self._puts[feeder * RANKS_A_NODE :][:RANKS_A_NODE]:
                event_buffer.write(
                    Offered(put, put.count * SAMPLE_BYTES, 1.0, 100 * self.host.random.random())
                )
                event_buffer.write(Held(Span(put, 0, put.count), 0, event_buffer.writer))
                event_buffer.counts.update(offered=put.count, holding=put.count)

    def _report(self, event_buffer: EventBuffer) -> FeederReport:
        with self._timing("feeder"):
            event_batches = event_buffer.batches_to_send(self.host.now())
        demand = NODE_BYTES / STEP_S
        return FeederReport(
            event_buffer.writer, "node", event_buffer.durable, event_batches, demand, STEP_S, 8, False, 100.0
        )

    def _hear(self, event_buffer: EventBuffer, news: FeederAssignment) -> None:
        event_buffer.confirm(news.durable.get(event_buffer.writer, 0), self.host.now())

    @contextmanager
    def _timing(self, what: str) -> Iterator[None]:
        began = time.thread_time()
        yield
        self.cpu_s[what] += time.thread_time() - began
