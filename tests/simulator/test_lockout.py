"""No lock-out (I11): one late start or one pause costs a healthy trainer little, whenever it comes."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import groupby, product

import pytest
from msgspec import structs

from headrace.core.settings.config import SimulationSettings
from headrace.protocol.replica.replica import ReplicaMachine
from headrace.protocol.replica.replica_events import LoopReady
from headrace.protocol.replica.session import TrainerSession
from tests.simulator.scenario import draw
from tests.simulator.site import Post, Site
from tests.simulator.story import _await, _undisturbed
from tests.simulator.world import World

MOST_MISSES_IN_A_ROW, MOST_ROUNDS = 2, 3
COMPUTE_S, BATCH = 0.1, 8
ROUNDS_WATCHED = 10
LATENCIES_S = {"a short exchange": 1e-4, "an exchange longer than the compute": 0.02}
HOMES = {"a node each": (0, 1, 2, 3), "shared nodes": (0, 0, 1, 1, 2, 2)}


def lock_outs(latency_s: float, homes: tuple[int, ...], paused: str, seed: int = 0) -> Iterator[str]:
    """Pauses a trainer or its node for several lengths, each from several points of a round."""
    nodes = {"homes": homes, "stagers": max(homes) + 1, "feeders": 1, "ranks": 1, "latency_s": latency_s}
    load = {"batch": BATCH, "compute_s": COMPUTE_S, "step_s": COMPUTE_S, "put_samples": BATCH * len(homes)}
    scenario = replace(draw(0), **nodes, **load, layers=3, slices=3, rewrite_share=0.0)
    run = structs.replace(scenario.config.run, lost_after_s=5.0)
    config = structs.replace(scenario.config, run=run, simulation=SimulationSettings(1))
    scenario, world = replace(scenario, config=config), World(seed, False)
    site = Site(world, scenario)
    truth = site.truth

    def advance(rounds: int) -> float:
        began, target = world.now, max(truth.decided, default=0) + rounds
        _await(world, 30.0, lambda: "" if target in truth.decided else "the rounds have stopped")
        return (world.now - began) / rounds

    def catch_up(trainers: list[Post]) -> dict[str, int]:
        """The first version that each holds while it is the latest. That too must come soon."""
        levels: dict[str, int] = {}
        give_up_at = max(truth.decided) + ROUNDS_WATCHED
        while len(levels) < len(trainers):
            latest = max(truth.decided)
            assert latest <= give_up_at, f"only {list(levels)} have caught up"
            levels = {p.name: latest for p in trainers if p.program.driver.version == latest} | levels
            world.run(0.001)
        return levels

    with scenario.scaled_down(truth.spec.nbytes), _undisturbed(world):
        advance(15)
        round_s, trainers = advance(ROUNDS_WATCHED), site.of("trainer")
        assert (round_s > 2 * COMPUTE_S) == (latency_s > 0.01), round_s
        for turn, (rounds, offset) in enumerate(product((0.4, 0.9, 1.6, 4.3), (0.0, 0.2, 0.4, 0.6, 0.8))):
            victim, version = trainers[turn % len(trainers)], max(truth.decided)
            while max(truth.decided) == version:
                world.run(round_s / 50)
            world.run(offset * round_s)
            posts = (
                [p for p in site.posts.values() if p.machine == victim.machine]
                if paused == "node"
                else [victim]
            )
            before = {post.name: len(post.program.outcomes) for post in trainers}
            for post in posts:
                post.process.pause()
            world.run(rounds * round_s)
            for post in posts:
                post.process.resume()
            caught_up = catch_up(trainers)
            advance(ROUNDS_WATCHED)
            what = f"after a pause of {victim.name} for {rounds} rounds, from {offset} into one,"
            for post in trainers:
                outcomes = post.program.outcomes[before[post.name] :]
                streaks = [
                    len(list(run)) for applied, run in groupby(o.applied for o in outcomes) if not applied
                ]
                if max(streaks, default=0) > MOST_MISSES_IN_A_ROW:
                    yield f"{what} {post.name} missed {max(streaks)} in a row"
                level = caught_up[post.name]
                back_in = min((o.version for o in outcomes if (o.version or 0) > level), default=None)
                if back_in is None:
                    yield f"{what} {post.name} was in none of {ROUNDS_WATCHED} versions"
                elif back_in > level + MOST_ROUNDS:
                    yield f"{what} {post.name} caught up at {level}, and was back in {back_in - level} rounds"


@pytest.mark.parametrize("paused", ["trainer", "node"])
@pytest.mark.parametrize("homes", HOMES)
@pytest.mark.parametrize("exchange", LATENCIES_S)
def test_a_trainer_is_soon_back_after_one_pause(exchange, homes, paused):
    assert list(lock_outs(LATENCIES_S[exchange], HOMES[homes], paused)) == []


def test_a_trainer_that_sits_out_for_too_long_is_noticed(monkeypatch):
    on_judged, step, missed_at = TrainerSession._on_judged, ReplicaMachine.step, {}

    def noting(session, judged, run):
        if not judged.applied:
            missed_at[session.trainer] = session.replica.version
        return on_judged(session, judged, run)

    def sitting_out(machine, event, now):
        sits_out = isinstance(event, LoopReady) and machine.version <= missed_at.get(machine.id, -9) + 6
        return [] if sits_out else step(machine, event, now)

    monkeypatch.setattr(TrainerSession, "_on_judged", noting)
    monkeypatch.setattr(ReplicaMachine, "step", sitting_out)
    assert "was back in" in next(lock_outs(1e-4, HOMES["a node each"], "trainer"))
