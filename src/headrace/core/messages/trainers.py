"""The messages between a stager and its trainers. Offsets are into the stager's shared memory."""

from typing import Literal

from msgspec import Struct

from headrace.core.bounds import Name, Natural, Seconds, Weight
from headrace.core.layout import ModelSpec
from headrace.core.messages.base import Cargo, Message
from headrace.core.messages.testimony import Testimony
from headrace.core.monitoring.measures import CostlyLine, Means, Measures
from headrace.core.monitoring.metrics import Workplaces
from headrace.core.samples import Span
from headrace.core.stored.records import Decision, Evaluated, FileRef, FirstWeights
from headrace.core.transfer.chunks import Share

MOST_OUTSTANDING = 4  # batches that a training loop has taken and not stepped; one more may be on its way

WhyAbandoned = Literal["non_finite", "skipped", "unused", "crashed"]  # the last, if an error ended the loop
# Of the version that a trainer leaves with. "outvoted": the run has another state for it. "damaged": it is
# committed, but the keepers have no good copy of the latest checkpoint, and will have that saved again.
VersionFate = Literal["saved", "undone", "outvoted", "damaged", "unknown"]
WeightsKind = Literal["model", "ema"]


class Attach(Message):
    """A trainer's first message on a link, which opens its session."""

    trainer: int
    name: Name
    model: ModelSpec
    version: int  # -1 if it holds none
    state: int
    orphaned_gradient: int  # a gradient whose verdict it never heard, or 0
    furthest: int = -1  # the latest version that it has ever held
    pins: bool = True  # it may pin the shared memory, though not before it is told an offset
    state_bytes: Natural = 0  # of its weights and its optimizer's state
    orphaned_base: int = -1  # the version that `orphaned_gradient` builds on
    has_copy: bool = False  # see Reached, as for the next
    is_repeated: bool = False
    weights: FirstWeights = FirstWeights()
    joins: bool = False  # the user has said that it is to load the run's weights, whatever its own
    hears_means: bool = False  # it wants to hear of the mean as that arrives
    sees_keepers: bool = True  # their directories, so it can read the last checkpoint when they have gone
    testimony: Testimony = Testimony()
    workplaces: Workplaces = ()


class WantBatch(Message):
    size: Natural
    max_bytes: Natural = 0  # 0 for no limit
    exact: bool = False  # it has `size` samples, unless memory forbids that
    shares: Natural = 1  # a team divides it so many ways, and each part is within its share of those limits


class Part(Struct, array_like=True, gc=False):
    span: Span
    fresh: bool
    extents: list[tuple[int, int]]  # (start, stop) of each column
    chance: float = 1.0  # that each sample had of being kept
    is_redone: bool = False  # it is to be used once more, as a retrain has undone its use
    is_carried: bool = False  # that use was in an earlier job. Others may redo it too, so it is not `fresh`.

    @property
    def is_recorded(self) -> bool:
        """Whether its use goes in the receipt."""
        return self.fresh or self.is_carried


class BatchRef(Message):
    """A batch that is served: where its samples lie."""

    batch: int
    parts: list[Part]
    schemas: dict[str, bytes]  # of every kind seen so far
    mark: int | None = None  # the offset of an int64, where the trainer keeps `batch` while it copies that
    is_repeat: bool = False  # see Batch
    within_s: Seconds = 0.0  # a loop that computes in parts stops after this long; 0 for no limit


class Recall(Message):
    """The batch has samples past `max_age_s`. It is to be given back, unless the loop has it already."""

    batch: int


class Exhausted(Message):
    """Answers a WantBatch when the stream has ended and no batch is left but those that the trainer holds.

    A loop that fetches ahead steps its last batch only once it has been told that no other follows.
    """


class Begin(Message):
    """The trainer has started to compute a gradient. Only its Gradient says for which batch."""

    base: int  # the version that it computes on; -1 if it has stopped, and still holds its batches
    draft: int = 0  # counts the gradients that it has begun. A new one, or none, ends the one before.
    state: int = 0
    elapsed_s: Seconds = 0.0  # if it was computed already, and has only to be written again


class Slot(Message):
    """Answers a Begin: where to write that draft."""

    draft: int
    offset: int


class Written(Message):
    """These elements of the draft are final, and may leave the node."""

    draft: int
    samples: Weight  # what the gradient was multiplied by
    ranges: list[tuple[Natural, Natural]]


class StartBy(Message):
    """A gradient on this version that is begun after this time, on the node's clock, would miss the round."""

    version: int
    time: float


class MainLease(Message):
    """Where the trainer's lease is in the shared memory: see protocol/replica/main_role.py."""

    offset: Natural


class MeanArrived(Message):
    """These elements of a mean are in place. It counts only if an Update later has the same token."""

    base: int
    token: int
    offset: int
    ranges: list[tuple[int, int]]


class MeanWhole(Message):
    """All of a mean lies here, and may be decided even if this stager dies: see trainer/loop/kept_mean.py."""

    base: int
    offset: int
    nbytes: int
    slices: list[tuple[int, int]]


