"""N88. A node that is paused for 18 ms in every 20 is left out only on and off.

Promise (docs/reference/guarantees.md): a throttled node "does not set the others' pace".

What happens, in the simulator: the seven other nodes keep 0.83 to 0.89 of their gradients, and all if it is out. The control has no pauses.

Cause: once it is sidelined no round waits for it, so it runs up no debt and comes back (protocol/round/slow_nodes.py).
"""

from _rig import CONTROL, main


def check(top):
    from tests.simulator import grey
    from tests.simulator.grid import grid
    from tests.simulator.test_grey import SLOW, healthy_rate

    with grid(8, compute_s=0.05, versions=20) as site:
        calm = healthy_rate(site, 2)
        if not CONTROL:
            grey.throttle(site, SLOW, 0.018, 0.002)
        site.world.run(3)
        kept = healthy_rate(site, 4) / calm
    return kept < 0.95, f"the others kept {kept:.2f} of their gradients"


main(check)
