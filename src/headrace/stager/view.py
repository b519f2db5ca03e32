"""What all parts of a stager share: its host and memory, and what it knows of the run and of its peers.

Only the view's own methods set its fields.
"""

from collections.abc import Callable
from dataclasses import replace
from functools import reduce
from weakref import WeakKeyDictionary

from headrace.core.host import AwakeClock, Host, Link, Memory, Receiver
from headrace.core.layout import Layout, Member, Routes
from headrace.core.messages import Assignment, Hello, Lane
from headrace.core.messages.assignment import RecoveryOrders
from headrace.core.messages.testimony import Testimony, Witnesses
from headrace.core.monitoring.trace import Recorder
from headrace.core.settings.config import Config
from headrace.core.settings.memory_budget import (
    KEPT_OVERHEAD_BYTES,
    LARGE_BYTES,
    USUAL_NODE_BYTES,
    Models,
    batch_copies,
    batch_room_bytes,
    divide_trainer_node,
    fits_followers,
    headroom,
    most_sample_bytes,
    shared_bytes,
)
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.forgetting import ForgottenSteps
from headrace.core.stored.records import Phase, run_in
from headrace.protocol.replica.session_events import RunFacts
from headrace.protocol.round.transits import LinkLoad

TICK_S = 0.1
THREADS_FROM_BYTES = 512 << 10  # a smaller slice is sent or summed in less time than waking a thread takes
THREADS_FROM_SLICES = 16  # of that size. The loop moves a smaller model in a few ms: journal/cheap-slices.md


def needs_threads(routes: Routes) -> bool:
    """Whether the model and its slices are large enough to be moved and summed on threads, and striped."""
    return min(routes.largest_bytes, routes.model.nbytes / THREADS_FROM_SLICES) >= THREADS_FROM_BYTES


