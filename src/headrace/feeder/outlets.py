"""Fans a node's rings out to the runs that are attached to its simulation.

Each attached run gets an *outlet*: a whole `Feeder` of its own, with that run's keys, links, event buffer and
backlog, in this process. So to its keepers and stagers it is a feeder like any other. Only the rings are
shared, as ring/claims.py describes. With no run attached, this only looks at one directory now and then.
"""

import logging
import threading
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from math import inf

from headrace.client.close_detector import phase_on_disk
from headrace.client.outlasting import outlasts_close
from headrace.core.errors import HeadraceError
from headrace.core.settings.attachments import (
    ATTACHED_DIRECTORY,
    ENDED_LATELY_FILE,
    Endings,
    as_lines,
    check_alike,
    is_attached_to,
    name_prefix,
    wanting_samples,
)
from headrace.core.settings.config import MB
from headrace.core.settings.ensemble import launched_ranks
from headrace.core.settings.run import Run, node_name
from headrace.core.stored.records import Phase, RankClosed, Started
from headrace.feeder.feeder import Feeder
from headrace.feeder.sender import PATIENCE_S
from headrace.feeder.source import RingSource
from headrace.feeder.uplink import FANOUT, SPARE_LINKS
from headrace.ledger.traces import swap_trace
from headrace.ring.claims import RingClaims, book
from headrace.ring.endings import LastWords
from headrace.ring.layout import MOST_ATTACHED
from headrace.ring.notes import append_line, notes_of_node
from headrace.ring.reader import RingReader
from headrace.transport.host import RealHost
from headrace.transport.logs import ThrottledLog

log = logging.getLogger(__name__)

TICK_S = 0.05
LOOK_S, LOOKS_PER_S = 0.5, 100  # at the shared file system: by one feeder, and by all of a run's together
QUIET_S, FILE_S = 5.0, 2.0  # once the stream has ended: for an outlet to send again, and to file the rest
# For which they may hold up the first run's drain. Its last batch waits too, and a stop's patience is 30 s.
LONGEST_WAIT_S = 15.0
LAG_RATIO = 2  # of what a run that lags has left to send of a ring, to the least that any has
MOST_COPIES_BYTES = 64 * MB  # of a run that lags. The other runs wait while they are made.
MOST_KEPT_RINGS = 64  # of ranks that have gone, with samples that some run has yet to send
MOST_ENDINGS = 1024  # that a new run is told of. Its launcher reads earlier ones in the first run's ledger.
MOST_LEFT_RINGS = 256  # of ranks that have gone, whose records wait for one run's keepers


@dataclass
class RunOutlet:
    run: Run
    host: RealHost
    feeder: Feeder
    withdrawn_at: float = inf


@dataclass
class SharedRing:
    first: RingSource
    on_unused: Callable[[], None]
    claims: RingClaims | None = None  # from when a run was first attached
    sources: dict[Feeder, RingSource] = field(default_factory=dict)
    done: set[Feeder] = field(default_factory=set)  # those that need it no more
    is_replaced: bool = False  # its rank had gone when another came, which may need the memory


