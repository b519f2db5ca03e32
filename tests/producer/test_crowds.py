"""Steps with more puts than the ring has records for."""

import time
from itertools import count

import numpy as np
import pytest

from headrace.core.stored.records import Offered, RankClosed, Unrecorded
from headrace.producer.budget import Stopwatch
from headrace.ring.declaration import declare
from tests.producer.rig import each_client
from tests.producer.test_late import BOX, costed_rank, rank_with_slots
from tests.producer.test_unruly import at_each_call


def await_records(world, receipts):
    unstaged = list(receipts)

    def are_staged():
        while unstaged and unstaged[-1].staged:
            unstaged.pop()
        return not unstaged

    world.until(are_staged)


@each_client
def test_a_rank_has_at_most_256_kinds(world):
    out = world.producer()
    out.declare("mesh", tile=(2, 2))
    for kind in range(255):
        out.put(0, str(kind), x=BOX)
    for call in (lambda: out.put(0, "more", x=BOX), lambda: out.declare("more", bunch=2)):
        with pytest.raises(ValueError, match="at most 256 kinds"):
            call()
    assert out.put(1, "mesh", x=BOX).kept and out.put(1, "254", x=BOX).kept


@each_client
def test_every_part_of_a_crowded_mesh_has_its_turn_and_every_sample_is_counted(make_world, monkeypatch):
    # Python needs most of a step's 400 ms for these puts, so on a busy machine the deadline would decide.
    began = time.monotonic()
    slow = Stopwatch(lambda: began + (time.monotonic() - began) / 10)
    monkeypatch.setattr("headrace.producer.producer.Stopwatch", lambda *_: slow)
    world = make_world("", groups=1, members=1, every_s=0.002)
    world.feeder()
    out, x, kept = world.producer(), np.zeros(1), np.zeros((2, 6000))
    for step in range(6):
        receipts = [out.put(step, kind, x=x) for kind in "ab" for _ in kept[0]]
        assert [receipt.first for receipt in receipts] == 2 * list(range(6000))
        kept += np.reshape([receipt.kept * (step > 0) for receipt in receipts], kept.shape)
        await_records(world, receipts)
    assert kept.reshape(24, -1).sum(1).min() > 0
    out.close()
    world.until(lambda: world.keeper.of(RankClosed))
    tallies = {row.serial: row.samples for row in world.keeper.of(Unrecorded)}
    assert len(world.keeper.of(Offered)) + sum(tallies.values()) == 6 * 12_000


@each_client
def test_a_put_that_is_only_counted_is_still_checked(world):
    out, x = world.producer(), np.zeros(1)
    out.declare("k", tile=(1,), target_after=1)
    receipts = [out.put(0, "k", x=x, origin=(n,)) for n in range(9000)]
    assert receipts[-1].dropped == {"ring_full": 1} and receipts[-1].indices("ring_full").tolist() == [0]
    with pytest.raises(ValueError, match="an `origin` of its own"):
        out.put(0, "k", x=x, origin=(8999,))
    with pytest.raises(ValueError, match="Keep the fields"):
        out.put(0, "k", x=x.astype("f4"), origin=(9000,))
    assert out.put(0, "k", x=x, origin=(9000,)).first == 9000


@each_client
def test_puts_that_are_only_counted_are_told_apart_by_their_names_and_shapes(world):
    out = world.producer()
    out.declare("k", tile=(2,))
    sizes = [2 + n % 600 for n in range(10_000)]
    assert [out.put(0, "k", x=np.zeros(size)).offered for size in sizes] == [-(-size // 2) for size in sizes]
    for wrong in {"y": np.zeros(2)}, {"x": np.zeros((2, 1))}, {"x": np.zeros(1)}, {"x": np.zeros(2, "i8")}:
        for _ in range(2):
            with pytest.raises(ValueError, match=r"Keep the fields|at least as large"):
                out.put(0, "k", **wrong)


def test_later_steps_hold_time_back_for_counting_and_still_keep_some_boxes():
    rank, tick = costed_rank(0.5e-6)
    with at_each_call(tick):
        for step in range(3):
            kept = sum(rank.put(step, "a", {"x": BOX}).kept > 0 for _ in range(12_000))
            assert kept > 200 and rank.budget.spent_s < 0.5
    calls = count()
    with at_each_call(lambda: next(calls)):
        for _ in range(12_000):
            rank.put(2, "a", {"x": BOX})
    assert next(calls) < 12_000 * 50


class Tensor:
    dtype, shape = "float32", BOX.shape

    def __array__(self, dtype=None, copy=None):
        return BOX


@pytest.mark.parametrize(
    ("step", "more"),
    [(np.int64(0), {}), (0, {"flag": True}), (0, {"x": Tensor()}), (0, {"origin": np.array([0, 4])})],
    ids=["NumPy's step", "a flag", "a tensor", "NumPy's origin"],
)
def test_a_put_that_is_only_counted_goes_the_short_way_whatever_its_types(step, more):
    (rank, _), calls = rank_with_slots(64), count()
    rank.declare("mesh", declare(tile=(2, 2)))
    for _ in range(100):
        rank.put(step, "mesh", {"x": BOX} | more)
    with at_each_call(lambda: next(calls)):
        rank.put(step, "mesh", {"x": BOX} | more)
    assert next(calls) < 45
