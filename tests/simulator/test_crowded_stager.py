"""More feeders than a stager has places for, each of which puts too often for its link ever to be idle."""

from collections import defaultdict, deque
from dataclasses import replace

import pytest
from msgspec import structs

from headrace.core.messages import Block, Message
from headrace.core.settings.config import SimulationSettings
from headrace.feeder.sender import Sender
from headrace.stager.samples.shuffle import MAX_FEEDER_LINKS
from tests.simulator.grid import grid
from tests.simulator.network import End, Network
from tests.simulator.site import Site


def queue_as_the_kernel_does(network: Network) -> None:
    """Feeders' dials wait in order for the real number of places. The simulator's own would poll."""
    dial, queues, places = network.dial, defaultdict(deque), defaultdict(list)

    def join_queue(process, address, receiver) -> End:
        if not isinstance(receiver, Sender):
            return dial(process, address, receiver)
        near, far = End(network), End(network)
        near.peer, far.peer, near.known = far, near, True
        near.belong(process, receiver)
        queues[address].append(far)
        return near

    def accept() -> None:
        for address, queue in queues.items():
            taken = places[address] = [end for end in places[address] if not end.closed]
            while queue and len(taken) < MAX_FEEDER_LINKS:
                if not (far := queue.popleft()).peer.closed:
                    far.accept(network._listeners[address])
                    taken.append(far)
        network.world.after(0.002, accept)

    network.dial = join_queue
    accept()


def crowd(monkeypatch, ranks: int) -> None:
    """Every feeder gets a rank that puts a sample every 30 ms."""
    build = Site.__init__

    def build_crowded(site, world, scenario, **options):
        config = structs.replace(scenario.config, simulation=SimulationSettings(ranks))
        scenario = replace(scenario, config=config, ranks=ranks, step_s=0.03, put_samples=1)
        build(site, world, replace(scenario, ring_bytes=1 << 20, ring_slots=4096, copy_s=0.0), **options)
        queue_as_the_kernel_does(site.network)

    monkeypatch.setattr(Site, "__init__", build_crowded)


@pytest.mark.parametrize(("stagers", "feeders"), [(1, 24), (1, 60), (2, 48)])
def test_every_feeder_gets_its_turn(stagers: int, feeders: int, monkeypatch):
    crowd(monkeypatch, feeders)
    with grid(stagers, keepers=1, versions=1, batch=1024, feeders=feeders) as site:
        unheard = {post.name for post in site.of("feeder")}

        def note(end: End, message: Message) -> None:
            if isinstance(message, Block):
                unheard.discard(end.peer.process.name)

        site.world.run(1)
        site.network.show = note
        site.world.run(3, or_until=lambda: not unheard)
        assert unheard == set()


def test_links_stay_open_while_a_place_is_free(monkeypatch):
    crowd(monkeypatch, MAX_FEEDER_LINKS - 1)
    with grid(1, keepers=1, versions=4, batch=512, feeders=MAX_FEEDER_LINKS - 1) as site:
        links = set(site.posts["stager-0"].program._shuffler._inlets)
        site.world.run(1)
        assert len(links) == MAX_FEEDER_LINKS - 1 and not any(link.closed for link in links)
