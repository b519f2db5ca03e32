"""The feeder's side of a ring. A faulty rank may have overwritten any of it, so all of it is validated."""

import math
import mmap
from collections import deque
from contextlib import suppress
from functools import partial
from itertools import takewhile
from typing import Any, Literal, NamedTuple, Protocol

from headrace.core.attempts import RankAttempt
from headrace.core.columns import Bytes, checksum
from headrace.core.native import atomics
from headrace.core.samples import MAX_COUNT
from headrace.ring import layout as ring
from headrace.ring.endings import LastWords
from headrace.ring.layout import ChunkEntry, Ending, Entry, Geometry, OpenEntry, PutEntry, Ring, TallyEntry

WHOLE_SHARE = 1 << 52  # a share is stored as a whole number of these parts,
STOPPED_SHARE, PASSED_OVER = -1, -2  # or as one of these


class Place(NamedTuple):
    slot: int
    serial: int


class Sharing(Protocol):
    """What a reader tells, in place of the rank, while several runs read the ring: see claims.py."""

    @property
    def is_shared(self) -> bool: ...
    def awaits(self, reader: "RingReader", serial: int) -> bool: ...
    def free(self, reader: "RingReader", chunk_slot: int) -> None: ...
    def settle(self, reader: "RingReader", serial: int, staged: bool) -> None: ...
    def catch_up(self) -> None: ...
    def steer(self) -> None: ...


class OtherVersion(ValueError):
    def __init__(self, rank: int, buffer: Any, is_news: bool) -> None:
        super().__init__("it is not a ring of this version")
        self.rank, self.buffer, self.is_news = rank, buffer, is_news
        header = atomics.integers(memoryview(buffer)[: ring.PAGE_BYTES])
        self.opened_ns = header[ring.OPENED_NS]
        self.was_taken = bool(header[ring.FEEDER])  # by a feeder of its own version


