"""Every sample of one put kills the trainer that computes on it (I18)."""

from collections import Counter
from contextlib import contextmanager
from unittest.mock import patch

import pytest

from headrace.stager.samples import fatal_puts
from tests.protocol.script import Run, story
from tests.simulator.checks import Checks
from tests.simulator.training import TrainingLoop

SLOW = {"put_samples": 96, "step_s": 3.0}
SEVERAL = {"ranks": 3, "put_samples": 32, "step_s": 3.0}  # so that one suspect's trial follows another's


@contextmanager
def poisoned(run: Run, most_deaths: int = 1000):
    """The next put kills. Yields the times of the deaths."""
    compute, earlier, deaths = TrainingLoop._layer, set(run.site.truth.puts), []
    run.until("a rank puts", lambda: run.site.truth.puts.keys() - earlier)
    (put,) = run.site.truth.puts.keys() - earlier
    run.site.truth.poisoned.add(put)

    def compute_or_die(loop, parts, *more):
        if len(deaths) < most_deaths and any(part.span.put == put for part in parts):
            deaths.append(run.now)
            return run.site.world.after(0, loop._process.exit)
        compute(loop, parts, *more)

    with patch.object(TrainingLoop, "_layer", compute_or_die):
        yield put, deaths


def dropped_for_deaths(run: Run) -> Counter:
    ledger, dropped = run.close_and_audit().ledger, Counter()
    for lot in ledger.lots():
        for fate, indices in ledger.fates(lot):
            dropped[lot.step] += len(indices) * (fate.reason in ("fatal", "fatal_put"))
    return +dropped


@pytest.mark.parametrize("homes", [(0,), (0, 0, 0), (0, 1, 2)])
def test_it_is_dropped_whole_after_a_few_deaths_and_no_other_sample_is(homes):
    room = {"unseen_mb": 1.0}  # for the steps that come during a lone trainer's five deaths and rests
    with story(homes=homes, staging=room, **SLOW) as run, poisoned(run) as (put, deaths):
        run.wait(20)
        assert 5 <= len(deaths) <= 5 * len(homes)
        assert dropped_for_deaths(run) == {put.step: 96}


@pytest.mark.parametrize(("most_deaths", "most_dropped"), [(2, 0), (4, 1)])
def test_deaths_in_a_row_by_chance_cost_no_put(most_deaths, most_dropped):
    with story(homes=(0,), **SLOW) as run, poisoned(run, most_deaths) as (_, deaths):
        run.until("the last death", lambda: len(deaths) == most_deaths, within_s=15)
        assert dropped_for_deaths(run).total() <= most_dropped


def test_trainers_that_die_whatever_they_are_served_cost_no_put():
    deaths = []

    def die(loop, *_):
        deaths.append(run.now)
        run.site.world.after(0, loop._process.exit)

    with story(homes=(0,), **SLOW) as run:
        with patch.object(TrainingLoop, "_layer", die):
            run.until("twelve deaths", lambda: len(deaths) == 12, within_s=30)
        assert "fatal_put" not in run.close_and_audit().ledger.totals()["dropped"]


def die_regardless(run: Run, dies_at, most_deaths: int) -> None:
    """`dies_at` is asked about each batch, with its number in its trainer's life."""
    compute, batches, deaths = TrainingLoop._layer, Counter(), []

    def compute_or_die(loop, parts, work_s, layer):
        batches[loop.id] += layer == 1
        if layer == 1 and dies_at(batches[loop.id]):
            deaths.append(run.now)
            return run.site.world.after(0, loop._process.exit)
        compute(loop, parts, work_s, layer)

    with patch.object(TrainingLoop, "_layer", compute_or_die):
        run.until("the last death", lambda: len(deaths) >= most_deaths, within_s=200)


@pytest.mark.parametrize("homes", [(0,), (0, 0, 1)])
@pytest.mark.parametrize("fatal_batch", [2, 3, 5])
def test_trainers_that_always_die_at_a_later_batch_cost_no_put(homes, fatal_batch):
    with story(homes=homes, **SEVERAL) as run:
        die_regardless(run, fatal_batch.__eq__, 20)
        assert "fatal_put" not in run.close_and_audit().ledger.totals()["dropped"]


def test_trainers_that_die_at_random_cost_no_put():
    with story(homes=(0,), **SEVERAL) as run:
        die_regardless(run, lambda _: run.site.world.random.random() < 0.5, 40)
        assert "fatal_put" not in run.close_and_audit().ledger.totals()["dropped"]


def test_the_checks_find_a_sound_put_that_is_dropped_for_want_of_a_control(monkeypatch):
    """Every trial is planted on the batch that is served after a trainer's first gradient, its third."""
    lived = set()
    monkeypatch.setattr(fatal_puts.FatalPuts, "note_lived", lambda _, trainer: lived.add(trainer))
    monkeypatch.setattr(fatal_puts._Case, "waits", lambda case, trainer: case.is_out or trainer not in lived)
    with story(homes=(0,), **SEVERAL | {"compute_s": 0.3}) as run:
        die_regardless(run, (3).__eq__, 20)
        with pytest.raises(AssertionError):
            run.close_and_audit()
        (violation, *_) = Checks(run.site).violations()
        assert "fatal_put" in str(violation)
