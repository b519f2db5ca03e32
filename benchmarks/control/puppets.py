"""Stagers and feeders that say what real ones would, on the real control links, and do nothing else.

A stager's puppet has the real `Uplink`, so it is a real relay when the leader makes it one. In each round
it sends the four statuses of an owner: its announcement, its sealed partial sum, its share and the whole
result. A feeder's has the real `FeederUplink`. Both write a busy node's rows for the ledger.
"""

from functools import lru_cache, partial, reduce
from operator import xor

from headrace.core.host import Link, Receiver, new_id
from headrace.core.layout import Layout, Member, Routes
from headrace.core.messages import Announcement, Assignment, FeederAssignment, FeederReport, Hello, Status
from headrace.core.messages import status as parts
from headrace.core.monitoring.metrics import StagerMetrics, TrainerMetrics
from headrace.core.monitoring.trace import Recorder
from headrace.core.samples import PutId, Span
from headrace.core.settings.run import Run
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.records import Contribution, Held, Offered, PartialSum, pack_spans
from headrace.feeder.uplink import FANOUT, FeederUplink
from headrace.stager import metrics, stager
from headrace.stager.control import Uplink
from headrace.stager.service import MAX_PEER_LINKS
from headrace.stager.view import TICK_S

BATCH, SAMPLE_BYTES, BLOCKS_A_BATCH = 128, 64 << 10, 4  # half of a batch is fresh
RANKS_A_NODE, PUT_SAMPLES, STEP_S = 8, 2800, 20.0
HOP_S = 0.002  # of the all-reduce, from one report to the next
BUFFER_BYTES = 8e9


def digest(*numbers: int) -> int:
    return hash(numbers) % (1 << 62) + 1


class Grid:
    """What all the puppets of a process would work out alike."""

    def __init__(self, layout: Layout, suspected: tuple[int, ...], relieved: tuple[int, ...]) -> None:
        self.routes = Routes(layout, suspected, relieved)
        self.places = {member.id: (g, row) for g, row in enumerate(layout.groups) for member in row}
        self.owned = lru_cache(None)(self.routes.owned_by)
        self.whole = lru_cache(4)(partial(self.share, range(self.routes.slices)))

    @staticmethod
    def share(pieces, attempt: int) -> int:
        return reduce(xor, (digest(attempt, piece) for piece in pieces), 0)


_grids: dict[tuple, Grid] = {}


def grid_of(layout: Layout, suspected: tuple[int, ...], relieved: tuple[int, ...]) -> Grid:
    if (key := (layout.epoch, suspected, relieved)) not in _grids:
        if len(_grids) > 8:
            del _grids[next(iter(_grids))]
        _grids[key] = Grid(layout, suspected, relieved)
    return _grids[key]