class RingReader:
    """Raises ValueError if the buffer is not a ring."""

    def __init__(self, buffer: Any) -> None:
        if len(buffer) < ring.PAGE_BYTES:
            raise ValueError("it is too short for a ring")
        header = atomics.integers(memoryview(buffer)[: ring.PAGE_BYTES])
        self.geometry = geometry = Geometry(header[ring.SLOTS], header[ring.NAMES_BYTES])
        self.rank = header[ring.RANK]
        if header[ring.VERSION] != ring.MAGIC:
            is_news = not header[ring.REFUSED]
            header[ring.REFUSED] = ring.MAGIC  # so that the rank's next call can say what is wrong
            if bytes(buffer[:7]) == ring.MAGIC.to_bytes(8, "little")[:7] and 0 <= self.rank <= MAX_COUNT:
                raise OtherVersion(self.rank, buffer, is_news)
            raise ValueError("it is not a ring of this version")
        slots, names_bytes = geometry
        if not 0 < slots <= ring.MAX_SLOTS or names_bytes < 0 or geometry.data_at > len(buffer):
            raise ValueError("its parts do not fit in it")
        if not 0 <= self.rank <= MAX_COUNT:
            raise ValueError("its rank makes no sense")
        self.buffer, self._ring, self._header = buffer, Ring(buffer, geometry), header
        # Where this run's marks lie. An attached run has its own.
        self._marks: Ring | ring.AttachedMarks = self._ring
        self._own = header
        self.sharing: Sharing | None = None
        self.keep_rate, self.stopped = 1.0, False  # what this run asks for
        self.is_heard = True  # its keepers have spoken lately
        self.is_steered = False  # they have said what it asks for
        self.is_stalled = False  # it loses samples for taking none, so they are not worth the rank's time
        self.joined = 0  # the last serial that is not this run's
        self.last_step_before: tuple[int, int] | None = None  # with its incarnation; likewise
        self.predecessor = 0
        self.has_read = False
        self._attempt = 0, RankAttempt()  # the last that was asked for, with its incarnation
        self.capacity_bytes = len(self._ring.data)
        self._read = self._top = 0
        self._trimmed_bytes: int | None = None
        self._inherited: deque[Place] = deque()
        self.damaged = False  # some entry could not be read, so the rank's records are incomplete

    @property
    def last_feeder(self) -> int:
        """The one that has taken it over, or 0."""
        return self._own[ring.FEEDER]

    def take_over(self, feeder: int) -> int:
        """Record this feeder as the ring's reader, and return the previous one or 0.

        Unsettled entries are read again.
        """
        self.predecessor, self._own[ring.FEEDER] = self._own[ring.FEEDER], feeder
        self._read = self.joined
        if self.predecessor:
            self._read = max(0, self._header[ring.PUBLISHED])
            self._inherited.extend(
                place for place in self.unsettled(self._read) if place.serial > self.joined
            )
            self.count_release()  # it may have died between a mark and its count
        return self.predecessor

    def unsettled(self, last_serial: int) -> list[Place]:
        """In the order in which they were published."""
        get, used = self._ring.get, range(min(self._header[ring.SLOTS_USED], self._ring.slots))
        return [
            Place(slot, serial)
            for serial, slot in sorted((get(slot, ring.SERIAL), slot) for slot in used)
            if 0 < serial <= last_serial and get(slot, ring.SETTLED) != serial
        ]

    def use_marks(self, marks: ring.AttachedMarks) -> None:
        """Read for an attached run. Call it before `take_over`."""
        self._marks, self._own, self.is_heard = marks, marks.header, False
        self.joined = max(0, marks.header[ring.JOINED])
        if (incarnation := marks.header[ring.LAST_INCARNATION_BEFORE]) > 0:
            self.last_step_before = incarnation, max(0, marks.header[ring.LAST_STEP_BEFORE])

    @property
    def unfiled(self) -> tuple[int, int] | None:
        """The incarnation and step from which this run's rows may be missing, if its feeder dies now."""
        incarnation, step = self._own[ring.UNFILED_INCARNATION], self._own[ring.UNFILED_STEP]
        return (incarnation, max(0, step)) if incarnation > 0 else None

    def mark_unfiled(self, incarnation: int, step: int) -> None:
        if (known := self.unfiled) is None or (known[0] == incarnation and step < known[1]):
            self._own[ring.UNFILED_STEP], self._own[ring.UNFILED_INCARNATION] = step, incarnation

    def mark_filed(self) -> None:
        self._own[ring.UNFILED_INCARNATION] = 0

    @property
    def may_have_missed_a_close(self) -> bool:
        """Whether an earlier feeder was in touch with a leader. Ask before `note_resumes`."""
        return self._own[ring.OPENING] != 0

    def note_resumes(self, resumes: int) -> None:
        """If the run has closed since earlier feeders read the inherited chunks, those are written off."""
        # I19: the closed ledger may call them lost, so they are never sent.
        if self._own[ring.OPENING] not in (0, 1 + resumes):
            self.write_off_inherited()
        self._own[ring.OPENING] = 1 + resumes

    def write_off_inherited(self) -> None:
        for place in self._inherited:
            if isinstance(put := self._ring.load(*place), PutEntry) and not self._has_stale_marks(place):
                for slot, _ in self.chunks(put, place.serial):
                    if self._marks.get(slot, ring.SENDER):
                        self._marks.set(slot, ring.SENT, ring.WRITTEN_OFF)

    def _has_stale_marks(self, place: Place) -> bool:
        """The rank clears only the first run's marks on a new chunk."""
        return self._marks is not self._ring and not self._was_read(place)

    def _was_read(self, place: Place) -> bool:
        return abs(self._marks.get(place.slot, ring.RECORDED)) == place.serial

    @property
    def unread(self) -> bool:
        return bool(self._inherited) or 0 < self._header[ring.PUBLISHED] - self._read <= self._ring.slots

    def next(self) -> tuple[Place, Entry | None]:
        """Read the next entry, which is None if it is invalid or not this run's. Only while `unread`."""
        self.has_read = True
        if self._inherited:
            place = self._inherited.popleft()
        else:
            self._read += 1
            place = Place(self._ring.queue[self._read % self._ring.slots], self._read)
        if self.sharing:
            self.sharing.catch_up()
        entry = self.entry_at(place)
        self.damaged |= entry is None
        if isinstance(entry, PutEntry) and (
            (entry.incarnation, entry.step) == self.last_step_before  # a run begins with a whole step
            or self._stored_share(place) == PASSED_OVER
        ):
            self.mark_settled(place, staged=False)
            return place, None
        return place, entry

    def has_passed(self, serial: int) -> bool:
        return serial < self._inherited[0].serial if self._inherited else serial <= self._read

    def entry_at(self, place: Place) -> Entry | None:
        entry = self._ring.load(*place)
        return entry if entry is not None and _sensible(entry) else None

    def own_share(self, place: Place, chunk_slots: list[int], weight: float) -> float | None:
        """The most of this put that this run wants, or None if it had stopped. Ask before `claim_count`.

        The rank copied for the run that wants most. The answer is stored, so that an heir drops the same.
        """
        for chunk_slot in chunk_slots if self._has_stale_marks(place) else ():
            self._marks.set(chunk_slot, ring.SENT, 0)
            self._marks.set(chunk_slot, ring.SENDER, 0)
        if self.sharing and self.sharing.is_shared and not self._was_read(place):
            wanted = int(min(1.0, self.keep_rate * weight) * WHOLE_SHARE)
            self._store_share(place, STOPPED_SHARE if self.stopped else wanted)
        return parts / WHOLE_SHARE if (parts := self._stored_share(place)) >= 0 else None

    def mark_passed_over(self, place: Place) -> None:
        """For a put. Its data may go back to the rank while its slot stays, so an heir must not send it."""
        self._store_share(place, PASSED_OVER)

    def _store_share(self, place: Place, parts: int) -> None:
        self._marks.set(place.slot, ring.SHARE, parts)
        self._marks.set(place.slot, ring.SHARE_OF, -1 - place.serial)  # which no chunk has left as its SENT

    def _stored_share(self, place: Place) -> int:
        is_stored = self._marks.get(place.slot, ring.SHARE_OF) == -1 - place.serial
        return self._marks.get(place.slot, ring.SHARE) if is_stored else WHOLE_SHARE

    @property
    def last_published(self) -> int:
        return self._header[ring.PUBLISHED]

    @property
    def last_serial(self) -> int:
        """That has been read."""
        return self._read

    @property
    def complete(self) -> bool:
        """Whether everything that the rank published has been read."""
        return not self.damaged and not self._inherited and self._read == self._header[ring.PUBLISHED]

    def name(self, put: PutEntry) -> tuple[str, bytes] | None:
        """The put's kind and schema."""
        found = self._name_at(put.name_at)
        if found is None:
            self.damaged = True
            return None
        return found[0].decode(errors="replace"), found[1]

    def _name_at(self, at: int) -> tuple[bytes, bytes] | None:
        names, start = self._ring.names, at + ring.NAME_HEAD.size
        if at >= 0 and start <= len(names):
            check, kind_bytes, schema_bytes = ring.NAME_HEAD.unpack_from(names, at)
            text = bytes(names[start : start + kind_bytes + schema_bytes])
            if checksum(text) == check and kind_bytes <= len(text):
                return text[:kind_bytes], text[kind_bytes:]
        return None

    def chunks(self, put: PutEntry, serial: int) -> list[tuple[int, ChunkEntry]]:
        """The put's chunks with their slots, from priority 0 for as far as they make sense."""
        chunks, slot, reached = [], put.first_chunk, 0
        while reached < put.kept:
            chunk = self.chunk(slot, serial)
            if chunk is None or not reached == chunk.lo < chunk.hi <= put.kept:
                break
            chunks.append((slot, chunk))
            slot, reached = chunk.next_chunk, chunk.hi
        return chunks

    def chunk(self, slot: int, serial: int) -> ChunkEntry | None:
        """The chunk in this slot, or None if there is none or it lies outside the data."""
        chunk = self._ring.load(slot, serial)
        if not isinstance(chunk, ChunkEntry):
            return None
        if not 0 <= chunk.offset <= chunk.offset + chunk.nbytes <= self.capacity_bytes:
            return None
        self._top = max(self._top, chunk.offset + chunk.nbytes)
        return chunk

    @property
    def room_bytes(self) -> int:
        """What the rank lets itself fill at present."""
        return min(max(0, self._header[ring.ROOM]), self.capacity_bytes)

    @property
    def touched_bytes(self) -> int:
        """The most memory that the data can be taking, as far as the entries have been read."""
        return max(self._top, self.reserved_bytes) if self._trimmed_bytes is None else self._trimmed_bytes

    def trim(self) -> None:
        """Once the rank has ended, give back the pages that no run needs."""
        if self._trimmed_bytes is None:
            self._trimmed_bytes = _trim(self, self._ring)

    def data(self, chunk: ChunkEntry) -> Bytes:
        return self._ring.data[chunk.offset : chunk.offset + chunk.nbytes]

    @property
    def incarnation(self) -> int:
        return self._header[ring.INCARNATION]

    def unopened(self) -> tuple[list[TallyEntry], bool]:
        """The incarnations that found no slot, with what they dropped, and whether those are all of them.

        Ask only once the rank has ended.
        """
        header = self._header
        first, end = max(0, header[ring.UNOPENED_FIRST]), max(0, header[ring.UNOPENED_END])
        places = [*ring.UNOPENED[first:end]]
        if end > max(first, len(ring.UNOPENED)):  # the ring's ending is this one's, and no earlier one's
            places.append(ring.LATEST_UNOPENED)
        tallies = [TallyEntry(*(header[at + word] for word in range(4))) for at in places]
        sound = [t for t in tallies if t.incarnation > 0 and (not t.samples or _sensible(t))]
        return sound, len(sound) >= end - first

    @property
    def ending(self) -> Ending | None:
        return ring.ENDINGS.get(self._header[ring.CLOSED])

    @property
    def ending_once_gone(self) -> Ending | Literal["died"]:
        return self.ending or ("unknown" if self._header[ring.CLOSED] == ring.AT_REST else "died")

    @property
    def last_words(self) -> LastWords:
        return LastWords.of(self._header)

    @property
    def opened_ns(self) -> int:
        return self._header[ring.OPENED_NS]

    @property
    def start_number(self) -> int:
        return number if 0 <= (number := self._header[ring.START]) <= ring.MAX_START else 0

    def attempt_of(self, incarnation: int) -> RankAttempt:
        if incarnation != self._attempt[0]:
            self._attempt = incarnation, ring.attempt_of(self._header, incarnation)
        return self._attempt[1]

    @property
    def last_active_at(self) -> float:
        """When the rank closed or, if it has not, opened."""
        return max(0, self.opened_ns, self._header[ring.CLOSED_NS]) / 1e9

    def longest_block(self, raw: bool) -> tuple[float, int]:
        """The longest that a step has blocked the rank, in milliseconds, and which step that was.

        The step is negative before the first put.
        """
        us, step = (ring.BLOCKED_US, ring.BLOCKED_STEP) if raw else (ring.UNEXCUSED_US, ring.UNEXCUSED_STEP)
        return self._header[us] / 1e3, self._header[step]

    @property
    def most_work(self) -> tuple[float, int]:
        """As `longest_block`, but in the processor time of the rank's thread."""
        return self._header[ring.WORKED_US] / 1e3, self._header[ring.WORKED_STEP]

    @property
    def is_unused(self) -> bool:
        """Its rank has not put, reserved or closed."""
        header = self._header
        return header[ring.PUBLISHED] <= 1 and not (header[ring.RESERVED] or self.ending)

    def note_warmed(self, nbytes: int) -> None:
        self._header[ring.WARMED] = max(self._header[ring.WARMED], nbytes)

    @property
    def reserved_bytes(self) -> int:
        return min(max(0, self._header[ring.RESERVED]), len(self._ring.data))

    def last_tally(self, incarnation: int) -> TallyEntry | None:
        """What the rank has counted and could not publish."""
        header = self._header
        samples = header[ring.TALLY_SAMPLES]  # stored last, so the steps are at least as new
        steps = header[ring.TALLY_FIRST], header[ring.TALLY_LAST]
        tally = TallyEntry(incarnation, *steps, samples, header[ring.TALLY_ID_KINDS])
        return tally if _sensible(tally) else None

    def serial_of(self, last_tally: TallyEntry) -> int:
        """The one that it will be published with. Ask once all is read.

        A rank can die between publishing its tally and clearing it.
        """
        return self._read if self._ring.published(self._read) == last_tally else self._read + 1

    def steer(self, keep_rate: float, stopped: bool) -> None:
        self.keep_rate, self.stopped, self.is_heard, self.is_steered = keep_rate, stopped, True, True
        if self.sharing:
            return self.sharing.steer()
        self._ring.header_floats[ring.KEEP_RATE] = keep_rate
        self._header[ring.STOPPED] = int(stopped)

    def claim_count(self, place: Place) -> bool:
        """Whether no feeder has counted this put yet. The caller then does."""
        if self._was_read(place):
            return False
        self._marks.set(place.slot, ring.RECORDED, -place.serial)
        return True

    def mark_recorded(self, place: Place) -> None:
        if not self.sharing or self.sharing.awaits(self, place.serial):  # or the slot may be another's now
            self._marks.set(place.slot, ring.RECORDED, place.serial)

    def counted_tally(self) -> tuple[int, int]:
        """The serial and samples of the last tally whose row is durable."""
        return self._own[ring.COUNTED_SERIAL], max(0, self._own[ring.COUNTED_SAMPLES])

    def mark_counted(self, serial: int, samples: int) -> None:
        self._own[ring.COUNTED_SAMPLES] = 0  # so that dying here pairs no serial with another's samples
        self._own[ring.COUNTED_SERIAL], self._own[ring.COUNTED_SAMPLES] = serial, samples

    def mark_settled(self, place: Place, staged: bool) -> None:
        if self.sharing:
            self.sharing.settle(self, place.serial, staged)
        else:
            self.give_back_entry(place, staged)

    def give_back_entry(self, place: Place, staged: bool) -> None:
        if staged:
            self._ring.set(place.slot, ring.STAGED, place.serial)
        self._ring.set(place.slot, ring.SETTLED, place.serial)
        self.count_release()

    def claim(self, chunk_slot: int, feeder: int) -> list[tuple[int, int]]:
        """Mark the chunk as read, and return what earlier feeders may have sent of it, in order.

        Each pair is a priority, or WRITTEN_OFF, and the feeder that had sent everything below it.
        """
        get, put = partial(self._marks.get, chunk_slot), partial(self._marks.set, chunk_slot)
        sent, sender, words = get(ring.SENT), get(ring.SENDER), ring.EARLIER_SENDS
        if not sender:
            put(words[0], 0)
            put(ring.SENDER, feeder)
            return []
        if sent == ring.WRITTEN_OFF:
            return [(sent, sender)]
        sends = [(get(word), get(word + 1)) for word in takewhile(get, words)]
        if sent > (sends[-1][0] if sends else 0):
            if free := words[len(sends) :]:  # the pair counts once its first word is set
                for word in free[1:]:
                    put(word, 0)
                put(free[0] + 1, sender)
                put(free[0], sent)
            sends.append((sent, sender))
        return sends

    def mark_sent(self, chunk_slot: int, priority: int, feeder: int) -> None:
        self._marks.set(chunk_slot, ring.SENDER, feeder)
        self._marks.set(chunk_slot, ring.SENT, priority)

    def is_freed(self, chunk_slot: int) -> bool:
        """Then the rank may have written something else there."""
        return bool(self._ring.get(chunk_slot, ring.FREED))

    def mark_freed(self, chunk_slot: int) -> None:
        if self.sharing:
            self.sharing.free(self, chunk_slot)
        else:
            self.give_back_chunk(chunk_slot)

    def give_back_chunk(self, chunk_slot: int) -> None:
        self._ring.set(chunk_slot, ring.FREED, 1)
        self.count_release()

    def count_release(self) -> None:
        self._header[ring.RELEASES] = (self._header[ring.RELEASES] + 1) % (1 << 62)


