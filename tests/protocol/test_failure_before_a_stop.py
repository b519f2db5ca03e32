"""A rank that dies before a stop has failed, even if the leader hears of the stop first."""

import pytest

from headrace.core.messages import FeederAssignment
from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.stored.records import Phase
from tests.protocol.script import story


@pytest.mark.parametrize("dies", ["before", "after"])
def test_what_counts_is_whether_it_had_been_told(dies):
    with story() as run:
        if dies == "before":
            run.kill("rank-0")
        run.stop()
        run.next(FeederAssignment, lambda news: news.phase is Phase.DRAINING)
        if dies == "after":
            run.kill("rank-0")
        checks = run.close_and_audit()
    assert list(checks.ledger.endings().values()) == ["died"]
    history = MetricsHistory.recall([entry for segment in checks.segments for entry in segment.entries])
    assert history.since_opened.failed_ranks == ([0] if dies == "before" else [])
