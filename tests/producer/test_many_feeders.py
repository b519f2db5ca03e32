"""How a feeder sends when it is told that it is one of many."""

import numpy as np
import pytest

SAMPLE_BYTES = 64 << 10


def put_as_one_of(world, feeders, samples):
    world.keeper.assignment.feeders, world.keeper.assignment.block_bytes = feeders, SAMPLE_BYTES
    feeder = world.feeder()
    world.until(lambda: feeder.feeders == feeders)
    with world.producer() as out:
        receipt = out.put(0, x=np.zeros((samples, SAMPLE_BYTES), np.uint8))
    assert receipt.kept == samples
    return receipt


@pytest.mark.parametrize(
    ("feeders", "is_direct", "blocks"), [(255, False, [0, 0, 0, 16]), (256, True, [4] * 4)]
)
def test_among_hundreds_of_feeders_a_small_step_takes_one_hop_in_short_turns(
    make_world, feeders, is_direct, blocks
):
    world = make_world(groups=1, members=4)
    receipt = put_as_one_of(world, feeders, 16)
    world.until(lambda: len(world.delivered(receipt)) == 16)
    assert {block.direct for stager in world.stagers for block, _ in stager.blocks} == {is_direct}
    assert sorted(len(stager.blocks) for stager in world.stagers) == blocks
