"""A whole run in the simulator, whose faults are written out as a story in place of being drawn from a seed.

A story waits for the message that opens its window, holds up what would close it, and strikes. It speaks only
of processes, messages, swaps and disks, so it does not depend on how a role is built inside. The invariants
are checked throughout, and so is whatever the simulator's `Truth` can tell at once.

The processes are keeper-0 to keeper-2, stager-N, trainer-N, feeder-0 and rank-0.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, field
from typing import Any, NamedTuple
from unittest.mock import patch

import msgspec

from headrace.core.host import Receiver
from headrace.core.messages import Answer, Assignment, Begin, Keep, Message, Stop, WantBatch
from headrace.core.settings.config import (
    MB,
    Config,
    DropSettings,
    RunSettings,
    StagingSettings,
    TrainingSettings,
)
from headrace.core.stored.records import CommitPointer, Phase
from headrace.protocol.log.swap import POINTER_KEY
from headrace.protocol.replica.held import Integrity
from headrace.storage.etcd.checked_store import unseal
from tests.simulator.checks import Checks
from tests.simulator.network import End
from tests.simulator.scenario import Scenario
from tests.simulator.site import Site
from tests.simulator.storage import Platter, Store
from tests.simulator.story import _undisturbed
from tests.simulator.training import TrainingLoop
from tests.simulator.world import World

KEEPERS = ("keeper-0", "keeper-1", "keeper-2")
USUAL = {
    **{
        "calm": False,
        "feeders": 1,
        "ranks": 1,
        "batch": 8,
        "compute_s": 0.1,
        "step_s": 0.2,
        "put_samples": 24,
    },
    **{"copy_s": 0.0, "ring_bytes": MB, "ring_slots": 4096, "dtype": "float32", "same_start": False},
    **{"latency_s": 1e-4, "slices": 1, "block_samples": 8, "fanout": 16, "faults_s": 0.0, "fault_gap_s": 1.0},
    **{"ending": "amid_faults", "resumed": False, "layers": 2},
}


class Delivery(NamedTuple):
    sender: str
    receiver: str
    message: Any
    end: End  # the receiver's end of the link


@dataclass
class Pattern:
    """Some messages of one kind. A name matches by its beginning, so "keeper" is any of the three."""

    kind: type[Message]
    where: Callable[[Any], object] = lambda _: True
    sender: str = ""
    to: str = ""

    def __call__(self, end: End, message: Message) -> bool:
        between = end.peer.process.name.startswith(self.sender) and end.process.name.startswith(self.to)
        return isinstance(message, self.kind) and between and bool(self.where(message))


@dataclass(eq=False)
class Hold:
    """While it lasts, a link stands still at the first message that matches, as TCP would."""

    pattern: Pattern
    release: Callable[[], None] = lambda: None
    caught: bool = False

    def __call__(self, end: End, message: Message) -> bool:
        self.caught |= (matches := self.pattern(end, message))
        return matches


@dataclass
class HeldSwap:
    """A leader's compare-and-swap that has not reached etcd. The leader sends no other meanwhile."""

    where: Callable[[CommitPointer], object]
    pointer: CommitPointer | None = None
    release: Callable[[], None] = lambda: None
    time_out: Callable[[], None] = lambda: None  # it never arrives, and its leader cannot know that


