"""Samples given as long Python lists, which NumPy would read in one call however long that took."""

import array
from collections import UserList, deque
from itertools import count
from random import Random

import numpy as np
import pytest

from headrace import Ragged
from headrace.core.settings.config import Config
from headrace.core.stored.records import Offered
from headrace.producer.budget import Stopwatch
from headrace.producer.gather import Fields, array_in_time
from headrace.producer.rank import Rank
from headrace.producer.whole import Whole
from headrace.ring import layout as ring
from headrace.ring.declaration import declare
from tests.producer.test_ring import MB

LONG = 10_000


@pytest.mark.parametrize(
    "value",
    [
        list(range(LONG)),
        range(LONG),
        [*range(LONG), 0.5],
        [*[True] * LONG, 2, 1j],
        [*range(LONG), *[2**63 + 1] * LONG],
        [*[np.float32(0.1)] * LONG, np.int8(3)],
        [*["a"] * LONG, "longer"],
        [1, *[0.5] * LONG, "a"],
        [2**53 + 1, *[0.5] * LONG, np.longdouble(1)],
        [np.int8(1), *[np.uint8(1)] * LONG, np.float16(1)],
        [*[np.float16(1)] * LONG, *[np.int8(1), np.uint8(1)] * LONG],
        [[1, *[0.5] * LONG], ["a"] * (LONG + 1)],
        [(row, -row, 0.25) for row in range(LONG)],
        [list(range(LONG)), [0.5] * LONG],
        [np.full((2, LONG), row, np.int16).T for row in range(3)],
        [np.ones(LONG, ">f4")] * 2,
        [np.ones(LONG, np.dtype([("a", "u1"), ("b", "f8")], align=True))] * 2,
        [[]] * LONG,
        deque(range(LONG)),
        deque([1, *[0.5] * LONG, "a"]),
        [deque(range(LONG)), UserList([0.5] * LONG)],
        [array.array("h", range(LONG)), bytearray(LONG)],
    ],
    ids=lambda _: "",
)
def test_a_list_that_is_read_in_parts_is_what_numpy_makes_of_it(value):
    read, expected = array_in_time("x", value, lambda: False), np.asarray(value)
    assert read.dtype == expected.dtype and np.array_equal(read, expected)


@pytest.mark.parametrize(
    "value", [[*range(LONG), None], [*[[1]] * 4096, *[[1, 2]] * 4096], [[0] * LONG, [0]], [[0] * LONG, 0]]
)
def test_and_what_numpy_refuses_is_refused(value):
    with pytest.raises((TypeError, ValueError), match="Give `x`"):
        array_in_time("x", value, lambda: False)


@pytest.mark.parametrize(
    "field",
    [
        lambda numbers: [numbers, np.ones(1)],
        lambda numbers: [np.ones(1), numbers],
        deque,
        lambda numbers: [UserList(numbers)],
        lambda numbers: Ragged(deque(numbers), [0, len(numbers)]),
        lambda numbers: [[numbers], [numbers]],
        lambda numbers: Ragged(numbers, [0, 1, len(numbers)]),
        lambda numbers: [np.ones(1), *[numbers[:4000]] * 300],
    ],
)
def test_reading_one_heeds_the_deadline(field):
    read = []

    class Number:
        """The clock below takes each to cost 10 microseconds."""

        def __float__(self):
            return 1.0

        def __array__(self, dtype=None, copy=None):
            read.append(self)
            return np.array(1.0)

    geometry = ring.Geometry()
    buffer = bytearray(geometry.data_at + MB)
    rank = Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: len(read) * 1e-5), Random(0))
    value = field([Number() for _ in range(200_000)])
    for kind in map(str, range(20)):
        assert rank.put(0, kind, {"x": value, "y": np.ones(len(value))}).dropped == {"deadline": len(value)}
    assert rank.budget.spent_s <= 0.5


def test_an_unread_list_settles_no_dtype_and_what_can_be_checked_without_it_still_is():
    geometry, endless = ring.Geometry(), range(2**40)
    buffer = bytearray(geometry.data_at + MB)
    rank = Rank(Config(), 0, buffer, geometry, Stopwatch(count(0, 0.01).__next__), Random(0))
    assert rank.put(0, "a", {"x": [endless]}).dropped == {"deadline": 1}
    assert rank.put(1, "a", {"x": [np.ones(1, np.int8)]}).dropped == {}
    wrong = [{"x": Ragged(endless, offsets)} for offsets in ([5, 1], [], [0.0, 1.0], [0, 2**41])]
    for fields in [*wrong, {"typo": [endless]}]:
        with pytest.raises(ValueError, match=r"offsets|Keep the fields"):
            rank.put(2, "a", fields)


def test_a_feeder_records_the_drop_of_an_unread_list_and_sends_a_read_one(world):
    world.feeder()
    out = world.producer()
    assert out.put(0, x=range(2**30)).dropped == {"deadline": 2**30}
    receipt = out.put(1, "read", x=[list(range(LONG))])
    world.until(lambda: receipt.staged)
    assert world.delivered(receipt) == {0: {"x": np.arange(LONG).tobytes(), "x.rows": LONG}}
    world.until(lambda: [row.put.count for row in world.keeper.of(Offered)] == [2**30, 1])


def test_masked_cells_are_refused_wherever_they_lie():
    masked, whole = np.ma.masked_equal([[1.0, 9.0]], 9), np.ma.masked_equal([[1.0, 2.0]], 9)
    cut = declare(tile=(1, 1)).cut

    class Variable:
        """As netCDF4's."""

        def __array__(self, dtype=None, copy=None):
            return masked

    for value in (
        masked,
        Variable(),
        [Variable()],
        [[Variable()]],
        [[[whole, Variable()]]],
        [[Variable()] * LONG],
        [[1, np.ma.masked_equal(9, 9)]],
        UserList([[Variable()]]),
        Ragged([Variable()], [0, 1]),
        deque([masked[0]]),
        [masked],
        [[masked[0]]],
        [[masked[0]] * LONG],
        Ragged(masked, [0, 1]),
        np.ma.masked,
    ):
        with pytest.raises(ValueError, match="Fill the masked cells of `x`"):
            Fields({"x": value, "y": np.ones(1)}, lambda: False)
    with pytest.raises(ValueError, match="Fill the masked cells of `x`"):
        Whole(cut, (0, 0), {"x": masked})
    assert Whole(cut, (0, 0), {"x": whole}).count == 2


def test_what_could_not_be_read_in_time_is_refused_at_once():
    with pytest.raises(TypeError, match="at most 4096 letters"):
        Fields({"x": [["a" * 5000, "b"]]}, lambda: False)
    with pytest.raises(TypeError, match="one whole array"):
        Whole(declare(bunch=1).cut, (0,), {"x": deque([0.5])})
