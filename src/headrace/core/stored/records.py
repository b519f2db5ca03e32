"""What the ledger is made of. docs/ledger.md explains how a sample's fate follows from it.

Feeders and stagers write *rows* in an event buffer, whose numbered *event batches* travel to the leader. The
keeper never opens an event batch. It files event batches, with its own entries, in *segments*: immutable
files, each naming the one before. The *commit pointer*, one key in etcd, names the last segment.
"""

import json
import re
import zlib
from collections.abc import Iterable, Iterator, Sequence
from enum import StrEnum
from functools import reduce
from typing import Any, Literal, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from headrace.core.attempts import RankAttempt
from headrace.core.bounds import Amount, Int31, Name, Natural, Reading, Seconds, Tally, Weight
from headrace.core.monitoring.measures import Maxima, Means, Measures, Ranges, WeightSize, pool_means
from headrace.core.samples import MAX_COUNT, PutId, Span
from headrace.core.stored import migrations
from headrace.core.stored.checksums import seal_json, unseal_json
from headrace.core.stored.eras import Kept, Meaning, Portion, Recollection, Steps, gathered, united
from headrace.core.stored.forgetting import Forgetting, Forgot, LifeNews
from headrace.core.stored.migrations import FORMAT
from headrace.core.stored.redundancy import CommitCopies

RECENT_SCORES = 10  # that `status` averages, since each is of only a few samples


class Reason(StrEnum):
    """Why a sample was dropped."""

    KEEP_RATE = "keep_rate"  # shed by the rank, because training cannot take it all
    DEADLINE = "deadline"  # the rank had no time left to copy it
    RING_FULL = "ring_full"  # the rank had no room for it
    NO_TARGET = "no_target"  # a later step of its window was never put, or had another shape or origin
    TARGET_DROPPED = "target_dropped"  # the rank had no time or room for a later step of its window
    CORRUPT = "corrupt"  # its bytes in the ring made no sense
    BUFFER_FULL = "buffer_full"  # evicted, unseen, from a buffer at its limit in bytes
    TOO_OLD = "too_old"  # older than drops.max_age_s
    NON_FINITE = "non_finite"  # in a batch whose gradient was refused
    SKIPPED = "skipped"  # in a batch that the training loop passed over with skip
    RUN_ENDED = "run_ended"  # the run was stopped first
    # Nobody writes the next three in a row: a reader concludes them.
    LINK_LOST = "link_lost"  # sent, and the link broke before it arrived
    LOST = "lost"  # held by a process that was declared lost
    ROLLED_BACK = "rolled_back"  # used only in versions that a restore or a retrain undid
    # Archives number the reasons by their place here, so new ones go last.
    HELD_OUT_OVERLAP = "held_out_overlap"  # it would put a held-out sample's state in a gradient
    FATAL = "fatal"  # three trainers died with it in their batches
    LAGGED = "lagged"  # its run was behind another on the same ring, which needed the room
    THINNED = "thinned"  # shed by a stager or a feeder that held more than training could soon take
    NO_FEEDER = "no_feeder"  # its rank ended before any feeder had read it
    OTHER_RELEASE = "other_release"  # its rank's library is of another release than its feeder
    PIECE_DROPPED = "piece_dropped"  # a box that it spans was not copied, or has had to leave its ring
    PIECE_MISSING = "piece_missing"  # some of its cells did not come in time
    BOXES_DIFFER = "boxes_differ"  # the boxes that it spans overlap, or have different scalars
    TOO_LARGE = "too_large"  # staging.memory_mb leaves a trainer node no room for a sample of its size
    FATAL_PUT = (
        "fatal_put"  # five trainers in a row died with samples of its put, the last three with one each
    )
    FORGOTTEN = "forgotten"  # it has a state of a step that the user took out of the run


class Phase(StrEnum):
    RUNNING = "running"
    DRAINING = "draining"  # ranks keep nothing new; what they have kept is still trained on
    CLOSING = "closing"  # training is over; everybody drops what is left and signs off
    CLOSED = "closed"


class Record(Struct, array_like=True, tag=True):
    pass


