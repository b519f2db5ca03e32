"""The events and effects of the commit log (commit_log.py), which all of the leader's parts write through."""

from dataclasses import dataclass

from headrace.core.layout import Layout
from headrace.core.messages import DiskRoom
from headrace.core.messages.rosters import Roster
from headrace.core.stored.records import (
    ArchiveRef,
    CommitPointer,
    Decision,
    Entry,
    EventBatch,
    FileRef,
    TrainOn,
)
from headrace.core.stored.redundancy import CommitCopies
from headrace.protocol.effects import FileReceipts, Notice, Then
from headrace.protocol.log.peers import Learn, PointerCopied
from headrace.protocol.log.swap import CompareAndSwap, SwapEnded

# Writes. Each takes effect in the log state at once, and becomes durable with the next segment.


@dataclass(slots=True)
class Append:
    entry: Entry


@dataclass(slots=True)
class BatchesArrived:
    writer: int
    durable: int  # the last event batch that the writer has been told is durable
    batches: list[EventBatch]


@dataclass(slots=True)
class SetLayout:
    layout: Layout


@dataclass(slots=True)
class NoteRoom:
    """What the keepers say of their disks. It comes with each heartbeat."""

    rooms: dict[int, DiskRoom]


@dataclass(slots=True)
class KeepCheckpoint:
    """A retrain is about to need it, so the history holds it for a while."""

    version: int


@dataclass(slots=True)
class KeepForScorer:
    """A follower may yet score these checkpoints, and none that it named before."""

    scorer: int
    versions: tuple[int, ...]


@dataclass(slots=True)
class NoteLostNode:
    """Its stager has been declared dead, but its trainers may live, and hold the latest version."""

    name: str


@dataclass(slots=True)
class SetKeepRate:
    rate: float
    doubted_load: float
    period_s: float
    doubted_s: float


@dataclass(slots=True)
class SetStop:
    """The terms of all requests to stop so far, so that the next leader keeps to them."""

    patience_s: float | None
    deadline: float | None  # a time of day
    train_on: TrainOn | None
    undo_at: float | None  # the time of day from which no busy trainer is waited for
    drains: bool


@dataclass(slots=True)
class BeginTrainingOn:
    """From now and from the latest version, the run trains on its reservoirs alone."""


@dataclass(slots=True)
class NoteTrainingOn:
    """So many more seconds of it have led to an update."""

    seconds: float


@dataclass(slots=True)
class NoteLeaving:
    """A trainer has chosen to leave with this version, which ends any training on that would follow it."""

    version: int


@dataclass(slots=True)
class CutTrainingOn:
    """The run closes without all that was asked for, and has therefore failed."""


@dataclass(slots=True)
class NoteCopies:
    """For the next commit pointer, so that readers of a run that is down know them too."""

    copies: CommitCopies | None


@dataclass(slots=True)
class NoteRelays:
    """For the next leader, which calls these first."""

    relays: tuple[int, ...]


@dataclass(slots=True)
class CallOff:
    """Stagers then dismiss that retrain's trainers, unless it has landed."""

    retrain: int


@dataclass(slots=True)
class FileSegment:
    """File what has been written: now, or as soon as the segment before is published."""


Write = (
    Append
    | BatchesArrived
    | SetLayout
    | NoteLostNode
    | NoteRoom
    | NoteCopies
    | NoteRelays
    | KeepCheckpoint
    | KeepForScorer
    | SetKeepRate
    | SetStop
    | BeginTrainingOn
    | NoteTrainingOn
    | NoteLeaving
    | CutTrainingOn
    | CallOff
    | FileReceipts
    | FileSegment
)


# Changes. Each goes in a swap, and `ChangeDone` follows only if this keeper was still the leader.


@dataclass(slots=True, eq=False)
class Decide:
    """Make this the next version. Only one may be under way."""

    decision: Decision
    rosters: list[Roster]
    state: int  # its digest, if that is known already


@dataclass(slots=True, eq=False)
class RecordDigest:
    """Put a version's digest on record, if that version is still the latest."""

    version: int
    state: int


@dataclass(slots=True, eq=False)
class NameArchive:
    """Its files must be on two keepers, and it may hold only segments that have been published."""

    archive: ArchiveRef


@dataclass(slots=True, eq=False)
class Confirm:
    """Changes nothing, and so only proves that this keeper has not been replaced."""


Change = Decide | RecordDigest | NameArchive | Confirm


# What the shell reports.


@dataclass(slots=True)
class TermBegan:
    pass


@dataclass(slots=True)
class TermEnded:
    pass


@dataclass(slots=True)
class SegmentStored:
    """Answers `StoreSegment`."""


@dataclass(slots=True)
class SwapDue:
    """Answers `SwapLater`."""


# What the machine asks of itself, through `Then`.


@dataclass(slots=True)
class CompleteChange:
    """Report the next change of the swap that has just been made."""


@dataclass(slots=True)
class FileIfAsked:
    """File the next segment, if that was asked for while the last was on its way."""


LogEvent = (
    Write | Change | TermBegan | TermEnded | SegmentStored | SwapDue | SwapEnded | PointerCopied
    | CompleteChange | FileIfAsked
)  # fmt: skip


# Effects.


@dataclass(slots=True)
class StoreSegment:
    """Sync this file on enough keepers."""

    file: FileRef
    data: bytes


@dataclass(slots=True)
class AwaitCopies:
    """Answer with `PointerCopied` once enough keepers' disks lead to this commit pointer's segment."""

    pointer: CommitPointer


@dataclass(slots=True)
class SwapLater:
    delay_s: float


@dataclass(slots=True)
class VersionLanded:
    """The commit pointer has a new version. The log state does not, until its `ChangeDone`."""


@dataclass(slots=True)
class ChangeDone:
    change: Change


@dataclass(slots=True)
class Published:
    """`CommitLog.published` has moved on to a new segment."""


@dataclass(slots=True)
class Resign:
    """Another keeper has taken over, or etcd is out of reach: the term is over."""


LogEffect = (
    StoreSegment | CompareAndSwap | Learn | AwaitCopies | SwapLater | ChangeDone | Published | Resign
    | VersionLanded | Notice | Then[LogEvent]
)  # fmt: skip
