"""A simulation too slow for its trainers: replays fill in, up to their limit, and a run can train on."""

from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import partial

import pytest
from msgspec import structs

from headrace.core.messages import Stop
from headrace.core.settings.config import SimulationSettings
from headrace.core.stored.records import Phase, TrainOn
from headrace.stager.samples.serving import ReplayAllowance
from tests.simulator import site as site_module
from tests.simulator import story
from tests.simulator.checks import Checks
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.world import World

TRAINERS, BATCH, COMPUTE_S, STEP_S = 3, 8, 0.1, 2.0


@contextmanager
def slow_run(
    load: float = 0.2, step_s: float = STEP_S, unseen_mb: float = 4, seed: int = 0, **training
) -> Iterator[tuple[World, Site]]:
    scenario = draw(0)
    config = structs.replace(
        scenario.config,
        simulation=SimulationSettings(1),
        staging=structs.replace(scenario.config.staging, unseen_mb=unseen_mb, reservoir_mb=1),
        training=structs.replace(scenario.config.training, **{"replay_share": 0.5} | training),
    )
    sizes = {"homes": tuple(range(TRAINERS)), "stagers": TRAINERS, "feeders": 1, "ranks": 1, "batch": BATCH}
    put_samples = round(load * TRAINERS * BATCH / 2 * step_s / COMPUTE_S)
    pace = {"put_samples": put_samples, "step_s": step_s, "compute_s": COMPUTE_S, "block_samples": 2}
    scenario = replace(scenario, config=config, ending="finish", latency_s=1e-4, **sizes, **pace)
    site = Site(world := World(seed, False), scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), story._undisturbed(world):
        yield world, site


def trained(site: Site) -> tuple[int, int]:
    """The fresh samples and the replayed ones in all versions so far."""
    parts = [part for step in site.truth.updates.values() for each in step.gradients for part in each.parts]
    fresh = sum(len(part.span) for part in parts if part.fresh)
    return fresh, sum(len(part.span) for part in parts) - fresh


def end_the_stream(site: Site) -> None:
    site.posts["rank-0"].program.finishing = True


def until_closed(world: World, site: Site) -> float:
    """Returns how long that took."""
    began_at = world.now
    while site.truth.pointer.phase is not Phase.CLOSED:
        assert world.now < began_at + 60, "the run does not close"
        world.run(0.1)
    took_s = world.now - began_at
    world.run(1)
    return took_s


def versions_since_the_last_fresh_sample(site: Site) -> int:
    decided = site.truth.decided
    return max(decided) - max(n for n, version in decided.items() if any(b.fresh for b in version.partials))


def stop_with(monkeypatch, site: Site, request: Stop) -> None:
    monkeypatch.setattr(site_module, "Stop", lambda _: request)
    site.stopping = True


def test_trainers_stay_busy_and_every_sample_is_used_within_half_a_step():
    with slow_run() as (world, site):
        world.run(6)
        before = sum(trained(site))
        world.run(10)
        assert (sum(trained(site)) - before) / (TRAINERS * BATCH) * COMPUTE_S / 10 > 0.8
        end_the_stream(site)
        assert until_closed(world, site) < STEP_S + 2
        checks, epoch = Checks(site), site.client._process.wall() - world.now
    totals = checks.ledger.totals()
    assert checks.violations() == [] and totals["used"] == totals["offered"] == trained(site)[0]
    for put_id, put in site.truth.puts.items():
        for fate, _ in checks.ledger.fates(put_id):
            used_at = site.truth.decided[fate.version].time - epoch
            assert put.at < 4 or 0 < used_at - put.at < STEP_S / 2  # the first come before the trainers do


@pytest.mark.parametrize(
    ("training", "least", "most"),
    [({"max_replays": 3}, 2.5, 3), ({"max_replays": 0}, 0.5, 1), ({"replay_share": 0.0}, 0, 0)],
)
def test_replays_stop_at_their_limit(training, least, most):
    with slow_run(**training) as (world, site):
        world.run(16)
    fresh, replayed = trained(site)
    assert least <= replayed / fresh <= most + 0.05


def test_a_stream_that_pauses_gets_only_so_many_passes_over_the_reservoir():
    with slow_run(max_replays=20) as (world, site):
        for post in site.of("stager"):
            world.run(0.5)
            post.program._shuffler.buffer.reservoir.capacity = 8 * 1100
        world.run(10)
        site.posts["rank-0"].program._put_step = lambda count: None
        world.run(2)
        _, before = trained(site)
        world.run(20)
        held = sum(post.program._shuffler.buffer.seen for post in site.of("stager"))
    assert 0 < trained(site)[1] - before <= 20 * held


