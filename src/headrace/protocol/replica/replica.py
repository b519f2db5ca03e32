"""A trainer's side of the protocol: the state machine of one replica, which obeys its stager in order.

The replica moves on by one version for each Update, and otherwise only by a Load or a Keep. User code can
change it at any time, so it is checked before anything of it is submitted, saved or built on (I3). If it has
changed, it goes back to its copy (repeats.py), and the loop gets an error.

    held.py          the version that it holds, and whether that has been checked
    moves.py         updates, snapshots and the way back
    batches.py       the batches that it has
    gradients.py     each gradient, from its batch to its verdict
    evaluations.py   when it scores a held-out batch
    departure.py     the version that it leaves with

The events and effects are in replica_events.py, and trainer/loop/driver.py is the shell.
"""

from headrace.core.messages import (
    Attach,
    BatchRef,
    Committed,
    Dismiss,
    EvalBatch,
    EvalLoss,
    Exhausted,
    GoBack,
    Keep,
    LeaveAnswer,
    Load,
    MeanArrived,
    Message,
    Present,
    Probe,
    Recall,
    Repeat,
    Save,
    Saved,
    Slot,
    StartBy,
    Update,
    Verdict,
    WantBatch,
)
from headrace.core.messages.testimony import Testimony
from headrace.core.stored.records import Decision
from headrace.protocol.replica import Outcome
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.replica.batches import Batches
from headrace.protocol.replica.departure import Departure
from headrace.protocol.replica.evaluations import Evaluations
from headrace.protocol.replica.gradients import AwaitingVerdict, OwnGradients, Settled
from headrace.protocol.replica.held import HeldVersion, Integrity
from headrace.protocol.replica.moves import Moves
from headrace.protocol.replica.replica_events import Effects


