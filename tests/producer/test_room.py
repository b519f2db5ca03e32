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
    """Each kind is 5/6 of the ring. The first steps, in which the shortage is found, are left out."""
    (out, drain), kept, offered = drained(make_world("[simulation]\nring_mb = 7.5")), Counter(), Counter()
    for kind in whole:
        out.declare(kind, bunch=samples[kind])
    for step in range(STEPS):
        for kind, count in samples.items():
            if step % (every or {}).get(kind, 1) == 0:
                receipt = out.put(step, kind, x=np.ones((count, 6400 * KB // count), "u1"))
                assert set(receipt.dropped) <= {"ring_full"}
                kept[kind] += receipt.kept * (step >= 15)
                offered[kind] += receipt.offered * (step >= 15)
            if drains_between or kind == list(samples)[-1]:
                drain()
    return [kept[kind] / offered[kind] for kind in samples]


def test_each_kind_keeps_the_same_part_of_its_priorities(make_world):
    assert kept_parts(make_world, {"a": 100, "b": 400, "c": 100}) == pytest.approx([0.36] * 3, abs=0.02)


@pytest.mark.parametrize(
    ("samples", "whole"), [({"a": 1, "b": 1}, ""), ({"a": 10, "b": 10}, "ab"), ({"a": 100, "b": 10}, "b")]
)
def test_kinds_that_cannot_be_cut_short_take_turns(make_world, samples, whole):
    parts = kept_parts(make_world, samples, whole)
    assert 0.1 < min(parts) <= max(parts) < 1.6 * min(parts)


def test_a_rare_kind_gets_its_part(make_world):
    parts = kept_parts(make_world, {"a": 100, "dump": 100}, every={"dump": 5})
    assert parts == pytest.approx([0.54, 0.54], abs=0.02)


def test_kinds_that_never_come_together_hold_no_room_from_each_other(make_world):
    world = make_world("[simulation]\nring_mb = 0.1171875", groups=1, members=1, every_s=0.002)
    world.feeder()
    out = world.producer()
    for step, kind in enumerate(Random(0).choices("abc", k=STEPS)):
        receipt = out.put(step, kind, x=np.ones((100, KB), "u1"))
        assert not receipt.dropped
        world.until(lambda receipt=receipt: receipt.staged)


def test_a_light_kind_loses_nothing_from_eight_steps_after_the_last_dump(make_world):
    out, drain = drained(make_world("[simulation]\nring_mb = 0.1171875"))
    for step in range(20):
        kinds = ("a", "dump") if step in (0, 5, 6) else ("a",)
        receipts = [out.put(step, kind, x=np.ones((100, KB), "u1")) for kind in kinds]
        assert step < 15 or not receipts[0].dropped
        drain()


@pytest.mark.parametrize("rows", [10, 100])
def test_rounding_by_chance_never_takes_the_room_of_a_whole_kind_that_won(make_world, rows):
    (out, drain), stands_for = drained(make_world("[simulation]\nring_mb = 0.1171875")), Counter()
    out.declare("b", bunch=rows)
    for step in range(300):
        for kind in "ab":
            out.put(step, kind, x=np.ones((rows, 100 * KB // rows), "u1"))
        for block in drain.blocks():
            stands_for[block.span.put.kind] += len(block.span) / block.span.put.count / block.put.chance
            block.put.answered(block, 5, taken=True)
        drain()
    assert stands_for == pytest.approx({"a": 300, "b": 300}, rel=0.15)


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


@pytest.mark.parametrize("setting", ["ring_mb = 200", "memory_mb = 300"])
def test_a_burst_of_small_steps_may_fill_all_that_the_settings_allow(make_world, setting):
    out, x = make_world(f"[simulation]\n{setting}").producer(), np.ones((4, KB * KB), "u1")
    assert [out.put(step, x=x).dropped for step in range(40)] == [{}] * 40


@pytest.mark.parametrize("order", [("small", "whole"), ("whole", "small")])
def test_a_large_whole_kind_gets_its_part_behind_a_feeder_that_is_a_step_late(make_world, order):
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
    assert min(kept.values()) > max(120, max(kept.values()) / 1.5)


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
    assert stands_for[5] / 5 == pytest.approx(steps, rel=0.2 if steps_late else 0.15)


@pytest.mark.parametrize(("target_after", "boxes", "copies"), [(None, 4, 4.5), (1, 20, 50)])
def test_chances_are_true_if_the_ring_is_empty_after_each_step_that_it_cuts(
    make_world, target_after, boxes, copies
):
    """With the feeder a step late, the step after a cut fits. Up to half were lost, at a chance of 1."""
    out, drain = drained(make_world(f"[simulation]\nring_mb = {copies * 17 / 1024}"))
    out.declare("mesh", tile=(16 * KB,), target_after=target_after)
    sent, stands_for, steps = [], 0.0, range(20, 180)
    for step in range(steps.stop + 1):
        for box in range(boxes):
            out.put(step, "mesh", origin=(box,), u=np.ones(16 * KB, "u1"))
        sent, unanswered = drain.blocks(), sent
        stands_for += sum(1 / block.chance for block in sent if block.span.put.step in steps)
        for block in unanswered:
            block.put.answered(block, 5, taken=True)
        drain()
    assert stands_for == pytest.approx(boxes * len(steps), rel=0.1)


@pytest.mark.parametrize("order", [("plain", "paired"), ("paired", "plain")])
def test_a_pair_and_a_plain_kind_get_like_parts_of_a_ring_that_holds_two_puts(make_world, order):
    (out, drain), sent = drained(make_world("[simulation]\nring_mb = 0.1171875")), Counter()
    out.declare("paired", bunch=100, target_after=1, match="@row")
    for step in range(4000):  # over a thousand, chance alone took the pairs to the bound
        for kind in order:
            out.put(step, kind, x=np.ones((100, 540), "u1"))
        for block in drain.blocks():
            sent[block.span.put.kind] += len(block.span) / block.span.put.count
            block.put.answered(block, 5, taken=True)
        drain()
        assert step != 999 or min(sent[kind] for kind in order) > 80
    assert 4 * 80 < min(sent.values()) <= max(sent.values()) < 0.67 / 0.45 * min(sent.values())


def test_all_is_kept_again_as_soon_as_a_feeder_is_back(make_world):
    (out, drain), x = drained(make_world("[simulation]\nring_mb = 1")), np.ones((4, 64 * KB), "u1")
    for step in range(120):
        receipt = out.put(step, x=x)
        assert not receipt.dropped or 4 <= step % 40 <= 20
        if step % 40 >= 20:
            drain()


def test_an_array_that_could_never_fit_costs_the_other_kinds_nothing(make_world):
    out, drain = drained(make_world("[simulation]\nring_mb = 1"))
    out.declare("large", bunch=1)
    for step in range(20):
        assert out.put(step, "large", x=np.ones((2, KB * KB), "u1")).dropped == {"ring_full": 2}
        assert not out.put(step, "small", x=np.ones((2, KB), "u1")).dropped
        drain()


@pytest.mark.parametrize(
    ("how", "boxes", "copies", "late"),
    [
        ({}, 1, 1.6, 2),
        ({"target_after": 1}, 1, 2.4, 1),
        ({"target_after": 1}, 1, 2.9, 3),
        ({"target_after": 1}, 4, 4.5, 1),
    ],
)
def test_a_boxs_samples_stand_for_its_winners_that_a_ring_of_few_copies_lost(
    make_world, how, boxes, copies, late
):
    out, drain = drained(make_world(f"[simulation]\nring_mb = {copies * 17 / 1024}"))
    out.declare("mesh", tile=(16 * KB,), **how)
    unanswered, stands_for, steps = deque(), 0.0, 600
    for step in range(steps):
        for box in range(boxes):
            out.put(step, "mesh", origin=(box,), u=np.ones(16 * KB, "u1"))
        unanswered.append(sent := drain.blocks())
        stands_for += sum(1 / block.chance for block in sent)
        for block in unanswered.popleft() if len(unanswered) > late else ():
            block.put.answered(block, 5, taken=True)
        drain()
    assert stands_for == pytest.approx(boxes * steps, rel=0.15)


def test_weighted_boxes_stand_for_their_losers_whose_weights_were_not_read(make_world):
    out, drain = drained(make_world(f"[simulation]\nring_mb = {9.5 * 18 / 1024}"))
    out.declare("mesh", tile=(32,), target_after=1, max_weight=8)
    drain.source.reader.steer(1 / 16, False)
    unanswered, stands_for, steps, boxes, weights = deque(), 0.0, 400, 8, np.full(512, 8)
    for step in range(steps):
        for box in range(boxes):
            out.put(step, "mesh", origin=(box,), u=np.ones(16 * KB, "u1"), weight=weights)
        unanswered.append(sent := drain.blocks())
        stands_for += sum(len(block.span) / block.chance for block in sent)
        for block in unanswered.popleft() if len(unanswered) > 1 else ():
            block.put.answered(block, 5, taken=True)
        drain()
    assert stands_for == pytest.approx(boxes * steps * len(weights), rel=0.15)