@dataclass
class Run:
    site: Site
    deliveries: list[Delivery] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)  # raised in training loops; a story must expect each
    wanted_swap: HeldSwap | None = None

    # What is so.

    @property
    def now(self) -> float:
        return self.site.world.now

    @property
    def pointer(self) -> CommitPointer:
        return self.site.truth.pointer

    @property
    def version(self) -> int:
        return max(self.site.truth.decided, default=0)

    @property
    def committed(self) -> int:
        return self.pointer.commit.file.number if self.pointer.commit else -1

    @property
    def restores(self) -> list[int]:
        """The checkpoint that each restore went back to."""
        decisions = (version.decision for version in self.site.truth.decided.values())
        return [decision.restores for decision in decisions if decision.restores is not None]

    @property
    def leader(self) -> str:
        return f"keeper-{self.pointer.keeper}"

    @property
    def standbys_disks(self) -> list[Platter]:
        return [disk for index, disk in enumerate(self.site.platters) if index != self.pointer.keeper]

    @property
    def assignment(self) -> Assignment:
        """The latest that a stager has had from the leader."""
        return self.seen(Assignment, sender=self.leader)[-1].message

    @property
    def waiting_for(self) -> str | None:
        """As `headrace status` last showed it."""
        return self.seen(Answer)[-1].message.status["waiting_for"]

    def loop(self, trainer: str) -> TrainingLoop:
        return self.site.posts[trainer].program

    def stager_id(self, stager: str) -> int:
        return self.site.posts[stager].program.view.me

    def contributors(self, version: int) -> set[str]:
        ids = {
            c.trainer for partial in self.site.truth.decided[version].partials for c in partial.contributions
        }
        return {post.name for post in self.site.of("trainer") if post.program and post.program.id in ids}

    def seen(self, kind: type[Message], *where: Callable[[Any], object], **ends: str) -> list[Delivery]:
        pattern = Pattern(kind, *where, **ends)
        return [delivery for delivery in self.deliveries if pattern(delivery.end, delivery.message)]

    # Letting time pass.

    def wait(self, seconds: float) -> None:
        self.site.world.run(seconds)

    def until(self, what: str, condition: Callable[[], object], within_s: float = 5.0) -> None:
        """Stops right after the event that makes it true."""
        if not condition():
            self.site.world.run(within_s, condition)
        assert condition(), f"waited {within_s} s until {what}"

    def next(
        self, kind: type[Message], *where: Callable[[Any], object], within_s: float = 5.0, **ends: str
    ) -> Delivery:
        """Stops right after the next such message has been handled."""
        pattern, deliveries, before = Pattern(kind, *where, **ends), self.deliveries, len(self.deliveries)

        def has_come() -> bool:
            return len(deliveries) > before and pattern(deliveries[-1].end, deliveries[-1].message)

        self.until(f"the next {kind.__name__} {ends}", has_come, within_s)
        return deliveries[-1]

    def train(self, versions: int, within_s: float = 5.0) -> None:
        goal = self.version + versions
        self.until(f"version {goal} is decided", lambda: self.version >= goal, within_s)

    def stop(self, drain: bool = True, patience_s: float | None = 30.0, **terms: Any) -> None:
        """As `headrace stop` asks the leader."""
        self.site.client._process.dial(f"{self.leader}:7400", Receiver()).send(
            Stop(patience_s, drain, **terms)
        )

    def close_and_audit(self) -> Checks:
        """Drains the run, and holds its ledger against every promise."""
        self.site.stopping = True
        noted = self.site.platters
        self.until(
            "it has closed", lambda: any(d.pointer and d.pointer.phase is Phase.CLOSED for d in noted), 30
        )
        checks = Checks(self.site)
        assert checks.violations() == []
        return checks

    # Faults.

    def hold(self, kind: type[Message], *where: Callable[[Any], object], **ends: str) -> Hold:
        network, hold = self.site.network, Hold(Pattern(kind, *where, **ends))

        def release() -> None:
            network.holds.remove(hold)
            network.retry(within_s=0.0)

        hold.release = release
        network.holds.append(hold)
        return hold

    def catch_swap(self, where: Callable[[CommitPointer], object] = lambda _: True) -> HeldSwap:
        """Waits for the next swap that would make such a pointer, and holds it up."""
        swap = self.wanted_swap = HeldSwap(where)
        self.until("the leader makes that swap", lambda: swap.pointer)
        return swap

    def catch_decision(self) -> HeldSwap:
        return self.catch_swap(lambda pointer: pointer.decision != self.pointer.decision)

    def pause(self, *names: str) -> None:
        for name in names:
            self.site.posts[name].process.pause()

    def resume(self, *names: str) -> None:
        for name in names:
            self.site.posts[name].process.resume()

    def kill(self, *names: str) -> None:
        """Until `start`."""
        for name in names:
            self.site.posts[name].holds = 1
            self.site.posts[name].process.exit()

    def start(self, *names: str) -> None:
        for name in names:
            self.site.posts[name].holds = 0
            self.site.restart(self.site.posts[name])

    def restart(self, *names: str) -> None:
        self.kill(*names)
        self.start(*names)

    def add_trainer(self, stager: int) -> str:
        return self.site.add_trainer(f"node-{stager}", "joiner").name

    def cut(self, machine: str, others: list[str]) -> None:
        sides = frozenset([machine]), frozenset(others)
        self.site.network.cuts += [sides, sides[::-1]]

    def break_links(self, name: str) -> None:
        """Those to other machines."""
        process = self.site.posts[name].process
        for end in [end for end in process.ends if end.up and end.peer.process.machine != process.machine]:
            end.snap()

    def lose_every_replica(self) -> None:
        """The trainers restart, once no stager has the snapshot that they began with, or any update."""
        self.wait(2.0)
        self.restart(*(post.name for post in self.site.of("trainer")))
        self.forget_updates()

    def forget_updates(self) -> None:
        """As for a model that is too large to have them kept, no replay can stand in for a restore."""
        for post in self.site.of("stager"):
            if post.alive:
                post.program._updates.clear()

    def keep_no_means(self) -> None:
        """The present trainers have nothing to hand on if their stagers die with a mean."""
        for post in self.site.of("trainer"):
            post.program.driver.means.copies = False

    def outvote(self, *trainers: str) -> None:
        """They learn that another digest than theirs is on record, and live on with no version."""
        for trainer in trainers:
            driver = self.loop(trainer).driver
            self.loop(trainer).replica.state += 1
            driver.machine._held.integrity = Integrity.BLANK
            driver.on_message(Keep(driver.version, state=1), b"")

    def spoil_next_update(self, trainer: str) -> None:
        """Its optimizer gets other bits than everybody else's, once."""
        replica = self.loop(trainer).replica
        replica.glitch = True
        self.until(f"{trainer} takes a wrong step", lambda: not replica.glitch)

    def withhold_batches(self, trainer: str) -> None:
        """Its stager finds no more samples for it. It still applies updates, and votes."""
        link = self.seen(WantBatch, sender=trainer)[-1].end.peer
        send = link.send
        link.send = lambda message: None if isinstance(message, WantBatch) else send(message)
        self.loop(trainer).driver._send = link.send

    def keep_busy(self, trainer: str, seconds: float, when: str = "after") -> None:
        """It makes no call for so long, "after" its step or "during" its batch."""
        self.loop(trainer).busy = when, seconds
        self.until(f"{trainer} is busy", lambda: self.loop(trainer).is_busy)

    def leave(self, trainer: str) -> None:
        """It asks for its version to be committed, after the gradient that it is computing."""
        self.site.posts[trainer].holds = 1
        self.loop(trainer).leaving = True


