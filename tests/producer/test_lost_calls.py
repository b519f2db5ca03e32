"""A call of `forget` outlives its rank and its feeder."""

import sys

import numpy as np
import pytest

from headrace.core.stored.records import RankOpened
from headrace.ring.lost_calls import all_calls
from tests.producer.rig import each_client


@each_client
@pytest.mark.parametrize("last", [9, sys.maxsize])
def test_a_call_with_no_feeder_is_reported_by_the_next(world, last, monkeypatch):
    monkeypatch.setenv("HEADRACE_START", "4")
    out = world.producer()
    for step in 7, 8, 6:
        out.put(step, x=np.ones(3))
    out.forget(5, last)
    world.until(lambda: all_calls(world.run.directory))
    (call,) = all_calls(world.run.directory)
    assert (call.first, call.last, call.step, call.attempt.start, call.attempt.rewinds) == (5, last, 6, 4, 1)
    world.feeder()
    world.until(lambda: world.keeper.calls)  # from the note
    out.put(7, x=np.ones(3))
    world.until(lambda: len(world.keeper.calls) == 2)  # and now from the ring
    assert world.keeper.calls == [call, call] and world.keeper.of(RankOpened)[-1].attempt == call.attempt
    out.close()
