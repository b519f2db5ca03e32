"""The commit log: the leader's only way to make anything durable, by one swap of the commit pointer at a
time.

A version goes into etcd in the swap that decides it, with its rows' rosters as their relays packed them. They
are folded into the log state once the rows have been told.

Every other entry waits for the next segment, which is synced on two keepers and then named in a swap. That
swap also deletes from etcd the versions that the segment holds. A segment is *published* once two keepers
have written the new commit pointer on their own disks, so that it can be found even when etcd is down.

A version must never exist without its receipts (I15). Small ones go with it. Large ones go ahead in a
segment (receipts.py), and the version waits for that segment to be named.

This machine alone changes the log state (log_state.py). The leader's other machines read it, and ask for
changes through effects that are events here.
"""

from collections import OrderedDict, deque
from dataclasses import dataclass
from enum import Enum, auto
from itertools import islice

from msgspec import msgpack
from msgspec.structs import replace

from headrace.core.columns import checksum
from headrace.core.layout import Layout
from headrace.core.messages.rosters import receipts_in
from headrace.core.settings.config import TrainingSettings
from headrace.core.stored import migrations
from headrace.core.stored.records import (
    MARKS,
    MOST_TERM_STARTS,
    Commit,
    CommitPointer,
    DecidedVersion,
    Decision,
    EarlierRun,
    Entry,
    Evaluated,
    EventBatch,
    FileRef,
    KeptCheckpoint,
    Phase,
    PhaseChange,
    Receipts,
    Scored,
    Segment,
    TermStart,
    Version,
    scores_in,
)
from headrace.protocol.effects import FileReceipts, Then
from headrace.protocol.log.checkpoint_history import CheckpointHistory
from headrace.protocol.log.commit_log_events import (
    Append,
    AwaitCopies,
    BatchesArrived,
    BeginTrainingOn,
    CallOff,
    Change,
    ChangeDone,
    CompleteChange,
    Confirm,
    CutTrainingOn,
    Decide,
    FileIfAsked,
    FileSegment,
    KeepCheckpoint,
    KeepForScorer,
    LogEffect,
    LogEvent,
    NameArchive,
    NoteCopies,
    NoteLeaving,
    NoteLostNode,
    NoteRelays,
    NoteRoom,
    NoteTrainingOn,
    Published,
    RecordDigest,
    Resign,
    SegmentStored,
    SetKeepRate,
    SetLayout,
    SetStop,
    StoreSegment,
    SwapDue,
    SwapLater,
    TermBegan,
    TermEnded,
    VersionLanded,
)
from headrace.protocol.log.log_state import LogState
from headrace.protocol.log.peers import Learn, PointerCopied
from headrace.protocol.log.receipts import FiledReceipts
from headrace.protocol.log.swap import (
    POINTER_KEY,
    CompareAndSwap,
    Contents,
    SwapEnded,
    SwapTiming,
    checksums_of,
    combined,
)
from headrace.protocol.run.rank_order import RankOrder

VERSION_PREFIX = "version/"
MOST_CALLED_OFF = 16
MAX_UNARCHIVED_VERSIONS = 256
MAX_STATES = 1 << 16
MAX_UNFILED_BYTES = 128 << 20


class SwapPhase(Enum):
    IDLE = auto()
    SWAPPING = auto()  # etcd has been asked
    COMPLETING = auto()  # it has agreed, and the swap's changes are reported one by one
    STOPPED = auto()  # the term is over


@dataclass(frozen=True)
class PublishedState:
    """What is on two keepers' disks, and so may be shown to other processes."""

    pointer: CommitPointer
    layout: Layout
    event_batches: dict[int, int]  # each writer's last durable event batch


@dataclass(slots=True)
class _Filing:
    """A segment between being closed and being named. It is also the change that names it."""

    file: FileRef
    entries: list[Entry]
    attendance: bytes
    last_start: int
    log_state: dict[str, bytes]  # the keys in etcd that have changed since the segment before
    archived: list[str]  # the keys of its versions
    history: tuple[KeptCheckpoint, ...]


