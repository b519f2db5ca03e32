"""One generation of the archive: it seals the segments since the last one as parts, and shrinks old parts.

Its memory does not depend on the backlog: it holds one part and a few chunks of segments at a time, and
follows the chain to the oldest segment without reading those in between.

It only makes new files. They mean nothing until the leader has stored them on two disks and named
their manifest in the commit pointer (keeper/archiver.py), so it can be killed at any point. The keeper runs
it as

    python -m headrace.ledger.compaction RUN_DIR KEEPER

and writes it a commit pointer, as a line of JSON, for each generation. It answers each with a line.
"""

import os
import shutil
import sys
import threading
from collections.abc import Iterable
from pathlib import Path
from queue import SimpleQueue

import msgspec
import numpy as np
from msgspec.structs import replace

from headrace.core import durable
from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.settings.config import MB, LedgerSettings
from headrace.core.settings.run import Run
from headrace.core.stored.archive import PART_SEGMENTS, Archive, ArchivePart, Generation, Manifest
from headrace.core.stored.records import ArchiveRef, CommitPointer, FileRef, SavedMetrics, Segment
from headrace.ledger import claims as says
from headrace.ledger.claims import COLUMNS, Claims, Column
from headrace.ledger.decoding import NATIVE
from headrace.ledger.facts import Facts, Range, collect_garbage_rarely, steps_by_rank
from headrace.ledger.fates import Pieces
from headrace.ledger.source import Source
from headrace.ledger.step_index import StepsByRank, cover

MOST_NEW_PARTS = 8  # of a backlog, the rest waits for the next generation
PARTS_SHRUNK_TOGETHER = 16
SCRATCH = "compacting"  # in the keeper's directory


def shrink(claims: Claims, forks: list[int]) -> Claims:
    """Shrinks old claims to each sample's state and reason, for `ledger.shrink_after_s`.

    What goes is the version that used a sample, and the holders of samples whose fate no holder can decide
    any more. Neighbouring ranges then say the same, and are joined. Every count, state and reason stays as it
    was.

    `forks` are the versions at which a history may end, now or after a retrain, in order. A use survives
    whenever the next of those does, so that one stands for its version. None may be later than the last.

    They need not be all the claims on their puts.
    """
    pieces, is_use, is_holding = Pieces(claims), claims.is_use, claims.is_holding
    depth = pieces.depth(~is_holding)
    # A put with two final claims on a priority keeps all its claims, as evidence for the audit.
    contested = pieces.samples_by_put(depth > 1) > 0
    kept = contested[claims.put] | is_holding & pieces.touching(depth == 0)
    tables = [{name: getattr(claims, name)[kept] for name in COLUMNS}]

    def add_runs(chosen: Column, what: Column, value: Column, hop: Column) -> None:
        starts, sizes = pieces.runs(chosen, what, value, hop)
        starts, sizes = starts[chosen[starts]], sizes[chosen[starts]]
        lo = pieces.lo[starts]
        columns = pieces.put[starts], lo, lo + sizes, hop[starts], what[starts], value[starts]
        tables.append(dict(zip(COLUMNS, columns, strict=True)))

    finals, zeros = np.flatnonzero(~is_holding & ~kept), np.zeros(len(pieces), np.int64)
    whats, values = np.where(claims.what == says.USED, says.SHRUNK, claims.what), claims.value.copy()
    values[is_use] = np.array(forks)[np.searchsorted(forks, values[is_use])]
    winners = pieces.first_cover(finals)
    what = np.append(whats[finals], -1)[winners]
    add_runs(what >= 0, what, *(np.append(each[finals], 0)[winners] for each in (values, claims.hop)))

    # Totals and bias count the samples that reached a feeder or a stager. A use says that by itself. For
    # the others it is said by a claim with no process, which the final claim on the same priorities
    # overrules.
    held = (claims.what == says.HELD) & ~kept
    fed, staged = (pieces.depth(held & (claims.hop >= hop)) > 0 for hop in (0, 1))
    add_runs(fed & (what < says.SHRUNK), zeros + says.HELD, zeros, staged.astype(np.int64))

    columns = {name: np.concatenate([t[name] for t in tables]).astype(kind) for name, kind in COLUMNS.items()}
    return Claims(claims.puts, claims.offers, claims.arrival, **columns)


