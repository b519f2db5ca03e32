"""N110. A follower that is slow only in sending sets the pace of those below it.

Promise: one slow follower does not hold up the others.

What happens, in the simulator: the first of twelve followers has a thin outbound link. In the control it is thin both
ways, which is the worse fault.

Cause: a parent finds a child slow only by what that child receives (core/transfer/weight_tree.py).
"""

from _rig import CONTROL, main


def check(top):
    from tests.simulator.network import Network
    from tests.simulator.test_followers import Root, Watcher
    from tests.simulator.world import World

    network = Network(world := World(0, trace=False), 1e-3)
    root, watchers = Root(network), []
    for n in range(12):
        watchers.append(Watcher(network, f"desk-{n}", lambda each, _: each.member.join(root.member)))
        world.run(0.5)
    network.bytes_per_s, network.one_way = {"desk-0": 30_000}, {} if CONTROL else {"desk-0": "out"}
    for _ in range(60):
        version = root.publish()
        world.run(1.0)
    behind = sum(each.version < version - 2 for each in watchers[1:])
    return behind > 0, f"{behind} of the 11 sound followers are over two versions behind"


main(check)
