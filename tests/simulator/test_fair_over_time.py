"""Buffers that could hold minutes of training, under overload, bursts, slow trainers and restarts."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from headrace.core.settings.config import DropSettings, SimulationSettings
from headrace.core.stored.records import Phase
from headrace.keeper.flow.horizon import LEAST_PATIENCE_S
from headrace.stager.samples.arrears import LEAST_DRAIN_S
from tests.simulator.checks import Checks
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.story import _undisturbed
from tests.simulator.world import World

TRAINERS, RANKS, BATCH, COMPUTE_S = 4, 4, 16, 0.3
CAPACITY = TRAINERS * BATCH / 2 / (COMPUTE_S + 0.02)  # fresh samples a second
SHEDS_AFTER_S = LEAST_PATIENCE_S + 6  # the first steps go by before the load and the intake are known


class Run:
    def __init__(self, world: World, site: Site) -> None:
        self.world, self.site = world, site

    def start(self, role: str) -> None:
        for post in self.site.of(role):
            post.holds = 0
            self.site.restart(post)

    def burst(self, times: int, seconds: float) -> None:
        for _ in range(round(seconds / 0.1)):
            for post in self.site.of("rank"):
                post.program.swell = times
            self.world.run(0.1)
        for post in self.site.of("rank"):
            post.program.swell = 1

    def slow_down(self, times: float, seconds: float) -> None:
        for slowness, for_s in (times, seconds), (1, 0):
            for post in self.site.of("trainer"):
                post.program.slowness = slowness
            self.world.run(for_s)

    def finish(self, since: float = 0) -> None:
        """Drains the run. Notes what was offered, used, and used over its chance, of each step since then."""
        site, truth = self.site, self.site.truth
        site.stopping, site.resuming, began = True, False, self.world.now
        while truth.pointer.phase is not Phase.CLOSED and self.world.now < began + 200:
            self.world.run(0.1)
        self.drain_s = self.world.now - began
        self.world.run(1)
        checks = Checks(site)
        assert not list(checks.violations())
        self.ledger = checks.ledger
        self.dropped = checks.ledger.totals()["dropped"]
        assert "buffer_full" not in self.dropped  # none comes near its 4 GB
        puts = {put_id: put for put_id, put in truth.puts.items() if since <= put.at < began}
        first = {rank: min(put_id.step for put_id in puts if put_id.rank == rank) for rank in range(RANKS)}
        steps = 1 + max(put_id.step - first[put_id.rank] for put_id in puts)
        self.offered, self.used, self.corrected, self.served = np.zeros((4, steps))
        self.waits_s = []
        for put_id in puts:
            self.offered[put_id.step - first[put_id.rank]] += put_id.count
        for at, _, parts in self.batches:
            for part in parts:
                if (put_id := part.span.put) in puts:
                    self.served[put_id.step - first[put_id.rank]] += len(part.span)
                if part.fresh and put_id in puts:
                    self.used[put_id.step - first[put_id.rank]] += len(part.span)
                    self.corrected[put_id.step - first[put_id.rank]] += len(part.span) / part.chance
                    self.waits_s += [at - puts[put_id].at] * len(part.span)

    def reasons_since(self, since: float, until: float = np.inf) -> Counter[str]:
        reasons: Counter[str] = Counter()
        for put_id, put in self.site.truth.puts.items():
            for fate, indices in self.ledger.fates(put_id) if since <= put.at < until else ():
                reasons[fate.reason] += len(indices)
        return reasons

    @property
    def batches(self) -> list:
        """Those that were applied: when, by whom, and their parts."""
        return self.site.truth.applied


@contextmanager
def running(
    load: float,
    step_s: float,
    trainers_after_s: float = 0,
    seed: int = 0,
    stock: str = "steps",
    faults: bool = False,
    rank_weights: dict[str, float] | None = None,
) -> Iterator[Run]:
    scenario = replace(
        draw(0),
        calm=load < 1 and not faults,
        homes=tuple(range(TRAINERS)),
        stagers=TRAINERS,
        feeders=2,
        ranks=RANKS,
        batch=BATCH,
        compute_s=COMPUTE_S,
        step_s=step_s,
        put_samples=round(load * CAPACITY * step_s / RANKS),
        block_samples=2,
        layers=0,
        slices=1,
        ending="stop",
    )
    config = structs.replace(
        scenario.config,
        run=structs.replace(scenario.config.run, keepers=scenario.config.run.keepers[:1], lost_after_s=2.0),
        simulation=SimulationSettings(RANKS),
        drops=DropSettings("weighted", rank_weights=rank_weights) if rank_weights else scenario.config.drops,
        staging=structs.replace(
            scenario.config.staging, unseen_mb=4096.0, reservoir_mb=4.0, group_size=2, stock=stock
        ),
        training=structs.replace(scenario.config.training, replay_share=0.5, checkpoint_every_s=10.0),
    )
    scenario, world = replace(scenario, config=config), World(seed, False)
    run = Run(world, site := Site(world, scenario))
    for post in site.of("rank", "trainer"):
        post.holds = 1
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        if not trainers_after_s:
            run.start("trainer")
        world.run(2)
        run.start("rank")
        if trainers_after_s:
            world.run(trainers_after_s)
            run.start("trainer")
        yield run


def fresh_by_rank(batches: list) -> np.ndarray:
    fresh = [part.span for _, _, parts in batches for part in parts if part.fresh]
    return np.bincount([span.put.rank for span in fresh], [len(span) for span in fresh], RANKS)


def distance(got: np.ndarray, among: np.ndarray) -> float:
    return float(np.abs(got / got.sum() - among / among.sum()).sum() / 2)


@pytest.mark.parametrize(("load", "slowness"), [(3, 1.6), (1.3, 1)])
def test_under_overload_every_step_has_its_share_and_no_sample_waits_long(load, slowness):
    with running(load, step_s=2) as run:
        began = run.world.now
        run.world.run(1)
        run.site.of("trainer")[0].program.slowness = slowness
        run.world.run(59)
        run.finish()
    assert distance(run.used, run.offered) <= 0.05
    assert np.percentile(run.waits_s, 99) <= 4 * 2
    assert run.drain_s <= 3 * 2
    assert run.used.sum() > 0.75 * CAPACITY * 60
    assert set(run.reasons_since(0, until=began + LEAST_PATIENCE_S)) == {None, "thinned"}
    assert set(run.reasons_since(0, until=began + 60)) == {None, "thinned", "keep_rate"}
    reasons = run.reasons_since(began + SHEDS_AFTER_S)
    assert reasons["thinned"] < 0.25 * reasons["keep_rate"]
    early = run.dropped["thinned"] - reasons["thinned"]  # put while the load was in doubt
    assert early < (load - 0.75) * CAPACITY * SHEDS_AFTER_S
    assert run.corrected.sum() == pytest.approx(run.offered.sum(), rel=0.05)


def test_a_lasting_overload_is_all_trained_on_if_the_stock_may_fill_the_memory():
    for stock, is_all_used in ("steps", False), ("memory", True):
        with running(3, step_s=1, stock=stock) as run:
            run.world.run(SHEDS_AFTER_S)
            run.finish()
        assert (run.used == run.offered).all() == is_all_used


def test_the_drain_after_a_short_flood_has_an_end():
    """One draw's sum of 1 / chance moves in steps of 2.5%, so the mean of four is held to that."""
    sums = []
    for seed in range(4):
        with running(20, step_s=1, seed=seed) as run:
            run.world.run(5)
            run.finish()
        assert run.drain_s <= SHEDS_AFTER_S and run.dropped["thinned"] > run.used.sum()
        assert distance(run.used, run.offered) <= 0.05
        sums.append(run.corrected.sum() / run.offered.sum())
    assert sum(sums) / 4 == pytest.approx(1, abs=0.025)


