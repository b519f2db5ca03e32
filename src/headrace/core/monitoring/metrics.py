"""Metrics, for people to look at: what each stager reports, and a whole run's history in bounded size.

Nothing is decided by them. A stager's metrics travel with its event batches, about twice a second, and never
with a round's messages.

The history's series follow from the ledger's entries alone. Each has a fixed number of bins, which double in
width when they run out. Beside them it has the current state of the processes, as the leader last measured
it, and its measurements by the clock. Now and then the leader files the whole history as a `SavedMetrics`
entry. So the next leader, or a reader of a run that is down, gets it back from the last of those and the few
entries after it. Only the measurements since then are lost.
"""

import math
import zlib
from collections.abc import Sequence
from typing import Annotated, Literal, get_args

import msgspec
from msgspec import Meta, Struct, field
from pyroaring import BitMap

from headrace.core.bounds import Amount, Int31, Name, Seconds
from headrace.core.monitoring.divergence import LossWatch
from headrace.core.monitoring.measures import MOST_METRICS, CostlyLine, keep_latest
from headrace.core.monitoring.overflows import OverflowRecord
from headrace.core.stored import migrations
from headrace.core.stored.records import (
    NOT_BLOCKED,
    Blocked,
    Commit,
    Entry,
    EventBatch,
    Phase,
    PhaseChange,
    SavedMetrics,
    Version,
    inflate,
    scores_in,
)

# What a stager reports.

TrainerState = Literal["training", "waiting", "catching_up", "slow", "silent"]
# Time is "replaying" as far as replayed samples stood in for fresh ones, whether in computing or in a round.
# It is "between" from when `step` returns until the loop takes a batch that is ready for it.
Activity = Literal["computing", "exchanging", "starved", "replaying", "between"]
ACTIVITIES: tuple[Activity, ...] = get_args(Activity)
MOST_FAILED_CARDS = 4
MOST_NAMED = 4  # puts, by one stager
NamedPuts = Annotated[tuple[tuple[int, Int31, str], ...], Meta(max_length=MOST_NAMED)]  # step, rank and kind


LONGEST_PLACE, MOST_PLACES = 96, 64
Place = Annotated[str, Meta(max_length=LONGEST_PLACE)]
Workplace = tuple[Place, Place]  # a process's devices and its cores: see trainer/workplace.py
Workplaces = Annotated[tuple[Workplace, ...], Meta(max_length=MOST_PLACES)]  # a team has several


class TrainerMetrics(Struct, array_like=True, gc=False):
    id: int
    name: Name
    state: TrainerState
    version: int  # -1 while it holds none
    silent_s: Seconds
    compute_s: Seconds  # for a batch, lately
    batch_share: Amount  # below 1 if its batches were cut so that it keeps up
    # A byte for each of ACTIVITIES: the percentage of its time lately. For the rest it was late or behind.
    time_percent: Annotated[bytes, Meta(max_length=len(ACTIVITIES))] = b""
    workplaces: Workplaces = ()
    costly: CostlyLine | None = None


class StagerMetrics(Struct, array_like=True):
    trainers: list[TrainerMetrics]
    spent_s: dict[Activity, Seconds]  # by its trainers together, since its last metrics
    unseen: Amount  # how full that buffer was, at its fullest since then
    reservoir: Amount
    transit_s: Amount  # the age of the oldest block that arrived since then
    sockets: Int31
    unseen_mb: Amount = 0.0  # the sizes of the two buffers
    reservoir_mb: Amount = 0.0
    failed_cards: Annotated[tuple[Name, ...], Meta(max_length=MOST_FAILED_CARDS)] = ()  # as in Host
    non_finite: NamedPuts = ()  # the first of each guilty source: see stager/samples/non_finite.py
    fatal: NamedPuts = ()  # the latest with samples that were dropped as that
    non_finite_ranks: Int31 = 0  # of all guilty sources, named or not


# The history.

BLOCK_BINS, CURVE_BINS, MAP_COLUMNS, MAP_ROWS = 1024, 512, 128, 32
USER_CURVE_BINS = 128  # fewer, since there may be many such curves
MOST_RESTORES = 32
MOST_PERIODS, SHORTEST_PERIOD_S = 300, 1.0