def compact(
    pointer: CommitPointer,
    archive: Archive | None,
    segments: Iterable[tuple[FileRef, Segment]],
    settings: LedgerSettings,
    directory: Path,
) -> Generation:
    """`segments` are those after the archive, of which there must be some. It writes in `directory`."""
    number = pointer.archive.manifest.number + 1 if pointer.archive else 1
    facts, keep_from = Facts(archive, number, directory), pointer.first_segment
    segment_bytes, old_parts = archive.manifest.segment_bytes if archive else 0, len(facts.parts)
    unsealed: list[int] = []  # the segments' sizes
    for file, segment in segments:
        facts.add(segment)
        through, segment_bytes = file, segment_bytes + file.nbytes
        unsealed.append(file.nbytes)
        if any(isinstance(entry, SavedMetrics) and entry.log_state for entry in segment.entries):
            keep_from = segment.number
        # Sealing waits for twice the usual size, so that a few segments more do not make a part of their own.
        if (
            sum(unsealed) > 2 * settings.compact_after_mb * MB
            or len(unsealed) == 2 * PART_SEGMENTS
            or facts.is_full
        ):
            facts.seal()
            unsealed = []
            if len(facts.parts) == old_parts + MOST_NEW_PARTS:
                break
    if unsealed:
        facts.seal()
    while settings.shrink_after_s and (due := _due_to_shrink(facts, settings.shrink_after_s)):
        facts.parts[due] = [
            _shrunk(facts, facts.parts[due], facts.parts[: due.start], _forks(facts, pointer))
        ]
        if due.stop - due.start == PARTS_SHRUNK_TOGETHER:
            break  # new segments are waiting

    manifest = Manifest(through, segment_bytes, facts.summary.commit, facts.save(facts.summary), facts.parts)
    data = msgspec.msgpack.encode(manifest)
    file = FileRef("archive", number, checksum(data), len(data))
    (directory / file.name).write_bytes(data)
    new = dict.fromkeys(named for named in (*manifest.files(), file) if named.number == number)
    return Generation(ArchiveRef(file, through.number, keep_from), list(new))


def _due_to_shrink(facts: Facts, after_s: float) -> slice | None:
    """Several parts become one, since a put's claims can be joined only with those in the same part."""
    parts, now = facts.parts, facts.parts[-1].time
    start = stop = sum(part.shrunk for part in parts)
    for part in parts[start : start + PARTS_SHRUNK_TOGETHER]:
        if part.time > now - after_s or part.last_version > facts.summary.committed:
            break
        stop += 1
    overdue = stop > start and parts[start].time < now - 2 * after_s
    return slice(start, stop) if overdue or stop - start == PARTS_SHRUNK_TOGETHER else None


def _forks(facts: Facts, pointer: CommitPointer) -> list[int]:
    named = (version for run in facts.summary.versions for version in (run.last, run.restores, run.continues))
    kept = (each.version for each in pointer.history)
    # The archive may not have come to the latest retrains yet.
    left = (first - 1 for each in pointer.history for first, _ in each.commit.retraining.undone if first)
    return sorted({*filter(None, named), *kept, *left, facts.summary.committed})


def _shrunk(
    facts: Facts, parts: list[ArchivePart], before: list[ArchivePart], forks: list[int]
) -> ArchivePart:
    weights = []
    own: StepsByRank = {}

    def weighed(batch: Claims) -> Claims:
        nonlocal own
        own = cover([*own.items(), *steps_by_rank(batch).items()])
        weights.append(batch.weight)
        return batch

    file = facts.save_claims(map(weighed, facts.map(lambda claims: shrink(claims, forks), parts=parts)))
    joined = replace(
        parts[-1],
        claims=file,
        events=tuple(events for part in parts for events in part.events),
        steps=_covering(part.steps for part in parts),
        ranks=_covering(part.ranks for part in parts),
        weight=sum(weights),
        shrunk=True,
    )
    return facts.indexed(joined, own, before)


def _covering(ranges: Iterable[Range | None]) -> Range | None:
    ends = [end for each in ranges for end in each or ()]
    return (min(ends), max(ends)) if ends else None


def compact_for_keeper(
    run: Run, keeper: int, pointer: CommitPointer, directory: Path | None = None
) -> Generation:
    """Leaves the new files, synced, in that keeper's archive. `directory` is another way to its directory."""
    directory = directory or run.keeper_directory(keeper)
    own, scratch = directory / "archive", directory / SCRATCH
    shutil.rmtree(scratch, ignore_errors=True)
    scratch.mkdir()
    try:
        source = Source.at(run, pointer, keeper)
        segments = source.stream(most=MOST_NEW_PARTS * 2 * PART_SEGMENTS)
        generation = compact(pointer, source.archive(), segments, run.config.ledger, scratch)
        durable.make_folder(own)
        for file in generation.files:
            durable.rename(scratch / file.name, own / file.name)
    finally:
        shutil.rmtree(scratch, ignore_errors=True)
    return generation


def _take_requests(requests: SimpleQueue[bytes]) -> None:
    """The input ends when the keeper has died, or has no more use for this process."""
    with open(0, "rb", closefd=False) as lines:
        for line in lines:
            requests.put(line)
    os._exit(0)


def main(directory: str, keeper: str, niceness: str = "10") -> None:
    os.nice(int(niceness))
    if not NATIVE:
        print("The ledger's native decoder was not built, so compaction is slow.", file=sys.stderr)
    collect_garbage_rarely()
    requests: SimpleQueue[bytes] = SimpleQueue()
    threading.Thread(target=_take_requests, args=(requests,), daemon=True).start()
    try:
        run = Run.open(directory)
        # As in storage/disk.py, a directory that is moved to the keeper's path is never written in.
        own = Path(f"/proc/self/fd/{os.open(run.keeper_directory(int(keeper)), os.O_RDONLY)}")
        while True:
            pointer = CommitPointer.from_json(requests.get().rstrip())
            generation = compact_for_keeper(run, int(keeper), pointer, own)
            print(msgspec.json.encode(generation).decode(), flush=True)
    except (HeadraceError, OSError) as error:
        sys.exit(f"Cannot compact the ledger: {error}")


if __name__ == "__main__":
    main(*sys.argv[1:])
