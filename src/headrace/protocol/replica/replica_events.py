"""The events that a replica's state machine (replica.py) takes, and the effects that it returns.

A message from the stager is an event as it is, and a message among the effects is to be sent to the stager.
Some effects are *jobs*, which ask the model something. A job is always the last effect of its step, and the
shell answers it with an event before it does anything else. Batches are named by their numbers.
"""

from dataclasses import dataclass, field
from typing import Literal

from headrace.core.layout import ModelSpec
from headrace.core.messages import (
    BatchRef,
    EvalBatch,
    GoBack,
    Keep,
    Load,
    MeanArrived,
    Message,
    Repeat,
    Save,
    Update,
)
from headrace.core.monitoring.measures import Means, Measures
from headrace.core.monitoring.metrics import Workplaces
from headrace.core.stored.records import FirstWeights

# Events from the link and from the training loop.


@dataclass(slots=True)
class Attached:
    """There is a new link to a stager. The fields are those of `Attach`."""

    model: ModelSpec
    pins: bool
    state_bytes: int
    weights: FirstWeights = field(default_factory=FirstWeights)
    joins: bool = False
    sees_keepers: bool = True
    workplaces: Workplaces = ()


@dataclass(slots=True)
class LinkBroke:
    """Comes before `Detached` if the stager has gone, and no job was cut short."""


@dataclass(slots=True)
class Detached:
    """The link is about to be dropped. This may come in the middle of any job, which is then not answered."""


@dataclass(slots=True)
class BatchesWanted:
    """Keep one batch within these limits on its way; with a size of 0, none."""

    size: int
    max_bytes: int
    exact: bool = False
    shares: int = 1


@dataclass(slots=True)
class LoopReady:
    """The loop would like to compute: on the next batch, or else on one that it holds. See `Proceed`."""

    takes_next: bool


@dataclass(slots=True)
class LoopSuspended:
    """The loop holds batches, but has to wait for another before it goes on with them."""

    mid_gradient: bool  # it has computed all or part of a gradient


@dataclass(slots=True)
class FillerWanted:
    """The loop waits for a batch, and the stager has none left but those that the loop holds."""


@dataclass(slots=True)
class Stepped:
    """The loop submits the gradient of this batch. None is a batch that came from an earlier link."""

    batch: int | None
    loss: float
    measures: Measures | None = None
    samples: int = 0  # see Gradient
    is_scaled: bool = False  # still, as it cannot count, so a value that is not finite may be a mere overflow


@dataclass(slots=True)
class Reweighted:
    """The open draft, of which nothing has been announced, will be that of so many samples."""

    samples: int


@dataclass(slots=True)
class Overflowed:
    """In place of `Stepped`: the gradient is of no use, but the same batch is worth another try."""

    batch: int | None


@dataclass(slots=True)
class BatchReturned:
    batch: int | None
    why: Literal["skipped", "unused", "crashed"]
    samples: int = 0  # see Gradient


@dataclass(slots=True)
class UserCodeRan:
    """The loop had control, so it may have changed the replica."""


@dataclass(slots=True)
class Leaving:
    pass


# Jobs, each followed by its answer.


@dataclass(slots=True)
class WriteGradient:
    """Write into the slot what the backward pass has not."""


@dataclass(slots=True)
class GradientWritten:
    finite: bool
    stands: bool  # all that the hooks wrote is still what `.grad` holds


@dataclass(slots=True)
class CheckGradient:
    """This event has the gradient given up unwritten. Find out first whether it is finite."""

    event: Stepped | Message | Leaving | LinkBroke


@dataclass(slots=True)
class GradientChecked:
    event: Stepped | Message | Leaving | LinkBroke
    finite: bool


@dataclass(slots=True)
class RunEvaluation:
    request: EvalBatch


@dataclass(slots=True)
class EvaluationRan:
    version: int
    results: list[tuple[float, Means]]  # as in EvalLoss


NeedsCheck = GradientWritten | Update | Repeat | GoBack | Load | Save | EvalBatch | EvaluationRan


@dataclass(slots=True)
class CheckReplica:
    """Take a digest, to see whether user code has changed the replica before this event is acted on."""

    event: NeedsCheck


@dataclass(slots=True)
class ReplicaChecked:
    event: NeedsCheck
    state: int


@dataclass(slots=True)
class CheckWeights:
    """Before they are copied out: find out whether training has made them overflow."""

    request: Save


@dataclass(slots=True)
class WeightsChecked:
    request: Save
    have_overflowed: bool


@dataclass(slots=True)
class ReadDigest:
    """Take a digest of the whole state, to learn what the replica holds."""

    message: Load | Keep | Save