class CommitLog:
    def __init__(
        self, contents: Contents, settings: TrainingSettings, now: float, earlier: tuple[EarlierRun, ...] = ()
    ) -> None:
        """`contents` is etcd as the swap that began this term left it. `earlier` is as in CommitPointer."""
        (self._revision, keys), self._earlier, self._has_filed = contents, earlier, False
        self.pointer = migrations.decode(keys[POINTER_KEY], CommitPointer)
        self.log_state = LogState.unpack(keys)
        used, scores = self.log_state.used_by_commit, self.log_state.scores.values()
        self.history = CheckpointHistory(self.pointer, used, scores, settings, self.log_state.restore, now)
        self.history.note_losses(self.log_state.losses)
        for version in self.log_state.grades.versions:
            self.history.note_grade(self.log_state.grades.of(version))
        self._rank_order = RankOrder(self.log_state)
        self.published: PublishedState | None = None
        self.commit_at_start: Commit | None = None  # as in Peers
        self.phase, self.swapped_at, self.timing = SwapPhase.IDLE, now, SwapTiming()
        self.filed_bytes = 0  # of this term's segments
        self.states: OrderedDict[int, int] = OrderedDict()  # the digests of the versions before, if seen here
        self._fresh: deque[int] = deque(maxlen=MAX_STATES)  # the fresh samples of each of the latest versions
        self._news: list[Entry] = []
        self._copies = self.pointer.copies
        # The next segment.
        self._entries: list[Entry] = []
        self._unfiled_bytes = 0
        # The segments that take the latest layout, terms of a stop and history, even with no entries.
        self._layout_in = self._stop_in = self._history_in = 0
        self._leaving_in = 0  # likewise, the latest `NoteLeaving`
        self._asked_to_file = False  # while the one before was on its way
        # The segment on its way. The term begins by publishing the commit pointer that it found.
        self._filing: _Filing | None = None
        self._unpublished: PublishedState | None = self._snapshot()
        self._packed_log_state: dict[str, bytes] = {}  # as the last segment left it in etcd
        self._stored = self.log_state.segments  # the last segment whose swap is queued, or done
        # The next version.
        self._receipts = FiledReceipts()
        self._held_back: Decide | None = None  # until their segment is stored
        self._proposed: DecidedVersion | None = None
        # Swaps.
        self._queued: list[Change | _Filing] = []
        self._in_swap: list[Change | _Filing] = []
        self._next_pointer, self._swap_began_at = self.pointer, now
        self._checksums = checksums_of(keys)  # as the latest swap leaves etcd. If that fails, the term ends.
        self._timer_is_set = False
        versions = sorted(key for key in keys if key.startswith(VERSION_PREFIX))
        for key in versions:
            decided = migrations.decode(keys[key], DecidedVersion)
            self._append(decided.opened())
        self._unarchived = len(versions)  # in etcd, and in no segment that is named
        self._asked_to_file = self._unarchived >= MAX_UNARCHIVED_VERSIONS // 4

    @property
    def version(self) -> int:
        """The latest that has been decided, or -1."""
        return self.pointer.decision.version if self.pointer.decision else -1

    @property
    def is_starting_afresh(self) -> bool:
        """First weights are on their way into the commit pointer, with their commit."""
        return self.log_state.restore[0] > self.version

    @property
    def stopped(self) -> bool:
        return self.phase is SwapPhase.STOPPED

    @property
    def congested(self) -> bool:
        """Segments are not getting written, so nothing more should pile up in etcd."""
        return self._unarchived >= MAX_UNARCHIVED_VERSIONS

    @property
    def is_stop_pending(self) -> bool:
        """The latest terms of a stop would not yet outlive this leader."""
        return self._is_unpublished(self._stop_in)

    @property
    def is_leaving_pending(self) -> bool:
        """Nor would a trainer's choice to leave."""
        return self._is_unpublished(self._leaving_in)

    @property
    def files_by(self) -> int:
        """The segment that will have every entry so far."""
        return self.log_state.segments + bool(self._entries)

    def _is_unpublished(self, number: int) -> bool:
        segment = self.published.pointer.segment if self.published else None
        return number > (segment.number if segment else 0)

    def digest_on_record(self, version: int) -> int:
        """0 if there is none yet, or it is from long before this term."""
        return self.pointer.state if version == self.version else self.states.get(version, 0)

    def used_since(self, version: int) -> int | None:
        """See Commit."""
        later = max(0, self.version - version)
        return sum(islice(reversed(self._fresh), later)) if later <= len(self._fresh) else None

    def take_news(self) -> list[Entry]:
        """The entries since the last call, for the metrics. Nothing is decided by them."""
        news, self._news = self._news, []
        return news

    def step(self, event: LogEvent, now: float, wall: float) -> list[LogEffect]:
        """`wall` is the time of day, which is only written down."""
        log_state = self.log_state
        match event:
            case BatchesArrived(writer, durable, batches):
                self._take_batches(writer, durable, batches)
            case Append(entry):
                self._append(entry)
            case SetLayout(layout):
                log_state.layout, self._layout_in = layout, log_state.segments + 1
            case NoteLostNode(name):
                # One more, as a version that is being decided may yet reach it.
                log_state.lost_nodes[name] = self.version + (self._proposed is not None)
            case NoteRoom(rooms) if not log_state.closed:
                is_news, notices = self.history.note_rooms(rooms, now), self.history.take_notices()
                self._history_in = log_state.segments + 1 if is_news else self._history_in
                return [*notices, *(self._file_segment(wall) if is_news else [])]
            case NoteRelays(relays):
                log_state.relays = relays
            case NoteCopies(copies):
                self._copies = copies
            case KeepCheckpoint(version):
                self.history.hold_for_retrain(version, now)
            case KeepForScorer(scorer, versions):
                self.history.hold_for_scorer(scorer, versions, now)
            case SetKeepRate(rate, doubted_load, period_s, doubted_s):
                log_state.doubted_period_s, log_state.doubted_s = period_s, doubted_s
                log_state.keep_rate, log_state.doubted_load = rate, doubted_load
            case SetStop(patience_s, deadline, train_on, undo_at, drains):
                self._stop_in = log_state.segments + 1
                if train_on and train_on != log_state.stop_train_on:  # no earlier leaving answers this
                    log_state.left_with = -1
                log_state.stop_patience_s, log_state.stop_deadline = patience_s, deadline
                log_state.stop_train_on, log_state.stop_undo_at = train_on, undo_at
                log_state.stop_drains = drains
            case CallOff(retrain) if retrain not in log_state.called_off:
                self._history_in = log_state.segments + 1
                log_state.called_off = (*log_state.called_off, retrain)[-MOST_CALLED_OFF:]
                return self._file_segment(wall)
            case BeginTrainingOn():
                log_state.training_on_from = wall, self.version
            case NoteTrainingOn(seconds):
                log_state.training_on_s += seconds
            case NoteLeaving(version):
                log_state.left_with, self._leaving_in = version, log_state.segments + 1
                return self._file_segment(wall)
            case CutTrainingOn():
                log_state.is_training_on_cut = True
            case Decide():
                return self._decide(event, now, wall)
            case RecordDigest() | NameArchive() | Confirm():
                self._queued.append(event)
                return self._swap(now)
            case FileReceipts(receipts):
                return self._file_receipts(receipts, wall)
            case FileSegment():
                return self._file_segment(wall)
            case FileIfAsked() if self._asked_to_file:
                return self._file_segment(wall)
            case SegmentStored() if self._filing:
                self._stored = self._filing.file.number
                self._queued.append(self._filing)
                return self._swap(now)
            case SwapDue():
                self._timer_is_set = False
                return self._swap(now)
            case SwapEnded(revision) if self.phase is SwapPhase.SWAPPING:
                return self._on_swap_ended(revision, now)
            case CompleteChange() if self.phase is SwapPhase.COMPLETING:
                return self._complete_change(now, wall)
            case TermBegan():
                log_state.begin_term(self.pointer.term, self.version)
                return [AwaitCopies(self.pointer)]
            case PointerCopied() if not self.stopped:
                return self._publish()
            case TermEnded():
                self.phase = SwapPhase.STOPPED
        return []

    # Entries and segments.

    def _append(self, entry: Entry) -> None:
        self._entries.append(entry)
        self._news.append(entry)
        self.log_state.enter(entry)
        if isinstance(entry, EventBatch) and not entry.scores:  # nearly all entries: thousands a second
            return
        if isinstance(entry, Commit):
            self.history.add(entry, self.log_state.used_by_commit)
        for score in entry.scores if isinstance(entry, EventBatch) else ():
            self.history.note_score(score)
            if score.comparison:
                self.history.note_grade(self.log_state.grades.of(score.version))
        for named in scores_in(entry):
            self.history.note_named_score(*named, is_followers=isinstance(entry, Scored))
        if isinstance(entry, Version):
            self._receipts = FiledReceipts()  # the ledger forgets them here too
            self.history.note_version(entry.decision)
            self._fresh.append(sum(partial.fresh - partial.carried for partial in entry.partials))
        if isinstance(entry, Version) and entry.decision.base_state:
            self.states[entry.decision.version - 1] = entry.decision.base_state
            if len(self.states) > MAX_STATES:
                self.states.popitem(last=False)

    def _take_batches(self, writer: int, durable: int, batches: list[EventBatch]) -> None:
        """Takes each event batch once and in order. The writer repeats what is not confirmed."""
        account = self.log_state.accounts[writer]
        if self.log_state.closed:
            return
        if durable > account.last_batch:
            account.last_batch = durable
        for batch in batches:
            is_next = batch.writer == writer and batch.number == account.last_batch + 1
            if is_next and self._unfiled_bytes < MAX_UNFILED_BYTES:
                self._unfiled_bytes += batch.memory_bytes
                if batch.scores:  # these make the live figures. The ledger reads the rows, which all stay.
                    batch = replace(batch, scores=tuple(filter(self._is_sound, batch.scores)))
                self._append(self._rank_order.settle(batch) if batch.sightings else batch)

    def _is_sound(self, score: Evaluated) -> bool:
        """Whether it is known to be of its version's weights, and to count once.

        Its stager may have missed the vote. A trainer's copy stands only for a score that never came.
        """
        if score.is_copy and score.version <= self.log_state.scored_at.get(score.trainer, -1):
            return False
        digest = self.digest_on_record(score.version)
        return score.state == digest if digest else not score.is_unchecked

    def _file_segment(self, wall: float) -> list[LogEffect]:
        self._asked_to_file = self._unpublished is not None
        # A run that is being reopened must not be published as closed once more.
        changed_in = max(self._layout_in, self._stop_in, self._history_in, self._leaving_in)
        is_changed = changed_in > self.log_state.segments and not self.log_state.closed
        has_news = self._entries or is_changed
        if self._unpublished or not has_news or self.stopped:
            return []
        log_state = self.log_state
        entries, self._entries, self._unfiled_bytes = self._entries, [], 0
        log_state.segments += 1
        log_state.review_past()
        if log_state.segments % 100 == 0:
            log_state.forget_the_long_gone()
        data = msgpack.encode(Segment(log_state.segments, self.pointer.segment, wall, entries))
        file = FileRef("segment", log_state.segments, checksum(data), len(data))
        # First weights are made a version by their commit, and never have a key.
        decisions = (entry.decision for entry in entries if isinstance(entry, Version))
        archived = [_version_key(decision) for decision in decisions if not decision.is_first_weights]
        in_vain = log_state.is_resumed_in_vain(self.pointer.commit.file.number if self.pointer.commit else -1)
        ending = log_state.applied_at, in_vain, log_state.is_training_on_cut
        attendance = log_state.attendance.at_close(*ending) if log_state.closed else b""
        before, self._packed_log_state = self._packed_log_state, log_state.pack()
        changed = {key: value for key, value in self._packed_log_state.items() if value != before.get(key)}
        last_start, history = log_state.starts.highest, self.history.kept()
        self._filing = _Filing(file, entries, attendance, last_start, changed, archived, history)
        self._unpublished = self._snapshot()
        return [StoreSegment(file, data)]

    def _snapshot(self) -> PublishedState:
        batches = {writer: account.last_batch for writer, account in self.log_state.accounts.items()}
        return PublishedState(self.pointer, self.log_state.layout, batches)

    def _publish(self) -> list[LogEffect]:
        assert self._unpublished is not None
        # A newer archive may have been named meanwhile, and the older one's files will be deleted.
        pointer = replace(self._unpublished.pointer, archive=self.pointer.archive)
        self.published, self._unpublished = _with_pointer(self._unpublished, pointer), None
        return [Published(), Then(FileIfAsked())]

    # Versions.

    def _file_receipts(self, receipts: dict[int, bytes], wall: float) -> list[LogEffect]:
        if self._proposed:  # I15: no forecast takes the place of a proposed version's receipt
            return []
        if not (new := self._receipts.take(receipts, self.log_state.segments + 1)):
            return []
        self._append(Receipts(new))
        return self._file_segment(wall)

    def _decide(self, change: Decide, now: float, wall: float) -> list[LogEffect]:
        receipts = receipts_in(change.rosters)
        effects = self._file_receipts(receipts, wall)
        self._held_back, self._proposed = (
            change,
            DecidedVersion(
                Version(change.decision, [], wall),
                rosters=[roster.packed for roster in change.rosters],
                receipts=self._receipts.unfiled(receipts),
            ),
        )
        self.timing.note_proposal(now)
        return effects + self._swap(now)

    def _on_decided(self, change: Decide, now: float, wall: float) -> list[LogEffect]:
        assert self._proposed is not None
        self.timing.note_decision(now)
        self._append(self._proposed.opened(roster.partials for roster in change.rosters))
        self._proposed = None
        self._unarchived += 1
        return self._file_segment(wall) if self._unarchived == MAX_UNARCHIVED_VERSIONS // 4 else []

    # Swaps. Each carries every change that is queued.

    def _swap(self, now: float) -> list[LogEffect]:
        if (
            (decide := self._held_back)
            and self._stored >= self._receipts.last_in  # I15: a version never exists without its receipts
        ):
            self._queued.append(decide)
            # I5: a version comes first in its swap, or another change's completion would announce it before
            # the log state says whose gradients are in it.
            self._queued.sort(key=lambda change: change is not decide)
            self._held_back = None
        if self.phase is not SwapPhase.IDLE or not self._queued:
            return []
        if wait_s := self.timing.wait_s(now):
            was_set, self._timer_is_set = self._timer_is_set, True
            return [] if was_set else [SwapLater(wait_s)]
        self.phase, self._swap_began_at = SwapPhase.SWAPPING, now
        self._in_swap, self._queued = self._queued, []
        pointer = replace(self.pointer, serial=self.pointer.serial + 1)
        puts, deletes = dict[str, bytes](), list[str]()
        for change in self._in_swap:
            match change:
                case Decide(decision, _, state):
                    pointer = replace(pointer, decision=decision, state=state)
                    puts[_version_key(decision)] = msgpack.encode(self._proposed)
                case RecordDigest(version, state):
                    pointer = _with_state(pointer, version, state)
                case NameArchive(archive):
                    pointer = replace(pointer, archive=archive)
                case _Filing():
                    if not self._has_filed:
                        pointer, self._has_filed = _with_term_start(pointer, change.file), True
                    pointer = replace(_with_segment(pointer, change), earlier=self._earlier)
                    pointer = replace(pointer, copies=self._copies)
                    puts |= change.log_state
                    deletes += change.archived
        for key in deletes:
            self._checksums.pop(key, None)
        self._checksums |= checksums_of(puts)
        pointer = replace(pointer, others=combined(self._checksums))
        self._next_pointer, puts[POINTER_KEY] = pointer, msgpack.encode(pointer)
        return [CompareAndSwap(self._revision, puts, deletes)]

    def _on_swap_ended(self, revision: int, now: float) -> list[LogEffect]:
        if not revision:  # I1: a leader whose swap was refused has been replaced, and decides nothing
            self.phase = SwapPhase.STOPPED
            return [Resign()]
        self.phase, self.pointer, self._revision = SwapPhase.COMPLETING, self._next_pointer, revision
        self.swapped_at = now
        self.timing.note_swap(now - self._swap_began_at)
        landed = [VersionLanded()] if isinstance(self._in_swap[0], Decide) else []
        return [*landed, Learn(self.pointer), Then(CompleteChange())]

    def _complete_change(self, now: float, wall: float) -> list[LogEffect]:
        """No swap starts meanwhile, so all the changes that these lead to share the next one."""
        if not self._in_swap:
            self.phase = SwapPhase.IDLE
            return self._swap(now)
        effects: list[LogEffect] = []
        change = self._in_swap.pop(0)
        if isinstance(change, _Filing):
            assert self._unpublished is not None
            self._unarchived -= len(change.archived)
            self.filed_bytes += change.file.nbytes
            self._filing, self._unpublished = None, _with_pointer(self._unpublished, self.pointer)
            return [AwaitCopies(self.pointer), Then(CompleteChange())]
        if isinstance(change, Decide):
            effects = self._on_decided(change, now, wall)
        elif isinstance(change, NameArchive):
            assert self.published is not None
            pointer = replace(self.published.pointer, archive=change.archive)
            self.published = _with_pointer(self.published, pointer)
        return [*effects, ChangeDone(change), Then(CompleteChange())]


