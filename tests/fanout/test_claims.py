"""Several runs on one ring, from a seed: a real rank and real feeders, whose network the test plays.

The truth is the rank's receipts and the formula of its values. The ledger's part is played by sets of rows.
"""

from collections import Counter, defaultdict
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from headrace.core.columns import Columns, parse_schema
from headrace.core.messages import FeederAssignment
from headrace.core.samples import Permutation
from headrace.core.settings.config import MB, Config
from headrace.core.settings.run import Run
from headrace.core.stored.records import (
    Doubted,
    Dropped,
    Held,
    Missed,
    Offered,
    Phase,
    Tapped,
    Unrecorded,
    unpack_rows,
)
from headrace.feeder.feeder import Feeder, RingMemory
from headrace.feeder.outlets import Outlets, share_out, steer_ring
from headrace.launch.rundir import create_run
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank
from headrace.ring.claims import RingClaims
from headrace.ring.declaration import declare
from headrace.ring.layout import Geometry
from headrace.ring.reader import RingReader

SAMPLES, WORDS, KINDS = 24, 64, ("plain", "pairs")
STEP_BYTES = len(KINDS) * SAMPLES * WORDS * 8


def values(step, kind):
    return np.arange(SAMPLES * WORDS).reshape(SAMPLES, WORDS) + (2 * step + KINDS.index(kind)) * 10**6


class PlayedRun:
    def __init__(self, number, keep_rate, from_step):
        self.number, self.keep_rate, self.from_step = number, keep_rate, from_step
        self.sends = self.files = True
        self.phase, self.rows, self.counts, self.delivered = Phase.RUNNING, [], Counter(), defaultdict(set)
        self.dead_feeders, self.blocks, self.random = set(), 0, Random(number)

    def hear(self, durable):
        news = FeederAssignment(1, [], 0.25, self.phase, self.keep_rate, None, [], 4, [], durable)
        self.feeder._hear(news)

    def work(self, blocks=np.inf):
        feeder = self.feeder
        feeder._read()
        while self.sends and feeder._backlog.load and (blocks := blocks - 1) >= 0:
            if block := feeder._backlog.cut(self.random.random(), 4):
                self.receive(block)
                self.blocks += 1
                block.put.answered(block, 99, taken=True)
        if self.files:
            feeder._event_buffer.resend(0)
            for batch in feeder._report().event_batches:
                self.rows += unpack_rows(batch.rows)
                self.counts.update(batch.counts)
                self.hear({feeder.id: batch.number})
            self.hear({})

    def receive(self, block):
        put, span, schema = block.span.put, block.span, block.put.schema
        indices = Permutation(0, put).indices(span.lo, span.hi)
        parts = Columns(schema, len(span), np.concatenate(block.parts)).cut(0, len(span))
        for field, part in zip(parse_schema(schema), parts, strict=True):
            if later := {"x": [0], "target/x": [1]}.get(field.name):
                assert part.tobytes() == values(put.step + later[0], put.kind)[indices].tobytes()
        assert self.delivered[put].isdisjoint(range(span.lo, span.hi)), "it was sent twice"
        self.delivered[put].update(range(span.lo, span.hi))

    def check(self, receipts):
        """Returns each step's fates, of which every sample has exactly one."""
        offered = {(row.put.step, row.put.kind): row.put for row in self.rows if isinstance(row, Offered)}
        missed_from = min((row.from_step for row in self.rows if isinstance(row, Missed)), default=np.inf)
        counted = [range(r.first_step, r.last_step + 1) for r in self.rows if isinstance(r, Unrecorded)]
        reasons, lost, fates = defaultdict(dict), defaultdict(set), defaultdict(Counter)
        for row in self.rows:
            for priority in (
                range(row.span.lo, row.span.hi) if isinstance(row, Dropped | Held | Doubted) else ()
            ):
                if isinstance(row, Dropped):
                    assert reasons[row.span.put].setdefault(priority, row.reason) == row.reason
                elif row.process in self.dead_feeders:
                    lost[row.span.put].add(priority)
        for receipt in receipts:
            put = offered.get((receipt.step, receipt.kind))
            if receipt.step < self.from_step:
                assert put is None
            elif put is None:
                assert receipt.step >= missed_from or any(receipt.step in steps for steps in counted)
            else:
                sent, dropped = self.delivered[put], reasons[put]
                assert sent.isdisjoint(dropped) and sent <= set(range(receipt.kept))
                assert sent | dropped.keys() | lost[put] == set(range(SAMPLES))
                fates[put.step].update([*map(str, dropped.values()), *["sent"] * len(sent)])
        assert {row.from_step for row in self.rows if isinstance(row, Tapped)} == {self.from_step} - {0}
        assert self.counts["offered"] <= SAMPLES * len(receipts)
        return fates


