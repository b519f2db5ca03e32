"""Everything that a ledger says, wherever it lies: in the archive's parts, or in the segments after them.

The audit, status, fates and the export all read through this, and so does compaction. Segments are folded
in memory. When they come to too much, they are *sealed* as one more part in a scratch directory, which is
also how compaction makes the archive's parts. Claims come out in batches of whole steps or ranks, so memory
does not depend on the length of the run.
"""

import gc
import os
import resource
import tempfile
import threading
import weakref
import zlib
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import msgspec
import numpy as np

from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.samples import PutId
from headrace.core.stored import migrations
from headrace.core.stored.archive import Archive, ArchivePart
from headrace.core.stored.records import FileRef, Segment, inflate
from headrace.ledger import step_index
from headrace.ledger.claims import PUT_WEIGHT, Claims
from headrace.ledger.fold import Events, Fold, Summary
from headrace.ledger.step_index import StepIndex, StepsByRank
from headrace.ledger.threads import ReadingThreads

if TYPE_CHECKING:
    from headrace.ledger.parquet import Engine

BATCH_WEIGHT = 1 << 20  # judging a batch takes some 200 bytes for each
SEAL_WEIGHT = 16 << 20
SMALL_EVENTS_BYTES = 8 << 20
MOST_THREADS = 8

Range = tuple[int, int]  # with both ends
EVERY: Range = (-(1 << 63), (1 << 63) - 1)
T = TypeVar("T")


