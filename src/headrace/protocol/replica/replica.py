"""A trainer's side of the protocol: the state machine of one replica, which obeys its stager in order.

The replica moves on by one version for each Update, and otherwise only by a Load or a Keep. User code can
change it at any time, so it is checked before anything of it is submitted, saved or built on (I3). If it has
changed, it goes back to its copy (repeats.py), and the loop gets an error.

    BLANK       it holds no version, and waits for a Load or a Keep
    VERIFIED    it has the digest of its version, and no user code has run since that was taken
    UNVERIFIED  user code has run. The next check makes it VERIFIED, or finds a change.
    CHANGING    an update or a load is under way, or was interrupted: a change is then not the user's fault

Apart from that, its latest gradient is `Submitting` (being written and checked), then `AwaitingVerdict`, and
then `Settled`. The events and effects are in replica_events.py, and trainer/loop/driver.py is the shell.
"""

import math
from dataclasses import dataclass
from enum import Enum, auto
from typing import Literal

from msgspec.structs import replace

from headrace.core.measures import Measures
from headrace.core.messages import (
    Abandon,
    Attach,
    BatchRef,
    Begin,
    Committed,
    Dismiss,
    EvalBatch,
    EvalLoss,
    Exhausted,
    GoBack,
    Gradient,
    Keep,
    LeaveAnswer,
    Load,
    MeanArrived,
    Message,
    Present,
    Probe,
    Reached,
    Repeat,
    Save,
    Saved,
    Slot,
    StartBy,
    Update,
    Verdict,
    WantBatch,
    WantEvalBatch,
)
from headrace.core.messages.trainers import WhyAbandoned
from headrace.core.records import Decision
from headrace.protocol.replica import Outcome
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.replica.departure import Departure
from headrace.protocol.replica.repeats import Repeats

MAX_LOADS = 8
MAX_FILLERS_IN_A_ROW = 8  # a loop that has taken so many is keeping a batch that it will never step
# A gradient is on time if it is begun within this share of its usual time, and these seconds, of an update.
ON_TIME_SHARE, ON_TIME_S = 0.25, 0.005

CHANGED_ON_LOADING = (
    "A snapshot changed on being loaded: keep all of the model's, optimizer's and "
    "scheduler's state in their state_dict."
)

Effects = list[ev.ReplicaEffect]


class Integrity(Enum):
    BLANK = auto()
    VERIFIED = auto()
    UNVERIFIED = auto()
    CHANGING = auto()


@dataclass(slots=True)
class Submitting:
    ref: BatchRef
    loss: float
    measures: Measures | None


@dataclass(slots=True)
class AwaitingVerdict:
    base: int  # the version that the gradient builds on; the replica may move on before the verdict comes


@dataclass(slots=True)
class Settled:
    outcome: Outcome | None  # None before the first gradient


class Suspension(Enum):
    """Of a gradient that the loop has computed in whole or in part, and then left to wait for a batch."""

    NONE = auto()
    WAITING = auto()
    OVERTAKEN = auto()  # the replica has moved on meanwhile, so that gradient must not count


@dataclass(slots=True)
class _OpenDraft:
    """The gradient that the stager believes this trainer to be computing."""

    number: int
    samples: int
    has_slot: bool = False


