"""7036. One node that keeps falling silent for a moment keeps a run from going back to its checkpoint.

Promise: "New versions come again once a majority of keepers and one trainer are up."

What happens, in the simulator: all stagers and trainers restart, and one stager is paused for 0.3 s in each 0.7 s.
In the control it is not.

Cause: each silence counts as that of a node that may hold unsaved versions, and begins its wait anew
(protocol/recovery/absences.py).
"""

from _rig import CONTROL, main


def check(top):
    from tests.protocol.script import story

    with story(waits={"wait_for_node_s": 10}) as run:
        run.restart(*(f"{role}-{n}" for role in ("stager", "trainer") for n in range(3)))
        for _ in range(40):
            run.wait(0.4)
            run.pause(*["stager-2"] * (not CONTROL))
            run.wait(0.3)
            run.resume("stager-2")
    return not run.restores, f"{len(run.restores)} restores in 28 s, where a node is awaited for 10 s"


main(check)
