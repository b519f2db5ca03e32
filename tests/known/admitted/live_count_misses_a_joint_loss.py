"""`status` counts too few samples as lost when many simulation nodes and the stagers die together.

Promised: every drop is reported with its true reason, "readable during the run and after a crash" (P1).
Happens: a stager is passed samples from 80 feeders, and all die before anything but its own count is filed. The ledger has
samples as lost that the live totals never show. The control has 4 feeders.
Cause: the leader may do no work for each block, so a stager tells of only 32 of the ways by which samples have come
(journal/bugs/bug-319-live-losses.md).
"""

import sys
from unittest.mock import patch

import _tools as tools

from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.log_state import LogState
from tests.protocol.script import story
from tests.protocol.test_losses import only_from


def judge(_):
    feeders = 4 if "control" in sys.argv else 80
    with story(homes=(0,), stagers=3, feeders=feeders, ranks=feeders, lost_after_s=1.0, put_samples=8) as run:
        run.withhold_batches("trainer-0")
        with patch.object(CommitLog, "_take_batches", only_from(run.stager_id("stager-0"))):
            run.wait(0.9)
            run.kill(*(post.name for role in ("feeder", "rank") for post in run.site.of(role)))
            run.restart("stager-0", "stager-1", "stager-2")
            run.wait(0.1)
        run.wait(6.0)
        run.stop(drain=False)
        checks, live = run.close_and_audit(), LogState()
    for entry in (entry for segment in checks.segments for entry in segment.entries):
        live.enter(entry)
    shown, true = (
        each["dropped"].get("lost", 0) for each in (live.figures()["samples"], checks.ledger.totals())
    )
    return shown != true, f"`status` has {shown} samples lost, and the ledger {true}"


tools.main(judge)
