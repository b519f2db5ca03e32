"""Puts that come after their step's time is spent."""

import gc
import sys
import threading
from collections import Counter
from itertools import count
from random import Random

import numpy as np
import pytest

from headrace import Ragged
from headrace.core.settings.config import Config
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank
from headrace.ring import layout as ring
from headrace.ring.declaration import declare
from tests.producer.test_ring import MB, Drain
from tests.producer.test_unruly import at_each_call

BOX = np.ones((4, 16), "f4")


def late_rank(slots, keep_rate=1.0):
    geometry = ring.Geometry(slots)
    buffer = bytearray(geometry.data_at + MB)
    rank = Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: 0.0), Random(0))
    memoryview(buffer).cast("d")[ring.KEEP_RATE] = keep_rate
    rank.declare("mesh", declare(tile=(2, 2)))
    rank.declare("pairs", declare(tile=(2, 2), target_after=1))
    for kind in "aaaaaaaa":
        rank.put(0, kind, {"x": BOX})
    rank.budget.spent_s = 1.0
    return rank, buffer


@pytest.mark.parametrize("seed", range(6))
def test_the_short_way_refuses_and_records_what_the_long_way_does(seed):
    def story(short):
        (rank, buffer), random, told = late_rank(128, keep_rate=[1.0, 0.5][seed % 2]), Random(seed), []
        if not short:
            rank._drop_quickly = lambda *_: None
        ragged = [
            Ragged(np.ones(2000), ends) for ends in (np.arange(1200), np.r_[:500, 0, 600], np.r_[0, 2001])
        ]
        values = [BOX, BOX, BOX, BOX[:2], BOX[:0], BOX.astype("f8"), BOX.astype(object), [BOX], 1.0, *ragged]
        extras = [{}, {}, {}, {"t": 0.5}, {"t": 1}, {"t": 2**70}, {"origin": (0, 2)}, {"origin": (0.5, 2)}]
        for _ in range(1500):
            kind = random.choice(["a", "b", "c", "d", "mesh", "pairs", "", None, 7])
            try:
                got = rank.put(0, kind, {"x": random.choice(values), **random.choice(extras)})
                told.append((repr(got), got.first, got.indices("keep_rate").tolist(), got.staged))
            except (TypeError, ValueError) as error:
                told.append(repr(error))
        rank.close("finished")
        return told, Drain(buffer)()

    assert story(short=True) == story(short=False)


@pytest.mark.parametrize("kind", ["a", "mesh"])
def test_it_is_short(kind):
    rank, calls = late_rank(16)[0], count()
    for _ in range(20):
        rank.put(0, kind, {"x": BOX})
    with at_each_call(lambda: next(calls)):
        assert rank.put(0, kind, {"x": BOX}).kept == 0
    assert next(calls) < 70


def test_they_give_no_other_thread_a_turn(world):
    out, box = world.producer(), Ragged(np.ones(4096, "f4"), np.arange(0, 4097, 4))
    for _ in range(8):
        out.put(0, x=box)
    out._rank.budget.spent_s = 1.0
    turns, go = [], threading.Event()
    other = threading.Thread(target=lambda: (go.wait(), turns.append("taken")))
    before = sys.getswitchinterval()
    sys.setswitchinterval(600)  # so it runs only if a put lets go of the interpreter
    try:
        other.start()
        go.set()
        kept = sum(out.put(0, x=box).kept for _ in range(2000))
        taken = list(turns)
    finally:
        sys.setswitchinterval(before)
        other.join()
    assert (kept, taken) == (0, [])


@pytest.mark.parametrize("how", ["arrays", "ragged", "pairs", "kinds"])
def test_they_leave_nothing_that_would_set_off_the_garbage_collector(how):
    rank, ragged = late_rank(8192)[0], Ragged(np.ones(8), np.arange(9))
    rank.put(0, "pairs", {"x": BOX, "origin": (-2, 0)})
    put = {
        "arrays": lambda n: rank.put(0, "b", {"x": BOX}),
        "ragged": lambda n: rank.put(0, "b", {"x": ragged}),
        "pairs": lambda n: rank.put(0, "pairs", {"x": BOX, "origin": (n, 0)}),
        "kinds": lambda n: rank.put(0, f"kind-{n % 250}", {"x": BOX}),
    }[how]
    gc.collect()
    gc.disable()
    try:
        receipts = [put(n) for n in range(2000)]
        made = gc.get_count()[0]
    finally:
        gc.enable()
    assert made < 200 and all(receipt.dropped == {"deadline": receipt.offered} for receipt in receipts)


