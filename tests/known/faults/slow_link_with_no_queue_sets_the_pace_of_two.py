"""8007. Of two nodes, a slow link still sets the pace if the leader's heartbeats do not queue behind its slices.

Promise (docs/reference/guarantees.md): a bad node or link "does not set the others' pace".

What happens, in the simulator: one node's link takes 0.4 s for the model, and passes small messages at once, as
under fair queueing. The run keeps an eighth of its pace. In the control they queue for up to 20 ms.

Cause: only the order of the two stagers' answers tells them apart (protocol/round/pair.py).
"""

from _rig import CONTROL, main


def check(top):
    from tests.simulator import grey
    from tests.simulator.grid import grid, watch

    with grid(2, compute_s=0.05, versions=20) as site:
        _, calm = watch(site, 4)
        (grey.queued_link if CONTROL else grey.thin_link)(site, "node-1", 0.4)
        site.world.run(6)
        _, versions = watch(site, 4)
    return versions < calm / 2, f"{versions} versions in 4 s, for {calm} before"


main(check)
