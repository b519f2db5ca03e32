"""One sample kills every trainer that computes on it (I18)."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from headrace.core.samples import Span
from tests.protocol.script import Run, story
from tests.simulator.training import TrainingLoop

TRAINERS = "trainer-0", "trainer-1", "trainer-2"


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


@pytest.mark.parametrize("homes", [(0,), (0, 1, 2)])
def test_one_that_kills_while_its_batch_is_copied_is_dropped_too(homes):
    copy, poison, deaths = TrainingLoop._copy, [], []

    def copy_or_die(loop, ref, *more):
        spans, parts = [part.span for part in ref.parts if part.fresh], copy(loop, ref, *more)
        poison.extend(spans[: not poison])
        if any(each.put == span.put and span.lo <= each.lo < span.hi for each in poison for span in spans):
            deaths.append((loop.id, ref.batch))
            loop._process.exit()
            loop.driver._memory = loop.driver._memory[:0]  # a dead process writes nothing more
        return parts

    with (
        story(homes=homes, put_samples=2, step_s=0.5) as run,
        patch.object(TrainingLoop, "_copy", copy_or_die),
        # For the audit of each `fatal`. No other simulated trainer dies in a copy, which takes no time.
        patch.object(TrainingLoop, "_died_with", lambda loop, batch: (loop.id, batch) in deaths),
    ):
        run.restart(*TRAINERS[: len(homes)])  # so that they copy by the patch
        run.wait(20)
        assert len(deaths) == 3
        assert dropped_as_fatal(run) == 1


@pytest.mark.parametrize("homes", [(0,), (0, 0), (0, 0, 0)])
def test_one_that_kills_only_as_a_replay_is_replayed_no_more(homes):
    """All trainers may have it at once. That is no trial: they may have been killed together."""
    with story(homes=homes, put_samples=2, step_s=0.5) as run, poisoned(run, fresh=False) as (_, deaths):
        run.wait(20)
        assert len(deaths) <= max(2, len(homes)) + 1 and run.restores == []
        assert dropped_as_fatal(run) == 0


@contextmanager
def deadly_weights(run: Run):
    """The next version's weights kill whoever computes on them. Yields the times of the deaths."""
    compute, version, deaths = TrainingLoop._layer, run.version + 1, []

    def compute_or_die(loop, *more):
        if loop.driver.version == version:
            deaths.append(run.now)
            return run.site.world.after(0, loop._process.exit)
        compute(loop, *more)

    with patch.object(TrainingLoop, "_layer", compute_or_die):
        yield deaths


@pytest.mark.parametrize("homes", [(0,), (0, 0, 0), (0, 1, 2)])
@pytest.mark.parametrize("put_samples", [2, 24])
def test_weights_that_kill_again_and_again_cost_no_sample(homes, put_samples):
    with story(homes=homes, put_samples=put_samples, step_s=0.5) as run:
        for _ in range(2):
            run.train(2, within_s=20)
            with deadly_weights(run) as deaths:
                run.until("five die in each place", lambda: len(deaths) >= 5 * len(homes), within_s=40)
        run.train(5, within_s=20)
        assert not {"fatal", "fatal_put"} & run.close_and_audit().ledger.totals()["dropped"].keys()


@pytest.mark.parametrize("unseen_mb", [0.25, 4.0])
def test_the_suspects_that_such_weights_leave_do_not_stall_a_run_with_no_replays(unseen_mb):
    """Only a gradient of other samples ends their rests. They fill the smaller buffer."""
    options = {"staging": {"unseen_mb": unseen_mb}, "waits": {"replay_share": 0.0}}
    with story(homes=(0,), put_samples=24, step_s=0.5, **options) as run:
        with deadly_weights(run):
            run.wait(15)
        run.train(5, within_s=10)
        assert not {"fatal", "fatal_put"} & run.close_and_audit().ledger.totals()["dropped"].keys()


def test_samples_that_two_trainers_died_with_by_chance_are_all_used():
    with story(homes=(0, 0, 0), put_samples=2, step_s=0.5) as run:
        with poisoned(run) as (_, deaths):
            run.until("the second death", lambda: len(deaths) == 2)
        assert set(run.close_and_audit().ledger.totals()["dropped"]) <= {"run_ended"}


@contextmanager
def with_three_hungry_trainers():
    """Also yields a function that has the rank put one step more, which is less than a batch."""
    with story(homes=(0, 0, 0), put_samples=6, step_s=0.05, waits={"replay_share": 0.0}) as run:
        run.pause("rank-0")
        run.wait(5)

        def put_once():
            puts = len(run.site.truth.puts)
            run.resume("rank-0")
            run.until("it puts", lambda: len(run.site.truth.puts) > puts)
            run.pause("rank-0")

        yield run, put_once


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_drain_whose_last_sample_kills_the_last_trainer_waits_for_the_next(comes_back):
    options = {"checkpoint_every_s": 600.0, "waits": {"wait_for_node_s": 20.0}}
    with story(homes=(0,), put_samples=1, step_s=1.0, **options) as run:
        run.until("all are used", lambda: not run.site.posts["stager-0"].program._shuffler.buffer.ready)
        with poisoned(run) as (_, deaths):
            run.kill("rank-0")
            run.stop(patience_s=None)
            run.until("the third death", lambda: len(deaths) == 3, within_s=20)
        run.kill("trainer-0")
        run.wait(10)
        if comes_back:
            run.start("trainer-0")
        assert dropped_as_fatal(run) == 1
        assert run.restores == ([] if comes_back else [0])


def test_trainers_that_are_killed_before_they_take_a_batch_say_nothing_of_it():
    """A node is suspended and then preempted, and what one trainer was served is served to the next."""
    with with_three_hungry_trainers() as (run, put_once):
        run.pause(*TRAINERS)
        put_once()
        for _ in TRAINERS:
            run.wait(1.5)
            sessions = run.site.posts["stager-0"].program.trainers.sessions.values()
            (holder,) = (session.name for session in sessions if session.supply.batches)
            run.kill(holder)
        run.start(*TRAINERS)
        run.resume("rank-0")
        assert dropped_as_fatal(run) == 0


def test_a_batch_that_three_trainers_hung_with_is_not_dropped_whole():
    """In a drain it is taken back from each while that still lives, so it was never served apart."""
    with with_three_hungry_trainers() as (run, put_once):
        for trainer in TRAINERS:
            run.loop(trainer).busy = "during", 100.0
        put_once()
        run.wait(1.5)
        run.kill("rank-0")
        run.stop()
        run.until("all hang", lambda: all(run.loop(trainer).is_busy for trainer in TRAINERS), within_s=25)
        run.restart(*TRAINERS)
        assert dropped_as_fatal(run) == 0