class Blocks(Struct, array_like=True):
    """The longest that any rank was blocked, by step."""

    width: int = 1
    bins: dict[int, Blocked] = field(default_factory=dict)
    unexcused: Blocked | None = None  # see worst_unexcused. Older runs do not say.
    latest: Blocked | None = None  # the worst of the step that was put last, which need not be the highest

    @property
    def worst(self) -> Blocked:
        return max(self.bins.values(), default=NOT_BLOCKED)

    @property
    def worst_unexcused(self) -> Blocked:
        """Less waits for a core: the figure that must be within the limit for P1 to be shown."""
        return self.unexcused or self.worst

    def note_unexcused(self, block: Blocked) -> None:
        """Call it before its raw time is added."""
        self.unexcused = max(self.worst_unexcused, block)

    def note_latest(self, blocks: Sequence[Blocked]) -> None:
        """Takes one feeder's news, in the order of the puts."""
        if blocks:
            _, step, _ = blocks[-1]
            self.latest = max(block for block in (*blocks, self.latest) if block and block[1] == step)

    def add(self, blocked_ms: float, step: int, rank: int) -> None:
        self._keep_worst((blocked_ms, step, rank))
        while len(self.bins) > BLOCK_BINS:
            before, self.bins, self.width = self.bins, {}, 2 * self.width
            for block in before.values():
                self._keep_worst(block)

    def _keep_worst(self, block: Blocked) -> None:
        _, step, _ = block
        key = step // self.width
        self.bins[key] = max(block, self.bins.get(key, block))


