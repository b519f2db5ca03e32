"""The rank and its reader over a plain bytearray, with a clock that ticks each time that it is read."""

import mmap
import tracemalloc
from itertools import count
from random import Random

import numpy as np
import pytest

from headrace.core.messages.relay import cycle_s
from headrace.core.settings.config import Config
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.records import Dropped, Held, Offered, RankClosed, Reason, Unrecorded, unpack_rows
from headrace.feeder.backlog import Backlog
from headrace.feeder.demand import Demand
from headrace.feeder.held_put import block_samples
from headrace.feeder.source import RingSource
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank
from headrace.ring import layout as ring
from headrace.ring.reader import RingReader

MB = 1 << 20


def make_rank(data_bytes, slots=256, tick_s=0.0):
    geometry = ring.Geometry(slots, 512)
    buffer = bytearray(geometry.data_at + data_bytes)
    ticks = count()
    return Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: next(ticks) * tick_s), Random(0)), buffer


class Drain:
    """A feeder whose stagers and keeper answer at once."""

    def __init__(self, buffer):
        self.event_buffer, self.backlog = EventBuffer(9), Backlog()
        self.source = RingSource(RingReader(buffer), self.event_buffer, self.backlog, Config())

    def blocks(self):
        """All that there is to send, for the caller to answer."""
        while self.source.read():
            pass
        blocks = []
        while self.backlog.load:
            blocks += filter(None, [self.backlog.cut(0.5, 4)])
        return blocks

    def __call__(self):
        for outgoing in self.blocks():
            outgoing.put.answered(outgoing, 5, taken=True)
        rows = [row for batch in self.event_buffer.batches_to_send(0) for row in unpack_rows(batch.rows)]
        self.event_buffer.confirm(self.event_buffer.open_batch, 0)
        self.source.confirm()
        return rows


def drained(world):
    """A rank of either library, and a `Drain` of its ring."""
    out, path = world.producer_and_ring()
    with path.open("r+b") as file:
        return out, Drain(mmap.mmap(file.fileno(), 0))


