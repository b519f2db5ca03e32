"""A stager's word to the leader: a `Status`, which has a part for each subject."""

from msgspec import Struct, field

from headrace.core.bounds import Amount, Balance, Int31, Name, Natural, Seconds
from headrace.core.layout import ModelSpec
from headrace.core.messages.base import Message
from headrace.core.stored.records import FirstWeights, PartialSum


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
    has_failed: bool = False


class NodeStatus(Struct, array_like=True, gc=False):
    """The node's trainers, and what their replicas hold."""

    trainers: int = 0
    active: int = 0  # not stalled
    absent: tuple[Absent, ...] = ()
    replicas: int = 0  # active, and at this version or about to be
    holds: int = -1  # the latest version that an active trainer has reached
    main: int = 0  # the latest version's main trainer, if it is here and means to stay
    leaving: int = -1  # the version that a departing trainer wants committed
    leavers: tuple[Leaver, ...] = ()
    ballots: list[Ballot] = []  # until this version's digest is on record
    yet_to_vote: Natural = 0  # active replicas that are on their way to this version, by updates
    checked: Natural = 0  # the latest version at which a replica was seen to have the digest on record
    disputes: Natural = 0  # a version for which a replica has twice got another than that
    computed_from: Natural = 0  # the replica of `checked` has itself computed every step after this version
    supplied: int = -1  # how far a live replica can go by the updates that are here; -1 if none can
    is_far: bool = False  # one of them sees no keeper's directory


class OfferStatus(Struct, array_like=True, gc=False):
    """What the run could take for its own from a new trainer: before version 0, or after a resume."""

    model: ModelSpec | None = None
    weights: FirstWeights | None = None  # of the trainer with `model`, unless it is to load the run's
    has_served_model: bool = False  # a trainer with the run's model has held a version here


class Announcement(Struct, array_like=True, gc=False):
    """A partial sum that is still being computed. Its id can be planned before any of its bytes exist."""

    id: int
    state: int  # the digest of the replicas that compute it
    trainers: Int31
    submitted: Int31  # how many of them have finished
    due_in_s: Seconds | None  # until the last is likely to, if their speed is known
    progress: Amount  # the share of the vector that has left the node
    misses: Natural  # the most gradients in a row that any of them has had left out
    nbytes: Natural = 0  # of the largest of their batches
    slip_s: Amount = 0.0  # how much later than they were due all of them are now expected: see strikes.py
    receipt: bytes = b""  # the one that it is likely to have, or empty if that cannot be told


class PackingStatus(Struct, array_like=True, gc=False):
    """Of a stager that packs its batches: see stager/samples/packing.py."""

    sample_bytes: Amount  # on average
    long_s: Seconds = 0.0  # what its batches would take in a long round, or 0 if no long sample waits
    long_share: Amount = 0.0  # of its trainers, that would have one
    is_due: bool = False  # they have waited long enough


class GradientStatus(Struct, array_like=True, gc=False):
    """The node's gradients for the round that builds on the status's version, and how fast they come."""

    working: int = 0  # trainers that are expected to submit, and not in a sealed partial sum yet
    announced: list[Announcement] = []
    partials: list[PartialSum] = []  # those that are sealed
    # Trainers whose last gradient went to a stager that died: that gradient, and the version it builds on.
    orphans: dict[int, tuple[int, int]] = {}
    compute_s: float = 0.0
    batch_s: float = 0.0  # what its fastest trainer needs for a batch of full size, if that is known
    lateness: tuple[int, float] = (0, 0.0)  # a count of its gradients, and how overdue the last one was
    misses: Natural = 0  # the most in a row that any of its trainers has had, of those that get no extension
    # The expected compute time of a trainer that must not miss again, and has yet to submit. Otherwise 0.
    owed_s: Amount = 0.0
    extension_s: float = 0.0  # how long a trainer that keeps missing rounds needs for this one
    # What each batch would take that it could serve next, in rising order, if it keeps a shortlist.
    choices_s: tuple[Seconds, ...] = ()
    claims: tuple[Balance, ...] = ()  # how far each of those is overdue: see stager/samples/shortlist.py
    is_in_step: bool = False  # every round grants that extension: see UpdateLag
    packing: PackingStatus | None = None


