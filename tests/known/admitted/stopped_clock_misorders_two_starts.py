"""A rank's later start is taken for the earlier if its machine's clock has stood still.

Promised (honest success): a run whose rank failed in its latest start has not succeeded.
Happens: a machine is suspended for a minute, and comes back cut off from the keepers. Meanwhile the rank has finished elsewhere.
It is then run on the first machine, and fails. That report gets through before any assignment does, and the rank counts as
finished, with no doubt. In the control the clock runs on. Only the leader's ordering is run: no process can stop its clock.
Cause: protocol/run/rank_order.py dates a start by its machine's monotonic clock (journal/bugs/bug-331-late-records-of-a-rank.md).
"""

import sys

import _tools as tools

from headrace.core.records import EventBatch, Joined, Sighting
from headrace.protocol.log.log_state import LogState
from headrace.protocol.run.rank_order import ClockReadings, RankOrder

SUSPENDED, OTHER = 1, 2


def judge(_):
    log_state = LogState(term=1)
    order = RankOrder(log_state)
    for feeder in SUSPENDED, OTHER:
        log_state.enter(Joined(feeder, "feeder", ""))
        order.hear(feeder, ClockReadings(10.0, (1, 9.9), 10.1))
    stood_still_s = 0 if "control" in sys.argv else 60
    for feeder, news, now, lag_s in (OTHER, "finished", 40.0, 0), (SUSPENDED, "failed", 80.0, stood_still_s):
        at, after = now - lag_s, (1, now - lag_s - 0.2)
        order.hear(feeder, report := ClockReadings(at, after, now + 0.1))
        sightings = (Sighting(0, feeder, feeder, news, at, after),)
        log_state.enter(
            batch := order.settle(EventBatch(feeder, 1, b"", {}, [], [], False, sightings=sightings), report)
        )
    return not batch.failed_ranks, f"failed: {batch.failed_ranks}, in doubt: {batch.unordered_ranks}"


tools.main(judge)
