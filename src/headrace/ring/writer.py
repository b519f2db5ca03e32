"""The rank's side of a ring: who owns which slots and bytes, and how entries are published.

Data comes back chunk by chunk, as soon as a stager has it. Slots come back put by put, once the ledger
has the put's rows. Both come back in any order, so a block stuck on a frozen stager holds up nothing else.
"""

from collections import deque
from collections.abc import Sequence
from typing import Any, NamedTuple

from msgspec import Struct

from headrace.core.columns import checksum
from headrace.core.extents import Extents
from headrace.core.stored.forgetting import Recanted
from headrace.ring import layout as ring
from headrace.ring.endings import LastWords
from headrace.ring.layout import ChunkEntry, Ending, Entry, Geometry, OpenEntry, PutEntry, Ring, TallyEntry

MAX_WAITING_RELAYED = 1 << 16  # beyond this, the oldest steps are reported as skipped
_NO_EXTENTS: dict[int, "Loan"] = {}  # shared, since extents are only ever taken out


class WrittenChunk(NamedTuple):
    """A range of priorities, and where their bytes lie in the ring's data."""

    lo: int
    hi: int
    offset: int
    nbytes: int


class Loan(Struct, gc=False):  # thousands of tuples would set off Python's garbage collector
    """The data that a published chunk ties up."""

    offset: int
    nbytes: int


class PublishedEntry(Struct, gc=False):
    """An entry, with the slots and data that it ties up."""

    serial: int
    slot: int
    chunk_slots: tuple[int, ...]
    extents: dict[int, Loan]  # by chunk slot, until freed
    staged: bool = False  # copied from the slot when that is reused


