"""The second hop of the shuffle: blocks from feeders are shuffled along the row, by demand weight.

A direct block is mixed already, and stays here unless this stager has much less demand weight than its row.
A block is passed on whole, with the checksum that its feeder gave it, and is never sent twice: if the
link breaks before the answer, the event buffer says that it is in doubt.

A stager with no use for its samples, or with more than its share, hands them over to the stagers that the
leader names. Every answer on a link carries a window, as in TCP, so that a handover waits for room and never
overflows a buffer. A stager that is about to end cannot wait. It also hands to its row, and once none of its
takers has room, its samples take their chances there as new ones do.
"""

import logging
import math
from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Self

from msgspec.structs import replace

from headrace.core.bounds import LEAST_CHANCE
from headrace.core.columns import Bytes, Columns, checksum
from headrace.core.host import Link, Receiver
from headrace.core.messages import HUNGRY_FILL, PARTNERS, Block, Hello, Message, Stocking, Taken
from headrace.core.samples import MAX_COUNT, Span
from headrace.core.settings.config import MB
from headrace.core.settings.memory_budget import room_for
from headrace.core.stored.records import Doubted, Held, Phase, Reason
from headrace.protocol.run.drain import out_of_reach_s
from headrace.stager.samples import deaths
from headrace.stager.samples.arrears import LEFT_S, ArrearsPlan
from headrace.stager.samples.blocks import BLOCK_OVERHEAD_BYTES, Draw
from headrace.stager.samples.eval_buffer import EvalBuffer
from headrace.stager.samples.gate import Gate
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.stager.samples.transit import Transit
from headrace.stager.samples.unseen_buffer import in_samples
from headrace.stager.view import View

log = logging.getLogger(__name__)

MAX_FEEDER_LINKS = 20  # further feeders wait in the kernel's queue
WINDOW_BYTES, WINDOW_BLOCKS = 4 * MB, 64
TRUSTED_BYTES = 16 * MB
MOST_OWED_BLOCKS = 8  # how much a member that could not be sent to is owed afterwards
RANK_BALANCES = 64  # further ranks share them. So many mix well by chance.
REDIAL_S = 0.2
STALLED_S = 0.5  # an outlet that has had no answer for so long holds up no feeder
SHOW_PROGRESS_S = 5.0
BETWEEN_TURNS_S = 0.002
BETWEEN_RESERVOIR_TURNS_S = 0.0  # most are far shorter than that, and there may be thousands
ENOUGH_DEMAND = 0.7  # with this much of the row's mean demand weight, a stager keeps every direct block
REWEIGH_S, REWEIGHED_PER_S = 0.5, 20_000  # blocks
BACKLOG_LEFT = 0.5  # of a thinned reserve
FEW = 8  # samples, which are never too large a stock
CROWDED_FILL = 0.9  # beyond it, what room is left would take too many round trips to fill
GIVE_DOWN_TO = 0.9  # of the level, so that many who are just above it can stock one that is empty


