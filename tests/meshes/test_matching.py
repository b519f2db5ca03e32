"""Pairs of particles that are matched by id: a target is that very particle's, or is marked as absent."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.meshes import reference
from tests.meshes.bench import MB, Bench, exact, expected
from tests.meshes.stream import swarm


def check_pair(now, later, bench=None, **how):
    bench = bench or Bench()
    bench.declare("k", **how, target_after=1, match="id")
    receipt, _ = bench.put(0, "k", **now), bench.put(1, "k", **later)
    bench.rank.close("finished")
    bench.drain()
    assert bench.delivered(receipt) == expected(reference.matched(now, later, "id", **how), receipt)
    assert receipt.kept == receipt.offered and receipt.staged and not bench.dropped(receipt)
    return bench.delivered(receipt)


def test_a_step_of_equal_size_with_other_particles_is_not_paired_by_row():
    now = {"id": np.array([7, 8, 9, 5, 5, 6]), "x": np.arange(1.0, 7)}
    later = {"id": np.array([9, 4, 7, 5, 6, 6]), "x": np.arange(10.0, 70, 10)}
    _, sample = check_pair(now, later, bunch=6)[0]
    assert sample["target/x"][2] == np.array([30.0, 0, 10, 0, 0, 0]).tobytes()
    assert sample["@matched"][2] == bytes([1, 0, 1, 0, 0, 0])


@settings(max_examples=200, deadline=None, derandomize=True)
@given(st.data(), st.sampled_from(["i1", "u2", ">i4", "i8", "u8"]), st.sampled_from([None, 1, 7, 500]))
def test_ids_of_any_type_are_matched_as_the_reference_matches_them(data, dtype, bunch):
    limits, random = np.iinfo(dtype), np.random.default_rng(0)
    pool = data.draw(st.lists(st.integers(limits.min, limits.max), min_size=1, max_size=60, unique=True))
    steps = []
    for _ in range(2):
        ids = np.array(data.draw(st.lists(st.sampled_from(pool), min_size=1, max_size=150)), dtype)
        values = random.random((3, len(ids)))
        steps.append({"id": ids, "xv": values.T, "tag": values[0].astype("S5"), "none": values.T[:, :0]})
    check_pair(*steps, bunch=bunch, origin=11)


@pytest.mark.parametrize("count", [127, 128, 129, 32767, 32768, 32769])
def test_rows_at_the_limits_of_narrow_integers_are_found(count):
    check_pair({"id": np.arange(count) << 40}, {"id": np.arange(count)[::-1] << 40}, bunch=1000)


@pytest.mark.parametrize("bunch", [1024, 120_000])
def test_many_particles_are_matched_across_slices(bunch):
    check_pair(swarm(0, 0, 200_000), swarm(0, 1, 200_000), Bench(32 * MB), bunch=bunch)


@pytest.mark.parametrize("bunch", [None, 2])
def test_rows_of_megabytes_are_matched(bunch):
    now, later = ({"id": np.array(ids), "x": np.random.rand(3, 300_000)} for ids in ([1, 2, 3], [3, 4, 1]))
    check_pair(now, later, Bench(32 * MB), bunch=bunch)


def test_matching_takes_many_turns_and_an_heir_begins_it_again():
    bench, steps = Bench(32 * MB), [swarm(0, step, 200_000) for step in range(2)]
    bench.declare("k", bunch=1024, target_after=1, match="id")
    receipt = bench.put(0, "k", **steps[0])
    bench.declare("k", bunch=1024, target_after=1, match="id", origin=99)  # rows before these came and went
    bench.put(1, "k", **steps[1])
    bench.rank.close("finished")
    bench.drain(blocks=20)
    assert not bench.delivered(receipt)
    bench.new_feeder()
    while not bench.delivered(receipt):
        bench.drain(blocks=1)
    assert len(bench.delivered(receipt)) < receipt.kept
    bench.new_feeder()
    bench.drain()
    assert bench.delivered(receipt) == expected(reference.matched(*steps, "id", bunch=1024), receipt)


@pytest.mark.parametrize("bunch", [None, 16])
def test_a_pair_is_counted_at_the_size_that_it_is_sent(bunch):
    bench = Bench()
    bench.declare("k", bunch=bunch, target_after=1, match="id")
    receipt = bench.put(0, "k", **swarm(0, 0, 100))
    bench.drain()
    offered_bytes = bench.counts["offered_bytes"]
    bench.put(1, "k", **swarm(0, 1, 300))
    bench.rank.close("finished")
    bench.drain()
    fields = [field for _, sample in bench.delivered(receipt).values() for field in sample.values()]
    lengths = 4 * len(fields) if bunch else 0
    assert offered_bytes == sum(len(data) for _, _, data in fields) + lengths + 8 * receipt.offered


def test_a_later_step_with_no_particles_is_no_target():
    bench = Bench()
    bench.declare("k", bunch=4, target_after=1, match="id")
    receipt, _ = (bench.put(step, "k", id=np.arange(count)) for step, count in enumerate([10, 0]))
    bench.rank.close("finished")
    bench.drain()
    assert bench.dropped(receipt) == {"no_target": 3}


def test_a_ring_that_claims_more_ids_than_it_holds_is_corrupt():
    bench = Bench()
    bench.declare("k", bunch=1 << 20, target_after=1, match="id")
    receipt, publish = bench.put(0, "k", id=np.arange(1)), bench.rank.writer.publish_put

    def lie(put, chunks):
        bench.rank.writer.data[chunks[0][2] :][:32].view("<i8")[[0, 3]] = 1 << 40, 0  # size and stride
        return publish(put._replace(samples=1 << 20), chunks)

    bench.rank.writer.publish_put = lie
    bench.put(1, "k", id=np.arange(1))
    bench.drain()
    assert bench.dropped(receipt) == {"corrupt": 1}


@pytest.mark.parametrize("seed", range(40))
def test_a_particle_is_found_in_whichever_box_it_has_moved_to(seed):
    random, bench = np.random.default_rng(seed), Bench()
    how = {"bunch": [None, 3, 50][seed % 3]}
    bench.declare("k", **how, target_after=1, match="id")
    steps, puts = [], []
    for step in range(5):
        ids = random.choice(70, 60, replace=seed % 4 == 0)
        steps.append({"id": ids, "x": random.random((60, 2))})
        ends = np.sort(random.integers(0, 61, random.integers(5)))
        for part, rows in enumerate(np.split(np.arange(60), ends)):
            box = {name: values[rows] for name, values in steps[-1].items()}
            puts.append((box, bench.put(step, "k", part=part, **box)))
            if random.random() < 0.5:
                bench.drain()
            if random.random() < 0.2:
                bench.new_feeder()
    bench.rank.close("finished")
    bench.drain()
    for box, receipt in puts:
        if receipt.step < 4 and receipt.offered:
            pairs = reference.matched(box, steps[receipt.step + 1], "id", **how)
            delivered = [bench.delivered(receipt)[receipt.first + index] for index in range(len(pairs))]
            assert delivered == [exact(*pair) for pair in pairs]
    bench.rank.writer.reclaim()
    assert bench.rank.writer.extents.in_use == 0


@pytest.mark.parametrize(
    ("later_rows", "ending", "reason"), [(MB, "finished", "target_dropped"), (0, "aborted", "no_target")]
)
def test_a_step_that_may_lack_a_box_is_no_target(later_rows, ending, reason):
    bench = Bench()
    bench.declare("k", bunch=4, target_after=1, match="id")
    receipt = bench.put(0, "k", id=np.arange(8))
    bench.put(1, "k", id=np.arange(4))
    bench.put(1, "k", part=1, id=4 + np.arange(later_rows))
    bench.rank.close(ending)
    bench.drain()
    assert bench.dropped(receipt) == {reason: 2}


def test_a_death_in_the_targets_step_is_no_target_only_if_that_step_was_copied():
    """A step may be copied as a target, though its receipt says `ring_full` of its own samples."""

    def last_pair(seed, dies):
        random, bench, receipts = np.random.default_rng(seed), Bench(data_bytes=1 << 16), []
        bench.declare("k", bunch=8, target_after=2, match="id")
        for step in range(random.integers(4, 14)):
            bench.put(step, "rows", x=np.zeros((random.integers(1, 8), 2000)))
            receipts.append(bench.put(step, "k", id=np.arange(32), v=np.zeros((32, 40))))
            if random.random() < 0.5:
                bench.drain()
        if not dies:
            bench.rank.close("finished")
        bench.source.hung_up = True
        bench.drain()
        first, target = receipts[-3], receipts[-1]
        return "sent" if bench.delivered(first) else min(bench.dropped(first)), bool(target.kept)

    found = {(last_pair(seed, False)[0], *last_pair(seed, True)) for seed in range(240)}
    assert {("sent", "no_target", False), ("target_dropped", "target_dropped", False)} <= found
    assert all(died == ("no_target" if lived == "sent" else lived) for lived, died, _ in found)