class Outlets:
    def __init__(self, host: RealHost, run: Run, node: str | None, ip: str, first: Feeder) -> None:
        self._host, self._run, self._node, self._ip, self._first = host, run, node, ip, first
        self._ensemble_ranks = launched_ranks(run)
        self._outlets: dict[str, RunOutlet] = {}  # by the name of its link
        self._ended: set[str] = set()  # links that are not opened again
        self._rings: dict[RingSource, SharedRing] = {}
        self._endings: deque[RankClosed] = deque(maxlen=MOST_ENDINGS)
        self._stopped_at = inf  # the stream
        self._first_sent_at = -inf  # when the first run last had samples on their way
        self._cut_at = inf  # when the outlets' time to send was found to be up
        self._must_hurry = False
        self._is_ticking = self._is_sharing_out = self._is_closed = False
        self._complain = ThrottledLog()
        self._outlasts_first: bool | None = None  # settled when the first run stops
        first.are_others_done = lambda: self.goes_on() or self.are_done()

    def watch(self) -> None:
        """Call it before any ring is taken, so that the attached runs go on where the last feeder was."""
        self._follow(*self._look(set()))
        for outlet in self._outlets.values():
            outlet.feeder.report_starts(notes_of_node(self._run, self._node))

    def attach(self, reader: RingReader, on_unused: Callable[[], None]) -> RingSource:
        """As `Feeder.attach`, for every run."""
        for earlier in self._rings.values():
            earlier.is_replaced = earlier.first.hung_up
        fed = [each.run.config.run.id for each in self._outlets.values() if not each.feeder.has_signed_off]
        if fed and not reader.last_feeder:
            book(reader, self._first.id, fed)
        source = self._first.attach(reader, lambda: self._note_done(shared, self._first))
        source.on_closed = self._endings.append
        self._rings[source] = shared = SharedRing(source, on_unused, sources={self._first: source})
        for outlet in self._outlets.values():
            self._tap(shared, outlet)
        return source

    def wake(self) -> None:
        self._first.wake()
        for outlet in self._outlets.values():
            outlet.feeder.wake()
        if self._outlets and not self._is_sharing_out:
            self._is_sharing_out = True
            self._host.after(0, self._share_out)

    def hung_up(self, source: RingSource) -> None:
        sources = self._rings[source].sources if source in self._rings else {self._first: source}
        for feeder, its in sources.items():
            feeder.hung_up(its)

    def inherit_endings(self, notes: Iterable[LastWords]) -> None:
        """Those that an earlier feeder saw, which may be in no ledger yet."""
        self._endings += (RankClosed(words.rank, words.incarnation, words.how) for words in notes)

    def report_start(self, start: Started) -> None:
        for feeder in (self._first, *(outlet.feeder for outlet in self._outlets.values())):
            if feeder is self._first or not feeder.has_signed_off:
                feeder.report_starts([start])

    @property
    def keep_rate(self) -> float:
        """What a new ring is about to be told."""
        feeders = self._first, *(outlet.feeder for outlet in self._outlets.values())
        rates = (feeder.keep_rate for feeder in feeders if not feeder.is_stalled)
        return max((rate for rate in rates if rate is not None), default=1.0)

    def goes_on(self) -> bool:
        """For a first run that has stopped: whether the stream goes on without it."""
        if self._outlasts_first is None:
            self._outlasts_first = outlasts_close(self._run)
        return self._outlasts_first and self._stopped_at == inf

    def are_done(self, must_hurry: bool = False) -> bool:
        """Says that the stream has stopped, and asks whether this process may end."""
        self._stopped_at = min(self._stopped_at, now := self._host.now())
        self._must_hurry |= must_hurry
        is_late = self._is_time_up(now) and now > self._cut_at + FILE_S
        return is_late or all(outlet.feeder.has_filed_all for outlet in self._outlets.values())

    def _is_time_up(self, now: float) -> bool:
        """Outlets send for as long as the first run does, and then while any still moves, up to a limit.

        A first run that closes, as at a stop's deadline, ends that.
        """
        if self._first.is_sending and self._first.is_heard:
            self._first_sent_at = now
        since = max(self._stopped_at, self._first_sent_at, self._first.sent_at)
        moved_at = max([since, *(outlet.feeder.sent_at for outlet in self._outlets.values())])
        due_at = min(moved_at + QUIET_S, since + LONGEST_WAIT_S)
        if self._must_hurry or self._first.has_signed_off:
            due_at = self._stopped_at + QUIET_S
        if now > due_at:
            self._cut_at = min(self._cut_at, now)
        return self._cut_at <= now

    def unfinished_readers(self) -> list[RingReader]:
        """Those of which an attached run has yet to send some sample, or to file some record."""
        return [reader for outlet in self._outlets.values() for reader in outlet.feeder.readers]

    def close(self) -> None:
        """Their claims stay in the rings, for the next feeder."""
        self._is_closed = True
        for outlet in self._outlets.values():
            outlet.host.close()

    def _look(self, known: set[str]) -> tuple[set[str] | None, dict[str, Run]]:
        """Which runs want samples, if the file system says; and the new ones among them."""
        try:
            names = wanting_samples(self._run.directory)
        except OSError:
            return None, {}
        new = {}
        for name in sorted(names - known):
            try:
                run = Run.beside((self._run.directory / ATTACHED_DIRECTORY / name).readlink())
                if not is_attached_to(self._run.directory, run.directory):  # this run is a copy
                    continue
                check_alike(self._run, run)
                if name.startswith(name_prefix(run)) and phase_on_disk(run) is not Phase.CLOSED:
                    new[name] = run
            except (HeadraceError, OSError) as error:
                self._complain("an attached run", str(error))
        return names, new

    def _look_on_thread(self) -> None:
        """A file system that hangs must hold up neither the samples nor the exit."""
        known = self._outlets.keys() | self._ended

        def look() -> None:
            self._host.loop.post(partial(self._follow, *self._look(known)))

        threading.Thread(target=look, name="headrace-attached", daemon=True).start()

    def _follow(self, names: set[str] | None, new: dict[str, Run]) -> None:
        if self._is_closed:
            return
        self._host.after(max(LOOK_S, self._first.feeders / LOOKS_PER_S), self._look_on_thread)
        if names is not None:
            self._ended &= names
            for name in self._outlets.keys() - names:
                self._outlets[name].withdrawn_at = min(self._outlets[name].withdrawn_at, self._host.now())
        for name, run in new.items():
            ids = [outlet.run.config.run.id for outlet in self._outlets.values()]
            if run.config.run.id not in ids and len(ids) < MOST_ATTACHED and self._stopped_at == inf:
                self._open(name, run)

    def _open(self, name: str, run: Run) -> None:
        log.info("Feeding %s too", run.directory)
        host, node = RealHost(run, self._host.loop), node_name(self._node)

        def on_closed() -> None:
            if name in self._outlets and self._outlets[name].feeder is feeder:
                if not feeder.is_outdated:  # or else another takes its place
                    self._ended.add(name)
                self._end(name)

        def follow(predecessor: int) -> None:
            if predecessor and not feeder.has_signed_off:
                feeder.follow(predecessor)

        def leave_trace() -> None:
            host.loop.post(partial(follow, predecessor := swap_trace(run.directory, node, feeder.id)))
            if endings and not predecessor:  # which may have offered it some of them
                append_line(run.directory / ENDED_LATELY_FILE, as_lines(endings))

        endings = self._ended_lately()
        feeder = Feeder(host, run.config, node, on_closed, self._ensemble_ranks)
        feeder.clock, feeder.ring_memory = self._first.clock, self._first.ring_memory
        feeder.count_runs = self._first.count_runs = lambda: 1 + len(self._outlets)
        feeder.spanning.listen = lambda receiver, limit: host.listen(f"{self._ip}:0", receiver, limit=limit)
        with suppress(OSError):  # without a port, it only relays for nobody
            feeder.uplink.address = host.listen(f"{self._ip}:0", feeder.uplink, limit=FANOUT + SPARE_LINKS)
        threading.Thread(target=leave_trace, name="headrace-trace", daemon=True).start()
        self._outlets[name] = outlet = RunOutlet(run, host, feeder)
        for shared in self._rings.values():
            if not shared.first.hung_up:
                self._tap(shared, outlet)
        if not self._is_ticking:
            self._is_ticking = True
            self._host.after(TICK_S, self._tick)

    def _ended_lately(self) -> Endings:
        gone = (source.reader for source in self._rings if source.hung_up)  # perhaps not read to the end yet
        endings: Endings = {(each.rank, each.incarnation): each.ending_once_gone for each in gone}
        return endings | {(row.rank, row.incarnation): row.how for row in self._endings}

    def _tap(self, shared: SharedRing, outlet: RunOutlet) -> None:
        if not outlet.feeder.has_signed_off:
            shared.claims = shared.claims or RingClaims(shared.first.reader, self.goes_on)
            reader = shared.claims.join(outlet.run.config.run.id)
            source = shared.sources[outlet.feeder] = outlet.feeder.attach(
                reader, partial(self._note_done, shared, outlet.feeder)
            )
            source.has_gone = lambda: shared.first.has_gone()

    def _note_done(self, shared: SharedRing, feeder: Feeder) -> None:
        shared.done.add(feeder)
        self._empty_if_unused(shared)

    def _empty_if_unused(self, shared: SharedRing) -> None:
        """Its data is wiped, so no run may have any left to send."""
        if shared.claims:
            shared.claims.catch_up()
        is_needed = shared.claims and shared.claims.held_bytes and shared.sources.keys() - shared.done
        if shared.done and not is_needed and shared.first in self._rings:
            del self._rings[shared.first]
            shared.on_unused()

    def _leave_rings(self, feeder: Feeder) -> None:
        for shared in self._rings.values():
            if shared.claims and (source := shared.sources.pop(feeder, None)):
                shared.claims.leave(source.reader)

    def _end(self, name: str) -> None:
        outlet = self._outlets.pop(name)
        log.info("No longer feeding %s", outlet.run.directory)
        outlet.feeder.abandon()
        self._leave_rings(outlet.feeder)
        outlet.host.close()

    def _tick(self) -> None:
        now = self._host.now()
        for name, outlet in list(self._outlets.items()):
            feeder = outlet.feeder
            is_due = now > self._stopped_at and (self._is_time_up(now) or not feeder.holds_samples)
            if is_due or outlet.withdrawn_at <= now:
                feeder.leave(at_once=True)
            if feeder.has_filed_all:
                self._leave_rings(feeder)
            if now > outlet.withdrawn_at + FILE_S or len(feeder.readers) > len(self._rings) + MOST_LEFT_RINGS:
                self._end(name)
        self._share_out()
        for shared in list(self._rings.values()):
            if shared.claims:
                steer_ring(shared.claims, shared.sources)
            self._empty_if_unused(shared)
        self._is_ticking = bool(self._outlets)
        if self._is_ticking:
            self._host.after(TICK_S, self._tick)

    def _share_out(self) -> None:
        """A run that lags may use the memory that the running ranks leave.

        Half is for copies out of their rings, up to as much again as those hold. Half is for the rings of
        ranks that have gone, the latest first: nobody waits for room in those.
        """
        self._is_sharing_out, now = False, self._host.now()
        memory = self._first.ring_memory_bytes
        running = [source.reader for source in self._rings if not source.hung_up]
        room = sum(reader.room_bytes for reader in running)
        copies_bytes = min(MOST_COPIES_BYTES, room, max(0, memory - room) / 2 / (1 + len(self._outlets)))
        spare_bytes, spare_rings = (memory - sum(each.touched_bytes for each in running)) / 2, MOST_KEPT_RINGS
        for shared in list(self._rings.values())[::-1]:  # a ring goes once its last laggard has given way
            if not shared.claims or shared.first not in self._rings:
                continue
            if not shared.first.hung_up:
                share_out(shared.claims, shared.sources, now, False, copies_bytes)
                continue
            spare_bytes -= shared.claims.held_bytes
            spare_rings -= 1
            if shared.is_replaced and (spare_bytes < 0 or spare_rings < 0):
                share_out(shared.claims, shared.sources, now, True)


