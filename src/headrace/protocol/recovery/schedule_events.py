"""The events and effects of the leader's commits and restores: see checkpoint_schedule.py."""

from collections.abc import Container
from dataclasses import dataclass

from headrace.core.layout import Member
from headrace.core.messages import Status
from headrace.core.stored.records import FileRef
from headrace.protocol.effects import Notice, RecordState
from headrace.protocol.log.commit_log_events import Append, FileSegment, KeepCheckpoint
from headrace.protocol.recovery.checkpoint import (
    Checkpoint,
    CheckpointEvent,
    StartCollecting,
    StopCollecting,
)
from headrace.protocol.round.coordinator import AbandonVote, ProposeRestore, Restored
from headrace.protocol.run.membership import SetModel

# Events.


@dataclass(slots=True)
class Outlook:
    """What the schedule is told at each heartbeat."""

    statuses: list[Status]  # of the stagers that are answering
    keepers: list[int]  # those that are answering, the leader included
    ruined: FileRef | None  # a checkpoint of which no keeper has a good copy
    frozen: bool  # no further update will be made
    final: bool  # the run closes once the current version is saved or, failing that, undone
    past_deadline: bool  # the user has said not to wait any longer for a trainer that is busy
    missing: FileRef | None = None  # a checkpoint of which no keeper in reach has a good copy
    relays: Container[int] = ()  # the stagers that answer the leader directly


@dataclass(slots=True)
class ConsiderCommit:
    outlook: Outlook


@dataclass(slots=True)
class ConsiderRestore:
    """Follows `ConsiderCommit`, whose effects may have shown that the replicas are split."""

    outlook: Outlook


@dataclass(slots=True)
class CheckpointRead:
    """Answers `ReadCheckpoint`."""

    found: bool


@dataclass(slots=True)
class DigestLookedUp:
    """Answers `LookUpDigest`. The digest is 0 if no keeper has that record any more."""

    version: int
    state: int


@dataclass(slots=True)
class NodesGone:
    names: tuple[str, ...]  # see Ask


ScheduleEvent = (
    ConsiderCommit | ConsiderRestore | CheckpointEvent | CheckpointRead | DigestLookedUp | Restored
    | NodesGone
)  # fmt: skip


# Effects.


@dataclass(slots=True)
class AskDonors:
    """Open an attempt's links, and ask each donor for a share of this version or of a later one."""

    machine: Checkpoint
    donors: list[Member]
    version: int
    state: int  # see WantSnapshot, as for the next
    source: FileRef | None = None
    serial: int = 0  # see Collect


@dataclass(slots=True)
class ReleaseDonors:
    """Their shares are no longer needed. A keeper that is still collecting from another may finish."""


@dataclass(slots=True)
class CloseAttempt:
    """Close all of its links."""


@dataclass(slots=True)
class ReadCheckpoint:
    """Read a copy through, from any keeper, and check it."""

    file: FileRef


@dataclass(slots=True)
class LookUpDigest:
    """In the ledger. It is asked for at each heartbeat until it is answered."""

    version: int


ScheduleEffect = (
    AskDonors | StartCollecting | StopCollecting | ReleaseDonors | CloseAttempt | ReadCheckpoint
    | LookUpDigest | RecordState | AbandonVote | ProposeRestore | SetModel | Append | FileSegment | Notice
    | KeepCheckpoint
)  # fmt: skip
