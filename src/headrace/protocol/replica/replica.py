"""A trainer's side of the protocol: the state machine of one replica, which obeys its stager in order.

The replica moves on by one version for each Update, and otherwise only by a Load or a Keep. User code can
change it at any time, so it is checked before anything of it is submitted, saved or built on (I3):

    BLANK       it holds no version, and waits for a Load or a Keep
    VERIFIED    it has the digest of its version, and no user code has run since that was taken
    UNVERIFIED  user code has run. The next check makes it VERIFIED, or BLANK.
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
    Checked,
    Committed,
    Dismiss,
    EvalBatch,
    EvalLoss,
    Exhausted,
    Gradient,
    Keep,
    Leave,
    Load,
    MeanArrived,
    Message,
    Outvoted,
    Present,
    Probe,
    Reached,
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

MAX_CHANGES_IN_A_ROW = 5
MAX_LOADS = 8
UNKNOWN_RESTORE = -1, -1  # in news of a commit that does not come from a stager
MAX_FILLERS_IN_A_ROW = 8  # a loop that has taken so many is keeping a batch that it will never step
# A gradient is on time if it is begun within this share of its usual time, and these seconds, of an update.
ON_TIME_SHARE, ON_TIME_S = 0.25, 0.005

KEEPS_CHANGING = (
    "The training loop keeps changing the weights or the optimizer by itself: "
    "leave that to trainer.step, or do it in a scheduler or an optimizer's step hook."
)
CHANGED_ON_LOADING = (
    "A snapshot changed on being loaded: keep all of the model's, optimizer's and "
    "scheduler's state in their state_dict."
)
CHANGED_BY_EVALUATE = "`evaluate` changed the weights or the optimizer: have it only compute a loss."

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


@dataclass(slots=True)
class _Changes:
    """Counts the changes that the loop makes to the replica, until there is a sign that training gets on."""

    in_a_row: int = 0
    since_last_gradient: bool = False
    last_loaded: int = 0
    set_back: bool = False  # one state was loaded twice, with no commit since: all work is being undone

    def note_change(self) -> None:
        self.in_a_row, self.since_last_gradient = self.in_a_row + 1, True

    def note_load(self, state: int) -> None:
        self.set_back, self.last_loaded = state == self.last_loaded, state

    def note_gradient(self) -> None:
        if not (self.since_last_gradient or self.set_back):
            self.in_a_row = 0
        self.since_last_gradient = False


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
        self.is_leaving, self.leaves_at = False, -1  # and the version that it wants committed first
        self.is_checkpoint_intact: bool | None = None  # as it has heard since it began to leave
        self._leaves_with = 0  # its digest of that version
        self._overruling = self._on_record = 0, 0  # versions and their digests: see Committed
        self._was_trained = False  # that version is no restore, so no checkpoint has it by another number
        self._undone: list[range] = []  # by the latest restores
        self._surely_saved = -1  # the latest commit that no unknown restore can lie before
        self._told_saved = range(0)  # from the latest restore through the latest commit, as it last heard
        # The replica.
        self.version = self.committed = -1
        self.integrity, self._state = Integrity.BLANK, state
        self._fingerprint = 0  # as it last told its stager
        self.decision: Decision | None = None  # the latest that it has applied
        self._newest = -1  # the latest version that is known to be decided
        self._changes, self._outvotes = _Changes(), 0
        self._loaded = -1  # see Attach
        self._outvoted: list[Outvoted] = []  # the last, to be repeated on a new link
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
        return known if known and (self.dismissed or self.version >= (known.version or -1)) else None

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
        is_settled = not self._gradients or self.outcome is not None
        return self.dismissed or (is_settled and self.committed >= self.leaves_at and not self._awaits_check)

    @property
    def _awaits_check(self) -> bool:
        return self.leaves_at >= 0 and not self.is_checkpoint_intact

    @property
    def lacks_only_the_check(self) -> bool:
        """Its version is committed, and nobody has said that the checkpoint is damaged."""
        is_settled = not self._gradients or self.outcome is not None
        return is_settled and self.committed >= self.leaves_at and self.is_checkpoint_intact is None

    @property
    def saved_through(self) -> int:
        """Numbers go on through a restore, so a later commit says nothing of a version that was undone."""
        undone = (each.start - 1 for each in self._undone if self._was_trained and self.leaves_at in each)
        return min(undone, default=self.committed)

    @property
    def undone_since(self) -> int | None:
        """The checkpoint that the run went back to, if that undid the update that it holds.

        One that was busy reads its updates as it leaves, and so may get past the version that it leaves at.
        """
        is_update = self.has_version and self.decision is not None and self.decision.version == self.version
        return min(
            (each.start - 1 for each in self._undone if is_update and self.version in each), default=None
        )

    @property
    def is_in_doubt(self) -> bool:
        """A later version is committed, but a restore that it never heard of may lie between the two."""
        return self._was_trained and self._surely_saved < self.leaves_at < self.saved_through

    @property
    def is_overruled(self) -> bool:
        """The version that it leaves at was committed as most replicas got it, and it got another state."""
        version, state = self._overruling
        return 0 < version == self.leaves_at and state != self._leaves_with

    @property
    def is_outvoted(self) -> bool:
        """Its version came out otherwise here than in the run, and it has not been reloaded since."""
        version, state = self._overruling if self._overruling[0] == self.version else self._on_record
        if self.has_version:  # the word of it may come after that of the commit
            return 0 < version == self.version and state != self._state
        was_upheld = (version, state) == (self.version, self._state)
        return not was_upheld and any(each.loaded == self._loaded for each in self._outvoted)

    @property
    def state_left(self) -> int:
        """Its digest, if it still holds the version that it leaves at; otherwise 0."""
        return self._state if self.has_version and self.version == self.leaves_at else 0

    @property
    def may_be_undone(self) -> bool:
        """It knows of no commit that has the version that it holds in its history."""
        return self.has_version and self._surely_saved < self.version

    @property
    def has_left_nothing_unsaved(self) -> bool:
        if self.is_overruled:
            return False
        return self.saved_through >= self.leaves_at or (self.dismissed and not self._was_trained)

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
        if isinstance(message, Update | Load | Keep | Dismiss):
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
                self._on_verdict(message)
            case Update():
                return self._check_before(message)
            case Probe():
                return [Present()]
            case Exhausted():
                self._asked, self.exhausted = False, True
            case EvalBatch() if self._may_evaluate(message):
                return self._check_before(message)
            case Load():
                if self.has_version:
                    self.integrity = Integrity.CHANGING
                return [ev.LoadSnapshot(message), ev.ReadDigest(message)]
            case Keep():
                return [ev.ReadDigest(message)]
            case Save(untrained):
                if untrained and not self.has_version:
                    return [ev.ReadDigest(message)]
                return self._check_before(message)
            case Committed(version, (restored_at, checkpoint), overruling, state):
                self._overruling = max(self._overruling, overruling)
                if state:
                    self._on_record = version, state
                if version > self.committed:
                    self.committed, self._changes.set_back = version, False
                if restored_at >= 0:
                    self._told_saved = range(restored_at, version + 1)
                if 0 <= restored_at <= (self.leaves_at if self.is_leaving else self.version):
                    self._surely_saved = max(self._surely_saved, version)
                if restored_at > 0 and (undone := range(checkpoint + 1, restored_at)) not in self._undone:
                    self._undone = [*self._undone, undone][-MAX_LOADS:]
            case Checked(intact):
                self.is_checkpoint_intact = intact
            case Dismiss(error, final):
                self.dismissed, self.final = True, final
                if error:
                    return [ev.RaiseError(error)]
                if final:  # the close has had a check of its own (I16)
                    self.is_checkpoint_intact = True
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
            furthest=self.version,
            pins=event.pins,
            steps_ahead=self._steps_ahead,
            state_bytes=event.state_bytes,
            orphaned_base=self.phase.base if isinstance(self.phase, AwaitingVerdict) else -1,
            loaded=self._loaded,
            weights=event.weights,
            joins=event.joins,
        )
        return [attach, *self._outvoted, *self._ask(), *([Leave()] if self.is_leaving else ())]

    def _leave(self) -> Effects:
        effects = (
            self._forfeit(self.phase.ref, "missed", "unused") if isinstance(self.phase, Submitting) else []
        )
        if not self.is_leaving:
            self.is_leaving, self.leaves_at, self._leaves_with = True, self.version, self._state
            is_restore = self.version in (0, *(each.stop for each in self._undone))
            came_as_update = self.decision is not None and self.decision.version == self.version
            self._was_trained = came_as_update or (self.has_version and not is_restore)
        return [*effects, *self._want(0, 0), Leave()]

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
        if not self.has_version:  # I3: a gradient from changed weights is never submitted
            return self._forfeit(ref, "refused", "unused")
        if not finite:
            return self._forfeit(ref, "refused", "non_finite")
        self._changes.note_gradient()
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

    def _on_verdict(self, verdict: Verdict) -> None:
        self._newest = max(self._newest, verdict.newest)  # I11: a gradient on an older one would miss too
        if not verdict.version:
            return self._settle("missed")
        self._settle("applied", verdict.version)
        self._outvoted = []
        self._loads = tuple(load for load in self._loads if load not in self._submitted_loads)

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
        effects: Effects = []
        if checked.state == self._state:
            self.integrity = Integrity.VERIFIED
        elif self.integrity is Integrity.CHANGING:  # no fault of the loop's, however often it happens
            self._state = checked.state
            text = f"An update of version {self.version} was interrupted, so it will be reloaded."
            effects = [ev.WarnUser(text), self._go_blank(answers=False)]
        else:
            effects = self._on_changed(checked.state, answers=False)
            if isinstance(effects[-1], ev.RaiseError):
                return effects
            if isinstance(checked.event, ev.GradientWritten):  # its batch is not to blame, so goes back first
                return [*effects, *self._after_check(checked.event), ev.RefuseScriptsChange()]
            if not isinstance(checked.event, ev.EvaluationRan):  # which has an error of its own
                effects.append(ev.RefuseScriptsChange())
        return effects + self._after_check(checked.event)

    def _after_check(self, event: ev.NeedsCheck) -> Effects:
        """The replica is now either what it should be, or blank."""
        match event:
            case ev.GradientWritten(finite):
                return self._submit(finite)
            case Update():
                return self._apply(event)
            case Save():
                if not self.has_version:  # C1: a changed replica is never saved
                    return [Saved(-1, self._state, 0, None)]
                return self._start_save(event)
            case EvalBatch():
                self._distrust()
                return [ev.RunEvaluation(event)] if self.has_version else []
            case ev.EvaluationRan(version, loss):
                # Reloading would not help: every replica would go wrong at once, at every evaluation.
                return [EvalLoss(version, loss) if self.has_version else ev.RaiseError(CHANGED_BY_EVALUATE)]

    def _on_changed(self, state: int, answers: bool) -> Effects:
        self._state = state
        self._changes.note_change()
        if self._changes.in_a_row >= MAX_CHANGES_IN_A_ROW:
            return [self._go_blank(answers), ev.RaiseError(KEEPS_CHANGING)]
        text = (
            f"The weights, optimizer or scheduler changed outside trainer.step at version {self.version}, "
            "so they will be reloaded and the change lost."
        )
        return [self._go_blank(answers), ev.WarnUser(text)]

    def _on_mismatch(self, outvoted: bool, got: int) -> Effects:
        """The replica is not what an Update or a Keep takes it for. `got` is the digest that it reached."""
        self._outvotes += outvoted
        effects: Effects = []
        if outvoted and self._outvotes.bit_count() == 1:  # ever more rarely
            text = (
                f"Version {self.version} came out otherwise here than on those that voted first "
                f"(time {self._outvotes}), so it will be reloaded. If that recurs, a step hook or the "
                "scheduler is not reproducible, or this node is faulty."
            )
            effects.append(ev.WarnUser(text))
        if outvoted:
            self._outvoted = [Outvoted(self.version, got, self._loaded)]
        return [*effects, *self._outvoted, self._go_blank(answers=True)]

    def _go_blank(self, answers: bool) -> Reached:
        self.integrity = Integrity.BLANK
        return Reached(-1, self._state, answers)

    # Moving to another version.

    def _apply(self, update: Update) -> Effects:
        decision = update.decision
        if (
            not self.has_version
            or decision.version != self.version + 1  # I12: a trainer moves by one version
            or decision.base_state != self._state  # I3: a replica that lost the vote is not built on
        ):
            return self._on_mismatch(self.has_version and decision.version == self.version + 1, self._state)
        if decision.fingerprint not in (0, self._fingerprint):  # I3: other hyperparameters give other bits
            return self._on_mismatch(outvoted=False, got=self._state)
        self.integrity = Integrity.CHANGING
        return [ev.ApplyUpdate(update)]

    def _on_applied(self, applied: ev.UpdateApplied, now: float) -> Effects:
        if applied.refused:
            return [*self._on_changed(applied.state, answers=True), ev.RefuseScriptsChange()]
        self.decision, version = applied.update.decision, applied.update.decision.version
        self._newest = max(self._newest, applied.update.newest)
        effects = self._reach(version, applied.state, "update")
        # A gradient that counts hears so before its update; one that has not heard yet came too late.
        in_step = self.outcome is not None and self.outcome.version == version
        if not in_step:  # I11: a trainer whose gradient came too late does not take itself to be on time
            return effects
        self._stay_on_time(now)
        return effects

    def _on_digest(self, message: Load | Keep | Save, state: int) -> Effects:
        if isinstance(message, Load) and state != message.state:  # C2: what was loaded is the version's
            return [ev.RaiseError(CHANGED_ON_LOADING)]
        reported, self._state = self._state, state
        if isinstance(message, Save):
            return self._start_save(message)
        if state == message.state:
            return self._reach(message.version, state, "load")
        is_current = self.has_version and message.version == self.version
        return self._on_mismatch(outvoted=is_current and reported != message.state, got=reported)

    def _reach(self, version: int, state: int, how: Literal["load", "update"]) -> Effects:
        self.version, self._state, self.integrity = version, state, Integrity.VERIFIED
        self._on_time_until = 0.0
        if version in self._told_saved and not self.is_leaving:  # a joiner hears of the commit first
            self._surely_saved = max(self._surely_saved, self._told_saved[-1])
        if self._suspension is Suspension.WAITING:  # that gradient is of the weights before (I3)
            self._suspension = Suspension.OVERTAKEN
        effects = self._stop_computing() if self._draft else []
        if how == "load":
            self._loaded = version
            self._changes.note_load(state)
            self._loads = (*self._loads, (version, state))[-MAX_LOADS:]
        effects.append(Reached(version, state, answers=True))
        if self.is_leaving and self.outcome and self.outcome.version == version:  # its own last gradient's
            self.leaves_at, self._leaves_with, self._was_trained = version, state, True
            effects.append(Leave())
        if self._has_on_version:
            self._distrust()
            effects.append(ev.CallOnVersion(version, how))
        return effects

    # Saving. A Save always gets an answer.

    def _start_save(self, request: Save) -> Effects:
        """The share is copied in the background only if the loop is about to compute."""
        dissent = next((each.version for each in self._outvoted if each.state == self._state), -1)
        self._save = request, self.version if self.has_version else dissent, self._state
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
