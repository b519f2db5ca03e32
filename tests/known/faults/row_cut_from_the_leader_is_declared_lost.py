"""2030. A row of one that is cut from the leader alone is declared lost, with its samples.

Promise (check/promises.md, D13): "A fault elsewhere costs a live stager none of its samples".

What happens, in the simulator: one node of four reaches every other stager and both other keepers. In the control
the rows have two members.

Cause: the leader asks a row only through its own members, and no row of one has a relay to lend (`lend_relays`).
"""

from _rig import CONTROL, main


def check(top):
    from tests.protocol.script import story

    with story(homes=(0, 1, 2, 3), group_size=1 + CONTROL) as run:
        view = run.site.posts["stager-0"].program.view
        before = set(view.members)
        run.cut(run.leader, ["node-3"])
        run.wait(8)
        lost = before - view.members.keys()
    return bool(lost), f"{len(lost)} stagers were declared lost"


main(check)