# Rows, written by feeders and stagers. Writing one twice changes nothing.


class Offered(Record):
    """Written in one event batch with the Held and Dropped rows that cover the whole put."""

    put: PutId
    nbytes: int
    keep_share: (
        float  # each sample's chance under the keep rate and the policy; with weights, the part wanted
    )
    blocked_ms: float  # the rank's time in our calls for this step, up to and including this put
    excused_ms: float = 0.0  # of that, what it spent waiting for a core


class Held(Record):
    """`process` has, or had, the bytes. The feeder is hop 0; the highest hop answers for them."""

    span: Span
    hop: int
    process: int


class Doubted(Record):
    """Sent to `process`, but the link broke before it answered. A Held of the same hop overrules this."""

    span: Span
    hop: int
    process: int


class Dropped(Record):
    span: Span
    reason: Reason


class HeldOut(Record):
    """Reached a stager, and is never to be trained on: see samples.Holdout."""

    span: Span


class Comparison(Struct, frozen=True, array_like=True):
    """One trainer's losses for two versions on the very same samples: see protocol/log/grades.py."""

    since: Natural  # the earlier version. If there is none, it is the later one, and the losses are equal.
    then: float
    now: float
    samples: Weight


class Grade(Struct, frozen=True, array_like=True):
    """A version's held-out loss, restated so that it can be compared with the others of its run."""

    version: int
    series: int  # the version that began it
    loss: float


class Evaluated(Record):
    """The mean loss of a version on so many held-out samples."""

    version: Natural
    samples: Int31
    loss: float
    state: int = 0  # the digest of the replica that was scored; 0 in older runs
    is_unchecked: bool = False  # its stager never heard the digest on record, to compare the two
    steps: tuple[
        Steps, ...
    ] = ()  # those of the samples. Up to format 7, the stretches that they were drawn from.
    scores: Means = ()  # whatever else `evaluate` returned
    unfilled: Int31 = 0  # places that a rare shape left empty. They count as samples do.
    missing: tuple[Portion, ...] | None = None  # held out, but not there to be drawn. Format 7 does not say.
    comparison: Comparison | None = None  # only until it is pooled
    trainer: int = 0  # likewise
    is_copy: bool = False  # that trainer kept it from an earlier stager, whose own may be in the ledger too

    @property
    def weight(self) -> int:
        return self.samples + self.unfilled

    def filled_in(self, found: "Evaluated", state: int) -> "Evaluated":
        """With the loss and scores that were found on its samples, by a replica with this digest."""
        scores = tuple(
            (name, mean, min(MAX_COUNT, round(over * self.weight / self.samples)))
            for name, mean, over in found.scores
        )
        return replace(self, loss=found.loss, scores=scores, state=state)

    def pooled(self, other: "Evaluated") -> "Evaluated":
        """With another for the same version."""
        samples, unfilled = self.samples + other.samples, min(self.unfilled + other.unfilled, MAX_COUNT)
        mine, theirs = (each.weight / max(1, self.weight + other.weight) for each in (self, other))
        loss = mine * self.loss + theirs * other.loss
        steps, scores = united(self.steps + other.steps), pool_means(self.scores, other.scores)
        missing = self.missing
        if other.missing != missing:
            missing = gathered((*(missing or ()), *(other.missing or ())))
        return Evaluated(
            self.version,
            min(samples, MAX_COUNT),
            loss,
            self.state,
            steps=steps,
            scores=scores,
            unfilled=unfilled,
            missing=missing,
        )


def each_once(scores: Iterable[Evaluated]) -> Iterator[Evaluated]:
    """A trainer's copy counts only in place of a score that died with its stager."""
    known = set()
    for score in sorted(scores, key=lambda each: each.is_copy):
        if not (score.is_copy and (score.trainer, score.version) in known):
            yield score
        known.add((score.trainer, score.version))


