"""All the processes of a run, wired as each role's service.py wires them, and restarted when they die."""

import zlib
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from msgspec.structs import replace

from headrace.core.columns import Bytes
from headrace.core.host import Link, Receiver
from headrace.core.messages import Answer, Ask, Message, Stop
from headrace.core.stored.records import RetrainRequest, Segment
from headrace.feeder import uplink
from headrace.feeder.feeder import Feeder
from headrace.keeper.flow import admission
from headrace.keeper.keeper import Keeper
from headrace.protocol.invariants import Invariants
from headrace.stager.stager import Stager
from tests.simulator.compactor import Compactor
from tests.simulator.memory import Memory
from tests.simulator.meshes import MeshLoop
from tests.simulator.model import model_spec
from tests.simulator.network import Network
from tests.simulator.replicas import check_swap
from tests.simulator.saved import SavedDisks
from tests.simulator.scenario import Scenario
from tests.simulator.simulation import Doorstep, RankLoop
from tests.simulator.spanning import SpanningLoop, SpanningStory
from tests.simulator.storage import Consensus, Disk, Platter, Store
from tests.simulator.training import TrainingLoop
from tests.simulator.truth import Truth
from tests.simulator.uneven_training import UnevenLoop
from tests.simulator.world import Process, World

ASK_EVERY_S = 0.5
PATIENCE_S = 30.0


@dataclass(eq=False)
class Post:
    """A place for one process at a time."""

    role: str
    name: str
    machine: str
    build: Callable[[Process], Any]
    process: Process | None = None
    program: Any = None  # what `build` made
    holds: int = 0  # faults that keep it from being restarted
    retired: bool = False
    former: Stager | None = None  # that was declared lost, in a process that lives on
    request: RetrainRequest = field(default_factory=RetrainRequest)  # that a trainer is started with

    @property
    def alive(self) -> bool:
        return self.process is not None and self.process.alive


