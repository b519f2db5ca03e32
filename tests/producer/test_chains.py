"""Windows through a real ring and a real feeder, from both libraries."""

import mmap
import struct

import numpy as np
import pytest

from headrace.ring import layout as ring
from tests.meshes import reference
from tests.producer.rig import each_client
from tests.producer.test_declared import as_delivered

pytestmark = each_client

KB = 1 << 10


def test_steps_that_the_keep_rate_sheds_are_still_copied_as_targets(world):
    how, steps = {"tile": (8, 8), "halo": 1, "edge": "repeat"}, 200
    states = [{"phi": np.random.rand(16, 8)} for _ in range(steps)]
    world.keeper.assignment.keep_rate = 0.05
    world.feeder()
    out = world.producer()
    world.until(lambda: "keep_rate" in out.put(0, "probe", x=np.ones(100)).dropped)
    out.declare("state", **how, target_after=2, targets=4)
    receipts = [out.put(step, kind="state", **state) for step, state in enumerate(states)]
    kept = [receipt for receipt in receipts[:-8] if receipt.kept]
    assert 0 < len(kept) < steps / 3
    world.until(lambda: all(world.fates(receipt)["staged"] for receipt in kept))
    for receipt in kept:
        whole = as_delivered(reference.window(states[receipt.step : receipt.step + 9 : 2], **how))
        assert world.delivered(receipt) == {index: whole[index] for index in receipt.indices().tolist()}


def test_boxes_take_turns_in_a_ring_that_holds_the_windows_of_only_some(make_world):
    """The ring holds 7 puts, and each of four boxes needs 3. The first two must not keep it for good."""
    world = make_world("[simulation]\nring_mb = 0.0703125", groups=1, members=1, every_s=0.002)
    world.feeder()
    out, by_step = world.producer(), []
    out.declare("k", tile=(1,), target_after=1, targets=2)
    for step in range(500):
        by_step.append([out.put(step, "k", origin=(box,), x=np.ones((1, 10 * KB), "u1")) for box in range(4)])
        whole = [receipt for receipt in by_step[step - 2] if receipt.kept] if step >= 2 else []
        world.until(lambda whole=whole: all(receipt.staged for receipt in whole))
    kept = [sum(receipt.kept for receipt in of_a_box) for of_a_box in zip(*by_step, strict=True)]
    assert sum(kept) > 0.35 * 2 * len(by_step)
    assert min(kept) > sum(kept) / 16
    assert {reason for puts in by_step for receipt in puts for reason in receipt.dropped} == {"ring_full"}


def test_a_window_that_makes_no_sense_is_refused(make_world):
    out = make_world("format = 6\n[training]\nheld_out_share = 0.1\nheld_out_steps = 79").producer()
    for how, words in [
        ({"tile": (2,), "targets": 2}, "only with `target_after`"),
        ({"targets": 2}, "only with `target_after`"),
        ({"tile": (2,), "target_after": 1, "targets": -1}, "`targets`"),
        ({"bunch": 2, "target_after": 1, "targets": 2}, "Say how rows are paired"),
        ({"tile": (2,), "target_after": 10, "targets": 4}, "held_out_steps at 80 or more"),
        ({"tile": (2,), "target_after": 40}, "held_out_steps at 80 or more"),
        ({"match": "id", "target_after": 40}, "held_out_steps at 80 or more"),
    ]:
        with pytest.raises(ValueError, match=words):
            out.declare("k", **how)
    out.declare("pairs", tile=(2,), target_after=39)
    out.declare("k", bunch=1 << 26, target_after=13, targets=3, match="@row")
    with pytest.raises(ValueError, match="fewer `targets`"):
        out.put(0, "k", x=np.ones(4))
    assert out.put(0, "k", x=np.ones(4, "f4")).kept == 1
    with pytest.raises(ValueError, match="before its first put"):
        out.declare("k", bunch=1 << 26, target_after=13, targets=2, match="@row")


