"""Stagers and feeders that say what real ones would, on the real control links, and do nothing else.

A stager's puppet has the real `View` and `Uplink`, so it is a real relay when the leader makes it one. In
each round it sends the four statuses of an owner: its announcement, its sealed partial sum, its share and the
whole result. A feeder's has the real `FeederUplink`. Both write a busy node's rows for the ledger.

Messages are built by their fields' names, so that a new field with a default needs no change here.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache, partial, reduce
from operator import xor

from msgspec.structs import replace

from headrace.core.host import Link, Receiver, new_id
from headrace.core.layout import Layout, Member, Routes
from headrace.core.messages import Announcement, Assignment, FeederAssignment, FeederReport, Hello, Status
from headrace.core.messages import status as parts
from headrace.core.monitoring.metrics import StagerMetrics, TrainerMetrics
from headrace.core.samples import PutId, Span
from headrace.core.settings.run import Run
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.records import Contribution, Held, Offered, PartialSum, pack_spans
from headrace.feeder.uplink import FANOUT, FeederUplink
from headrace.stager import metrics, stager
from headrace.stager.control import Uplink
from headrace.stager.service import MAX_PEER_LINKS
from headrace.stager.view import TICK_S, View

BATCH, SAMPLE_BYTES, BLOCKS_A_BATCH = 128, 64 << 10, 4  # half of a batch is fresh
RANKS_A_NODE, PUT_SAMPLES, STEP_S = 8, 2800, 20.0
HOP_S = 0.002  # of the all-reduce, from one report to the next
BUFFER_BYTES = 8e9


def digest(*numbers: int) -> int:
    return hash(numbers) % (1 << 62) + 1


_routes: dict[tuple, Routes] = {}


def shared_routes(layout: Layout, *left_out: Sequence[int]) -> Routes:
    """Stands in for `Routes`, which all the puppets of a process would work out alike."""
    if (key := (layout.epoch, *map(tuple, left_out))) not in _routes:
        if len(_routes) > 8:
            del _routes[next(iter(_routes))]
        _routes[key] = Routes(layout, *left_out)
    return _routes[key]


def share_of(pieces: Iterable[int], attempt: int) -> int:
    return reduce(xor, (digest(attempt, piece) for piece in pieces), 0)


@lru_cache(4)
def whole_of(slices: int, attempt: int) -> int:
    return share_of(range(slices), attempt)


class StagerPuppet(Receiver):
    """It computes for `compute_s`, and submits a gradient no more often than every `round_s`."""

    def __init__(self, host, run: Run, number: int, rack: str, compute_s: float, round_s: float) -> None:
        self.host, self.number = host, number
        self.view = view = View(host, None, run.config, new_id(host.random), lambda: None)
        self._name, self._trainer = f"stager-{number}", new_id(host.random)
        self._compute_s, self._round_s = compute_s, round_s
        self._is_expelled = False
        self._owned: tuple[Routes | None, Sequence[int]] = None, ()  # its slices under those routes
        self._statuses = self._gradients = self._state = self._partial = 0
        self._due_at = self._events_at = self._metrics_at = 0.0
        self._announced, self._sealed, self._sums = [], [], parts.SumStatus()
        self._spans = [Span(PutId(n, digest(view.me, n), 0, "default", PUT_SAMPLES), 0, 16) for n in range(4)]
        self._receipt = pack_spans(self._spans)
        self._samples = parts.SampleStatus(
            unseen=9000,
            seen=9000,
            fill=0.3,
            capacity=BUFFER_BYTES,
            stock=0.3 * BUFFER_BYTES / SAMPLE_BYTES,
            grain=1e-4,
            intake=BATCH / 2 / round_s,
            demand_weight=1.0,
        )
        address = host.listen("127.0.0.1:0", self, limit=MAX_PEER_LINKS)
        member = Member(view.me, self._name, address, address, rack)
        self._uplink = Uplink(view, member, self._obey, self._end)
        host.after(host.random.uniform(0, TICK_S), self._tick)

    def on_message(self, link: Link, message, payload) -> None:
        lane = message.lane if isinstance(message, Hello) and message.to == self.view.me else ""
        if lane == "assignments":
            self._uplink.accept_keeper(link)
        elif lane == "reports":
            self._uplink.accept_relay(link, message.sender)
        else:
            link.close()

    def on_version(self, before: int) -> None:
        """It has just been told of the view's version. This and `on_gradient` are for whoever times it."""

    def on_gradient(self) -> None:
        """Its gradient on the view's version is ready, and nobody has been told yet."""

    def _end(self, expelled: bool) -> None:
        self._is_expelled = True

    def _tick(self) -> None:
        if self._is_expelled:
            return
        view = self.view
        self.host.after(TICK_S, self._tick)
        self._uplink.tick(has_trainers=True, holds=view.version)
        if (now := self.host.now()) >= self._events_at and (members := len(view.members)):
            every_s = max(stager.EVENTS_EVERY_S, members / stager.EVENT_BATCHES_PER_S)
            self._events_at, read = now + every_s, None
            if now >= self._metrics_at:
                self._metrics_at = now + max(metrics.LEAST_EVERY_S, members / metrics.METRICS_PER_S)
                read = self._metrics()
            self._uplink.send_event_batches(read)

    def _metrics(self) -> StagerMetrics:
        trainer = TrainerMetrics(
            id=self._trainer,
            name=self._name,
            state="training",
            version=self.view.version,
            silent_s=0.0,
            compute_s=self._compute_s,
            batch_share=1.0,
        )
        spent_s = {"computing": 0.4, "exchanging": 0.1}
        return StagerMetrics([trainer], spent_s, unseen=0.3, reservoir=1.0, transit_s=0.01, sockets=100)

    def _obey(self, assignment: Assignment, layout: Layout) -> None:
        view, before, version = self.view, self.view.assignment, self.view.version
        view.adopt(assignment, layout)
        view.event_buffer.confirm(assignment.durable.get(view.me, 0), view.clock())
        if view.version != version:
            self.on_version(version)
            self._begin(view.version, assignment.state)
        self._follow_plan()
        if before is None or (assignment.term, assignment.heartbeat) != (before.term, before.heartbeat):
            self._send_status()

    def _begin(self, version: int, state: int) -> None:
        now = self.host.now()
        self._state = state or digest(version)
        self._gradients += 1
        self._partial = self.view.me + self._gradients
        self._due_at = max(now + self._compute_s, self._due_at + self._round_s)
        self._sealed = []
        self._announce(progress=0.0)
        self.host.after(self._due_at - now - 2 * self._compute_s / 3, partial(self._stream, version))
        self.host.after(self._due_at - now, partial(self._seal, version))

    def _announce(self, progress: float) -> None:
        due_in_s = max(0.0, self._due_at - self.host.now())
        self._announced = [
            Announcement(
                self._partial,
                self._state,
                trainers=1,
                submitted=0,
                due_in_s=due_in_s,
                progress=progress,
                misses=0,
                receipt=self._receipt,
            )
        ]

    def _stream(self, version: int) -> None:
        if version == self.view.version and self._announced:
            self._announce(progress=0.1)
            if not self._is_planned():
                self._send_status()

    def _seal(self, version: int) -> None:
        if version != (view := self.view).version:
            return
        self.on_gradient()
        fresh = BATCH // 2
        sealed = PartialSum(
            id=self._partial,
            stager=view.me,
            state=self._state,
            contributions=[Contribution(self._trainer, self._gradients, samples=BATCH, loss=0.5)],
            fresh=fresh,
            fresh_bytes=fresh * SAMPLE_BYTES,
            receipt=self._receipt,
        )
        self._announced, self._sealed = [], [sealed]
        for span in self._spans:
            view.event_buffer.write(Held(span, hop=2, process=view.me))
        view.event_buffer.counts["holding"] += fresh
        self._send_status()
        self._follow_plan()

    def _is_planned(self) -> bool:
        plan = self.view.assignment.round.plan
        return plan is not None and (self.view.me, self._partial) in plan.partials

    def _follow_plan(self) -> None:
        view, plan = self.view, self.view.assignment.round.plan
        if plan and plan.attempt > self._sums.attempt and (self._sealed or not self._is_planned()):
            mates = view.layout.groups[view.group][:3]
            transits = tuple((mate.id, 0.001 + self.host.random.random() / 1e4) for mate in mates)
            self._sums = parts.SumStatus(
                attempt=plan.attempt, pieces=self._sums.pieces + 1, transits=transits
            )
            self.host.after(HOP_S, partial(self._hold, plan.attempt, False))

    def _hold(self, attempt: int, is_whole: bool) -> None:
        if attempt != self._sums.attempt:
            return
        if (routes := self.view.routes) is not self._owned[0]:
            self._owned = routes, routes.owned_by(self.view.group, self.view.me)
        share, whole = share_of(self._owned[1], attempt), whole_of(routes.slices, attempt) if is_whole else 0
        self._sums = replace(self._sums, update=whole, share=share, pieces=self._sums.pieces + 1)
        if share and self._sealed:  # a real one says nothing of a result that has been decided
            self._send_status()
        if not is_whole:
            self.host.after(HOP_S, partial(self._hold, attempt, True))

    def _send_status(self) -> None:
        assignment, version = self.view.assignment, self.view.version
        self._statuses += 1
        ballots = [] if assignment.state else [parts.Ballot(self._state)]
        status = Status(
            stager=self.view.me,
            term=assignment.term,
            heartbeat=assignment.heartbeat,
            number=self._statuses,
            version=version,
            node=parts.NodeStatus(trainers=1, active=1, replicas=1, holds=version, ballots=ballots),
            offer=parts.OfferStatus(has_served_model=True),
            gradients=parts.GradientStatus(
                working=len(self._announced),
                announced=self._announced,
                partials=self._sealed,
                compute_s=self._compute_s,
                batch_s=self._compute_s,
                lateness=(self._gradients, 0.0),
            ),
            sums=self._sums,
            catch_up=parts.CatchUpStatus(log=(max(1, version - 8), version)),
            samples=self._samples,
        )
        self._uplink.send_status(status)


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
                rows.write(Offered(put, nbytes, keep_share=1.0, blocked_ms=50.0))
                rows.note_put(put.rank, step, put.count, put.count, 50.0, 50.0)
                rows.counts.update(offered=put.count, holding=put.count)
        if self._has_heard:
            for put in self._puts:
                rows.write(Held(Span(put, 0, 16), hop=1, process=rows.writer))
            rows.counts.update(staged=16 * RANKS_A_NODE, holding=-16 * RANKS_A_NODE)
        burst = float(nbytes * RANKS_A_NODE)
        return FeederReport(
            feeder=rows.writer,
            name=f"feeder-{self._number}",
            durable=rows.durable,
            event_batches=rows.batches_to_send(now),
            demand=burst / STEP_S,
            sample_demand=burst / STEP_S / SAMPLE_BYTES,
            step_s=STEP_S,
            open_ranks=RANKS_A_NODE,
            drained=False,
            blocked_ms=50.0,
            burst_bytes=burst,
        )
