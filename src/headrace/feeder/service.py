"""`headrace feeder` as a process: the socket on which ranks offer their rings, around feeder.py."""

import errno
import gc
import io
import logging
import mmap
import os
import select
import signal
import socket
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple
from weakref import WeakKeyDictionary, WeakSet

from headrace.client.close_detector import CloseDetector
from headrace.core.native.atomics import require_ordering
from headrace.core.settings.ensemble import launched_ranks
from headrace.core.settings.run import Run, check_settled, node_name
from headrace.core.stored.records import Reason, Started, Unrecorded
from headrace.feeder.feeder import Feeder, RingMemory
from headrace.feeder.note_taker import NoteTaker
from headrace.feeder.outlets import Outlets
from headrace.feeder.source import RingSource
from headrace.feeder.uplink import FANOUT, SPARE_LINKS
from headrace.feeder.warmer import Warmer
from headrace.ledger.traces import note_idle, swap_trace
from headrace.ring.endings import clock_of_node, endings_of_node
from headrace.ring.handover import OtherSettings, count_foreign_ranks, find_rings, list_signs, receive_ring
from headrace.ring.layout import count_unread
from headrace.ring.lost_calls import calls_of_node
from headrace.ring.notes import notes_of_node
from headrace.ring.rate_gauge import RateGauge
from headrace.ring.reader import OtherVersion, RingReader
from headrace.ring.unread import name_of_ring, unread_rings
from headrace.transport import local
from headrace.transport.host import RealHost, own_address
from headrace.transport.logs import ThrottledLog, start_logging
from headrace.transport.machine import node_bytes
from headrace.transport.role_names import RoleNames

MAX_UNPROVED, PROOF_S = 64, 5.0
ACCEPT_PAUSE_S = 0.5
LAST_PUT_S = 1.0  # for a put that was under way when its ring was refused
SIGNAL_S, UNREAD_S, FOREIGN_S = 0.2, 0.5, 2.0  # between looks for each
SHOW_RATE_S = 0.25
EMPTIED_AT_ONCE_BYTES = 16 << 20
MOST_LINGERING = 16  # finished rings that are still mapped, between two collections of garbage
OUTDATED = "The run closed and was resumed without this feeder"
OUTLASTED = "The run has closed, and this feeder has attached runs to feed"

Line = socket.socket | io.FileIO  # to a rank, which it breaks with: its connection, or its sign's pipe

log = logging.getLogger(__name__)


class HandedRing(NamedTuple):
    """What a feeder leaves to the next one in its process, which could not find that of a gone rank."""

    inode: int
    memory: mmap.mmap
    line: Line | None  # None if the rank has gone


def run_feeder(run: Run, node: str | None, host: str | None) -> None:
    """Returns once the run has closed."""
    start_logging("feeder", node_name(node))
    require_ordering()
    check_settled(run)
    detector, rings = CloseDetector(run), list[HandedRing]()
    while why := _serve(run, node, host, detector, rings):
        log.warning("%s; starting again as a new one", why)
        if why == OUTLASTED:
            detector = CloseDetector(run)
        gc.collect()  # unmaps the rings of ranks that have gone


def _serve(
    run: Run, node: str | None, host: str | None, detector: CloseDetector, rings: list[HandedRing]
) -> str:
    """One feeder's life. Returns why another must follow, if one must. `rings` pass from one to the next."""

    def end() -> None:
        if (
            service.outlets.goes_on()
            or service.feeder.is_outdated
            or service.outlets.are_done(must_hurry=True)
        ):
            real.stop()
        else:
            real.after(SIGNAL_S, end)

    def on_closed() -> None:
        # Or else the detector ends it, once the keepers have gone and cannot end the next one too.
        if service.feeder.is_outdated or not service.outlets.goes_on():
            end()

    real = RealHost(run)
    service = FeederService(real, run, node, own_address(run, host), on_closed)
    service.outlets.watch()
    service.collect_rings(rings)
    rings.clear()
    real.after(FOREIGN_S, service.look_for_foreign_ranks)
    _leave_at_signals(real, service.feeder, service.outlets)
    uplink = service.feeder.uplink
    detector.watch(real, lambda: uplink.rooted, end, lambda: uplink.has_had_farewell, service.has_ranks)
    try:
        real.run()
        why = OUTDATED if service.feeder.is_outdated else OUTLASTED if service.outlets.goes_on() else ""
        if service.outlets.goes_on():
            rings += service.hand_on_rings()
    finally:
        service.close()
        real.close()
    return why