class Node:
    def __init__(self, seed, steps_of_room=8, slots=128):
        self.now, self.random, geometry = 0.0, Random(seed), Geometry(slots, 4096)
        self.buffer = bytearray(geometry.data_at + steps_of_room * STEP_BYTES)
        self.rank = Rank(Config(), 0, self.buffer, geometry, Stopwatch(lambda: self.now), Random(seed))
        self.rank.declare("pairs", declare(target_after=1, match="@row"))
        self.host = SimpleNamespace(
            random=self.random, now=lambda: self.now, after=lambda *_: None, sockets=lambda: 0
        )
        self.runs, self.receipts, self.step, self.claims = [], [], 0, None
        self.copies_bytes = 0

    def attach(self, keep_rate=1.0):
        self.runs.append(run := PlayedRun(len(self.runs), keep_rate, self.step))
        self._give_feeder(run)
        run.hear({})
        return run

    def restart_feeder(self):
        self.claims = None
        for run in self.runs:
            run.dead_feeders.add(run.feeder.id)
            self._give_feeder(run)

    def _give_feeder(self, run):
        run.feeder = Feeder(self.host, Config(), "node", lambda: None)
        if run.number:
            self.claims = self.claims or RingClaims(self.runs[0].source.reader)
        run.source = run.feeder.attach(
            self.claims.join(run.number) if run.number else RingReader(self.buffer)
        )

    def advance(self, steps=1, blocks=np.inf):
        for _ in range(steps):
            self.receipts += [
                self.rank.put(self.step, kind, {"x": values(self.step, kind)}) for kind in KINDS
            ]
            self.step += 1
            for _ in range(2):
                self.now += 0.5
                for run in self.random.sample(self.runs, len(self.runs)):
                    run.work(blocks)
                if self.claims:
                    sources = {run.feeder: run.source for run in self.runs}
                    share_out(self.claims, sources, self.now, False, self.copies_bytes)

    def finish(self):
        self.rank.close("finished")
        for run in self.runs * 3:
            run.sends = run.files = True
            run.work()
        self.rank.writer.reclaim()
        assert self.rank.writer.extents.in_use == 0 and not self.rank.writer._live
        return [run.check(self.receipts) for run in self.runs]


def total(fates):
    return sum(fates.values(), Counter())


