"""Every promise holds when ranks ask `wants`, and put stale arrays after a no."""

import numpy as np
import pytest

from headrace.producer import rank
from tests.simulator.scenario import SPANNING, WINDOWS_FROM
from tests.simulator.story import simulate

SEEDS = [1, *range(WINDOWS_FROM + 1, WINDOWS_FROM + 4), SPANNING[1]]


@pytest.fixture
def noes(monkeypatch):
    put, steps = rank.Rank.put, []

    def ask_and_put(self, step, kind, values, *rest):
        if not self.wants(step, kind):
            steps.append(step)
            values = {
                name: np.zeros_like(v) if isinstance(v, np.ndarray) else v for name, v in values.items()
            }
        return put(self, step, kind, values, *rest)

    monkeypatch.setattr(rank.Rank, "put", ask_and_put)
    return steps


def test_every_promise_holds(noes):
    assert {seed: violations for seed in SEEDS if (violations := simulate(seed).violations)} == {}
    assert len(noes) > 100


def test_a_put_that_ignores_its_no_is_caught(noes, monkeypatch):
    monkeypatch.setattr(rank, "_keep_to", lambda answer, put: None)
    assert any("not those that were put" in said for seed in SEEDS for _, said in simulate(seed).violations)