class Facts:
    def __init__(
        self,
        archive: Archive | None,
        generation: int = 0,
        scratch: Path | None = None,
        only_rank: int | None = None,
    ) -> None:
        """Files that are written here carry `generation`, and lie in `scratch` or else a temporary place.

        With `only_rank`, the segments' claims on other ranks' puts are left out, which saves time.
        """
        self._only_rank = only_rank
        self._archive, self._generation, self._scratch = archive, generation, scratch
        self._paths: dict[FileRef, Path] = {}  # of copies that have been checked
        self._written: dict[FileRef, Path] = {}
        self._pinned: dict[FileRef, Path] = {}
        self._lock = threading.RLock()
        self.parts = list(archive.manifest.parts) if archive else []
        self.summary = self._load(archive.manifest.summary, Summary) if archive else Summary()
        self._fold, self._time = Fold(self.summary, only_rank), 0.0
        self._preloaded: list[Events] = []

    def add(self, segment: Segment) -> None:
        """Give each segment after the archive once, in order. Call `finish` or `seal` before any question."""
        self._fold.add(segment)
        self._time = segment.time

    def finish(self) -> None:
        self._fold.finish()

    @property
    def is_full(self) -> bool:
        return self._fold.weight > SEAL_WEIGHT

    def seal(self) -> None:
        """Moves what is in memory into a new part."""
        self.finish()
        claims = self._recent
        with ReadingThreads(1) as writer:  # sorting and writing mostly leave the interpreter lock free
            written = writer.submit(self.save_claims, iter([claims]))
            events, unoffered = self.save(self._fold.events), self.unoffered()
        del self._recent
        self.summary.unoffered = sorted(unoffered, key=msgspec.structs.astuple)
        self.summary.arrivals = max(claims.arrival, default=self.summary.arrivals) + 1
        steps, ranks = (
            (int(own.min()), int(own.max())) if claims.puts else None for own in (claims.steps, claims.ranks)
        )
        last = self.summary.latest, self.summary.segment, self._time
        part = ArchivePart(written.result(), (events,), steps, ranks, claims.weight, *last)
        self.parts.append(self.indexed(part, steps_by_rank(claims), self.parts))
        self._fold = Fold(self.summary, self._only_rank)

    def indexed(self, part: ArchivePart, own: StepsByRank, before: Sequence[ArchivePart]) -> ArchivePart:
        """The part with an index, if it needs one in the place after those."""
        needed = step_index.is_needed(part.steps, before)
        index = self.save(step_index.build(own, before, self._load_index)) if needed else None
        return msgspec.structs.replace(part, index=index)

    def preload(self) -> None:
        """Reads a small archive whole, so that later questions need neither its files nor its keepers."""
        files = [file for part in self.parts for file in part.events]
        small = sum(part.weight for part in self.parts) <= BATCH_WEIGHT
        if self.parts and small and sum(file.nbytes for file in files) <= SMALL_EVENTS_BYTES:
            self._preloaded = [self._load(file, Events) for file in files]
            self._recent, self.parts = self.select(EVERY, EVERY), []
            self.summary.unoffered = []

    @property
    def is_one_batch(self) -> bool:
        return not self.parts and self._recent.weight <= BATCH_WEIGHT

    def events(self) -> Iterator[Events]:
        """In the ledger's order."""
        yield from self._preloaded
        for part in self.parts:
            for file in part.events:
                yield self._load(file, Events)
        yield self._fold.events

    def puts(self) -> set[PutId]:
        return {
            *self._recent.puts,
            *self._ask(self.parts, EVERY, lambda e, paths: e.puts(paths), list[PutId]()),
        }

    def unoffered(self) -> set[PutId]:
        """The puts that have no Offered row."""
        recent = list(zip(self._recent.puts, self._recent.offers, strict=True))
        puts = {put for put, offer in recent if offer is None}
        # An Offered row names its incarnation, so none lies in a part from before that began. This keeps a
        # run whose ranks start again and again from step 0 from reading ever more parts.
        lives = self.summary.incarnations
        began = {
            (put.step, life.began_by) for put in puts if (life := lives.get((put.rank, put.incarnation)))
        }
        steps, since = {step for step, _ in began}, min((segment for _, segment in began), default=0)
        ends = min(steps, default=0), max(steps, default=0)

        def may_have(part: ArchivePart) -> bool:
            is_near = part.last_segment >= since and _meets(part.steps, ends)
            return is_near and any(_meets(part.steps, (step, step)) for step in steps)

        def has(own: StepsByRank) -> bool:
            return any(_meets(own.get(put.rank), (put.step, put.step)) for put in puts)

        parts = step_index.search(self.parts, may_have, has, self._load_index)
        puts -= set(self._ask(parts, EVERY, lambda e, paths: e.offered_puts(paths, steps), list[PutId]()))
        return puts | set(self.summary.unoffered) - {put for put, offer in recent if offer}

    def select(self, steps: Range, ranks: Range, parts: Sequence[ArchivePart] | None = None) -> Claims:
        """All that is said of the puts in both ranges, or else all that the given parts say."""
        recent = self._recent
        chosen = _within(recent.steps, steps) & _within(recent.ranks, ranks) & (parts is None)
        recent, parts = recent.of_puts(chosen), self._having(steps, ranks) if parts is None else parts
        parts = [part for part in parts if _meets(part.ranks, ranks)]
        older = self._ask(parts, steps, lambda e, paths: e.claims(paths, steps, ranks), None)
        return recent if older is None else Claims.merged([older, recent])

    def map(
        self,
        work: Callable[[Claims], T],
        wanted: Callable[[int], bool] = lambda step: True,
        parts: Sequence[ArchivePart] | None = None,
    ) -> Iterator[T]:
        """Works on several batches at once, and gives the results in order of step and rank.

        All that one rank put for one step is in one batch. Steps that are not `wanted` may be left out.
        """

        def load_and_work(steps: Range, ranks: Range) -> T:
            return work(self.select(steps, ranks, parts))

        threads = min(MOST_THREADS, len(os.sched_getaffinity(0)))
        with ReadingThreads(threads) as pool:
            running: deque[Future[T]] = deque()
            for batch in self._plan(wanted, parts):
                running.append(pool.submit(load_and_work, *batch))
                if len(running) > threads:
                    yield running.popleft().result()
            while running:
                yield running.popleft().result()

    def pin(self) -> None:
        """Keeps open the parts that keepers may replace with shrunk ones, so that they can still be read."""
        room = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2
        for part in [part for part in self.parts if not part.shrunk][:room]:
            with self._lock, suppress(OSError):
                if part.claims not in self._pinned:
                    descriptor = os.open(self._path(part.claims), os.O_RDONLY)
                    weakref.finalize(self, os.close, descriptor)
                    self._pinned[part.claims] = Path(f"/proc/self/fd/{descriptor}")

    def save(self, content: msgspec.Struct) -> FileRef:
        (draft := self._directory / "draft").write_bytes(zlib.compress(msgspec.msgpack.encode(content), 1))
        return self._name(draft)

    def save_claims(self, batches: Iterator[Claims]) -> FileRef:
        from headrace.ledger.parquet import write_claims

        write_claims(draft := self._directory / "claims-draft", batches)
        return self._name(draft)

    def _name(self, draft: Path) -> FileRef:
        data = draft.read_bytes()
        file = FileRef("archive", self._generation, checksum(data), len(data))
        self._written[file] = draft.replace(draft.with_name(file.name))
        return file

    @cached_property
    def _recent(self) -> Claims:
        """The claims that are in no part."""
        return self._fold.claims.build(self.summary.arrivals)

    def _having(self, steps: Range, ranks: Range) -> Sequence[ArchivePart]:
        def may_have(part: ArchivePart) -> bool:
            return _meets(part.steps, steps) and _meets(part.ranks, ranks)

        def has(own: StepsByRank) -> bool:
            return any(ranks[0] <= rank <= ranks[1] and _meets(its, steps) for rank, its in own.items())

        if ranks == EVERY:  # as in a pass over the whole run, which reads every part anyway
            return self.parts
        return step_index.search(self.parts, may_have, has, self._load_index)

    def _load_index(self, file: FileRef) -> StepIndex | None:
        """An index only saves time, and shrinking removes it under an open reader: the part is then read."""
        try:
            return self._load(file, StepIndex)
        except HeadraceError:
            return None

    def _plan(
        self, wanted: Callable[[int], bool], parts: Sequence[ArchivePart] | None
    ) -> Iterator[tuple[Range, Range]]:
        by_step = self._weights("step", EVERY, parts)
        for steps in _cut(by_step, wanted):
            if by_step[steps[0]] <= BATCH_WEIGHT:
                yield steps, EVERY
            else:
                yield from ((steps, ranks) for ranks in _cut(self._weights("rank", steps, parts)))

    def _weights(self, by: str, steps: Range, parts: Sequence[ArchivePart] | None) -> Counter[int]:
        asked = self.parts if parts is None else parts
        weights = Counter(
            self._ask(asked, steps, lambda e, paths: e.weights(paths, by, steps), dict[int, int]())
        )
        if parts is None:
            recent = self._recent
            own, chosen = np.bincount(recent.put, minlength=len(recent.puts)), _within(recent.steps, steps)
            keys = recent.steps if by == "step" else recent.ranks
            for key, claims in zip(keys[chosen].tolist(), own[chosen].tolist(), strict=True):
                weights[key] += claims + PUT_WEIGHT
        return weights

    def _ask(
        self,
        parts: Sequence[ArchivePart],
        steps: Range,
        query: Callable[["Engine", list[Path]], T],
        nothing: T,
    ) -> T:
        """Puts a query to those of the parts that may have puts of these steps."""
        files = [part.claims for part in parts if _meets(part.steps, steps)]
        if not files:
            return nothing
        with self._lock:
            engine = self._engine
        try:
            return query(engine, [self._path(file) for file in files])
        except OSError:  # a copy has been damaged or deleted since it was checked, and there may be another
            for file in files:
                self._paths.pop(file, None)
        try:
            return query(engine, [self._path(file) for file in files])
        except OSError as error:
            raise HeadraceError(f"Cannot read the ledger's archive ({error}): try again.") from None

    @cached_property
    def _engine(self) -> "Engine":
        from headrace.ledger.parquet import Engine

        return Engine()

    def _path(self, file: FileRef) -> Path:
        with self._lock:
            if path := self._written.get(file) or self._pinned.get(file) or self._paths.get(file):
                return path
            assert self._archive is not None
            if (path := self._archive.locate(file)) is None:
                (path := self._directory / f"fetched-{file.name}").write_bytes(self._archive.read(file))
            self._paths[file] = path
            return path

    def _load(self, file: FileRef, kind: type[T]) -> T:
        with self._lock:
            path = self._written.get(file)
            data = self._archive.read(file) if self._archive and not path else self._path(file).read_bytes()
        try:
            return migrations.decode(inflate(data), kind)
        except (ValueError, msgspec.MsgspecError) as error:
            raise HeadraceError(
                f"Archive file {file.name} of the ledger makes no sense ({error}): "
                "read it with the version of Headrace that wrote it."
            ) from None

    @property
    def _directory(self) -> Path:
        with self._lock:
            if self._scratch is None:
                self._temporary = tempfile.TemporaryDirectory(prefix="headrace-ledger-")  # lives as this does
                self._scratch = Path(self._temporary.name)
            return self._scratch


def steps_by_rank(claims: Claims) -> StepsByRank:
    return step_index.cover((put.rank, (put.step, put.step)) for put in claims.puts)


def collect_garbage_rarely() -> None:
    """For a process that does nothing but read the ledger.

    Records are many objects in no cycle. By default Python's collector walks them again and again, for a
    fifth of the time that a fate or an audit takes.
    """
    gc.set_threshold(1_000_000)


def _meets(own: Range | None, asked: Range) -> bool:
    return own is not None and own[0] <= asked[1] and asked[0] <= own[1]


def _within(column: np.typing.NDArray[np.int64], ends: Range) -> np.typing.NDArray[np.bool_]:
    return (ends[0] <= column) & (column <= ends[1])


def _cut(weights: dict[int, int], wanted: Callable[[int], bool] = lambda key: True) -> Iterator[Range]:
    """Ranges that cover the wanted keys. Each is one key, or weighs at most a batch with all in it."""
    ends: Range | None = None
    total = 0
    for key in sorted(weights):
        total += weights[key]
        if wanted(key):
            if ends and total > BATCH_WEIGHT:
                yield ends
                ends = None
            ends, total = ((ends[0], key), total) if ends else ((key, key), weights[key])
    if ends:
        yield ends
