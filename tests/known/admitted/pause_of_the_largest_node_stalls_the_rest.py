"""A 2 s pause of a node that has more than half of the trainers costs the others all of it.

Promised: "a pause of one process or node costs the others a small part of its length".
Happens: in the simulator, with one trainer on one node and two on another, no version is made while the second node is paused.
Cause: the fix of bug 301. protocol/round/quorums.py, `Vote.count`, builds on no state that fewer than half of the live replicas have confirmed. Only a round that
could be undone without loss would keep both promises.
`control`: each node has two trainers.
"""

import contextlib
import io
import sys

import _tools as tools


def judge(_):
    from _grid import longest_gap_s

    from tests.protocol.script import story

    homes = (1, 1, 0, 0) if "control" in sys.argv else (1, 1, 0)
    with contextlib.redirect_stdout(io.StringIO()), story(homes=homes) as run:
        run.pause("stager-1", "trainer-0", "trainer-1")
        gap_s, versions = longest_gap_s(run.site, 2.0)
    return (
        gap_s > 1.0,
        f"in a pause of 2 s the others made {versions} versions, and went {gap_s:.1f} s without one",
    )


if __name__ == "__main__":
    tools.main(judge)
