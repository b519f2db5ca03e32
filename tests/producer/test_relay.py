"""Hundreds of real feeders find their own places under one keeper, and find new ones."""

import resource

import numpy as np
import pytest

from headrace.core.stored.records import Phase, SignedOff

FEEDERS = 300


@pytest.fixture
def crowd(make_world):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    world = make_world(every_s=0.1)
    feeders = {f"node-{n}": world.feeder(f"node-{n}") for n in range(FEEDERS)}
    world.until(lambda: len(world.keeper.reports) == FEEDERS)
    return world, feeders


def test_records_go_up_and_the_end_comes_down(crowd):
    world, feeders = crowd
    assert len(world.keeper.children) == 16
    receipts = [world.producer(n, node).put(0, x=np.ones(4)) for n, node in enumerate(list(feeders)[::10])]
    world.until(lambda: all(receipt.staged for receipt in receipts))
    world.keeper.assignment.phase = Phase.CLOSING
    world.until(lambda: len(world.keeper.of(SignedOff)) == FEEDERS)
    world.keeper.assignment.phase = Phase.CLOSED
    world.until(lambda: world.closed == set(feeders))


def test_the_tree_heals_after_losing_relays_and_its_keeper(crowd):
    world, feeders = crowd
    relays = [node for node, feeder in feeders.items() if len(feeder.uplink._children)]
    for position, node in enumerate(relays[:8]):
        uplink = feeders.pop(node).uplink
        if position % 2:
            uplink.stop()
        else:  # frozen: its links stay up
            uplink._stopped = True
            uplink.on_message = lambda *_: None
    world.keeper.children.drop_all()
    world.keeper.assignment.term += 1
    world.keeper.assignment.phase = Phase.CLOSING
    world.until(lambda: set(world.keeper.last_batch) == {feeder.id for feeder in feeders.values()})
    assert len(world.keeper.of(SignedOff)) == FEEDERS - 8


def test_a_deposed_keeper_is_ignored(world):
    world.keeper.assignment.term = 2
    world.feeder()
    world.until(lambda: world.keeper.reports)
    world.keeper.assignment.term, world.keeper.assignment.phase = 1, Phase.CLOSED
    world.run_for(0.6)
    assert not world.closed
    world.keeper.assignment.term = 3
    world.until(lambda: world.closed)