def _leave_at_signals(host: RealHost, feeder: Feeder, outlets: Outlets) -> None:
    """At SIGUSR1 it hands over what it holds and signs off. At SIGUSR2 it drops the rest."""
    received = set[int]()
    for number in signal.SIGUSR1, signal.SIGUSR2:
        signal.signal(number, lambda number, frame: received.add(number))

    def look() -> None:
        at_once = signal.SIGUSR2 in received
        if received and outlets.are_done(must_hurry=at_once):
            feeder.leave(at_once)
        host.after(SIGNAL_S, look)

    look()


class FeederService:
    """One node's feeder. Several may share a process, each with a RealHost on the same loop."""

    def __init__(
        self, host: RealHost, run: Run, node: str | None, ip: str, on_closed: Callable[[], None]
    ) -> None:
        self._host, self._run, self._node = host, run, node
        self._names = RoleNames(run, "feeder", node)
        self._listeners: list[socket.socket] = []
        self._is_shut = self._has_missed = False
        self._names.serve(host.after, self._take_listener, self._retire)
        self._unproved: dict[socket.socket, None] = {}  # oldest first
        self._ranks: dict[Line, RingSource] = {}
        self._inodes = WeakKeyDictionary[mmap.mmap, int]()  # of the rings that are still mapped
        self._lingering = WeakSet[mmap.mmap]()  # those of them that have finished since the last collection
        self._collected: dict[int, tuple[RingSource, Line]] = {}  # by inode, until the rank offers it
        self._unreadable: list[OtherVersion] = []  # until they are counted
        self._complain = ThrottledLog()
        self._notes, self._warmer = NoteTaker(run, node), Warmer(host, run.config)
        self.feeder = Feeder(host, run.config, node_name(node), on_closed, launched_ranks(run))
        self.feeder.clock = clock_of_node(node_name(node)) or self.feeder.id
        self.feeder.ring_memory = RingMemory.of(run.config, node_bytes())
        self.feeder.take_last_rings = self._take_last_rings
        self.outlets = Outlets(host, run, node, ip, self.feeder)
        self._rate_gauge = RateGauge(run, node) if run.config.simulation.ranks_per_member else None
        host.after(SHOW_RATE_S, self._show_rate)
        # Only now that it listens: a rank that leaves a note after this offers its ring at its first put.
        self.feeder.report_starts(notes_of_node(run, node))
        self.feeder.report_calls(calls_of_node(run, node), self._notes.forget_calls)
        endings = endings_of_node(run, node) + self._notes.inherited
        self.feeder.report_endings(endings, self._notes.forget_endings)
        self.outlets.inherit_endings(words for words, _ in endings)
        # Each stays until this feeder has its ring, or never can.
        self._unread = {ring.name: ring for ring in unread_rings(run, node)}
        host.after(0, self._look_for_lost_rings)
        self._predecessor, self._idle = swap_trace(run.directory, node_name(node), self.feeder.id), True
        if self._predecessor:
            self.feeder.follow(self._predecessor)
        self.feeder.uplink.address = host.listen(f"{ip}:0", self.feeder.uplink, limit=FANOUT + SPARE_LINKS)
        self.feeder.spanning.listen = lambda receiver, limit: host.listen(f"{ip}:0", receiver, limit=limit)

    def _show_rate(self) -> None:
        if self._rate_gauge:
            self._rate_gauge.show(self.outlets.keep_rate)
            self._host.after(SHOW_RATE_S, self._show_rate)

    def has_ranks(self) -> bool:
        return bool(self._ranks)

    def collect_rings(self, handed: Sequence[HandedRing] = ()) -> None:
        """Take those of ranks that were here first. Call it before the loop runs, and so before any offer."""
        for ring in handed:
            self._collect(*ring)
        inodes = {ring.inode for ring in handed}
        for peer, inode, memory in find_rings(self._run, self._node):
            if inode in inodes:
                peer.close()
            else:
                self._collect(inode, memory, peer)

    def hand_on_rings(self) -> list[HandedRing]:
        """Before the close of one whose attached runs go on. Their ranks stay connected."""
        lines = {source.reader.buffer: line for line, source in self._ranks.items()}
        needed = lines.keys() | {reader.buffer for reader in self.outlets.unfinished_readers()}
        for line in lines.values():
            self._host.unwatch(line.fileno())
            del self._ranks[line]
        return [
            HandedRing(inode, ring, lines.get(ring)) for ring, inode in self._inodes.items() if ring in needed
        ]

    def _collect(self, inode: int, memory: mmap.mmap, line: Line | None) -> None:
        try:
            source = self._attach(inode, memory)
        except ValueError as error:
            self._complain("a ring", str(error))
            if line:
                self._hang_up(line)
            return
        if line is None:
            self.outlets.hung_up(source)
            return
        if isinstance(line, io.FileIO):
            self._collected[inode] = source, line
        self._admit(line, source)
        self._host.watch(line.fileno(), partial(self._on_readable, line))

    def _look_for_lost_rings(self) -> None:
        """A note waits until its rank goes: one that /proc hides offers its ring only at its next call."""
        if not self._unread or self._is_shut:
            return
        signs = list_signs(self._run, self._node)  # first: a rank may offer its ring just before it goes
        if gone := [ring for ring in self._unread.values() if ring.sign not in signs]:
            self._take_waiting_offers()
            lost = [ring for ring in gone if self._unread.pop(ring.name, None)]
            self._notes.forget_rings(ring.name for ring in lost if not ring.puts)
            if counts := [count for ring in lost for count in ring.puts]:
                self.feeder.report_counts(
                    counts, partial(self._notes.forget_rings, [ring.name for ring in lost])
                )
        self._host.after(UNREAD_S, self._look_for_lost_rings)

    def _take_waiting_offers(self) -> None:
        for listener in self._listeners:
            while self._accept(listener):
                pass
        for peer in list(self._unproved):
            self._take_offer(peer)

    def _forget_note(self, rank: int, opened_ns: int) -> None:
        """It has that ring now, counts its puts and bounds its memory."""
        self._unread.pop(name := name_of_ring(rank, opened_ns), None)
        self._notes.forget_rings([name])

    def look_for_foreign_ranks(self) -> None:
        """Until a rank of its own comes, since the user may be waiting for those ranks' samples."""
        found = count_foreign_ranks(self._run, self._node) if self._idle else 0
        if found and not self.feeder.foreign_ranks:
            log.warning("%d rank(s) on this node have opened another run, which has no feeder here", found)
        self.feeder.foreign_ranks = found
        if self._idle:
            self._host.after(FOREIGN_S, self.look_for_foreign_ranks)

    def close(self) -> None:
        self._names.stop()
        if self._rate_gauge:
            self._rate_gauge.close()
            self._rate_gauge = None
        self.outlets.close()
        self._notes.finish()
        if (
            self._idle
            and not self._unproved
            and (self._is_shut or not any(map(_has_callers, self._listeners)))
        ):
            note_idle(self._run.directory, node_name(self._node), self._predecessor)
        for peer in [*self._unproved, *self._ranks, *self._listeners]:
            self._hang_up(peer)

    def _take_listener(self, listener: socket.socket) -> None:
        self._listeners.append(listener)
        self._listen(listener)

    def _listen(self, listener: socket.socket) -> None:
        if listener.fileno() >= 0 and not self._is_shut:
            self._host.watch(listener.fileno(), partial(self._accept, listener))

    def _retire(self, listener: socket.socket) -> None:
        self._shut(listener)
        self._listeners.remove(listener)
        local.close(listener)

    def _shut(self, listener: socket.socket) -> None:
        """A socket is shut before it is emptied, so every offer is either taken or fails at its rank."""
        self._host.unwatch(listener.fileno())
        listener.shutdown(socket.SHUT_RD)
        while self._accept(listener, is_last_try=True):
            pass

    def _take_last_rings(self) -> None:
        self._look_for_lost_rings()
        self._is_shut = True
        self._names.stop()
        for listener in self._listeners:
            self._shut(listener)
        for peer in list(self._unproved):
            self._last_chance(peer)
        for ring in self._unreadable.copy():
            self._count_unreadable(ring)

    def _accept(self, listener: socket.socket, is_last_try: bool = False) -> bool:
        """Returns whether anybody was there."""
        try:
            peer, _ = listener.accept()
        except BlockingIOError:
            return False
        except OSError as error:  # out of descriptors, most likely
            if is_last_try:
                self._report_a_miss()
            log.warning("Cannot accept a rank: %s.", error.strerror)
            self._host.unwatch(listener.fileno())
            self._host.after(ACCEPT_PAUSE_S, partial(self._listen, listener))
            return False
        if not local.same_user(peer):
            self._complain("a rank", "it belongs to another user")
            local.close(peer)
            return True
        if len(self._unproved) >= MAX_UNPROVED:
            self._last_chance(next(iter(self._unproved)))
        peer.setblocking(False)
        self._unproved[peer] = None
        self._host.watch(peer.fileno(), partial(self._on_readable, peer))
        self._host.after(PROOF_S, partial(self._last_chance, peer))
        return True

    def _last_chance(self, peer: socket.socket) -> None:
        if peer in self._unproved:
            self._take_offer(peer)
        if peer in self._unproved:
            self._complain("a rank", "it offered no ring")
            with suppress(OSError):
                peer.shutdown(socket.SHUT_RD)  # a later offer fails at its rank
                if peer.recv(1):
                    self._report_a_miss()
            self._hang_up(peer)

    def _report_a_miss(self) -> None:
        """Some rank believes that its ring was taken, and may end before it offers it again."""
        if not self._has_missed:
            self._has_missed = True
            self.outlets.report_start(Started(None, 0))

    def _on_readable(self, peer: Line) -> None:
        if isinstance(peer, socket.socket) and peer in self._unproved:
            self._take_offer(peer)
            return
        try:
            alive = bool(os.read(peer.fileno(), 4096))
        except BlockingIOError:
            return
        except OSError:
            alive = False
        # Before the next read, which the rank takes for an answer. This may die before the ledger has it.
        if self.feeder.note_ending(source := self._ranks[peer]):
            self._notes.leave_ending(source.reader.last_words)
        if alive:
            self.outlets.wake()
        else:
            self._forget_note(source.reader.rank, source.reader.opened_ns)  # it may have left one just now
            self.outlets.hung_up(source)
            self._hang_up(peer)

    def _take_offer(self, peer: socket.socket) -> None:
        try:
            inode, memory = receive_ring(self._run, peer)
            source, found_by = self._collected.pop(inode, None) or (self._attach(inode, memory), None)
        except BlockingIOError:
            return
        except (ValueError, OSError) as error:
            self._complain("a ring", str(error))
            if isinstance(error, OtherSettings) or getattr(error, "errno", 0) in (errno.EMFILE, errno.ENOMEM):
                self._report_a_miss()
            self._hang_up(peer)
            return
        del self._unproved[peer]
        if found_by is None:
            self._warmer.add(local.pid_of(peer), memory, source.reader)
        self._admit(peer, source)
        if found_by is not None and found_by in self._ranks:
            self._hang_up(found_by)  # the rank's own connection now shows when it goes

    def _admit(self, peer: Line, source: RingSource) -> None:
        self._ranks[peer], source.has_gone = source, partial(_has_hung_up, peer)

    def _open(self, memory: mmap.mmap) -> RingReader:
        self._idle = False
        try:
            return RingReader(memory)
        except OtherVersion as ring:  # its rank is told at its next call, and has put for nothing until then
            self.outlets.report_start(Started(ring.rank, 0))
            self._forget_note(ring.rank, ring.opened_ns)
            if ring.is_news:
                self._unreadable.append(ring)
                self._host.after(LAST_PUT_S, partial(self._count_unreadable, ring))
            raise

    def _count_unreadable(self, ring: OtherVersion) -> None:
        if ring in self._unreadable:
            self._unreadable.remove(ring)
            counts = () if ring.was_taken else count_unread(ring.buffer)[1]  # its marks may lie elsewhere
            if rows := [Unrecorded(ring.rank, *count[:4], 1, Reason.OTHER_RELEASE) for count in counts]:
                self.feeder.report_counts(rows)
            ring.buffer = None

    def _attach(self, inode: int, memory: mmap.mmap) -> RingSource:
        reader = self._open(memory)
        if reader.last_feeder == self.feeder.id:  # its data is emptied once the rank is taken for gone
            raise ValueError("its rank has hung up once already")
        source = self.outlets.attach(reader, partial(self._let_go, memory, reader))
        self._inodes[memory] = inode
        self._forget_note(reader.rank, reader.opened_ns)  # second: a rank that writes later sees it taken
        return source

    def _let_go(self, memory: mmap.mmap, reader: RingReader) -> None:
        """A ring's addresses and descriptor go with the last view of it, so it cannot simply be closed.

        As a rule that is at once. But runs that share a ring, and puts that wait for targets, make cycles.
        """
        self._empty(memory, reader)
        if len(self._lingering) >= MOST_LINGERING:
            self._lingering.clear()
            self._host.after(0, gc.collect)
        self._lingering.add(memory)

    def _empty(self, memory: mmap.mmap, reader: RingReader, done: int = 0) -> None:
        """Give a finished ring's memory back, since the rank may keep its mapping for long.

        What was used goes a little at a time. The rest goes at once: it is a hole, of perhaps 100 GB.
        """
        is_last = done + EMPTIED_AT_ONCE_BYTES >= max(reader.touched_bytes, reader.reserved_bytes)
        length = len(memory) if is_last else EMPTIED_AT_ONCE_BYTES
        try:
            memory.madvise(mmap.MADV_REMOVE, reader.geometry.data_at + done, length)
        except (ValueError, OSError):
            return  # past the end
        if not is_last:
            self._host.after(0, partial(self._empty, memory, reader, done + length))

    def _hang_up(self, peer: Line) -> None:
        if _is_open(peer):
            self._host.unwatch(peer.fileno())
        self._ranks.pop(peer, None)
        if isinstance(peer, socket.socket):
            self._unproved.pop(peer, None)
            local.close(peer)
        else:
            peer.close()


def _is_open(peer: Line) -> bool:
    return not peer.closed if isinstance(peer, io.FileIO) else peer.fileno() >= 0


def _has_callers(listener: socket.socket) -> bool:
    if listener.fileno() < 0:
        return True  # nobody can tell any more
    poll = select.poll()
    poll.register(listener, select.POLLIN)
    return bool(poll.poll(0))


def _has_hung_up(peer: Line) -> bool:
    """Even if what it sent before is still unread."""
    if not _is_open(peer):
        return True
    poll = select.poll()
    poll.register(peer, select.POLLRDHUP)
    return bool(poll.poll(0))
