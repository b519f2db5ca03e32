"""Samples that span ranks: a feeder lends its ranks' boxes, and borrows what its own ranks' tiles lack.

Each tile has one owner, the put whose box has its anchor (producer/spanning.py). Once that rank has put the
last target, its feeder gathers the pieces (assembly.py): from its own rings, and from the lenders that the
leader's atlas names (borrower.py, lender.py). The put then joins the backlog, and leaves as ordinary blocks.
Nothing is marked as sent before that, so a feeder that inherits the rings simply starts again.

Boxes stay on loan (loans.py) until the *mark* says that nobody needs them (core/census.py). Three bounds keep
that finite. A feeder borrows ROOM_BYTES and one assembly's worth at most, and only what the node's memory has
room for. It gives a put up if no new piece comes for the whole patience, though all ranks have left its steps
and it has had its turn to ask. And boxes that only other nodes can want take at most half of a ring, once
they have waited for half the patience. The patience does not run while the leader is not heard, since the
atlas stands still too.

journal/spanning.md has the other designs.
"""

import math
import struct
from collections import defaultdict, deque
from collections.abc import Callable
from functools import lru_cache, partial
from math import inf
from typing import NamedTuple, Protocol

import msgspec
import numpy as np

from headrace.core.census import LONGEST_SENTENCE, split, unpack_rows
from headrace.core.columns import Indices, checksum
from headrace.core.host import Host, Receiver
from headrace.core.messages import FeederAssignment
from headrace.core.messages.pieces import END, Atlas, Box, BoxHistory, Lending, LendingMark
from headrace.core.settings.config import MB, Config
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.records import Phase, Reason
from headrace.core.transfer.relay import lost_after_s, patience_s
from headrace.feeder.assembly import FIRST_PAUSE_S, PutAssembly
from headrace.feeder.backlog import Backlog
from headrace.feeder.borrower import Borrower, PieceRequest
from headrace.feeder.cutter import Arrays
from headrace.feeder.held_put import HeldPut
from headrace.feeder.lender import LENDER_LINKS, BoxLender
from headrace.feeder.loans import SLOTS_A_PUT, BoxLoan, Loans
from headrace.feeder.windows import WholeCopy
from headrace.ring import anchors
from headrace.ring.declaration import Recipe
from headrace.ring.layout import CUT_REASONS, PutEntry, TallyEntry, kind_bit
from headrace.ring.reader import RingReader

ROOM_BYTES = 64 * MB
LONGEST_PAUSE_S = 0.25  # between two rounds of requests
HALVING_S = 0.1  # between two walks through a crowded ring's boxes, or a feeder that is behind would stay so
BEGUN_AT_ONCE = 8  # assemblies, between two looks at the sockets
MOST_WAITING = 16  # histories whose ranks have finished, for a rank that has yet to put
MOST_TOLD = 64  # sentences


class Listen(Protocol):
    def __call__(self, receiver: Receiver, limit: int) -> str:
        """Returns the address of a new port, which takes so many links at a time."""


class Lenders(NamedTuple):
    """The other feeders' boxes of one history."""

    boxes: Indices
    addresses: list[str]  # for each box


