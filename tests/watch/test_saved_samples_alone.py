"""The verdict on a run whose model has been trained only on saved samples, which no running total counts."""

import pytest

from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.settings.config import Config
from headrace.protocol.log.log_state import LogState
from headrace.watch.diagnosis import succeeded
from headrace.watch.situation import Situation


@pytest.mark.parametrize(
    ("carried", "untrained", "is_success"), [(64, False, True), (64, True, False), (0, False, False)]
)
def test_a_lower_bound_of_0_does_not_mean_that_nothing_was_trained_on(carried, untrained, is_success):
    (state := LogState()).counts["carried"] = carried
    status = state.figures() | {"phase": "closed", "checkpoints": [{"version": 9, "untrained": untrained}]}
    history = MetricsHistory()
    assert (
        succeeded(Situation(status, history.current, [], Config(), history.since_opened, None)) == is_success
    )
