"""Kinds share a ring that is too small for their step."""

from collections import Counter, deque
from itertools import pairwise
from random import Random

import numpy as np
import pytest

from tests.producer.rig import each_client
from tests.producer.test_ring import drained

pytestmark = each_client
KB = 1 << 10
STEPS = 60


def kept_parts(make_world, samples, whole="", every=None, drains_between=False):
    """Each kind is 5/6 of the ring. The first steps, in which its period is learnt, are left out."""
    world = make_world("[simulation]\nring_mb = 0.1171875", groups=1, members=1, every_s=0.002)
    world.feeder()
    out, kept, offered, receipts = world.producer(), Counter(), Counter(), []
    for kind in whole:
        out.declare(kind, bunch=1)
    for step in range(STEPS):
        for kind, count in samples.items():
            if step % (every or {}).get(kind, 1) == 0:
                receipts.append(out.put(step, kind, x=np.ones((count, 100 * KB // count), "u1")))
                assert set(receipts[-1].dropped) <= {"ring_full"}
                kept[kind] += receipts[-1].kept * (step >= 10)
                offered[kind] += count * (step >= 10)
            if drains_between or kind == list(samples)[-1]:
                world.until(lambda: all(receipt.staged for receipt in receipts if receipt.kept))
    return [kept[kind] / offered[kind] for kind in samples]


def test_each_kind_keeps_the_same_part_of_its_priorities(make_world):
    assert kept_parts(make_world, {"a": 100, "b": 400, "c": 100}) == pytest.approx([0.4] * 3, abs=0.02)


@pytest.mark.parametrize(
    ("samples", "whole"), [({"a": 1, "b": 1}, ""), ({"a": 10, "b": 10}, "ab"), ({"a": 100, "b": 10}, "b")]
)
def test_kinds_that_cannot_be_cut_short_take_turns(make_world, samples, whole):
    parts = kept_parts(make_world, samples, whole)
    assert min(parts) > 0.15 and sum(parts) > 0.99


def test_a_rare_kind_gets_its_part_and_holds_no_room_in_the_other_steps(make_world):
    parts = kept_parts(make_world, {"a": 100, "dump": 100}, every={"dump": 5})
    assert parts == pytest.approx([(4 + 0.6) / 5, 0.6], abs=0.02)


def test_kinds_that_never_come_together_hold_no_room_from_each_other(make_world):
    world = make_world("[simulation]\nring_mb = 0.1171875", groups=1, members=1, every_s=0.002)
    world.feeder()
    out = world.producer()
    for step, kind in enumerate(Random(0).choices("abc", k=STEPS)):
        receipt = out.put(step, kind, x=np.ones((100, KB), "u1"))
        assert not receipt.dropped
        world.until(lambda receipt=receipt: receipt.staged)


def test_a_kind_that_came_early_is_no_longer_due_at_its_old_time(make_world):
    world = make_world("[simulation]\nring_mb = 0.1171875", groups=1, members=1, every_s=0.002)
    world.feeder()
    out, kept = world.producer(), []
    for step in range(11):
        kinds = ("a", "dump") if step in (0, 5, 6) else ("a",)
        receipts = [out.put(step, kind, x=np.ones((100, KB), "u1")) for kind in kinds]
        kept.append(receipts[0].kept)
        world.until(lambda receipts=receipts: all(receipt.staged for receipt in receipts if receipt.kept))
    assert kept[8:] == [100] * 3


def test_nothing_is_held_back_if_the_ring_empties_between_the_kinds(make_world):
    assert kept_parts(make_world, {"a": 100, "b": 100}, drains_between=True) == [1, 1]


def test_a_pair_that_is_put_after_a_large_kind_still_gets_turns(make_world):
    world = make_world("[simulation]\nring_mb = 0.1171875", groups=1, members=1, every_s=0.002)
    world.feeder()
    out, kept = world.producer(), []
    out.declare("pair", tile=(1,), target_after=1)
    for step in range(3 * STEPS):
        first = out.put(step, "a", x=np.ones((100, KB), "u1"))
        kept.append(out.put(step, "pair", x=np.ones((4, 8 * KB), "u1")).kept)
        world.until(lambda first=first: first.staged)
    assert any(map(all, pairwise(kept)))


def test_rounding_by_chance_never_takes_the_room_that_a_whole_kind_was_granted(make_world):
    world = make_world("[simulation]\nring_mb = 0.1171875", groups=1, members=1, every_s=0.002)
    world.feeder()
    out = world.producer()
    out.declare("b", bunch=1)
    for step in range(STEPS):
        receipts = [out.put(step, kind, x=np.ones((10, 10 * KB), "u1")) for kind in "ab"]
        assert 10 in [receipt.kept for receipt in receipts]
        world.until(lambda receipts=receipts: all(receipt.staged for receipt in receipts if receipt.kept))


@pytest.mark.parametrize("order", [("plain", "paired"), ("paired", "plain")])
def test_a_pair_and_a_plain_kind_get_like_parts_of_a_ring_that_holds_two_puts(make_world, order):
    world = make_world("[simulation]\nring_mb = 0.1171875", groups=1, members=1, every_s=0.002)
    world.feeder()
    out, receipts = world.producer(), {kind: [] for kind in order}
    out.declare("paired", bunch=1, target_after=1, match="@row")
    for step in range(5 * STEPS):  # the parts are drawn at random, and fewer would vary too much
        for kind in order:
            receipts[kind].append(out.put(step, kind, x=np.ones((100, 540), "u1")))
        # The first steps have no plan, so their pairs may not find room.
        due = [receipts["plain"][-1], *(receipts["paired"][-2:-1] if step > 5 else [])]
        marker = out.put(step, "nothing", x=np.ones(0))
        world.until(lambda due=due, last=marker: last.staged and all(r.staged for r in due if r.kept))
    parts = [np.mean([len(world.delivered(r)) for r in own[10:-1]]) / 100 for own in receipts.values()]
    assert 0.45 < min(parts) <= max(parts) < 0.67


@pytest.mark.parametrize("setting", ["ring_mb = 200", "memory_mb = 300"])
def test_a_burst_of_small_steps_may_fill_all_that_the_settings_allow(make_world, setting):
    out, x = make_world(f"[simulation]\n{setting}").producer(), np.ones((4, KB * KB), "u1")
    assert [out.put(step, x=x).dropped for step in range(40)] == [{}] * 40


@pytest.mark.parametrize("order", [("small", "whole"), ("whole", "small")])
def test_room_is_saved_up_for_a_large_whole_kind_behind_a_feeder_that_is_a_step_late(make_world, order):
    out, drain = drained(make_world("[simulation]\nring_mb = 1"))
    out.declare("whole", bunch=600)
    sent, kept = [], Counter()
    for step in range(1000):
        for kind in order:
            receipt = out.put(step, kind, x=np.ones((600, KB), "u1"))
            kept[kind] += receipt.kept / receipt.offered
        for block in sent:
            block.put.answered(block, 5, taken=True)
        sent = drain.blocks()
        drain()
    assert min(kept.values()) > max(150, max(kept.values()) / 3)


@pytest.mark.parametrize("large_kind", ["large", "boxes"])
@pytest.mark.parametrize("steps_late", [0, 1, 2])
def test_the_chances_of_a_large_array_among_small_boxes_add_up_as_theirs_do(
    make_world, large_kind, steps_late
):
    out, drain = drained(make_world("[simulation]\nring_mb = 1"))
    for kind in {"boxes", large_kind}:
        out.declare(kind, tile=(1, 125 * KB))
    box, large = np.ones((1, 125 * KB), "u1"), np.ones((5, 125 * KB), "u1")
    steps, unanswered, stands_for = 3000, deque(), Counter()
    for step in range(steps):
        for number in range(4):
            out.put(step, "boxes", origin=(number, 0), u=box)
        out.put(step, large_kind, origin=(4, 0), u=large)
        unanswered.append(drain.blocks())
        for block in unanswered[-1]:
            stands_for[block.span.put.count] += len(block.span) / block.put.chance
        for block in unanswered.popleft() if len(unanswered) > steps_late else ():
            block.put.answered(block, 5, taken=True)
        drain()
    assert stands_for[5] / 5 == pytest.approx(stands_for[1] / 4, rel=0.3)
    assert steps_late or stands_for[5] / 5 == pytest.approx(steps, rel=0.15)