def held_out_figures(scores: Sequence[Evaluated]) -> dict[str, Any]:
    """Under the keys of `headrace.status`, from the scores that survive, in order."""
    recent = scores[-RECENT_SCORES:]
    return {
        "held_out_loss": scores[-1].loss if scores else None,
        "held_out_version": scores[-1].version if scores else -1,
        "held_out_samples": scores[-1].samples if scores else 0,
        "held_out_missing": [
            {"kind": kind, "members": [*map(list, members)], "steps": [*map(list, steps)]}
            for kind, members, steps in (scores and scores[-1].missing) or ()
        ],
        "held_out_steps": [list(steps) for steps in scores[-1].steps] if scores else [],
        "held_out_mean": reduce(Evaluated.pooled, recent).loss if len(recent) == RECENT_SCORES else None,
    }


class RankOpened(Record):
    rank: int
    incarnation: int
    attempt: RankAttempt | None = None  # format 8 does not say


class RankClosed(Record):
    """Every record of this incarnation is in the ledger before this one."""

    rank: int
    incarnation: int
    how: Literal["finished", "aborted", "unknown", "died", "rewound"]


class Started(Record):
    """This incarnation began, but the writer has none of its records. Another row may yet name it.

    The incarnation is 0 if it is not known, and the rank is then None if that is not known either.
    """

    rank: int | None
    incarnation: int


class Ended(Record):
    """This incarnation closed while it had no feeder, so its last records may be missing."""

    rank: int
    incarnation: int
    how: Literal["finished", "aborted", "unknown"]


class Tapped(Record):
    """The run was attached while this incarnation ran, and is offered nothing of it before this step."""

    rank: int
    incarnation: int
    from_step: int


class Missed(Record):
    """The run lagged, and the ring went on without it. From this step on, its records may have gaps."""

    rank: int
    incarnation: int
    from_step: int


class Unrecorded(Record):
    """Puts that were dropped whole, and of which only a count is known: a closed range of steps."""

    rank: int
    incarnation: int
    first_step: int
    last_step: int
    samples: int
    # In the ring. Rows with the same one tell of one count as it grew, and the largest holds.
    serial: int = 0
    reason: Reason = Reason.RING_FULL  # even its table of records was. Or NO_FEEDER, or OTHER_RELEASE.


class Stalled(Record):
    """A rank's longest step so far, where no Offered has all of it: as when closing followed the last put."""

    rank: int
    step: int
    blocked_ms: float
    raw: bool = False  # with what is excused. The longest step without that may be another.
    is_worked: bool = False  # all of it is processor time of the rank's thread, so none was a freeze


class Relayed(Record):
    """A bridge has put all of this step of an outside stream. With no `step`, the stream ended before it."""

    rank: int
    incarnation: int
    stream: int
    number: int  # the stream's own, from 0
    step: int | None


class Superseded(Record):
    """The writer took over a ring from this feeder, which is therefore dead."""

    process: int


class Followed(Record):
    """This feeder ran on the writer's node before it, though it may never have reached a keeper."""

    process: int


TrainerNews = Literal[
    "attached", "left", "loaded", "diverged", "non_finite", "cannot_fit", "refused", "overflowed"
]


class TrainerEvent(Record):
    trainer: int
    name: str
    what: TrainerNews
    version: int
    state: int = 0  # for "loaded", the digest of the snapshot


class SignedOff(Record):
    """The writer's last row: it holds nothing any more."""


Row = (
    Offered | Held | Doubted | Dropped | RankOpened | RankClosed | Unrecorded | Superseded | Followed
    | Started | Ended | HeldOut | Evaluated | Stalled | Relayed | TrainerEvent | SignedOff | Tapped | Missed
)  # fmt: skip


Put = tuple[Int31, int, Tally, Tally, Amount]  # rank, step, samples offered and kept, milliseconds blocked
Blocked = tuple[Amount, int, Int31]  # how long a rank was blocked: milliseconds, step, rank
NOT_BLOCKED: Blocked = (0.0, 0, 0)


RankNews = Literal["running", "finished", "failed", "failed_when_told"]  # the last: told of a stop


