"""Two sound replicas outvote a wrong step late, and all training since the last commit is undone, theirs too.

Promised (I20): no version is undone that a live replica holds, unless the replicas are evenly split.
Happens: in the simulator, one trainer of three goes on alone from a wrong step while the other two are out of reach. They come back, and both get the same, other result for that version.
What was built on the wrong step must go. But the run goes back to its last commit, and so also undoes the sound versions before that step, which two live replicas agree on.
Cause: protocol/late_votes.py takes two against one for a tie, and a restore can name only a commit. The majority's state cannot be committed first, since its version has the wrong digest on record.
`control`: the two are not cut off, so the wrong step is outvoted at once, and nothing is undone.
"""

import contextlib
import io
import sys
from unittest.mock import patch

import _tools as tools


def judge(_):
    from tests.protocol.script import KEEPERS, story
    from tests.simulator import replicas

    with (
        contextlib.redirect_stdout(io.StringIO()),
        story(homes=(0, 1, 1)) as run,
        patch.object(replicas, "_check_wrong_state"),  # that the step is built on is bug 301
    ):
        truth = run.site.truth
        run.train(20, within_s=20)
        if "control" not in sys.argv:
            run.cut("node-1", ["node-0", *KEEPERS])
            run.wait(6)
            run.train(2)
        run.spoil_next_update("trainer-0")
        wrong = run.version
        run.train(2, within_s=10)
        run.site.network.cuts.clear()
        run.site.network.retry(within_s=0.0)
        run.wait(10)
        sound = sum(truth.backers[wrong, state] for state in truth.computed[wrong] - truth.wrong.keys())
        if sound < 2:
            raise tools.CannotTell(f"only {sound} sound replicas computed version {wrong}")
        shows = any(checkpoint < wrong - 1 for checkpoint in run.restores)
    return shows, f"two replicas of three got version {wrong} right; restores went back to {run.restores}"


if __name__ == "__main__":
    tools.main(judge)