class ReplicaMachine:
    def __init__(
        self,
        trainer: int,
        name: str,
        state: int,
        *,
        steps_ahead: bool = False,
        has_on_version: bool = False,
        evaluate_every: int = 0,
    ) -> None:
        """`state` is the untrained replica's digest. With `evaluate_every` at 0 it never evaluates."""
        self.id, self._name = trainer, name
        self._steps_ahead, self._has_on_version = steps_ahead, has_on_version
        self.dismissed = False
        self.final: tuple[int, int] | None = None  # see Dismiss
        self.departure, self._repeats = Departure(), Repeats()
        # The replica.
        self.version = self._furthest = -1  # they differ only once a copy has been put back
        self.integrity, self._state = Integrity.BLANK, state
        self._fingerprint = 0  # as it last told its stager
        self.decision: Decision | None = None  # the latest that it has applied
        self._newest = -1  # the latest version that is known to be decided
        self._outvotes = 0
        self._loads: tuple[tuple[int, int], ...] = ()  # not known to be in the ledger yet
        self._submitted_loads: tuple[tuple[int, int], ...] = ()
        self._save: tuple[Save, int, int] | None = None  # under way, with the version and state that it is of
        self._saves_at_once = False  # it is leaving, or its loop has changed the state under a save
        # Batches.
        self._size = self._max_bytes = 0
        self._asked = False
        self.exhausted = False  # the stager has said that no batch is left but those held here
        self._next: BatchRef | None = None
        self._retries: list[BatchRef] = []  # their gradients overflowed, so they go before the next
        self._held: dict[int, BatchRef] = {}  # handed to the loop, oldest first
        self._fillers = 0  # handed to the loop since it last put one of those down
        # Gradients.
        self.phase: Submitting | AwaitingVerdict | Settled = Settled(None)
        self._draft: _OpenDraft | None = None
        self._drafts = self._gradients = 0
        self._suspension = Suspension.NONE
        self._began_at = self._compute_s = 0.0
        self._spent_s = 0.0  # on a gradient, before it was suspended
        self._start_by = StartBy(-1, 0.0)
        self._on_time_until = 0.0
        self._sat_out: int | None = None  # the last version that it was too late for
        # Evaluations.
        self._evaluate_every, self._evaluation_asked_at, self._has_warned_of_loss = evaluate_every, -1, False

    @property
    def outcome(self) -> Outcome | None:
        """The last gradient's fate, once it is known and, if it was applied, the replica has got that far."""
        known = self.phase.outcome if isinstance(self.phase, Settled) else None
        if known is None or self.dismissed:
            return known
        # One that has gone back to its copy waits for the restore, so that its loop sees no number twice.
        least = -1 if self.departure.is_under_way or known.status == "refused" else self._furthest
        return known if self.version >= max(known.version or -1, least) else None

    @property
    def committed(self) -> int:
        return self.departure.committed

    @property
    def holds_batches(self) -> bool:
        return bool(self._held)

    @property
    def is_suspended(self) -> bool:
        """The loop has begun a gradient that will miss if the replica moves on."""
        return self._suspension is not Suspension.NONE

    @property
    def has_version(self) -> bool:
        return self.integrity is not Integrity.BLANK

    @property
    def missed_the_end(self) -> bool:
        """It is known that the run closed at a later version than this one."""
        return self.final is not None and self.version < self.final[0]

    @property
    def may_leave(self) -> bool:
        """It has nothing more to wait for. A gradient that is under way may yet make one more version."""
        fate = self.departure.fate if isinstance(self.phase, Settled) else None
        is_there = self.version >= self.departure.version
        return self.dismissed or fate in ("undone", "outvoted") or (fate in ("saved", "unknown") and is_there)

    @property
    def lacks_only_the_answer(self) -> bool:
        """It holds the version that it leaves with, and no commit is still to come for that."""
        departure = self.departure
        is_due = departure.is_known_saved or self.committed >= departure.version
        is_there = isinstance(self.phase, Settled) and self.version >= departure.version
        return is_due and is_there and departure.fate is None

    @property
    def may_be_undone(self) -> bool:
        return self.has_version and self.departure.may_be_undone(self.version)

    def would_move(self, message: Message) -> bool:
        """Whether this message would have the model written to."""
        return isinstance(message, Update | Load | Repeat | GoBack) and not self._declines(message)

    def _declines(self, message: Message) -> bool:
        departure = self.departure
        if not (departure.is_under_way and isinstance(message, Update | Load | Keep)):
            return False
        return not self.has_version or (self.version >= departure.version and not isinstance(message, Keep))

    @property
    def next_retry(self) -> int | None:
        """The number of the batch that overflowed and is handed out next, if there is one."""
        return self._retries[0].batch if self._retries else None

    def has_batch(self, batch: int | None) -> bool:
        """Whether the loop holds it, or is to be handed it again."""
        return batch in self._held or any(ref.batch == batch for ref in self._retries)

    def could_count(self, batch: int | None) -> bool:
        """False if this batch's gradient will miss whatever it is."""
        return self._suspension is not Suspension.OVERTAKEN and batch in self._held

    def step(self, event: ev.ReplicaEvent, now: float) -> Effects:
        match event:
            case Message():
                return self._on_message(event, now)
            case ev.LoopReady(takes_next):
                return self._on_ready(takes_next, now)
            case ev.BatchesWanted(size, max_bytes):
                return self._want(size, max_bytes)
            case ev.Stepped():
                return self._on_stepped(event, now)
            case ev.GradientWritten() if isinstance(self.phase, Submitting):
                if not event.stands:  # I7: what is summed is `.grad` as it is now
                    return self._open_draft(self.phase.ref, self._compute_s)
                return self._check_before(event)
            case ev.ReplicaChecked():
                return self._on_checked(event)
            case ev.UpdateApplied():
                return self._on_applied(event, now)
            case ev.UpdateRepeated():
                return self._on_repeated(event, now)
            case ev.CopyPutBack():
                return self._on_put_back(event)
            case ev.UserCodeRan():
                self._distrust()
            case ev.OnVersionReturned() if self._on_time_until:
                self._stay_on_time(now)
            case ev.LoopSuspended(mid_gradient):
                if mid_gradient and self._draft:  # its time leaves out the wait, but not what came before
                    self._spent_s = now - self._began_at
                return self._suspend(mid_gradient)
            case ev.FillerWanted():
                return self._give_filler()
            case ev.Overflowed(batch):
                return self._on_overflowed(batch)
            case ev.BatchReturned(batch, why):
                ref = self._release(batch)
                return [*(self._give_back(ref, why) if ref else ()), ev.DiscardGradient()]
            case ev.EvaluationRan():
                return [*self._warn_of_loss(event), ev.DiscardGradient(), *self._check_before(event)]
            case ev.DigestRead(message, state):
                return self._on_digest(message, state)
            case ev.SaveEnded(postponed=postponed):
                return [*self._answer_save(event), *(self.step(postponed, now) if postponed else ())]
            case ev.Leaving():
                self._saves_at_once = True
                return [ev.AwaitSave(event)] if self._save else self._leave()
            case ev.Attached():
                return self._attach(event)
            case ev.Detached():
                return self._detach()
        return []

    def _on_message(self, message: Message, now: float) -> Effects:
        if isinstance(message, Update):
            self.departure.note_record(message.decision.version - 1, message.decision.base_state)
        if self._declines(message):  # I16: a trainer leaves with the very version whose commit it waits for
            return [self._report(answers=True)]
        if isinstance(message, Update | Repeat | GoBack | Load | Keep | Dismiss):
            if self._save:  # the state must not move on under a save (C1)
                return [ev.AwaitSave(message)]
            if isinstance(self.phase, Submitting):  # the round has ended before its slot came
                return [*self._forfeit(self.phase.ref, "missed", "unused"), *self._on_message(message, now)]
        match message:
            case Slot(number, offset) if self._draft and number == self._draft.number:
                self._draft.has_slot = True
                return [ev.UseSlot(offset), *self._write_if_ready()]
            case MeanArrived(base) if base == self.version and self.has_version:
                return [ev.StepAhead(message)]
            case StartBy():
                self._start_by, self._newest = message, max(self._newest, message.version)
            case BatchRef():
                return self._on_batch(message)
            case Verdict(number) if number == self._gradients and isinstance(self.phase, AwaitingVerdict):
                return self._on_verdict(message)
            case Update() | Repeat() | GoBack() | Load():
                return self._check_before(message)
            case Probe():
                return [Present()]
            case Exhausted():
                self._asked, self.exhausted = False, True
            case EvalBatch() if self._may_evaluate(message):
                return self._check_before(message)
            case Keep():
                return [ev.ReadDigest(message)]
            case Save(untrained):
                if untrained and not self.has_version:
                    return [ev.ReadDigest(message)]
                return self._check_before(message)
            case Committed() | LeaveAnswer():
                self.departure.hear(message)
            case Dismiss(error, final):
                self.dismissed, self.final = True, final
                if error:
                    return [ev.RaiseError(error)]
                if final and self.departure.fate == "damaged":  # the close has had a check of its own (I16)
                    self.departure.fate = None
                if isinstance(self.phase, AwaitingVerdict):  # its stager may be gone before it can say so
                    self._settle("missed")
        return []

    # The link.

    def _attach(self, event: ev.Attached) -> Effects:
        self._asked, self._fingerprint = False, event.model.fingerprint
        attach = Attach(
            self.id,
            self._name,
            event.model,
            version=self.version if self.has_version else -1,
            state=self._state,
            orphaned_gradient=self._gradients if isinstance(self.phase, AwaitingVerdict) else 0,
            furthest=self._furthest,
            pins=event.pins,
            steps_ahead=self._steps_ahead,
            state_bytes=event.state_bytes,
            orphaned_base=self.phase.base if isinstance(self.phase, AwaitingVerdict) else -1,
            has_copy=self._repeats.can_repeat(self.version),
            is_repeated=self._repeats.is_repeated(self.version),
            weights=event.weights,
            joins=event.joins,
        )
        return [attach, *self.departure.request(), *self._ask()]

    def _leave(self) -> Effects:
        effects = (
            self._forfeit(self.phase.ref, "missed", "unused") if isinstance(self.phase, Submitting) else []
        )
        return [*effects, *self._want(0, 0), *self.departure.begin()]

    def _detach(self) -> Effects:
        """What the stager lent is forgotten. Any job may have been cut short, so the replica is suspect."""
        self._save, self._next, self._retries, self._held = None, None, [], {}
        self._start_by, self._draft = StartBy(-1, 0.0), None
        self._distrust()
        if isinstance(self.phase, Submitting):
            self._settle("missed")
            return [ev.DiscardGradient()]
        return []

    # Batches.

    def _want(self, size: int, max_bytes: int) -> Effects:
        effects: Effects = []
        if (size, max_bytes) != (self._size, self._max_bytes):
            for ref in ([self._next] if self._next else []) + self._retries:
                effects += self._give_back(ref, "unused")
            self._next, self._retries = None, []
        self._size, self._max_bytes = size, max_bytes
        return effects + self._ask()

    def _ask(self) -> Effects:
        if not self._size or self._asked or self._next:
            return []
        self._asked = True
        return [WantBatch(self._size, self._max_bytes)]

    def _on_batch(self, ref: BatchRef) -> Effects:
        self._asked = self.exhausted = False
        if self._is_within_limits(ref):
            self._next = ref
            return [ev.CopyBatch(ref)]
        effects = self._give_back(ref, "unused") + self._ask()
        if isinstance(self.phase, Submitting):  # an Abandon ends any draft
            effects += self._open_draft(self.phase.ref, self._compute_s)
        return effects

    def _is_within_limits(self, ref: BatchRef) -> bool:
        """It may have been asked for by an earlier loop, with other limits."""
        samples, extents = _samples_in(ref), (extent for part in ref.parts for extent in part.extents)
        too_large = samples > 1 and self._max_bytes and sum(hi - lo for lo, hi in extents) > self._max_bytes
        return samples <= self._size and not too_large

    def _give_filler(self) -> Effects:
        """Keeps a loop that fetches ahead asking for batches until its last gradients' fates are known.

        Such a loop steps a batch only once it has another, or is told that there is none. Once told, it
        never asks again, and if a gradient then missed, nobody might be left to take its samples.
        """
        if not self._held or self._fillers >= MAX_FILLERS_IN_A_ROW:
            return []
        self._fillers += 1
        ref = next(iter(self._held.values()))
        return [ev.GiveFiller(replace(ref, parts=[replace(part, fresh=False) for part in ref.parts]))]

    def _release(self, batch: int | None) -> BatchRef | None:
        """The loop has done with this batch and its gradient. None if the stager that served it has gone."""
        self._suspension, self._spent_s = Suspension.NONE, 0.0
        if batch in self._held:
            self._fillers = 0
        return None if batch is None else self._held.pop(batch, None)

    def _give_back(self, ref: BatchRef, why: WhyAbandoned) -> Effects:
        return [*self._close_draft(), Abandon(ref.batch, why), ev.FreeBatch(ref.batch)]

    # Computing a gradient.

    def _on_ready(self, takes_next: bool, now: float) -> Effects:
        if (takes_next and not (self._retries or self._next)) or not self._may_compute(now):
            return []
        effects: Effects = []
        taken = None
        if takes_next and self._retries:
            taken = self._retries.pop(0)
            effects.append(ev.CopyBatch(taken))  # afresh, as the loop may have changed the first copy
        elif takes_next:
            taken, self._next = self._next, None
        if taken:
            self._held[taken.batch] = taken
        oldest = next(iter(self._held.values()))  # most likely the one computed on: only the step will tell
        if self._draft is None:
            self._began_at = now - self._spent_s
            effects += self._open_draft(oldest, elapsed_s=self._spent_s)
        effects += self._ask()  # it is served while we compute, and copied while the sum is under way
        effects += self._ask_for_evaluation(oldest)
        self._distrust()
        return [*effects, ev.Proceed(taken.batch if taken else None)]

    def _may_compute(self, now: float) -> bool:
        return (
            self.has_version
            and not isinstance(self.phase, AwaitingVerdict)  # its step was interrupted
            and self.version >= self._newest
            and not self._sit_out_if_late(now)
        )

    def _sit_out_if_late(self, now: float) -> bool:
        """A gradient that is begun far into a round misses it, and makes its trainer late for the next too.

        So the trainer waits for the next version, and this returns True.
        """
        deadline = self._start_by
        if self._draft or deadline.version != self.version:
            return False
        if self._sat_out == self.version - 1:  # I11: however slow it is, it never sits out two in a row
            return False
        if now <= max(deadline.time, self._on_time_until):
            return False
        self._sat_out = self.version
        return True

    def _stay_on_time(self, now: float) -> None:
        self._on_time_until = now + ON_TIME_SHARE * self._compute_s + ON_TIME_S

    def _suspend(self, mid_gradient: bool) -> Effects:
        if mid_gradient and self._suspension is Suspension.NONE:
            self._suspension = Suspension.WAITING
        self.exhausted = False
        return self._stop_computing()

    def _open_draft(self, ref: BatchRef, elapsed_s: float) -> Effects:
        closing = self._close_draft()
        self._drafts += 1
        self._draft = _OpenDraft(self._drafts, _samples_in(ref))
        begin = Begin(self.version, self._drafts, self._state, elapsed_s)
        return [*closing, ev.OpenSink(self._drafts, self._draft.samples), begin]

    def _close_draft(self) -> Effects:
        """This goes before any message that gives the slot back, since the stager may lend it again."""
        draft, self._draft = self._draft, None
        return [ev.CloseSink()] if draft else []

    def _stop_computing(self) -> Effects:
        return [*self._close_draft(), Begin(-1)]

    # Submitting it.

    def _on_stepped(self, stepped: ev.Stepped, now: float) -> Effects:
        self._gradients += 1
        self._compute_s = now - self._began_at
        self._distrust()
        could_count, ref = self.could_count(stepped.batch), self._release(stepped.batch)
        if ref is None:
            self._settle("missed")
            return [ev.DiscardGradient()]
        if not could_count or not self.has_version:
            return self._forfeit(ref, "missed", "unused")
        self.phase = Submitting(ref, stepped.loss, stepped.measures)
        if self._draft is None or self._draft.samples != _samples_in(ref):
            return self._open_draft(ref, self._compute_s)
        return self._write_if_ready()

    def _on_overflowed(self, batch: int | None) -> Effects:
        self._gradients += 1
        self._settle("missed")
        if ref := self._release(batch):
            self._retries.append(ref)
            return [ev.FreeBatch(ref.batch), *self._stop_computing(), ev.DiscardGradient()]
        return [ev.DiscardGradient()]

    def _write_if_ready(self) -> Effects:
        """The checks come after the writing, so that they are made while the last slices travel."""
        ready = isinstance(self.phase, Submitting) and self._draft and self._draft.has_slot
        return [ev.WriteGradient()] if ready else []

    def _submit(self, finite: bool) -> Effects:
        if not isinstance(self.phase, Submitting) or self._draft is None:
            return []
        submitting, ref = self.phase, self.phase.ref
        if not finite:
            return self._forfeit(ref, "refused", "non_finite")
        self.phase, self._submitted_loads = AwaitingVerdict(self.version), self._loads
        gradient = Gradient(
            ref.batch,
            number=self._gradients,
            base=self.version,
            state=self._state,
            loss=submitting.loss,
            compute_s=self._compute_s,
            loads=self._loads,
            draft=self._draft.number,
            measures=submitting.measures,
        )
        effects = [*self._close_draft(), gradient, ev.FreeBatch(ref.batch), ev.DiscardGradient()]
        return [*effects, ev.AwaitSave(None)] if self._save else effects

    def _forfeit(
        self, ref: BatchRef, status: Literal["missed", "refused"], why: Literal["non_finite", "unused"]
    ) -> Effects:
        self._settle(status)
        return [*self._give_back(ref, why), ev.DiscardGradient()]

    def _on_verdict(self, verdict: Verdict) -> Effects:
        self._newest = max(self._newest, verdict.newest)  # I11: a gradient on an older one would miss too
        if not verdict.version:
            self._settle("missed")
            return []
        self._settle("applied", verdict.version)
        self._loads = tuple(load for load in self._loads if load not in self._submitted_loads)
        is_next = verdict.version == self.departure.version + 1
        return [*self.departure.aim_at(verdict.version)] if is_next else []

    def _settle(self, status: Literal["applied", "missed", "refused"], version: int | None = None) -> None:
        self.phase = Settled(Outcome(status, self._gradients, version))

    # Checking the replica.

    def _distrust(self) -> None:
        if self.integrity is Integrity.VERIFIED:
            self.integrity = Integrity.UNVERIFIED

    def _needs_check(self, event: ev.NeedsCheck) -> bool:
        """The quick check of a replica that steps ahead does not read all of it, but a save's must."""
        if self.integrity is Integrity.VERIFIED:
            return isinstance(event, Save) and self._steps_ahead
        return self.has_version

    def _check_before(self, event: ev.NeedsCheck) -> Effects:
        if self._needs_check(event):  # I3: a replica that has changed is not submitted, saved or built on
            return [ev.CheckReplica(event, whole=isinstance(event, Save))]
        return self._after_check(event)

    def _on_checked(self, checked: ev.ReplicaChecked) -> Effects:
        if checked.state == self._state:
            self.integrity = Integrity.VERIFIED
            return self._after_check(checked.event)
        if self.integrity is Integrity.CHANGING:  # no fault of the loop's
            return self._put_back("interrupted", checked.event)
        is_evaluating = isinstance(checked.event, ev.EvaluationRan)
        return self._put_back("changed_by_evaluate" if is_evaluating else "changed")

    def _after_check(self, event: ev.NeedsCheck) -> Effects:
        """The replica is now either what it should be, or blank."""
        match event:
            case Update() | Load() if self._declines(event):
                return [self._report(answers=True)]
            case ev.GradientWritten(finite):
                return self._submit(finite)
            case Update():
                return self._apply(event)
            case Repeat(update) if self._can_repeat(update.decision.version):
                self.integrity = Integrity.CHANGING
                return [*self._spoil_gradient(), ev.RepeatUpdate(update)]
            case GoBack(version) if self._can_repeat(version):
                return self._put_back("unconfirmed")
            case Repeat() | GoBack():
                return [self._report(answers=True)]
            case Load():
                if self.has_version:
                    self.integrity = Integrity.CHANGING
                return [*self._repeats.drop(), ev.LoadSnapshot(event), ev.ReadDigest(event)]
            case Save():
                if not self.has_version:  # C1: a replica that has gone wrong is never saved
                    return [Saved(-1, self._state, 0, None)]
                return self._start_save(event)
            case EvalBatch(version):
                self._distrust()
                return [ev.RunEvaluation(event)] if self.has_version and version == self.version else []
            case ev.EvaluationRan(version, loss):
                return [EvalLoss(version, loss)]

    def _can_repeat(self, version: int) -> bool:
        return self.has_version and version == self.version and self._repeats.can_repeat(version)

    def _put_back(self, why: ev.WhyPutBack, postponed: ev.NeedsCheck | None = None) -> Effects:
        effects: Effects = []
        if isinstance(self.phase, Submitting):  # I3: a gradient from changed weights is never submitted
            effects = self._forfeit(self.phase.ref, "refused", "unused")
        self.integrity, has_copy = Integrity.CHANGING, self._repeats.copy_for(self.version) is not None
        return [*effects, *self._spoil_gradient(), ev.PutCopyBack(why, has_copy, postponed)]

    def _on_put_back(self, done: ev.CopyPutBack) -> Effects:
        job, copy, version = done.job, self._repeats.copy_for(self.version), self.version
        effects: Effects = []
        self._state, self.integrity, self._newest = done.state, Integrity.BLANK, max(self._newest, version)
        if copy and copy.state == done.state:
            self.version, self.integrity = copy.version, Integrity.VERIFIED
            if job.why in ("not_reproducible", "interrupted"):  # it does not try that step again as it leaves
                effects += self.departure.aim_at(*copy)
                self.departure.note_record(*copy)
        effects.append(self._report(answers=job.why == "unconfirmed"))
        if done.error:
            return [*effects, ev.RaiseError(done.error)]
        text = (
            f"Nobody could confirm version {version}, so this trainer has gone back to the one before."
            if job.why == "unconfirmed"
            else f"An update of version {version} was interrupted, so it will be made again or reloaded."
        )
        return [ev.WarnUser(text), *effects, *(self._after_check(job.postponed) if job.postponed else ())]

    def _on_mismatch(self) -> Effects:
        """The replica is not what an Update or a Keep takes it for."""
        is_outvoted = self.has_version and self.departure.is_outvoted
        self._outvotes += is_outvoted
        effects: Effects = []
        if is_outvoted and self._outvotes.bit_count() == 1:  # ever more rarely
            text = (
                f"Version {self.version} came out otherwise here than in the two computations on record "
                f"(time {self._outvotes}), so it will be reloaded. If that recurs, a step hook or the "
                "scheduler is not reproducible, or this node is faulty."
            )
            effects.append(ev.WarnUser(text))
        self.integrity = Integrity.BLANK
        return [*effects, self._report(answers=True)]

    def _report(self, answers: bool) -> Reached:
        if not self.has_version:
            return Reached(-1, self._state, answers)
        version, repeats = self.version, self._repeats
        return Reached(
            version, self._state, answers, repeats.can_repeat(version), repeats.is_repeated(version)
        )

    # Moving to another version.

    def _apply(self, update: Update) -> Effects:
        decision = update.decision
        if (
            not self.has_version
            or decision.version != self.version + 1  # I12: a trainer moves by one version
            or decision.base_state != self._state  # I3: a replica that lost the vote is not built on
            or decision.fingerprint not in (0, self._fingerprint)  # I3: other hyperparameters give other bits
        ):
            return self._on_mismatch()
        self.integrity = Integrity.CHANGING
        if self._repeats.can_repeat(decision.version):  # it has gone back, and its hooks have run already
            return [ev.RepeatUpdate(update)]
        return [*self._repeats.before(update), ev.ApplyUpdate(update)]

    def _on_applied(self, applied: ev.UpdateApplied, now: float) -> Effects:
        if applied.refused:
            return self._put_back("changed")
        if self._repeats.note_first(applied.update, applied.state):
            return [ev.RepeatUpdate(applied.update)]
        return self._move_on(applied.update, applied.state, now)

    def _on_repeated(self, repeated: ev.UpdateRepeated, now: float) -> Effects:
        agrees = self._repeats.note_second(repeated.state)
        if not agrees:  # I3: of two results that differ, neither is trusted
            return self._put_back("not_reproducible")
        if repeated.update.decision.version > self.version:
            return self._move_on(repeated.update, repeated.state, now)
        self.integrity = Integrity.VERIFIED
        return [self._report(answers=True)]

    def _move_on(self, update: Update, state: int, now: float) -> Effects:
        self.decision, version = update.decision, update.decision.version
        self._newest = max(self._newest, update.newest)
        effects = self._reach(version, state, "update")
        # A gradient that counts hears so before its update; one that has not heard yet came too late.
        in_step = self.outcome is not None and self.outcome.version == version
        if not in_step:  # I11: a trainer whose gradient came too late does not take itself to be on time
            return effects
        self._stay_on_time(now)
        return effects

    def _on_digest(self, message: Load | Keep | Save, state: int) -> Effects:
        if isinstance(message, Load) and state != message.state:  # C2: what was loaded is the version's
            return [ev.RaiseError(CHANGED_ON_LOADING)]
        if isinstance(message, Save):
            self._state = state
            return self._start_save(message)
        if state == message.state:
            return self._reach(message.version, state, "load")
        if self.integrity is Integrity.UNVERIFIED and state != self._state:
            return self._put_back("changed")
        self._state = state
        self.departure.note_record(message.version, message.state)
        return self._on_mismatch()

    def _spoil_gradient(self) -> Effects:
        """The weights are written to, so a gradient that the loop has begun must not count (I3)."""
        if self._suspension is Suspension.WAITING:
            self._suspension = Suspension.OVERTAKEN
        return self._stop_computing() if self._draft else []

    def _reach(self, version: int, state: int, how: Literal["load", "update"]) -> Effects:
        is_news = how == "load" or version > self._furthest
        self.version, self._state, self.integrity = version, state, Integrity.VERIFIED
        self._furthest, self._on_time_until = version, 0.0
        effects = [
            *self._spoil_gradient(),
            self._report(answers=True),
            *self.departure.aim_at(version, state),
        ]
        if how == "load":
            self.departure.note_record(version, state)
            self._loads = (*self._loads, (version, state))[-MAX_LOADS:]
        if self._has_on_version and is_news:
            self._distrust()
            effects.append(ev.CallOnVersion(version, how))
        return effects

    # Saving. A Save always gets an answer.

    def _start_save(self, request: Save) -> Effects:
        """The share is copied in the background only if the loop is about to compute."""
        self._save = request, self.version if self.has_version else -1, self._state
        in_step = self._gradients > 0 and self.outcome is None
        return [ev.StartSave(request, wait=in_step or self._saves_at_once or not self.has_version)]

    def _answer_save(self, ended: ev.SaveEnded) -> Effects:
        if self._save is None:
            return []
        (request, version, state), self._save = self._save, None
        self._saves_at_once |= ended.checksum is None and request.share.room(ended.nbytes) <= request.room
        return [Saved(version, state, ended.nbytes, ended.checksum)]

    # Evaluating. All trainers score one held-out batch at the same versions, so none falls behind the others.
    # It is asked for as a batch begins, and read while the round is being summed, when they would only wait.

    def _ask_for_evaluation(self, computed_on: BatchRef) -> Effects:
        every = self._evaluate_every
        if not every or self.version % every or self.version == self._evaluation_asked_at:
            return []
        self._evaluation_asked_at = self.version
        # With a limit in bytes, `size` may be far more samples than the model has room for.
        return [WantEvalBatch(self.version, _samples_in(computed_on) if self._max_bytes else self._size)]

    def _may_evaluate(self, request: EvalBatch) -> bool:
        """Not while there is a gradient in `.grad`, which an evaluation clears."""
        has_gradient = self._suspension is not Suspension.NONE or isinstance(self.phase, Submitting)
        is_wanted = self._evaluate_every > 0 and self._size > 0
        return is_wanted and request.version == self.version and not has_gradient

    def _warn_of_loss(self, ran: ev.EvaluationRan) -> Effects:
        if math.isfinite(ran.loss) or self._has_warned_of_loss:
            return []
        self._has_warned_of_loss = True
        text = f"A held-out loss was {ran.loss} at version {ran.version}; such losses are left out."
        return [ev.WarnUser(text)]


def _samples_in(ref: BatchRef) -> int:
    return sum(len(part.span) for part in ref.parts)