@pytest.mark.parametrize("seed", range(6))
def test_the_chances_add_up_where_a_stager_trains_on_a_few_samples_a_second(seed, monkeypatch):
    for name, value in ("BATCH", 2), ("COMPUTE_S", 0.5), ("CAPACITY", TRAINERS / 0.52):
        monkeypatch.setitem(globals(), name, value)
    with running(5, step_s=0.1, seed=seed) as run:
        run.world.run(40)
        run.finish()
    assert run.dropped["thinned"] > 0.6 * run.offered.sum()
    assert run.corrected.sum() == pytest.approx(run.offered.sum(), rel=0.1)


def test_that_drain_has_an_end_under_a_new_leader_too():
    with running(20, step_s=1, faults=True) as run:
        run.world.run(6)
        run.site.stopping, run.site.resuming = True, False
        run.world.run(3)
        run.site.of("keeper")[0].process.exit()
        run.finish()
    assert run.drain_s <= SHEDS_AFTER_S and run.dropped["thinned"] > run.used.sum()


def test_the_drop_policy_holds_before_anything_is_shed():
    with running(6, step_s=1, rank_weights={"0": 3}) as run:
        run.world.run(6)
        began = run.world.now
        run.world.run(15)
    fresh = fresh_by_rank([batch for batch in run.batches if batch[0] > began])
    assert fresh[0] / fresh[1:].mean() == pytest.approx(3, rel=0.15)


