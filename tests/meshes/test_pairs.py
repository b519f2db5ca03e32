"""A step and its target: every pair is exact, and every sample without one has its true reason."""

from random import Random

import numpy as np
import pytest

from headrace.core.stored.records import Held
from tests.meshes import reference
from tests.meshes.bench import MB, Bench, expected

TILES = {"tile": (16, 16), "halo": 1, "periodic": True, "whole": True}


def state(step, rows=64):
    return {"x": np.random.default_rng(step).random((rows, 128))}  # 64 KB, in 32 tiles


def pairs(step, after, how=TILES, rows=64):
    return reference.paired(*(reference.cut(state(s, rows), **how) for s in (step, step + after)))


def paired_bench(after, how=TILES, **options):
    bench = Bench(**options)
    bench.declare("k", **how, target_after=after)
    return bench


def all_is_given_back(bench):
    bench.rank.writer.reclaim()
    return bench.rank.writer.extents.in_use == 0 and bench.counts["holding"] == 0


@pytest.mark.parametrize("keep_rate", [1.0, 0.02])
@pytest.mark.parametrize("how", [TILES, {"bunch": 7, "match": "@row"}, {"match": "@row"}])
def test_each_step_meets_its_target_and_the_last_have_none(how, keep_rate):
    bench = paired_bench(6, how)
    bench.source.steer(keep_rate, stopped=False)
    receipts = []
    for step in range(0, 80, 2):
        receipts.append(bench.put(step, "k", **state(step)))
        bench.drain()
    bench.rank.close("finished")
    bench.drain()
    assert sum(receipt.kept for receipt in receipts[:-3])
    for receipt in receipts[:-3]:
        assert bench.delivered(receipt) == expected(pairs(receipt.step, 6, how), receipt)
        assert bench.dropped(receipt) == receipt.dropped and receipt.staged
    for receipt in receipts[-3:]:
        assert bench.dropped(receipt).get("no_target", 0) == receipt.kept
        assert receipt.staged == (not receipt.kept)
    assert all_is_given_back(bench)


def rewind_and_come_back(bench):
    bench.put(0, "k", **state(0))
    bench.put(7, "k", **state(7))


def move(bench):
    bench.declare("k", **TILES, target_after=2, origin=(1, 0))
    bench.put(7, "k", **state(7))
    bench.put(8, "k", **state(8))  # until a later step, a box with the old origin may still come


def stop_then_put(bench):
    bench.source.steer(1.0, stopped=True)
    bench.put(7, "k", **state(7))


@pytest.mark.parametrize(
    ("then", "reason"),
    [
        (lambda bench: bench.put(8, "k", **state(8)), "no_target"),
        (lambda bench: bench.put(8, "other", x=np.ones(1)), "no_target"),
        (lambda bench: bench.put(7, "k", **state(7, rows=63)), "no_target"),
        (lambda bench: bench.put(7, "k", **state(7, rows=0)), "no_target"),
        (move, "no_target"),
        (rewind_and_come_back, "no_target"),
        (lambda bench: setattr(bench.source, "hung_up", True), "no_target"),
        (
            lambda bench: [bench.put(6, "other", x=np.ones((63, 8192))), bench.put(7, "k", **state(7))],
            "target_dropped",
        ),
        (lambda bench: bench.source.steer(1.0, stopped=True), "run_ended"),
        (stop_then_put, "run_ended"),
    ],
)
def test_a_step_without_its_target_is_dropped_for_the_true_reason(then, reason):
    bench = paired_bench(2)
    receipt = bench.put(5, "k", **state(5))
    bench.drain()
    assert bench.dropped(receipt) == {}
    then(bench)
    bench.drain()
    assert (bench.dropped(receipt), bench.delivered(receipt)) == ({reason: 32}, {})


def test_the_ring_grows_to_hold_what_waits():
    bench = paired_bench(40, {"tile": (512, 128)}, data_bytes=200 * MB)
    for step in range(45):
        assert not bench.put(step, "k", x=np.zeros((2048, 128))).dropped  # 2 MB
        bench.drain()
    assert bench.counts["staged"] == 5 * 4
    assert bench.rank.writer.extents.top < 43 * 2 * MB


@pytest.mark.parametrize("room", [{"data_bytes": 400_000}, {"slots": 16}])
def test_a_ring_too_small_for_the_wait_still_yields_pairs(room):
    bench = paired_bench(20, **room)
    receipts = []
    for step in range(200):
        receipts.append(bench.put(step, "k", **state(step)))
        bench.drain()
    for receipt in receipts[:-21]:
        if receipt.kept:
            assert bench.delivered(receipt) == expected(pairs(receipt.step, 20), receipt)
    assert sum(bool(bench.delivered(receipt)) for receipt in receipts[100:]) >= 10


@pytest.mark.parametrize("seed", range(12))
def test_feeders_that_die_at_any_point_send_nothing_twice_or_wrong(seed):
    random, bench = Random(seed), paired_bench(3, data_bytes=MB)
    receipts = []
    for step in range(60):
        receipts.append(bench.put(step, "k", **state(step)))
        bench.drain(blocks=random.randrange(12), durable=random.random() < 0.6)
        if random.random() < 0.3:
            bench.new_feeder()
    bench.rank.close("finished")
    bench.drain()
    for receipt in receipts:
        wanted = expected(pairs(receipt.step, 3), receipt)
        if receipt.step < 57 and not receipts[receipt.step + 3].dropped:
            assert bench.delivered(receipt) == wanted
        else:
            assert not bench.delivered(receipt)
        spans = [
            row.span for row in bench.rows if isinstance(row, Held) and row.span.put.step == receipt.step
        ]
        assert len({priority for span in spans for priority in range(span.lo, span.hi)}) == receipt.kept
    assert sum(bool(bench.delivered(receipt)) for receipt in receipts) > 40
    bench.rank.writer.reclaim()
    assert bench.rank.writer.extents.in_use == 0


@pytest.mark.parametrize(("room", "least"), [({"data_bytes": 1_200_000}, 0.8), ({"slots": 48}, 0.02)])
def test_paired_boxes_take_turns_wherever_they_come_in_the_step(room, least):
    bench, box = Bench(**room), np.zeros((64, 64))
    bench.declare("k", tile=(64, 64), target_after=3 if "data_bytes" in room else 1)
    steps = []
    for step in range(1200):
        steps.append([bench.put(step, "k", origin=(64 * n, 0), x=box) for n in range(16)])
        bench.drain()
    pairs = np.array([[receipt.staged and receipt.kept for receipt in step] for step in steps[10:]]).sum(0)
    assert pairs.min() > least * pairs.max()
