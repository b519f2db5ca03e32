"""Feeders thin what waits in their rings only when stagers would, and every promise holds if they do."""

import pytest

from headrace.feeder.feeder import Feeder
from headrace.keeper.flow import horizon
from tests.simulator.scenario import CUTTING_FROM, SPANNING, WINDOWS_FROM, draw
from tests.simulator.story import simulate
from tests.simulator.test_fair_over_time import running


def rates_told(run, seconds: float) -> set[float]:
    rates = set()
    for _ in range(round(seconds / 0.1)):
        run.world.run(0.1)
        rates |= {post.program._news.overload_rate for post in run.site.of("feeder") if post.alive}
    return rates


@pytest.fixture
def short_patience(monkeypatch):
    monkeypatch.setattr(horizon, "LEAST_PATIENCE_S", 8.0)


@pytest.mark.parametrize(("load", "stock"), [(0.75, "steps"), (3, "memory")])
def test_feeders_are_never_told_to_thin_a_light_load_or_a_stock_that_may_fill_the_memory(
    load, stock, short_patience
):
    with running(load, step_s=1, stock=stock) as run:
        assert rates_told(run, 16) == {0}


@pytest.mark.parametrize("until", ["the ranks end", "the trainers go"])
def test_they_are_told_to_thin_from_the_proof_of_an_overload(until, short_patience):
    with running(3, step_s=1) as run:
        assert rates_told(run, 8) == {0}
        run.world.run(7)
        assert all(0.2 < rate < 0.5 for rate in rates_told(run, 1))
        for post in run.site.of("rank" if until == "the ranks end" else "trainer"):
            post.holds = 1
            if until == "the ranks end":
                post.program.finishing = True
            else:
                post.process.exit()
        run.world.run(2.5)
        assert rates_told(run, 0.5) == {0}


@pytest.mark.parametrize("first", [0, CUTTING_FROM, WINDOWS_FROM, SPANNING.start])
def test_every_promise_holds_under_faults_if_feeders_always_thin(first, monkeypatch):
    monkeypatch.setattr(Feeder, "_wanted_chance", lambda self, put: 1.0 if put in self._holdout else 0.3)
    drawn = {seed: draw(seed) for seed in range(first, first + 8)}
    seeds = [seed for seed, each in drawn.items() if not each.calm and each.config.staging.stock == "steps"]
    results = [simulate(seed) for seed in seeds[:3]]
    assert results and [result.violations for result in results if result.violations] == []