class Inlet(Receiver):
    """A link on which blocks arrive. Each is answered once it is shuffled, which paces the sender."""

    def __init__(self, shuffler: "Shuffler", view: View, link: Link, hello: Hello) -> None:
        self._shuffler, self._view, self.link, self._sender = shuffler, view, link, hello.sender
        self._transit = Transit()
        self._transit.delay_s(hello.sent_at, view.host.now())
        self._taken = self._answered = self._window = 0
        link.receiver = self
        self._answer()

    def place(self, link: Link, message: Message, nbytes: int) -> Bytes:
        self._shuffler.expect(link, nbytes)
        # Shared memory is finite, so much of it is given only for bytes that have really come.
        return (
            self._view.memory.take(nbytes)
            if nbytes <= TRUSTED_BYTES
            else super().place(link, message, nbytes)
        )

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if not isinstance(message, Block) or self._view.closing:
            return self._close()
        if len(payload) > TRUSTED_BYTES:
            payload = self._view.memory.move_in(payload)
        try:
            if not 0 <= message.span.lo < message.span.hi <= message.span.put.count <= MAX_COUNT:
                raise ValueError("its priorities are out of range")
            columns = Columns(message.schema, len(message.span), payload)
        except ValueError as error:
            log.warning("Refused a block: %s", error)
            return self._close()
        now = self._view.host.now()
        age_s = message.age_s + self._transit.delay_s(message.sent_at, now)
        self._shuffler.receive(Arrival(message, columns, now - age_s, self))

    def on_down(self, link: Link) -> None:
        self._shuffler.forget(link)

    def reopen_window(self) -> None:
        """Tell a stager that there is room again. It sends nothing meanwhile, so no answer would."""
        if not self._window and self._sender in self._view.members:
            self._answer()

    def show_progress(self) -> None:
        """A block may take longer to arrive than a drain waits for a silent link."""
        received, at = self._at_answer
        if self.link.received != received and self._view.clock() > at + SHOW_PROGRESS_S:
            self._answer()

    def turn_away(self) -> None:
        """Its sender hangs up, and so knows the fate of every block."""
        self._answer()

    def reassure(self) -> None:
        """Tell a feeder that its blocks only wait, or it would take us for paused and dial another."""
        if self._sender not in self._view.members:
            self._answer()

    def _close(self) -> None:
        self.link.close()
        self.on_down(self.link)

    def take(self, block: Block) -> None:
        self._view.event_buffer.counts["holding"] += len(block.span)
        if self._taken == self._answered:
            self._view.host.after(0, self._answer)
        self._taken += 1

    def _answer(self) -> None:
        view, shuffler = self._view, self._shuffler
        self._at_answer: tuple[int, float] = self.link.received, view.clock()
        self._answered = self._taken
        # Only stagers hand samples over.
        self._window, room = (shuffler.window, shuffler.room) if self._sender in view.members else (0, 0)
        credit = 0 if view.is_leaving else shuffler.gate.credit
        most_bytes = int(view.most_sample_bytes) if math.isfinite(view.most_sample_bytes) else 0
        self.link.send(Taken(self._taken, self._window, credit, shuffler.crowded, most_bytes, room))


@dataclass(slots=True)
class Arrival:
    block: Block
    columns: Columns
    born: float
    inlet: Inlet
    stays: bool = False  # it is kept here, but queues all the same, since an answer is only a count


class Outlet(Receiver):
    """A link on which we send blocks to another stager."""

    def __init__(self, view: View, peer: int, on_room: Callable[[], None]) -> None:
        self._view, self._peer, self._on_room = view, peer, on_room
        self._link: Link | None = view.dial(peer, "samples", self)
        self._answered = -1
        self._unanswered_bytes = self._window = self._credit = 0
        self.unanswered: deque[tuple[Span, int, int]] = deque()  # with the hop and the bytes
        self.waiting_since = view.clock()

    @property
    def down(self) -> bool:
        return self._link is None

    @property
    def backlog(self) -> int:
        return self._link.backlog if self._link else 0

    @property
    def has_room(self) -> bool:
        if not self.unanswered:  # as it mostly is. There is no credit before the first answer.
            return self._credit > 0 and self._link is not None
        within = (
            self._unanswered_bytes < min(WINDOW_BYTES, self._credit) and len(self.unanswered) < WINDOW_BLOCKS
        )
        return within and not self._is_silent

    @property
    def _is_silent(self) -> bool:
        """Whatever is sent into a broken link is lost."""
        silent_s = self._view.clock() - self.waiting_since if self.unanswered else 0.0
        return silent_s > max(STALLED_S, 2 * self._view.patience_s)

    @property
    def takes_handover(self) -> bool:
        sent = self._unanswered_bytes + BLOCK_OVERHEAD_BYTES * len(self.unanswered)
        return self.has_room and sent < self._window

    @property
    def may_take_handover(self) -> bool:
        """Now, or at its next answer."""
        if self._answered < 0:
            return not self.down and self._view.clock() < self.waiting_since + STALLED_S
        return self._window > 0 and not (self.down or self._is_silent)

    def send(self, block: Block, *payload: Bytes) -> None:
        assert self._link is not None
        if not self.unanswered:
            self.waiting_since = self._view.clock()
        nbytes = sum(map(len, payload))
        self.unanswered.append((block.span, block.hop, nbytes))
        self._unanswered_bytes += nbytes
        self._link.send(replace(block, sent_at=self._view.host.now()), *payload)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if not isinstance(message, Taken):
            return self.close()
        for _ in range(min(message.blocks - max(self._answered, 0), len(self.unanswered))):
            span, hop, nbytes = self.unanswered.popleft()
            self._unanswered_bytes -= nbytes
            self._view.event_buffer.note_passed(Held(span, hop, self._peer))
            self._view.event_buffer.note_sent(len(span), taken=True)
        self._answered, self.waiting_since = message.blocks, self._view.clock()
        self._window = message.room if self._view.is_leaving else message.window
        self._credit = message.credit
        if not (self._credit or self.unanswered):
            self.close()
        self._on_room()

    def on_down(self, link: Link) -> None:
        self.close()

    def close(self) -> None:
        if self._link is not None:
            self._link.close()
            self._link, self.waiting_since = None, self._view.clock()
        while self.unanswered:
            span, hop, _ = self.unanswered.popleft()
            self._view.event_buffer.note_passed(Doubted(span, hop, self._peer))
            self._view.event_buffer.note_sent(len(span), taken=False)