def test_a_run_of_an_earlier_release_goes_on_with_pairs_that_outlast_its_stretch(make_world):
    out = make_world("format = 5\n[training]\nheld_out_share = 0.1").producer()
    out.declare("pairs", tile=(2,), target_after=3)
    assert out.put(0, "pairs", x=np.ones(4, "f4")).kept == 2
    with pytest.raises(ValueError, match="held_out_steps at 12 or more"):  # as it always was
        out.declare("windows", tile=(2,), target_after=3, targets=2)


def test_a_file_that_names_no_format_is_not_taken_for_an_earlier_releases(make_world):
    out = make_world("[training]\nheld_out_share = 0.1").producer()
    with pytest.raises(ValueError, match=r"held_out_steps at 6 or more.*run\.format = 5"):
        out.declare("pairs", tile=(2,), target_after=3)


def test_a_window_has_at_most_256_targets(world):
    out = world.producer()
    out.declare("k", tile=(2,), target_after=1, targets=256)
    with pytest.raises(ValueError, match="`targets` from 1 to 256"):
        out.declare("k", tile=(2,), target_after=1, targets=257)


def test_a_window_never_spans_two_members_though_one_takes_up_the_steps_of_another(make_world):
    world, receipts = make_world("[simulation]\nranks_per_member = 1"), []
    states = [{"x": np.random.rand(4)} for _ in range(8)]
    world.feeder()
    for member in range(2):
        with world.producer(member=member) as out:
            out.declare("k", tile=(2,), target_after=1, targets=2)
            receipts += [out.put(step, "k", **states[step]) for step in range(4 * member, 4 * member + 4)]
    world.until(lambda: world.keeper.counts["dropped/no_target"] == world.keeper.counts["staged"] == 8)
    for step, receipt in enumerate(receipts):
        whole = as_delivered(reference.window(states[step : step + 3], tile=(2,))) if step % 4 < 2 else {}
        assert world.delivered(receipt) == whole


def test_every_box_of_a_step_is_copied_for_rows_that_may_have_moved_into_it(world):
    """The keep rate sheds the later steps, which have a box more than the first."""
    out, path = world.producer_and_ring()
    out.declare("k", bunch=4, match="id", target_after=1, targets=2)
    assert out.put(0, "k", id=np.arange(4)).kept
    with path.open("r+b") as file, mmap.mmap(file.fileno(), ring.Geometry().data_at + 64 * KB) as memory:
        struct.pack_into("d", memory, 8 * ring.KEEP_RATE, 0.0)
        for step in (1, 2, 3):
            boxes = [np.arange(4) + 1000 * step + 100 * box for box in range(2)]
            assert not any(out.put(step, "k", part=at, id=ids).kept for at, ids in enumerate(boxes))
            assert [memory.find(ids.tobytes()) > 0 for ids in boxes] == [step < 3] * 2


def test_under_a_low_keep_rate_a_kept_particle_is_found_in_whichever_box_it_moves_to(world):
    random, steps, puts = np.random.default_rng(), [], []
    world.keeper.assignment.keep_rate = 0.1
    world.feeder()
    out = world.producer()
    world.until(lambda: "keep_rate" in out.put(0, "probe", x=np.ones(100)).dropped)
    out.declare("ions", bunch=8, match="id", target_after=2)
    for step in range(80):
        steps.append({"id": random.permutation(40), "x": random.random(40)})
        for part, rows in enumerate(np.array_split(np.arange(40), random.integers(1, 7))):
            box = {name: values[rows] for name, values in steps[-1].items()}
            puts.append((box, out.put(step, "ions", part=part, **box)))
    kept = [(box, receipt) for box, receipt in puts if receipt.kept and receipt.step < 77]
    assert 0 < len(kept) < len(puts) / 2
    world.until(lambda: all(world.fates(receipt)["staged"] for _, receipt in kept))
    for box, receipt in kept:
        pairs = as_delivered(reference.matched(box, steps[receipt.step + 2], "id", bunch=8), ragged=True)
        assert world.delivered(receipt) == {index: pairs[index] for index in receipt.indices().tolist()}
