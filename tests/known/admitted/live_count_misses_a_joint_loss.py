"""`status` counts too few samples as lost when a simulation node and the stagers die together.

Promised: every drop is reported with its true reason, "readable during the run and after a crash" (P1).
Happens: ranks, feeders and stagers die within moments of a step's first block. The ledger has samples as lost that the
live totals never show.
Cause: protocol/losses.py works from counts, which cannot place a sample if neither its offer nor its arrival was filed
(journal/bug-319-live-losses.md).
"""

import _tools as tools

from headrace.core.messages import Block
from headrace.protocol.log_state import LogState
from tests.simulator.checks import Checks
from tests.simulator.test_fair_over_time import running

MOMENTS_S = (0.01, 0.05, 0.02, 0.1, 0.15, 0.2, 0.3, 0.5)


def lost(after_s):
    """By the live totals, and by the ledger."""
    with running(0.5, step_s=1, faults=True) as run:
        run.world.run(3)
        blocks = []
        run.site.network.show = lambda _, message: isinstance(message, Block) and blocks.append(message)
        run.world.run(2, or_until=lambda: blocks)
        run.world.run(after_s)
        for post in run.site.of("feeder", "stager", "rank"):
            post.process.exit()
        run.world.run(4)
        run.finish()
        checks, live = Checks(run.site), LogState()
        for entry in (entry for segment in checks.segments for entry in segment.entries):
            live.enter(entry)
        return [
            totals["dropped"].get("lost", 0) for totals in (live.figures()["samples"], checks.ledger.totals())
        ]


def judge(_):
    ever_lost = 0
    for after_s in MOMENTS_S:
        shown, true = lost(after_s)
        if shown != true:
            return True, f"`status` has {shown} samples lost, and the ledger {true}"
        ever_lost += true
    if not ever_lost:
        raise tools.CannotTell("nothing was lost")
    return False, f"the counts agree at all {len(MOMENTS_S)} moments"


tools.main(judge)
