"""Everything that is said on a link, in the order in which the data flows.

Control messages carry state, not events: each repeats all that its receiver needs, so a lost one is
made good by the next.
"""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from headrace.core.bounds import Amount, Int31, Name, Natural, Process, Seconds
from headrace.core.layout import Layout, Member, ModelSpec
from headrace.core.records import Bundle, Decision, FileRef, Head, Page, Phase
from headrace.core.tickets import Span
from headrace.core.vitals import Vitals


class Message(Struct, array_like=True, tag=True):
    pass


class Cargo(Message):
    """A message with a payload, which the receiving link holds against `check`."""

    check: int  # columns.checksum of the payload


def all_messages() -> list[type[Message]]:
    return [kind for kind in (*Message.__subclasses__(), *Cargo.__subclasses__()) if kind is not Cargo]


# Samples: feeder to stager, and stager to stager.

# Each kind of traffic has links of its own, so that none queues behind another.
Lane = Literal["samples", "gradients", "catch_up", "orders", "reports"]


class Hello(Message):
    """Opens a link to a stager, which hangs up unless it is `to`. A keeper is sender 0."""

    sender: int
    to: int
    lane: Lane


class Block(Cargo):
    span: Span
    schema: bytes
    hop: Int31  # the receiver's: 1 when it comes from a feeder
    age_s: Amount
    direct: bool = False  # its feeder goes round every stager, so it need not be dealt


class Taken(Message):
    """How many blocks of this link the stager has custody of. The first, with 0, answers Hello."""

    blocks: int


# The relay tree: feeders under feeders under the active keeper.


class Adopt(Message):
    """Answered by a first Bulletin, or by Redirect."""

    feeder: int
    address: Name  # where the feeder would take children of its own


class Redirect(Message):
    """Ask over there instead. An empty address means: try the next keeper."""

    address: str


class Bulletin(Message):
    term: int
    path: list[int]  # the feeders that it came through; one that finds itself there is in a loop
    every_s: float  # how often to report, and to expect a bulletin
    phase: Phase
    keep_rate: float
    layout: bytes | None  # a Layout in msgpack; None if it is the same as last time on this link
    appetites: list[float]  # each group's share of the samples, in any unit
    trainers: int
    quiet: list[int]  # stagers not to send to
    durable: dict[int, int]  # the last durable page of feeders under the receiver, itself included
    feeders: Int31 = 0
    block_bytes: Amount = 0.0  # blocks as small as this are affordable at the present flow; 0 if unknown


class FeederReport(Struct, array_like=True):
    feeder: Process
    name: Name
    durable: Natural  # its last page known to be durable
    pages: list[Page]
    # Bytes a second that its ranks would keep for each unit of keep rate, averaged over whole steps.
    demand: Amount
    step_s: Amount  # the usual time between its ranks' steps, or 0
    open_ranks: Int31
    drained: bool  # it has seen that the run is no longer RUNNING, and has nothing left to send
    blocked_ms: float  # the longest that a step has ever blocked one of its ranks
    burst_bytes: Amount = 0.0  # what its ranks offer in a step, or expect to
    sockets: Int31 = 0


class FeederReports(Message):
    reports: list[FeederReport]


# Rounds: the active keeper, two heads in each group, and the group's members.


class Knock(Message):
    """From a stager that hears no orders. If it is welcome, orders follow by way of a head."""

    member: Member
    term: int  # of the last order that it had, or 0 if it has never been in a layout
    has_trainers: bool = False


class Expelled(Message):
    """That id was declared lost: discard the unseen samples and knock under a new one."""

    stager: int


class NewLayout(Message):
    layout: Layout


ATTEMPT_BITS = 36  # an attempt's number is its keeper's term, followed by a count of this many bits


class Plan(Struct, array_like=True):
    """One attempt at summing a round, as far as one group needs to know."""

    attempt: int
    groups: list[int]  # those that contribute
    samples: int  # what to divide the sum by
    bundles: list[tuple[int, int]]  # this group's: (stager, bundle)


class Order(Message):
    """The state of the run, for one group. A Plan always goes with this epoch and these quiet members."""

    term: int
    serial: int
    beat: int  # a stager answers each new beat with its status
    beat_s: float
    first_head: int  # the other head is a spare, and reports at leisure
    error: str  # why training cannot go on
    patience_s: float  # how long a healthy process may take to answer
    epoch: int
    phase: Phase
    last_samples: bool  # no more are coming, so do not wait for a full batch
    decision: Decision | None
    state: int
    committed: int
    quiet: list[int]
    plan: Plan | None
    used: list[int]  # each member's bundles in the last version that had any of them
    verdicts: dict[int, tuple[int, int]]  # for each orphan asked about: (offer, its version or 0)
    durable: dict[int, int]
    appetites: dict[int, float]  # where to deal samples: the members, or an outsider if none has a trainer
    update_donors: dict[int, int]  # 0 if nobody has the update that the member lacks
    snapshot_donors: dict[int, int]  # 0 means the checkpoint
    checkpoint: FileRef | None
    restore: tuple[int, int] = (0, 0)  # the latest version that is a restore, and its checkpoint's
    hungry: tuple[int, ...] = ()  # those with an appetite whose trainers could take more samples
    burst_bytes: Amount = 0.0  # a stager's share of a step, if all of it were kept


