"""Whole arrays in, tiles and bunches out: exact, fair and within the deadline."""

import tracemalloc
from random import Random
from unittest.mock import patch

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from headrace import Ragged
from headrace.core.stored.records import Offered
from headrace.feeder import cutter, slabs
from tests.meshes import reference
from tests.meshes.bench import MB, Bench, exact, expected

DTYPES = ["u1", "<f2", "<f4", ">f8", "<c16", "S3", [("a", "<i4"), ("b", "u1")]]


@st.composite
def arrays(draw, sizes):
    """Random bits, with the axes in any order in memory, perhaps with gaps or backwards."""
    shape = (*sizes, *draw(st.lists(st.sampled_from([1, 2, 3, 1, 2, 3, 0]), max_size=2)))
    dtype, order = np.dtype(draw(st.sampled_from(DTYPES))), draw(st.permutations(range(len(shape))))
    steps = [draw(st.sampled_from([1, 1, 1, 2, -1])) for _ in shape]
    room = [shape[axis] * abs(steps[axis]) for axis in order]
    bits = Random(draw(st.integers(0, 99))).randbytes(int(np.prod(room)) * dtype.itemsize)
    array = np.frombuffer(bits, dtype).reshape(room).transpose(np.argsort(order))
    return array[tuple(slice(None, None, step) for step in steps)]


@st.composite
def meshes(draw):
    axes = draw(st.integers(1, 4))

    def each(strategy):
        return draw(st.tuples(*[strategy] * axes))

    tile, ghosts = each(st.integers(1, 4)), each(st.sampled_from([0, 0, 1, 2]))
    how = {"tile": tile, "ghosts": ghosts, "halo": each(st.integers(0, 6 - axes)), "edge": "repeat"}
    how |= {"periodic": each(st.booleans()), "origin": each(st.integers(-50, 50)), "whole": True}
    sizes = [t + 2 * g + draw(st.integers(0, 10 - 2 * axes)) for t, g in zip(tile, ghosts, strict=True)]
    fields = {name: draw(arrays(sizes)) for name in "ba"}
    if all(array.ndim > axes and array.shape[0] < array.shape[-1] for array in fields.values()):
        how["axes"] = range(axes)  # or it may be refused, since its first axis looks like channels
    return how, fields


@st.composite
def particles(draw):
    how = {"bunch": draw(st.integers(1, 70)), "origin": draw(st.integers(0, 1 << 40))}
    sizes = [draw(st.integers(0, 200))]
    return how, {name: draw(arrays(sizes)) for name in "ba"}


@settings(max_examples=300, deadline=None, derandomize=True)
@given(meshes() | particles(), st.sampled_from([1.0, 0.4]))
def test_samples_are_those_of_an_independent_cutting(case, keep_rate):
    check_cutting(*case, keep_rate)


@settings(max_examples=150, deadline=None, derandomize=True)
@given(meshes() | particles(), st.sampled_from([1.0, 0.4]))
def test_so_are_samples_that_are_cut_slab_by_slab(case, keep_rate):
    with patch.object(cutter, "LARGE_BYTES", 0), patch.object(slabs, "SLAB_BYTES", 256):
        check_cutting(*case, keep_rate)


def check_cutting(how, fields, keep_rate):
    bench = Bench()
    bench.source.steer(keep_rate, stopped=False)
    bench.declare("k", **how)
    receipt = bench.put(0, "k", **fields)
    bench.drain()
    assert abs(receipt.kept - keep_rate * receipt.offered) < 1
    assert bench.delivered(receipt) == expected(reference.cut(fields, **how), receipt)
    assert bench.dropped(receipt) == receipt.dropped
    assert receipt.staged
    bench.rank.writer.reclaim()
    assert bench.rank.writer.extents.in_use == 0


def turns_to_cut(bench):
    bench.source.read()
    return 1 + sum(1 for _ in iter(lambda: bench.backlog.cut(0.5, 4) is None, False))


@pytest.mark.parametrize(
    ("how", "shape", "order"),
    [
        ({"tile": (64 * MB,), "halo": 1, "edge": "repeat"}, (64 * MB,), "C"),
        ({"tile": (8192, 8192)}, (8192, 8192), "F"),
        ({"bunch": 8192}, (8192, 8192), "F"),
        ({"tile": (4,), "halo": 32 * MB, "edge": "repeat"}, (4,), "C"),
    ],
)
def test_a_large_sample_is_cut_in_many_turns_and_needs_no_more_memory_than_itself(how, shape, order):
    bench = Bench(80 * MB)
    bench.declare("k", **how)
    bench.put(0, "k", x=np.ones(shape, "u1", order))
    tracemalloc.start()
    turns, (_, peak) = turns_to_cut(bench), tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert turns >= 16 and peak < 70 * MB