class View:
    def __init__(
        self,
        host: Host,
        memory: Memory,
        config: Config,
        me: int,
        changed: Callable[[], None],
        node_bytes: int = USUAL_NODE_BYTES,
    ):
        self.host, self.memory, self.config, self.me = host, memory, config, me
        self.changed = changed  # call it when the leader should hear of something before the next heartbeat
        self.clock = AwakeClock(host, 2 * TICK_S)
        self.slices_from = Arrivals(self.clock, 3 * TICK_S)
        self.catch_up_from = Arrivals(self.clock, 10 * TICK_S)  # long enough to span a lost packet or two
        self.load = LinkLoad()
        self.is_leaving = False  # see farewell.py
        self.has_had_company = False  # it has been in a layout with another stager
        self.forgotten = ForgottenSteps()
        self.steps_down = 0  # see SumStatus
        self.event_buffer = EventBuffer(me)
        self._node_bytes, self._models = node_bytes, Models()
        self._divide_memory(self._models)
        self.assignment: Assignment | None = None
        self.version = -1
        self.recorder = Recorder(host.now, lambda: self.version)
        self.opened_at = 0.0  # when this stager learnt of that version
        self.layout = Layout()
        self.members: dict[int, Member] = {}
        self.group = -1
        self.routes: Routes | None = None
        self.facts = RunFacts(me, config.run.lost_after_s, self.budget)  # for the machines
        self.told_before = Witnesses()  # trainers before they attached, and this stager in earlier terms

    def own_testimony(self, name: str) -> Testimony:
        term, founding = (
            (self.assignment.term, self.assignment.recovery.founding) if self.assignment else (0, 0)
        )
        return Testimony.of(
            f"Stager {name}", self.facts.committed, self.version, term=term, founding=founding
        )

    def testimony(self, name: str) -> Testimony:
        own = self.own_testimony(name)
        if doubted := self._doubted(self.assignment.recovery if self.assignment else RecoveryOrders()):
            return max(doubted, key=lambda word: word.extent)
        return reduce(
            Testimony.joined, (w for w in self.told_before if not w.is_of_another_run(own.founding)), own
        )

    def _doubted(self, run: RecoveryOrders) -> list[Testimony]:
        """What was told of another run, or in a history that this one may not have."""
        return [
            word
            for word in self.told_before
            if run_in(word.founding) not in (0, run_in(run.founding)) or word.is_of_a_lost_history(run.terms)
            if not word.is_a_sleepers(run.founding, run.earlier)
        ]

    def is_behind_a_witness(self, assignment: Assignment) -> bool:
        """If so, its leader may have begun from old disks, and must hear the testimony."""
        run, version = assignment.recovery, assignment.decision.version if assignment.decision else -1
        return bool(self._doubted(run)) or any(
            word.version > version and not word.is_of_another_run(run.founding) for word in self.told_before
        )

    @property
    def patience_s(self) -> float:
        return self.assignment.patience_s if self.assignment else 0.1

    @property
    def restore(self) -> tuple[int, int]:
        """The latest, as in RecoveryOrders."""
        return self.assignment.recovery.restore if self.assignment else (0, 0)

    @property
    def closing(self) -> bool:
        return self.assignment is not None and self.assignment.phase in (Phase.CLOSING, Phase.CLOSED)

    @property
    def trainers(self) -> int:
        """For which this node has made room, or 1."""
        return max(1, self._models.trainers)

    @property
    def uses_threads(self) -> bool:
        return self.routes is not None and needs_threads(self.routes)

    def begin_leaving(self) -> None:
        self.is_leaving = True
        self.changed()

    def make_room_for(self, models: Models) -> str:
        """Shrink the buffers' budget so that these replicas fit. Returns why they cannot, if they cannot.

        Room is not taken back when a trainer leaves, since it would cost samples again when that restarts.
        """
        models = Models(*map(max, models, self._models))
        budget = divide_trainer_node(self.config, self._node_bytes, models)
        if not budget.error:
            self._divide_memory(models)
            self.facts = replace(self.facts, budget=budget)
        return budget.error

    def lacks_room_for(self, models: Models) -> str:
        """As `make_room_for`, but it changes nothing."""
        return divide_trainer_node(
            self.config, self._node_bytes, Models(*map(max, models, self._models))
        ).error

    def make_room_for_followers(self, nbytes: int) -> bool:
        """In place of what they had. If that much does not fit, they have none."""
        fits = fits_followers(self.config, self._node_bytes, self._models._replace(followed_bytes=nbytes))
        if nbytes * fits != self._models.followed_bytes:
            self._divide_memory(self._models._replace(followed_bytes=nbytes * fits))
        return fits

    def release_room(self) -> None:
        self._models = Models()
        self.make_room_for(Models(self.layout.model.nbytes if self.layout.model else 0))

    def _divide_memory(self, models: Models) -> None:
        self._models = models
        self.budget = divide_trainer_node(self.config, self._node_bytes, models)
        self.headroom = headroom(self.config, self._node_bytes, models)
        self.shared_bytes = shared_bytes(self.config, self._node_bytes, models)
        self.most_sample_bytes = most_sample_bytes(self.config, self._node_bytes, models)
        self._batch_room_bytes = batch_room_bytes(self.config, self._node_bytes, models)

    def most_batch_bytes(self, outstanding: int) -> float:
        """For a trainer that will then have so many batches."""
        return self._batch_room_bytes / (batch_copies(outstanding) * self.trainers)

    def make_room_for_batch(self, nbytes: int, outstanding: int) -> None:
        needed = nbytes * batch_copies(outstanding) * self.trainers
        if needed > self._models.batch_bytes:
            self.make_room_for(Models(batch_bytes=needed))

    def make_room_for_block(self, nbytes: int) -> bool:
        """False if it is a sample that is too large for this node."""
        if nbytes > self.most_sample_bytes:
            return False
        if self.config.staging.memory_mb and nbytes > max(LARGE_BYTES, self._models.sample_bytes):
            self.make_room_for(Models(sample_bytes=nbytes))
        return True

    def make_room_for_held_out(self, nbytes: int) -> None:
        if nbytes > max(self._models.held_out_bytes, self.budget.held_out_bytes):
            self.make_room_for(Models(held_out_bytes=nbytes))

    def make_room_for_kept(self, updates: int) -> None:
        """By doubling, so that the buffers are not cut at every tick."""
        updates = min(self.budget.kept_updates, 1 << (updates - 1).bit_length()) if updates else 0
        if (nbytes := updates * (self._models.vector_bytes + KEPT_OVERHEAD_BYTES)) > self._models.kept_bytes:
            self.make_room_for(Models(kept_bytes=nbytes))

    def adopt(self, assignment: Assignment, layout: Layout) -> None:
        moved = layout.epoch != self.layout.epoch
        if moved:
            self.layout = layout
            self.members = {member.id: member for member in layout.members()}
            self.has_had_company |= any(
                each.node != self.members[self.me].node for each in self.members.values()
            )
            self.group = next(g for g, group in enumerate(layout.groups) if self.members[self.me] in group)
        if layout.model and layout.model.nbytes != self._models.vector_bytes:
            # A stager sums and keeps a log even if it has no trainer.
            self._divide_memory(self._models._replace(vector_bytes=layout.model.nbytes, kept_bytes=0))
        left_out, before = (assignment.round.suspected, assignment.round.relieved), self.assignment
        if before and before.term != assignment.term:
            self.steps_down = before.round.steps_down.get(self.me, 0)
        if layout.model and (
            moved or before is None or left_out != (before.round.suspected, before.round.relieved)
        ):
            self.routes = Routes(layout, *left_out)
        if assignment.decision and assignment.decision.version != self.version:
            self.version, self.opened_at = assignment.decision.version, self.clock()
        self.assignment = assignment
        self.facts = RunFacts(
            self.me,
            self.config.run.lost_after_s,
            self.budget,
            assignment,
            self.layout.model,
            self.version,
            self.opened_at,
            max(self.facts.committed, assignment.recovery.committed),
            self.closing,
            self.members,
            self.routes,
        )

    def dial(self, peer: int, lane: Lane, receiver: Receiver) -> Link:
        """Open a link to another stager: for samples, for gradients, or to catch up."""
        link = self.host.dial(self.members[peer].address, receiver, bulk=True)
        link.send(Hello(self.me, peer, lane, self.host.now()))
        return link


class Arrivals:
    """From which peers bytes have been arriving, also in the middle of a payload.

    On a slow link one slice or update can take seconds. Counted in whole messages, that looks like a cut.
    """

    def __init__(self, clock: Callable[[], float], recent_s: float) -> None:
        self._clock, self._recent_s = clock, recent_s
        self._received: WeakKeyDictionary[Link, int] = WeakKeyDictionary()
        self._arrived_at: dict[int, float] = {}

    def look(self, link: Link, peer: int) -> None:
        """Call often. The first look counts for nothing, so a link that keeps breaking shows no progress."""
        received = link.received
        if received != self._received.get(link, received):
            self.note(peer)
        self._received[link] = received

    def pass_over(self, link: Link) -> None:
        """What has come on it since the last look is no sign of progress."""
        self._received[link] = link.received

    def note(self, peer: int) -> None:
        if peer not in self._arrived_at:
            self._arrived_at = {other: self._arrived_at[other] for other in self.recent()}
        self._arrived_at[peer] = self._clock()

    def recent(self) -> list[int]:
        horizon = self._clock() - self._recent_s
        return [peer for peer, at in self._arrived_at.items() if at > horizon]