class Status(Message):
    """A stager's state. The counts of trainers are for the round that builds on `version`."""

    stager: int
    term: int
    beat: int
    number: int  # counts its statuses
    version: int
    # Its trainers.
    model: ModelSpec | None
    trainers: int
    active: int  # not stalled
    blank: int  # in need of a snapshot
    replicas: int  # active, and at this version or about to be
    leaving: int  # the version that a departing trainer wants committed, or -1
    votes: dict[int, int]  # digests of this version, and how many trainers hold each
    working: int  # expected to offer, and not in a bundle yet
    compute_s: float
    plea_s: float  # how long a trainer that keeps missing rounds needs for this one
    bundles: list[Bundle]
    orphans: dict[int, int]  # trainers whose last offer went to a stager that died, and that offer
    # Its part in the sum.
    attempt: int
    update: int  # the digest of that attempt's result, once it has all of it
    share: int  # the part of that digest that its own slices make up, once it has those
    pieces: int  # slices received, ever
    waiting: tuple[int, list[int]]  # the earliest stage that lacks input, and from whom
    # Its log of updates.
    log: tuple[int, int]  # the newest unbroken run of versions, first and last
    lacks: int  # a version that it must fetch, or 0
    # Its samples.
    unseen: int  # in its custody and not yet used
    fill: float  # of the unseen buffer, at its fullest since the last beat; over 1 if it overflowed
    appetite: float


class Pages(Message):
    writer: int
    durable: int
    pages: list[Page]
    vitals: Vitals | None = None


class GroupReport(Message):
    statuses: list[Status]


class Slice(Cargo):
    """Stage 0 is a bundle's, for its owner; 1 a group's sum, for the root; 2 the mean, on its way back."""

    stage: int
    base: int
    attempt: int  # 0 in stage 0, whose slices serve every attempt
    source: int  # the bundle, or the group
    lo: int
    hi: int


class Bye(Message):
    """The sender will send nothing more on this link."""


# Catching up.


class WantUpdates(Message):
    first: int
    last: int


class LoggedUpdate(Cargo):
    decision: Decision


class WantSnapshot(Message):
    """A snapshot of at least this version. With -1, any trainer's untrained state, to be version 0."""

    version: int


class Snapshot(Cargo):
    """A replica's whole state, as safetensors. Also from stager to trainer, to load, and back."""

    version: int
    state: int


class Unavailable(Message):
    error: Name = ""  # from a keeper, if it will stay so until somebody steps in


# A stager and its trainers. Offsets are into the stager's shared memory.


class Attach(Message):
    trainer: int
    name: Name
    model: ModelSpec
    version: int  # -1 if it holds none
    state: int
    orphaned_offer: int  # an offer whose verdict it never heard, or 0
    furthest: int = -1  # the latest version that it has ever held


class WantBatch(Message):
    size: Natural


class Part(Struct, array_like=True, gc=False):
    span: Span
    fresh: bool
    extents: list[tuple[int, int]]  # (start, stop) of each column


class Deal(Message):
    batch: int
    parts: list[Part]
    schemas: dict[str, bytes]  # of every kind seen so far
    gradient: int  # where to write this batch's gradient


class Begin(Message):
    batch: int
    base: int  # -1 if the trainer has put the batch aside, to begin it again


class Offer(Message):
    batch: int
    number: int
    base: int
    state: int
    loss: float
    compute_s: Seconds
    loads: tuple[tuple[int, int], ...] = ()  # (version, state) of each since its last applied offer


class Abandon(Message):
    batch: int
    why: Literal["non_finite", "skipped", "unused"]


class WantExam(Message):
    version: int
    size: Natural


class Exam(Message):
    """Held-out samples, if there are any. The deal is no batch, and has no room for a gradient."""

    version: int
    deal: Deal


class Score(Message):
    version: int
    loss: float


class Verdict(Message):
    number: int
    version: int  # the version that the offer is in, or 0 for none


class Update(Message):
    decision: Decision
    offset: int
    newest: int  # the latest version decided
    decided_at: float  # when the stager had that one


class Reached(Message):
    """What the replica holds: version -1 if it has gone wrong. Each Update, Snapshot and Keep gets one."""

    version: int
    state: int
    answers: bool


class Keep(Message):
    """Answered as a Snapshot is: the state that the trainer holds already is this version's."""

    version: int
    state: int


class Leave(Message):
    """The trainer will go once the version that it holds is committed."""


class Committed(Message):
    version: int


class Dismiss(Message):
    """The stream has drained or, if there is an error, this trainer may not take part."""

    error: str = ""


# Keepers among themselves, and their clients.


class Pulse(Message):
    keeper: int
    active: bool
    head: Head
    noted: int  # the number of the last segment that the head on its disk names
    deaf: bool = False  # it is active, and has heard from no stager with a trainer for a while


class FileChunk(Cargo):
    """Part of a file: an answer to WantFile, or a copy to store, answered by Stored when it is whole."""

    file: FileRef
    offset: int


class Stored(Message):
    file: FileRef


class WantFile(Message):
    """Any keeper answers, with the file's chunks in order or with Unavailable."""

    file: FileRef


class Ask(Message):
    """The active keeper sends an Answer; the others, Unavailable."""

    chronicle: bool = False


class Stop(Message):
    """Drain, commit and close, giving up on training once it stands still this long. Answered as Ask is."""

    patience_s: Annotated[float, Meta(ge=0)]
    drain: bool = True  # if not, training ends now, and the patience is only for a busy trainer's snapshot


class Answer(Message):
    head: Head
    status: dict[str, Any]  # docs/api.md lists the keys
    chronicle: bytes = b""  # if it was asked for, and the keeper has it yet