class StagerPuppet(Receiver):
    """It is its uplink's `View` too. It computes for half of `round_s`, and submits no more often."""

    def __init__(self, host, run: Run, name: str, rack: str, round_s: float) -> None:
        self.host, self.config, self.clock, self.me = host, run.config, host.now, new_id(host.random)
        self.assignment: Assignment | None = None
        self.routes, self.group, self.version = None, -1, -1
        self.event_buffer, self.recorder = EventBuffer(self.me), Recorder(host.now, lambda: self.version)
        self.is_expelled = False
        self._name, self._round_s, self._trainer = name, round_s, new_id(host.random)
        self._grid, self._mates = None, ()
        self._statuses = self._gradients = self._state = self._partial = 0
        self._due_at = self._events_at = self._metrics_at = 0.0
        self._announced, self._sealed, self._sums = [], [], parts.SumStatus()
        self._spans = [Span(PutId(n, digest(self.me, n), 0, "default", PUT_SAMPLES), 0, 16) for n in range(4)]
        self._receipt = pack_spans(self._spans)
        stock = 0.3 * BUFFER_BYTES
        intake = BATCH * SAMPLE_BYTES / 2 / round_s
        self._samples = parts.SampleStatus(9000, 9000, 0.3, 1.0, BUFFER_BYTES, stock, 1e-4, intake, 1.0)
        address = host.listen("127.0.0.1:0", self, limit=MAX_PEER_LINKS)
        self._uplink = Uplink(self, Member(self.me, name, address, address, rack), self._obey, self._end)
        host.after(host.random.uniform(0, TICK_S), self._tick)

    def on_message(self, link: Link, message, payload) -> None:
        lane = message.lane if isinstance(message, Hello) and message.to == self.me else ""
        if lane == "assignments":
            self._uplink.accept_keeper(link)
        elif lane == "reports":
            self._uplink.accept_relay(link, message.sender)
        else:
            link.close()

    def _end(self, expelled: bool) -> None:
        self.is_expelled = True

    def _tick(self) -> None:
        if self.is_expelled:
            return
        self.host.after(TICK_S, self._tick)
        self._uplink.tick(True, self.version)
        if (now := self.clock()) >= self._events_at and self._grid:
            every_s = max(stager.EVENTS_EVERY_S, len(self._grid.places) / stager.EVENT_BATCHES_PER_S)
            self._events_at, read = now + every_s, None
            if now >= self._metrics_at:
                self._metrics_at = now + max(
                    metrics.LEAST_EVERY_S, len(self._grid.places) / metrics.METRICS_PER_S
                )
                trainer = TrainerMetrics(self._trainer, self._name, "training", self.version, 0.0, 0.05, 1.0)
                read = StagerMetrics([trainer], {"computing": 0.4, "exchanging": 0.1}, 0.3, 1.0, 0.01, 100)
            self._uplink.send_event_batches(read)

    def _obey(self, assignment: Assignment, layout: Layout) -> None:
        before, self.assignment, orders = self.assignment, assignment, assignment.round
        self._grid = grid = grid_of(layout, tuple(orders.suspected), orders.relieved)
        self.routes, (self.group, self._mates) = grid.routes, grid.places[self.me]
        self.event_buffer.confirm(assignment.durable.get(self.me, 0), self.clock())
        if assignment.decision.version != self.version:
            self._begin(assignment.decision.version, assignment.state)
        self._follow_plan()
        if before is None or (assignment.term, assignment.heartbeat) != (before.term, before.heartbeat):
            self._send_status()

    def _begin(self, version: int, state: int) -> None:
        now, compute_s = self.clock(), self._round_s / 2
        self.version, self._state = version, state or digest(version)
        self._gradients += 1
        self._partial, self._due_at = (
            self.me + self._gradients,
            max(now + compute_s, self._due_at + self._round_s),
        )
        self._announced = [Announcement(self._partial, self._state, 1, 0, self._due_at - now, 0.0, 0)]
        self._sealed = []
        self.host.after(self._due_at - now - 2 * compute_s / 3, partial(self._stream, version))
        self.host.after(self._due_at - now, partial(self._seal, version))

    def _stream(self, version: int) -> None:
        if version == self.version and self._announced:
            self._announced = [
                Announcement(self._partial, self._state, 1, 0, max(0.0, self._due_at - self.clock()), 0.1, 0)
            ]
            if not self._is_planned():
                self._send_status()

    def _seal(self, version: int) -> None:
        if version == self.version:
            gradient, fresh = Contribution(self._trainer, self._gradients, BATCH, 0.5), BATCH // 2
            sealed = PartialSum(
                self._partial, self.me, self._state, [gradient], fresh, fresh * SAMPLE_BYTES, self._receipt
            )
            self._announced, self._sealed = [], [sealed]
            for span in self._spans:
                self.event_buffer.write(Held(span, 2, self.me))
            self.event_buffer.counts["holding"] += fresh
            self._send_status()
            self._follow_plan()

    def _is_planned(self) -> bool:
        plan = self.assignment.round.plan
        return plan is not None and (self.me, self._partial) in plan.partials

    def _follow_plan(self) -> None:
        plan = self.assignment.round.plan
        if plan and plan.attempt > self._sums.attempt and (self._sealed or not self._is_planned()):
            transits = tuple((mate.id, 0.001 + self.host.random.random() / 1e4) for mate in self._mates[:3])
            self._sums = parts.SumStatus(plan.attempt, pieces=self._sums.pieces + 1, transits=transits)
            self.host.after(HOP_S, partial(self._hold, plan.attempt, False))

    def _hold(self, attempt: int, is_whole: bool) -> None:
        if attempt == self._sums.attempt:
            share = Grid.share(self._grid.owned(self.group, self.me), attempt)
            whole = self._grid.whole(attempt) if is_whole else 0
            self._sums = parts.SumStatus(
                attempt, whole, share, self._sums.pieces + 1, transits=self._sums.transits
            )
            if share and self._sealed:  # a real one says nothing of a result that has been decided
                self._send_status()
            if not is_whole:
                self.host.after(HOP_S, partial(self._hold, attempt, True))

    def _send_status(self) -> None:
        assignment, version, compute_s = self.assignment, self.version, self._round_s / 2
        self._statuses += 1
        ballots = [] if assignment.state else [parts.Ballot(self._state)]
        node = parts.NodeStatus(1, 1, (), 1, version, ballots=ballots)
        gradients = parts.GradientStatus(
            len(self._announced),
            self._announced,
            self._sealed,
            {},
            compute_s,
            compute_s,
            (self._gradients, 0.0),
        )
        offer, log = (
            parts.OfferStatus(has_served_model=True),
            parts.CatchUpStatus((max(1, version - 8), version)),
        )
        head = self.me, assignment.term, assignment.heartbeat, self._statuses, version
        self._uplink.send_status(Status(*head, node, offer, gradients, self._sums, log, self._samples))


