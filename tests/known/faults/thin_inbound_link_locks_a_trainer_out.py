"""8032. Behind a thin inbound link a trainer contributes nothing, and its loop never comes round to leaving.

Promises (docs/reference/guarantees.md): "Trainers join and leave", and "a trainer that is always slow still contributes".

What happens, in the simulator: one link of five carries an update in two rounds' time. That node's trainer applies
updates ever further behind the run, and is given no batch. In the control the link is thin outwards.

Cause: a loop goes on only at the current version, and no round waits for a sidelined node to reach that.
"""

from _rig import CONTROL, main


def check(top):
    from tests.simulator import grey
    from tests.simulator.grid import grid

    with grid(5, compute_s=0.05) as site:
        grey.thin_link(site, "node-3", 0.1, "out" if CONTROL else "in")
        site.world.run(5)
        leaver = site.posts["trainer-3"]
        leaver.holds, leaver.program.leaving = 1, True
        site.world.run(10, lambda: not leaver.alive)
        return leaver.alive, f"10 s after it was to leave, the trainer is alive: {leaver.alive}"


main(check)