def used_under_overload(seed: int, **training) -> int:
    # The buffers are so small that they run dry just before each step.
    with slow_run(load=3, step_s=0.3, unseen_mb=0.01, seed=seed, **training) as (world, site):
        world.run(20)
    return trained(site)[0]


@pytest.mark.timeout(1800)  # it computes for 20 minutes in all
def test_under_overload_replays_take_no_time_from_fresh_samples():
    """One run's count varies by 6% with the seed, so it takes 96 to know the ratio within 1%."""
    with ProcessPoolExecutor(8) as pool:
        with_replays = pool.map(used_under_overload, range(96))
        without = pool.map(partial(used_under_overload, max_replays=0), range(96))
        assert sum(with_replays) >= 0.97 * sum(without)


@pytest.mark.parametrize("asked_by", ["settings", "stop"])
def test_a_run_trains_on_for_so_many_versions_whatever_the_limit(monkeypatch, asked_by):
    settings = {"train_on_versions": 80} if asked_by == "settings" else {}
    with slow_run(max_replays=0, **settings) as (world, site):
        world.run(5)
        if asked_by == "stop":
            stop_with(monkeypatch, site, Stop(1.0, deadline_s=1.0, train_on=TrainOn(versions=80)))
        end_the_stream(site)
        until_closed(world, site)
        checks = Checks(site)
    assert 80 <= versions_since_the_last_fresh_sample(site) <= 80 + 1 / COMPUTE_S
    assert checks.ledger.committed == max(site.truth.decided) and checks.ledger.audit() == []


def test_a_run_trains_on_for_so_long_though_its_keeper_is_replaced():
    with slow_run(train_on_s=12) as (world, site):
        world.run(5)
        end_the_stream(site)
        world.run(8)
        site.posts[f"keeper-{site.truth.pointer.keeper}"].process.exit()
        assert 12 < 8 + until_closed(world, site) < 12 + STEP_S + 2
        assert site.truth.pointer.term > 1 and Checks(site).violations() == []


def test_a_plain_stop_keeps_its_deadline_though_training_on_was_asked_for(monkeypatch):
    with slow_run(train_on_s=1000) as (world, site):
        world.run(5)
        stop_with(monkeypatch, site, Stop(30.0, deadline_s=30.0, train_on=TrainOn(1000)))
        world.run(8)
        stop_with(monkeypatch, site, Stop(2.0, deadline_s=2.0))
        assert 2 < until_closed(world, site) < 3.5


@pytest.mark.parametrize(("role", "longest_s"), [("trainer", 35), ("stager", 15)])
def test_training_on_ends_when_its_trainers_or_its_reservoirs_have_gone(role, longest_s):
    with slow_run(train_on_versions=10**6) as (world, site):
        world.run(5)
        end_the_stream(site)
        world.run(5)
        for post in site.of(role):
            post.holds = role == "trainer"
            post.process.exit()
        assert until_closed(world, site) < longest_s


def slowed(seed: int):
    """The seed's faults, with a tenth of its load, a low limit, and for odd seeds some training on."""
    scenario = draw(seed)
    settings = {"replay_share": 0.5, "max_replays": 4.0, "train_on_versions": 20 * (seed % 2)}
    config = structs.replace(scenario.config, training=structs.replace(scenario.config.training, **settings))
    return replace(scenario, config=config, put_samples=max(2, scenario.put_samples // 10))


@pytest.mark.parametrize("first", [1, 11])
def test_every_promise_holds_under_faults(monkeypatch, first):
    monkeypatch.setattr(story, "draw", slowed)
    story.check_seeds(range(first, first + 10), must_see=("used", "faults", "rolled_back"))


def test_the_simulator_notices_replays_beyond_the_limit(monkeypatch):
    monkeypatch.setattr(story, "draw", slowed)
    monkeypatch.setattr(ReplayAllowance, "_balance", lambda self: 1e9)
    assert any(name == "Reuse" for seed in (20, 40) for name, _ in story.simulate(seed).violations)


def test_the_others_train_beside_a_trainer_that_comes_back_with_the_last_fresh_samples(monkeypatch):
    monkeypatch.setitem(globals(), "COMPUTE_S", 0.01)
    with slow_run(load=0.6, step_s=0.4) as (world, site):
        world.run(4)
        site.posts["trainer-0"].program.busy = "during", 1.8
        world.run(0.4)
        end_the_stream(site)
        until_closed(world, site)
        assert not list(Checks(site).violations())
        assert site.posts["trainer-0"].program.contributed_at > 5.8
        alone = [version for version, step in site.truth.updates.items() if len(step.gradients) == 1]
        assert len([version for version in alone if version > max(site.truth.updates) - 60]) <= 3