@dataclass(slots=True)
class DigestRead:
    message: Load | Keep | Save
    state: int


@dataclass(slots=True)
class ApplyUpdate:
    update: Update


@dataclass(slots=True)
class UpdateApplied:
    update: Update
    state: int  # the digest afterwards
    refused: bool  # the replica raised `StateChanged`, and applied nothing


@dataclass(slots=True)
class RepeatUpdate:
    """Put the copy back, and compute this update a second time."""

    update: Update


@dataclass(slots=True)
class UpdateRepeated:
    update: Update
    state: int


WhyPutBack = Literal["changed", "changed_by_evaluate", "not_reproducible", "interrupted", "unconfirmed"]


@dataclass(slots=True)
class PutCopyBack:
    """The replica's state is of no use. Find the words for that, and then become the copy if there is one."""

    why: WhyPutBack
    has_copy: bool
    postponed: NeedsCheck | None = None


@dataclass(slots=True)
class CopyPutBack:
    job: PutCopyBack
    state: int  # the digest afterwards
    error: str  # to raise in the loop, if any


@dataclass(slots=True)
class StartSave:
    """Start to copy out this share of the state, which goes on in the background."""

    request: Save
    wait: bool  # for its end. Otherwise there is an answer only if the copy is over at once.


@dataclass(slots=True)
class AwaitSave:
    """Wait for the save that is under way. This event was put off, and comes back with the answer."""

    postponed: Message | Leaving | None


@dataclass(slots=True)
class SaveEnded:
    """Also comes unasked, when the shell sees that a save in the background is over."""

    nbytes: int
    checksum: int | None  # None if there was too little room, or the state changed meanwhile
    postponed: Message | Leaving | None = None


@dataclass(slots=True)
class CallOnVersion:
    """Call the user's `on_version`."""

    version: int
    how: Literal["load", "update"]


@dataclass(slots=True)
class OnVersionReturned:
    pass


# Effects that have no answer.


@dataclass(slots=True)
class CopyBatch:
    """Copy the batch out of the stager's memory, and keep the copy until `FreeBatch`."""

    ref: BatchRef


@dataclass(slots=True)
class GiveFiller:
    """Hand the loop a copy of this batch that has no number, so that its gradient misses."""

    ref: BatchRef


@dataclass(slots=True)
class FreeBatch:
    batch: int


@dataclass(slots=True)
class Proceed:
    """The loop may compute, and is handed this batch if it asked for one. Without this, it must wait."""

    batch: int | None


@dataclass(slots=True)
class OpenSink:
    """Hooks of the backward pass write this draft from now on, once it has a slot."""

    draft: int
    samples: int


@dataclass(slots=True)
class UseSlot:
    offset: int


@dataclass(slots=True)
class CloseSink:
    """Hooks write nothing more."""


@dataclass(slots=True)
class DiscardGradient:
    """Clear `.grad`, and undo what forward passes have done to the buffers."""


@dataclass(slots=True)
class StepAhead:
    """These ranges of a mean that is not yet decided may be stepped into a copy of the state."""

    mean: MeanArrived


@dataclass(slots=True)
class LoadSnapshot:
    load: Load


@dataclass(slots=True)
class WarnUser:
    text: str


@dataclass(slots=True)
class KeepCopy:
    """Copy the whole state, over any earlier copy."""


@dataclass(slots=True)
class DropCopy:
    pass


@dataclass(slots=True)
class RaiseError:
    """Raise this in the user's loop. It is the last effect of its step."""

    text: str


ReplicaEvent = (
    Message
    | (
        Attached
        | Detached
        | BatchesWanted
        | LoopReady
        | LoopSuspended
        | Stepped
        | Reweighted
        | Overflowed
        | BatchReturned
    )
    | (UserCodeRan | Leaving | GradientWritten | EvaluationRan | ReplicaChecked | DigestRead | UpdateApplied)
    | (SaveEnded | OnVersionReturned | FillerWanted | UpdateRepeated | CopyPutBack | WeightsChecked)
    | (LinkBroke | GradientChecked)
)
ReplicaEffect = (
    Message
    | (WriteGradient | RunEvaluation | CheckReplica | ReadDigest | ApplyUpdate | StartSave | AwaitSave)
    | (CallOnVersion | CopyBatch | FreeBatch | Proceed | OpenSink | UseSlot | CloseSink | DiscardGradient)
    | (StepAhead | LoadSnapshot | WarnUser | RaiseError | GiveFiller)
    | (KeepCopy | DropCopy | RepeatUpdate | PutCopyBack | CheckWeights | CheckGradient)
)

Effects = list[ReplicaEffect]