class Sighting(Struct, array_like=True, gc=False):
    """A feeder's news of one start of a rank: see protocol/run/rank_order.py."""

    rank: Int31
    incarnation: int
    began_ns: int  # names the start, which may go through several incarnations
    news: RankNews
    number: Natural = 0  # its HEADRACE_START, or 0 if it had none
    clock: int | None = None  # names a node's monotonic clock. None if the node has booted since.
    alive_at: Reading = 0.0  # by that clock, when it was last known to be alive
    alive_after: Natural = 0  # a segment that was in the ledger by then
    continues: bool = False  # its opening was in an earlier event batch, perhaps another feeder's


class EventBatch(Record, gc=False):
    writer: int
    number: int  # from 1
    rows: bytes  # see pack_rows
    # What a keeper needs without opening the rows. The counts add up to the live figures: "offered",
    # "offered_bytes", "staged", "held_out", "dropped/REASON", "dropped_bytes/REASON", and "holding", the
    # change in how many unused samples the writer has. "unread_starts" are those that no feeder read, and
    # "doubted" the samples that were on a link when it broke. "overflowed" counts those TrainerEvents.
    counts: dict[Name, Tally]
    opened_ranks: list[Int31]
    finished_ranks: list[Int31]
    last: bool  # ends with SignedOff
    scores: tuple[Evaluated, ...] = ()
    relayed: tuple[tuple[Int31, Tally, Tally, bool], ...] = ()  # rank, stream, number, whether it is a step
    puts: tuple[Put, ...] = ()  # for the metrics history
    failed_ranks: tuple[Int31, ...] = ()  # died or aborted, and did not open again in this event batch
    trainers: tuple[tuple[int, Name], ...] = ()  # the id and name of each that a row tells of
    superseded: tuple[int, ...] = ()  # the dead feeders whose rings the writer has taken over
    # The longest of the puts' blocks, less waits for a core. Older runs do not say.
    unexcused: Blocked | None = None
    failed_unasked: tuple[Int31, ...] = ()  # those of `failed_ranks` that had not been told of a stop
    # The leader puts the rest in the place of these, and corrects the four lists of ranks by them.
    sightings: tuple[Sighting, ...] = ()
    latest: tuple[tuple[Int31, int], ...] = ()  # ranks, each with its latest incarnation, or 0 for as before
    unordered_ranks: tuple[Int31, ...] = ()  # of those: another start, with better news, may be the later
    kept: tuple[Kept, ...] = ()
    recollection: Recollection | None = None
    troubles: tuple[Name, ...] = ()  # sentences about a save or a load of samples that went wrong
    ensemble: tuple[Int31, Int31] = (0, 0)  # if it is of one: the ranks of a member, and of all if known
    meanings: tuple[Meaning, ...] = ()  # of the pairs and halos that were put
    misfits: tuple[Name, ...] = ()  # sentences about boxes that do not make up their domain
    lives: LifeNews | None = None
    forgot: tuple[Forgot, ...] = ()

    @property
    def memory_bytes(self) -> int:
        """Roughly what it takes as objects. Its figures may take far more than its packed rows."""
        return len(self.rows) + 1024 + 200 * (len(self.puts) + len(self.sightings) + len(self.relayed))

    @property
    def longest_unexcused(self) -> Blocked:
        return self.unexcused or max(
            [(ms, step, rank) for rank, step, _, _, ms in self.puts] or [NOT_BLOCKED]
        )


# Entries, written by the leader.


class Joined(Record):
    process: int
    role: Literal["feeder", "stager"]
    name: str


class Lost(Record):
    """Final for a stager. A feeder was only silent, if a later Joined names it again."""

    process: int


class Contribution(Struct, array_like=True, gc=False):
    trainer: int
    number: int  # counts that trainer's gradients, from 1
    samples: int  # its weight: fresh and replayed
    loss: float
    # Snapshots loaded since its last applied gradient. Its stager writes them down too, but that event batch
    # may die with the node, and a gradient must not be on record without the load that led to it.
    loads: tuple[TrainerEvent, ...] = ()


