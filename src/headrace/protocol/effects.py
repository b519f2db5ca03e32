"""What the machines ask their shells to do. A buffer is named and sliced here, but never read."""

from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

from msgspec import Struct

from headrace.core.messages import Message
from headrace.core.messages.rosters import Roster
from headrace.core.stored.records import Decision
from headrace.core.stretches import Stretches

Buffer = Any
E = TypeVar("E", covariant=True)


class Instant(NamedTuple):
    """The time, for a machine that needs more than one clock."""

    awake: float  # counts only while this process runs, so that one that wakes from a pause accuses nobody
    monotonic: float
    wall: float  # the time of day, which alone means the same to the next leader


@dataclass(slots=True)
class Wake:
    """Step the machine again at this time, even if nothing else has happened."""

    at: float


@dataclass(frozen=True)
class Then(Generic[E]):
    """Step the machine with this event, as soon as the effects before this one have been carried out."""

    event: E


@dataclass(frozen=True)
class Soon(Generic[E]):
    """The same, but only after the messages that have already arrived are handled."""

    event: E


@dataclass(slots=True)
class Notice:
    """A line for the process's log."""

    level: int
    text: str


# The leader's round.


@dataclass(slots=True)
class Broadcast:
    """The plan has changed, or the cutoff has come: tell the stagers now, and not at the next heartbeat."""


@dataclass(slots=True)
class RecordState:
    """Put the agreed digest of the current version on record, so that stagers turn other weights down."""


@dataclass(slots=True)
class FileReceipts:
    """The next version will probably have these receipts, so they can go to disk before it is proposed."""

    by_partial: dict[int, bytes]


@dataclass(slots=True)
class Propose:
    """Make this the next version, by one compare-and-swap."""

    decision: Decision
    rosters: list[Roster]
    state: int = 0  # the version's digest, which is known beforehand only for a restore


RoundEffect = Wake | Broadcast | RecordState | FileReceipts | Propose


# A stager's partial sums.


@dataclass(slots=True)
class Stream:
    """The elements in `written` are final in all of these slots, so their slices may leave the node."""

    partial: int
    slots: list[Buffer]
    samples: int
    written: Stretches


@dataclass(slots=True)
class Withdraw:
    """This partial sum will never be sealed, and its id is never used again."""

    partial: int


@dataclass(slots=True)
class Seal:
    """These trainers have all submitted their gradients, so the partial sum may be part of a version."""

    partial: int
    state: int
    trainers: list[int]


@dataclass(slots=True)
class Report:
    """The leader may be waiting for what this stager now holds, or has found to be late."""


PartialSumEffect = Wake | Stream | Withdraw | Seal | Report


# A stager's all-reduce. What is made for each slice is a Struct, which is built without running any Python.


class Send(Struct):
    peer: int
    message: Message
    payload: Buffer | None = None
    after_others: bool = False  # the decision does not wait for it, so what has just arrived goes first


class Sum(Struct):
    """Add the terms, which all start at element `lo`, and answer with a `Summed` event for this job.

    The stage is that of the slice that results: see `Slice`. A mean goes into its attempt's result.
    """

    stage: int
    tag: int  # the partial sum in stage 0, and the attempt otherwise
    lo: int
    hi: int
    samples: int
    terms: list[Buffer]
    divisor: int = 1


@dataclass(slots=True)
class Store:
    """Copy the terms, end to end, into their attempt's result, and answer with a `Summed` event for `job`."""

    job: Sum


@dataclass(slots=True)
class OpenResult:
    """Set a vector aside for this attempt's mean."""

    attempt: int
    base: int


@dataclass(slots=True)
class DropResult:
    attempt: int


class MeanStored(Struct):
    """These elements of the attempt's result are in place, though nobody may apply them yet."""

    attempt: int
    lo: int
    hi: int


@dataclass(slots=True)
class CancelStale:
    """Slices that are queued but not yet sent may no longer be needed: ask `AllReduce.is_current`."""


@dataclass(slots=True)
class Deliver:
    """The result of the decided attempt is whole and has the decided digest, so trainers may apply it."""

    decision: Decision


AllReduceEffect = Send | Sum | Store | OpenResult | DropResult | MeanStored | CancelStale | Report | Deliver
