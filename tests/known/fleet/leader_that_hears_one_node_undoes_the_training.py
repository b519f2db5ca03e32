"""A cut between the leader and all training nodes but one stops training for a minute, and then undoes it.

The promises: "New versions come again once a majority of keepers and one trainer are up" (docs/reference/guarantees.md),
within 16 s of a cut (check/promises.md, R2); a leader is replaced if it "is cut off from the trainers"
(docs/protocol.md); and the fault of one keeper of three loses "Nothing" (docs/concepts.md). The stated exception (N5) is
for nodes that die, or are frozen at a stop's deadline. Here no process dies or pauses.

What happens: five nodes train. The switch stops passing packets between the leader and four of them, after a version's
gradients are in and before their votes on it are. It may take a few tries to hit that moment. Both other keepers reach
all five nodes, and the four keep calling them. Nobody takes over. No version is made for `wait_for_node_s`, and the
leader then says "Nobody can confirm version N", and undoes all since the last commit. In the control the leader is cut
off from all five, so that another takes over, and nothing is undone.

The cause: with over four nodes the one replica in reach has no copy, so the vote is stuck. But it counts as a trainer
for `Membership.is_deaf` (protocol/run/membership.py), and as a replica for `is_lacking` in `Restores.consider`
(protocol/recovery/restores.py), which reads `node.replicas` and not `Commits.donors`. So `lacks_after` stays None, and
`Election._is_better_placed` (protocol/log/election.py) finds no reason for a standby to take over.
"""

import time

from _rig import CONTROL, main, until, within


def judge(c):
    c.begin(5, keepers=3, group_size=2, checkpoint_every_s=600, env={"PUT": 128, "COMPUTE_S": 0.005})
    time.sleep(3)
    began_at, cuts = time.time(), 0
    while cuts < (4 if CONTROL else 25) and time.time() < began_at + 90:
        since = time.time() + 0.5
        until(40, lambda: len(c.contributors(since)) == 5, "all to train")
        leader, alone, cuts = c.leader(), min(c.rows(), key=len), cuts + 1
        c.cut([leader], [node for node in c.nodes if CONTROL or node not in alone])
        since = time.time()
        if not within(16, lambda: len(c.made_at(since + 0.3)) > 2):
            break
        c.mend()
    else:
        return False, f"training went on after each of {cuts} cuts"
    reached = c.held()
    within(75, lambda: len(c.made_at(since + 0.3)) > 2)
    still_s = c.longest_gap(since)
    time.sleep(2)
    undone = sum(not v.survives and v.restores is None for v in c.ledger().versions())
    alive = sum(map(c.is_alive, c.named("trainer")))
    return (
        True,
        f"at cut {cuts} training stood still for {still_s:.0f} s, and {undone} versions of {reached} were undone, with {alive} trainers of 5 alive",
    )


main(judge)
