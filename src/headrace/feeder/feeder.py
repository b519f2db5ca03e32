"""A simulation node's feeder: it reads its ranks' rings, sends their samples and keeps their records.

This file only joins the parts. Rings (source.py) fill the backlog, the sender empties it, both write in
the event buffer, and the uplink carries that to the keeper and brings back what the run wants.
"""

import logging
from collections.abc import Callable, Iterable
from functools import lru_cache
from math import inf
from typing import NamedTuple

import msgspec

from headrace.core.host import Host, new_id
from headrace.core.layout import Layout
from headrace.core.messages import FeederAssignment, FeederReport
from headrace.core.messages.relay import cycle_s
from headrace.core.samples import Holdout, PutId
from headrace.core.settings.config import MB, Config
from headrace.core.settings.memory_budget import (
    LEAST_BORROWED_BYTES,
    borrowing_bytes,
    share_bytes,
    simulation_bytes,
)
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.forgetting import Recanted
from headrace.core.stored.records import Ended, Followed, Phase, Reason, Sighting, Started, Unrecorded
from headrace.feeder.backlog import Backlog, reach
from headrace.feeder.node_demand import NodeDemand, RankDemand
from headrace.feeder.ring_use import SPARE_SHARE
from headrace.feeder.sender import Sender
from headrace.feeder.source import RingSource, news_of_ending
from headrace.feeder.spanning import Spanning
from headrace.feeder.uplink import FeederUplink
from headrace.ring.endings import LastWords
from headrace.ring.reader import RingReader

log = logging.getLogger(__name__)

LINGER_S = 0.2  # for the last assignment to reach the children
DRAIN_S = 2.0  # for which the ring of a rank that has gone is kept in any case, if stagers take anything
OVERDUE_S = 0.5  # or a step, if that is longer: samples unsent for so long are queueing
STALLED_S = 1.0  # without sending, for a run that loses samples as `lagged`
PUTS_SHARE = 1 / 3  # of the memory that the rings leave, for the objects of puts that wait
LOG_LAG_S = 5.0  # between two lines on what a run has lost as `lagged`


class RingMemory(NamedTuple):
    """What the data of all of a node's rings may take."""

    nbytes: float = inf
    is_ceiling: bool = True  # or else `ring_mb` alone is set, which may allow the running ranks more
    total_bytes: float = inf  # with the feeder's

    @classmethod
    def of(cls, config: Config, node_bytes: float) -> "RingMemory":
        settings = config.simulation
        is_ceiling = bool(settings.memory_mb or not settings.ring_mb)
        return cls(share_bytes(config, node_bytes, 1, 0), is_ceiling, simulation_bytes(config, node_bytes))