class PartialSum(Struct, array_like=True, gc=False):
    """Gradients of one node's trainers, summed there, with the receipt for the samples that were unused."""

    id: int
    stager: int
    state: int  # the digest of the replicas that computed it
    contributions: list[Contribution]
    fresh: int
    fresh_bytes: int
    receipt: bytes  # see pack_spans; empty in a Version if it was filed ahead, in Receipts
    measures: Measures | None = None  # None in a Version, whose decision has them pooled
    redone: int = 0  # those of the fresh samples whose earlier use a retrain has undone
    carried: int = 0  # of those, the ones from an earlier job, which another stager may redo too
    # They are the last so many spans of the receipt, and were not served as fresh. Up to format 7 they were.
    carried_spans: Natural = 0


class TrainOn(Struct, frozen=True, array_like=True):
    """How long a run trains on its reservoirs after the drain: until the first of these that is not 0."""

    seconds: Seconds = 0.0
    versions: Int31 = 0

    def __bool__(self) -> bool:
        return bool(self.seconds or self.versions)


class Decision(Struct, frozen=True, array_like=True):
    """What a version is: an update to the version before, or else a checkpoint's state.

    Version 0 is the state of the first checkpoint, so it restores itself. So does any later version that is
    a script's own weights: see protocol/replica/first_weights.py.
    """

    version: int
    base_state: int = 0  # an update's: the digest of the version before, optimizer included
    attempt: int = 0
    update: int = 0  # the digest of the mean gradient
    samples: int = 0
    loss: float = 0.0
    restores: int | None = None  # the checkpoint's version; every version since then is undone
    # The rest is an update's, from protocol/round/annotation.py.
    metrics: tuple[tuple[str, float], ...] = ()  # the user's own, each a mean over samples
    maxima: Maxima = ()
    main: int = 0  # the one trainer that should log this version
    step: int = 0  # the furthest that any rank was known to have put
    offered: int = 0  # the samples that were known to have been offered
    fingerprint: int = 0  # of the trainers that made it: see ModelSpec
    hyperparameters: str = ""  # theirs, as JSON, if the version before has another fingerprint or none
    replaces: bool = False  # it is first weights, which the user has put in place of trained ones
    # A retrain's: the checkpoint whose history it goes on from, or -1 for none. All else before it is undone.
    continues: int | None = None
    undone_samples: int = 0  # how many fewer that history has used. It is negative if it has used more.
    ranges: Ranges = ()
    weight_size: WeightSize = 0.0  # at the version before

    @property
    def follows(self) -> int:
        """The version before it in its own history, or -1."""
        return version_before(self.version, self.restores, self.continues)

    @property
    def is_first_weights(self) -> bool:
        """It is a script's own weights, and is made by their commit."""
        return self.restores == self.version

    @property
    def is_untrained(self) -> bool:
        """No update has ever been decided before it."""
        return self.is_first_weights and not self.replaces


def version_before(version: int, restores: int | None, continues: int | None) -> int:
    if continues is not None:
        return continues
    # What was committed stays in the history, though a script has replaced its weights.
    return version - 1 if restores is None else min(restores, version - 1)


class Receipts(Record):
    """Too large for etcd, so filed before the decision. Only those that the next Version names count."""

    by_partial: dict[int, bytes]


class Version(Record):
    decision: Decision
    partials: list[PartialSum]
    time: float


class DecidedVersion(Struct):
    """A version as etcd holds it, until a segment does. Up to format 7 it had its partial sums itself."""

    version: Version
    format: int = FORMAT
    rosters: list[bytes] = []  # its partial sums, row by row: see pack_roster
    receipts: dict[int, bytes] = {}  # of those, the ones that have not gone ahead in a segment

    def opened(self, rosters: Iterable[list[PartialSum]] | None = None) -> Version:
        """As the ledger has it. Give the `rosters` if they are unpacked already."""
        partials = list(self.version.partials)
        for roster in map(unpack_roster, self.rosters) if rosters is None else rosters:
            partials += roster
        if receipts := self.receipts:
            partials = [replace(p, receipt=receipts[p.id]) if p.id in receipts else p for p in partials]
        return replace(self.version, partials=partials)