def _version_key(decision: Decision) -> str:
    return f"{VERSION_PREFIX}{decision.version:012d}"


def _with_pointer(state: PublishedState, pointer: CommitPointer) -> PublishedState:
    return PublishedState(pointer, state.layout, state.event_batches)


def _with_state(pointer: CommitPointer, version: int, state: int) -> CommitPointer:
    is_latest = pointer.decision and pointer.decision.version == version
    return replace(pointer, state=state) if is_latest else pointer


def _with_term_start(pointer: CommitPointer, first: FileRef) -> CommitPointer:
    committed = pointer.commit.file.number if pointer.commit else -1
    start = TermStart(first.digest % MARKS, committed, first.number - 1)
    return replace(pointer, terms=(*pointer.terms, start)[-MOST_TERM_STARTS:])


def _with_segment(pointer: CommitPointer, filing: _Filing) -> CommitPointer:
    for entry in filing.entries:
        if isinstance(entry, Version) and entry.decision.is_first_weights:
            pointer = replace(pointer, decision=entry.decision)
        elif isinstance(entry, Commit):
            pointer = replace(pointer, commit=entry)
            pointer = _with_state(pointer, entry.file.number, entry.state)
        elif isinstance(entry, PhaseChange):
            closes = pointer.closes + (entry.phase is Phase.CLOSED)
            pointer = replace(pointer, phase=entry.phase, closes=closes)
    return replace(
        pointer,
        segment=filing.file,
        attendance=filing.attendance,
        last_start=filing.last_start,
        history=filing.history,
        founding=pointer.identity or filing.file.digest,
    )