def test_a_put_that_is_dropped_in_mid_cut_makes_way_for_the_next():
    bench, mesh = Bench(40 * MB), {"x": np.random.rand(1024, 1024).T}
    bench.declare("k", tile=(1024, 1024))
    first = bench.put(0, "k", **mesh)
    bench.drain(blocks=1)
    bench.backlog.drop("too_old")
    second = bench.put(1, "k", **mesh)
    bench.drain()
    assert (bench.dropped(first), bench.delivered(first)) == ({"too_old": 1}, {})
    assert bench.delivered(second) == {0: exact((0, 0), mesh)}


def test_a_vast_halo_round_cells_of_no_bytes_is_refused():
    bench = Bench()
    bench.declare("k", tile=(2,), edge="repeat", halo=1 << 50)
    with pytest.raises(ValueError, match="1 GiB"):
        bench.put(0, "k", x=np.ones((4, 0)))


def test_the_rules_at_the_edges_by_hand():
    bench = Bench()
    line = np.arange(5, dtype="u1")
    for kind, periodic in (("open", False), ("ring", True)):
        bench.declare(kind, tile=(2,), edge="repeat", halo=1, periodic=periodic, origin=10, whole=True)
    receipts = [bench.put(0, kind, x=line) for kind in ("open", "ring")]
    bench.drain()
    got = [[(at, list(f["x"][2])) for _, (at, f) in sorted(bench.delivered(r).items())] for r in receipts]
    assert got[0] == [((10,), [0, 0, 1, 2]), ((12,), [1, 2, 3, 4]), ((13,), [2, 3, 4, 4])]
    assert got[1] == [((10,), [4, 0, 1, 2]), ((12,), [1, 2, 3, 4]), ((13,), [2, 3, 4, 0])]


def test_sizes_and_the_origin_may_change_and_the_ledger_counts_bytes_as_cut():
    bench = Bench()
    bench.declare("dust", bunch=8)
    for step, size in enumerate([9, 0, 4, 16]):
        how = {"tile": (4, 2), "halo": 1, "edge": "repeat", "origin": (step, 0)}
        bench.declare("mesh", **how)
        mesh, dust = (
            {"x": np.random.rand(size, 5), "y": np.random.rand(size, 5, 2)},
            {"x": np.random.rand(size)},
        )
        tiles, bunches = bench.put(step, "mesh", **mesh), bench.put(step, "dust", **dust)
        bench.drain()
        assert bench.delivered(tiles) == expected(reference.cut(mesh, **how), tiles)
        assert bench.delivered(bunches) == expected(reference.cut(dust, bunch=8), bunches)
        assert [row.nbytes for row in bench.rows if isinstance(row, Offered)][-2:] == [
            tiles.offered * (6 * 4 * 3 * 8 + 16),
            size * 8 + bunches.offered * (4 + 8),
        ]


def test_nothing_is_copied_if_no_priority_wins():
    bench = Bench()
    bench.source.steer(0.0, stopped=False)
    bench.declare("k", tile=(8, 8), target_after=1)
    for step in range(3):
        assert bench.put(step, "k", x=np.ones((16, 16))).dropped == {"keep_rate": 4}
    assert not bench.rank.writer.data.any()


@pytest.mark.parametrize(("reason", "room", "tick_s"), [("deadline", 80, 0.05), ("ring_full", 40, 0)])
def test_a_mesh_that_cannot_be_copied_is_dropped_whole(reason, room, tick_s):
    bench = Bench(room * MB, tick_s=tick_s)
    bench.declare("k", tile=(64, 64))
    receipt = bench.put(0, "k", x=np.zeros((8192, 8192), "u1"))
    assert bench.rank.budget.spent_s <= 0.5 and bench.rank.writer.extents.in_use == 0
    bench.drain()
    assert receipt.dropped == bench.dropped(receipt) == {reason: 128 * 128}


@pytest.mark.parametrize(
    ("first_is_whole", "chunks", "least"), [(True, 8, 8), (False, 8, 5), (True, 16, 8), (False, 16, 8)]
)
def test_kinds_take_turns_if_there_is_time_for_only_one(first_is_whole, chunks, least):
    bench = Bench(10 * chunks * MB, tick_s=0.224 / chunks)
    mesh = np.zeros((64 * chunks, 65536), "u1")  # it takes two ticks more than it has chunks
    for kind in "ab" if first_is_whole else "b":
        bench.declare(kind, bunch=16)
    whole_steps = dict.fromkeys("ab", 0)
    for step in range(30):
        for kind in "ab":
            receipt = bench.put(step, kind, x=mesh)
            whole_steps[kind] += receipt.kept / receipt.offered
        assert bench.rank.budget.spent_s <= 0.5
        bench.source.read()
        bench.backlog.drop("too_old")
        bench.drain()
    assert min(whole_steps.values()) >= least