class FileRef(Struct, frozen=True, array_like=True):
    """An immutable file, which lies at keeper-N/KIND/NAME in the run directory."""

    kind: Literal["segment", "checkpoint", "archive"]
    number: int  # segments count from 1; a checkpoint has its version's number, and the rest a generation's
    digest: int  # columns.checksum of the whole file
    nbytes: int

    @property
    def name(self) -> str:
        return f"{self.number:010d}-{self.digest:016x}"


class RetrainRequest(Struct, frozen=True, array_like=True):
    """What `headrace retrain` has started a trainer for: see protocol/recovery/takeovers.py."""

    number: Int31 = 0  # counts the run's retrains
    source: Natural | Literal["latest", "scratch", "file"] = "latest"  # a number is a checkpoint's version
    id: Int31 = 0  # drawn by its command, since a number is used again if its retrain did not land

    @property
    def is_of_a_checkpoint(self) -> bool:
        return self.source not in ("scratch", "file")


class Retraining(Struct, frozen=True, array_like=True):
    """What the run's retrains have done, as of a commit."""

    request: RetrainRequest = RetrainRequest()  # the latest
    version: int = 0  # that it made
    # The versions that retrains have left out of this commit's history, as (first, end).
    undone: tuple[tuple[int, int], ...] = ()
    abandoned: tuple[int, ...] = ()  # the last few checkpoints that the run went back from

    def undoes(self, version: int) -> bool:
        return any(first <= version < end for first, end in self.undone)


class FirstWeights(Struct, frozen=True, array_like=True):
    """The weights with which a script began its loop."""

    digest: int = 0  # of the model alone
    job: int = 0  # the checksum of its `HEADRACE_JOB`, or 0 if it was started by hand
    replacement: int = 0  # its `replace_weights`. In a commit, the highest that the run has had.
    resumes: int = 0  # in a commit: how often the run had been opened again when it took them
    request: RetrainRequest | None = None


class Commit(Record):
    """A checkpoint. It follows its version in the ledger, and counts once its segment does."""

    file: FileRef
    state: int
    time: float
    used_since: int | None = None  # fresh samples in the later versions so far, if its leader saw them all
    # Only in older runs: this state replaced another on record, and a restore of it followed.
    overrules: bool = False
    untrained: bool | None = None  # it holds a model's first weights. Older runs do not say.
    first_weights: FirstWeights | None = None  # those that it was trained from. Older runs do not say.
    retraining: Retraining = Retraining()
    has_updates: bool | None = None  # its history has an update of this run's. Older runs do not say.


class Scored(Record):
    """Named scores of a version. As an entry, they are a follower's."""

    version: Natural
    scores: Means
    report: Natural = 0  # see ReportScores.id


class MeanScore(Struct, frozen=True, array_like=True):
    """One name's, as the mean of all that were given for a version."""

    version: int
    value: float
    weight: int

    def pooled(self, other: "MeanScore") -> "MeanScore":
        ((_, value, weight),) = pool_means(*((("", each.value, each.weight),) for each in (self, other)))
        return MeanScore(self.version, value, weight)


class KeptCheckpoint(Struct, frozen=True, array_like=True):
    """A checkpoint that the keepers still hold: see protocol/log/checkpoint_history.py."""

    commit: Commit
    number: int = 0  # counts the run's commits
    used: int = 0  # the samples that it was trained on
    loss: float | None = None  # the mean of its last few versions' training losses
    score: Evaluated | None = None  # the first evaluation at or after its version, in brief
    scores: dict[str, MeanScore] = {}  # the same, for each name
    best_by: str = ""  # the leader's setting, so that every keeper ranks checkpoints as it does
    held_for: Literal["", "score", "retrain"] = ""
    is_damaged: bool = False  # or missing, on every keeper
    blew_up_at: int | None = None  # the evaluation that `score` is of, if some trainer's loss was not finite
    grade: Grade | None = None  # from the first comparison at or after its version

    @property
    def version(self) -> int:
        return self.commit.file.number


class PhaseChange(Record):
    phase: Phase
    time: float


class SavedMetrics(Record):
    """For watchers, and no evidence of anything: see metrics.py."""

    metrics_history: bytes
    log_state: dict[str, bytes] = {}  # the keeper's, packed, with everything before this entry in them


