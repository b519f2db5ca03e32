"""Windows in one rank and its feeder: each is exact, or is dropped for its true reason."""

from random import Random

import numpy as np
import pytest

from headrace.core.samples import Holdout, PutId
from headrace.core.settings.config import Config, RunSettings, TrainingSettings
from headrace.core.stored.records import Held
from headrace.feeder import cutter, slabs
from tests.meshes import reference
from tests.meshes.bench import MB, Bench, expected
from tests.meshes.stream import swarm

TILES = {"tile": (16, 16), "halo": 1, "periodic": True, "whole": True}
STATE_BYTES = 16 << 10


def state(step, rows=32):
    return {"x": np.random.default_rng(step).random((rows, 64))}  # STATE_BYTES, in 8 tiles


def window(step, after, targets, how=TILES, state=state):
    return reference.window([state(step + later * after) for later in range(targets + 1)], **how)


def bench_of(after, targets, how=TILES, **options):
    bench = Bench(**options)
    bench.declare("k", **how, target_after=after, targets=targets)
    return bench


def run(bench, steps, state=state):
    receipts = []
    for step in steps:
        receipts.append(bench.put(step, "k", **state(step)))
        bench.drain()
    bench.rank.close("finished")
    bench.drain()
    bench.rank.writer.reclaim()
    assert (bench.rank.writer.extents.in_use, bench.counts["holding"]) == (0, 0)
    return receipts


