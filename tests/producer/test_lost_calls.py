"""A call of `forget` outlives its rank and its feeder."""

import sys

import numpy as np
import pytest

from headrace.core.attempts import RankAttempt
from headrace.core.stored.forgetting import Recanted
from headrace.core.stored.records import RankOpened
from headrace.ring.lost_calls import all_calls, leave_calls, notes_of_calls
from tests.producer.rig import each_client, errands_done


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


def test_notes_go_once_all_of_their_calls_are_filed(world):
    """Or every leader would read one for each rank and start."""
    leave_calls(world.run, "node", [Recanted(0, 1, 5, 9, 6, RankAttempt(1))])
    world.feeder()
    world.until(lambda: not notes_of_calls(world.run.directory))
    assert len(world.keeper.calls) == 1

    world.keeper.confirming = False
    with errands_done(), world.producer() as out:
        out.forget(7, 9)
    world.until(lambda: len(world.keeper.calls) == 2)
    (service, _), noted = world.feeders["node"], world.keeper.calls[1:]
    service._notes.forget_rings([])
    service._notes.finish()
    assert all_calls(world.run.directory) == noted
    world.keeper.confirming = True
    world.until(lambda: not notes_of_calls(world.run.directory))