class Forgotten(Record):
    """The user's own order. Those of ranks come in event batches."""

    order: Forgetting


Entry = (
    EventBatch | Joined | Lost | Receipts | Version | Commit | PhaseChange | SavedMetrics | Scored | Forgotten
)


def scores_in(entry: Entry) -> list[tuple[str, MeanScore]]:
    """The named scores that it brings, from trainers or from a follower."""
    given = entry.scores if isinstance(entry, EventBatch) else (entry,) if isinstance(entry, Scored) else ()
    if not given:
        return []
    return [(name, MeanScore(each.version, value, n)) for each in given for name, value, n in each.scores]


class Segment(Struct, array_like=True):
    number: int
    previous: FileRef | None
    time: float
    entries: list[Entry]
    format: int = FORMAT


class _SegmentStart(Struct, array_like=True):
    number: int
    previous: FileRef | None


def previous_segment(data: bytes | memoryview) -> FileRef | None:
    """Of an encoded Segment, without the cost of decoding its entries."""
    return msgspec.msgpack.decode(data, type=_SegmentStart).previous


SEGMENT_START_BYTES = 64  # enough for `previous_in_start`
_NATURAL = rb"(?:[\x00-\x7f]|\xcc.|\xcd.{2}|\xce.{4}|\xcf.{8})"  # in msgpack
_START = re.compile(rb"[\x94\x95]%s(\x94\xa7segment%s{3})" % (_NATURAL, _NATURAL), re.DOTALL)


def previous_in_start(start: bytes) -> FileRef | None:
    """As `previous_segment`, from a segment's first bytes alone. None if they name none or make no sense."""
    found = _START.match(start)
    return msgspec.msgpack.decode(found[1], type=FileRef) if found else None


class ArchiveRef(Struct, frozen=True):
    """Where the compacted part of the ledger is: see archive.py."""

    manifest: FileRef
    through: int  # the last segment that it holds
    # Earlier segments may be deleted. This one has the last log state that was archived, which watchers need.
    keep_from: int


class EarlierRun(Struct, array_like=True, frozen=True):
    """A run with the same run.toml and secret as this one, which a keeper has seen close."""

    founding: int
    extent: tuple[int, int, int, int]  # at that close: see core/messages/testimony.py


class TermStart(Struct, array_like=True, frozen=True):
    """How far the run had got before a term's first segment. A run that goes back to a backup has others."""

    mark: int  # from that segment's digest, below MARKS
    committed: int
    segment: int


MARKS, MOST_TERM_STARTS = 1 << 31, 8


def run_in(lineage: int) -> int:
    """The part of a `CommitPointer.lineage`, or of its founding, that names the run."""
    return lineage % MARKS


