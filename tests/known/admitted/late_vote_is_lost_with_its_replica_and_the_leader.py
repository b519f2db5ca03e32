"""A late second vote is lost if its replica and the leader die together, before the next segment is filed.

Promised (I20): a version is undone for a split only if the replicas are evenly split.
Happens: in the simulator, one trainer of three trains alone during a cut. The second returns and computes the same versions. As soon as the leader has heard that, both die.
The third returns and takes a wrong step. Two against one are taken for a tie, and the run goes back to its last commit.
Cause: a late vote reaches the log state in etcd with the next segment (protocol/log/commit_log.py). Filing it at once would shorten that time, but a replica can always die before anybody has written its vote down.
`control`: they die a second later.
"""

import contextlib
import io
import sys

import _tools as tools


def judge(_):
    from tests.protocol.test_late_vote import heal

    from headrace.core.messages import Outvoted
    from tests.protocol.script import KEEPERS, story
    from tests.simulator.world import Broken

    try:
        with contextlib.redirect_stdout(io.StringIO()), story(lost_after_s=1.0) as run:
            for node in "node-1", "node-2":
                run.cut(node, ["node-0", *KEEPERS])
            run.wait(6)
            run.train(2)
            heal(run, "node-2")
            log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
            second, third = (run.loop(name).driver.machine for name in ("trainer-2", "trainer-1"))
            run.until(
                "its vote is heard",
                lambda: any(
                    v.trainer == second.id and v.version > third.version for v in log_state.late_voters
                ),
            )
            if "control" in sys.argv:
                run.wait(1)
            run.kill("trainer-2")
            run.restart(run.leader)
            run.train(1, within_s=15)
            heal(run, "node-1")
            run.spoil_next_update("trainer-1")
            run.next(Outvoted)
            run.wait(6)
    except Broken as broken:
        if "was undone, though" not in str(broken):
            raise
        return True, str(broken)
    return bool(run.restores), f"restores: {run.restores}"


if __name__ == "__main__":
    tools.main(judge)
