"""The chart of how many trainers answer shows stoppages, and not a stager's every hiccup."""

import pytest

from headrace.keeper.metrics import MetricsCollector
from tests.protocol.script import story


@pytest.mark.parametrize(("pause_s", "fewest"), [(0.3, 3), (2.0, 1)])
def test_only_a_stager_that_stays_silent_takes_its_trainers_from_the_count(monkeypatch, pause_s, fewest):
    counts, measure = [], MetricsCollector._period

    def noting(*arguments):
        counts.append((period := measure(*arguments)).trainers)
        return period

    with story() as run:
        run.wait(3)
        monkeypatch.setattr(MetricsCollector, "_period", noting)
        for _ in range(5):  # so that the leader measures during one of them
            run.pause("stager-1", "stager-2")
            run.wait(pause_s)
            run.resume("stager-1", "stager-2")
            run.wait(0.9)
        assert min(counts) == fewest and counts[-1] == 3
