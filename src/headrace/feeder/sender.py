"""Sends a feeder's blocks to the stagers, on a few links at a time that rotate through all the groups.

A link is dialled, answered with Taken(0), fed until its group is owed nothing or its member has had its
turn, and closed once every block is answered. A link that stops answering is *set aside*: it stays open,
because closing it would put its blocks in doubt, but another takes its place. No block is ever sent twice.

Where a step is large enough to give every stager a worthwhile turn, that is all the shuffle that is needed,
and the blocks are *direct*. If there are links enough for all, they then stay open and a turn is one block.
Among hundreds of feeders, blocks are direct too, in turns of a few: a stager's mix comes from their number.
Otherwise turns are long, and the stager shuffles the blocks along its row.

A stager has only so many places for feeders. While it says that all are taken, a turn also ends after a
moment, and the next dial joins the back of its queue. Otherwise those who put often would keep them for good.
"""

import logging
from collections import deque
from dataclasses import dataclass, field
from math import inf

from headrace.core.columns import Bytes, checksum
from headrace.core.host import AwakeClock, Host, Link, Receiver
from headrace.core.layout import Layout, Member
from headrace.core.messages import Block, Hello, Message, Taken
from headrace.core.settings.config import MB
from headrace.core.stored.records import Reason
from headrace.feeder.backlog import VISITORS, Backlog, Shares, reach
from headrace.feeder.held_put import OutgoingBlock, most_block_bytes
from headrace.ring.reader import RingReader

log = logging.getLogger(__name__)

WINDOW_BYTES, WINDOW_BLOCKS = 4 << 20, 64
TURN_BYTES = 32 << 20
MIN_DIRECT_BYTES, MAX_DIRECT_BYTES = 1 << 20, 8 << 20  # of a turn; a shorter one is not worth a dial
DIRECT_FROM_FEEDERS = VISITORS  # each group then hears from so many in a burst, and each member from over 16
SHORT_TURN_BLOCKS, SHORT_TURN_BYTES = 4, 1 << 20  # the lesser. A dial costs about as much as a block.
MAX_SET_ASIDE = 8
CUTS_AT_ONCE = 4  # blocks or slabs of whole arrays, between two turns of the event loop
LINKS_A_STAGER = 16  # what all the feeders together aim for: a little under what a stager accepts
TICK_S, IDLE_S, PATIENCE_S = 0.05, 1.0, 0.3
CROWDED_TURN_S = 0.2  # under PATIENCE_S, so that the next in the queue has not given up
FIRST_BACKOFF_S, LAST_BACKOFF_S = 0.05, 2.0
GOLDEN_RATIO = 0.6180339887498949


@dataclass(slots=True)
class _Lane:
    link: Link
    stager: int
    heard_at: float  # or when we began to wait
    up: bool = False
    up_at: float = 0.0
    retired: bool = False  # gets no more blocks
    aside: bool = False
    taken: int = 0
    credit: int = 0  # see Taken
    most_bytes: int = 0  # likewise
    sent_bytes: int = 0
    unanswered_bytes: int = 0
    unanswered: deque[OutgoingBlock] = field(default_factory=deque)

    @property
    def has_room(self) -> bool:
        within = (
            self.unanswered_bytes < min(WINDOW_BYTES, self.credit) and len(self.unanswered) < WINDOW_BLOCKS
        )
        return self.up and not self.retired and within