@contextmanager
def story(
    homes: tuple[int, ...] = (0, 1, 2),
    stagers: int = 0,
    lost_after_s: float = 5.0,
    checkpoint_every_s: float = 600.0,
    grace_ms: float = 10.0,
    group_size: int = 8,
    update_log_mb: float = 0.0,
    waits: dict[str, float] | None = None,
    keepers: int = 3,
    max_age_s: float = 0.0,
    has_trained: bool = True,
    replays: bool = True,
    staging: dict[str, float] | None = None,
    settings: dict[str, Any] | None = None,
    **sizes: Any,
) -> Iterator[Run]:
    """A run in which every trainer has had a gradient applied. `homes` has each trainer's stager.

    Without `has_trained`, the run has only just been started. Without `replays`, it is restored when every
    trainer has died, as it is if the updates since its last commit did not fit in the stagers. `settings` has
    whole sections, in place of the usual ones.
    """
    config = Config(
        run=RunSettings(tuple(f"keeper-{n}:7400" for n in range(keepers)), lost_after_s=lost_after_s),
        staging=StagingSettings(
            group_size=group_size, **{"unseen_mb": 0.25, "reservoir_mb": 0.25} | (staging or {})
        ),
        drops=DropSettings(max_age_s=max_age_s),
        training=TrainingSettings(
            checkpoint_every_s=checkpoint_every_s,
            grace_ms=grace_ms,
            update_log_mb=update_log_mb,
            **waits or {},
        ),
    )
    config = msgspec.structs.replace(config, **settings or {})
    scenario = Scenario(config, homes=homes, stagers=stagers or max(homes) + 1, **USUAL | sizes)
    world, swap = World(seed=0, trace=True), Store.swap
    run = Run(Site(world, scenario))

    def note(end: End, message: Message) -> None:
        run.deliveries.append(Delivery(end.peer.process.name, end.process.name, message, end))

    def give_up(loop: TrainingLoop, error: Exception) -> None:
        run.errors.append(str(error))
        run.kill(loop._process.name)

    def swap_or_hold(
        store: Store, revision: int, puts: dict[str, bytes], deletes: list[str], done: Any
    ) -> None:
        held, pointer = (
            run.wanted_swap,
            msgspec.msgpack.decode(unseal(puts[POINTER_KEY])[0], type=CommitPointer),
        )
        if held is None or not held.where(pointer):
            return swap(store, revision, puts, deletes, done)
        run.wanted_swap, held.pointer = None, pointer
        held.release = lambda: swap(store, revision, puts, deletes, done)
        held.time_out = lambda: store._process.after(0, lambda: done(None))

    run.site.network.show = note
    with (
        scenario.scaled_down(run.site.truth.spec.nbytes),
        _undisturbed(world),
        nullcontext() if replays else patch("headrace.protocol.recovery.replays.MOST_REPLAYS", 0),
        patch.object(TrainingLoop, "_give_up", give_up),
        patch.object(Store, "swap", swap_or_hold),
    ):
        trainers = run.site.of("trainer")
        if has_trained:
            run.until(
                "all are training", lambda: all(t.program and t.program.contributed_at > 0 for t in trainers)
            )
            run.train(2)
            run.next(Begin)
        yield run
    assert run.errors == []
