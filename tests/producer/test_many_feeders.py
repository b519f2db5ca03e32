"""How a feeder sends when it is told that it is one of many."""

from contextlib import contextmanager

import numpy as np
import pytest

from headrace.feeder import sender

SAMPLE_BYTES = 64 << 10


@contextmanager
def put_as_one_of(world, feeders, samples):
    world.keeper.assignment.feeders, world.keeper.assignment.block_bytes = feeders, SAMPLE_BYTES
    feeder = world.feeder()
    world.until(lambda: feeder.feeders == feeders)
    with world.producer() as out:
        receipt = out.put(0, x=np.zeros((samples, SAMPLE_BYTES), np.uint8))
        assert receipt.kept == samples
        yield receipt


@pytest.mark.parametrize(
    ("feeders", "is_direct", "blocks"), [(255, False, [0, 0, 0, 16]), (256, True, [4] * 4)]
)
def test_among_hundreds_of_feeders_a_small_step_takes_one_hop_in_short_turns(
    make_world, feeders, is_direct, blocks
):
    world = make_world(groups=1, members=4)
    with put_as_one_of(world, feeders, 16) as receipt:
        world.until(lambda: len(world.delivered(receipt)) == 16)
    assert {block.direct for stager in world.stagers for block, _ in stager.blocks} == {is_direct}
    assert sorted(len(stager.blocks) for stager in world.stagers) == blocks


@pytest.mark.parametrize(("load", "links"), [(0.25, 2), (1, 2), (3, 6)])
def test_a_heavy_node_has_more_of_the_stagers_scarce_places(make_world, monkeypatch, load, links):
    monkeypatch.setattr(sender, "PATIENCE_S", 600)
    world = make_world(groups=8, members=1)
    world.keeper.assignment.burst_bytes = 64 * SAMPLE_BYTES / load
    for stager in world.stagers:
        stager.answering, stager.credit = False, SAMPLE_BYTES
    with put_as_one_of(world, 64, 64):
        world.until(lambda: sum(len(stager.blocks) for stager in world.stagers) >= links)
        assert sum(len(stager.links) for stager in world.stagers) == links
