"""Writes a long run's ledger straight to one keeper's disk, faster than it could be played.

The rows and receipts are those of writers.py, with four segments a second and a commit every 30 s, and they
pass the audit. The real compaction runs whenever the keeper would start it, and what the keeper would then
delete is deleted. Compaction lags by a part, as if each took until the next was due. None ends
in the last 2.5 s, so that a reader finds at least as many segments as a live run at the target would have.
"""

import multiprocessing
import os
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
from msgspec.structs import replace

from benchmarks.ledger.writers import RANKS_A_NODE, ROUNDS_A_STEP, SAMPLE_BYTES, STEP_S, Traffic
from headrace.core.columns import checksum
from headrace.core.samples import Span
from headrace.core.settings.config import MB
from headrace.core.settings.run import Run
from headrace.core.stored import records
from headrace.core.stored.archive import Manifest
from headrace.core.stored.records import CommitPointer, FileRef, Held, Phase
from headrace.ledger.compaction import compact_for_keeper
from headrace.ledger.source import Source
from headrace.protocol.log.log_state import LogState
from headrace.storage.disk import list_files

ROUND_S = STEP_S / ROUNDS_A_STEP
# A feeder's event batch; a stager's is every round.
ROUNDS_A_BATCH, ROUNDS_A_COMMIT, ROUNDS_A_METRICS_HISTORY = 4, 120, 40
LAST_ROUNDS = 10  # in which no compaction ends
DAY_S = 86_400
STATE = 1 << 60

encode = msgspec.msgpack.encode