def test_a_burst_is_thinned_and_the_chances_correct_for_it():
    with running(3, step_s=2) as run:
        run.world.run(SHEDS_AFTER_S)
        began = run.world.now
        run.world.run(10)
        run.burst(5, seconds=6)
        run.world.run(14)
        run.finish(since=began)
    assert np.percentile(run.waits_s, 99) <= 4 * 2
    assert distance(run.used, run.offered) > 0.2
    assert distance(run.corrected, run.offered) < 0.05
    assert run.corrected.sum() == pytest.approx(run.offered.sum(), rel=0.05)


def test_the_chances_correct_for_a_burst_before_anything_is_shed_too():
    """The run ends while its load is in doubt, so its drain trains on the backlog, which has waited long."""
    with running(3, step_s=2) as run:
        run.world.run(10)
        run.burst(5, seconds=6)
        run.world.run(14)
        run.finish()
    assert np.median(run.waits_s) <= 4 * 2 and max(run.waits_s) <= SHEDS_AFTER_S + 4 * 2
    assert distance(run.used, run.offered) > 0.2
    assert distance(run.corrected, run.offered) < 0.05
    assert run.corrected.sum() == pytest.approx(run.offered.sum(), rel=0.05)


def test_replays_give_a_burst_its_share_of_the_batches():
    with running(3, step_s=2) as run:
        run.world.run(10)
        run.burst(5, seconds=6)
        run.world.run(34)
        run.finish()
    is_burst = run.offered > 2 * np.median(run.offered)
    fresh, served, offered = (
        each[is_burst].sum() / each.sum() for each in (run.used, run.served, run.offered)
    )
    assert fresh < 0.4 * offered < 0.75 * offered < served < 1.2 * offered


def test_an_overload_loses_nothing_of_what_gathered_before_training_began():
    with running(1.6, step_s=2, trainers_after_s=14) as run:
        run.world.run(SHEDS_AFTER_S + 4)
        run.finish()
    assert (run.used == run.offered)[:6].all() and (run.corrected == run.offered)[:6].all()
    assert run.dropped["keep_rate"] and run.corrected.sum() == pytest.approx(run.offered.sum(), rel=0.1)


def test_what_a_short_overload_has_left_of_that_in_its_drain_is_stood_for_by_the_chances():
    with running(4, step_s=2, trainers_after_s=14) as run:
        run.world.run(6)
        run.finish()
    assert run.used[:6].sum() < 0.9 * run.offered[:6].sum() and run.drain_s < 80
    assert run.corrected == pytest.approx(run.offered, rel=0.15)
    assert distance(run.used, run.offered) < 0.1


def test_a_light_load_loses_nothing_though_its_trainers_are_late_and_it_has_a_burst():
    with running(0.5, step_s=1, trainers_after_s=15) as run:
        run.world.run(10)
        run.burst(5, seconds=3)
        run.world.run(10)
        run.finish()
    assert (run.used == run.offered).all() and (run.corrected == run.offered).all()


def slow_first_batches(run: Run) -> None:
    run.slow_down(7, seconds=20)
    run.world.run(15)


def a_busy_machine(run: Run) -> None:
    run.world.run(15)
    run.slow_down(5, seconds=10)
    run.world.run(10)


def bursts_up_to_the_end(run: Run) -> None:
    for quiet_s in 1, 30:
        run.world.run(quiet_s)
        run.burst(8, seconds=4)


@pytest.mark.parametrize("story", [slow_first_batches, a_busy_machine, bursts_up_to_the_end])
def test_a_light_load_loses_nothing_to_what_passes(story):
    with running(0.5, step_s=1, faults=True) as run:
        story(run)
        run.finish()
    assert (run.used == run.offered).all() and (run.corrected == run.offered).all()