def test_planning_a_step_asks_the_kernel_for_no_random_numbers(world, monkeypatch):
    """Each such call would give every busy thread a turn."""
    out = world.producer()
    monkeypatch.setattr("random._urandom", lambda _: pytest.fail("the kernel was asked"))
    for step in (5, 6, 7, 0):
        out._rank.budget.spent_s = 1.0
        for _ in range(400):
            out.put(step, x=BOX)


def costed_rank(call_s):
    """Its clock counts the library's calls, so the long way takes longer than the short one."""
    geometry, calls = ring.Geometry(1 << 15), count()
    buffer, now = bytearray(geometry.data_at + 16 * MB), [0.0]

    def tick():
        now[0] = next(calls) * call_s

    return Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: now[0]), Random(0)), tick


def test_a_first_step_holds_time_back_for_puts_that_nobody_expected():
    rank, tick = costed_rank(0.5e-6)
    with at_each_call(tick):
        receipts = [rank.put(0, kind, {"x": BOX}) for kind in "abc" for _ in range(4096)]
    assert sum(receipt.kept > 0 for receipt in receipts) > 1000 and rank.budget.spent_s < 0.5


@pytest.mark.parametrize("how", [{}, {"tile": (2, 2)}, {"tile": (2, 2), "target_after": 1}])
def test_when_time_is_short_the_first_boxes_are_kept_as_often_as_the_last(how):
    (rank, tick), kept = costed_rank(10e-6), np.zeros(300)
    rank.declare("mesh", declare(**how))
    with at_each_call(tick):
        for step in range(16):
            puts = [{"x": BOX, "origin": (2 * n, 0)} if how else {"x": BOX} for n in range(len(kept))]
            kept += [bool(rank.put(step, "mesh", put).kept and step) for put in puts]
    thirds = kept.reshape(3, -1).mean(1) / 15
    assert min(thirds) > 0.1 and max(thirds) < min(0.9, 1.25 * min(thirds))


def test_puts_that_wait_for_the_interpreter_leave_time_for_the_late_ones_to_wait_too():
    """As beside two busy threads: 10 ms in a put that copies, and now and then longer in one that is late."""
    geometry, now = ring.Geometry(), [0.0]
    buffer = bytearray(geometry.data_at + MB)
    rank = Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: now[0]), Random(0))

    def wait():
        now[0] += 0.01
        return rank.spend()

    kept = sum(rank.put(0, "a", {"x": BOX}, afterwards=wait).kept > 0 for _ in range(1000))
    assert kept > 15 and now[0] + 5 * 0.04 < 0.5


def rank_with_slots(slots, seed=0):
    geometry = ring.Geometry(slots)
    buffer = bytearray(geometry.data_at + MB)
    return Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: 0.0), Random(seed)), Drain(buffer)


@pytest.mark.parametrize("seed", range(3))
def test_when_slots_are_short_every_box_has_its_share_alike(seed):
    (rank, drain), kept = rank_with_slots(64, seed), np.zeros(60)
    for step in range(60):
        kept += [bool(rank.put(step, "a", {"x": BOX}).kept and step) for _ in kept]
        drain()
    assert 12 < min(kept) <= max(kept) <= 9 / 7 * min(kept)


@pytest.mark.parametrize("how", [{}, {"tile": (2,)}, {"bunch": 2, "target_after": 1, "match": "x9"}])
def test_slow_arrays_are_read_only_until_the_deadline(how):
    class Slow:
        def __init__(self, values=range(4)):
            self.values = values

        def __array__(self, dtype=None, copy=None):
            now[0] += 0.15
            return np.array(self.values)

    geometry, now = ring.Geometry(64), [0.0]
    rank = Rank(Config(), 0, bytearray(geometry.data_at + MB), geometry, Stopwatch(lambda: now[0]), Random(0))
    rank.declare("k", declare(**how))
    for step in 0, 2:
        receipt = rank.put(step, "k", {f"x{n}": Slow() for n in range(10)})
        assert rank.budget.spent_s < 0.5 and receipt.dropped == {"deadline": 2 if how else 4}
        assert not rank.put(step + 1, "k", {f"x{n}": np.arange(4) for n in range(10)}).dropped
    rank.declare("mesh", declare(tile=(2, 2)))
    rank.budget.spent_s = 1.0
    slow = {"a": BOX, "origin": np.array([2, 0]), "b": Slow(BOX), "c": Slow(BOX)}
    assert rank.put(3, "mesh", slow).dropped == {"deadline": 16}