class Spanning:
    def __init__(
        self,
        host: Host,
        config: Config,
        event_buffer: EventBuffer,
        backlog: Backlog,
        wake: Callable[[], None],
    ) -> None:
        """`wake` is called when the backlog has grown."""
        self._host, self._config, self._event_buffer = host, config, event_buffer
        self._backlog, self._wake = backlog, wake
        # It is called only once a rank has put such a kind.
        self.listen: Listen = lambda receiver, limit: ""
        self.address = ""
        self.room_bytes: Callable[[], float] = lambda: inf  # of the node's memory, for all that it borrows
        self._loans: dict[BoxHistory, Loans] = {}
        self._assemblies: dict[WholeCopy, PutAssembly] = {}  # until their samples need no more of the rings
        self._due: deque[PutAssembly] = deque()  # whose ranks have put the last target. They wait for room.
        self._gathering: dict[PutAssembly, None] = {}
        self._borrowed_bytes = 0
        self._lacks_room = False  # for the first that is due, until something is released
        self._clock_s = 0.0
        self._heard_at = host.now()
        self._every_s = 0.0
        self._is_stopped = False
        self._atlas = b""
        self._lenders: dict[BoxHistory, Lenders] = {}  # as far as the atlas has been looked at
        self._told: set[object] = set()  # what has had its sentence
        self._tick_at, self._halve_at = inf, -inf
        self._lender = BoxLender(self._loans, lambda: self._clock_s, event_buffer.note_misfit)
        self._borrower = Borrower(host, lambda: self._clock_s, self._review)

    @property
    def is_drained(self) -> bool:
        """Ranks that have ended wait for the census too, which may have a sentence for the ledger."""
        ended = (loans for loans in self._loans.values() if loans.has_ended)
        return all(each.is_over for each in self._assemblies.values()) and all(e.is_counted for e in ended)

    @property
    def holds_boxes(self) -> bool:
        """That some sample may yet need, here or on another node."""
        holders = (holder for loans in self._loans.values() for holder in loans.holders.values())
        return any(holder.nbytes or holder.moved for holder in holders)

    @property
    def moved_bytes(self) -> int:
        """Of the boxes that `move_out` has copied."""
        return sum(holder.moved_bytes for loans in self._loans.values() for holder in loans.holders.values())

    def load_in(self, ring: RingReader) -> int:
        """As in Backlog."""
        puts = (each.held for each in self._unjoined())
        return sum(held.unsent_bytes for held in puts if held.reader is ring and held.is_in_ring)

    def bytes_due_before(self, time: float) -> int:
        """That wait for room. What waits for another node is no sign of too high a keep rate."""
        return sum(each.held.unsent_bytes for each in self._due if each.held.put_at < time)

    def add(
        self, ring: RingReader, entry: PutEntry, cells: int, copy: WholeCopy, held: HeldPut | None
    ) -> None:
        """Every put of such a kind, before its windows hear of it."""
        put, recipe = copy.put, copy.recipe
        member = self._config.simulation.member_of(put.rank)
        history = BoxHistory(member, ring.start_number, entry.box, put.kind, _digest(recipe))
        if (loans := self._loans.get(history)) is None:
            ranks = self._config.simulation.ranks_per_member or self._config.simulation.ranks
            loans = self._loans[history] = Loans(history, recipe.cut, ranks, self._clock_s)
        self.address = self.address or self._open_port()
        if ring not in loans.holders:
            self.leave(ring, has_finished=True, kind=put.kind)
        box, arrays = _read_box(copy, entry) if cells else (None, Reason.PIECE_DROPPED)
        nbytes = cells * recipe.cell_bytes + arrays.particle_bytes if isinstance(arrays, Arrays) else 0
        if lent := copy if nbytes else None:
            lent.hold()
        loans.add(ring, BoxLoan(put.step, lent, arrays, nbytes, entry.odds, self._host.now()), box, cells)
        if held:
            self._keep(assembly := PutAssembly(loans, copy, held, box or (), entry.keep_share))
            assembly.refusal = None if nbytes else Reason.CORRUPT
        self._tick_in(0)

    def gather(self, first: WholeCopy) -> None:
        """Its rank has put the last target."""
        self._due.append(self._assemblies[first])
        self._tick_in(0)

    def skip(self, ring: RingReader, tally: TallyEntry) -> None:
        for history, loans in self._loans.items():
            holder = loans.holders.get(ring) if tally.id_kinds & kind_bit(history.kind) else None
            if holder and not holder.has_left and tally.last_step >= holder.step:
                if holder.tallied and holder.tallied[-1].start == tally.first_step:
                    holder.tallied.pop()
                holder.tallied.append(range(tally.first_step, tally.last_step + 1))
                holder.step = tally.last_step

    def leave(self, ring: RingReader, has_finished: bool, kind: str | None = None) -> None:
        """The rank puts no more in its present histories: of one kind, or of all, since it has ended."""
        for history, loans in self._loans.items():
            if (holder := loans.holders.get(ring)) and kind in (None, history.kind):
                holder.is_running = kind is not None
                if not holder.has_left:
                    holder.has_left, holder.has_finished = True, has_finished

    def move_out(self, ring: RingReader, put_before: float, most_bytes: float) -> None:
        """Frees so old a part of a ring by copying its boxes, until all such copies have `most_bytes`."""
        for loans in self._loans.values():
            for copy in loans.move_out(ring, put_before, most_bytes - self.moved_bytes):
                if assembly := self._assemblies.get(copy):
                    assembly.held.leave_ring()
                copy.leave_ring()

    def drop(self, reason: Reason, ring: RingReader, put_before: float = inf) -> int:
        """Gives up so old a part of a ring, but for windows that wait for the rank's own targets.

        Returns the number of samples that this has cost.
        """
        dropped = 0
        for assembly in self._unjoined():
            first, held = assembly.first, assembly.held
            if held.reader is ring and held.put_at < put_before:
                own = (c for c in first.targets if isinstance(c, WholeCopy) and c.put.rank == first.put.rank)
                boxes = (copy for copy in own if copy.is_in_ring and isinstance(copy.arrays, Arrays))
                if held.is_in_ring or any(copy.put_at < put_before for copy in boxes):
                    dropped += held.unsent
                    self._refuse(assembly, reason)
        for loans in self._loans.values():
            loans.give_back(ring, put_before)
        return dropped

    def close(self) -> None:
        for assembly in [*self._due, *self._gathering]:
            self._refuse(assembly, Reason.RUN_ENDED)
        while self._loans:
            self._loans.popitem()[1].free_below(END)
        self._borrower.hang_up(-inf)
        self._lender.hang_up(inf)

    def lendings(self) -> list[Lending]:
        crowded = self._over_half()
        return [
            loans.lending(self._is_stopped, crowded.keys().isdisjoint(loans.holders))
            for loans in self._loans.values()
        ]

    def hear(self, news: FeederAssignment) -> None:
        now, self._every_s = self._host.now(), news.every_s
        self._clock_s += min(now - self._heard_at, 2 * news.every_s)
        self._heard_at, self._is_stopped = now, news.phase is not Phase.RUNNING
        if (news.atlas or b"") != self._atlas:
            self._atlas, self._lenders = news.atlas or b"", {}
            for assembly in self._gathering:
                assembly.ask_at, assembly.pause_s = 0.0, FIRST_PAUSE_S
        self._lender.hang_up(self._clock_s - self._patience_s)
        if not self._loans:
            return
        for mark in news.marks:
            if loans := self._loans.get(mark.history):
                loans.listed_at, loans.census.mark.below = self._clock_s, mark.below
                loans.census.most_lenders = 2  # or more, should the leader cease to name it
                self._heed(loans, mark, mark.teller == self._event_buffer.writer)
        self._make_way()
        self._free()
        for assembly in list(self._gathering):
            self._run_patience(assembly)
        self._lacks_room = False  # rings may have shrunk
        self._borrower.hang_up(self._patience_s)
        self._tick_in(0)

    def _run_patience(self, assembly: PutAssembly) -> None:
        """Its turn is the first round of requests after all ranks have left its steps.

        An earlier one may have been too early for a box, or have gone by an atlas that did not list it yet.
        """
        mark, is_in_line = assembly.loans.mark, self._borrower.is_in_line(assembly)
        if assembly.steps[-1] >= mark.reached and not self._is_stopped:
            assembly.heard_at, assembly.rounds = self._clock_s, 0
        elif is_in_line and assembly.rounds <= 1:
            assembly.heard_at = self._clock_s
        # A later request that stands in line is waited for, if it was made in time.
        elif (assembly.asked_at if is_in_line else self._clock_s) > assembly.heard_at + self._patience_s:
            is_uncopied = any(step in mark.uncopied for step in assembly.steps)
            self._refuse(assembly, Reason.PIECE_DROPPED if is_uncopied else Reason.PIECE_MISSING)

    @property
    def _patience_s(self) -> float:
        return lost_after_s(self._config, self._every_s)

    def _open_port(self) -> str:
        try:
            return self.listen(self._lender, limit=LENDER_LINKS)
        except OSError as error:  # it is tried again at the next put
            self._tell("port", f"A feeder has no port at which to lend boxes ({error}): raise `ulimit -n`.")
            return ""

    def _unjoined(self) -> list[PutAssembly]:
        return [each for each in (*self._due, *self._gathering) if not each.is_over]

    def _heed(self, loans: Loans, mark: LendingMark, is_teller: bool) -> None:
        loans.mark = mark
        for sentence in mark.misfits if is_teller else ():
            self._tell(sentence, sentence)

    def _tell(self, subject: object, sentence: str) -> None:
        if subject not in self._told and len(self._told) < MOST_TOLD:
            self._told.add(subject)
            self._event_buffer.misfits.append(sentence[:LONGEST_SENTENCE])

    def _make_way(self) -> None:
        """Ranks that have finished wait for a late one only while that holds up no later start or member."""
        held_up = set() if self._may_begin else {each.loans for each in self._due}
        later, waiting = set[tuple[int, int]](), 0
        for loans in reversed(self._loans.values()):
            if loans.may_lack_a_late_rank:
                waiting += 1
                loans.is_in_the_way |= waiting > MOST_WAITING or bool(later - {loans.history.simulation})
            if loans in held_up:
                later.add(loans.history.simulation)

    def _free(self) -> None:
        crowded = self._over_half()
        for history, loans in list(self._loans.items()):
            needed = loans.needs_from
            # By now the leader would have named it, if another node had it too.
            if self._clock_s > loans.listed_at + patience_s(self._every_s):
                own = [loans.lending(self._is_stopped, crowded.keys().isdisjoint(loans.holders))]
                self._heed(loans, loans.census.count(own, self._clock_s, self._patience_s), is_teller=True)
            loans.free_below(min(needed, loans.mark.below))
            if loans.has_ended and loans.is_empty and needed == END:
                del self._loans[history]
                self._lenders.pop(history, None)

    def _over_half(self) -> dict[RingReader, list[Loans]]:
        """The rings of which boxes take more than half, each with its histories."""
        by_ring: defaultdict[RingReader, list[Loans]] = defaultdict(list)
        for loans in self._loans.values():
            for ring in loans.holders:
                by_ring[ring].append(loans)
        crowded = {}
        for ring, histories in by_ring.items():
            holders = [loans.holders[ring] for loans in histories]
            most_bytes, most_puts = _half_of(ring)
            if sum(h.nbytes for h in holders) > most_bytes or sum(len(h.loans) for h in holders) > most_puts:
                crowded[ring] = histories
        return crowded

    def _keep_to_half(self) -> None:
        """Of each ring's bytes and slots. The oldest go first.

        This is for a mark that stands still. A ring that is merely small must fill, so that its rank keeps
        fewer steps, by a draw that is in their chance.
        """
        for ring, histories in self._over_half().items():
            holders = [loans.holders[ring] for loans in histories]
            most_bytes, most_puts = _half_of(ring)
            spare = []
            for loans, holder in zip(histories, holders, strict=True):
                spare += loans.spare(holder, self._host.now() - self._patience_s / 2)
            spare.sort(key=lambda loan: loan.copy.put_at if loan.copy else 0.0)
            while spare and spare[-1].nbytes <= most_bytes and most_puts:
                most_bytes, most_puts = most_bytes - spare.pop().nbytes, most_puts - 1
            if early := set(spare):
                for loans, holder in zip(histories, holders, strict=True):
                    loans.give_back_early(holder, early)

    def _tick_in(self, delay_s: float) -> None:
        if (at := self._host.now() + delay_s) < self._tick_at:
            self._tick_at = at
            self._host.after(delay_s, partial(self._tick, at))

    def _tick(self, at: float) -> None:
        if at != self._tick_at:
            return  # an earlier one has taken its place
        self._tick_at = inf
        for _ in range(BEGUN_AT_ONCE):
            if self._may_begin:
                self._begin(self._due[0])
        now = self._host.now()
        for assembly in list(self._gathering):
            if assembly.take_local():
                assembly.heard_at = self._clock_s
            self._conclude(assembly)
            if not (assembly.is_over or assembly.asking):
                if assembly.ask_at <= now:
                    self._ask(assembly)
                if not assembly.asking:
                    self._tick_in(max(FIRST_PAUSE_S, assembly.ask_at - now))
        self._borrower.dial()
        if now >= self._halve_at:
            self._halve_at = now + HALVING_S
            self._keep_to_half()
        elif self._over_half():
            self._tick_in(self._halve_at - now)
        if self._may_begin:
            self._tick_in(0)

    @property
    def _may_begin(self) -> bool:
        has_room = self._borrowed_bytes < ROOM_BYTES and not self._lacks_room
        return bool(self._due) and has_room and not self._borrower.is_behind

    def _begin(self, assembly: PutAssembly) -> None:
        """The first that is due, if there is room. Only now does its patience start to run."""
        if not (assembly.is_over or len(assembly.corners)):
            self._lay_out(assembly)
        if not assembly.is_over:
            assembly.take_local()
            needed, room = assembly.needed_bytes, self.room_bytes()
            # Unless the user has stated the memory, one put may always go.
            if needed > room and self._config.simulation.memory_mb:
                if len(assembly.corners) > 1:
                    return self._go_on(self._due.popleft(), len(assembly.corners) // 2)
                assembly.sentence = _too_large(assembly.first.put.kind, needed, room)
                self._refuse(assembly, Reason.PIECE_DROPPED)
            elif self._borrowed_bytes and self._borrowed_bytes + needed > room:
                self._lacks_room = True
                return
            else:
                self._gathering[assembly] = None
                assembly.room_bytes, assembly.heard_at = needed, self._clock_s
                self._borrowed_bytes += needed
        self._due.popleft()

    def _lay_out(self, assembly: PutAssembly) -> None:
        put, cut = assembly.first.put, assembly.first.recipe.cut
        numbers = [] if assembly.refusal else anchors.owned(cut, *split(assembly.box), put.step)
        if assembly.refusal or math.prod(map(len, numbers)) != put.count:
            return self._refuse(assembly, Reason.CORRUPT)
        priorities = assembly.priorities_within(
            self.room_bytes() if self._config.simulation.memory_mb else inf
        )
        assembly.held.stop_before(priorities.stop, partial(self._go_on, assembly, assembly.most_tiles))
        indices = assembly.held.draw(self._config.run.seed).indices(priorities.start, priorities.stop)
        assembly.begin(anchors.corners_of(cut, numbers, indices))

    def _ask(self, assembly: PutAssembly) -> None:
        lenders, rows = self._lenders_of(assembly.loans), assembly.unfinished_rows()
        near = assembly.near(lenders.boxes, rows)
        by_address: defaultdict[str, list[Box]] = defaultdict(list)
        for number, box in zip(near.tolist(), lenders.boxes[near].tolist(), strict=True):
            by_address[lenders.addresses[number]].append(tuple(box))
        # Owners that all began with the same lender would queue for its few links.
        for address in self._host.random.sample(list(by_address), len(by_address)):
            self._borrower.ask(address, PieceRequest(assembly, by_address[address], rows))
        assembly.asked_at, assembly.rounds = self._clock_s, assembly.rounds + bool(by_address)
        assembly.ask_at = self._host.now() + LONGEST_PAUSE_S  # unless the last answer says otherwise

    def _lenders_of(self, loans: Loans) -> Lenders:
        if loans.history not in self._lenders:
            width = 1 + 2 * loans.cut.axes
            listed = dict(_decode(self._atlas)).get(loans.history, [])
            boxes = [
                (address, unpack_rows(rows, width)) for address, rows in listed if address != self.address
            ]
            self._lenders[loans.history] = Lenders(
                np.concatenate([np.empty((0, width), np.int64), *(rows for _, rows in boxes)]),
                [address for address, rows in boxes for _ in range(len(rows))],
            )
        return self._lenders[loans.history]

    def _review(self, assembly: PutAssembly) -> None:
        """After an answer. Only now is it known how many particles the lender had."""
        if more := 0 if assembly.is_over else assembly.take_particle_bytes():
            assembly.room_bytes, self._borrowed_bytes = (
                assembly.room_bytes + more,
                self._borrowed_bytes + more,
            )
            if self._config.simulation.memory_mb and assembly.room_bytes > (room := self.room_bytes()):
                if len(assembly.corners) > 1:
                    return self._go_on(assembly, len(assembly.corners) // 2)
                assembly.sentence = _too_large(assembly.first.put.kind, assembly.room_bytes, room)
                assembly.refusal = Reason.PIECE_DROPPED
        self._conclude(assembly)
        if self._due:
            self._tick_in(FIRST_PAUSE_S)
        if not (assembly.is_over or assembly.asking):
            assembly.ask_at = self._host.now() + assembly.pause_s
            self._tick_in(assembly.pause_s)
            assembly.pause_s = min(LONGEST_PAUSE_S, 2 * assembly.pause_s)

    def _conclude(self, assembly: PutAssembly) -> None:
        if assembly.is_over:
            return
        if assembly.is_covered and not assembly.refusal:
            put, history = assembly.first.put, assembly.loans.history
            draw = anchors.common_draw(self._config.run.seed, history.member, put.kind, put.step)
            assembly.join(draw, anchors.gate(assembly.loans.cut, assembly.share))
        if assembly.refusal:
            self._refuse(assembly, assembly.refusal)
        elif assembly.is_covered:
            self._end(assembly)
            self._backlog.add(assembly.held)
            self._wake()

    def _refuse(self, assembly: PutAssembly, reason: Reason) -> None:
        if assembly.sentence:
            self._tell(assembly.loans.history, assembly.sentence)
        if not assembly.is_over:
            self._end(assembly)
            assembly.held.drop_unsent(reason)

    def _end(self, assembly: PutAssembly) -> None:
        assembly.is_over = True
        assembly.forget_pieces()
        self._gathering.pop(assembly, None)

    def _keep(self, assembly: PutAssembly) -> None:
        self._assemblies[assembly.first] = assembly
        assembly.loans.need(assembly.steps, +1)
        assembly.first.on_released = partial(self._release, assembly)

    def _go_on(self, assembly: PutAssembly, most_tiles: int) -> None:
        """With the rest of its put, which is due before any other."""
        self._due.appendleft(following := assembly.afresh(most_tiles))
        self._release(assembly)
        self._keep(following)

    def _release(self, assembly: PutAssembly) -> None:
        """Its samples have left, or been dropped."""
        self._end(assembly)
        del self._assemblies[assembly.first]
        assembly.loans.need(assembly.steps, -1)
        self._borrowed_bytes, self._lacks_room = self._borrowed_bytes - assembly.room_bytes, False
        if self._due:
            self._tick_in(0)


def _half_of(ring: RingReader) -> tuple[int, int]:
    """In bytes and in puts."""
    return ring.room_bytes // 2, ring.geometry.slots // (2 * SLOTS_A_PUT)


def _too_large(kind: str, needed: int, room: float) -> str:
    return (
        f"A feeder needs {math.ceil(needed / MB):,} MB to join a put of the kind {kind!r}, and its node's "
        f"rings leave it {int(room // MB):,} MB: raise simulation.memory_mb, or coarsen the kind."
    )


def _read_box(copy: WholeCopy, entry: PutEntry) -> tuple[Box | None, Arrays | Reason]:
    """Where it lies, if the ring says; and its arrays, or the reason for samples that need them."""
    cut, data = copy.recipe.cut, copy.data
    lack = Reason.RUN_ENDED if CUT_REASONS[entry.cut_reason] is Reason.RUN_ENDED else Reason.PIECE_DROPPED
    if isinstance(data, Reason) or len(data) < 16 * cut.axes:
        return None, lack
    head = struct.unpack_from(f"<{2 * cut.axes}q", data.data)
    try:
        sizes = cut.box_sizes(head[cut.axes :], head[: cut.axes])
    except ValueError:
        return None, lack
    box = (copy.put.rank, *head[cut.axes :], *sizes) if all(sizes) else None
    return box, copy.arrays if box and isinstance(copy.arrays, Arrays) else lack


@lru_cache(maxsize=1024)
def _digest(recipe: Recipe) -> int:
    """Of all that pieces must agree in. Ghosts and attributes may differ."""
    cut = msgspec.structs.replace(recipe.cut, ghosts=(0,) * recipe.cut.axes, along=())
    orders = [recipe.cut.order(cut.axes + len(field.shape)) for field in recipe.fields]
    return checksum(repr((cut, orders, recipe.fields, recipe.scalars, recipe.particles)).encode())


@lru_cache(maxsize=2)
def _decode(atlas: bytes) -> Atlas:
    return msgspec.msgpack.decode(atlas, type=Atlas) if atlas else []
