"""The feeder's side of a ring. A faulty rank may have overwritten any of it, so all of it is validated."""

import math
from collections import deque
from functools import partial
from itertools import takewhile
from typing import Any, NamedTuple

from headrace.core import atomics
from headrace.core.columns import Bytes, checksum
from headrace.core.samples import MAX_COUNT
from headrace.ring import layout as ring
from headrace.ring.endings import LastWords
from headrace.ring.layout import ChunkEntry, Ending, Entry, Geometry, OpenEntry, PutEntry, Ring, TallyEntry

MAX_SLOTS = 1 << 16


class Place(NamedTuple):
    slot: int
    serial: int


class OtherVersion(ValueError):
    def __init__(self, rank: int) -> None:
        super().__init__("it is not a ring of this version")
        self.rank = rank


class RingReader:
    """Raises ValueError if the buffer is not a ring."""

    def __init__(self, buffer: Any) -> None:
        if len(buffer) < ring.PAGE_BYTES:
            raise ValueError("it is too short for a ring")
        header = atomics.integers(memoryview(buffer)[: ring.PAGE_BYTES])
        self.geometry = geometry = Geometry(header[ring.SLOTS], header[ring.NAMES_BYTES])
        self.rank = header[ring.RANK]
        if header[ring.VERSION] != ring.MAGIC:
            header[ring.REFUSED] = ring.MAGIC  # so that the rank's next call can say what is wrong
            if bytes(buffer[:7]) == ring.MAGIC.to_bytes(8, "little")[:7] and 0 <= self.rank <= MAX_COUNT:
                raise OtherVersion(self.rank)
            raise ValueError("it is not a ring of this version")
        if not 0 < geometry.slots <= MAX_SLOTS or geometry.names_bytes < 0 or geometry.data_at > len(buffer):
            raise ValueError("its parts do not fit in it")
        if not 0 <= self.rank <= MAX_COUNT:
            raise ValueError("its rank makes no sense")
        self._ring, self._header = Ring(buffer, geometry), header
        self.capacity_bytes = len(self._ring.data)
        self._read = self._top = 0
        self._inherited: deque[Place] = deque()
        self.damaged = False  # some entry could not be read, so the rank's records are incomplete

    def take_over(self, feeder: int) -> int:
        """Record this feeder as the ring's reader, and return the previous one or 0.

        Unsettled entries are read again.
        """
        before, get = self._header[ring.FEEDER], self._ring.get
        self._header[ring.FEEDER] = feeder
        if before:
            self._read = max(0, self._header[ring.PUBLISHED])
            used = range(min(self._header[ring.SLOTS_USED], self._ring.slots))
            serials = sorted((get(slot, ring.SERIAL), slot) for slot in used)
            self._inherited.extend(
                Place(slot, serial)
                for serial, slot in serials
                if 0 < serial <= self._read and get(slot, ring.SETTLED) != serial
            )
            self._count_release()  # it may have died between a mark and its count
        return before

    @property
    def may_have_missed_a_close(self) -> bool:
        """Whether an earlier feeder was in touch with a leader. Ask before `note_resumes`."""
        return self._header[ring.OPENING] != 0

    def note_resumes(self, resumes: int) -> None:
        """If the run has closed since earlier feeders read the inherited chunks, those are written off."""
        # I19: the closed ledger may call them lost, so they are never sent.
        if self._header[ring.OPENING] not in (0, 1 + resumes):
            self._write_off_inherited()
        self._header[ring.OPENING] = 1 + resumes

    def _write_off_inherited(self) -> None:
        for place in self._inherited:
            if isinstance(put := self._ring.load(*place), PutEntry):
                for slot, _ in self.chunks(put, place.serial):
                    if self._ring.get(slot, ring.SENDER):
                        self._ring.set(slot, ring.SENT, ring.WRITTEN_OFF)

    @property
    def unread(self) -> bool:
        return bool(self._inherited) or 0 < self._header[ring.PUBLISHED] - self._read <= self._ring.slots

    def next(self) -> tuple[Place, Entry | None]:
        """Read the next entry, which is None if it is invalid. Call it only while `unread`."""
        if self._inherited:
            place = self._inherited.popleft()
        else:
            self._read += 1
            place = Place(self._ring.queue[self._read % self._ring.slots], self._read)
        entry = self._ring.load(*place)
        if entry is None or not _sensible(entry):
            self.damaged = True
            return place, None
        return place, entry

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
    def touched_bytes(self) -> int:
        """The most memory that the data can be taking, as far as the entries have been read."""
        return max(self._top, self.reserved_bytes)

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
    def last_words(self) -> LastWords:
        return LastWords.of(self._header)

    @property
    def opened_ns(self) -> int:
        return self._header[ring.OPENED_NS]

    @property
    def start_number(self) -> int:
        return number if 0 <= (number := self._header[ring.START]) <= ring.MAX_START else 0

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
    def is_unused(self) -> bool:
        """Its rank has not put, reserved or closed."""
        header = self._header
        return header[ring.PUBLISHED] <= 1 and not (header[ring.RESERVED] or header[ring.CLOSED])

    def note_warmed(self, nbytes: int) -> None:
        self._header[ring.WARMED] = max(self._header[ring.WARMED], nbytes)

    @property
    def reserved_bytes(self) -> int:
        return min(max(0, self._header[ring.RESERVED]), len(self._ring.data))

    def last_tally(self, incarnation: int) -> TallyEntry | None:
        """What the rank has counted and could not publish."""
        header = self._header
        samples = header[ring.TALLY_SAMPLES]  # stored last, so the steps are at least as new
        tally = TallyEntry(incarnation, header[ring.TALLY_FIRST], header[ring.TALLY_LAST], samples)
        return tally if _sensible(tally) else None

    def serial_of(self, last_tally: TallyEntry) -> int:
        """The one that it will be published with. Ask once all is read.

        A rank can die between publishing its tally and clearing it.
        """
        return self._read if self._ring.published(self._read) == last_tally else self._read + 1

    def steer(self, keep_rate: float, stopped: bool) -> None:
        self._ring.header_floats[ring.KEEP_RATE] = keep_rate
        self._header[ring.STOPPED] = int(stopped)

    def claim_count(self, place: Place) -> bool:
        """Whether no feeder has counted this put yet. The caller then does."""
        if abs(self._ring.get(place.slot, ring.RECORDED)) == place.serial:
            return False
        self._ring.set(place.slot, ring.RECORDED, -place.serial)
        return True

    def mark_recorded(self, place: Place) -> None:
        self._ring.set(place.slot, ring.RECORDED, place.serial)

    def counted_tally(self) -> tuple[int, int]:
        """The serial and samples of the last tally whose row is durable."""
        return self._header[ring.COUNTED_SERIAL], max(0, self._header[ring.COUNTED_SAMPLES])

    def mark_counted(self, serial: int, samples: int) -> None:
        self._header[ring.COUNTED_SAMPLES] = 0  # so that dying here pairs no serial with another's samples
        self._header[ring.COUNTED_SERIAL], self._header[ring.COUNTED_SAMPLES] = serial, samples

    def mark_settled(self, place: Place, staged: bool) -> None:
        if staged:
            self._ring.set(place.slot, ring.STAGED, place.serial)
        self._ring.set(place.slot, ring.SETTLED, place.serial)
        self._count_release()

    def claim(self, chunk_slot: int, feeder: int) -> list[tuple[int, int]]:
        """Mark the chunk as read, and return what earlier feeders may have sent of it, in order.

        Each pair is a priority, or WRITTEN_OFF, and the feeder that had sent everything below it.
        """
        get, put = partial(self._ring.get, chunk_slot), partial(self._ring.set, chunk_slot)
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
        self._ring.set(chunk_slot, ring.SENDER, feeder)
        self._ring.set(chunk_slot, ring.SENT, priority)

    def mark_freed(self, chunk_slot: int) -> None:
        self._ring.set(chunk_slot, ring.FREED, 1)
        self._count_release()

    def _count_release(self) -> None:
        self._header[ring.RELEASES] = (self._header[ring.RELEASES] + 1) % (1 << 62)


def _sensible(entry: Entry) -> bool:
    match entry:
        case OpenEntry():
            return entry.incarnation > 0 and entry.previous >= 0
        case TallyEntry():
            return entry.incarnation > 0 and 0 <= entry.first_step <= entry.last_step and entry.samples > 0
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
                and math.isfinite(entry.blocked_ms + entry.put_at)
                and math.isfinite(entry.excused_ms)
            )
    return False
