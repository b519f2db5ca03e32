"""2030. A row that is cut from the leader alone is declared lost, with its samples.

Promise (check/promises.md, D13): "A fault elsewhere costs a live stager none of its samples".

What happens, in the simulator: one row of three reaches every other stager and both other keepers. In the control
one of its members still reaches the leader.

Cause: the leader asks a row only through its own members (keeper/relays.py), and a standby takes over only for
more nodes than the leader hears (protocol/log/callers.py).
"""

from _rig import CONTROL, main


def check(top):
    from tests.simulator.grid import grid, rows

    with grid(9) as site:
        view = site.posts["stager-0"].program.view
        before, row = set(view.members), next(row for row in rows(site) if "node-0" not in row)
        leader, behind = frozenset([f"keeper-{site.truth.pointer.keeper}"]), frozenset(row[CONTROL:])
        site.network.cuts += [(leader, behind), (behind, leader)]
        site.world.run(site.scenario.config.run.lost_after_s + 3)
        lost = before - view.members.keys()
    return bool(lost), f"{len(lost)} stagers were declared lost"


main(check)
