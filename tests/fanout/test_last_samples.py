"""How long an attached run has for its last samples, and how long the first run waits for it."""

from math import inf
from unittest.mock import Mock

import pytest

from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from headrace.feeder.outlets import Outlets, RunOutlet
from headrace.launch.lifecycle import STOP_PATIENCE_S
from headrace.launch.rundir import create_run
from tests.fanout.test_claims import Node, total

STEPS = 30


class Ending:
    """Two runs, neither of which has sent anything when the stream ends."""

    def __init__(self, directory):
        create_run(directory, {})
        self.node = node = Node(0, steps_of_room=4 * STEPS, slots=1024)
        self.first, self.other = node.attach(), node.attach()
        self.first.sends = self.other.sends = False
        node.advance(STEPS)
        node.rank.close("finished")
        self.first.sends = self.other.sends = True
        self.outlets = Outlets(node.host, Run.open(directory), "node", "127.0.0.1", self.first.feeder)
        self.outlets._outlets["other"] = RunOutlet(Mock(), Mock(), self.other.feeder)
        self.first.phase = Phase.DRAINING
        self.first.hear({})

    def play(self, seconds, first_blocks, other_blocks):
        """Each sends so many blocks a second. Returns whether the first run is free to close."""
        for _ in range(seconds):
            self.first.work(first_blocks)
            self.other.work(other_blocks)
            self.outlets._tick()
            self.node.now += 1
        return self.outlets.are_done()

    def lost(self):
        return total(self.other.check(self.node.receipts))["run_ended"]


@pytest.fixture
def ending(tmp_path):
    return Ending(tmp_path)


@pytest.mark.parametrize("first_blocks", [0, 1])
def test_an_attached_run_has_as_long_as_the_first_takes(ending, first_blocks):
    assert not ending.play(25, first_blocks, 0) and ending.first.feeder.is_sending
    assert ending.play(3, inf, inf) and not ending.lost()


def test_one_that_still_moves_outlasts_the_first(ending):
    assert not ending.play(12, inf, 1)
    assert ending.play(3, inf, inf) and not ending.lost()


@pytest.mark.parametrize("files", [False, True])
@pytest.mark.parametrize(("other_blocks", "seconds"), [(0, 10), (1, 20)])
def test_one_that_is_silent_or_slow_holds_the_first_up_for_less_than_a_stops_patience(
    ending, other_blocks, seconds, files
):
    ending.other.files = files
    assert ending.play(seconds, inf, other_blocks) and seconds < STOP_PATIENCE_S
    ending.other.files = True
    ending.other.work()
    assert ending.lost()


@pytest.mark.parametrize("how", ["a deadline", "a signal"])
def test_none_outlasts_a_first_run_that_must_end(ending, how):
    assert not ending.play(8, 1, 1)
    if how == "a deadline":
        ending.first.phase = Phase.CLOSING
        ending.first.hear({})
    else:
        ending.outlets.are_done(must_hurry=True)
    assert ending.play(2, 1, 1) and ending.lost()