def _trim(reader: RingReader, views: Ring) -> int:
    """Returns the bytes that are left."""
    needed = {ring.NO_SLOT: (reader.capacity_bytes, 0)}
    for place in reader.unsettled(reader.last_published):
        slot = put.first_chunk if isinstance(put := reader.entry_at(place), PutEntry) else ring.NO_SLOT
        while slot not in needed and (chunk := reader.chunk(slot, place.serial)):
            needed[slot] = (0, 0) if views.get(slot, ring.FREED) else (chunk.offset, chunk.nbytes)
            slot = chunk.next_chunk
    left, start, data_at = reader.capacity_bytes, 0, reader.geometry.data_at
    for offset, nbytes in sorted(needed.values()):
        first = data_at + start + -(data_at + start) % mmap.PAGESIZE
        if (length := (data_at + offset - first) // mmap.PAGESIZE * mmap.PAGESIZE) > 0:
            with suppress(OSError):
                reader.buffer.madvise(mmap.MADV_REMOVE, first, length)
                left -= length
        start = max(start, offset + nbytes)
    return min(left, reader.touched_bytes)


def _sensible(entry: Entry) -> bool:
    match entry:
        case OpenEntry():
            return entry.incarnation > 0 and entry.previous >= 0
        case TallyEntry():
            return entry.incarnation > 0 and 0 <= entry.first_step <= entry.last_step and entry.samples > 0
        case ring.ForgetEntry():
            return 0 < entry.incarnation <= 1 << 62 and 0 <= entry.first <= entry.last
        case ring.RelayedEntry():
            return (
                entry.incarnation > 0
                and entry.step >= ring.STREAM_ENDED
                and all(0 <= word < ring.MAX_RELAYED for word in entry[1:3])
            )
        case PutEntry():
            return (
                entry.incarnation > 0
                and entry.step >= 0
                and 0 <= entry.kept <= entry.wanted <= entry.samples <= MAX_COUNT
                and 0 <= entry.first <= MAX_COUNT - entry.samples
                and 0 <= entry.cut_reason < len(ring.CUT_REASONS)
                and 0 <= entry.nbytes < 1 << 56
                and 0 <= entry.keep_share <= 1
                and 0 <= entry.odds <= 1
                and 0 < entry.gate <= 1
                and math.isfinite(entry.blocked_ms + entry.put_at)
                and math.isfinite(entry.excused_ms)
            )
    return False
