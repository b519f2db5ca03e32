"""Ledgers written by hand."""

from collections import Counter

import msgspec

from headrace.core.columns import checksum
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import Config, RunSettings, SimulationSettings
from headrace.core.stored.records import (
    Commit,
    CommitPointer,
    Contribution,
    Decision,
    Dropped,
    EventBatch,
    FileRef,
    Held,
    Joined,
    Offered,
    PartialSum,
    Phase,
    PhaseChange,
    Reason,
    Segment,
    Version,
    pack_rows,
    pack_spans,
)
from headrace.ledger.ledger import Ledger

SEED = 3
FEEDER, STAGER, NEIGHBOUR, TRAINER = 11, 21, 22, 31
PUT = PutId(0, 7, 5, "tiles", 10)


def span(lo, hi, put=PUT):
    return Span(put, lo, hi)


def state_of(version):
    return 1000 + version


class Book:
    """Starts at a committed version 0, with PUT offered: priorities 0..5 staged, and 6..9 shed."""

    def __init__(self, weights=b"weights"):
        self.entries = [
            Joined(FEEDER, "feeder", "feeder-0"),
            Joined(STAGER, "stager", "stager-0"),
            Joined(NEIGHBOUR, "stager", "stager-1"),
        ]
        self.event_batches, self.files = Counter(), {}
        self.version, self.state, self.phase, self.committed = -1, state_of(0), Phase.RUNNING, None
        self.restore(0).commit(weights=weights)
        self.write(FEEDER, Offered(PUT, 100, 0.6, 3.0), Held(span(0, 6), 0, FEEDER))
        self.write(FEEDER, Dropped(span(6, 10), Reason.KEEP_RATE))
        self.write(STAGER, Held(span(0, 6), 1, STAGER))

    def add(self, *entries):
        self.entries += entries
        return self

    @property
    def now(self):
        """The last segment's number, as `read` files them."""
        return len(self.entries)

    def write(self, writer, *rows):
        self.event_batches[writer] += 1
        return self.add(
            EventBatch(writer, self.event_batches[writer], pack_rows(list(rows)), {}, [], [], False)
        )

    def update(self, *spans, partial=(), **decision):
        """`partial` and `decision` overrule fields of what an honest keeper would write."""
        self.version += 1
        fresh = sum(each.hi - each.lo for each in spans)
        parts = [Contribution(TRAINER, self.version, fresh + 1, 0.25)]
        honest = PartialSum(1, STAGER, self.state, parts, fresh, 0, pack_spans(list(spans)))
        decided = Decision(self.version, self.state, samples=fresh + 1, loss=0.25)
        self.state = state_of(self.version)
        replace = msgspec.structs.replace
        return self.add(Version(replace(decided, **decision), [replace(honest, **dict(partial))], 1.0))

    def restore(self, checkpoint):
        self.version += 1
        self.state = state_of(checkpoint)
        return self.add(Version(Decision(self.version, restores=checkpoint), [], 1.0))

    def commit(self, version=None, state=None, weights=b"weights", overrules=False):
        file = self.file("checkpoint", self.version if version is None else version, weights)
        self.committed = Commit(file, state or self.state, 2.0, overrules=overrules)
        return self.add(self.committed)

    def turn(self, phase):
        self.phase = phase
        return self.add(PhaseChange(phase, 3.0))

    def file(self, kind, number, data):
        file = FileRef(kind, number, checksum(data), len(data))
        self.files[file] = data
        return file

    def read(self, down=False, ranks=0, traces=(), notes=()):
        config = Config(RunSettings(seed=SEED), SimulationSettings(ranks=ranks))
        segments = [Segment(number, None, 0.0, [entry]) for number, entry in enumerate(self.entries, 1)]
        return Ledger(
            segments,
            config,
            lambda c: self.files[c.file],
            down=down,
            traces=dict.fromkeys(traces, "traced"),
            notes=notes,
        )

    def pointer(self, time=0.0):
        """Files the entries in segments, four to each."""
        last = None
        for number, at in enumerate(range(0, len(self.entries), 4), 1):
            segment = Segment(number, last, time, self.entries[at : at + 4])
            last = self.file("segment", number, msgspec.msgpack.encode(segment))
        closes = self.entries.count(PhaseChange(Phase.CLOSED, 3.0))
        return CommitPointer(
            len(self.entries),
            1,
            0,
            self.phase,
            Decision(self.version),
            0,
            self.committed,
            last,
            closes=closes,
        )

    def store(self, directory, time=0.0):
        (directory / "segment").mkdir(parents=True, exist_ok=True)
        (directory / "checkpoint").mkdir(exist_ok=True)
        (directory / "head.json").write_bytes(self.pointer(time).to_json())
        for file, data in self.files.items():
            (directory / file.kind / file.name).write_bytes(data)
