"""One sample kills every trainer that computes on it (I18)."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from headrace.core.samples import Span
from tests.protocol.script import Run, story
from tests.simulator.training import TrainingLoop


@contextmanager
def poisoned(run: Run, fresh: bool = True):
    """The next sample to be computed on, fresh or replayed, kills. Yields it, and the times of the deaths."""
    compute, poison, deaths = TrainingLoop._layer, [], []

    def compute_or_die(loop, parts, *more):
        spans = [part.span for part in parts if part.fresh == fresh]
        if spans and not poison:
            poison.append(Span(spans[0].put, spans[0].lo, spans[0].lo + 1))
        if any(each.put == span.put and span.lo <= each.lo < span.hi for each in poison for span in spans):
            deaths.append(run.now)
            return run.site.world.after(0, loop._process.exit)
        compute(loop, parts, *more)

    with patch.object(TrainingLoop, "_layer", compute_or_die):
        run.until("the first death", lambda: deaths)
        yield poison[0], deaths


def dropped_as_fatal(run: Run) -> int:
    return run.close_and_audit().ledger.totals()["dropped"].get("fatal", 0)


@pytest.mark.parametrize("homes", [(0,), (0, 0), (0, 1, 2)])
@pytest.mark.parametrize("put_samples", [2, 24])
def test_it_is_dropped_at_the_third_death_and_its_batch_is_not(homes, put_samples):
    """With several stagers, each hands it over to another when it has lost its trainer."""
    with story(homes=homes, put_samples=put_samples, step_s=0.5) as run, poisoned(run) as (_, deaths):
        run.wait(20)
        assert len(deaths) == 3
        assert dropped_as_fatal(run) == 1


def test_one_that_kills_only_as_a_replay_is_replayed_no_more():
    with story(homes=(0, 0, 0), put_samples=2, step_s=0.5) as run, poisoned(run, fresh=False) as (_, deaths):
        run.wait(20)
        assert len(deaths) <= 3 and run.restores == []
        assert dropped_as_fatal(run) == 0


def test_samples_that_two_trainers_died_with_by_chance_are_all_used():
    with story(homes=(0, 0, 0), put_samples=2, step_s=0.5) as run:
        with poisoned(run) as (_, deaths):
            run.until("the second death", lambda: len(deaths) == 2)
        assert set(run.close_and_audit().ledger.totals()["dropped"]) <= {"run_ended"}