class CommitPointer(Struct, frozen=True):
    """The run's one point of agreement. Every change to anything durable swaps this key in etcd.

    Each keeper also keeps a recent copy, as JSON, in keeper-N/head.json, to read a run that is down.
    """

    serial: int = 0  # counts the swaps
    term: int = 0  # counts the times that a keeper took charge
    keeper: int = -1
    phase: Phase = Phase.RUNNING
    decision: Decision | None = None  # the latest version
    state: int = 0  # that version's digest, or 0 while it is not on record
    commit: Commit | None = None
    segment: FileRef | None = None
    archive: ArchiveRef | None = None
    attendance: bytes = b""  # while the run is closed: see protocol/log/log_state.py
    others: int = 0  # the checksum of etcd's other keys: see protocol/log/swap.py
    run: int = 0  # its id, if it has one
    last_start: int = 0  # the highest HEADRACE_START since the run was last opened
    history: tuple[KeptCheckpoint, ...] = ()  # oldest first. The last is `commit`.
    closes: int = 0  # how often the run has closed, so the number of its latest close
    founding: int = 0  # see `identity`. It is 0 until a release that knows of it files a segment.
    earlier: tuple[EarlierRun, ...] = ()  # oldest first
    terms: tuple[TermStart, ...] = ()  # the latest few, oldest first
    copies: CommitCopies | None = None  # as the leader knew them when it filed the last segment
    format: int = FORMAT

    def is_of(self, run_id: int) -> bool:
        """False for one from a file that was copied from another run, whose checksum is sound."""
        return self.run == run_id or not (self.run and run_id)

    @property
    def identity(self) -> int:
        """Tells apart runs that were begun from one run.toml. It is the digest of the first segment.

        In a run from before foundings it is that of the last segment from then, or 1: see migrations.py.
        """
        return self.founding or (self.segment.digest if self.segment else 0)

    @property
    def lineage(self) -> int:
        """What processes are told as the `founding`: it also has the mark of the latest of `terms`."""
        return run_in(self.founding) + MARKS * (self.terms[-1].mark if self.terms else 0)

    @property
    def close(self) -> int | None:
        """The number of the close that it shows, if any. Releases that did not count them left close 0."""
        return self.closes if self.phase is Phase.CLOSED else None

    @property
    def retrains(self) -> int:
        """The number of the latest retrain, or 0."""
        return self.commit.retraining.request.number if self.commit else 0

    @property
    def is_saved(self) -> bool:
        """The latest version is the commit's, or restores it."""
        if self.decision is None or self.commit is None:
            return False
        return self.commit.file.number in (self.decision.version, self.decision.restores)

    @property
    def first_segment(self) -> int:
        """The number of the oldest that keepers must still have."""
        return self.archive.keep_from if self.archive else 1

    def to_json(self) -> bytes:
        """A loss may be NaN or infinite, which msgspec's JSON would turn into a null that it cannot read."""
        return seal_json(json.dumps(msgspec.to_builtins(self), separators=(",", ":")).encode())

    @staticmethod
    def from_json(content: bytes) -> "CommitPointer":
        """Raises ValueError if it is not one, or is damaged."""
        try:
            fields = json.loads(unseal_json(migrations.sealed_pointer(content)))
            return migrations.convert(fields, CommitPointer)
        except (msgspec.ValidationError, RecursionError) as error:
            raise ValueError(str(error)) from None


MAX_BATCH_BYTES = 1 << 30  # unpacked

T = TypeVar("T")

_encode = msgspec.msgpack.Encoder().encode
_rows: msgspec.msgpack.Decoder[list[Any]] = msgspec.msgpack.Decoder(list[Row | migrations.Outlived])
_spans = msgspec.msgpack.Decoder(list[Span])
_partials = msgspec.msgpack.Decoder(list[PartialSum])


def pack_rows(rows: list[Row]) -> bytes:
    return zlib.compress(_encode(rows), 1)


def unpack_rows(packed: bytes) -> list[Row]:
    return decode_rows(inflate(packed))


def decode_rows(encoded: bytes) -> list[Row]:
    return _decode(encoded, _rows)


def pack_spans(spans: list[Span]) -> bytes:
    return zlib.compress(_encode(spans), 1)


def unpack_spans(packed: bytes) -> list[Span]:
    return decode_spans(inflate(packed))


def decode_spans(encoded: bytes) -> list[Span]:
    return _decode(encoded, _spans)


def pack_roster(partials: list[PartialSum]) -> bytes:
    """zlib's usual tables would take longer to set up than a row takes to pack."""
    if not partials:
        return b""
    packer = zlib.compressobj(1, wbits=11, memLevel=4)
    return packer.compress(_encode(partials)) + packer.flush()


def unpack_roster(packed: bytes) -> list[PartialSum]:
    return _decode(inflate(packed), _partials) if packed else []


def inflate(packed: bytes) -> bytes:
    """Raises ValueError if it makes no sense."""
    unpacker = zlib.decompressobj()
    try:
        encoded = unpacker.decompress(packed, MAX_BATCH_BYTES)
    except zlib.error as error:
        raise ValueError(str(error)) from None
    if not unpacker.eof:
        raise ValueError("it is cut short, or far too long")
    return encoded


def _decode(encoded: bytes, decoder: msgspec.msgpack.Decoder[T]) -> T:
    """Raises ValueError if it makes no sense."""
    try:
        return decoder.decode(encoded)
    except (msgspec.MsgspecError, RecursionError) as error:
        raise ValueError(str(error)) from None