class Curve(Struct, array_like=True):
    """A loss, or one of the user's metrics, by version."""

    width: int = 1
    bins: dict[int, tuple[int, float, float]] = field(default_factory=dict)  # last version, sum, weight

    def add(self, version: int, loss: float, weight: float = 1.0, most_bins: int = CURVE_BINS) -> None:
        if math.isfinite(loss * weight) and weight > 0:
            self._pool(version, loss * weight, weight)
        while len(self.bins) > most_bins:
            before, self.bins, self.width = self.bins, {}, 2 * self.width
            for pooled in before.values():
                self._pool(*pooled)

    def forget(self, version: int) -> None:
        """With the versions that share its bin, as a pooled value cannot be taken apart."""
        if self.bins.get(version // self.width, (-1,))[0] >= version:
            del self.bins[version // self.width]

    def points(self) -> list[tuple[int, float]]:
        return sorted((version, total / weight) for version, total, weight in self.bins.values())

    def _pool(self, version: int, total: float, weight: float) -> None:
        last, earlier, weighed = self.bins.get(version // self.width, (version, 0.0, 0.0))
        self.bins[version // self.width] = max(last, version), earlier + total, weighed + weight


class Coverage(Struct, array_like=True):
    """Samples offered and kept, by a stretch of steps (a column) and a band of ranks (a row)."""

    steps: int = 1
    ranks: int = 1
    last_rank: int = 0
    columns: dict[int, dict[int, tuple[float, float]]] = field(default_factory=dict)

    def add(self, step: int, rank: int, offered: float, kept: float) -> None:
        if rank > self.last_rank:
            self.last_rank = rank
        while rank // self.ranks >= MAP_ROWS:
            self._coarsen(1, 2)
        self._pool(step // self.steps, rank // self.ranks, offered, kept)
        while len(self.columns) > MAP_COLUMNS:
            self._coarsen(2, 1)

    def _coarsen(self, steps: int, ranks: int) -> None:
        before, self.columns = self.columns, {}
        self.steps, self.ranks = self.steps * steps, self.ranks * ranks
        for column, cells in before.items():
            for row, cell in cells.items():
                self._pool(column // steps, row // ranks, *cell)

    def _pool(self, column: int, row: int, offered: float, kept: float) -> None:
        cells = self.columns.setdefault(column, {})
        before = cells.get(row, (0.0, 0.0))
        cells[row] = before[0] + offered, before[1] + kept


class UpdateRate(Struct, array_like=True):
    """The updates so far, and the gaps between them. The time for which a run was closed is no gap."""

    updates: int = 0
    fresh: int = 0
    fresh_bytes: int = 0
    gaps: int = 0
    gaps_s: float = 0.0
    last_time: float | None = None

    def add(self, update: Version) -> None:
        self.updates += 1
        self.fresh += sum(partial.fresh for partial in update.partials)
        self.fresh_bytes += sum(partial.fresh_bytes for partial in update.partials)
        if self.last_time is not None:
            self.gaps += 1
            self.gaps_s += max(0.0, update.time - self.last_time)  # keepers' clocks may differ
        self.last_time = update.time


class Period(Struct, array_like=True):
    """What happened between two times on the leader's clock. Whole numbers take a third of the bytes."""

    start_ms: int  # since the epoch
    end_ms: int
    measured_ms: int  # less than the difference if no keeper was in charge for part of it
    version: int  # at its end
    trainers: int  # the fewest that took part
    blocked_us: int  # the worst
    offered: int
    used: int
    versions: int
    loss: float  # the mean of those versions'
    spent_ms: list[int]  # by all trainers, in each of ACTIVITIES

    def then(self, later: "Period") -> "Period":
        versions = self.versions + later.versions
        return Period(
            self.start_ms,
            later.end_ms,
            self.measured_ms + later.measured_ms,
            later.version,
            min(self.trainers, later.trainers),
            max(self.blocked_us, later.blocked_us),
            self.offered + later.offered,
            self.used + later.used,
            versions,
            (self.loss * self.versions + later.loss * later.versions) / max(1, versions),
            [a + b for a, b in zip(self.spent_ms, later.spent_ms, strict=True)],
        )


class Periods(Struct, array_like=True):
    """The run by the clock. Periods grow with their age, so the last minutes stay sharp in a run of days."""

    all: list[Period] = field(default_factory=list)

    def add(self, period: Period) -> None:
        periods = self.all
        last = periods[-1] if periods else None
        is_next = last and abs(period.start_ms - last.end_ms) < 1000 * SHORTEST_PERIOD_S
        if last and is_next and last.measured_ms < 1000 * SHORTEST_PERIOD_S:
            periods[-1] = last.then(period)
        else:
            periods.append(period)

        def length_for_its_age(first: int) -> float:
            start_ms, end_ms = periods[first].start_ms, periods[first + 1].end_ms
            return (end_ms - start_ms) / (abs(period.end_ms - end_ms) + 60_000)

        if len(periods) > MOST_PERIODS:
            first = min(range(len(periods) - 2), key=length_for_its_age)
            periods[first : first + 2] = [periods[first].then(periods[first + 1])]


class Node(Struct, array_like=True):
    """A stager, with its trainers."""

    name: str
    group: int
    metrics: StagerMetrics
    suspected: bool = False


class GoneTrainer(Struct, array_like=True):
    trainer: TrainerMetrics  # as it was last seen
    node: str
    group: int
    time: float


class Loss(Struct, array_like=True):
    role: Literal["feeder", "stager"]
    name: str
    time: float


class Interval(Struct, array_like=True):
    """What happened in some length of time."""

    seconds: float = 0.0
    counts: dict[str, int] = field(default_factory=dict)  # as LogState.counts, with "versions"
    spent_s: dict[Activity, float] = field(default_factory=dict)  # by all trainers together
    transit_s: float = 0.0  # the usual time from a put to a stager
    blocked: Blocked = NOT_BLOCKED  # the worst, less waits for a core


class CurrentState(Struct):
    time: float = 0.0
    nodes: dict[int, Node] = field(default_factory=dict)
    gone: dict[int, GoneTrainer] = field(default_factory=dict)  # trainers that nobody has replaced
    losses: list[Loss] = field(default_factory=list)  # the latest few
    lately: Interval = field(default_factory=Interval)
    overall: Interval = field(default_factory=Interval)  # its times are of when ranks were putting
    step_s: float = 0.0
    model_bytes: int = 0  # of a gradient, as it travels
    missing_ranks: int = 0  # opened, and neither running nor finished
    unaccounted: int = 0
    version_age_s: float = 0.0
    commit_age_s: float = 0.0
    congested: bool = False  # see CommitLog
    sockets: dict[str, tuple[int, int]] = field(default_factory=dict)  # a role's busiest: now, and ever
    swap_s: float = 0.0  # what etcd usually takes to decide a version
    sync_s: float = 0.0  # and the leader's disk for one sync
    longer: Interval | None = None  # than `lately`, for the share that is shed


class SinceOpened(Struct, array_like=True):
    """What decides whether a run has succeeded, counted from when it was begun or last resumed."""

    offered: bool = False
    updated: bool = False  # a gradient was applied, and has not been undone
    stopping: bool = False  # the stream has ended, so a rank that is killed once it knows has not failed
    failed: bytes = BitMap().serialize()
    first_update: int = 0  # the version that made `updated` true
    unordered: bytes = BitMap().serialize()
    unread_start: bool = False  # some rank opened and closed before a feeder could send any of its samples

    @property
    def unordered_ranks(self) -> list[int]:
        """Those with two starts that went differently, of which nobody can tell the later."""
        return list(BitMap.deserialize(self.unordered))

    @property
    def failed_ranks(self) -> list[int]:
        """Those that died or aborted, and have not started again."""
        return list(BitMap.deserialize(self.failed))

    def enter(self, entry: Entry) -> None:
        if isinstance(entry, EventBatch):
            self.offered |= entry.counts.get("offered", 0) > 0
            self.unread_start |= entry.counts.get("unread_starts", 0) > 0
            if entry.latest:
                settled = BitMap.deserialize(self.unordered) - BitMap(rank for rank, _ in entry.latest)
                self.unordered = (settled | BitMap(entry.unordered_ranks)).serialize()
            if entry.opened_ranks or entry.finished_ranks or entry.failed_ranks:
                failed = BitMap.deserialize(self.failed) - BitMap(entry.opened_ranks + entry.finished_ranks)
                self.failed = (
                    failed | BitMap(entry.failed_unasked if self.stopping else entry.failed_ranks)
                ).serialize()
        elif isinstance(entry, Version):
            if entry.decision.restores is not None:
                self.updated &= entry.decision.restores >= self.first_update
            elif not self.updated:
                self.updated, self.first_update = True, entry.decision.version
        elif isinstance(entry, PhaseChange):
            self.stopping = entry.phase is not Phase.RUNNING


class MetricsHistory(Struct):
    blocks: Blocks = field(default_factory=Blocks)
    coverage: Coverage = field(default_factory=Coverage)
    training: Curve = field(default_factory=Curve)
    held_out: Curve = field(default_factory=Curve)
    pace: UpdateRate = field(default_factory=UpdateRate)
    restores: list[int] = field(default_factory=list)
    current: CurrentState = field(default_factory=CurrentState)
    since_opened: SinceOpened = field(default_factory=SinceOpened)
    user_metrics: dict[str, Curve] = field(default_factory=dict)
    periods: Periods = field(default_factory=Periods)
    loss_watch: LossWatch = field(default_factory=LossWatch)
    scores: dict[str, Curve] = field(default_factory=dict)
    overflows: OverflowRecord = field(default_factory=OverflowRecord)
    format: int = migrations.FORMAT

    def enter(self, entry: Entry) -> None:
        if isinstance(entry, EventBatch) and not entry.scores:  # nearly all entries: thousands a second
            self.since_opened.enter(entry)
            self.overflows.enter(entry)
            return self._enter_puts(entry)
        for name, named in scores_in(entry):
            curve = self.scores.get(name) or Curve()
            curve.add(named.version, named.value, named.weight, USER_CURVE_BINS)
            keep_latest(self.scores, [(name, curve)])
        if isinstance(entry, PhaseChange) and entry.phase is Phase.RUNNING:
            self.since_opened = SinceOpened()
        self.since_opened.enter(entry)
        self.overflows.enter(entry)
        if isinstance(entry, Version):
            self.loss_watch.enter(entry.decision)
        if isinstance(entry, EventBatch):
            self._enter_puts(entry)
            for score in entry.scores:
                self.held_out.add(score.version, score.loss, score.weight)
        elif isinstance(entry, Version) and entry.decision.restores is None:
            self.training.add(entry.decision.version, entry.decision.loss)
            self.pace.add(entry)
            for name, value in entry.decision.metrics[-MOST_METRICS:]:
                curve = self.user_metrics.get(name) or Curve()
                curve.add(entry.decision.version, value, most_bins=USER_CURVE_BINS)
                keep_latest(self.user_metrics, [(name, curve)])
        elif isinstance(entry, Version) and entry.decision.follows < entry.decision.version - 1:
            self.restores = [*self.restores, entry.decision.version][-MOST_RESTORES:]
        elif isinstance(entry, Commit) and entry.overrules:  # what was scored were other weights
            self.held_out.forget(entry.file.number)
        elif isinstance(entry, PhaseChange) and entry.phase is Phase.CLOSED:
            self.pace.last_time = None

    def _enter_puts(self, batch: EventBatch) -> None:
        if batch.puts or batch.unexcused or self.blocks.unexcused is None:
            blocks = [(ms, step, rank) for rank, step, _, _, ms in batch.puts]
            self.blocks.note_unexcused(batch.unexcused or max(blocks, default=NOT_BLOCKED))
            self.blocks.note_latest(blocks)
            for block in {block[1]: block for block in sorted(blocks)}.values():  # each step's worst
                self.blocks.add(*block)
            for rank, step, offered, kept, _ in batch.puts:
                self.coverage.add(step, rank, offered, kept)

    def pack(self) -> bytes:
        return msgspec.msgpack.encode(self)

    def remember(self, log_state: dict[str, bytes]) -> SavedMetrics:
        return SavedMetrics(zlib.compress(self.pack(), 1), log_state)

    @staticmethod
    def unpack(packed: bytes) -> "MetricsHistory":
        return migrations.decode(packed, MetricsHistory)

    @staticmethod
    def recall(entries: Sequence[Entry]) -> "MetricsHistory":
        """From the end of a ledger. It is only for looking at, so one that makes no sense starts afresh."""
        metrics_history, since = MetricsHistory(), 0
        for position in reversed(range(len(entries))):
            if isinstance(entry := entries[position], SavedMetrics):
                try:
                    metrics_history, since = MetricsHistory.unpack(inflate(entry.metrics_history)), position
                except (ValueError, msgspec.MsgspecError):
                    continue
                break
        for entry in entries[since:]:
            metrics_history.enter(entry)
        return metrics_history