def test_the_rank_copies_at_the_highest_rate_and_each_run_takes_its_own_prefix():
    node = Node(0)
    for keep_rate in 0.25, 0.5, 0.125:
        node.attach(keep_rate)
    node.advance(20)
    assert {receipt.kept for receipt in node.receipts} == {SAMPLES // 2}
    for fates, kept in zip(node.finish(), (6, 12, 3), strict=True):
        assert all(fates[step] == {"sent": 2 * kept, "keep_rate": 2 * (SAMPLES - kept)} for step in range(19))


@pytest.mark.parametrize("thinning", [0, 1])
def test_a_run_whose_feeder_thins_costs_the_other_nothing(thinning):
    node = Node(0)
    runs = [node.attach(), node.attach()]
    runs[thinning].feeder._backlog.wanted_chance = lambda _: 0.25
    node.advance(10)
    for run, fates in zip(runs, node.finish(), strict=True):
        due = {"sent": 12, "thinned": 36} if run is runs[thinning] else {"sent": 2 * SAMPLES}
        assert all(fates[step] == due for step in range(9))


@pytest.mark.parametrize("laggard", [0, 1, 2])
@pytest.mark.parametrize("fault", ["sends", "files", "both", "both, and no news for an heir"])
def test_a_run_that_lags_costs_the_others_nothing_and_its_own_records_say_so(laggard, fault):
    node = Node(1)
    runs = [node.attach() for _ in range(3)]
    node.advance(5)
    runs[laggard].sends, runs[laggard].files = fault == "files", fault == "sends"
    node.advance(60)
    if "heir" in fault:
        node.restart_feeder()
    node.advance(60)
    runs[laggard].sends = runs[laggard].files = True
    node.advance(10)
    assert not any(receipt.dropped for receipt in node.receipts)
    for run, fates in zip(runs, node.finish(), strict=True):
        assert fates[node.step - 3] == {"sent": 2 * SAMPLES}
        if run is not runs[laggard] or fault == "files":
            assert total(fates) == {"sent": (2 * node.step - 1) * SAMPLES, "no_target": SAMPLES}
        elif "heir" not in fault:
            assert total(fates)["lagged"] > 100 * SAMPLES and len(fates) == node.step
        assert any(isinstance(row, Missed) for row in run.rows) == (run is runs[laggard] and "heir" in fault)
        assert all(step in fates for step in range(65, node.step))  # the heir records all that it is left


@pytest.mark.parametrize("is_killed", [False, True])
def test_after_an_outage_of_the_feeder_the_first_run_to_catch_up_does_not_cut_the_other_short(is_killed):
    node = Node(7)
    runs = [node.attach(), node.attach()]
    node.advance(3)
    node.runs, claims, node.claims = [], node.claims, None
    node.advance(12)
    assert node.receipts[-1].dropped == {"ring_full": SAMPLES}
    node.runs, node.claims = runs, claims
    if is_killed:
        node.restart_feeder()
    for run in runs * 2:
        run.work()
        share_out(node.claims, {run.feeder: run.source for run in runs}, node.now, False)
        node.now += 0.1
    node.advance(3)
    one, other = node.finish()
    assert one == other and not total(one)["lagged"]


@pytest.mark.parametrize("seed", range(3))
def test_runs_that_a_slow_feeder_holds_up_alike_do_not_lag_but_one_that_stops_sending_does(seed):
    node = Node(seed, steps_of_room=24, slots=512)
    runs = [node.attach(), node.attach()]
    node.advance(100, blocks=1)
    assert any("ring_full" in receipt.dropped for receipt in node.receipts)
    assert [run.counts["dropped/lagged"] for run in runs] == [0, 0]
    runs[1].sends, sent = False, runs[0].blocks
    node.advance(100, blocks=1)
    assert runs[0].blocks == sent + 200  # it had one at every turn
    assert [total(fates)["lagged"] > 0 for fates in node.finish()] == [False, True]


@pytest.mark.parametrize("seed", range(10))
def test_a_run_that_stalls_just_after_another_gave_way_does_not_keep_the_ring(seed):
    node = Node(seed, steps_of_room=24, slots=512)
    recovered, stalled = node.attach(), node.attach()
    recovered.sends = False
    node.advance(30, blocks=1)
    recovered.sends, stalled.sends = True, False
    node.advance(40)
    fates = node.finish()[0]
    assert all(fates[step] == {"sent": 2 * SAMPLES} for step in range(33, 69))


def test_an_heir_never_sends_a_put_that_its_run_passed_over():
    node = Node(6, slots=512)
    unfiled, full = node.attach(), node.attach()
    node.advance(3)
    unfiled.files = full.files = False  # so the slots stay, while their data is used again
    full.feeder._event_buffer._waiting_bytes = 1 << 30
    node.advance(20)
    node.restart_feeder()
    unfiled.files = full.files = True
    node.advance(3)
    fates = node.finish()[1]
    assert 10 not in fates and fates[node.step - 2] == {"sent": 2 * SAMPLES}
    assert not any(receipt.dropped for receipt in node.receipts)


def test_a_run_that_is_attached_to_a_full_ring_gets_room_from_the_run_that_filled_it():
    node = Node(2)
    node.attach().sends = False
    node.advance(20)
    assert node.receipts[-1].dropped == {"ring_full": SAMPLES}
    node.attach()
    node.advance(20)
    fates = node.finish()[1]
    assert min(fates) == 20 and all(fates[step] == {"sent": 2 * SAMPLES} for step in range(23, 39))


def test_a_run_that_is_attached_in_the_middle_of_a_step_begins_with_the_next():
    node = Node(3)
    node.attach()
    node.advance(3)
    node.receipts.append(node.rank.put(3, "plain", {"x": values(3, "plain")}))
    node.step += 1
    node.attach()
    node.receipts.append(node.rank.put(3, "pairs", {"x": values(3, "pairs")}))
    node.advance(3)
    assert sorted(node.finish()[1]) == [4, 5, 6]


@pytest.mark.parametrize("tapped", [0, 1])
def test_a_feeder_that_dies_as_it_takes_a_ring_costs_no_attached_run_its_first_steps(tmp_path, tapped):
    node = Node(0)
    node.runs = [PlayedRun(number, 1.0, 0) for number in range(3)]
    for run in node.runs:
        run.feeder = Feeder(node.host, Config(), "node", lambda: None)
    create_run(tmp_path, {})
    every = Outlets(node.host, Run.open(tmp_path), "node", "127.0.0.1", node.runs[0].feeder)
    for run in node.runs[1:]:
        every._outlets[run.number] = Mock(feeder=run.feeder, **{"run.config.run.id": run.number})
    taps = iter([every._tap] * tapped)
    every._tap = lambda *args: next(taps)(*args)
    with pytest.raises(StopIteration):  # which is its death
        every.attach(RingReader(node.buffer), lambda: None)
    node.receipts += [node.rank.put(0, kind, {"x": values(0, kind)}) for kind in KINDS]
    node.step = 1
    node.restart_feeder()
    for run in node.runs:
        run.hear({})
    node.advance(3)
    assert [fates[0] for fates in node.finish()] == [{"sent": 2 * SAMPLES}] * 3


def test_only_the_first_run_stops_the_stream_and_one_that_leaves_frees_the_ring():
    node = Node(4)
    first, other = node.attach(0.5), node.attach()
    node.advance(3)
    other.phase = Phase.DRAINING
    node.advance(3)
    assert node.receipts[-1].dropped == {"keep_rate": SAMPLES // 2}
    assert other.check(node.receipts)[5] == {"run_ended": 2 * SAMPLES}
    other.files = False
    node.advance(3)
    other.feeder.abandon()
    node.claims.leave(node.runs.pop().source.reader)
    first.phase = Phase.DRAINING
    node.advance(2)
    assert node.receipts[-1].dropped == {"run_ended": SAMPLES}
    node.finish()


def test_a_ring_with_no_run_attached_has_no_marks_for_any():
    node, geometry = Node(5), Geometry(128, 4096)
    node.attach(0.5)
    node.advance(10)
    node.finish()
    assert not any(node.buffer[geometry.attached_at : geometry.data_at])


@pytest.mark.parametrize("late", [0, 1])
@pytest.mark.parametrize("steps", [16, 24])
def test_a_run_that_shares_a_ring_rides_out_a_delay_that_it_would_ride_out_alone(late, steps):
    node = Node(0, steps_of_room=24, slots=1024)
    node.copies_bytes = 24 * STEP_BYTES
    [node.attach(), node.attach()][late].sends = False
    node.advance(steps)
    for fates in node.finish():
        assert total(fates) == {"sent": (2 * steps - 1) * SAMPLES, "no_target": SAMPLES}


@pytest.mark.parametrize("ending", ["sent", "run_ended", "lost"])
def test_a_run_keeps_only_so_many_copies_and_each_of_those_has_a_fate(ending, caplog):
    node = Node(0)
    node.copies_bytes = 8 * STEP_BYTES
    _, late = node.attach(), node.attach()
    late.sends = False
    node.advance(60)  # which uses the data and the slots again
    assert 6 * STEP_BYTES < sum(copy.nbytes for copy in late.feeder._backlog._copies) <= node.copies_bytes
    assert "loses samples as `lagged`" in caplog.text and not any(each.dropped for each in node.receipts)
    if ending == "lost":
        node.restart_feeder()
    elif ending == "run_ended":
        late.phase = Phase.CLOSING
        late.hear({})
        late.work()
        assert late.counts["holding"] == 0 and late.check(node.receipts)[0] == {ending: 2 * SAMPLES}
        return
    fates = node.finish()[1]
    assert fates[0] == ({ending: 2 * SAMPLES} if ending == "sent" else {})
    assert fates[30] == {"lagged": 2 * SAMPLES}


@pytest.mark.parametrize("steps_of_copies", [0, 5])
@pytest.mark.parametrize("seed", range(40))
def test_every_run_has_one_true_fate_for_every_sample_whatever_happens(seed, steps_of_copies, monkeypatch):
    random = Random(seed)
    monkeypatch.setattr("headrace.core.stored.event_buffer.MAX_BYTES", random.choice([2000, 8 * MB]))
    node = Node(seed, random.choice([2, 4, 8, 100]), random.choice([24, 64, 256]))
    node.copies_bytes = steps_of_copies * STEP_BYTES
    node.attach()
    for _ in range(60):
        node.advance(random.randint(1, 4))
        run, chance = random.choice(node.runs), random.random()
        if chance < 0.1 and len(node.runs) < 4 and not node.rank.writer.tallied[1] and node.runs[0].files:
            node.attach(random.random())
        elif chance < 0.2:
            node.restart_feeder()
        elif chance < 0.5:
            run.keep_rate = random.choice([1.0, random.random()])
        else:
            run.sends, run.files = random.random() < 0.6, random.random() < 0.6
    assert all(total(fates)["sent"] for fates in node.finish()[:1])


@pytest.mark.parametrize(("room_mb", "lags"), [(200, False), (20, True)])
def test_a_run_may_be_behind_by_half_of_the_room_that_the_rank_really_has(room_mb, lags, monkeypatch):
    monkeypatch.setitem(globals(), "WORDS", 8192)
    node = Node(0, steps_of_room=256 * MB // STEP_BYTES, slots=4096)
    node.rank.writer.limit(room_mb * MB)
    node.rank.writer.grow(room_mb * MB)
    runs = [node.attach(), node.attach()]
    runs[1].sends = False
    node.advance(20)  # 60 MB
    assert not any(receipt.dropped for receipt in node.receipts)
    assert [total(fates)["lagged"] > 0 for fates in node.finish()] == [False, lags]


def test_an_attempt_that_began_among_the_entries_which_a_run_missed_has_an_open_range_too():
    node = Node(1)
    _, laggard = node.attach(), node.attach()
    node.advance(5)
    laggard.sends = laggard.files = False
    for steps in 60, 60, 3:
        node.advance(steps)
        node.step = 0
    node.restart_feeder()
    laggard.files = True
    laggard.hear({})
    node.advance(3)
    second = node.receipts[2 * 65].incarnation
    steps = {
        row.put.step for row in laggard.rows if isinstance(row, Offered) and row.put.incarnation == second
    }
    assert steps and 0 not in steps
    assert Missed(0, second, 0) in laggard.rows


def advance_steered(node, steps):
    for _ in range(steps):
        node.advance()
        steer_ring(node.claims, {run.feeder: run.source for run in node.runs})


def test_a_run_whose_keepers_are_away_keeps_its_own_rate():
    node = Node(0, slots=1024)
    light, _ = node.attach(1.0), node.attach(0.125)
    advance_steered(node, 3)
    light.files = False
    advance_steered(node, 20)
    assert not light.feeder.is_heard
    assert "keep_rate" not in total(node.finish()[0])


def test_a_run_that_takes_nothing_asks_for_nothing_until_it_is_back():
    node = Node(0)
    node.attach(0.125)
    stalled = node.attach(1.0)
    stalled.sends = False
    advance_steered(node, 30)
    assert {receipt.kept for receipt in node.receipts[-10:]} == {SAMPLES // 8}
    stalled.sends = True
    advance_steered(node, 5)
    assert node.receipts[-1].kept == SAMPLES
    fates = node.finish()[1]
    assert fates[25]["keep_rate"] == 2 * (SAMPLES - SAMPLES // 8)  # as the receipts say


def test_puts_that_wait_for_a_stager_take_no_more_memory_than_the_rings_leave(monkeypatch):
    monkeypatch.setattr("headrace.feeder.backlog.PUT_OBJECTS_BYTES", MB)
    node = Node(0, steps_of_room=64, slots=1024)
    run = node.attach()
    run.feeder.ring_memory = RingMemory(total_bytes=0)  # which leaves the least, 8 MB
    run.sends = False
    node.advance(20)
    assert not any(receipt.dropped for receipt in node.receipts)
    fates = total(node.finish()[0])
    assert fates["sent"] == 8 * SAMPLES and fates["ring_full"] == 31 * SAMPLES


@pytest.mark.parametrize(("puts", "dropped"), [(15, 0), (20, 12)])
def test_a_long_steps_puts_get_twice_that_room_until_the_next_step_is_due(monkeypatch, puts, dropped):
    """Unless they overflow even that."""
    monkeypatch.setattr("headrace.feeder.backlog.MIXED_PUTS", 2)
    monkeypatch.setattr("headrace.feeder.backlog.PUT_OBJECTS_BYTES", MB)
    node = Node(0, steps_of_room=64, slots=1024)
    run = node.attach()
    run.feeder.ring_memory = RingMemory(total_bytes=0)
    run.work()
    for _ in range(puts):
        node.rank.put(0, "plain", {"x": values(0, "plain")})
    node.now += 3  # before the feeder comes to them
    run.work()
    assert sum(len(row.span) for row in run.rows if isinstance(row, Dropped)) == dropped * SAMPLES
    assert len(run.delivered) == puts - dropped
