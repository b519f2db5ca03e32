"""What a follower gets: only weights that are on record (C1), whole (C2), and none that were undone (I12)."""

from functools import partial

import numpy as np

from headrace.core.columns import checksum
from headrace.core.messages import Save, Saved, Standing
from headrace.core.stored.records import FileRef
from headrace.core.transfer.weight_tree import WeightsFile
from tests.protocol.script import story
from tests.simulator.network import Network
from tests.simulator.test_followers import Root, Watcher
from tests.simulator.world import World


def test_weights_that_a_replica_copied_out_before_it_lost_the_vote_reach_no_follower():
    with story(homes=(0, 1, 2), compute_s=0.4) as run:
        keepers = run.site.scenario.config.run.keepers
        watcher = Watcher(run.site.network, "desk", lambda each, failed: each.ask_keepers(keepers, failed))
        run.until("the follower has weights", lambda: len(watcher.got) > 1, within_s=10.0)
        giver = run.seen(Save, lambda save: save.weights)[-1].receiver
        run.spoil_next_update(giver)
        spoilt = run.next(Saved, sender=giver).message
        run.until("the follower goes on", lambda: watcher.version > spoilt.version, within_s=15.0)

        assert spoilt.state not in watcher.got.values()


def small_tree():
    network = Network(world := World(0, trace=False), 1e-3)
    root = Root(network)
    return world, root, partial(Watcher, network, find=lambda each, _: each.member.join(root.member))


def test_a_file_that_changed_in_the_stagers_memory_is_whole_for_no_follower():
    world, root, follower = small_tree()
    followers, data = [follower(f"desk-{n}") for n in range(3)], np.zeros(300_000, np.uint8)
    world.run(2.0)
    file = FileRef("checkpoint", 0, checksum(data), len(data))
    data[1000] = 1  # before the checks of the chunks are taken, so no link notices
    root.branch.offer(WeightsFile(file, data, len(data)))
    world.run(2.0)
    assert not any(each.got for each in followers)

    root.publish()
    world.run(3.0)
    assert all(each.got == root.files for each in followers)


def test_a_newcomer_is_not_sent_the_version_that_a_restore_has_undone():
    world, root, follower = small_tree()
    follower("early")
    checkpoint, undone = root.publish(), root.publish()
    world.run(1.0)
    root.branch.stand(Standing(checkpoint, (undone + 1, checkpoint)))
    late = follower("late")
    world.run(1.0)
    restored = root.publish()
    world.run(1.0)

    assert list(late.got) == [restored]
