"""A calm simulated run with one trainer on each of so many stagers, under the default settings."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

from headrace.core.settings.config import (
    Config,
    RunSettings,
    SimulationSettings,
    StagingSettings,
    TrainingSettings,
)
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.story import _await, _undisturbed
from tests.simulator.world import World


@contextmanager
def grid(
    stagers: int,
    seed: int = 0,
    slices: int = 0,
    compute_s: float = 0.2,
    trainers: int = 0,
    keepers: int = 3,
    versions: int = 8,
    batch: int = 4,
    feeders: int = 2,
    **changes: object,
) -> Iterator[Site]:
    """Unless `slices` says otherwise, the model has one for each stager, as a large one has."""
    trainers = trainers or stagers
    config = Config(
        RunSettings(tuple(f"keeper-{n}:7400" for n in range(keepers)), seed),
        SimulationSettings(2),
        staging=StagingSettings(unseen_mb=4.0, reservoir_mb=1.0),
        training=TrainingSettings(checkpoint_every_s=10.0),
    )
    scenario = replace(
        draw(0), config=config, calm=False, stagers=stagers, homes=tuple(range(trainers)), feeders=feeders,
        ranks=2,
        batch=batch, compute_s=compute_s, step_s=0.5,
        put_samples=max(2, round(0.4 * trainers / compute_s)),
        slices=slices or stagers, layers=0, rewrite_share=0.0, threads=False, block_samples=8, latency_s=1e-4,
        fanout=16, faults_s=0.0, ending="stop", resumed=False,
    )  # fmt: skip
    scenario, world = replace(scenario, **changes), World(seed, False)
    site = Site(world, scenario, check_invariants=stagers <= 32)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        _await(world, 60, lambda: "" if len(site.truth.updates) >= versions else "the run did not start")
        yield site


def watch(site: Site, seconds: float, every_s: float = 0.01) -> tuple[float, int]:
    """Runs for so long. Returns the longest time with no new version, and how many there were."""
    world, first = site.world, len(site.truth.updates)
    versions, moved_at, longest_s, end = first, world.now, 0.0, world.now + seconds
    while world.now < end:
        world.run(every_s)
        longest_s = max(longest_s, world.now - moved_at)
        if len(site.truth.updates) > versions:
            versions, moved_at = len(site.truth.updates), world.now
    return longest_s, versions - first


def rows(site: Site) -> list[list[str]]:
    """The machines' names."""
    return [[member.name for member in row] for row in site.posts["stager-0"].program.view.layout.groups]
