"""The memory layout of a rank's ring. docs/ring.md is the specification.

A ring is a header, a queue, a table of slots, the kinds' names and schemas, the marks of attached runs,
and the data. The rank fills slots with *entries* and publishes them by advancing one cursor. The feeder
answers with *marks* beside them. Every word has one writer at a time, so neither side ever holds a lock.
"""

import struct
from typing import Any, Literal, NamedTuple

import numpy as np
import xxhash

from headrace.core.attempts import RankAttempt
from headrace.core.columns import Bytes
from headrace.core.native import atomics
from headrace.core.stored.records import Reason

MAGIC = int.from_bytes(b"HEADRNGA", "little")  # a new one for every change of layout
OTHER_SETTINGS = 1  # in REFUSED, where otherwise the feeder's MAGIC would be
PAGE_BYTES, MAX_SLOTS = 4096, 1 << 16
LEAST_ROOM_MB, STEPS_OF_ROOM = 64, 3  # that a rank uses of its ring, if it may
START_VARIABLE, MAX_START = "HEADRACE_START", (1 << 48) - 1  # see protocol/run/rank_order.py

# The header's words, written by the rank,
VERSION, RANK, SLOTS, NAMES_BYTES, INCARNATION, PUBLISHED, SLOTS_USED, CLOSED, BLOCKED_US = range(9)
TALLY_FIRST, TALLY_LAST, TALLY_SAMPLES, RESERVED, BLOCKED_STEP, UNEXCUSED_US, UNEXCUSED_STEP = range(9, 16)
# and by the feeder.
KEEP_RATE, STOPPED, FEEDER, RELEASES, REFUSED, COUNTED_SERIAL, COUNTED_SAMPLES, OPENING = range(16, 24)
# The rank's again: a tally for each incarnation that waits for a slot, and which of them are in use.
UNOPENED_FIRST, UNOPENED_END = 24, 25
LATEST_UNOPENED = 28  # the tally of the last of those that do not fit below
START = 32  # the number in START_VARIABLE, or 0
WARMED = 35  # the feeder's: the bytes of data that it touched before the first put
TALLY_ID_KINDS = 36  # the rank's: as in TallyEntry
WORKED_US, WORKED_STEP = 37, 38  # the rank's: the most processor time that a step has taken
ROOM = 39  # the rank's: the bytes of data that it would use just now
UNOPENED = range(40, PAGE_BYTES // 8 - 4, 4)
FIRST_INCARNATION, OPENED_US = 508, 509  # the rank's. With START, they name its attempts.
OPENED_NS, CLOSED_NS = 26, 27  # by the node's monotonic clock
# The feeder's again: the earliest step that it let go of before its rows were durable. See claims.py.
UNFILED_INCARNATION, UNFILED_STEP = 33, 34

# An attached run has a header of its own, with the feeder's words as above, and these in place of the rank's.
RUN_ID, BESIDE, JOINED, LAST_INCARNATION_BEFORE, LAST_STEP_BEFORE = range(5)
MOST_ATTACHED, ATTACHED_HEADERS_BYTES, ATTACHED_HEADER_WORDS = 7, 64 << 10, 64

# A slot's words: the entry,
SERIAL, CHECK, TYPE, BODY = range(4)
# the feeder's marks on a published entry, each of which is set by storing the entry's serial,
RECORDED, STAGED, SETTLED = range(18, 21)
# and its marks on a chunk, which start at 0.
SENT, SENDER, FREED = range(21, 24)
WRITTEN_OFF = -1  # as SENT: the run has closed since a feeder read the chunk
# Beyond a chunk's body, feeders that inherit it keep the earlier pairs of SENT and SENDER, up to a SENT of 0.
EARLIER_SENDS = range(8, 18, 2)
SHARE_OF, SHARE = SENT, SENDER  # in a put's slot, while runs share the ring: see RingReader.own_share
SLOT_WORDS, FIRST_MARK = 24, EARLIER_SENDS[0]
MARK_WORDS = SLOT_WORDS - FIRST_MARK

NO_SLOT = NO_STEP = STREAM_ENDED = -1
MAX_RELAYED = 1 << 48  # of a stream's id, and of its steps' numbers
NAME_HEAD = struct.Struct("<QII")  # a checksum, then the lengths of the kind and of its schema
CUT_REASONS = (Reason.DEADLINE, Reason.RING_FULL, Reason.RUN_ENDED)
Ending = Literal["finished", "aborted", "unknown"]  # the last: only a bridge or the plugin
ENDINGS: dict[int, Ending] = {1: "finished", 2: "aborted", 3: "unknown"}
AT_REST = 4  # as CLOSED, and no ending yet: the plugin has no file open, so its program may be ending well


class OpenEntry(NamedTuple):
    incarnation: int
    previous: int  # the incarnation that was rewound, or 0


class PutEntry(NamedTuple):
    """Priorities below `kept` are in chunks. The keep rate shed those from `wanted`; the rest were cut."""

    incarnation: int
    step: int
    samples: int
    wanted: int
    kept: int
    cut_reason: int  # an index into CUT_REASONS
    nbytes: int
    name_at: int
    first_chunk: int
    keep_share: float
    blocked_ms: float
    put_at: float
    excused_ms: float
    first: int = 0  # as in PutId
    odds: float = 1.0  # that it had in the rank's draws among the step's puts; 0 if it lost its draw
    box: int = 0  # a later put is this one's target only if it has the same kind and box
    gate: float = 1.0  # the odds that its step passed, if `wants` was asked. They are in `keep_share` too.


class ChunkEntry(NamedTuple):
    lo: int
    hi: int
    offset: int
    nbytes: int
    next_chunk: int


class TallyEntry(NamedTuple):
    incarnation: int
    first_step: int
    last_step: int
    samples: int
    id_kinds: int = 0  # has the `kind_bit` of each kind among them that has a domain, or ids


class RelayedEntry(NamedTuple):
    incarnation: int
    stream: int
    number: int
    step: int  # or STREAM_ENDED


class ForgetEntry(NamedTuple):
    incarnation: int
    first: int
    last: int
    step: int  # the last that was put, or NO_STEP


Entry = OpenEntry | PutEntry | ChunkEntry | TallyEntry | RelayedEntry | ForgetEntry
_FORMATS: dict[type[Entry], tuple[int, struct.Struct]] = {
    OpenEntry: (1, struct.Struct("<2q")),
    PutEntry: (2, struct.Struct("<7q2i4difqd")),
    ChunkEntry: (3, struct.Struct("<5q")),
    TallyEntry: (4, struct.Struct("<5q")),
    RelayedEntry: (5, struct.Struct("<4q")),
    ForgetEntry: (6, struct.Struct("<4q")),
}
_TYPES = {code: kind for kind, (code, _) in _FORMATS.items()}


def kind_bit(kind: str) -> int:
    """Kinds may share one."""
    return 1 << xxhash.xxh3_64_intdigest(kind.encode()) % 63


class Geometry(NamedTuple):
    slots: int = 8192
    names_bytes: int = 1084 << 10  # so that the data starts on a page even where pages have 64 KiB

    @property
    def table_at(self) -> int:
        return PAGE_BYTES + 8 * self.slots

    @property
    def names_at(self) -> int:
        return self.table_at + 8 * SLOT_WORDS * self.slots

    @property
    def attached_at(self) -> int:
        """What lies from here to the data takes no memory until a run is attached."""
        return _whole_pages(self.names_at + self.names_bytes)

    @property
    def marks_bytes(self) -> int:
        """Of each attached run."""
        return 8 * MARK_WORDS * self.slots

    @property
    def data_at(self) -> int:
        tables_bytes = _whole_pages(MOST_ATTACHED * self.marks_bytes)
        return self.attached_at + ATTACHED_HEADERS_BYTES + tables_bytes


def _whole_pages(nbytes: int) -> int:
    return -(-nbytes // PAGE_BYTES) * PAGE_BYTES


class AttachedMarks:
    """One attached run's own copy of every word that a feeder writes. The rank never looks at it."""

    def __init__(self, buffer: Any, geometry: Geometry, number: int) -> None:
        region = memoryview(buffer)[geometry.attached_at : geometry.data_at]
        header_bytes, table_bytes = 8 * ATTACHED_HEADER_WORDS, geometry.marks_bytes
        self.header = atomics.integers(region[number * header_bytes :][:header_bytes])
        self._table = atomics.integers(region[ATTACHED_HEADERS_BYTES + number * table_bytes :][:table_bytes])

    def get(self, slot: int, word: int) -> int:
        return self._table[slot * MARK_WORDS + word - FIRST_MARK]

    def set(self, slot: int, word: int, value: int) -> None:
        self._table[slot * MARK_WORDS + word - FIRST_MARK] = value


class Ring:
    """Views of a ring's parts.

    Every word of `header`, `queue` and `table` is stored with release order and loaded with acquire order.
    Names, entries' bodies and data are plain bytes, so write them before the word that publishes them.
    """

    def __init__(self, buffer: Any, geometry: Geometry) -> None:
        whole = memoryview(buffer)
        self.slots = geometry.slots
        self.header = atomics.integers(whole[:PAGE_BYTES])
        self.header_floats = atomics.doubles(whole[:PAGE_BYTES])
        self.queue = atomics.integers(whole[PAGE_BYTES : geometry.table_at])
        self._table_bytes = whole[geometry.table_at : geometry.names_at]
        self.table = atomics.integers(self._table_bytes)
        self.names = whole[geometry.names_at : geometry.names_at + geometry.names_bytes]
        self.data: Bytes = np.frombuffer(whole, np.uint8)[geometry.data_at :]

    def get(self, slot: int, word: int) -> int:
        return self.table[slot * SLOT_WORDS + word]

    def set(self, slot: int, word: int, value: int) -> None:
        self.table[slot * SLOT_WORDS + word] = value

    def store(self, slot: int, entry: Entry, serial: int) -> None:
        """A chunk is stored under the negated serial of its put."""
        code, layout = _FORMATS[type(entry)]
        body = layout.pack(*entry)
        table, word = self.table, slot * SLOT_WORDS
        table[word + SERIAL], table[word + CHECK], table[word + TYPE] = serial, _check(body, serial), code
        at = 8 * (word + BODY)
        self._table_bytes[at : at + len(body)] = body

    def published(self, serial: int) -> Entry | None:
        """None if its slot has been used again."""
        return self.load(self.queue[serial % self.slots], serial)

    def load(self, slot: int, serial: int) -> Entry | None:
        """None unless the slot holds an intact entry with this serial."""
        kind = _TYPES.get(self.get(slot, TYPE)) if 0 <= slot < self.slots else None
        if kind is None:
            return None
        layout = _FORMATS[kind][1]
        at = 8 * (slot * SLOT_WORDS + BODY)
        body = bytes(self._table_bytes[at : at + layout.size])
        return kind(*layout.unpack(body)) if self.get(slot, CHECK) == _check(body, serial) else None


def attempt_of(header: atomics.Words[int], incarnation: int) -> RankAttempt:
    """A rewind adds 1 to the incarnation. A word that makes no sense counts as 0."""
    words = header[START], header[OPENED_US], incarnation - header[FIRST_INCARNATION]
    limits = MAX_START, 1 << 61, 1 << 61
    return RankAttempt(*(word * (0 <= word <= most) for word, most in zip(words, limits, strict=True)))


def count_unread(buffer: Any) -> tuple[int, list[TallyEntry]]:
    """What was put and no feeder has read, by incarnation, after the serial at which that begins.

    It uses only words that all versions share, so a feeder can count a ring that it cannot read.
    """
    words = np.frombuffer(buffer, "<i8", len(buffer) // 8)
    header = words[: FEEDER + 1].tolist()
    slots_used = min(max(0, header[SLOTS_USED]), MAX_SLOTS)
    table = words[PAGE_BYTES // 8 + header[SLOTS] :][: SLOT_WORDS * slots_used]
    table = table[: len(table) - len(table) % SLOT_WORDS].reshape(-1, SLOT_WORDS)
    serials, types = table[:, SERIAL], table[:, TYPE]
    is_published = (serials > 0) & (serials <= header[PUBLISHED])
    is_put, is_tally = (is_published & (types == _FORMATS[kind][0]) for kind in (PutEntry, TallyEntry))
    since = 1
    if header[FEEDER]:  # it read in order, and marked each put
        unread = serials[is_put & (abs(table[:, RECORDED]) != serials) & (table[:, SETTLED] != serials)]
        if not len(unread):
            return 0, []
        since = int(unread.min())
    parts = np.concatenate([
        table[:, BODY : BODY + 3][is_put & (serials >= since)][:, [0, 1, 1, 2]],
        table[:, BODY : BODY + 4][is_tally & (serials >= since)],
        [[header[word] for word in (INCARNATION, TALLY_FIRST, TALLY_LAST, TALLY_SAMPLES)]],
    ])  # fmt: skip
    lives, first, last, samples = parts.T
    parts = parts[(lives > 0) & (first >= 0) & (first <= last) & (samples > 0) & (samples < 1 << 46)]
    lives, first, last, samples = parts[parts[:, 0].argsort()].T
    starts = np.flatnonzero(np.diff(lives, prepend=0))
    sums = (
        np.minimum.reduceat(first, starts),
        np.maximum.reduceat(last, starts),
        np.add.reduceat(samples, starts),
    )
    return since, [TallyEntry(*count) for count in np.transpose([lives[starts], *sums]).tolist()]


def _check(body: bytes, serial: int) -> int:
    return xxhash.xxh3_64_intdigest(body, abs(serial)) >> 1
