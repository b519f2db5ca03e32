"""Steps are forgotten amid every kind of fault, resumes and retrains: see forgetting.py."""

import pytest

from headrace.stager.samples.reservoir import Reservoir
from tests.simulator.scenario import FORGETTING
from tests.simulator.story import check_seeds, simulate


@pytest.mark.parametrize("first", FORGETTING[:20:10])
def test_every_promise_holds_and_forgotten_steps_stay_out(first):
    check_seeds(range(first, first + 10), must_see=("used", "forgotten", "commands", "calls", "retrains"))


def test_a_reservoir_that_keeps_them_is_found_out(monkeypatch):
    monkeypatch.setattr(Reservoir, "forget", lambda self, steps: [])
    assert any(name == "Forgetting" for seed in FORGETTING[:10] for name, _ in simulate(seed).violations)