class RingWriter:
    def __init__(self, buffer: Any, geometry: Geometry, rank: int, incarnation: int) -> None:
        """`buffer` must be zeroed."""
        self._ring = Ring(buffer, geometry)
        self._header = header = self._ring.header
        header[ring.VERSION], header[ring.RANK] = ring.MAGIC, rank
        header[ring.SLOTS], header[ring.NAMES_BYTES] = geometry
        header[ring.FIRST_INCARNATION] = incarnation
        self._ring.header_floats[ring.KEEP_RATE] = 1.0
        self.data = self._ring.data
        self.most_bytes = len(self.data)  # less, if its node turns out to have other rings
        self._attached = [ring.AttachedMarks(buffer, geometry, n) for n in range(ring.MOST_ATTACHED)]
        self._marks_bytes = geometry.marks_bytes
        self.extents = Extents(0)
        self._free_slots: list[int] = []
        self._slots_used = self._names_used = self._serial = self._releases = 0
        self._spare_slots = max(4, geometry.slots // 32)  # kept from puts, for rewinds
        self.put_slots = geometry.slots - self._spare_slots
        self._live: list[PublishedEntry] = []
        self._recorded_incarnation = 0
        self._unopened: deque[TallyEntry] = deque()  # incarnations that found no slot, with what they dropped
        self._relayed: deque[ring.RelayedEntry] = deque(maxlen=MAX_WAITING_RELAYED)
        self._forgets: deque[ring.ForgetEntry] = deque()  # that have found no slot
        self._unfiled_forgets: deque[tuple[ring.ForgetEntry, PublishedEntry]] = (
            deque()
        )  # and not noted either
        self._noted_forgets = 0  # the first so many of those that have no slot
        self._counted = (0, 0)  # the most that was seen: the feeder zeroes its samples for a moment
        self._midway = False
        self.catch_up(incarnation)

    @property
    def keep_rate(self) -> float:
        rate = self._ring.header_floats[ring.KEEP_RATE]
        return rate if 0 <= rate <= 1 else 1.0

    def begin_at(self, keep_rate: float) -> None:
        """Only before the ring is offered, since from then on its feeder steers it."""
        self._ring.header_floats[ring.KEEP_RATE] = keep_rate

    @property
    def stopped(self) -> bool:
        return bool(self._header[ring.STOPPED])

    @property
    def is_taken(self) -> bool:
        """By any feeder."""
        return bool(self._header[ring.FEEDER])

    @property
    def feeder(self) -> int:
        """The id of the last that took the ring, or 0."""
        return self._header[ring.FEEDER]

    @property
    def published(self) -> int:
        return self._header[ring.PUBLISHED]

    @property
    def refused(self) -> int:
        """0, unless a feeder has turned the ring down: then OTHER_SETTINGS, or its own version."""
        return self._header[ring.REFUSED]

    @property
    def slots_for_puts(self) -> int:
        return self.put_slots - self._slots_used + len(self._free_slots)

    @property
    def _slots_left(self) -> int:
        return self._ring.slots - self._slots_used + len(self._free_slots)

    def begin(self) -> None:
        """Call before a put's changes. If no `end` follows, as after Ctrl-C, the next call repairs them."""
        if self._midway:
            self._recover()
        self._midway = True

    def end(self) -> None:
        self._midway = False

    def grow(self, capacity: int) -> None:
        self.extents.capacity = max(self.extents.capacity, min(capacity, self.most_bytes))
        self._header[ring.ROOM] = self.extents.capacity

    def limit(self, nbytes: int) -> None:
        """What is in use beyond the limit stays, so call it again as that comes back."""
        self.most_bytes, extents = min(nbytes, len(self.data)), self.extents
        if extents.capacity > self.most_bytes:
            self.reclaim()
        extents.capacity = min(extents.capacity, max(extents.top, self.most_bytes))
        self._header[ring.ROOM] = extents.capacity

    def add_name(self, kind: str, schema: bytes) -> int:
        name = kind.encode()
        record = ring.NAME_HEAD.pack(checksum(name, schema), len(name), len(schema)) + name + schema
        at = self._names_used
        if at + len(record) > len(self._ring.names):
            raise ValueError("This rank has put too many different kinds: use the same few in every step.")
        self._ring.names[at : at + len(record)] = record
        self._names_used += len(record)
        return at

    def reclaim(self) -> int:
        """Take back what the feeder has finished with. Returns how many entries it looked at."""
        releases = self._header[ring.RELEASES]
        if releases == self._releases:
            return 0
        self._releases, get = releases, self._ring.get
        live = []
        for entry in self._live:
            settled = get(entry.slot, ring.SETTLED) == entry.serial
            for slot in [slot for slot in entry.extents if settled or get(slot, ring.FREED)]:
                loan = entry.extents.pop(slot)
                self.extents.give_back(loan.offset, loan.nbytes)
            if settled:
                entry.staged = self.is_staged(entry)
                self._free_slots += [*entry.chunk_slots, entry.slot]
            else:
                live.append(entry)
        looks, self._live = len(self._live), live
        return looks

    def is_staged(self, entry: PublishedEntry) -> bool:
        return entry.staged or self._ring.get(entry.slot, ring.STAGED) == entry.serial

    @property
    def tallied(self) -> tuple[int, int]:
        """The serial that the header's tally will have, and its samples so far."""
        return self._serial + 1, self._header[ring.TALLY_SAMPLES]

    def is_counted(self, serial: int, samples: int) -> bool:
        """Whether a feeder has the ring, and the ledger what `tallied` then gave."""
        header = self._header
        # The serial first: the feeder stores it first.
        self._counted = max(self._counted, (header[ring.COUNTED_SERIAL], header[ring.COUNTED_SAMPLES]))
        return self._counted >= (serial, samples) if samples else self.is_taken

    def catch_up(self, incarnation: int, wants_slot: bool = True) -> bool:
        """Publish the tally and new incarnations, if there is room. Returns whether a put may follow."""
        waiting = self._unopened
        if incarnation != (waiting[-1].incarnation if waiting else self._recorded_incarnation):
            waiting.append(TallyEntry(incarnation, 0, 0, 0))
            self._show_unopened()
        while waiting and self._slots_left >= 2:
            self._publish_tally()
            tally = waiting.popleft()
            self._publish(OpenEntry(tally.incarnation, self._recorded_incarnation))
            self._header[ring.INCARNATION] = self._recorded_incarnation = tally.incarnation
            self._store_tally(tally)
            self._header[ring.UNOPENED_FIRST] += 1
            if not waiting:
                self._header[ring.UNOPENED_END] = self._header[ring.UNOPENED_FIRST] = 0
        if self._forgets:
            self._publish_forgets()
        if waiting or not wants_slot or self.slots_for_puts < 2:
            return False
        if self._header[ring.TALLY_SAMPLES]:
            self._publish_tally()
        return True

    def tally(self, step: int, samples: int, id_kinds: int = 0) -> tuple[int, int]:
        """Count a put that gets no slot, in the header so that it outlives the rank. Returns `tallied`."""
        header = self._header
        # The usual case, of which a step may have thousands.
        if not self._unopened and (before := header[ring.TALLY_SAMPLES]) and step == header[ring.TALLY_LAST]:
            if id_kinds:
                header[ring.TALLY_ID_KINDS] |= id_kinds
            header[ring.TALLY_SAMPLES] = before + samples
            return self._serial + 1, before + samples
        incarnation, first, last, before, kinds = self._unopened[-1] if self._unopened else self._load_tally()
        first, last = (min(first, step), max(last, step)) if before else (step, step)
        tally = TallyEntry(incarnation, first, last, before + samples, id_kinds | (kinds if before else 0))
        if self._unopened:  # I19: the header's tally is an earlier incarnation's
            self._unopened[-1] = tally
            self._show_unopened()  # I19: the rank may end before there is a slot for it
        else:
            self._store_tally(tally)
        return self.tallied

    def publish_put(self, put: PutEntry, chunks: Sequence[WrittenChunk]) -> PublishedEntry:
        """`put` names no chunk yet."""
        if not chunks:
            return self._publish(put)
        slots = [self._take_slot() for _ in chunks]
        links = [*slots, ring.NO_SLOT]
        for slot, following, chunk in zip(slots, links[1:], chunks, strict=True):
            self._ring.store(slot, ChunkEntry(*chunk, following), -(self._serial + 1))
            for mark in (ring.SENT, ring.SENDER, ring.FREED):
                self._ring.set(slot, mark, 0)
        extents = {slot: Loan(*chunk[2:]) for slot, chunk in zip(slots, chunks, strict=True)}
        return self._publish(put._replace(first_chunk=links[0]), extents)

    @property
    def marks_bytes(self) -> int:
        """The most that the feeder's marks take, for the runs that have been attached."""
        return self._marks_bytes * sum(marks.header[ring.RUN_ID] != 0 for marks in self._attached)

    @property
    def warmed_bytes(self) -> int:
        return min(self._header[ring.WARMED], len(self.data))

    def note_reserved(self, nbytes: int) -> None:
        self._header[ring.RESERVED] = max(self._header[ring.RESERVED], nbytes)

    def publish_relayed(self, entry: ring.RelayedEntry) -> None:
        """Publish a bridge's step. If there is no slot for it, it waits for a later call."""
        self._relayed.append(entry)
        self.begin()
        self.reclaim()
        while self._relayed and self.slots_for_puts > 1:
            self._publish_tally()  # which the feeder expects under the next serial
            self._publish(self._relayed.popleft())
        self.end()

    def publish_forget(self, entry: ring.ForgetEntry | None = None) -> None:
        """It may take a spare slot. If there is none, it waits for a put, or for a call with no entry."""
        self._forgets.extend([entry] if entry else [])
        if self._forgets:
            self.begin()
            self.reclaim()
            self._publish_forgets()
            self.end()

    def _publish_forgets(self) -> None:
        while self._forgets and not self._unopened and self._slots_left >= 2:
            self._publish_tally()  # which the feeder expects under the next serial
            published = self._publish(self._forgets[0])
            entry = self._forgets.popleft()
            if self._noted_forgets:
                self._noted_forgets -= 1
            else:
                self._unfiled_forgets.append((entry, published))
        self._pass_filed_forgets()

    def _pass_filed_forgets(self) -> None:
        get, unfiled = self._ring.get, self._unfiled_forgets
        while unfiled and (first := unfiled[0][1]):
            if get(first.slot, ring.SERIAL) == first.serial != get(first.slot, ring.SETTLED):
                return
            unfiled.popleft()

    def take_unfiled_calls(self) -> list[Recanted]:
        """The calls of `forget` that the ledger may lack, each only once."""
        self._pass_filed_forgets()
        entries = [entry for entry, _ in self._unfiled_forgets] + [*self._forgets][self._noted_forgets :]
        self._unfiled_forgets.clear()
        self._noted_forgets, header = len(self._forgets), self._header
        return [Recanted(header[ring.RANK], *e, ring.attempt_of(header, e.incarnation)) for e in entries]

    def longest_block(self, is_worked: bool) -> tuple[int, int]:
        """The step, and its microseconds: on the processor, or else less only its waits for a core."""
        step, us = (
            (ring.WORKED_STEP, ring.WORKED_US) if is_worked else (ring.UNEXCUSED_STEP, ring.UNEXCUSED_US)
        )
        return self._header[step], self._header[us]

    def note_blocked(self, seconds: float, waited_s: float, idle_s: float, step: int | None) -> None:
        header, step = self._header, ring.NO_STEP if step is None else step
        if (blocked_us := int(seconds * 1e6)) >= header[ring.BLOCKED_US]:
            header[ring.BLOCKED_STEP], header[ring.BLOCKED_US] = step, blocked_us
        if (unexcused_us := int((seconds - waited_s) * 1e6)) >= header[ring.UNEXCUSED_US]:
            header[ring.UNEXCUSED_STEP], header[ring.UNEXCUSED_US] = step, unexcused_us
        if (worked_us := int((seconds - waited_s - idle_s) * 1e6)) >= header[ring.WORKED_US]:
            header[ring.WORKED_STEP], header[ring.WORKED_US] = step, worked_us

    def note_start(self, number: int, time_of_day: float = 0.0) -> None:
        """Before the first offer."""
        self._header[ring.START], self._header[ring.OPENED_US] = number, int(time_of_day * 1e6)

    def note_time(self, word: int, at: float) -> None:
        """OPENED_NS before the first offer, and CLOSED_NS before `close`."""
        self._header[word] = int(at * 1e9)

    @property
    def last_words(self) -> LastWords:
        return LastWords.of(self._header)

    def close(self, how: Ending) -> None:
        self._header[ring.CLOSED] = next(code for code, ending in ring.ENDINGS.items() if ending == how)

    def _recover(self) -> None:
        """Rebuild the free lists after an interrupted put: what was published stays, the rest is free."""
        self._live = [entry for entry in self._live if entry.serial <= self._serial]
        taken = {slot for entry in self._live for slot in (entry.slot, *entry.chunk_slots)}
        self._free_slots = [slot for slot in range(self._slots_used) if slot not in taken]
        for slot in self._free_slots:
            if self._ring.get(slot, ring.SERIAL) > self._serial:  # a later feeder would take it for an entry
                self._ring.set(slot, ring.SERIAL, 0)
        pieces = ((c.offset, c.nbytes) for entry in self._live for c in entry.extents.values())
        self.extents = Extents.with_taken(self.extents.capacity, pieces)
        self._releases = -1
        last = self._ring.published(self._serial)
        if isinstance(last, OpenEntry):
            self._header[ring.INCARNATION] = self._recorded_incarnation = last.incarnation
        elif last == self._load_tally():
            self._header[ring.TALLY_SAMPLES] = 0

    def _load_tally(self) -> TallyEntry:
        words = (ring.TALLY_FIRST, ring.TALLY_LAST, ring.TALLY_SAMPLES, ring.TALLY_ID_KINDS)
        return TallyEntry(self._recorded_incarnation, *(self._header[word] for word in words))

    def _store_tally(self, tally: TallyEntry) -> None:
        header = self._header
        header[ring.TALLY_ID_KINDS] = tally.id_kinds
        header[ring.TALLY_FIRST], header[ring.TALLY_LAST], header[ring.TALLY_SAMPLES] = tally[1:4]

    def _show_unopened(self) -> None:
        """Copy the latest to the header, where it outlives the rank. The overflow shares one place."""
        place = self._header[ring.UNOPENED_FIRST] + len(self._unopened) - 1
        if place < len(ring.UNOPENED):
            for word, value in enumerate(self._unopened[-1][:4], ring.UNOPENED[place]):
                self._header[word] = value
        else:
            self._header[ring.LATEST_UNOPENED] = 0  # so that no incarnation is seen with another's counts
            for word, value in reversed(list(enumerate(self._unopened[-1][:4], ring.LATEST_UNOPENED))):
                self._header[word] = value
        self._header[ring.UNOPENED_END] = place + 1

    def _publish_tally(self) -> None:
        if (tally := self._load_tally()).samples:
            self._publish(tally)
            self._header[ring.TALLY_SAMPLES] = 0

    def _take_slot(self) -> int:
        if self._free_slots:
            return self._free_slots.pop()
        self._slots_used += 1
        self._header[ring.SLOTS_USED] = self._slots_used
        return self._slots_used - 1

    def _publish(self, entry: Entry, extents: dict[int, Loan] | None = None) -> PublishedEntry:
        extents = extents or _NO_EXTENTS
        published = PublishedEntry(self._serial + 1, self._take_slot(), tuple(extents), extents)
        self._ring.store(published.slot, entry, published.serial)
        self._ring.queue[published.serial % self._ring.slots] = published.slot
        self._live.append(published)
        self._serial = self._header[ring.PUBLISHED] = published.serial
        return published