class KeptMean(Cargo):
    """Follows an Attach, with the mean of a MeanWhole that no Update followed."""

    base: int
    slices: list[tuple[Natural, Natural]]


class Gradient(Message):
    """Submits a draft that is wholly written, as this batch's gradient. A Verdict answers it."""

    batch: int
    number: int
    base: int
    state: int
    loss: float
    compute_s: Seconds
    loads: tuple[tuple[int, int], ...] = ()  # (version, state) of each since its last applied gradient
    draft: int = 0
    measures: Measures | None = None
    samples: Natural = 0  # it is of so many of the batch's first, and any others go back
    costly: CostlyLine | None = None


class Abandon(Message):
    """Gives a batch back without a gradient. It also ends any draft."""

    batch: int
    why: WhyAbandoned
    samples: Natural = 0  # as in Gradient; 0 for all


class WantEvalBatch(Message):
    version: int
    size: Natural


class EvalBatch(Message):
    """Held-out samples, if there are any, in one or more batches. They are never trained on."""

    version: int
    refs: list[BatchRef]
    form: Evaluated | None = None  # the score's record, but for what the trainer finds; a trial has none
    forgetting: int = 0  # the edition of the orders to forget, as the samples were drawn


class EvalLoss(Message):
    version: int
    results: list[tuple[float, Means]]  # for each batch: its loss, and its other scores


class KeptScores(Message):
    """After an Attach: its latest, which an earlier stager may have died with."""

    scores: list[Evaluated]
    forgetting: int = 0  # as in EvalBatch, for them all


class Verdict(Message):
    number: int
    version: int  # the version that the gradient is in, or 0 for none
    newest: int = -1  # with a miss: the latest version, whose update may still be on its way to the stager


class Update(Message):
    """Move on by one version, with the mean gradient that lies here."""

    decision: Decision
    offset: int
    newest: int  # the latest version decided
    token: int = 0  # see MeanArrived
    is_lone_step: bool = False  # repeat it at once


class Repeat(Message):
    """Compute the version that the replica holds once more, from its copy of the one before."""

    update: Update


class GoBack(Message):
    """Nobody can confirm this version, so put the copy of the one before back, to have that saved."""

    version: int


class Reached(Message):
    """What the replica holds: version -1 if it has gone wrong. Each message that may move it gets one."""

    version: int
    state: int
    answers: bool
    has_copy: bool = False  # of the version before, from which it computed this one
    is_repeated: bool = False  # it has computed this state twice
    has_overflowed: bool = False  # that is how it has gone wrong


class Save(Message):
    """Write this share of the state, as it is when this message is read, into that much memory."""

    untrained: bool  # the state is wanted even if it is no version's
    share: Share
    offset: int
    room: int
    source: FileRef | None = None  # the checkpoint that a new trainer is to make its first weights of
    weights: WeightsKind | None = None  # for followers: only these, in place of the whole state
    may_stream: bool = False  # see SavedSoFar
    is_retrain: bool = False  # the run has yet to make the retrain that this trainer was started for


class Saved(Message):
    """Answers a Save, after which the trainer leaves that memory alone."""

    version: int
    state: int
    nbytes: Natural  # of the whole file, even if there was too little room; 0 if it has nothing fit to give
    checksum: int | None  # of the whole file; None if the share was not written


class SavedSoFar(Message):
    """From a trainer that writes its share only as it is read. The first has `filled` at 0; Saved follows."""

    saved: Saved
    filled: Natural  # the share's bytes before this offset in the file are written


class Load(Message):
    """Load the snapshot that lies here."""

    version: int
    state: int
    offset: int
    nbytes: int
    is_own: bool = False  # nobody else will read it, so the trainer is to give its pages back
    decision: Decision | None = None  # the version's, if it names this trainer as the main one


class Keep(Message):
    """Answered as a Load is: the state that the trainer holds already is this version's."""

    version: int
    state: int


class Probe(Message):
    """In a drain, to a trainer that has been silent and owes nothing else. It answers with Present."""


class Present(Message):
    is_saving: bool = False  # it has read a Save, and its silence until Saved is not the loop's doing


class Leave(Message):
    """The trainer goes no further than this version, and waits to hear whether that is saved."""

    version: int
    state: int  # 0 while it has yet to apply that update
    has_failed: bool = False  # an error makes it leave, and not its script's choice


class LeaveAnswer(Message):
    version: int
    state: int
    fate: VersionFate


class Committed(Message):
    version: int
    restore: tuple[int, int] | None = (0, 0)  # as in Assignment; None if the sender does not know it
    state: int = 0  # the digest on record for `version`, or 0 if the sender does not know it
    replacement: int = 0  # as in the commit's FirstWeights
    founding: int = 0  # CommitPointer.lineage


class Dismiss(Message):
    """The stream has drained or, if there is an error, this trainer may not take part."""

    error: str = ""
    # Once the run has closed: its final version and that version's state. None if the stager cannot know.
    final: tuple[int, int] | None = (-1, 0)
    file: tuple[Natural, Natural] | None = None  # that state's offset and size in the shared memory, if there