def encoded_rounds(traffic: Traffic, first: int) -> list[list[bytes]]:
    """The entries of the rounds that one event batch of each feeder covers."""
    puts, ids = traffic.puts(first // ROUNDS_A_STEP), traffic.stager_ids()
    fed: defaultdict[int, list[records.Row]] = defaultdict(list)
    for put in puts if first % ROUNDS_A_STEP == 0 else ():
        feeder = 1 + put.rank // RANKS_A_NODE
        offered = records.Offered(put, put.count * SAMPLE_BYTES, 1.0, hash(put) % 100_000 / 1000)
        fed[feeder] += offered, Held(Span(put, 0, put.count), 0, feeder)
    rounds: list[list[records.Entry]] = []
    for number in range(first, first + ROUNDS_A_BATCH):
        rows: dict[int, list[records.Row]] = {stager: [] for stager in ids}
        fresh: dict[int, list[Span]] = {stager: [] for stager in ids}
        for rank, lo, hi, intake, keeper in traffic.blocks(number).T.tolist():
            span, hop = Span(puts[rank], lo, hi), 1 if keeper == intake else 2
            fed[1 + rank // RANKS_A_NODE].append(Held(span, 1, ids[intake]))
            for writer in {intake, keeper}:
                rows[ids[writer]].append(Held(span, hop, ids[keeper]))
            fresh[ids[keeper]].append(span)
        partials = []
        for stager, spans in fresh.items():
            samples, name = sum(map(len, spans)), checksum(encode((stager, number))) >> 2
            offer = records.Contribution(stager ^ 1, number + 1, samples, name / (1 << 62))
            partials.append(
                records.PartialSum(name, stager, STATE, [offer], samples, 0, records.pack_spans(spans))
            )
        decision = records.Decision(number + 1, STATE, samples=sum(partial.fresh for partial in partials))
        rounds.append([*_batches(rows, number + 1), records.Version(decision, partials, number * ROUND_S)])
    rounds[-1] += _batches(fed, first // ROUNDS_A_BATCH + 1)
    return [[encode(entry) for entry in entries] for entries in rounds]


def _batches(rows: dict[int, list[records.Row]], number: int) -> Iterator[records.EventBatch]:
    for writer, own in rows.items():
        yield records.EventBatch(writer, number, records.pack_rows(own), {}, [], [], False)


class Writer:
    """Stands where a keeper would."""

    def __init__(self, run: Run) -> None:
        self.run, self.directory = run, run.keeper_directory(0)
        self.pointer = (
            CommitPointer.from_json(path.read_bytes())
            if (path := self.directory / "head.json").exists()
            else CommitPointer()
        )
        self._waiting: deque[FileRef] = deque()  # segments that are not compacted

    def store(self, kind: str, number: int, data: bytes) -> FileRef:
        file = FileRef(kind, number, checksum(data), len(data))
        (self.directory / kind).mkdir(parents=True, exist_ok=True)
        (self.directory / kind / file.name).write_bytes(data)
        return file

    def commit(self, version: int) -> records.Commit:
        self.pointer = replace(
            self.pointer, commit=records.Commit(self.store("checkpoint", version, b"x"), STATE, 0.0)
        )
        return self.pointer.commit

    def file(self, entries: list[records.Entry | msgspec.Raw], time: float) -> None:
        number = self.pointer.segment.number + 1 if self.pointer.segment else 1
        segment = self.store(
            "segment", number, encode(records.Segment(number, self.pointer.segment, time, entries))
        )
        self.pointer = replace(self.pointer, serial=number, segment=segment)
        self._waiting.append(segment)

    def compact_if_due(self) -> None:
        part_bytes = self.run.config.ledger.compact_after_mb * MB
        if sum(file.nbytes for file in self._waiting) >= 2 * part_bytes:
            taken = []
            while sum(file.nbytes for file in taken) < part_bytes:
                taken.append(self._waiting.popleft())
            self.compact(taken[-1])

    def compact(self, through: FileRef) -> Manifest:
        """It is given the commit pointer as it was at that segment."""
        commit = self.pointer.commit if through == self.pointer.segment else self._commit_by(through)
        archive, _ = compact_for_keeper(self.run, 0, replace(self.pointer, segment=through, commit=commit))
        self.pointer = replace(self.pointer, archive=archive)
        manifest = msgspec.msgpack.decode(self._path(archive.manifest).read_bytes(), type=Manifest)
        for file in set(list_files(self.directory, "archive")) - {archive.manifest, *manifest.files()}:
            self._path(file).unlink()
        for file in list_files(self.directory, "segment"):
            if file.number < archive.keep_from:
                self._path(file).unlink()
        return manifest

    def note(self) -> None:
        (self.directory / "head.json").write_bytes(self.pointer.to_json())

    def _commit_by(self, segment: FileRef) -> records.Commit:
        """Version v is in segment v + 1, and so is its commit."""
        commits = [file for file in list_files(self.directory, "checkpoint") if file.number < segment.number]
        return records.Commit(commits[-1], STATE, 0.0)

    def _path(self, file: FileRef) -> Path:
        return self.directory / file.kind / file.name


def write(run: Run, traffic: Traffic) -> None:
    writer = Writer(run)
    joined = [records.Joined(1 + n, "feeder", f"feeder-{n}") for n in range(traffic.feeders)]
    joined += [records.Joined(id, "stager", f"stager-{n}") for n, id in enumerate(traffic.stager_ids())]
    writer.file([*joined, records.Version(records.Decision(0, restores=0), [], 0.0), writer.commit(0)], 0.0)
    for version, encoded in enumerate(_in_parallel(traffic), 1):
        entries: list[records.Entry | msgspec.Raw] = [*map(msgspec.Raw, encoded)]
        if version % ROUNDS_A_COMMIT == 0 or version == traffic.rounds:
            entries.append(writer.commit(version))
        if version % ROUNDS_A_METRICS_HISTORY == 0:
            entries.append(records.SavedMetrics(b"", LogState().pack()))
        if version == traffic.rounds:
            entries.append(records.PhaseChange(Phase.CLOSED, version * ROUND_S))
        writer.file(entries, version * ROUND_S)
        if version <= traffic.rounds - LAST_ROUNDS:
            writer.compact_if_due()
    writer.pointer = replace(writer.pointer, phase=Phase.CLOSED)
    writer.note()


@contextmanager
def as_after_a_day(run: Run, run_s: float) -> Iterator[int]:
    """Lengthens the manifest to a day's, by listing its parts over and over with later steps.

    That is all that a fate reads more of in a longer run. Those steps cannot be asked about. Gives the
    number of parts.
    """
    writer, steps = Writer(run), round(run_s / STEP_S)
    pointer, manifest = writer.pointer, Source.with_records(run).archive().manifest
    parts = [
        replace(part, steps=(part.steps[0] + n * steps, part.steps[1] + n * steps))
        for n in range(round(DAY_S / run_s))
        for part in manifest.parts
    ]
    file = writer.store("archive", pointer.archive.manifest.number, encode(replace(manifest, parts=parts)))
    writer.pointer = replace(pointer, archive=replace(pointer.archive, manifest=file))
    writer.note()
    yield len(parts)
    writer.pointer = pointer
    writer.note()
    (writer.directory / file.kind / file.name).unlink()


def shrink_all(run: Run) -> int:
    """Lets time pass in a run that has `shrink_after_s` set. Returns the bytes that then stay for good."""
    writer, time = Writer(run), 1e6
    while True:
        writer.file([], time := time + 1e3)
        manifest = writer.compact(writer.pointer.segment)
        if all(part.shrunk for part in manifest.parts if part.weight):
            writer.note()
            return sum(file.nbytes for file in manifest.files())


def _in_parallel(traffic: Traffic) -> Iterator[list[bytes]]:
    workers = min(8, len(os.sched_getaffinity(0)))
    with multiprocessing.get_context("spawn").Pool(workers) as pool:
        running = deque()
        for first in range(0, traffic.rounds, ROUNDS_A_BATCH):
            running.append(pool.apply_async(encoded_rounds, (traffic, first)))
            if len(running) > 2 * workers:
                yield from running.popleft().get()
        while running:
            yield from running.popleft().get()
