"""A feeder that returns after very many others were lost for good keeps its backlog counted as lost.

Promised (P1): every drop is reported with its true reason.
Happens: a feeder with 10 samples is away for 2,000 segments, while 1,024 more are lost with one each. It returns and hands its
samples to a stager, and the live totals go on calling them lost. In the control, 1,023 more are lost. Only the leader's books
are run, as so many feeders would take too long.
Cause: the log state is in etcd, so it keeps only so many lost feeders' accounts (journal/bugs/bug-341-*.md).
"""

import sys

import _tools as tools

from headrace.core.records import Joined, Lost
from headrace.protocol.log.log_state import FORGET_AFTER_SEGMENTS, MAX_FEEDERS_AWAY
from tests.protocol.test_losses import FEEDER, OFFER, after, batch, got, sent


def judge(_):
    others, log_state = MAX_FEEDERS_AWAY - ("control" in sys.argv), after([OFFER, Lost(FEEDER)])
    log_state.segments += 1
    for other in range(100, 100 + others):
        for entry in Joined(other, "feeder", "c"), batch(other, offered=1, holding=1), Lost(other):
            log_state.enter(entry)
    log_state.segments += FORGET_AFTER_SEGMENTS + 1
    log_state.forget_the_long_gone()
    for entry in Joined(FEEDER, "feeder", "a"), batch(FEEDER, sent(10), number=2, holding=-10), got(10):
        log_state.enter(entry)
    shown = log_state.figures()["samples"]["dropped"]["lost"]
    return shown != others, f"`status` has {shown} samples lost, and {others} are"


tools.main(judge)
