"""Ranks of either library, on two nodes, feeding a second run over the real wire."""

from contextlib import closing

import numpy as np

from headrace.core.records import SignedOff
from headrace.launch.attachment import Attachment
from tests.producer.rig import World, each_client


@each_client
def test_an_attached_run_gets_its_own_share_of_the_same_bytes_and_is_signed_off_from(world, tmp_path):
    def until(condition):
        world.until(lambda: (other.run_for(0.01), condition())[1])

    (tmp_path / "other").mkdir()
    with closing(World(tmp_path / "other", "id = 1")) as other:
        other.keeper.assignment.keep_rate = 0.25
        attachment = Attachment(other.run, world.run)
        attachment.ask_for_samples(other.run)
        for node in "ab":
            world.feeder(node)
            world.feeders[node][0].outlets.watch()
        ranks = [world.producer(rank, node) for rank, node in enumerate("ab")]
        # Each ring has then been steered by both.
        until(lambda: all(len({seen.rank for seen in w.keeper.sightings}) == 2 for w in (world, other)))
        for seed, out in enumerate(ranks):
            x = np.random.default_rng(seed).random((64, 8192))  # several chunks
            receipt = out.put(0, x=x)
            until(lambda receipt=receipt: len(other.fates(receipt)["staged"]) == 16 and receipt.staged)
            assert world.delivered(receipt) == {index: {"x": x[index].tobytes()} for index in range(64)}
            shed = other.fates(receipt)["keep_rate"]
            assert other.delivered(receipt) == {i: {"x": x[i].tobytes()} for i in set(range(64)) - shed}
        attachment.close()
        until(lambda: len(other.keeper.of(SignedOff)) == 2)
        receipt = ranks[0].put(1, x=x)
        until(lambda: receipt.staged)
        assert len(world.delivered(receipt)) == 64 and not other.fates(receipt)
