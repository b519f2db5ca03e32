"""A version that a second replica confirmed late is undone, if that one dies and a third gets it wrong.

Promised (P4): a version is not undone while a live trainer holds it.
Happens: in the simulator, one trainer of three trains alone during a cut. The second returns, computes the same versions, and dies. The third returns and takes a wrong step. The run goes back to its last commit.
Cause: protocol/late_votes.py counts a late vote only while a status tells of it, so two against one become a tie. A vote that was won is remembered, but not by the next leader.
`leader`: the second dies only once the third has been outvoted, and the leader is restarted.
`control`: the second trainer lives.
"""

import contextlib
import io
import sys

import _tools as tools


def judge(_):
    from headrace.core.messages import Outvoted
    from tests.protocol.script import KEEPERS, story
    from tests.protocol.test_late_vote import heal
    from tests.simulator.world import Broken

    try:
        with contextlib.redirect_stdout(io.StringIO()), story(lost_after_s=1.0) as run:
            for node in "node-1", "node-2":
                run.cut(node, ["node-0", *KEEPERS])
            run.wait(6)
            run.train(2)
            heal(run, "node-2")
            run.until("it is back", lambda: "trainer-2" in run.contributors(run.version))
            if "control" not in sys.argv and "leader" not in sys.argv:
                run.kill("trainer-2")
                run.wait(1)
            heal(run, "node-1")
            run.spoil_next_update("trainer-1")
            if "leader" in sys.argv:
                run.withhold_batches("trainer-1")  # so that its stager goes on telling of its dissent
            run.next(Outvoted)
            if "leader" in sys.argv:
                run.wait(0.5)
                run.kill("trainer-2")
                run.restart(run.leader)
            run.wait(6)
    except Broken as broken:
        if "was undone, though" not in str(broken):
            raise
        return True, str(broken)
    return bool(run.restores), f"restores: {run.restores}"


if __name__ == "__main__":
    tools.main(judge)