def steer_ring(claims: RingClaims, sources: dict[Feeder, RingSource]) -> None:
    """By how each run fares, which may change though its keepers say nothing."""
    for feeder, source in sources.items():
        source.reader.is_heard, source.reader.is_stalled = feeder.is_heard, feeder.is_stalled
    claims.steer()


def share_out(
    claims: RingClaims,
    sources: dict[Feeder, RingSource],
    now: float,
    is_replaced: bool,
    copies_bytes: float = 0,
) -> None:
    """Take their claims from the runs that lag on one ring. Each may keep `copies_bytes` outside the rings.

    A feeder that is short of time or bandwidth is behind with every run, and each finishes other puts first.
    That is no lag: a run must also have far more left to send than another that wants samples.
    """
    if not (laggards := claims.laggards(now, is_replaced)):
        return
    fair_load = LAG_RATIO * _least_load(sources, claims.oldest_put_at, now)
    for feeder, source in sources.items():
        if (put_before := laggards.get(source.reader)) is not None:
            feeder.give_way(source, put_before, fair_load, copies_bytes)
            if claims.free_slots(source.reader, put_before):
                source.note_unfiled()


def _least_load(sources: dict[Feeder, RingSource], oldest_put_at: float, now: float) -> int:
    """Among the runs that want samples. One that has less only because it gave way does not count.

    But it does if those that it gave way to have stalled, or they would keep the ring until they woke.
    """
    wanting = {f: s for f, s in sources.items() if s.reader.is_heard and not s.reader.stopped}
    lately = min(now - PATIENCE_S, max((feeder.sent_at for feeder in wanting), default=0.0))
    sending = [source for feeder, source in wanting.items() if feeder.sent_at >= lately]
    since = max(oldest_put_at, min((source.lagged_to for source in sending), default=0.0))
    return min((f.load_in(source) for f, source in wanting.items() if source.lagged_to <= since), default=0)
