"""Several runs on one ring: who still needs each entry, and who must let go.

The rank sees one reader. Each run has a `RingReader` with marks of its own, and a chunk or a slot goes back
to the rank once no run has a *claim* on it. The rank copies at the highest keep rate, and since priorities
nest, each run takes a prefix of that.

No run may hold up another. So once the ring is half full, a run loses its claim on the oldest entries that
some other run finished with a while ago. Samples that it had not sent are copied out of the ring as far as
memory allows (feeder/outlets.py), and the rest are dropped as `lagged`. If only its rows are not durable, the
slots go back all the same, and its marks say from which step: should the feeder die before those rows arrive,
its heir gives that run an open range. journal/several-runs.md has the other designs.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import zip_longest
from math import inf, nextafter

from headrace.core.errors import HeadraceError
from headrace.core.stored.records import Reason
from headrace.ring import layout as ring
from headrace.ring.layout import AttachedMarks, ChunkEntry, Entry, PutEntry, RelayedEntry, Ring, TallyEntry
from headrace.ring.reader import Place, RingReader

FIRST_STEP_S = 2.0  # until the time between steps is known
GRACE_S = 1.0  # for which a run may be behind another in a ring that fills slowly
LEFT_S = 5.0  # for which a run may keep from the others the ring of a rank that has been replaced

Chunks = list[tuple[int, ChunkEntry]]


@dataclass(slots=True)
class ClaimedEntry:
    place: Place
    step: tuple[int, int] | None  # with its incarnation
    put_at: float
    waiting: set[RingReader]  # those that have not settled it
    slots: int = 1
    chunks: dict[int, tuple[int, set[RingReader]]] = field(default_factory=dict)  # bytes, and who needs them
    staged: bool = False
    overtaken_at: float = inf  # when some run was first seen to need none of its data

    @property
    def holders(self) -> set[RingReader]:
        """Those that need some of its data."""
        return {reader for _, holders in self.chunks.values() for reader in holders}


def book(first: RingReader, feeder: int, run_ids: list[int]) -> None:
    """Name the attached runs in a new ring, before `feeder` takes it over.

    Should it die before they have all joined, its heir would otherwise take them for newcomers.
    """
    for number, run_id in zip_longest(range(ring.MOST_ATTACHED), run_ids, fillvalue=0):
        header = AttachedMarks(first.buffer, first.geometry, number).header
        header[ring.RUN_ID], header[ring.BESIDE] = run_id, feeder if run_id else 0


class RingClaims:
    def __init__(self, first: RingReader, goes_on: Callable[[], bool] = lambda: False) -> None:
        """`first` is the reader of the simulation's own run, and has taken the ring over.

        `goes_on` is asked once that run has stopped: whether the others are still to be fed.
        """
        self._goes_on = goes_on
        self._first, self._ring = first, Ring(first.buffer, first.geometry)
        self._marks = [AttachedMarks(first.buffer, first.geometry, n) for n in range(ring.MOST_ATTACHED)]
        self._readers: dict[RingReader, AttachedMarks | None] = {first: None}
        self._entries: dict[int, ClaimedEntry] = {}  # by serial, the oldest first
        self._with_data: dict[int, ClaimedEntry] = {}  # those of them whose chunks are not all back
        self._by_chunk: dict[int, ClaimedEntry] = {}
        self.held_bytes = self._held_slots = 0
        self._step: tuple[int, int] | None = None
        self._step_bytes = self._most_step_bytes = 0
        self._step_began_at, self._step_s, self._put_at = inf, FIRST_STEP_S, 0.0
        self._was_full, self._full_until = False, -inf  # the rank has lately found no room
        self._touched: dict[int, ClaimedEntry] = {}  # since the last look for laggards
        self._known = max(0, first.last_published)
        for place in first.unsettled(self._known):
            self._enter(place)
        first.sharing = self

    @property
    def is_shared(self) -> bool:
        return len(self._readers) > 1

    @property
    def oldest_put_at(self) -> float:
        """Of the entries whose data some run still needs."""
        return next((entry.put_at for entry in self._with_data.values()), inf)

    def join(self, run_id: int) -> RingReader:
        """A reader for an attached run. It begins with the next step, unless nothing has been read yet."""
        self.catch_up()
        first, free = self._first, [marks for marks in self._marks if marks not in self._readers.values()]
        if not free:
            raise HeadraceError(f"A ring has room for {ring.MOST_ATTACHED} attached runs: detach one.")
        marks = min(free, key=lambda m: (m.header[ring.RUN_ID] != run_id, m.header[ring.RUN_ID] != 0))
        header, reader = marks.header, RingReader(first.buffer)
        was_here = header[ring.RUN_ID] == run_id
        last_feeder = first.predecessor or first.last_feeder  # this one, if it has just booked a new ring
        if first.has_read or not (was_here and header[ring.BESIDE] == last_feeder):
            self._begin_anew(marks, run_id, was_here)
        header[ring.BESIDE] = self._ring.header[ring.FEEDER]
        reader.use_marks(marks)
        reader.sharing, self._readers[reader] = self, marks
        self._touched |= self._entries
        for entry in self._entries.values():
            if entry.place.serial > reader.joined:
                entry.waiting.add(reader)
                for _, holders in entry.chunks.values():
                    holders.add(reader)
        return reader

    def _begin_anew(self, marks: AttachedMarks, run_id: int, was_here: bool) -> None:
        header, first = marks.header, self._first
        unfiled = header[ring.UNFILED_INCARNATION], header[ring.UNFILED_STEP]
        for word in range(ring.ATTACHED_HEADER_WORDS):
            header[word] = 0
        if was_here:  # the ring has gone on without it
            unfiled = unfiled if unfiled[0] else (first.incarnation, 0)
            header[ring.UNFILED_INCARNATION], header[ring.UNFILED_STEP] = unfiled
        if first.has_read or first.predecessor:
            header[ring.JOINED] = self._known
            if (last := self._ring.published(self._known)) and (step := step_of(last)):
                header[ring.LAST_INCARNATION_BEFORE], header[ring.LAST_STEP_BEFORE] = step
        header[ring.RUN_ID] = run_id

    def leave(self, reader: RingReader) -> None:
        """An attached run gives up all its claims. Should it come back, its ledger hears of the gap."""
        self.catch_up()
        if not (marks := self._readers.pop(reader, None)):
            return
        marks.header[ring.BESIDE] = 0
        for entry in [entry for entry in self._entries.values() if reader in entry.waiting]:
            self._take_away(reader, entry)
        if self._step:
            reader.mark_unfiled(*self._step)
        self.steer()

    def catch_up(self) -> None:
        while 0 < self._first.last_published - self._known <= self._ring.slots:
            self._known += 1
            self._enter(Place(self._ring.queue[self._known % self._ring.slots], self._known))

    def _enter(self, place: Place) -> None:
        entry = self._first.entry_at(place)
        if isinstance(entry, PutEntry):
            self._note_put(entry)
        self._was_full |= isinstance(entry, TallyEntry)
        step = step_of(entry) if entry else None
        claimed = self._entries[place.serial] = ClaimedEntry(place, step, self._put_at, set(self._readers))
        slot, seen = entry.first_chunk if isinstance(entry, PutEntry) else ring.NO_SLOT, set()
        while (
            slot not in seen
            and slot not in self._by_chunk
            and (chunk := self._first.chunk(slot, place.serial))
        ):
            seen.add(slot)
            if not self._ring.get(slot, ring.FREED):
                claimed.chunks[slot], self._by_chunk[slot] = (chunk.nbytes, set(self._readers)), claimed
                self.held_bytes += chunk.nbytes
                self._with_data[place.serial] = claimed
            slot = chunk.next_chunk
        claimed.slots += len(seen)
        self._held_slots += claimed.slots

    def _note_put(self, put: PutEntry) -> None:
        if (put.incarnation, put.step) != self._step:
            if put.put_at >= self._step_began_at:
                self._step_s = put.put_at - self._step_began_at
            self._step, self._step_began_at, self._step_bytes = (put.incarnation, put.step), put.put_at, 0
        self._step_bytes, self._put_at = self._step_bytes + put.nbytes, put.put_at
        self._most_step_bytes = max(self._most_step_bytes, self._step_bytes)
        self._was_full |= put.kept < put.wanted and ring.CUT_REASONS[put.cut_reason] is Reason.RING_FULL

    def steer(self) -> None:
        """Only the simulation's own run can stop the stream. A run's last rate counts until it stalls."""
        running = [
            reader
            for reader in self._readers
            if (reader.is_steered or reader is self._first) and not reader.stopped
        ]
        asking = [reader for reader in running if not reader.is_stalled] or [self._first]
        self._ring.header_floats[ring.KEEP_RATE] = max(reader.keep_rate for reader in asking)
        self._ring.header[ring.STOPPED] = int(self._first.stopped and not self._goes_on())

    def awaits(self, reader: RingReader, serial: int) -> bool:
        return serial in self._entries and reader in self._entries[serial].waiting

    def free(self, reader: RingReader, chunk_slot: int) -> None:
        if entry := self._by_chunk.get(chunk_slot):
            nbytes, holders = entry.chunks[chunk_slot]
            holders.discard(reader)
            self._touched[entry.place.serial] = entry
            if not holders:
                del entry.chunks[chunk_slot], self._by_chunk[chunk_slot]
                self.held_bytes -= nbytes
                self._first.give_back_chunk(chunk_slot)
                if not entry.chunks:
                    del self._with_data[entry.place.serial]

    def settle(self, reader: RingReader, serial: int, staged: bool) -> None:
        if not self.awaits(reader, serial):
            return
        entry = self._entries[serial]
        for slot in list(entry.chunks):
            self.free(reader, slot)
        entry.waiting.remove(reader)
        entry.staged |= staged
        self._touched[serial] = entry
        if not entry.waiting:
            del self._entries[serial], self._touched[serial]
            self._held_slots -= entry.slots
            if 0 <= entry.place.slot < self._ring.slots:
                self._first.give_back_entry(entry.place, entry.staged)

    def laggards(self, now: float, is_replaced: bool) -> dict[RingReader, float]:
        """The runs that must let go of samples, each of those that were put before the time given.

        `is_replaced` says that the rank has gone, and that others need the ring's memory.
        """
        self.catch_up()
        found: dict[RingReader, float] = {}
        half = self._first.room_bytes // 2
        # After a pause of the feeder all runs are behind, and the first to catch up must not cut the others
        # short. They get a third of the time in which the other half fills.
        grace_s = max(self._step_s / 2, min(GRACE_S, self._step_s * half / max(1, 3 * self._most_step_bytes)))
        while self._touched:
            if len((entry := self._touched.popitem()[1]).holders) < len(self._readers):
                entry.overtaken_at = min(entry.overtaken_at, now)
        if self._was_full:
            self._was_full, self._full_until = False, now + 2 * grace_s
        has_stalled = any(reader.is_stalled for reader in self._readers)  # it loses its oldest in any case
        allowed = 0 if is_replaced or has_stalled or now <= self._full_until else half
        nbytes, slots = self.held_bytes - allowed, self._held_slots - self._ring.slots // 2
        due_at = now - (LEFT_S if is_replaced else self._step_s / 2)
        for entry in self._with_data.values():
            if nbytes <= 0 or entry.put_at > due_at:
                break
            if len(holders := entry.holders) < len(self._readers):
                if entry.overtaken_at <= now - grace_s:
                    found |= dict.fromkeys(holders, nextafter(entry.put_at, inf))
                nbytes -= sum(size for size, _ in entry.chunks.values())
        for entry in self._entries.values():
            if slots <= 0 or entry.put_at > due_at:
                break
            if len(entry.waiting) < len(self._readers):
                slots -= entry.slots
                for reader in entry.waiting if entry.overtaken_at <= now - grace_s else ():
                    found[reader] = max(found.get(reader, 0.0), nextafter(entry.put_at, inf))
        return found

    def free_slots(self, reader: RingReader, put_before: float) -> bool:
        """If slots are short, take a laggard's that only wait for its ledger. Returns whether any were."""
        taken = False
        for entry in list(self._entries.values()) if self._held_slots > self._ring.slots // 2 else ():
            if entry.put_at >= put_before or not reader.has_passed(entry.place.serial):
                break
            is_behind = reader in entry.waiting and len(entry.waiting) < len(self._readers)
            if is_behind and reader not in entry.holders:
                self._take_away(reader, entry)
                taken = True
        return taken

    def _take_away(self, reader: RingReader, entry: ClaimedEntry) -> None:
        reader.mark_unfiled(*(entry.step or (reader.incarnation, 0)))  # first, in case this feeder dies
        self.settle(reader, entry.place.serial, staged=False)


def step_of(entry: Entry) -> tuple[int, int] | None:
    """The earliest that it tells of, with its incarnation."""
    if isinstance(entry, TallyEntry):
        return entry.incarnation, entry.first_step
    return (entry.incarnation, max(0, entry.step)) if isinstance(entry, PutEntry | RelayedEntry) else None


def own_part(
    put: PutEntry, chunks: Chunks, share: float | None, kept_at: Callable[[float], int]
) -> tuple[PutEntry, Chunks]:
    """The put as the rank would have published it for a run with that share, or for one that has stopped."""
    if share is None:
        return put._replace(
            wanted=put.samples, kept=0, cut_reason=ring.CUT_REASONS.index(Reason.RUN_ENDED)
        ), []
    wanted = min(put.wanted, kept_at(share))
    kept = min(put.kept, wanted)
    own = [
        (slot, c if c.hi <= kept else c._replace(hi=kept, nbytes=c.nbytes * (kept - c.lo) // (c.hi - c.lo)))
        for slot, c in chunks
        if c.lo < kept
    ]
    return put._replace(wanted=wanted, kept=kept, keep_share=share), own