class SumStatus(Struct, array_like=True, gc=False):
    """The stager's part in the all-reduce."""

    attempt: int = 0
    update: int = 0  # the digest of that attempt's result, once it has all of it
    share: int = 0  # the part of that digest that its own slices make up, once it has those
    pieces: int = 0  # slices received, ever
    # The earliest stage that lacks input, and from whom.
    waiting: tuple[int, list[int]] = field(default_factory=lambda: (0, []))
    arriving: tuple[int, ...] = ()  # while it is `waiting`: the peers whose slices are coming in all the same
    transits: tuple[tuple[int, Amount], ...] = ()  # the peers whose slices took longest in this round
    load: Natural = 0  # bytes: see protocol/round/transits.py
    steps_down: Natural = 0  # under the last leader: 1 if it was relieved, and 2 if it was sidelined too
    unanswered: tuple[int, ...] = ()  # while it is `waiting`: see protocol/round/reach.py


class CatchUpStatus(Struct, array_like=True, gc=False):
    """The updates and snapshots that the stager can give, and those that it needs."""

    log: tuple[int, int] = (1, 0)  # the newest unbroken run of updates that it has, first and last
    older: list[int] = []  # a few versions that it has from before that run
    lacks: int = 0  # a version that it must fetch
    # The version and the digest of each active replica that lacks updates. The digest is 0 until it is known.
    behind: tuple[tuple[int, int], ...] = ()
    blank: int = 0  # trainers in need of a snapshot
    snapshot_source: int | None = None  # of the one that it is fetching: a stager, or 0 for a keeper
    passes_on: bool = False  # other joiners can have its chunks as they arrive
    catching_up: bool = False  # bytes of an update or a snapshot that it asked for have just arrived
    fetches_last: bool = False  # see stager/training/last_checkpoint.py
    failed: tuple[int, ...] = ()  # see FailedDonors
    room: Natural = 2  # for so many updates that another node has yet to check
    kept: tuple[int, ...] = ()  # its other updates since the last commit, while the run has no replica
    blank_after: int = -1  # one of the `blank` has never held a later version than this


class SampleStatus(Struct, array_like=True, gc=False):
    unseen: int = 0  # held by it and not yet used
    seen: Natural = 0  # in its reservoir
    fill: float = 0.0  # of the unseen buffer, at its fullest since the last heartbeat; over 1 on overflow
    payload: Amount = 1.0  # how much of that fill is the samples' own bytes
    capacity: Amount = 0.0  # the bytes of a fill of 1, since nodes may differ in memory
    stock: Amount = 0.0  # unseen samples that can be served: see Shuffler.stock
    grain: Amount = 0.0  # see ReplayBuffer.grain
    intake: Amount = 0.0  # see stager/intake.py
    demand_weight: float = 0.0
    arrears_share: Amount = 0.0  # of that intake: see stager/samples/arrears.py
    pause_s: Amount = 0.0  # that its trainers make again and again
    passing: Natural = 0  # of `unseen`, in a drain: sent to another stager, which has yet to answer
    is_leaving: bool = False  # see stager/farewell.py
    forgetting: int = 0  # the edition that it has carried out: see stager/samples/forgetting.py


class Status(Message):
    stager: int
    term: int
    heartbeat: int
    number: int  # counts its statuses
    version: int
    node: NodeStatus
    offer: OfferStatus
    gradients: GradientStatus
    sums: SumStatus
    catch_up: CatchUpStatus
    samples: SampleStatus
    sent_at: float = 0.0  # on its node's clock

    @property
    def uses_samples(self) -> bool:
        return self.node.active > 0 and not self.samples.is_leaving

    @property
    def needs_help(self) -> bool:
        """It waits for the leader to name a donor, or to give a verdict."""
        return bool(self.catch_up.blank or self.catch_up.lacks or self.gradients.orphans)


class StagerPulse(Message):
    """From a stager to its relays: see protocol/run/vigilance.py."""

    stager: int