class ReplicaMachine:
    def __init__(
        self,
        trainer: int,
        name: str,
        state: int,
        *,
        hears_means: bool = False,
        has_on_version: bool = False,
        evaluate_every: int = 0,
    ) -> None:
        """`state` is the untrained replica's digest. With `evaluate_every` at 0 it never evaluates."""
        self.id, self._name = trainer, name
        self._hears_means = hears_means
        self.dismissed = False
        self.final: tuple[int, int] | None = None  # see Dismiss
        self.dismissed_for = ""  # its error
        self.has_overflowed = False  # when it was last asked for its weights
        self.departure, self._held, self._batches = Departure(), HeldVersion(state), Batches()
        self._evaluations = Evaluations(evaluate_every, self._batches)
        self._gradients = OwnGradients(self._held, self._batches, self._evaluations)
        self._moves = Moves(self._held, self._gradients, self.departure, has_on_version)
        self._save: tuple[Save, int, int] | None = None  # under way, with the version and state that it is of
        self._saves_at_once = False  # it is leaving, or its loop has changed the state under a save

    # What the loop asks.

    @property
    def version(self) -> int:
        return self._held.version

    @property
    def state(self) -> int:
        return self._held.state

    @property
    def has_version(self) -> bool:
        return self._held.has_version

    @property
    def decision(self) -> Decision | None:
        return self._moves.decision

    @property
    def compute_s(self) -> float:
        return self._gradients.compute_s

    @property
    def exhausted(self) -> bool:
        return self._batches.exhausted

    @property
    def holds_batches(self) -> bool:
        return bool(self._batches.in_loop)

    @property
    def wants_exact(self) -> bool:
        return self._batches.limits.exact

    def due_at(self, batch: int | None) -> float:
        return self._gradients.due_at(batch)

    @property
    def next_retry(self) -> int | None:
        return self._batches.next_retry

    @property
    def is_suspended(self) -> bool:
        return self._gradients.is_suspended

    @property
    def awaits_verdict(self) -> bool:
        return self._gradients.awaits_verdict

    def has_batch(self, batch: int | None) -> bool:
        return self._batches.has(batch)

    def is_too_old(self, batch: int | None) -> bool:
        return batch in self._batches.too_old

    def could_count(self, batch: int | None) -> bool:
        return self._gradients.could_count(batch)

    @property
    def outcome(self) -> Outcome | None:
        """The last gradient's fate, once it is known and, if it was applied, the replica has got that far."""
        known = self._gradients.outcome
        if known is None or self.dismissed:
            return known
        # One that has gone back to its copy waits for the restore, so that its loop sees no number twice.
        least = -1 if self.departure.is_under_way or self._gradients.was_withdrawn else self._held.furthest
        return known if self.version >= max(known.version or -1, least) else None

    @property
    def committed(self) -> int:
        return self.departure.committed

    @property
    def missed_the_end(self) -> bool:
        """It is known that the run closed at a later version than this one."""
        return self.final is not None and self.version < self.final[0]

    @property
    def may_leave(self) -> bool:
        """It has nothing more to wait for. A gradient that is under way may yet make one more version."""
        fate = self.departure.fate if isinstance(self._gradients.phase, Settled) else None
        is_there = self.version >= self.departure.version
        return self.dismissed or fate in ("undone", "outvoted") or (fate in ("saved", "unknown") and is_there)

    @property
    def lacks_only_the_answer(self) -> bool:
        """It holds the version that it leaves with, and no commit is still to come for that."""
        departure = self.departure
        is_due = departure.is_known_saved or self.committed >= departure.version
        is_there = isinstance(self._gradients.phase, Settled) and self.version >= departure.version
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

    # Events.

    def step(self, event: ev.ReplicaEvent, now: float) -> Effects:
        match event:
            case Message():
                return self._on_message(event, now)
            case ev.LoopReady(takes_next):
                return self._gradients.on_ready(takes_next, now)
            case ev.BatchesWanted(size, max_bytes, exact, shares):
                return self._gradients.want(WantBatch(size, max_bytes, exact, shares))
            case ev.Reweighted(samples):
                self._gradients.reweight(samples)
            case ev.Stepped() if self._gradients.can_submit(event.batch):
                return self._gradients.on_stepped(event, now)
            case ev.Stepped(is_scaled=True):
                return self._gradients.pass_over(event, True, now)
            case ev.Stepped():
                return [ev.CheckGradient(event)]
            case ev.LinkBroke() if self._gradients.is_submitting:
                return [ev.CheckGradient(event)]
            case ev.GradientChecked(ev.Stepped() as stepped, finite):
                return self._gradients.pass_over(stepped, finite, now)
            case ev.GradientChecked(postponed, finite):
                return [*self._gradients.give_up(finite), *self.step(postponed, now)]
            case ev.GradientWritten() if self._gradients.is_submitting:
                if not event.stands:  # I7: what is summed is `.grad` as it is now
                    return self._gradients.write_again()
                return self._check_before(event)
            case ev.ReplicaChecked():
                return self._on_checked(event)
            case ev.WeightsChecked():
                return self._on_weights_checked(event)
            case ev.UpdateApplied():
                return self._moves.on_applied(event, now)
            case ev.UpdateRepeated():
                return self._moves.on_repeated(event, now)
            case ev.CopyPutBack(job=job, error=error):
                effects = self._moves.on_put_back(event)
                return effects + self._after_check(job.postponed) if job.postponed and not error else effects
            case ev.UserCodeRan():
                self._held.distrust()
            case ev.OnVersionReturned():
                self._gradients.excuse_delay(now)
            case ev.LoopSuspended(mid_gradient):
                return self._gradients.on_suspended(mid_gradient, now)
            case ev.FillerWanted():
                return self._batches.give_filler()
            case ev.Overflowed(batch):
                return self._gradients.on_overflowed(batch)
            case ev.BatchReturned(batch, why, samples):
                return self._gradients.on_returned(batch, why, samples)
            case ev.EvaluationRan():
                return [
                    *self._evaluations.warn_of_loss(event),
                    ev.DiscardGradient(),
                    *self._check_before(event),
                ]
            case ev.DigestRead(Save() as request, state):
                self._held.state = state
                return self._start_save(request)
            case ev.DigestRead(Load() | Keep() as message, state):
                return self._moves.on_digest(message, state)
            case ev.SaveEnded(postponed=postponed):
                return [*self._answer_save(event), *(self.step(postponed, now) if postponed else ())]
            case ev.Leaving():
                self._saves_at_once = True
                if self._save:
                    return [ev.AwaitSave(event)]
                return [ev.CheckGradient(event)] if self._gradients.is_submitting else self._leave()
            case ev.Attached():
                return self._attach(event)
            case ev.Detached():
                return self._detach()
        return []

    def _on_message(self, message: Message, now: float) -> Effects:
        if isinstance(message, Update):
            self.departure.note_record(message.decision.version - 1, message.decision.base_state)
        if self._declines(message):  # I16: a trainer leaves with the very version whose commit it waits for
            return [self._moves.report(answers=True)]
        if isinstance(message, Update | Repeat | GoBack | Load | Keep | Dismiss):
            if self._save:  # the state must not move on under a save (C1)
                return [ev.AwaitSave(message)]
            if self._gradients.is_submitting:  # the round has ended before its slot came
                return [ev.CheckGradient(message)]
        match message:
            case Slot():
                return self._gradients.on_slot(message)
            case MeanArrived(base) if base == self.version and self.has_version:
                return [ev.StepAhead(message)]
            case StartBy():
                self._gradients.set_deadline(message)
            case BatchRef():
                return self._gradients.on_batch(message)
            case Verdict(number) if number == self._gradients.number and self._gradients.awaits_verdict:
                return self._on_verdict(message)
            case Update() | Repeat() | GoBack() | Load():
                return self._check_before(message)
            case Probe():
                return [Present()]
            case Recall(batch):
                return self._gradients.on_recall(batch)
            case Exhausted():
                self._batches.note_exhausted()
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
                self.dismissed, self.dismissed_for, self.final = True, error, final
                if error:
                    return [ev.RaiseError(error)]
                if final and self.departure.fate == "damaged":  # the close has had a check of its own (I16)
                    self.departure.fate = None
                if self._gradients.awaits_verdict:  # its stager may be gone before it can say so
                    self._gradients.settle("missed")
        return []

    def _on_verdict(self, verdict: Verdict) -> Effects:
        self._gradients.on_verdict(verdict)
        is_next = 0 < verdict.version == self.departure.version + 1
        return [*self.departure.aim_at(verdict.version)] if is_next else []

    def _may_evaluate(self, request: EvalBatch) -> bool:
        """Not while there is a gradient in `.grad`, which an evaluation clears."""
        has_gradient = self._gradients.is_suspended or self._gradients.is_submitting
        return self._evaluations.are_wanted and request.version == self.version and not has_gradient

    # The link.

    def _attach(self, event: ev.Attached) -> Effects:
        self._moves.fingerprint = event.model.fingerprint
        phase = self._gradients.phase
        attach = Attach(
            self.id,
            self._name,
            event.model,
            version=self.version if self.has_version else -1,
            state=self._held.state,
            orphaned_gradient=self._gradients.number if isinstance(phase, AwaitingVerdict) else 0,
            furthest=self._held.furthest,
            sees_keepers=event.sees_keepers,
            pins=event.pins,
            workplaces=event.workplaces,
            state_bytes=event.state_bytes,
            orphaned_base=phase.base if isinstance(phase, AwaitingVerdict) else -1,
            has_copy=self._moves.repeats.can_repeat(self.version),
            is_repeated=self._moves.repeats.is_repeated(self.version),
            weights=event.weights,
            joins=event.joins,
            hears_means=self._hears_means,
            testimony=Testimony.of(
                f"Trainer {self._name}",
                self.departure.witnessed,
                self._held.furthest,
                founding=self.departure.founding,
            ),
        )
        return [
            attach,
            *self.departure.request(),
            *self._batches.ask_new_stager(),
            *self._evaluations.hand_over(),
        ]

    def _leave(self) -> Effects:
        return [*self._gradients.want(WantBatch(0)), *self.departure.begin()]

    def _detach(self) -> Effects:
        """What the stager lent is forgotten. Any job may have been cut short, so the replica is suspect."""
        self._save = None
        self._held.distrust()
        return self._gradients.detach()

    # Checking the replica.

    def _needs_check(self, event: ev.NeedsCheck) -> bool:
        if self._held.integrity is Integrity.VERIFIED:
            return _is_snapshot(event)
        return self.has_version

    def _check_before(self, event: ev.NeedsCheck) -> Effects:
        if self._needs_check(event):  # I3: a replica that has changed is not submitted, saved or built on
            return [ev.CheckReplica(event)]
        return self._after_check(event)

    def _on_checked(self, checked: ev.ReplicaChecked) -> Effects:
        if checked.state == self._held.state:
            self._held.integrity = Integrity.VERIFIED
            return self._after_check(checked.event)
        if self._held.integrity is Integrity.CHANGING:  # no fault of the loop's
            return self._moves.put_back("interrupted", checked.event)
        is_evaluating = isinstance(checked.event, ev.EvaluationRan)
        return self._moves.put_back("changed_by_evaluate" if is_evaluating else "changed")

    def _after_check(self, event: ev.NeedsCheck) -> Effects:
        """The replica is now either what it should be, or blank."""
        match event:
            case Update() | Load() if self._declines(event):
                return [self._moves.report(answers=True)]
            case ev.GradientWritten(finite):
                effects = self._gradients.submit(finite)
                is_sent = bool(effects) and self._gradients.awaits_verdict
                return [*effects, ev.AwaitSave(None)] if is_sent and self._save else effects
            case Update():
                return self._moves.apply(event)
            case Repeat(update):
                return self._moves.repeat(update)
            case GoBack(version):
                return self._moves.go_back(version)
            case Load():
                return self._moves.load(event)
            case Save():
                if not self.has_version:  # C1: a replica that has gone wrong is never saved
                    return [Saved(-1, self._held.state, 0, None)]
                return [ev.CheckWeights(event)]
            case EvalBatch(version):
                self._held.distrust()
                self._evaluations.begin(event)
                return [ev.RunEvaluation(event)] if self.has_version and version == self.version else []
            case ev.EvaluationRan(version, results):
                self._evaluations.keep(event, self._held.state)
                return [EvalLoss(version, results)]

    # Saving. A Save always gets an answer.

    def _on_weights_checked(self, checked: ev.WeightsChecked) -> Effects:
        """Only a snapshot makes it give its version up, so that no follower changes the training."""
        self.has_overflowed = checked.have_overflowed
        if not checked.have_overflowed:  # C1: weights that have overflowed are never saved or followed
            return self._start_save(checked.request)
        effects = self._moves.give_up_version() if _is_snapshot(checked.request) else []
        return [*effects, Saved(-1, self._held.state, 0, None)]

    def _start_save(self, request: Save) -> Effects:
        """The share is copied in the background only if the loop is about to compute."""
        self._save = request, self.version if self.has_version else -1, self._held.state
        in_step = self._gradients.number > 0 and self.outcome is None
        return [ev.StartSave(request, wait=in_step or self._saves_at_once or not self.has_version)]

    def _answer_save(self, ended: ev.SaveEnded) -> Effects:
        if self._save is None:
            return []
        (request, version, state), self._save = self._save, None
        self._saves_at_once |= ended.checksum is None and request.share.room(ended.nbytes) <= request.room
        return [Saved(version, state, ended.nbytes, ended.checksum)]


def _is_snapshot(event: ev.NeedsCheck) -> bool:
    """A snapshot is always checked afresh (C1). A copy for followers is checked as a gradient is."""
    return isinstance(event, Save) and event.weights is None
