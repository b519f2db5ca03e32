"""Known bug N5: with over four nodes, peers that die before they confirm one update undo all since the last commit.

The promise (docs/concepts.md): a trainer's death loses "Nothing, unless it was the last".

What happens: five nodes train. Four trainers freeze in `step`, after their gradients have gone, and are killed
and started again. The fifth applies that update and lives on, and every version since the last commit is undone.
Losing the one unconfirmed version would pass. The control has four nodes, of which three do the same.

The cause: `Vote.terms` (protocol/round/vote.py) lets replicas do without a copy of the version before in a run
of over four nodes. The survivor can then neither repeat its step nor go back, and `Restores.consider`
(protocol/recovery/restores.py) restores the last commit.
"""

import time

from _rig import CONTROL, main, until


def judge(c):
    nodes = c.begin(4 if CONTROL else 5, checkpoint_every_s=600, grace_ms=5000)
    until(60, lambda: c.held() > 60, "60 versions")
    others = [f"trainer-{node}" for node in nodes[1:]]
    c.order("trainer-n0.slow")  # so that each round stays open after the others have submitted
    time.sleep(4)
    version = c.held()
    until(30, lambda: c.held() > version, "a round to begin")
    time.sleep(1)
    for name in others:
        c.order(f"{name}.freeze")
    until(30, lambda: len(c.notes("frozen")) == len(others), "the others to freeze")
    confirmed = c.held(others[0])
    until(30, lambda: c.held("trainer-n0") > confirmed, "the survivor to apply the update")
    c.kill(*others)
    c.revoke("trainer-n0.slow")
    since = time.time()
    for node in nodes[1:]:
        c.trainer(node)
    until(120, lambda: len(c.contributors(since)) == len(nodes), "all to train again")
    lost = [version for version in c.undone() if version <= confirmed]
    return bool(
        lost
    ), f"one trainer lived throughout; {len(lost)} of {confirmed} confirmed versions were undone"


main(judge)