def test_a_stager_that_restarts_between_steps_is_stocked_at_once_from_many_regions():
    with running(3, step_s=8) as run:
        run.world.run(20)
        run.site.posts["stager-0"].process.exit()
        died_at = run.world.now
        run.world.run(6)
        run.finish()
    since = [batch for batch in run.batches if batch[0] > died_at + 0.5]
    own = [batch for batch in since if batch[1] == "trainer-0"][:10]
    assert own[0][0] < died_at + 3
    others = [batch for batch in since if batch[1] != "trainer-0" and own[0][0] <= batch[0] <= own[-1][0]]
    assert distance(fresh_by_rank(own), fresh_by_rank(others)) < 0.25


def test_in_a_drain_no_trainer_idles_while_a_slow_one_has_samples():
    with running(0.5, step_s=1, trainers_after_s=16) as run:
        run.world.run(1)
        run.site.of("trainer")[0].program.slowness = 3
        run.finish()
    last_at = {name: at for at, name, _ in run.batches}
    assert all(max(last_at.values()) - last_at[f"trainer-{fast}"] < 1.5 for fast in (1, 2, 3))
    assert (run.used == run.offered).all()


def test_a_feeder_that_restarts_is_not_counted_twice_in_the_demand():
    with running(3, step_s=0.25) as run:
        run.world.run(SHEDS_AFTER_S + 4)
        run.site.posts["feeder-0"].process.exit()
        rates = []
        for _ in range(16):
            rates.append(run.site.posts["feeder-1"].program._news.keep_rate)
            run.world.run(0.25)
    assert min(rates) > 0.8 * rates[0] and rates[0] < 0.5


def three_deaths_and_a_pause(run: Run) -> None:
    feeders = run.site.of("feeder")
    for _ in range(3):
        for post in feeders:
            post.process.exit()
        run.world.run(2)
    for post in feeders:
        post.process.pause()
    run.world.run(2)
    for post in feeders:
        post.process.resume()


def a_pause_and_the_death_of_all(run: Run) -> None:
    for post in run.site.of("feeder"):
        post.process.pause()
    run.world.run(1)
    for post in run.site.of("feeder", "stager"):
        post.process.exit()


@pytest.mark.parametrize("accident", [three_deaths_and_a_pause, a_pause_and_the_death_of_all])
def test_the_backlog_after_an_accident_is_not_taken_for_overload(accident):
    with running(0.96, step_s=0.25, faults=True) as run:  # with less, the backlog stays within the reserve
        run.world.run(10)
        accident(run)
        run.world.run(10)
        run.finish()
    assert set(run.dropped) <= {"lost", "link_lost", "run_ended"}  # the last are put after the stop


def test_the_drain_of_arrears_has_an_end_though_the_ranks_were_gone_before_it_began():
    with running(10, 1, trainers_after_s=15) as run:
        run.world.run(SHEDS_AFTER_S + 10)
        for post in run.site.of("rank"):
            post.holds = 1
            post.process.exit()
        run.world.run(3)
        run.finish()
    assert LEAST_DRAIN_S < run.drain_s < LEAST_DRAIN_S + 15


def validate(run: Run, train_s: float, pause_s: float, times: int) -> None:
    for _ in range(times):
        run.world.run(train_s)
        for post in run.site.of("trainer"):
            post.program.busy = "after", pause_s
        run.world.run(pause_s)


@pytest.mark.parametrize(("train_s", "pause_s"), [(3, 7), (5, 15)])
def test_validations_hide_no_overload(train_s, pause_s):
    with running(0.8, step_s=1, faults=True) as run:
        validate(run, train_s, pause_s, 8)
        began = run.world.now
        for _ in range(3):
            validate(run, train_s, pause_s, 1)
            assert run.site.posts["feeder-1"].program._news.keep_rate < 0.6
        parts = [part for at, _, own in run.batches if at > began for part in own]
    assert np.average([part.fresh for part in parts], weights=[len(part.span) for part in parts]) > 0.45


def test_validations_that_leave_time_for_the_load_cost_no_sample():
    with running(0.25, step_s=1, faults=True) as run:
        validate(run, 4, 7, 7)
        run.finish()
    assert (run.used == run.offered).all()
