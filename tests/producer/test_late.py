"""Puts that come after their step's time is spent."""

import sys
import threading
from itertools import count
from random import Random

import numpy as np
import pytest

from headrace import Ragged
from headrace.core.config import Config
from headrace.producer.budget import Stopwatch
from headrace.producer.declaration import declare
from headrace.producer.rank import Rank
from headrace.ring import layout as ring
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
            rank.is_out_of_time = lambda step: False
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