class FeederPuppet:
    def __init__(self, host, run: Run, number: int) -> None:
        self.host, self._number = host, number
        self._event_buffer, self._step, self._step_at = EventBuffer(new_id(host.random)), -1, 0.0
        self._puts: list[PutId] = []
        self._has_heard = False  # until then it has nobody to send blocks to
        uplink = FeederUplink(host, run.config.run.keepers, self._event_buffer, self._report, self._hear)
        uplink.address = host.listen("127.0.0.1:0", uplink, limit=FANOUT + 8)

    def _hear(self, news: FeederAssignment) -> None:
        self._has_heard = True
        self._event_buffer.confirm(news.durable.get(self._event_buffer.writer, 0), self.host.now())

    def _report(self) -> FeederReport:
        """All ranks put at the same moments, and there are blocks to send until the next step."""
        rows, now, nbytes = self._event_buffer, self.host.now(), PUT_SAMPLES * SAMPLE_BYTES
        if (step := int(now / STEP_S)) != self._step:
            ranks = range(self._number * RANKS_A_NODE, (self._number + 1) * RANKS_A_NODE)
            self._step = step
            self._puts = [PutId(rank, digest(rank), step, "default", PUT_SAMPLES) for rank in ranks]
            for put in self._puts:
                rows.write(Offered(put, nbytes, 1.0, 50.0))
                rows.note_put(put.rank, step, put.count, put.count, 50.0, 50.0)
                rows.counts.update(offered=put.count, holding=put.count)
        if self._has_heard:
            for put in self._puts:
                rows.write(Held(Span(put, 0, 16), 1, rows.writer))
            rows.counts.update(staged=16 * RANKS_A_NODE, holding=-16 * RANKS_A_NODE)
        burst, batches = float(nbytes * RANKS_A_NODE), rows.batches_to_send(now)
        name = f"feeder-{self._number}"
        return FeederReport(
            rows.writer, name, rows.durable, batches, burst / STEP_S, STEP_S, RANKS_A_NODE, False, 50.0, burst
        )