def test_a_pace_that_varies_does_not_cost_the_last_boxes():
    geometry, now, random, kept = ring.Geometry(1 << 15), [0.0], Random(1), np.zeros(300)
    rank = Rank(
        Config(), 0, bytearray(geometry.data_at + 4 * MB), geometry, Stopwatch(lambda: now[0]), Random(0)
    )

    def work():
        now[0] += put_s
        return rank.spend()

    for step in range(60):
        put_s = random.choice([1.5e-3, 1.5e-3, 3.5e-3])
        kept += [bool(rank.put(step, "a", {"x": BOX}, afterwards=work).kept and step > 3) for _ in kept]
    assert kept[-50:].sum() > 0.85 * kept[:50].sum()


@pytest.mark.parametrize(("slow_s", "quick_s"), [(0.08, 0.002), (0.15, 0.08), (0.5, 0.002), (0.006, 0.0015)])
def test_a_rank_whose_pace_recovers_still_draws_its_boxes_and_says_so(monkeypatch, slow_s, quick_s):
    geometry, now, odds = ring.Geometry(), [0.0], []
    buffer = bytearray(geometry.data_at + 160 * MB)
    rank, drain = Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: now[0]), Random(0)), Drain(buffer)
    rank.declare("mesh", declare(tile=(1, 128 << 10)))
    box = np.ones((1, 128 << 10), "u1")

    def copy(source, target):
        now[0] += slow_s if step < 3 else quick_s

    monkeypatch.setattr("headrace.producer.whole.plain_copy", copy)
    for step in range(32):
        kept = [number for number in range(600) if rank.put(step, "mesh", {"x": box}).kept]
        for block in drain.blocks():
            odds += [block.put.chance] * (step > 0)
            block.put.answered(block, 5, taken=True)
        drain()
    assert len(kept) > 0.2 / quick_s and max(odds) < 0.5
    assert len(kept) < 100 or (min(kept) < 200 and max(kept) > 400)


@pytest.mark.parametrize("reading_s", [0.12, 0.17])
def test_rows_that_take_long_to_read_keep_what_there_is_still_time_for(monkeypatch, reading_s):
    """As from a GPU: however few are kept, all are read."""

    class Slow:
        def __array__(self, dtype=None, copy=None):
            now[0] += reading_s
            return np.zeros((256, 64 << 10), "u1")

    def copy(fields, indices, *_):
        now[0] += len(indices) / 256 * 0.2
        return True

    geometry, now, kept = ring.Geometry(), [0.0], []
    buffer = bytearray(geometry.data_at + 64 * MB)
    rank, drain = Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: now[0]), Random(0)), Drain(buffer)
    monkeypatch.setattr("headrace.producer.gather.Fields.copy", copy)
    for step in range(30):
        kept.append([rank.put(step, kind, {"x": Slow()}).kept / 256 for kind in "ab"])
        assert rank.budget.spent_s < 0.5 or not step  # the first does not expect a second reading
        drain()
    assert np.min(kept[2:]) > 0.2


@pytest.mark.parametrize("seed", range(3))
def test_species_with_time_for_one_at_a_time_tell_their_true_chances(monkeypatch, seed):
    geometry, now, stands_for = ring.Geometry(), [0.0], Counter()
    buffer = bytearray(geometry.data_at + 4 * MB)
    rank, drain = Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: now[0]), Random(seed)), Drain(buffer)
    fields = {"id": np.arange(4), "x": np.ones((4, 32 << 10), "u1")}

    def copy(source, target):
        now[0] += 0.24 * source.nbytes / fields["x"].nbytes + 0.01
        target[...] = source

    monkeypatch.setattr("headrace.producer.whole.plain_copy", copy)
    for kind in "ab":
        rank.declare(kind, declare(bunch=4, target_after=1, match="id"))
    for step in range(305):
        for kind in "ab":
            rank.put(step, kind, fields)
        for block in drain.blocks():
            stands_for[block.span.put.kind] += (step > 4) / block.put.chance
            block.put.answered(block, 5, taken=True)
        drain()
    assert stands_for == pytest.approx({"a": 300, "b": 300}, rel=0.1)


def test_a_kind_that_is_spared_loses_only_to_its_like():
    (rank, drain), kept = rank_with_slots(64), Counter()
    for step in range(20):
        for kind in "a" * 60 + "bbb":
            kept[kind] += bool(rank.put(step, kind, {"x": BOX}).kept and step >= 10)
        rank.draws.present["b"].is_spared = True
        drain()
    assert kept["b"] == 30 and 60 < kept["a"] < 300
