"""The events that a trainer's session (session.py) takes, and the effects that it returns.

A message from the trainer is an event as it is. Among the effects, a message is to be sent to the trainer,
and a `TrainerEvent` is to be written in the ledger. A `Buffer` is memory that a session keeps alive for as
long as its trainer may be using it, and never reads.
"""

from collections.abc import Container
from dataclasses import dataclass

from headrace.core.layout import ModelSpec, Routes
from headrace.core.messages import Assignment, Begin, Gradient, Message, Part, Save, Saved, Snapshot, Written
from headrace.core.messages.assignment import VoteTerms
from headrace.core.messages.trainers import WeightsKind
from headrace.core.monitoring.measures import Measures
from headrace.core.settings.memory_budget import Budget
from headrace.core.stored.records import Decision, FileRef, FirstWeights, Reason, TrainerEvent
from headrace.core.transfer.chunks import Share
from headrace.protocol.effects import Buffer


@dataclass(frozen=True, slots=True)
class RunFacts:
    """What a stager has been told about the run. Its machines are shown the latest with every event."""

    me: int
    lost_after_s: float
    budget: Budget
    assignment: Assignment | None = None
    model: ModelSpec | None = None
    version: int = -1
    opened_at: float = 0.0  # when the stager learnt of that version
    committed: int = -1
    closing: bool = False
    members: Container[int] = ()
    routes: Routes | None = None

    @property
    def vote(self) -> VoteTerms:
        return self.assignment.vote if self.assignment else VoteTerms()


@dataclass(slots=True)
class ServedBatch:
    parts: list[Part]  # as the trainer was told them
    draws: Buffer  # the same samples, as the replay buffer knows them
    samples: int
    nbytes: int
    served_at: float
    revoked: bool = False  # its samples went back to the buffer, so its gradient must not count
    measures: Measures | None = None  # of its samples, to go with its gradient's
    unused: int = 0  # more samples, which the loop had no time for


# Events.


@dataclass(slots=True)
class Welcomed:
    """The first event of a session."""

    error: str  # why the node has no room for this trainer, if it has not


@dataclass(slots=True)
class Reassigned:
    """The facts have a new assignment."""

    node_time: float  # by the clock that the trainer reads too, which runs on while the stager is paused


@dataclass(slots=True)
class BatchServed:
    number: int
    batch: ServedBatch
    schemas: dict[str, bytes]
    scale: float  # the share of a full batch that the trainer has time for
    filled_share: float  # of the places for fresh samples, those that went to replays
    within_s: float = 0.0  # see BatchRef


@dataclass(slots=True)
class NoBatchLeft:
    """The stream has ended, and the batches that this trainer holds are its last."""


@dataclass(slots=True)
class SlotLent:
    """Answers `LendSlot`."""

    begin: Begin
    slot: Buffer
    offset: int
    others_expected: bool  # another trainer of this node is about to begin


@dataclass(slots=True)
class Judged:
    """A gradient of this trainer's is in the next version, or will never be in any."""

    gradient: Gradient
    batch: ServedBatch
    applied: bool


@dataclass(slots=True)
class OrphanFound:
    """The gradient that this trainer submitted on an earlier link is still at this stager."""

    base: int


@dataclass(slots=True)
class UpdateAtHand:
    """The log has the update that `TrainerSession.next_update` names."""

    decision: Decision
    vector: Buffer
    offset: int
    token: int  # see MeanArrived


@dataclass(slots=True)
class MeanGrew:
    """These ranges of the newest mean are in place, in the order of their coming. It may not be decided."""

    base: int
    token: int
    offset: int
    stored: list[tuple[int, int]]


@dataclass(slots=True)
class SnapshotAtHand:
    snapshot: Snapshot
    data: Buffer
    offset: int
    nbytes: int
    is_own: bool = False  # see Load


@dataclass(slots=True)
class SaveWanted:
    request: Save
    room: Buffer


@dataclass(slots=True)
class RolledBack:
    """A restore has undone some versions."""


@dataclass(slots=True)
class Ticked:
    pass


@dataclass(slots=True)
class RunClosing:
    """Training is over."""


@dataclass(slots=True)
class RunClosed:
    """The stager is about to end, and can tell the trainer nothing more."""

    in_doubt: bool  # a gradient of this trainer's is in a sealed partial sum that has had no verdict
    file: tuple[int, int] | None = None  # see Dismiss


@dataclass(slots=True)
class LinkLost:
    """The session is over, though a gradient that it submitted may still be `Judged`."""

    copying: int = 0  # the batch that the trainer's mark names: see BatchRef


# Effects that are events of the node's submissions (submissions.py).


@dataclass(slots=True)
class DraftBegun:
    lent: SlotLent
    usual_s: float  # how much longer it should take, or 0 if that is not known


@dataclass(slots=True)
class DraftGrew:
    written: Written


@dataclass(slots=True)
class DraftEnded:
    """The trainer will write no more of it, and has not submitted it."""


@dataclass(slots=True)
class GradientIn:
    gradient: Gradient
    batch: ServedBatch
    draft: int | None  # the one that had a slot until now, if any


# Other effects.


@dataclass(slots=True)
class LendSlot:
    """Set a vector aside for this draft, and answer with `SlotLent`."""

    begin: Begin


@dataclass(slots=True)
class RetainSlot:
    """Lend this slot to nobody else for a while."""

    slot: Buffer


@dataclass(slots=True)
class ServeBatches:
    after_s: float | None = None  # None for now


@dataclass(slots=True)
class SendUpdates:
    """The trainer may have room for another."""


@dataclass(slots=True)
class PauseSamples:
    """Stop reading samples until the round is over, if the buffer can afford that."""

    batch_samples: int  # of the largest batch that the trainer holds
    compute_s: float


@dataclass(slots=True)
class ResumeSamples:
    pass


@dataclass(slots=True)
class MarkUsed:
    draws: Buffer
    version: int


@dataclass(slots=True)
class ReturnSamples:
    """They are unseen again."""

    draws: Buffer


@dataclass(slots=True)
class DiscardSamples:
    draws: Buffer
    reason: Reason


@dataclass(slots=True)
class NoteDeath:
    """The trainer died with these samples, which have been returned. See stager/samples/deaths.py."""

    draws: Buffer


@dataclass(slots=True)
class ShareSaved:
    """For the donor (donor.py)."""

    share: Share
    room: Buffer
    room_bytes: int
    saved: Saved
    offer: tuple[ModelSpec, FirstWeights] | None = None  # the trainer's
    source: FileRef | None = None  # see Save, as for the next
    weights: WeightsKind | None = None
    filled: int | None = None  # see SavedSoFar; None once the trainer has done with the room


@dataclass(slots=True)
class StatusChanged:
    """The leader should have a status before the next heartbeat."""


SessionEvent = (
    Message
    | (Welcomed | Reassigned | BatchServed | NoBatchLeft | SlotLent | Judged | OrphanFound | UpdateAtHand)
    | (MeanGrew | SnapshotAtHand | SaveWanted | RolledBack | Ticked | RunClosing | RunClosed | LinkLost)
)
SessionEffect = (
    Message
    | TrainerEvent
    | (DraftBegun | DraftGrew | DraftEnded | GradientIn)
    | (LendSlot | RetainSlot | ServeBatches | SendUpdates | PauseSamples | ResumeSamples)
    | (MarkUsed | ReturnSamples | DiscardSamples | NoteDeath | ShareSaved | StatusChanged)
)

Effects = list[SessionEffect]