class Site:
    def __init__(self, world: World, scenario: Scenario, check_invariants: bool = True) -> None:
        self.world, self.scenario, self._config = world, scenario, scenario.config
        keepers = len(self._config.run.keepers)
        self.network = Network(world, scenario.latency_s)
        self.platters = [Platter() for _ in range(keepers)]
        self.truth = Truth(world, model_spec(scenario.witnesses, scenario.dtype), self.platters)
        self.saved = SavedDisks(self._config.run.seed, lambda: self.truth.pointer, self.truth.counts)
        self.consensus = Consensus(self.network, keepers, self._swapped)
        if check_invariants:
            self.network.invariants = invariants = Invariants(keepers, self.truth.spec.elements)
            for index, platter in enumerate(self.platters):
                platter.on_synced = partial(invariants.synced, index)
                platter.on_noted = partial(invariants.noted, index)
        self.spanning = SpanningStory(scenario) if scenario.spans else None
        self.posts: dict[str, Post] = {}
        self.compacted: dict[int, Segment] = {}  # by number, since the disks may no longer have them
        self.stopping = False
        self.resuming = False  # keepers that start now are told to open the close that is below
        self.close_to_open: int | None = None  # None for the latest
        self._doors: dict[str, tuple[str, Bytes]] = {}  # where each stager's trainers find it
        self._traces: dict[str, int] = {}  # each simulation node's last feeder, as its disk has it
        self.feeders: list[Process] = []  # all that ever ran
        for n in range(keepers):
            self._add("keeper", f"keeper-{n}", partial(self._keeper, n))
        for n in range(scenario.stagers):
            self._add("stager", f"node-{n}", self._stager)
        for n in range(scenario.feeders):
            self._add("feeder", f"sim-{n}", self._feeder)
        for n in range(scenario.ranks):
            self._add("rank", f"sim-{n % scenario.feeders}", partial(self._rank, n))
        for n, home in enumerate(scenario.homes):
            self.add_trainer(f"node-{home}", f"trainer-{n}")
        self.client = Client(Process(self.network, "client", "login", lambda: None), self)

    def of(self, *roles: str) -> list[Post]:
        return [post for post in self.posts.values() if post.role in roles and not post.retired]

    def add_trainer(self, machine: str, name: str, request: RetrainRequest | None = None) -> Post:
        post, commit = self._add("trainer", machine, partial(self._trainer, name)), self.truth.pointer.commit
        post.request = request or (commit.retraining.request if commit else post.request)
        return post

    def restart(self, post: Post) -> None:
        self.world.after(self.world.random.uniform(0.01, 0.4), partial(self._start, post))

    def resume(self) -> None:
        """Start everything again on a closed run, the keepers with --resume."""
        for post in self.posts.values():
            if post.alive:
                post.process.exit()
            # No launcher starts a retrain's trainers again once another has landed in its place.
            commit = self.truth.pointer.commit
            landed = commit.retraining.request if commit else RetrainRequest()
            post.retired &= 0 < post.request.number == landed.number and post.request != landed
            self.restart(post)
        self.resuming, self.stopping = True, False

    def _swapped(self, puts: dict[str, bytes]) -> None:
        before, version = self.truth.pointer, self.truth.swapped(puts)
        alive = {post.name: post.program for post in self.of("trainer") if post.alive}
        check_swap(self.truth, before, alive, self.world.now)
        if self.network.invariants:
            self.network.invariants.swapped(self.truth.pointer, version, self.world.now)

    def _add(self, role: str, machine: str, build: Callable[[Process], Any]) -> Post:
        name = f"{role}-{sum(post.role == role for post in self.posts.values())}"
        self.posts[name] = post = Post(role, name, machine, build)
        self.restart(post)
        return post

    def _start(self, post: Post) -> None:
        post.retired |= (
            post.role == "trainer" and not post.alive and post.request.number < self.truth.pointer.retrains
        )
        if not (post.alive or post.holds or post.retired):
            post.process = Process(self.network, post.name, post.machine, partial(self._on_exit, post))
            self.world.running = post.process
            post.program = post.build(post.process)

    def _on_exit(self, post: Post) -> None:
        post.retired |= post.process.finished
        self.restart(post)

    def _end(self, process: Process, again: bool = False) -> None:
        self.world.say("starts afresh" if again else "ends")
        process.finished = not again
        process.after(0, process.exit)

    def _keeper(self, index: int, process: Process) -> Keeper:
        store, disk = (
            Store(self.consensus, process),
            Disk(self.platters[index], process, self.truth.check_durable),
        )
        compactor = Compactor(
            process, self.platters[index], self.platters, self._config.ledger, self.compacted
        )
        end = partial(self._end, process)
        close = self.truth.pointer.closes if self.close_to_open is None else self.close_to_open
        resume = close if self.resuming else None
        keeper = Keeper(process, store, disk, self._config, index, resume, end, compactor=compactor)
        self.network.listen(process, self._config.run.keepers[index], keeper, admission.FANOUT + 24)
        return keeper

    def _stager(self, process: Process) -> Stager:
        post, anywhere, is_expelled = self.posts[process.name], f"{process.machine}:0", []
        former, post.former = post.former, None
        self.truth.counts["successors"] += former is not None
        memory = former.view.memory if former else Memory()

        def end(again: bool) -> None:
            is_expelled.append(again and not stager.view.is_leaving)
            self._end(process, again)

        def on_exit() -> None:
            if any(is_expelled):
                stager.retire()
                post.former = stager
            else:
                memory.abandon()

        process.on_exit.append(on_exit)
        count = partial(self._count_trainers, process.machine)
        disk = self.saved.folder(process.machine), partial(self.saved.in_thread, process)
        stager = Stager(process, memory, self._config, end, *disk, count_trainers=count, former=former)
        self.world.say(f"is {stager.view.me}")
        listen = partial(self.network.listen, process, anywhere)
        self._doors[process.machine] = listen(stager.trainers, 256), memory.data
        racks = self.scenario.racks
        rack = f"rack-{int(process.machine.removeprefix('node-')) % racks}" if racks else ""
        stager.start(process.machine, listen(stager, 512), listen(stager, 24), rack)
        return stager

    def _count_trainers(self, machine: str) -> int:
        here = [post.program for post in self.of("trainer") if post.machine == machine and post.alive]
        return sum(loop.has_attached and not loop.driver.dismissed for loop in here)

    def _feeder(self, process: Process) -> Feeder:
        feeder: Feeder = Feeder(
            process, self._config, process.machine, lambda: self._end(process, feeder.is_outdated)
        )
        feeder.clock = zlib.crc32(process.machine.encode())
        feeder.take_last_rings = Doorstep()
        feeder.report_starts(self.truth.notes[process.machine])
        self.world.say(f"is {feeder.id}")
        if predecessor := self._traces.get(process.machine):
            feeder.follow(predecessor)
        self._traces[process.machine] = feeder.id
        self.feeders.append(process)
        anywhere = f"{process.machine}:0"
        feeder.uplink.address = self.network.listen(process, anywhere, feeder.uplink, uplink.FANOUT + 8)
        feeder.spanning.listen = partial(self.network.listen, process, anywhere)
        return feeder

    def _rank(self, rank: int, process: Process) -> RankLoop:
        post = self.posts[process.machine.replace("sim", "feeder")]
        loop = RankLoop if self.scenario.target_after is None else MeshLoop
        return (partial(SpanningLoop, self.spanning) if self.spanning else loop)(
            process,
            self.scenario,
            self.truth,
            rank,
            lambda: (post.process, post.program) if post.alive else None,
        )

    def _trainer(self, name: str, process: Process) -> TrainingLoop:
        post = self.posts[process.machine.replace("node", "stager")]

        def find() -> tuple[str, Bytes] | None:
            return self._doors[post.machine] if post.process and post.process.awake else None

        loop = UnevenLoop if self.scenario.late_share else TrainingLoop
        program, request = (
            loop(process, self.scenario, self.truth, name, find),
            self.posts[process.name].request,
        )
        program.driver.weights = replace(program.driver.weights, request=request if request.number else None)
        return program


class Client(Receiver):
    """Somebody who keeps asking for the status, and in the end for a stop."""

    def __init__(self, process: Process, site: Site) -> None:
        self._process, self._site = process, site
        self.keep_checkpoint: int | None = None
        self.call_off = 0
        self._links: dict[Link, int] = {}  # with the latest commit that anyone had seen when it was dialled
        self._ask()

    def _ask(self) -> None:
        site = self._site
        self._process.after(ASK_EVERY_S, self._ask)
        while len(self._links) > 6:
            self.on_down(next(iter(self._links)))
        for address in site.scenario.config.run.keepers:
            link = self._process.dial(address, self)
            link.send(Stop(PATIENCE_S) if site.stopping else Ask(False, self.keep_checkpoint, self.call_off))
            self._links[link] = site.truth.seen_commit

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if isinstance(message, Answer):
            self._site.truth.answered(self._links[link], message.status["committed"])
        self.on_down(link)

    def on_down(self, link: Link) -> None:
        link.close()
        del self._links[link]