def test_the_deadline_cuts_the_worst_priorities_and_kinds_share_it():
    rank, buffer = make_rank(128 * MB, tick_s=0.03)
    drain = Drain(buffer)
    tiles = np.zeros((1024, 65536), "u1")
    for step in range(3):
        first, second = (rank.put(step, kind, {"x": tiles}) for kind in "ab")
        assert rank.budget.spent_s <= 0.5
        cut = [row for row in drain() if isinstance(row, Dropped)]
        assert [(row.span.lo, row.span.hi, row.reason) for row in cut] == [
            (receipt.kept, 1024, Reason.DEADLINE) for receipt in (first, second)
        ]
    assert 0 < first.kept <= 2 * second.kept <= 4 * first.kept
    assert np.ptp(np.bincount(first.indices() // 256)) <= 8  # from all over the rank's space


def test_a_sample_that_cannot_be_copied_in_time_is_given_up():
    rank, _ = make_rank(64 * MB, tick_s=0.05)
    assert rank.put(0, "a", {"x": np.zeros((1, 60 * MB), "u1")}).dropped == {"deadline": 1}
    assert rank.budget.spent_s <= 0.5 and rank.writer.extents.in_use == 0


@pytest.mark.parametrize("rank_dies", [False, True])
def test_a_full_table_still_counts_every_sample(rank_dies):
    rank, buffer = make_rank(MB, slots=16)
    receipts = [rank.put(step, "a", {"x": np.ones(10)}) for step in range(40)]
    assert receipts[-1].dropped == {"ring_full": 10}
    drain = Drain(buffer)
    drain.source.hung_up = rank_dies
    rows = drain()
    if not rank_dies:
        assert rank.put(40, "a", {"x": np.ones(10)}).kept == 10
        rows += drain()
    offered = [row.put.step for row in rows if isinstance(row, Offered) and row.put.step < 40]
    assert offered == list(range(len(offered)))
    assert [row for row in rows if isinstance(row, Unrecorded)] == [
        Unrecorded(0, rank.incarnation, len(offered), 39, 10 * (40 - len(offered)), serial=len(offered) + 2)
    ]


def test_signing_off_records_what_a_running_rank_found_no_slot_for():
    rank, buffer = make_rank(MB, slots=16)
    lost = [step for step in range(40) if rank.put(step, "a", {"x": np.ones(10)}).dropped]
    drain = Drain(buffer)
    drain.source.sign_off()
    rows = drain()
    offered = sum(isinstance(row, Offered) for row in rows)
    assert offered in lost
    assert Unrecorded(0, rank.incarnation, offered, 39, 10 * (40 - offered), offered + 2) in rows


def test_a_feeders_heir_counts_only_what_the_tally_has_gained():
    rank, buffer = make_rank(MB, slots=16)
    offered = 0
    for steps in (range(40), range(40, 50), ()):
        for step in steps:
            rank.put(step, "a", {"x": np.ones(10)})
        event_buffer = EventBuffer(9)
        source = RingSource(RingReader(buffer), event_buffer, Backlog(), Config())
        source.read()
        source.note_tally(last_chance=False)
        offered += sum(batch.counts.get("offered", 0) for batch in event_buffer.batches_to_send(0))
        event_buffer.confirm(event_buffer.open_batch, 0)
        source.confirm()
    assert offered == 500


def test_slots_and_data_are_reused_for_ever():
    rank, buffer = make_rank(MB, slots=16)
    drain = Drain(buffer)
    receipts = []
    for step in range(200):
        receipts.append(rank.put(step % 70, "a", {"x": np.ones((100, 1000))}))
        assert not receipts[-1].dropped and not receipts[-1].staged
        drain()
    assert all(receipt.staged for receipt in receipts)


def test_a_scribbled_ring_never_crashes_the_feeder_or_yields_a_false_record():
    rank, pristine = make_rank(8192, slots=16)
    lists = [np.ones(n, "u1") for n in range(20)]
    receipts = [rank.put(step, "a", {"x": lists}) for step in range(4)]
    rank.close("finished")
    geometry, corrupt = ring.Geometry(16, 512), 0
    targets = [(2, 12), (16, 20), (512, geometry.names_at // 8 + 10)]
    targets.append((geometry.data_at // 8, geometry.data_at // 8 + 160))
    for seed in range(2000):
        random, buffer = Random(seed), bytearray(pristine)
        words = memoryview(buffer).cast("q")
        for _ in range(random.randint(1, 12)):
            value = random.choice([-1, 0, 1, random.randrange(40), random.getrandbits(64) - (1 << 63)])
            words[random.randrange(*random.choices(targets, [1, 1, 20, 4])[0])] = value
        try:
            drain = Drain(buffer)
        except ValueError:
            continue  # not a ring at all
        drain.source.hung_up = True
        rows = drain()
        puts = [row.put for row in rows if isinstance(row, Offered)]
        for put in puts:
            assert (put.incarnation, put.kind, put.count) == (receipts[put.step].incarnation, "a", 20)
            spans = [row.span for row in rows if isinstance(row, Held | Dropped) and row.span.put == put]
            assert {priority for span in spans for priority in range(span.lo, span.hi)} == set(range(20))
        header = memoryview(pristine).cast("q")
        if words[ring.PUBLISHED] == header[ring.PUBLISHED] and not drain.source._predecessor:
            assert len(puts) == 4 or not any(isinstance(row, RankClosed) for row in rows)
        corrupt += any(isinstance(row, Dropped) and row.reason == Reason.CORRUPT for row in rows)
    assert corrupt > 100


@pytest.mark.parametrize(
    ("kept", "sample_bytes", "trainers", "samples"),
    [
        (22000, 65536, 512, 16),
        (256, 1024, 512, 16),
        (64, 65536, 16, 4),
        (3, 10 * MB, 1, 1),
        (400, 4096, 8, 50),
    ],
)
def test_block_size(kept, sample_bytes, trainers, samples):
    assert block_samples(kept, kept * sample_bytes, trainers) == samples


def rate_of(demand: Demand, now: float, keep_rate: float) -> float:
    return sum(rate for _, rate in demand.flows(now, keep_rate))


def test_demand_follows_whole_steps_and_fades():
    demand = Demand()
    for step in range(5):
        demand.note(1, step, 20.0 * step, 1000, ("fields", 1))
        demand.note(1, step, 20.0 * step + 1, 100, ("ions", 10))
    assert rate_of(demand, 81, 0.05) == rate_of(demand, 99, 0.05) == pytest.approx(100)
    assert rate_of(demand, 81, 0.5) == pytest.approx(60)  # the favoured kind is all kept already
    assert rate_of(demand, 480, 0.05) == pytest.approx(10)


def test_a_kind_that_comes_at_every_thirtieth_step_makes_a_steady_demand_and_is_soon_forgotten():
    demand = Demand()
    for step in range(500):
        demand.note(1, step, step, 100, ("fields", 1))
        demand.note(1, step, step, 6000 * (step % 30 == 0 and step < 150), ("dump", 1))
        if 30 <= step <= 150:
            assert rate_of(demand, step, 1) == pytest.approx(300)
            assert cycle_s(demand.flows(step, 1)) == 30
    assert rate_of(demand, 499, 1) == pytest.approx(100, rel=0.01)
    assert cycle_s(demand.flows(499, 1)) == 1


def test_a_strided_array_is_copied_without_a_large_temporary_that_malloc_would_keep():
    rank, _ = make_rank(16 * MB)
    tiles = np.asfortranarray(np.ones((2000, 32, 32), "f4"))
    tracemalloc.start()
    try:
        receipt = rank.put(0, "tiles", {"phi": tiles})
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert receipt.kept == len(tiles) and peak < MB


def test_a_kind_that_comes_only_now_and_then_holds_no_time_in_the_steps_between():
    rank, buffer = make_rank(64 * MB, tick_s=0.028)
    drain, x = Drain(buffer), np.zeros((8, 4 * MB), "u1")  # most of the deadline
    for step in range(6):
        receipt = rank.put(step, "ab"[step % 2], {"x": x})
        assert not receipt.dropped or step == 1  # when nothing is known but the first step
        drain()


def test_kinds_that_come_at_random_are_held_no_more_time_than_any_step_has_needed():
    rank, buffer = make_rank(64 * MB, tick_s=0.028)
    drain, x = Drain(buffer), np.zeros((4, 4 * MB), "u1")  # over a third of the deadline
    for step, kind in enumerate(Random(0).choices("abcdef", k=80)):
        assert not rank.put(step, kind, {"x": x}).dropped
        drain()


def test_each_of_several_feeders_that_die_within_a_chunk_is_named_for_what_it_sent(monkeypatch):
    monkeypatch.setattr("headrace.feeder.backlog.block_samples", lambda *_: 2)
    rank, buffer = make_rank(MB)
    rank.put(0, "a", {"x": np.ones(10)})
    for feeder in (1, 2, 3, 4, 5):
        event_buffer, backlog = EventBuffer(feeder), Backlog()
        RingSource(RingReader(buffer), event_buffer, backlog, Config()).read()
        if feeder in (1, 2, 4):
            assert len(backlog.cut(0.5, 2).span) == 2
    rows = unpack_rows(event_buffer.batches_to_send(0)[0].rows)
    held = [(row.span.lo, row.span.hi, row.process) for row in rows if isinstance(row, Held)]
    assert held == [(0, 2, 1), (2, 4, 2), (4, 6, 4), (6, 10, 5)]


@pytest.mark.parametrize("client", ["c"])
def test_turns_for_slots_come_round_evenly_in_c(make_world):
    """Two kinds of 4,096 puts want twice the ring's slots. In Python they would run out of time first."""
    (out, drain), x, kept = drained(make_world()), np.zeros(1), np.zeros(4096)
    for step in range(15):
        receipts = [out.put(step, kind=kind, x=x) for kind in "ab" for _ in kept]
        kept += [receipt.kept and step > 1 for receipt in receipts[: len(kept)]]
        drain()
    assert 2 <= min(kept) <= max(kept) <= min(kept) + 2
