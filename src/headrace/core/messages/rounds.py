"""The messages of a round: between the leader and the stagers, by way of relays, and among stagers."""

from msgspec import Struct, field

from headrace.core.bounds import Amount, Int31, Name, Natural, Reading, Seconds, Weight
from headrace.core.eras import Past
from headrace.core.layout import Layout, Member, ModelSpec
from headrace.core.messages.base import Cargo, Message
from headrace.core.messages.samples import Stocking
from headrace.core.messages.trainers import LeaveAnswer
from headrace.core.metrics import StagerMetrics
from headrace.core.records import Decision, EventBatch, FileRef, FirstWeights, PartialSum, Phase, Retraining


class StagerJoin(Message):
    """From a stager that hears no assignments. If it is welcome, assignments follow by way of a relay."""

    member: Member
    term: int  # of the last assignment that it had, or 0 if it has never been in a layout
    has_trainers: bool = False
    holds: int = -1  # the latest version that any of its trainers has, busy or not


class Expelled(Message):
    """That id was declared lost: discard the unseen samples and ask to join under a new one."""

    stager: int


class NewLayout(Message):
    layout: Layout


ATTEMPT_BITS = 36  # an attempt's number is its keeper's term, followed by a count of this many bits
FORGOTTEN = -1  # in place of a verdict: only the ledger can still say whether that gradient is in a version


class Plan(Struct, array_like=True):
    """One attempt at summing a round, as far as one group needs to know."""

    attempt: int
    groups: list[int]  # those that contribute
    partials: list[tuple[int, int]]  # this group's: (stager, partial sum)


class Announcement(Struct, array_like=True):
    """A partial sum that is still being computed. Its id can be planned before any of its bytes exist."""

    id: int
    state: int  # the digest of the replicas that compute it
    trainers: Int31
    submitted: Int31  # how many of them have finished
    due_in_s: Seconds | None  # until the last is likely to, if their speed is known
    progress: Amount  # the share of the vector that has left the node
    misses: Natural  # the most gradients in a row that any of them has had left out


class VoteTerms(Struct, frozen=True, array_like=True):
    """What the vote on the latest version asks of replicas: see protocol/round/vote.py."""

    keeps_copy: bool = False  # they copy their state before they apply its update
    is_lone_step: bool = False  # those with a gradient in it cannot check each other, so they repeat at once
    wants_repeats: bool = False  # no second digest has come, so any that has a copy repeats
    is_abandoned: bool = False  # they put their copies back


class RunWeights(Struct, frozen=True, array_like=True):
    """What a new trainer's own weights are held against: see protocol/replica/first_weights.py."""

    first: FirstWeights | None = FirstWeights()  # as in the latest commit
    has_closed: bool = False  # the run has, since it took those
    is_held: bool | None = None  # some live trainer has the run's state; None while that is not known
    retraining: Retraining = Retraining()  # as in the latest commit

    @property
    def replacement(self) -> int:
        return self.first.replacement if self.first else 0


class Assignment(Message):
    """The state of the run, for one group. A Plan always goes with this epoch, `suspected` and `relieved`."""

    term: int
    serial: int
    heartbeat: int  # a stager answers each new heartbeat with its status
    heartbeat_s: float
    first_relay: int  # the other relay is a spare, and reports at leisure
    error: str  # why training cannot go on
    patience_s: float  # how long a healthy process may take to answer
    epoch: int
    phase: Phase
    last_samples: bool  # no more are coming, so do not wait for a full batch
    decision: Decision | None
    state: int  # the digest on record for that version, or 0 if there is none yet
    committed: int
    suspected: list[int]
    plan: Plan | None
    used: list[int]  # each member's partial sums in the last version that had any of them
    verdicts: dict[
        int, tuple[int, int]
    ]  # for each orphan asked about: (gradient, its version, 0 or FORGOTTEN)
    durable: dict[int, int]  # each member's last event batch that is safe in the ledger
    demand_weights: dict[int, float]  # each member's share of the samples that are shuffled along the row
    handovers: dict[int, list[int]]  # to whom each member should hand the samples that it cannot use
    update_donors: dict[int, int]  # 0 if nobody has the update that the member lacks
    snapshot_donors: dict[int, int]  # 0 means the checkpoint
    checkpoint: FileRef | None
    restore: tuple[int, int] = (0, 0)  # the latest version that is a restore, and its checkpoint's
    laggards: tuple[int, ...] = ()  # those that must hand their samples on, though they have trainers
    burst_bytes: Amount = 0.0  # a stager's share of a step, if all of it were kept
    stocking: Stocking = Stocking()
    past: Past = Past()
    cutoff: bool = False  # the round waits no longer: seal what has been submitted, without the rest
    closes_in_s: Seconds | None = None  # a gradient that takes longer than this will miss the round
    batch_s: Seconds = 0.0  # how long a batch should take, so that all finish together; 0 for any time
    trains_on: bool = False  # once there are no more samples, replay without limit until the run closes
    model_may_change: bool = False  # a trainer with other hyperparameters should wait, and not be refused
    trace: int = 0  # while it is not 0, record a timeline under this name
    returning: tuple[int, ...] = ()  # suspected members that answer again, and wait for the routes to change
    leave_answers: dict[int, LeaveAnswer] = field(default_factory=dict)  # by trainer
    vote: VoteTerms = VoteTerms()
    has_replica: bool = True  # a trainer that answers holds this version, and could give a snapshot of it
    weights: RunWeights = RunWeights()
    is_final: bool = False  # this version is saved, and the run will close without training again
    relieved: tuple[int, ...] = ()  # members that own no slices, because they are slow