class Sender(Receiver):
    def __init__(self, host: Host, feeder: int, backlog: Backlog, max_links: int) -> None:
        self._host, self._feeder, self._backlog, self._most_links = host, feeder, backlog, max_links
        self._max_links, self._idle_s = max_links, IDLE_S
        self._clock = AwakeClock(host, 2 * TICK_S)
        self._shares = Shares(host.random)
        self._lanes: dict[Link, _Lane] = {}  # the one that was last sent to comes last
        self._layout = Layout()
        self._group_of: dict[int, int] = {}
        self._demand_weights: list[float] = []
        self._suspected: set[int] = set()
        self._trainers = self._feeders = 0
        self._turns: dict[int, list[Member]] = {}  # by group: the members that have yet to have theirs
        self._points: dict[int, float] = {}  # by group, or for direct blocks by stager: see backlog.py
        self._failures: dict[int, tuple[int, float]] = {}  # by stager: how many in a row, and when to retry
        self._answer_s = 0.0  # how long a dial usually takes
        self._timeouts = 0  # dials in a row, to any stager
        self._reachable: dict[int, float] = {}  # the demand weights of the groups that can be sent to
        self._reachable_without: set[int] | None = None  # who was avoided when those were worked out
        self._ticking = self._pumping = False
        self._warned_of_bytes = 0  # the last sample that the log has called too large
        self.step_bytes = 0.0  # what the node usually keeps of a step
        self.is_urgent = False  # as in Block

    @property
    def busy(self) -> bool:
        return bool(self._backlog.load or self._lanes)

    @property
    def drained(self) -> bool:
        return not self._backlog.load and not any(lane.unanswered for lane in self._lanes.values())

    @property
    def unanswered_s(self) -> float:
        waits_s = [self._clock() - lane.heard_at for lane in self._lanes.values() if lane.unanswered]
        return min([*waits_s, self._backlog.stuck_s] if self._backlog.load else waits_s, default=0.0)

    def steer(
        self,
        layout: Layout,
        demand_weights: list[float],
        suspected: list[int],
        trainers: int,
        feeders: int = 0,
        load: float = 1.0,
    ) -> None:
        """`load` is what this node offers in a step, over the mean of all the feeders."""
        if layout is not self._layout:
            self._layout, self._turns, self._points = layout, {}, {}
            self._group_of = {member.id: g for g, group in enumerate(layout.groups) for member in group}
            self._failures = {stager: f for stager, f in self._failures.items() if stager in self._group_of}
        self._demand_weights = (
            demand_weights if len(demand_weights) == len(layout.groups) else [1.0] * len(layout.groups)
        )
        self._suspected, self._trainers, self._feeders = set(suspected), reach(trainers, feeders), feeders
        # Where the stagers' places are scarce, take only a fair share of them, and hold none idle.
        # A heavy node's share is larger, or its samples would come last, and be trained on least.
        fair = LINKS_A_STAGER * len(self._group_of) // max(1, feeders)
        self._max_links = min(self._most_links, round(max(2, fair) * max(1.0, load)))
        self._idle_s = IDLE_S if fair >= self._most_links else TICK_S
        self._reachable_without = None
        for lane in list(self._lanes.values()):
            if lane.stager not in self._group_of:
                self._close(lane)
            elif lane.stager in self._suspected:
                self._set_aside(lane)
        self._share_out()
        self.wake()

    def wake(self) -> None:
        """There may be something to send. Waits for what else has arrived, so that ranks are mixed."""
        if not self._pumping:
            self._pumping = True
            self._host.after(0, self._pump)

    def hang_up(self) -> None:
        for lane in list(self._lanes.values()):
            self._close(lane)

    def unpin(self, ring: RingReader, put_before: float) -> None:
        """Let the unanswered blocks that tie up so old a part of that ring go on without it."""
        for lane in self._lanes.values():
            for block in lane.unanswered:
                if block.pins and block.put.reader is ring and block.put.put_at < put_before:
                    lane.link.copy_payloads()
                    block.put.unpin(block)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        lane, now = self._lanes[link], self._clock()
        if not isinstance(message, Taken) or not 0 <= message.blocks - lane.taken <= len(lane.unanswered):
            self.on_down(link)
            return
        if not lane.up:
            lane.up, lane.up_at, self._timeouts = True, now, 0
            self._answer_s += 0.2 * (now - lane.heard_at - self._answer_s)
        while lane.taken < message.blocks:
            outgoing = lane.unanswered.popleft()
            lane.taken += 1
            lane.unanswered_bytes -= outgoing.nbytes
            outgoing.put.answered(outgoing, lane.stager, taken=True)
            self._failures.pop(lane.stager, None)
        lane.heard_at, lane.credit, lane.most_bytes = now, message.credit, message.most_bytes
        if lane.retired or not lane.credit or (message.crowded and now - lane.up_at > CROWDED_TURN_S):
            self._retire(lane)
        self.wake()

    def on_down(self, link: Link) -> None:
        self._fail(self._lanes[link])
        self.wake()

    def _pump(self) -> None:
        self._pumping = False
        if self._backlog.load and len(self._lanes) < len(self._group_of) and self._turn()[1] == inf:
            for group in self._shares.owed(self._backlog.load):
                while member := self._next_member(group):
                    self._dial(member)
        cuts = 0
        while self._backlog.load:
            if cuts == CUTS_AT_ONCE:
                self.wake()
                break
            owed = self._shares.owed(self._backlog.load)
            claims = [(owed.get(group, 0), lane) for group, lane in self._due().items() if lane.has_room]
            most, lane = max(claims, key=lambda claim: claim[0], default=(0, None))
            if lane is None or most <= 0:
                self._rotate(owed)
                break
            cuts += self._send(lane)
        if self.busy and not self._ticking:
            self._ticking = True
            self._host.after(TICK_S, self._tick)

    def _due(self) -> dict[int, _Lane]:
        """Each group's next link. We wait for it, or the first to answer would get all of a small burst."""
        return {
            self._group_of[lane.stager]: lane
            for lane in reversed(self._lanes.values())
            if not lane.retired and (lane.up or lane.stager not in self._failures)
        }

    def _turn(self) -> tuple[bool, float]:
        """Whether blocks are direct now, and how much a link is sent before it makes way for another."""
        share = max(self.step_bytes, self._backlog.load) / len(self._group_of)
        if share < MIN_DIRECT_BYTES and self._feeders >= DIRECT_FROM_FEEDERS:
            block_bytes = most_block_bytes(self._backlog.affordable_bytes)
            return True, min(SHORT_TURN_BLOCKS * block_bytes, SHORT_TURN_BYTES)
        if share < MIN_DIRECT_BYTES:
            return False, TURN_BYTES
        if len(self._group_of) <= self._max_links:
            return True, inf
        # Half a share, since the step's size is an estimate: turns that are too long leave somebody out.
        return True, min(max(share / 2, MIN_DIRECT_BYTES), MAX_DIRECT_BYTES)

    def _send(self, lane: _Lane) -> bool:
        """Returns whether it had to cut whole arrays, or came away with no block."""
        group = self._group_of[lane.stager]
        direct, turn_bytes = self._turn()
        mixed_for = lane.stager if direct else group
        point = self._points.get(mixed_for) or self._host.random.random()
        self._points[mixed_for] = (point + GOLDEN_RATIO) % 1
        outgoing = self._backlog.cut(point, self._trainers)
        if outgoing is None:
            return True
        if 0 < lane.most_bytes < outgoing.nbytes:
            self._drop_too_large(outgoing, lane.most_bytes)
            return True
        if not lane.unanswered:
            lane.heard_at = self._clock()
        lane.unanswered.append(outgoing)
        lane.unanswered_bytes += outgoing.nbytes
        lane.sent_bytes += outgoing.nbytes
        self._lanes[lane.link] = self._lanes.pop(lane.link)
        lane.retired = lane.sent_bytes >= turn_bytes and len(self._layout.groups[group]) > 1
        self._shares.paid(group, outgoing.nbytes + len(outgoing.span))
        age_s = max(0.0, self._host.now() - outgoing.put.put_at)
        block = Block(
            checksum(*outgoing.parts),
            outgoing.span,
            outgoing.put.schema,
            1,
            age_s,
            direct,
            outgoing.chance,
            sent_at=self._host.now(),
            weight=outgoing.weight,
            attempt=outgoing.put.reader.attempt_of(outgoing.span.put.incarnation),
            urgent=self.is_urgent,
        )
        lane.link.send(block, *outgoing.parts)
        outgoing.parts = []  # so the next block is cut into the same memory, which is mapped and in the cache
        return outgoing.chunk.whole

    def _drop_too_large(self, outgoing: OutgoingBlock, most_bytes: int) -> None:
        if outgoing.nbytes > 2 * self._warned_of_bytes:
            self._warned_of_bytes = outgoing.nbytes
            log.warning(
                "A sample of %.1f MB is dropped, as a trainer node has room for none over %.0f MB: "
                "raise staging.memory_mb, or put smaller samples.",
                outgoing.nbytes / MB,
                most_bytes / MB,
            )
        outgoing.put.unpin(outgoing)
        outgoing.put.drop_block(outgoing, Reason.TOO_LARGE)

    def _rotate(self, owed: dict[int, float]) -> None:
        """Dial the groups that are owed most, and make room by retiring links to those owed nothing."""
        if len(self._lanes) == len(self._group_of):
            return
        feeding = {
            lane.link: self._group_of[lane.stager] for lane in self._lanes.values() if not lane.retired
        }
        served = set(feeding.values())
        waiting = sorted((g for g in owed if owed[g] > 0 and g not in served), key=lambda g: -owed[g])
        sated = [self._lanes[link] for link, g in feeding.items() if owed.get(g, 0) <= 0]
        for group in waiting:
            if self._active() >= self._max_links and sated:
                self._retire(sated.pop())
            if self._active() < self._max_links and (member := self._next_member(group)):
                self._dial(member)

    def _dial(self, member: Member) -> None:
        link = self._host.dial(member.intake, self, bulk=True)
        link.send(Hello(self._feeder, member.id, "samples", self._host.now(), self.is_urgent))
        self._lanes[link] = _Lane(link, member.id, self._clock())

    def _active(self) -> int:
        return sum(not lane.aside for lane in self._lanes.values())

    def _next_member(self, group: int) -> Member | None:
        members = self._layout.groups[group]
        avoided = self._avoided() | {lane.stager for lane in self._lanes.values()}
        turns = self._turns.setdefault(group, [])
        if all(member.id in avoided for member in turns):
            # A new order each time round, or a member could always get the same part of the burst.
            turns[:] = self._host.random.sample(members, len(members))
        if chosen := next((member for member in turns if member.id not in avoided), None):
            turns.remove(chosen)
        return chosen

    def _avoided(self) -> set[int]:
        now = self._host.now()
        failing = {stager for stager, (_, retry_at) in self._failures.items() if now < retry_at}
        return self._suspected | failing | {lane.stager for lane in self._lanes.values() if lane.aside}

    def _share_out(self) -> None:
        avoided = self._avoided()
        if self._reachable_without != avoided:
            rows = enumerate(self._layout.groups)
            reachable = [g for g, row in rows if not avoided or any(m.id not in avoided for m in row)]
            self._reachable, self._reachable_without = (
                {g: self._demand_weights[g] for g in reachable},
                avoided,
            )
        self._shares.set_demand_weights(self._reachable, self._backlog.load, self._feeders)

    def _tick(self) -> None:
        self._ticking = False
        now = self._clock()
        patience_s = max(PATIENCE_S, 4 * self._answer_s)
        for lane in list(self._lanes.values()):
            silent_s = now - lane.heard_at
            if not lane.up:
                # Ever more patient, with each stager and with all, or when everything is slow the dials
                # themselves would keep it so.
                failures = self._failures_of(lane) + self._timeouts // self._max_links
                if silent_s > patience_s * (1 + failures):
                    self._timeouts = min(self._timeouts + 1, 16 * self._max_links)
                    self._fail(lane)
            elif lane.unanswered and silent_s > patience_s:
                self._set_aside(lane)
            elif not lane.unanswered and silent_s > self._idle_s:
                self._close(lane)
        self._share_out()
        self._pump()

    def _retire(self, lane: _Lane) -> None:
        lane.retired = True
        if not lane.unanswered:
            self._close(lane)

    def _set_aside(self, lane: _Lane) -> None:
        # Beyond the cap it keeps its place among the active links, which bounds our sockets.
        lane.aside = lane.aside or len(self._lanes) - self._active() < MAX_SET_ASIDE
        self._retire(lane)

    def _failures_of(self, lane: _Lane) -> int:
        in_a_row, _ = self._failures.get(lane.stager, (0, 0.0))
        return in_a_row

    def _fail(self, lane: _Lane) -> None:
        failures = min(16, 1 + self._failures_of(lane))
        backoff_s = min(LAST_BACKOFF_S, FIRST_BACKOFF_S * 2**failures) * self._host.random.uniform(0.5, 1.5)
        self._failures[lane.stager] = (failures, self._host.now() + backoff_s)
        self._close(lane)
        self._share_out()

    def _close(self, lane: _Lane) -> None:
        lane.link.close()
        del self._lanes[lane.link]
        for outgoing in lane.unanswered:
            outgoing.put.answered(outgoing, lane.stager, taken=False)
