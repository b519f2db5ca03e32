"""The leader's word to one group of stagers: an `Assignment`, which has a part for each subject."""

from msgspec import Struct

from headrace.core.bounds import Amount, Natural, Seconds
from headrace.core.messages.base import Message
from headrace.core.messages.catch_up import Snapshot
from headrace.core.messages.samples import Stocking
from headrace.core.messages.trainers import LeaveAnswer
from headrace.core.stored.eras import Past
from headrace.core.stored.forgetting import Forgetting
from headrace.core.stored.records import (
    Decision,
    EarlierRun,
    FileRef,
    FirstWeights,
    Phase,
    Retraining,
    TermStart,
)

ATTEMPT_BITS = 36  # an attempt's number is its keeper's term, followed by a count of this many bits
FORGOTTEN = -1  # in place of a verdict: only the ledger can still say whether that gradient is in a version


class Plan(Struct, array_like=True):
    """One attempt at summing a round, as far as one group needs to know."""

    attempt: int
    groups: list[int]  # those that contribute
    partials: list[tuple[int, int]]  # this group's: (stager, partial sum)


class RoundOrders(Struct, array_like=True):
    """The open round. A Plan always goes with one epoch, and these `suspected` and `relieved` members."""

    suspected: list[int] = []
    relieved: tuple[int, ...] = ()  # members that own no slices, because they are slow
    returning: tuple[int, ...] = ()  # suspected members that answer again, and wait for the routes to change
    plan: Plan | None = None
    cutoff: bool = False  # the round waits no longer: seal what has been submitted, without the rest
    closes_in_s: Seconds | None = None  # a gradient that takes longer than this will miss the round
    batch_s: Seconds = 0.0  # how long a batch should take, so that all finish together; 0 for any time
    used: list[int] = []  # each member's partial sums in the last version that had any of them
    # For each orphan asked about: its gradient, and that one's version, 0 or FORGOTTEN.
    verdicts: dict[int, tuple[int, int]] = {}
    like_s: Seconds = 0.0  # for the batches that are now picked from shortlists, or for a long round; or 0
    sample_bytes: Amount = 0.0  # on average, if stagers pack their batches: see round/long_rounds.py
    compute_s: float = 0.0  # a gradient's usual time, for trainers that have yet to time their own
    steps_down: dict[int, Natural] = {}  # of slow members, who only pass it on to the next leader
    heard: dict[int, float] = {}  # when each member's lease runs from: see replica/main_role.py


class VoteTerms(Struct, frozen=True, array_like=True):
    """What the vote on the latest version asks of replicas: see protocol/round/vote.py."""

    is_lone_step: bool = False  # those with a gradient in it cannot check each other, so they repeat at once
    wants_repeats: bool = False  # no second digest has come, so any that has a copy repeats
    is_abandoned: bool = False  # they put their copies back
    beyond_dispute: int = 0  # the latest version of which that is so: see protocol/round/disputes.py
    lone_steps: tuple[tuple[int, int], ...] = ()  # earlier ones of which it is not so, as (first, end)
    unchecked: int = 0  # if not 0, the first version that a second node is still to check: see checkers.py

    def is_unchecked(self, version: int) -> bool:
        return 0 < self.unchecked <= version

    def may_dispute(self, version: int) -> bool:
        return version > self.beyond_dispute or any(first <= version < end for first, end in self.lone_steps)


class RecoveryOrders(Struct, array_like=True):
    """What is saved, and where those that are behind can get what they lack."""

    committed: int = -1
    checkpoint: FileRef | None = None
    restore: tuple[int, int] = (0, 0)  # the latest version that is a restore, and its checkpoint's
    is_final: bool = False  # this version is saved, and the run will close without training again
    has_replica: bool = True  # a trainer that answers holds this version, and could give a snapshot of it
    update_donors: dict[int, int] = {}  # 0 if nobody has the update that the member lacks
    snapshot_donors: dict[int, int] = {}  # 0 means the checkpoint
    leave_answers: dict[int, LeaveAnswer] = {}  # by trainer
    founding: int = 0  # CommitPointer.lineage
    earlier: tuple[EarlierRun, ...] = ()  # these two are as in CommitPointer
    terms: tuple[TermStart, ...] = ()
    is_saving: bool = False  # a checkpoint is on its way to being committed
    replay: Snapshot | None = None  # the checkpoint, as an earlier version: see protocol/recovery/replays.py


class RunWeights(Struct, frozen=True, array_like=True):
    """What a new trainer's own weights are held against: see protocol/replica/first_weights.py."""

    first: FirstWeights | None = FirstWeights()  # as in the latest commit
    has_closed: bool = False  # the run has, since it took those
    is_held: bool | None = None  # some live trainer has the run's state; None while that is not known
    retraining: Retraining = Retraining()  # as in the latest commit
    called_off: tuple[int, ...] = ()  # the ids of the latest retrains whose commands were interrupted
    has_restarted: bool = False  # the leader and every stager have, since they last saw a trainer with those

    @property
    def replacement(self) -> int:
        return self.first.replacement if self.first else 0


class JoiningTerms(Struct, array_like=True):
    """What a trainer is held against before it takes part."""

    error: str = ""  # why training cannot go on
    model_may_change: bool = False  # a trainer with other hyperparameters should wait, and not be refused
    weights: RunWeights = RunWeights()


class SampleOrders(Struct, array_like=True):
    """How samples are to be shared out, stocked and replayed."""

    last_samples: bool = False  # no more are coming, so do not wait for a full batch
    trains_on: bool = False  # once there are no more samples, replay without limit until the run closes
    demand_weights: dict[int, float] = {}  # each member's share of what is shuffled along the row
    handovers: dict[int, list[int]] = {}  # to whom each member should hand the samples that it cannot use
    laggards: tuple[int, ...] = ()  # those that must hand their samples on, though they have trainers
    burst_bytes: Amount = 0.0  # a stager's share of a step, if all of it were kept
    stocking: Stocking = Stocking()
    past: Past = Past()
    forgetting: int = 0  # the edition of the orders to forget
    to_forget: tuple[Forgetting, ...] | None = None  # those, unless each member has carried them out


class Assignment(Message):
    """The state of the run, for one group."""

    term: int
    serial: int
    heartbeat: int  # a stager answers each new heartbeat with its status
    heartbeat_s: float
    patience_s: float  # how long a healthy process may take to answer
    first_relay: int  # the other relay is a spare, and reports at leisure
    epoch: int
    phase: Phase
    decision: Decision | None
    state: int  # the digest on record for that version, or 0 if there is none yet
    durable: dict[int, int]  # each member's last event batch that is safe in the ledger
    round: RoundOrders
    vote: VoteTerms
    recovery: RecoveryOrders
    joining: JoiningTerms
    samples: SampleOrders
    trace: int = 0  # while it is not 0, record a timeline under this name
    pulse_s: Seconds = 0.0  # how often to send a StagerPulse, or 0 for never
    packs_rows: bool = False  # relays do while the run is running: see stager/row_reports.py