class Absent(Struct, array_like=True):
    """A trainer whose process is alive, but which is not answering its stager."""

    name: Name  # empty if it has not attached to this stager yet
    version: int  # the latest that it may hold, or -1
    for_s: Amount
    is_saving: bool = False


class Ballot(Struct, array_like=True, gc=False):
    """One replica's result for its stager's version."""

    state: int
    is_repeated: bool = False  # it has computed that twice
    may_repeat: bool = False  # it has not, but would if it were asked
    may_go_back: bool = False  # it is active, and has a copy of the version before


class Leaver(Struct, frozen=True, array_like=True):
    """A trainer's `Leave`."""

    trainer: int
    version: int
    state: int


class Status(Message):
    """A stager's state. The counts of trainers are for the round that builds on `version`."""

    stager: int
    term: int
    heartbeat: int
    number: int  # counts its statuses
    version: int
    # Its trainers.
    model: ModelSpec | None  # what the run could take for its own: before version 0, or after a resume
    trainers: int
    active: int  # not stalled
    blank: int  # in need of a snapshot
    replicas: int  # active, and at this version or about to be
    leaving: int  # the version that a departing trainer wants committed, or -1
    ballots: list[Ballot]  # until this version's digest is on record
    working: int  # expected to submit, and not in a partial sum yet
    compute_s: float
    extension_s: float  # how long a trainer that keeps missing rounds needs for this one
    announced: list[Announcement]
    partials: list[PartialSum]  # those that are sealed
    # Trainers whose last gradient went to a stager that died: that gradient, and the version it builds on.
    orphans: dict[int, tuple[int, int]]
    # Its part in the sum.
    attempt: int
    update: int  # the digest of that attempt's result, once it has all of it
    share: int  # the part of that digest that its own slices make up, once it has those
    pieces: int  # slices received, ever
    waiting: tuple[int, list[int]]  # the earliest stage that lacks input, and from whom
    # Its log of updates.
    log: tuple[int, int]  # the newest unbroken run of versions, first and last
    older: list[int]  # a few versions that it has from before that run
    lacks: int  # a version that it must fetch, or 0
    # Its samples.
    unseen: int  # held by it and not yet used
    fill: float  # of the unseen buffer, at its fullest since the last heartbeat; over 1 if it overflowed
    demand_weight: float
    payload: Amount = 1.0  # how much of that fill is the samples' own bytes
    batch_s: float = 0.0  # what its fastest trainer needs for a batch of full size, if that is known
    lateness: tuple[int, float] = (0, 0.0)  # a count of its gradients, and how overdue the last one was
    seen: Natural = 0  # in its reservoir
    grain: Amount = 0.0  # see ReplayBuffer.grain
    stock: Amount = 0.0  # bytes of unseen samples that can be served
    intake: Amount = 0.0  # see IntakeMeter in stager/metrics.py
    capacity: Amount = 0.0  # the bytes of a fill of 1, since nodes may differ in memory
    # What is reaching it slowly.
    arriving: tuple[int, ...] = ()  # while it is `waiting`: the peers whose slices are coming in all the same
    catching_up: bool = False  # bytes of an update or a snapshot that it asked for have just arrived
    # The snapshot that it is fetching.
    snapshot_source: int | None = None  # a stager, or 0 for a keeper
    passes_on: bool = False  # other joiners can have its chunks as they arrive
    main: int = 0  # the latest version's main trainer, if it is here and means to stay
    has_served_model: bool = False  # a trainer with the run's model has held a version here
    weights: FirstWeights | None = None  # of the trainer with `model`, unless it is to load the run's
    leavers: tuple[Leaver, ...] = ()
    absent: tuple[Absent, ...] = ()
    # The version and the digest of each active replica that lacks updates. The digest is 0 until it is known.
    behind: tuple[tuple[int, int], ...] = ()
    holds: int = -1  # the latest version that an active trainer has reached
    yet_to_vote: Natural = 0  # active replicas that are on their way to this version, by updates
    misses: Natural = 0  # the most in a row that any of its trainers has had, of those that get no extension
    owed_s: Amount = 0.0  # what a gradient takes that must not miss, while it is to come: see LastChances
    transits: tuple[tuple[int, Amount], ...] = ()  # the peers whose slices took longest in this round


class EventBatches(Message):
    writer: int
    durable: int
    event_batches: list[EventBatch]
    metrics: StagerMetrics | None = None


class GroupReport(Message):
    statuses: list[Status]


class Slice(Cargo):
    """Stage 0 is a partial sum's, for its owner; 1 a group's sum, for the root; 2 the mean, going back."""

    stage: int
    base: int
    attempt: int  # 0 in stage 0, whose slices serve every attempt
    source: int  # the partial sum, or the group
    lo: int
    hi: int
    samples: Weight = 1  # how many it is the sum over
    sent_at: Reading = 0.0  # by the clock of whoever queued it on this link


class Withdrawn(Message):
    """That partial sum will never be finished, so its slices can be thrown away."""

    base: int
    partial: int


class WantSlices(Message):
    """Send what you have of this attempt's mean, but only one of `parts` parts, as others are asked too."""

    attempt: int
    held: list[int]  # the first elements of the slices that the asker has
    part: Natural
    parts: Weight


class Bye(Message):
    """The sender will send nothing more on this link."""
