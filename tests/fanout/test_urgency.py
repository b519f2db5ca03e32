"""A feeder says that its blocks are urgent before waiting would cost samples, and only then."""

import pytest
from msgspec.structs import replace

from tests.fanout.test_claims import Node


def is_urgent(run):
    """As the sender would be told. It has no stager to send to, so the test goes on playing the network."""
    run.feeder._read()
    return run.feeder._sender.is_urgent


@pytest.mark.parametrize("runs", [1, 2])
@pytest.mark.parametrize(("steps_of_room", "slots"), [(16, 1024), (64, 96)], ids=["bytes", "slots"])
def test_a_run_that_sends_only_when_it_is_urgent_loses_nothing(steps_of_room, slots, runs):
    node = Node(0, steps_of_room, slots)
    *_, run = [node.attach() for _ in range(runs)]
    said = []
    for _ in range(60):
        run.sends = is_urgent(run)
        said.append(run.sends)
        node.advance()
    assert 0 < sum(said) <= len(said) / 2
    assert all(set(fates[step]) == {"sent"} for fates in node.finish() for step in range(59))


def test_nothing_is_urgent_once_an_overload_is_proved():
    node = Node(0)
    (run := node.attach()).sends = False
    node.advance(6)
    assert is_urgent(run)
    run.feeder._hear(replace(run.feeder._news, overload_rate=0.5))
    assert not is_urgent(run)