class Shuffler:
    def __init__(self, view: View, on_samples: Callable[[], None], former: Self | None = None) -> None:
        self._view, self._on_samples = view, on_samples
        used, held_out = (former.buffer, former.eval_buffer) if former else (None, None)
        self.buffer: ReplayBuffer = ReplayBuffer(view.config, view.host.random, self._drop, used)
        self.eval_buffer: EvalBuffer = EvalBuffer(view, self.buffer.strikes, held_out)
        self.gate = Gate(view, self._on_gate_open, self._reassure_feeders)
        self._queue: deque[Arrival] = deque()  # bounded by the feeders' windows
        self._unrecorded: deque[Arrival] = deque()  # from stagers, while the event buffer is full; likewise
        self._inlets: dict[Link, Inlet] = {}
        self._feeder_links: set[Link] = set()
        self._outlets: dict[int, Outlet] = {}
        self._balances: dict[int, float] = {}  # bytes that each member is owed
        self._rank_balances: defaultdict[int, dict[int, float]] = defaultdict(dict)  # the same, of some ranks
        self._is_idle = True  # as in `tick`
        self._retry_due = self._work_due = self._turn_due = False
        self._stocked_at = 0.0  # when a block was last added to the buffer
        self._arrears, self._reweigh_at = ArrearsPlan(view.clock()), 0.0
        self._was_overloaded = False  # or its load in doubt, when the run was last seen running
        self._ended_overloaded = False  # the same, when its ranks were last seen stepping

    @property
    def stock(self) -> float:
        """The samples that the leader steers and evens out.

        Until the drain, that leaves out what gathers for whole batches, and under overload the arrears.
        """
        buffer = self.buffer
        if self._is_draining or self._is_idle:
            return buffer.ready - self._are_arrears_apart * buffer.arrears
        return max(0.0, buffer.ready - self._are_arrears_apart * buffer.arrears - buffer.gathering.count())

    @property
    def _are_arrears_apart(self) -> bool:
        return self._was_overloaded and not self._is_draining

    @property
    def passing_samples(self) -> int:
        """Without those on a link that has been silent for longer than a drain would wait."""
        since = self._view.clock() - out_of_reach_s(self._view.config)
        outlets = (each for each in self._outlets.values() if each.waiting_since > since)
        return sum(len(span) for outlet in outlets for span, _, _ in outlet.unanswered)

    @property
    def held_samples(self) -> int:
        queued = sum(arrival.columns.count for arrival in (*self._queue, *self._unrecorded))
        return self.buffer.ready + self.buffer.served + self.passing_samples + queued

    @property
    def room(self) -> int:
        """As in Taken."""
        fill = self.buffer.fill
        return math.ceil((1 - fill) * self.buffer.capacity / PARTNERS) if fill < CROWDED_FILL else 0

    @property
    def window(self) -> int:
        """The bytes of our buffer that each of the stagers that hand samples to us may fill."""
        free = max(0.0, HUNGRY_FILL - self.buffer.fill) * self.buffer.capacity
        level = self._samples_for(self._stocking.level_s)
        if level and self.buffer.schemas:  # until a block has come, nothing says how large samples are
            lacking = max(0.0, level - self.stock) * self.buffer.sample_bytes
            free = min(free, lacking / max(self.buffer.payload, 1e-3))  # a window counts overhead too
        return math.ceil(free / PARTNERS)

    @property
    def has_senders(self) -> bool:
        return bool(self._inlets)

    @property
    def takers(self) -> list[int]:
        """The stagers that it may hand samples to."""
        view = self._view
        if view.assignment is None:
            return []
        named, row = (
            view.assignment.samples.handovers.get(view.me, []),
            view.assignment.samples.demand_weights,
        )
        return sorted({*named, *row} & view.members.keys() - {view.me}) if view.is_leaving else named

    def find_takers(self) -> list[int]:
        """Those of them that have not hung up. It dials any to which it has no link."""
        return [peer for peer in self.takers if not self._outlet(peer).down]

    @property
    def crowded(self) -> bool:
        return len(self._feeder_links) >= MAX_FEEDER_LINKS

    @property
    def _is_draining(self) -> bool:
        return self._view.assignment is not None and self._view.assignment.phase is Phase.DRAINING

    @property
    def _stocking(self) -> Stocking:
        return self._view.assignment.samples.stocking if self._view.assignment else Stocking()

    def _samples_for(self, seconds: float) -> float:
        """What our trainers use in this time; 0 if that is not known."""
        return seconds * self._stocking.intakes.get(self._view.me, 0.0)

    def accept(self, link: Link, hello: Hello) -> None:
        if self._view.closing or self._view.is_leaving:
            link.close()
        else:
            self.gate.watch(link)
            self.gate.heed(link, hello.urgent)
            if hello.sender not in self._view.members:
                self._feeder_links.add(link)
            self._inlets[link] = Inlet(self, self._view, link, hello)

    def turn_senders_away(self) -> None:
        for inlet in list(self._inlets.values()):
            inlet.turn_away()
        for peer, outlet in list(self._outlets.items()):
            if not outlet.unanswered:  # a new link's first answer says how much room there is
                self._outlets.pop(peer).close()

    def forget(self, link: Link) -> None:
        self._inlets.pop(link, None)
        self._feeder_links.discard(link)
        self.gate.forget(link)

    def expect(self, link: Link, nbytes: int) -> None:
        self.gate.expect(link, nbytes)
        self._admit()

    def _admit(self) -> None:
        """Feeders wait for what we have yet to pass on. Stagers do not, or two could wait for each other."""
        if not self.gate.waiting:
            return
        view, room_bytes = self._view, self._view.budget.transit_bytes
        moving = (each for each in self._outlets.values() if view.clock() < each.waiting_since + STALLED_S)
        passing = sum(each.backlog for each in moving) + sum(len(each.columns.data) for each in self._queue)
        self.gate.admit(lambda link: room_bytes - passing * (link in self._feeder_links))
        for link in self.gate.stuck():
            link.close()
            self.forget(link)

    def receive(self, arrival: Arrival) -> None:
        self.gate.end_turn(arrival.inlet.link)
        self.gate.note_arrival(arrival.block.age_s, len(arrival.columns.data))
        if arrival.block.hop > 1:
            self._unrecorded.append(arrival)
            self._keep_unrecorded()
        else:
            arrival.stays = arrival.block.direct and self._wants_more()
            self._queue.append(arrival)
            self._shuffle()
        self.gate.heed(arrival.inlet.link, arrival.block.urgent)
        self._admit()

    def resize(self) -> None:
        """Gives each buffer its share of the node's memory."""
        budget, staging, buffer = self._view.budget, self._view.config.staging, self.buffer
        seen, held_out = buffer.reservoir, self.eval_buffer.reservoir

        def room(size_bytes: float, set_mb: float, held_bytes: int, blocks: int) -> float:
            return room_for(size_bytes, self._view.headroom if set_mb else 1, held_bytes, blocks)

        unseen_bytes = budget.unseen_bytes - self.gate.borrowed_bytes
        buffer.resize(
            room(unseen_bytes, staging.unseen_mb, buffer.unseen_bytes, buffer.blocks),
            room(budget.reservoir_bytes, staging.reservoir_mb, seen.nbytes, seen.nblocks),
        )
        self.eval_buffer.resize(
            room(budget.held_out_bytes, staging.held_out_mb, held_out.nbytes, held_out.nblocks)
        )
        self._view.memory.limit(self._view.shared_bytes - self.gate.arriving_bytes)  # see TRUSTED_BYTES

    def tend_reservoirs(self) -> None:
        """Gives their chores one turn after another, with the messages that have come in between."""

        def work() -> None:
            self._turn_due = False
            for each in chores:
                each.work()
            self.tend_reservoirs()

        chores = self.buffer.reservoir.chores, self.eval_buffer.reservoir.chores
        if any(chores) and not self._turn_due:
            self._turn_due = True
            self._view.host.after(BETWEEN_RESERVOIR_TURNS_S, work)

    def tick(self, idle: bool, pause_s: float = 0.0) -> None:
        """`idle` says that no trainer here is taking samples. `pause_s` is as in `ArrearsPlan.tick`."""
        view, self._is_idle = self._view, idle
        demand_weights = view.assignment.samples.demand_weights if view.assignment else {}
        consumers = self.takers
        now, has_window = view.clock(), self.window > 0
        for inlet in list(self._inlets.values()):
            if has_window:
                inlet.reopen_window()
            inlet.show_progress()
        for peer, outlet in list(self._outlets.items()):
            rested = outlet.down and now - outlet.waiting_since > REDIAL_S
            needed = peer in demand_weights or peer in consumers or outlet.unanswered
            if rested or peer not in view.members or not needed:
                self._outlets.pop(peer).close()
                for balances in self._balances, *self._rank_balances.values():
                    balances.pop(peer, None)
        self._keep_unrecorded()
        self.buffer.expire(view.host.now())
        self._shuffle()
        self._admit()
        for link in list(self.gate.waiting):
            self._inlets[link].reassure()
        if after_s := self._stocking.backlog_after_s:
            self.buffer.queue.postpone(view.host.now(), after_s)
        elif overdue_s := self._stocking.overdue_s:
            self.buffer.queue.hurry(view.host.now() - overdue_s)
        else:
            self.buffer.queue.forget_survey()
        if view.assignment is None or view.event_buffer.full or self._goes_on_with_chores():
            return
        if view.config.staging.stock == "steps":
            self._mind_arrears(pause_s)
        if not self.gate.shut:
            self._reweigh()
        if idle or view.me in view.assignment.samples.laggards:
            self._hand_over(consumers, keep=-1)
        elif not self.gate.shut:
            self._thin()
            if level := self._samples_for(self._stocking.level_s):
                self._hand_over(consumers, GIVE_DOWN_TO * level)

    def close(self) -> bool:
        """The run is over: drop everything. Call it until it says that nothing is left."""
        for queue in self._queue, self._unrecorded:
            while queue:
                self._keep(queue.popleft())
        if not self.buffer.is_busy:
            self.buffer.drop_born_before(float("inf"), Reason.RUN_ENDED)
        while self._outlets:
            self._outlets.popitem()[1].close()
        return not self._goes_on_with_chores()

    def _goes_on_with_chores(self) -> bool:
        """Whether the buffer has any. Messages are read and answered between its turns."""

        def work() -> None:
            self._work_due = False
            self.buffer.work()
            if not self._goes_on_with_chores():
                self._on_samples()  # no batch was served meanwhile

        if self.buffer.is_busy and not self._work_due:
            self._work_due = True
            self._view.host.after(BETWEEN_TURNS_S, work)
        return self.buffer.is_busy

    def _keep_unrecorded(self) -> None:
        while self._unrecorded and not self._view.event_buffer.full:
            self._keep(self._unrecorded.popleft())

    def _shuffle(self) -> None:
        view = self._view
        while self._queue and not view.event_buffer.full and not self.gate.shut:
            arrival = self._queue[0]
            rank = arrival.block.span.put.rank
            peer = view.me if arrival.stays else self._choose(len(arrival.columns.data) + 1, rank)
            if peer is None:
                if not self._retry_due:
                    self._retry_due = True
                    view.host.after(view.patience_s / 4, self._retry)
                return
            self._queue.popleft()
            if peer == view.me:
                self._keep(arrival)
                continue
            block = arrival.block
            onward = replace(block, hop=2, age_s=view.host.now() - arrival.born, direct=False)
            view.event_buffer.note_passing(block.span, block.hop)
            self._outlets[peer].send(onward, arrival.columns.data)
            arrival.inlet.take(block)
        self._admit()

    def _wants_more(self) -> bool:
        """Whether to keep a direct block. It is a random choice, so what is kept is as mixed as the rest."""
        view = self._view
        if view.assignment is None:
            return False
        demand_weights = view.assignment.samples.demand_weights
        bar = ENOUGH_DEMAND * sum(demand_weights.values()) * view.host.random.random()
        return not view.is_leaving and demand_weights.get(view.me, 0.0) * len(demand_weights) > bar

    def _on_gate_open(self) -> None:
        for outlet in self._outlets.values():
            if not outlet.down:  # its gate was shut too: it has not stalled
                outlet.waiting_since = self._view.clock()
        self._shuffle()

    def _on_room(self) -> None:
        """A stager that is about to end cannot wait for the next tick."""
        view = self._view
        self._shuffle()
        if view.is_leaving and view.assignment and not (view.event_buffer.full or self.buffer.is_busy):
            self._hand_over(self.takers, keep=-1)

    def _reassure_feeders(self) -> None:
        for inlet in list(self._inlets.values()):
            inlet.reassure()

    def _retry(self) -> None:
        self._retry_due = False
        self._shuffle()

    def _choose(self, nbytes: int, rank: int) -> int | None:
        """The member that is owed most bytes and has not stalled. None if its link is full just now.

        What it is owed of this rank counts too. Otherwise chance could give it most of one rank's blocks.
        """
        view, of_all, of_rank = self._view, self._balances, self._rank_balances[rank % RANK_BALANCES]
        if view.assignment is None or not view.assignment.samples.demand_weights:
            return view.me
        demand_weights, random = view.assignment.samples.demand_weights, view.host.random.random
        stalled_before = view.clock() - view.patience_s / 2
        chosen, most = view.me, float("-inf")
        for peer in demand_weights:
            if peer != view.me:
                outlet = self._outlet(peer)
                if outlet.down or (outlet.waiting_since < stalled_before and not outlet.has_room):
                    continue
            # The jitter keeps a regular pattern of blocks from always falling to the same members.
            if (owed := of_all.get(peer, 0.0) + of_rank.get(peer, 0.0) + nbytes * random()) > most:
                chosen, most = peer, owed
        if chosen != view.me and not self._outlets[chosen].has_room:
            return None
        share, limit = nbytes / sum(demand_weights.values()), MOST_OWED_BLOCKS * max(nbytes, MB)
        for balances in of_all, of_rank:
            for peer, demand_weight in demand_weights.items():
                owed = balances.get(peer, 0.0) + share * demand_weight
                balances[peer] = owed if owed < limit else limit
            balances[chosen] = max(-limit, balances.get(chosen, 0.0) - nbytes)
        return chosen

    def _outlet(self, peer: int) -> Outlet:
        if peer not in self._outlets:
            self._outlets[peer] = Outlet(self._view, peer, self._on_room)
        return self._outlets[peer]

    def _keep(self, arrival: Arrival) -> None:
        block, event_buffer = arrival.block, self._view.event_buffer
        event_buffer.write(Held(block.span, block.hop, self._view.me))
        nbytes, is_forgotten = (
            len(arrival.columns.data),
            self._view.forgotten.has(block.span.put, block.attempt, block.schema),
        )
        if is_forgotten or not self._view.make_room_for_block(nbytes):  # its sender may have more room
            event_buffer.drop(block.span, nbytes, Reason.FORGOTTEN if is_forgotten else Reason.TOO_LARGE)
            event_buffer.counts["holding"] -= len(block.span)
        elif not self.eval_buffer.claim(block.span, arrival.columns, block.chance, block.attempt):
            self.buffer.add(
                block.span,
                arrival.columns,
                block.hop,
                arrival.born,
                block.chance,
                block.deaths,
                block.weight,
                block.attempt,
                block.failed,
            )
            self._stocked_at = self._view.clock()
        arrival.inlet.take(block)
        self._on_samples()

    def _mind_arrears(self, pause_s: float) -> None:
        view, buffer, arrears = self._view, self.buffer, self._arrears
        if not self._is_draining:
            self._was_overloaded = bool(self._stocking.limit_s or self._stocking.backlog_after_s)
            if self._stocking.step_s or self._was_overloaded:  # ranks that have ended report no step
                self._ended_overloaded = self._was_overloaded
        are_last = self._is_draining and not buffer.queue
        arrears.tick(
            view.clock(), view.version, buffer.ready > 0, buffer.arrears_bytes > 0, are_last, pause_s
        )
        if arrears.is_stalled:
            buffer.set_apart(view.host.now())
        elif self._ended_overloaded and arrears.has_drained_enough and (left := self._samples_for(LEFT_S)):
            buffer.thin_arrears_to(left, in_samples)
        buffer.arrears_share = arrears.share if buffer.arrears_bytes else 0.0

    def _reweigh(self) -> None:
        now, after_s = self._view.host.now(), self._stocking.backlog_after_s
        if now >= self._reweigh_at:
            self._reweigh_at = now + max(REWEIGH_S, self.buffer.reservoir.nblocks / REWEIGHED_PER_S)
            self.buffer.reweigh(now - (after_s or math.inf) if self._was_overloaded else None)

    def _thin(self) -> None:
        stocking = self._stocking
        if not (limit := self._samples_for(stocking.limit_s)) or self.buffer.is_busy:
            return
        if stocking.backlog_after_s:  # the backlog's steps have had their share
            stagers = sorted(self._view.members)
            left = self._samples_for(BACKLOG_LEFT * stocking.reserve_s)
            self.buffer.thin_backlog_to(left, bisect_left(stagers, self._view.me), len(stagers), in_samples)
            if self.buffer.is_busy:
                return
        buffer, gathering = self.buffer, self.buffer.gathering.count()
        if buffer.ready - buffer.arrears > gathering + max(limit, FEW):
            next_step_in_s = max(0.0, self._stocked_at + stocking.step_s - self._view.clock())
            buffer.thin_to(gathering + self._samples_for(next_step_in_s + stocking.reserve_s), in_samples)

    def _hand_over(self, consumers: list[int], keep: float) -> None:
        """Pass unseen samples to stagers whose trainers want them, as far as their windows allow."""
        view = self._view
        while self.buffer.ready and self.stock > keep:
            outlets = list(map(self._outlet, consumers))
            overflows = view.is_leaving and not any(each.may_take_handover for each in outlets)
            if not (outlets := [x for x in outlets if x.takes_handover or (overflows and x.has_room)]):
                return
            outlet = view.host.random.choice(outlets)
            for draw in self.buffer.surrender(with_arrears=not self._are_arrears_apart):
                stored = draw.block
                parts = stored.columns.cut(draw.lo, draw.hi)
                age_s = view.host.now() - stored.born
                block = Block(checksum(*parts), draw.span, stored.columns.schema, stored.hop + 1, age_s)
                block.deaths = deaths.within(stored.deaths, draw.lo, draw.hi)
                block.attempt = stored.attempt
                block.failed = self.buffer.fatal_puts.failed(stored.span.put)
                outlet.send(
                    replace(block, chance=max(LEAST_CHANCE, draw.chance), weight=stored.put_weight), *parts
                )

    def _drop(self, draw: Draw, reason: Reason) -> None:
        self._view.event_buffer.drop(draw.span, draw.nbytes, reason)
        self._view.event_buffer.counts["holding"] -= draw.hi - draw.lo
