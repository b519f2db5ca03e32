"""Of three replicas, one takes a wrong step while the two sound ones are out of reach, and its result becomes the version.

Promised (P3): a replica that is corrupted by a fault "is caught before a gradient from its wrong weights is in a version, and before it is saved or copied".
Happens: in the simulator, the sound trainers' stagers are cut off from every other machine for 8 s. The trainers live throughout.
Cause: protocol/round/coordinator.py, `_electorate`. A replica has no vote once its stager has been declared lost, or has had nothing of an update for a second (`CutOff`
in protocol/round/quorums.py). Nobody can tell such a replica from a dead one, and training is promised to go on with one trainer.
`control`: the cut lasts 2 s, which is less than `lost_after_s`.
"""

import contextlib
import io
import sys

import _tools as tools


def judge(_):
    from tests.protocol.script import KEEPERS, story
    from tests.simulator.world import Broken

    try:
        with contextlib.redirect_stdout(io.StringIO()), story() as run:
            for trainer in "trainer-1", "trainer-2":
                run.loop(trainer).busy = "after", 1.0
            run.until(
                "both are busy", lambda: run.loop("trainer-1").is_busy and run.loop("trainer-2").is_busy
            )
            run.spoil_next_update("trainer-0")
            for node in "node-1", "node-2":
                run.cut(node, ["node-0", *KEEPERS])
            run.wait(2 if "control" in sys.argv else 8)
            run.site.network.cuts.clear()
            run.site.network.retry(within_s=0.0)
            run.train(10, within_s=20)
    except Broken as broken:  # the simulator holds each swap against the replicas that are alive
        if "a wrong step became" not in str(broken):
            raise
        return True, str(broken)
    return False, "the wrong step was outvoted"


if __name__ == "__main__":
    tools.main(judge)