@pytest.mark.parametrize(
    ("how", "error", "words"),
    [
        ({"tile": 32}, TypeError, "a size for each"),
        ({"tile": ()}, TypeError, "a size for each"),
        ({"tile": (4, 0)}, ValueError, "`tile` in numbers from 1"),
        ({"tile": (4.0,)}, TypeError, "whole numbers"),
        ({"tile": (1,) * 9}, ValueError, "up to 8 axes"),
        ({"tile": (4, 4), "halo": (1, 1, 1)}, ValueError, "1 value or as many"),
        ({"tile": (4,), "halo": -1}, ValueError, "`halo`"),
        ({"tile": (4,), "periodic": "no"}, TypeError, "True or False"),
        ({"tile": (4, 4), "origin": 3}, ValueError, "makes 2"),
        ({"tile": (4,), "bunch": 4}, ValueError, "not both"),
        ({"bunch": 0}, ValueError, "`bunch`"),
        ({"bunch": 4, "halo": 1, "edge": "repeat"}, ValueError, "for meshes"),
        ({"target_after": 0}, ValueError, "`target_after`"),
        ({"origin": (1,)}, ValueError, "only with"),
        ({"attributes": [1]}, TypeError, "dictionary"),
        ({"attributes": {"a": object()}}, TypeError, "JSON"),
        ({"attributes": {"a": float("nan")}}, TypeError, "finite"),
        ({"attributes": {"a": "x" * 70000}}, ValueError, "within 65536"),
    ],
)
def test_a_wrong_declaration_is_refused(how, error, words):
    with pytest.raises(error, match=words):
        Bench().declare("k", **how)


@pytest.mark.parametrize(
    ("fields", "error", "words"),
    [
        ({}, TypeError, "at least one"),
        ({"x": np.ones(8)}, ValueError, "the 2 axes"),
        ({"x": np.ones((3, 8, 8))}, ValueError, "at least as large"),
        ({"x": np.ones((8, 8)), "y": np.ones((8, 9))}, ValueError, "the same size"),
        ({"x": np.ones((8, 8), "f4")}, ValueError, "Keep the fields"),
        ({"x": np.ones((8, 8, 2))}, ValueError, "Keep the fields"),
        ({"x": np.ones((8, 8), object)}, TypeError, "no Python objects"),
        ({"x": Ragged(np.ones((8, 8)), [0, 8])}, TypeError, "one whole array"),
        ({"target/x": np.ones((8, 8))}, ValueError, "Rename"),
        ({"x": np.ones((8, 8, *[1] * 30))}, ValueError, "at most 31 axes"),
        ({"x": np.broadcast_to(1.0, (4, 4, 1 << 24))}, ValueError, "1 GiB"),
    ],
)
def test_a_wrong_put_is_refused_and_leaves_no_trace(fields, error, words):
    bench = Bench()
    bench.declare("k", tile=(4, 4), target_after=1)
    first = bench.put(0, "k", x=np.ones((8, 8)))
    before = bytes(bench.buffer)
    with pytest.raises(error, match=words):
        bench.put(1, "k", **fields)
    with pytest.raises(ValueError, match="before its first put"):
        bench.declare("k", tile=(2, 2), target_after=1)
    assert bytes(bench.buffer) == before
    bench.put(1, "k", x=np.ones((8, 8)))
    bench.drain()
    assert len(bench.delivered(first)) == 4


def test_a_scribbled_head_never_crashes_the_feeder():
    corrupt = 0
    for seed in range(600):
        random, bench = Random(seed), Bench(8192, slots=16)
        how = random.choice(
            [{"tile": (2, 2), "halo": 1, "edge": "repeat"}, {"bunch": 2, "match": "@row"}, {"match": "@row"}]
        )
        bench.declare("k", **how, target_after=1)
        receipt, _ = (bench.put(step, "k", x=np.ones((5, 4), "u1")) for step in range(2))
        value = random.choice([-1, 0, 1, random.randrange(200), random.getrandbits(64) - (1 << 63)])
        bench.rank.writer.data.view("<i8")[random.choice([0, 16]) + random.randrange(7)] = value
        bench.drain()
        assert len(bench.delivered(receipt)) + sum(bench.dropped(receipt).values()) == receipt.offered
        corrupt += "corrupt" in bench.dropped(receipt)
    assert corrupt > 100


def test_a_put_that_understates_its_size_is_still_cut_in_small_blocks():
    bench = Bench()
    bench.declare("k", bunch=1 << 16)
    publish = bench.rank.writer.publish_put
    bench.rank.writer.publish_put = lambda put, chunks: publish(
        put._replace(samples=4096, wanted=4096, kept=4096, nbytes=0), [(0, 4096, *chunks[0][2:])]
    )
    bench.put(0, "k", x=np.ones(1, "u1"))
    bench.rank.writer.data.view("<i8")[[0, 3]] = 1 << 28, 0  # the size, and the stride
    tracemalloc.start()
    turns_to_cut(bench)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < 8 * MB


def test_puts_that_would_be_vast_once_cut_can_still_be_recorded():
    bench = Bench()
    bench.declare("k", tile=(1,), edge="repeat", halo=(1 << 29) - 1)
    for step in range(16):
        bench.put(step, "k", x=np.broadcast_to(np.uint8(1), (1 << 31) - 1))
    bench.drain()
    msgspec.msgpack.encode(dict(bench.counts))
    assert bench.counts["dropped/ring_full"] == bench.counts["offered"] > 0