class Feeder:
    def __init__(
        self, host: Host, config: Config, name: str, on_closed: Callable[[], None], ensemble_ranks: int = 0
    ) -> None:
        """Next, listen with `uplink` as the receiver and set its `address`, and set `spanning.listen`.

        `on_closed` ends the feeder. If it `is_outdated` by then, start another in its place.
        """
        self._host, self._config, self._name, self._on_closed = host, config, name, on_closed
        self.id = new_id(host.random)
        self._event_buffer = EventBuffer(self.id)
        self._event_buffer.ensemble = config.simulation.ranks_per_member, ensemble_ranks
        self.clock = self.id  # names the node's clock. Give its feeders one name, for as long as that runs.
        self._heard_at = 0.0  # the latest assignment
        self._endings: list[tuple[LastWords, bool]] = []  # that wait for news of the run
        self._endings_in = 0  # their event batch, until that is durable
        self._on_endings_filed: Callable[[], None] = lambda: None
        self._counts_in: list[tuple[int, Callable[[], None]]] = []  # event batches, and whom to tell of each
        self._noted: set[RingSource] = set()  # those whose endings are in the notes, and not yet durable
        self._backlog = Backlog(host.now)
        self._backlog.wanted_chance = self._wanted_chance
        self._holdout = Holdout(config)
        self._demand = NodeDemand()
        self._sender = Sender(host, self.id, self._backlog, config.staging.feeder_links)
        self.spanning = Spanning(host, config, self._event_buffer, self._backlog, self.wake)
        self.uplink = FeederUplink(host, config.run.keepers, self._event_buffer, self._report, self._hear)
        self._sources: dict[RingSource, Callable[[], None]] = {}
        self._news: FeederAssignment | None = None
        self._steered = False  # the sender has seen the latest assignment
        self._reading = False
        self._blocked_ms = 0.0
        self._lagged_at = self._lag_logged_at = -inf
        self._resumes: int | None = None  # as first heard
        self.is_outdated = False  # the run closed and was resumed without it
        self._is_leaving = False  # before the run closes
        self.foreign_ranks = 0  # as in FeederReport
        self._left_at: dict[RingSource, float] = {}  # when each ring that still has data was left by its rank
        self.ring_memory = RingMemory()
        self.count_runs: Callable[[], int] = lambda: 1  # whose feeders share that memory
        self.spanning.room_bytes = self._room_to_borrow
        self._most_ring_bytes = 0  # that running ranks have had room for at one time
        # Refuses further rings, so that their ranks leave notes, and attaches those that have been offered.
        self.take_last_rings: Callable[[], None] = lambda: None
        # Asked once the stream has stopped: whether the attached runs, which end with this, are done.
        self.are_others_done: Callable[[], bool] = lambda: True

    @property
    def has_signed_off(self) -> bool:
        return self._event_buffer.signed_off

    @property
    def has_filed_all(self) -> bool:
        return self._event_buffer.signed_off and self._event_buffer.settled

    @property
    def holds_samples(self) -> bool:
        is_unread = any(source.reader.unread for source in self._sources if not source.ended)
        return is_unread or not self._sender.drained or self.spanning.holds_boxes

    @property
    def is_sending(self) -> bool:
        return not self._sender.drained

    @property
    def readers(self) -> list[RingReader]:
        return [source.reader for source in self._sources]

    @property
    def feeders(self) -> int:
        """How many the run has."""
        return self._news.feeders if self._news else 0

    @property
    def is_heard(self) -> bool:
        """Whether its keepers have spoken lately."""
        return bool(self._news) and self._host.now() - self._heard_at < self._config.run.lost_after_s

    @property
    def keep_rate(self) -> float | None:
        """None until its keepers have spoken."""
        return self._news.keep_rate if self._news else None

    @property
    def is_stalled(self) -> bool:
        """Whether it has lost samples as `lagged` while sending none, and still holds some up."""
        is_behind = self._backlog.load > 0 or self._event_buffer.full
        return is_behind and self._lagged_at > self.sent_at + STALLED_S

    @property
    def sent_at(self) -> float:
        return self._backlog.cut_at

    @property
    def ring_memory_bytes(self) -> float:
        """For the data of all the node's rings."""
        return max(self.ring_memory.nbytes, 0 if self.ring_memory.is_ceiling else self._most_ring_bytes)

    @property
    def _burst_bytes(self) -> float:
        return float(sum(source.burst_bytes for source in self._sources if not source.ended))

    @property
    def _is_short_of_room(self) -> bool:
        """For further puts: in a ring, for their objects, or in what the rings of ended ranks must share."""
        if self._backlog.is_tight or any(source.is_tight for source in self._sources):
            return True
        touched_bytes = sum(source.reader.touched_bytes for source in self._left_at if source.holds_samples)
        running = (source for source in self._sources if touched_bytes and not source.ended)
        room = self.ring_memory_bytes - sum(source.reader.touched_bytes for source in running)
        return touched_bytes > (1 - SPARE_SHARE) * room

    def _wanted_chance(self, put: PutId) -> float:
        """Under overload, the stagers would thin whatever a put that still waits has beyond this."""
        rate = self._news.overload_rate if self._news else 0.0
        if not rate or put in self._holdout:  # which they never thin
            return 1.0
        return rate * self._config.drops.weight(put.rank, put.kind)

    def _room_to_borrow(self) -> float:
        """Each run has an equal part, so that one that has paused takes none of the others'."""
        rings_bytes = sum(source.reader.touched_bytes for source in self._sources)
        return borrowing_bytes(self.ring_memory.total_bytes, rings_bytes) / self.count_runs()

    def load_in(self, source: RingSource) -> int:
        """What it has yet to send of that ring, as in Backlog."""
        self._read()
        return self._backlog.load_in(source.reader) + self.spanning.load_in(source.reader)

    def give_way(self, source: RingSource, put_before: float, fair_load: int, copies_bytes: float) -> None:
        """The run lags on a ring that others need, and loses its claim on so old a part of it.

        Its unsent samples stay in the ring if they are within `fair_load`. Otherwise it keeps copies of them,
        up to `copies_bytes` in all, and drops the rest. It keeps those that are on a link in any case.
        """
        source.stop_awaiting_news()
        dropped, ring = 0, source.reader
        if is_over := self.load_in(source) > fair_load:
            source.lagged_to = max(source.lagged_to, put_before)
            trainers = reach(self._news.trainers, self._news.feeders) if self._news else 1
            dropped = self._backlog.copy_out(
                put_before, ring, copies_bytes - self.spanning.moved_bytes, trainers
            )
        # Even with no load, since a box may be on loan to other nodes.
        self.spanning.move_out(ring, put_before, copies_bytes - self._backlog.copies_load)
        if is_over and self.spanning.drop(Reason.LAGGED, ring, put_before) + dropped:
            self._lagged_at = self._host.now()
            self._log_lag(ring, put_before, copies_bytes)
        self._sender.unpin(source.reader, put_before)
        if self._event_buffer.full or self._event_buffer.signed_off:
            self._lagged_at = self._host.now()
            source.pass_over()

    def _log_lag(self, reader: RingReader, put_before: float, copies_bytes: float) -> None:
        if (now := self._host.now()) > self._lag_logged_at + LOG_LAG_S:
            self._lag_logged_at = now
            log.warning(
                "Run %s loses samples as `lagged`. It is %.1f s behind on rank %d, with %.1f MB unsent, "
                "and has sent nothing for %.1f s. That ring has %.1f MB, and copies may take %.1f MB.",
                self._config.run.id,
                now - put_before,
                reader.rank,
                self._backlog.load / MB,
                self._backlog.stuck_s,
                reader.room_bytes / MB,
                copies_bytes / MB,
            )

    def abandon(self) -> None:
        """Stop for good, in a process that goes on. To its ledger that is a death."""
        self.is_outdated = True
        self.uplink.stop()
        self.spanning.close()
        self._backlog.drop(Reason.RUN_ENDED)
        self._sender.hang_up()

    def follow(self, predecessor: int) -> None:
        self._event_buffer.write(Followed(predecessor))

    def report_starts(self, starts: Iterable[Started]) -> None:
        """Those of this node's ranks whose rings it does not have."""
        for start in starts:
            self._event_buffer.write(start)

    def report_calls(self, calls: Iterable[Recanted], on_filed: Callable[[list[Recanted]], None]) -> None:
        """Those of `forget` that this node's ranks have left notes of. `on_filed` hears of later ones too."""
        self._event_buffer.lives.recanted += calls
        self._event_buffer.on_calls_filed = on_filed

    def report_counts(
        self, counts: Iterable[Unrecorded], on_filed: Callable[[], None] = lambda: None
    ) -> None:
        """What was put in rings that it cannot read: they have gone, or are of another release."""
        if self._event_buffer.signed_off:
            return
        for count in counts:
            self._event_buffer.write(count)
            self._event_buffer.counts.update(
                dict.fromkeys(("offered", f"dropped/{count.reason}"), count.samples)
            )
            self._event_buffer.note_put(count.rank, count.first_step, count.samples, 0, 0.0, 0.0)
        self._counts_in.append((self._event_buffer.open_batch, on_filed))

    def report_endings(self, endings: list[tuple[LastWords, bool]], on_filed: Callable[[], None]) -> None:
        """Those of ranks that closed before this feeder came, as `endings_of_node` gives them."""
        self._endings, self._on_endings_filed = endings, on_filed

    def note_ending(self, source: RingSource) -> bool:
        """Whether its rank has closed, and the caller must now add that to the node's notes."""
        if not source.reader.ending or source.has_filed_ending or source in self._noted:
            return False
        self._noted.add(source)
        return True

    def _write_endings(self, opening: int) -> None:
        attached = {(source.reader.rank, source.reader.opened_ns) for source in self._sources}
        for words, is_dated in self._endings:
            how = news_of_ending(words.how, was_told=bool(words.stopped))
            now = self._host.now()
            clock, at = self.clock if is_dated else None, min(now, words.closed_ns / 1e9)
            # An ending from before a resume must not end the new stream, nor one that may be from before.
            if (words.opening or (words.closed_in if opening > 1 else 1)) == opening:
                self._event_buffer.write(Ended(words.rank, words.incarnation, words.how))
                start = words.rank, words.incarnation, words.opened_ns
                self._event_buffer.note_sighting(
                    Sighting(*start, how, words.start, clock, at, continues=words.opening > 0)
                )
                # No count of samples shows this loss, and the run is now free to end as if all were well.
                if not words.opening and (words.rank, words.opened_ns) not in attached:
                    self._event_buffer.counts["unread_starts"] += 1
        self._endings, self._endings_in = [], self._event_buffer.open_batch

    def attach(self, reader: RingReader, on_done: Callable[[], None] = lambda: None) -> RingSource:
        """Take over a ring. `on_done` is called when neither the rank nor the feeder needs it any more."""
        source = RingSource(
            reader, self._event_buffer, self._backlog, self._config, self._host.now, self.clock, self.spanning
        )
        source.demand = RankDemand(self._demand)
        self._sources[source] = on_done
        running = sum(other.reader.capacity_bytes for other in self._sources if not other.hung_up)
        self._most_ring_bytes = max(self._most_ring_bytes, running)
        self._steer(source)
        self.wake()
        return source

    def hung_up(self, source: RingSource) -> None:
        """The rank has closed its socket, or died."""
        source.hung_up = True
        if source in self._sources:
            self._left_at[source] = self._host.now()
        self.wake()

    def leave(self, at_once: bool) -> None:
        """Sign off if the rings are of no more use, as the node is to be given back while the run goes on.

        With `at_once`, drop what they still hold. Until the feeder is ended, it goes on relaying for others.
        """
        self._is_leaving, is_empty = True, not self._sources and self._sender.drained
        if self._news and not self._event_buffer.signed_off and (at_once or is_empty):
            self._sign_off()

    def wake(self) -> None:
        """A rank has rung."""
        if not self._reading:
            self._reading = True
            self._host.after(0, self._read_when_woken)

    def _read_when_woken(self) -> None:
        self._reading = False
        self._read()

    def _read(self) -> None:
        if self._event_buffer.signed_off or self.is_outdated:
            return
        if not self._event_buffer.full and any([source.read() for source in self._sources]):
            self.wake()
        if max_age_s := self._config.drops.max_age_s:
            self._backlog.drop(Reason.TOO_OLD, put_before=self._host.now() - max_age_s)
        if self._left_at:
            self._bound_left_rings(self._host.now())
        if self._sender.busy and self._news is not None:
            if not self._steered:
                self._steered, news = True, self._news
                load = self._burst_bytes / max(1.0, news.burst_bytes) if news.burst_bytes else 1.0
                self._sender.steer(
                    _decode(news.layout),
                    news.demand_weights,
                    news.suspected,
                    news.trainers,
                    news.feeders,
                    load,
                )
            self._sender.is_urgent = not self._news.overload_rate and self._is_short_of_room
            self._sender.wake()

    def _steer(self, source: RingSource) -> None:
        if self._news is not None and self._resumes is not None:
            source.steer(self._news.keep_rate, self._news.phase != Phase.RUNNING, self._resumes)
            source.note_segment(self._news.segment, self._heard_at)

    def _hear(self, news: FeederAssignment) -> None:
        if self._resumes is None:
            self._resumes = news.resumes
        reopened = news.resumes != self._resumes or (
            self._event_buffer.signed_off and news.phase == Phase.RUNNING and not self._is_leaving
        )
        # I19: what it holds is lost by the closed ledger, so it sends none of it.
        if reopened and news.phase != Phase.CLOSED:
            self.is_outdated = True
            self.uplink.stop()
            return self._on_closed()
        is_new_leader = self._news is None or self._news.term != news.term
        self._news, self._steered = news, False
        self._heard_at = self._host.now()
        self._backlog.affordable_bytes = news.block_bytes
        self._event_buffer.confirm(news.durable.get(self.id, 0), self._host.now())
        self.spanning.hear(news)
        for source in self._sources:
            self._steer(source)
            source.confirm()
            if is_new_leader:
                source.meet_leader()
        while self._counts_in and self._counts_in[0][0] <= self._event_buffer.durable:
            self._counts_in.pop(0)[1]()
        if self._endings and not self._event_buffer.signed_off:
            self._write_endings(1 + news.resumes)
        elif (self._endings_in or self._noted) and self._endings_in <= self._event_buffer.durable:
            self._noted = {source for source in self._noted if not source.has_filed_ending}
            if not self._noted and not self._endings:
                self._endings_in = 0
                self._on_endings_filed()
        if news.phase in (Phase.CLOSING, Phase.CLOSED) and not self._event_buffer.signed_off:
            self._sign_off()
        if news.phase == Phase.CLOSED:
            self.uplink.stop()
            self._host.after(LINGER_S, self._on_closed)
        self._read()

    def _sign_off(self) -> None:
        self.take_last_rings()  # I19: after a pause, the close may be heard before a waiting ring
        for source in self._sources:
            source.sign_off()
        self.spanning.close()
        self._backlog.drop(Reason.RUN_ENDED)
        self._sender.hang_up()
        self._event_buffer.sign_off()

    def _bound_left_rings(self, now: float) -> None:
        """Earlier starts and members leave their rings behind, which would pile up if nothing could be sent.

        They may keep what the running ranks leave of the node's memory. Beyond that, the latest are dropped,
        as in a ring that is full. One that has no samples left is emptied without waiting for the ledger.
        """
        room = self.ring_memory_bytes
        room -= sum(source.reader.touched_bytes for source in self._sources if not source.ended)
        for source, left_at in list(self._left_at.items()):
            if not source.ended:
                continue
            if room < inf and source.holds_samples and max(now - left_at, self._backlog.stuck_s) > DRAIN_S:
                source.reader.trim()
                if source.reader.touched_bytes > room:
                    self.spanning.drop(Reason.RING_FULL, source.reader)
                    self._backlog.drop(Reason.RING_FULL, ring=source.reader)
                room -= source.holds_samples * source.reader.touched_bytes
            if not source.holds_samples:
                del self._left_at[source]
                self._sources[source]()
                self._sources[source] = lambda: None

    def _report(self) -> FeederReport:
        self._read()
        now, news = self._host.now(), self._news
        for source in self._sources if not self._event_buffer.signed_off else ():
            source.note_tally(last_chance=False)
            source.note_longest_block(last_chance=source.done)
        self._blocked_ms = max([self._blocked_ms, *(source.blocked_ms for source in self._sources)])
        self._bound_left_rings(now)
        # The rest is for the records of the puts that are dropped, until those are durable.
        self._backlog.objects_room_bytes = max(LEAST_BORROWED_BYTES, PUTS_SHARE * self._room_to_borrow())
        for source in [source for source in self._sources if source.done]:
            self._sources.pop(source)()
        running = [source for source in self._sources if not source.ended]
        stopped = news is not None and news.phase != Phase.RUNNING
        unread = not self._event_buffer.signed_off and any(source.reader.unread for source in running)
        keep_rate = news.keep_rate if news else 1.0
        flows = self._demand.flows(now, keep_rate)
        demand, step_s = float(sum(rate for _, rate in flows.nbytes)), flows.step_s
        self._sender.step_bytes, self._backlog.step_s = demand * keep_rate * step_s, step_s
        is_sent, overdue_at = self._sender.drained and self.spanning.is_drained, now - max(OVERDUE_S, step_s)
        return FeederReport(
            self.id,
            self._name,
            self._event_buffer.durable,
            self._event_buffer.batches_to_send(now),
            demand=demand,
            step_s=step_s,
            open_ranks=len(running),
            drained=stopped and self.are_others_done() and is_sent and not unread,
            blocked_ms=self._blocked_ms,
            burst_bytes=self._burst_bytes,
            sockets=self._host.sockets(),
            cycle_s=max(cycle_s(flows.nbytes), cycle_s(flows.samples)),
            overdue_bytes=self._backlog.bytes_put_before(overdue_at)
            + self.spanning.bytes_due_before(overdue_at),
            sample_demand=float(sum(rate for _, rate in flows.samples)),
            latest_demand=flows.latest_samples,
            resumes=self._resumes,
            foreign_ranks=self.foreign_ranks,
            has_filed_all=self.has_filed_all,
            unanswered_s=self._sender.unanswered_s,
            lends_at=self.spanning.address,
            lendings=self.spanning.lendings(),
        )


@lru_cache(maxsize=4)
def _decode(layout: bytes | None) -> Layout:
    """Only a feeder with something to send pays for this, and those in one process share the result."""
    return msgspec.msgpack.decode(layout, type=Layout) if layout else Layout()