def mesh(step):
    random = np.random.default_rng(step).random
    u = random((20, 40, 3)).copy("CF"[step // 4 % 2])  # the steps of a window need not lie alike
    return {"n": random((40, 20), "f4").T, "u": u, "void": np.empty((20, 40, 0))}


def particles(step):
    return swarm(0, step, 60)


@pytest.mark.parametrize("large", [False, True])
@pytest.mark.parametrize("targets", [1, 3, 17])
@pytest.mark.parametrize(
    ("how", "state"),
    [
        (TILES, mesh),
        ({"bunch": 7, "match": "@row"}, mesh),
        ({"match": "@row"}, mesh),
        ({"bunch": 7, "match": "id"}, particles),
        ({"match": "id"}, particles),
    ],
)
def test_each_sample_has_its_next_states_and_is_counted_at_that_size(how, state, targets, large, monkeypatch):
    if large:  # so that these small samples are cut and interleaved in slabs
        monkeypatch.setattr(cutter, "LARGE_BYTES", 4)
        monkeypatch.setattr(slabs, "SLAB_BYTES", 4096 if state is mesh else 128)
    bench = bench_of(4, targets, how)
    bench.put(0, "k", **state(0))
    bench.drain()
    offered_bytes = bench.counts["offered_bytes"]
    receipts = run(bench, range(2, 4 * targets + 5, 2), state)
    for receipt in receipts[:2]:
        assert bench.delivered(receipt) == expected(window(receipt.step, 4, targets, how, state), receipt)
        assert receipt.staged
    for receipt in receipts[2:]:
        assert (bench.dropped(receipt), bench.delivered(receipt)) == ({"no_target": receipt.offered}, {})

    samples = window(0, 4, targets, how, state)
    lengths = 4 * len(samples[0][1]) if "bunch" in how else 0
    assert offered_bytes == sum(
        8 * len(position) + lengths + sum(array.nbytes for array in fields.values())
        for position, fields in samples
    )


@pytest.mark.parametrize("large", [False, True])
def test_the_targets_come_before_channels_that_were_put_first(large, monkeypatch):
    monkeypatch.setattr(cutter, "LARGE_BYTES", 4 if large else MB)
    states = np.random.default_rng(0).random((3, 5, 8, 12))
    bench = bench_of(1, 2, {"tile": (4, 4), "axes": (-2, -1)})
    receipt, *_ = run(bench, range(3), lambda step: {"u": states[step]})
    tiles = [((y, x), states[:, :, y : y + 4, x : x + 4]) for y in (0, 4) for x in (0, 4, 8)]
    samples = [(corner, {"u": tile[0], "target/u": tile[1:]}) for corner, tile in tiles]
    assert bench.delivered(receipt) == expected(samples, receipt)


def test_the_ring_holds_each_step_once_however_many_windows_share_it():
    bench = bench_of(1, 20)
    most = 0
    for step in range(60):
        bench.put(step, "k", **state(step))
        most = max(most, bench.rank.writer.extents.in_use)
        bench.drain()
    assert bench.counts["staged"] == 40 * 8
    assert most // STATE_BYTES == 20 + 1


@pytest.mark.parametrize("keep_rate", [0.3, 0.01])
def test_the_keep_rate_breaks_no_window_and_steps_that_none_needs_are_not_copied(keep_rate):
    bench = bench_of(2, 4)
    bench.source.steer(keep_rate, stopped=False)
    copied, publish = set(), bench.rank.writer.publish_put

    def note(entry, chunks):
        copied.update([entry.step] * len(chunks))
        return publish(entry, chunks)

    bench.rank.writer.publish_put = note
    receipts = run(bench, range(400))
    kept = [receipt for receipt in receipts if receipt.kept]
    assert sum(receipt.kept for receipt in kept) == pytest.approx(keep_rate * 8 * 400, rel=0.4)
    assert copied == {r.step + 2 * later for r in kept for later in range(5)} & set(range(400))
    for receipt in kept:
        if receipt.step < 400 - 8:
            assert bench.delivered(receipt) == expected(window(receipt.step, 2, 4), receipt)
            assert bench.dropped(receipt) == receipt.dropped


def move(bench):
    bench.declare("k", **TILES, target_after=1, targets=3, origin=(1, 0))
    for step in (5, 6):  # until then the first box might still be put
        bench.put(step, "k", **state(step))


def put_with_no_room(bench):
    bench.put(4, "other", x=np.ones((4 * MB // 1024, 1024), "u1"))
    bench.put(5, "k", **state(5))


def put_with_no_slot_in_two_spells(bench):
    bench.rank.writer.tally(5, 8)
    bench.put(5, "other", x=np.ones((1, 1)))
    bench.rank.writer.tally(6, 8)


def rewind_and_come_back(bench):
    for step in range(3, 9):
        bench.put(step, "k", **state(step))


@pytest.mark.parametrize(
    ("then", "reason"),
    [
        (lambda bench: bench.put(6, "k", **state(6)), "no_target"),
        (lambda bench: bench.put(5, "k", **state(5, rows=31)), "no_target"),
        (lambda bench: bench.put(5, "k", **state(5, rows=0)), "no_target"),
        (move, "no_target"),
        (rewind_and_come_back, "no_target"),
        (lambda bench: setattr(bench.source, "hung_up", True), "no_target"),
        (put_with_no_room, "target_dropped"),
        (put_with_no_slot_in_two_spells, "target_dropped"),
        (lambda bench: bench.source.steer(1.0, stopped=True), "run_ended"),
    ],
)
def test_a_missing_step_ends_at_once_every_window_that_needs_it_and_no_other(then, reason):
    bench = bench_of(1, 3)
    receipts = [bench.put(step, "k", **state(step)) for step in range(5)]
    bench.drain()
    assert [bench.dropped(receipt) for receipt in receipts] == [{}] * 5
    then(bench)
    bench.drain()
    assert [bench.dropped(receipt) for receipt in receipts] == [{}] * 2 + [{reason: 8}] * 3
    assert [len(bench.delivered(receipt)) for receipt in receipts] == [8, 8, 0, 0, 0]


@pytest.mark.parametrize("room", [{"data_bytes": 12 * STATE_BYTES}, {"slots": 28}])
def test_a_ring_too_small_for_all_windows_finishes_each_that_it_begins(room):
    bench = bench_of(10, 4, **room)  # 40 steps would wait
    receipts = run(bench, range(500))[:-40]
    for receipt in receipts:
        assert bench.dropped(receipt) == receipt.dropped
        assert bench.delivered(receipt).keys() == set(receipt.indices().tolist())
    assert sum(receipt.kept > 0 for receipt in receipts) > len(receipts) // 10


def test_a_ring_too_small_for_one_window_says_so():
    bench = bench_of(1, 4, data_bytes=4 * STATE_BYTES)
    assert [receipt.dropped for receipt in run(bench, range(10))] == [{"ring_full": 8}] * 10


@pytest.mark.parametrize("seed", range(8))
def test_feeders_that_die_at_any_point_send_no_window_twice_or_wrong(seed):
    random, bench, receipts = Random(seed), bench_of(2, 3), []
    for step in range(40):
        receipts.append(bench.put(step, "k", **state(step)))
        bench.drain(blocks=random.randrange(3), durable=random.random() < 0.6)
        if random.random() < 0.3:
            bench.new_feeder()
    bench.rank.close("finished")
    bench.drain()
    bench.rank.writer.reclaim()
    assert bench.rank.writer.extents.in_use == 0
    for receipt in receipts:
        whole = expected(window(receipt.step, 2, 3), receipt)
        assert bench.delivered(receipt) == (whole if receipt.step < 34 else {})
        spans = [
            row.span for row in bench.rows if isinstance(row, Held) and row.span.put.step == receipt.step
        ]
        assert {priority for span in spans for priority in range(span.lo, span.hi)} == set(range(8))


def test_no_step_is_both_in_a_held_out_window_and_in_one_that_is_trained_on():
    config = Config(training=TrainingSettings(held_out_share=0.2, held_out_steps=30))
    bench, holdout = bench_of(2, 3, config=config), Holdout(config)
    is_held_out = [PutId(0, 1, step, "k", 8) in holdout for step in range(600)]
    steps = {False: set(), True: set()}
    for receipt in run(bench, range(600))[:-6]:
        its_steps = range(receipt.step, receipt.step + 7, 2)
        if len({is_held_out[step] for step in its_steps}) == 2:
            assert (bench.dropped(receipt), bench.delivered(receipt)) == ({"held_out_overlap": 8}, {})
        else:
            assert len(bench.delivered(receipt)) == 8
            steps[is_held_out[receipt.step]].update(its_steps)
    assert not steps[False] & steps[True]
    assert len(steps[True]) == pytest.approx(0.2 * 600, abs=30)


@pytest.mark.parametrize(("after", "stretch"), [(1, 2), (3, 6), (3, 7), (2, 10)])
def test_no_state_of_a_held_out_pair_is_in_a_pair_that_is_trained_on(after, stretch):
    config = Config(training=TrainingSettings(held_out_share=0.1, held_out_steps=stretch))
    bench, holdout = bench_of(after, None, config=config), Holdout(config)
    steps = {False: set(), True: set()}
    for receipt in run(bench, range(300))[:-after]:
        if bench.delivered(receipt):
            steps[PutId(0, 1, receipt.step, "k", 8) in holdout] |= {receipt.step, receipt.step + after}
        else:
            assert bench.dropped(receipt) == {"held_out_overlap": 8}
    assert not steps[False] & steps[True]
    assert len(steps[True]) >= 20 and len(steps[False]) >= 200


@pytest.mark.parametrize(("after", "stretch"), [(1, 1), (3, 1), (3, 4)])
def test_an_earlier_releases_run_trains_on_no_state_of_a_pair_that_it_held_out(after, stretch):
    config = Config(
        RunSettings(format=5), training=TrainingSettings(held_out_share=0.1, held_out_steps=stretch)
    )
    bench, holdout = bench_of(after, None, config=config), Holdout(config)
    held_out = {step for step in range(300) if PutId(0, 1, step, "k", 8) in holdout}
    trained = {each.step for each in run(bench, range(300))[:-after] if bench.delivered(each)} - held_out
    assert not {s + d for s in trained for d in (0, after)} & {s + d for s in held_out for d in (0, after)}
    assert len(trained) >= 200


@pytest.mark.parametrize("feeders_die", [False, True])
@pytest.mark.parametrize(("after", "stretch"), [(1, 4), (3, 6), (7, 14)])
def test_no_kind_trains_on_the_target_of_a_held_out_pair(after, stretch, feeders_die):
    config = Config(training=TrainingSettings(held_out_share=0.1, held_out_steps=stretch))
    bench, holdout = bench_of(after, None, config=config), Holdout(config)
    bench.declare("tiles", **TILES)
    bench.declare("other", **TILES, target_after=2)
    reach, receipts = {"k": after, "tiles": 0, "rows": 0, "other": 2}, []
    for step in range(150):
        for kind in reach:
            receipts.append(bench.put(step, kind, **state(step)))
            bench.drain()
            if feeders_die:
                bench.new_feeder()
    steps, kinds = {False: set(), True: set()}, {False: set(), True: set()}
    for receipt in receipts[: -len(reach) * 7]:
        if bench.delivered(receipt):
            side = PutId(0, 1, receipt.step, receipt.kind, 8) in holdout
            steps[side] |= {receipt.step, receipt.step + reach[receipt.kind]}
            kinds[side].add(receipt.kind)
        else:
            assert bench.dropped(receipt) == {"held_out_overlap": receipt.offered}
    assert not steps[False] & steps[True]
    assert kinds[False] == kinds[True] == set(reach) and len(steps[False]) >= 90
