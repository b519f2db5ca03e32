"""Of two replicas, one takes a wrong step while the sound one is slow to answer, and its result becomes the version.

Promised (P3): a replica that is corrupted by a fault "is caught before a gradient from its wrong weights is in a version, and before it is saved or copied".
Happens: in the simulator, the sound trainer spends 1 s in its own loop. Versions are built on the wrong state meanwhile, and the sound one is then reloaded from it.
Cause: protocol/round/quorums.py, `Vote.count`, takes half of the votes as enough after a moment. Waiting for more would make one of two trainers wait out each pause of the other, which another promise forbids.
`control`: the sound trainer is not slow, so the vote is a tie, and the run goes back to its last commit.
"""

import contextlib
import io
import sys

import _tools as tools


def judge(_):
    from tests.protocol.script import story

    with contextlib.redirect_stdout(io.StringIO()), story(homes=(0, 1)) as run:
        if "control" not in sys.argv:
            run.keep_busy("trainer-1", 1.0)
        run.spoil_next_update("trainer-0")
        run.wait(10)
        truth = run.site.truth
        built = [number for number, each in truth.decided.items() if each.decision.base_state in truth.wrong]
    return bool(built), f"versions built on the wrong step: {built}; restores: {run.restores}"


if __name__ == "__main__":
    tools.main(judge)
