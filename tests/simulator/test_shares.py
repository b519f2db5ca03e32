"""Checkpoints come from several trainers' shares, and joiners pass a snapshot on to each other."""

from collections import defaultdict
from dataclasses import replace
from unittest.mock import patch

import pytest
from msgspec import structs

from headrace.core.messages import Collect, FileChunk, Load, Message, Save, WantChunk
from headrace.core.transfer import chunks
from tests.simulator.network import End
from tests.simulator.scenario import Scenario, draw
from tests.simulator.site import Site
from tests.simulator.story import _await, _undisturbed
from tests.simulator.world import World


def grid_of(stagers: int, every_s: float) -> Scenario:
    scenario = draw(0)
    run = structs.replace(scenario.config.run, keepers=tuple(f"keeper-{n}:7400" for n in range(3)))
    training = structs.replace(scenario.config.training, checkpoint_every_s=every_s)
    config = structs.replace(scenario.config, run=run, training=training)
    homes = tuple(range(stagers))
    return replace(scenario, config=config, stagers=stagers, homes=homes, slices=4, same_start=False)


@pytest.mark.parametrize("fault", ["pause", "exit"])
@pytest.mark.parametrize("moment", [Save, WantChunk])  # one strikes a donor's trainer, the other its stager
def test_a_donor_that_fails_in_the_middle_costs_only_time(moment, fault):
    world, scenario = World(0, False), grid_of(6, every_s=2.0)
    site, shares, struck = Site(world, scenario), [], []

    def strike(end: End, message: Message) -> None:
        if isinstance(message, Collect):
            shares.append(len(message.sources))
        if isinstance(message, moment) and not struck and shares and shares[-1] > 1:
            struck.append(site.truth.pointer.decision.version)
            site.posts[end.process.name].holds += 1
            world.after(0, getattr(end.process, fault))

    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        site.network.show = strike
        _await(world, 20, lambda: "" if struck else "no checkpoint came from several donors")
        _await(world, 8, lambda: "" if site.truth.seen_commit > struck[0] else "nothing more is committed")
        _await(world, 20, lambda: "" if shares[-1] == 4 else "the work is not spread again")


def test_after_a_full_restart_joiners_pass_the_checkpoint_on_while_it_arrives():
    world, scenario = World(0, False), replace(grid_of(16, every_s=1.0), latency_s=0.02)
    site, sources, loaded = Site(world, scenario), defaultdict(set), set()
    many_chunks = patch.object(chunks, "LEAST_CHUNK_BYTES", 1)  # so that a transfer takes about a second
    early = set()  # stagers that sent a chunk before they had all of the file

    def watch(end: End, message: Message) -> None:
        sender, receiver = end.peer.process, end.process
        if isinstance(message, Load):
            loaded.add(receiver.machine)
        if isinstance(message, FileChunk) and receiver.name.startswith("stager"):
            sources[receiver.machine].add(sender.machine)
            early.update({sender.machine} - loaded)

    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world), many_chunks:
        _await(world, 30, lambda: "" if site.truth.seen_commit > 0 else "nothing is committed")
        for post in site.of("keeper", "stager", "trainer"):
            post.process.exit()
        world.run(0.01)
        site.network.show = watch
        _await(world, 30, lambda: "" if len(loaded) == 16 else "some have no weights")
    from_keepers = [node for node, some in sources.items() if any("keeper" in source for source in some)]
    assert len(from_keepers) <= 4 and sum("node" in machine for machine in early) >= 2
