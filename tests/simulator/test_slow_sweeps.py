"""A sweep of a large reservoir takes many rounds. Here a small one's does, amid every kind of fault."""

import pytest

from tests.simulator.scenario import CARRYING, FORGETTING, RETRAINED
from tests.simulator.story import check_seeds


@pytest.mark.parametrize(
    ("seeds", "must_see"), [(RETRAINED[:8], "retrains"), (FORGETTING[:8], "used"), (CARRYING[:8], "used")]
)
def test_every_promise_holds_while_sweeps_are_under_way(monkeypatch, seeds, must_see):
    monkeypatch.setattr("headrace.stager.samples.chores.BLOCKS_A_TURN", 2)
    monkeypatch.setattr("headrace.stager.samples.shuffle.BETWEEN_RESERVOIR_TURNS_S", 0.01)
    check_seeds(seeds, must_see=(must_see,))
