"""A stager's side of one trainer: the state machine of its session, from its Attach until its link goes down.

A session knows which version its trainer holds (remote_replica.py), which batches it has (supply.py), and the
gradient that it is computing. Nothing here waits for a trainer. One that is paused holds only its own few
batches and a bounded run of updates, and is left out of the counts that the leader waits on.

    Between      it is waiting for a batch, a verdict or an update
    Computing    it has begun a draft, which ends with a Gradient, an Abandon or another Begin

Only `step` changes a session; the rest of the stager reads it. The events and effects are in
session_events.py, and stager/training/trainers.py is the shell.
"""

from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from headrace.core.layout import ModelSpec
from headrace.core.messages import (
    Abandon,
    Attach,
    Begin,
    Dismiss,
    EvalLoss,
    Exhausted,
    Gradient,
    Keep,
    KeptScores,
    Leave,
    LeaveAnswer,
    Load,
    Message,
    Present,
    Probe,
    Reached,
    Saved,
    SavedSoFar,
    Slot,
    Trace,
    Verdict,
    WantBatch,
    WantEvalBatch,
    Written,
)
from headrace.core.messages.assignment import FORGOTTEN
from headrace.core.messages.status import Leaver
from headrace.core.messages.trainers import MOST_OUTSTANDING
from headrace.core.monitoring.measures import CostlyLine
from headrace.core.settings.retraining import CALLED_OFF
from headrace.core.stored.records import FirstWeights, Phase, TrainerEvent, TrainerNews
from headrace.core.transfer.files import transfer_time_s
from headrace.protocol.effects import Buffer
from headrace.protocol.replica import session_events as ev
from headrace.protocol.replica.first_weights import ANOTHER_RUN, REPLACED, WRONG_MODEL, Choice, Newcomer
from headrace.protocol.replica.node import wanting_snapshot
from headrace.protocol.replica.remote_replica import RemoteReplica
from headrace.protocol.replica.session_events import Effects, RunFacts
from headrace.protocol.replica.speed import EXTENSION_AFTER_MISSES, Speed
from headrace.protocol.replica.start_by import StartDeadline
from headrace.protocol.replica.supply import Supply

PROBE_AFTER_S = 1.0
NO_VERDICT = "The run closed while this trainer was cut off: look its last gradient up in the ledger."
FORGOTTEN_VERDICT = (
    "The part of the ledger that says whether this trainer's last gradient was applied is damaged or missing "
    "on every keeper: put a good copy back if there is one, and start the trainer again."
)


@dataclass(slots=True)
class Between:
    base: int = -1


@dataclass(slots=True)
class Computing:
    base: int  # the version that the gradient builds on
    draft: int
    slot: Buffer | None = None  # where the trainer is writing it


class TrainerSession:
    def __init__(self, attach: Attach, random: Random, now: float, mark: int | None = None) -> None:
        self.trainer, self.name, self.model = attach.trainer, attach.name, attach.model
        self.state_bytes, self.hears_means = attach.state_bytes, attach.hears_means
        self.steps_ahead = attach.hears_means and not attach.pins  # a GPU hears of a mean only to fetch it
        self.heard_at, self.sees_keepers = now, attach.sees_keepers
        self.workplaces = attach.workplaces
        self.offer, self._newcomer = (attach.model, attach.weights), Newcomer(attach, now)
        self._is_probed = False  # until it is next heard
        self._longest_probe_s = 0.0  # that it has taken to answer one
        self._told_fate: LeaveAnswer | None = None
        self.dismissed, self._testimony = False, attach.testimony
        self.speed = Speed()
        self.replica, self.supply = RemoteReplica(attach, self.speed), Supply(random, mark)
        self.saving: ev.SaveWanted | None = None  # until it has answered
        self.has_begun_save = self._is_streaming = False
        # Its gradients.
        self.phase: Between | Computing = Between()
        self.submitted_on = -1  # the latest version whose round it is done with
        self.orphaned_gradient = attach.orphaned_gradient  # whose verdict the leader must give, or 0
        self.orphaned_base = attach.orphaned_base
        self.last_gradient = attach.orphaned_gradient  # the latest that may have reached any stager
        self._is_unjudged = False  # that one is with this stager, and has no verdict yet
        self._applied_in = 0  # the latest version that has one of its gradients
        self.deadline = StartDeadline()
        self.costly: CostlyLine | None = None  # as its latest said, for `status`

    @property
    def is_computing(self) -> bool:
        return isinstance(self.phase, Computing)

    @property
    def obliged(self) -> bool:
        """Whether it owes the stager a message, so that its silence means something."""
        return bool(self.replica.owed) or self.saving is not None or self.is_computing or self._is_probed

    @property
    def _awaits_verdict(self) -> bool:
        """It would take a dismissal for word that its gradient missed (I5)."""
        return self._is_unjudged or self.orphaned_gradient > 0

    @property
    def usual_s(self) -> float:
        """What the gradient of its next batch should take; 0 if that is not known."""
        batch = next(iter(self.supply.batches.values()), None)
        if batch is None or not batch.parts:
            return min(self.speed.compute_s, self.speed.turnaround_s)
        return self.speed.cost.predict_s(batch.samples, batch.nbytes)

    def is_active(self, run: RunFacts, now: float) -> bool:
        """It takes part, and has not been silent for long while it owed a message."""
        return not self.dismissed and not self._is_hung(run, now) and not self.is_candidate(run)

    def _is_hung(self, run: RunFacts, now: float) -> bool:
        """It is not reading. So it is sent no news that is soon outdated, which would only pile up."""
        is_reading = self.saving is not None and self._is_new and self._newcomer.takes_over(run)
        reading_s = transfer_time_s(self.state_bytes) - transfer_time_s(0) if is_reading else 0.0
        is_silent = now - self.heard_at > max(run.lost_after_s, 3 * self.speed.compute_s) + reading_s
        return is_silent and (self.obliged or self.dismissed)

    def is_candidate(self, run: RunFacts) -> bool:
        """A new trainer that takes no part until the leader has its hyperparameters or its weights."""
        return self._is_new and self._newcomer.waits(run)

    def offers_its_start(self, run: RunFacts, now: float) -> bool:
        """A candidate that hangs when it is asked to save must not hold up the others on its node."""
        return self._is_new and self._newcomer.choice(run) is Choice.OFFER and not self._is_hung(run, now)

    def stalls_a_retrain(self, run: RunFacts, now: float) -> bool:
        """Rounds are paused for its offer, which must therefore not stand while it hangs."""
        return self._newcomer.takes_over(run) and self._is_hung(run, now)

    def offers_its_settings(self, run: RunFacts) -> bool:
        return self.is_candidate(run) and self._newcomer.choice(run) is Choice.LOAD

    @property
    def _is_new(self) -> bool:
        return self.replica.furthest < 0 and self.replica.sent < 0 and not self.dismissed

    def is_awaited(self, version: int, node_time: float) -> bool:
        """Whether the round that builds on this version has reason to wait for it, if it is active."""
        if self.submitted_on >= version:
            return False
        if self.phase.base == version:
            return True
        is_too_late = self.deadline.has_passed(version, node_time)
        is_near = self.replica.version >= max(0, version - 1)
        is_ready = is_near and self.supply.is_complete and not self.is_computing
        # After one miss it is told that it may begin, so the round must not close before it can (I11).
        return is_ready and self.speed.misses <= 1 and not is_too_late

    def is_hungry(self, run: RunFacts, now: float) -> bool:
        """Whether to serve it a batch now. A gradient on an older version than the run's would be wasted."""
        is_due = self.supply.wants and (not self.is_computing or self.supply.wanted_at <= now)
        return is_due and 0 <= self.replica.sent == run.version and not self.dismissed

    def next_update(self, run: RunFacts) -> int:
        return 0 if self.dismissed else self.replica.next_update(run)

    def step(self, event: ev.SessionEvent, run: RunFacts, now: float) -> Effects:
        was_obliged, effects = self.obliged, self._on_event(event, run, now)
        if self.obliged and not was_obliged:  # its silence until now says nothing
            self.heard_at = now
        return effects

    def _on_event(self, event: ev.SessionEvent, run: RunFacts, now: float) -> Effects:
        match event:
            case Message():
                if self._is_probed:
                    self._longest_probe_s = max(self._longest_probe_s, now - self.heard_at)
                if self._is_hung(run, now):
                    self.speed.note_return(self.last_gradient, now + PROBE_AFTER_S + run.lost_after_s)
                self.heard_at, self._is_probed = now, False
                return self._on_message(event, run, now)
            case ev.Reassigned(node_time):
                return self._on_reassigned(run, node_time, now)
            case ev.MeanGrew() if self.hears_means:
                return self.replica.tell_of_mean(event)
            case ev.SlotLent():
                return self._on_slot(event)
            case ev.BatchServed():
                return self._on_served(event, run)
            case ev.Judged():
                return self._on_judged(event, run)
            case ev.UpdateAtHand():
                return [self.replica.send_update(event, run, self._applied_in)]
            case ev.Ticked() if run.assignment and run.assignment.phase is Phase.DRAINING:
                return self._watch_in_drain(run, now)
            case ev.SnapshotAtHand():
                load = self.replica.load(event, run)
                return [load, self._record_load(load)] if load else []
            case ev.SaveWanted(request):
                self.saving = event
                return [replace(request, is_retrain=self._newcomer.takes_over(run))]
            case ev.NoBatchLeft():
                self.supply.wants = False
                return [Exhausted()]
            case ev.OrphanFound(base):
                self.submitted_on, self.orphaned_gradient, self._is_unjudged = base, 0, True
            case ev.RolledBack():
                parts = (part for batch in self.supply.batches.values() for part in batch.parts)
                if any(part.is_redone or not part.fresh for part in parts):
                    return self.supply.revoke()
            case ev.Welcomed(error):
                effects = [self._record("attached"), *self.replica.tell_committed(run)]
                return effects + self._refuse(error) if error else effects
            case ev.RunClosing():
                is_done = self.replica.sent == run.version and not (self.orphaned_gradient or self.dismissed)
                return self.supply.revoke() + (self._dismiss(final=_final(run)) if is_done else [])
            case ev.RunClosed(in_doubt) if not self.dismissed:
                # I5: a gradient that may be in the last version is not called missed.
                if 0 < self.orphaned_gradient <= self.last_gradient or in_doubt:
                    return self._dismiss(NO_VERDICT)
                if not self._newcomer.fits(run):
                    return self._refuse(WRONG_MODEL)
                return self.replica.tell_committed(run) + self._dismiss("", _final(run), event.file)
            case ev.LinkLost(copying):
                return self._on_link_lost(copying)
        return []

    def _on_reassigned(self, run: RunFacts, node_time: float, now: float) -> Effects:
        self.replica.review(run)
        if wanting_snapshot([self], run):
            self.speed.joining.note_wanting(run.version, now)
        is_reading = not self._is_hung(run, now)
        effects = self.replica.tell_committed(run) if is_reading or self.replica.awaits_commit(run) else []
        effects += self._answer_orphan(run) + self._answer_leave(run) + self._reconcile(run, now)
        return effects + self._set_deadline(run, node_time) if is_reading else effects

    def _on_message(self, message: Message, run: RunFacts, now: float) -> Effects:
        effects: Effects = []
        match message:
            case Written():
                return self._on_written(message)
            case WantBatch(size) if size > 0 and len(self.supply.batches) <= MOST_OUTSTANDING:
                return self._on_want(message, run, now)
            case Begin():
                effects = self._on_begin(message, run, now)
            case Gradient(batch) if batch in self.supply.batches:
                self.last_gradient, self.costly = message.number, message.costly
                return self._on_gradient(message, run, now)
            case Reached():
                effects = self._on_reached(message, run, now)
                if self._is_expected(run):
                    return effects
            case Abandon(batch) if batch in self.supply.batches:
                effects = self._on_abandon(message)
            case SavedSoFar(saved, filled) if self.saving and self.saving.request.may_stream:
                self._is_streaming = True
                return [_share_saved(self.offer, self.saving, saved, filled)]
            case Saved() if self.saving:
                # A part of a streamed share may be gone, so that is never taken for a new one.
                saved = replace(message, checksum=None) if self._is_streaming else message
                effects = [_share_saved(self.offer, self.saving, saved)]
                self.saving, self.has_begun_save, self._is_streaming = None, False, False
            case Leave(version, state, has_failed):
                self.replica.leaver = Leaver(self.trainer, version, state, has_failed)
                self.supply.wants = False
                self.replica.skips_ahead, self._told_fate = False, None
                effects = [*self._dismiss_if_blank(), ev.SendUpdates()]
            case Present(is_saving):
                # Nobody waits for a copy that is only for followers.
                self.has_begun_save |= (
                    is_saving and self.saving is not None and not self.saving.request.weights
                )
            case WantEvalBatch() | EvalLoss() | KeptScores() | Trace():  # these are no part of the protocol
                return []
        return [*effects, ev.StatusChanged()]

    def _is_expected(self, run: RunFacts) -> bool:
        """It was in the last round and is on its way to this one, which the leader assumes anyway."""
        in_step = self.submitted_on == self.replica.version - 1 == run.version - 1
        return in_step and not self.speed.misses and self.supply.is_complete

    # Batches.

    def _on_want(self, want: WantBatch, run: RunFacts, now: float) -> Effects:
        least_s = min(self.usual_s, self.speed.compute_s, self.speed.turnaround_s)
        like_s = run.assignment.round.like_s if run.assignment else 0.0
        return self.supply.on_want(want, least_s if self.is_computing else 0.0, like_s, now)

    def _on_served(self, served: ev.BatchServed, run: RunFacts) -> Effects:
        ref = self.supply.on_served(served)
        is_now_awaited = self.submitted_on < run.version and not self.is_computing
        return [ref, ev.StatusChanged()] if is_now_awaited else [ref]

    def _on_abandon(self, abandon: Abandon) -> Effects:
        effects = self._end_draft()
        if abandon.why == "non_finite":
            effects.append(self._record("non_finite"))
        return effects + self.supply.on_abandon(abandon)

    def _watch_in_drain(self, run: RunFacts, now: float) -> Effects:
        """The drain ends only if a frozen trainer's samples go to others, and no update may come to test it.

        A loop that is always this long between steps keeps its batches, or none of them would ever count.
        """
        if not self.is_active(run, now):
            is_usual = self._is_probed and now - self.heard_at < 2 * self._longest_probe_s
            return [] if is_usual else self.supply.revoke()
        if not self.obliged and now - self.heard_at > PROBE_AFTER_S:  # I18: a frozen trainer is found out
            self._is_probed = True
            return [Probe()]
        return []

    # Gradients.

    def _on_begin(self, begin: Begin, run: RunFacts, now: float) -> Effects:
        """Every draft gets a slot, though one that is too late to count goes no further than that."""
        late_s = now - run.opened_at
        self.speed.began_on_time = begin.base == run.version and late_s < 0.5 * self.speed.turnaround_s
        effects: Effects = [ev.ResumeSamples(), *self._end_draft()]
        if begin.base < 0:  # a loop that fetches ahead is waiting for a batch
            return [*effects, ev.ServeBatches()]
        self.phase = Computing(begin.base, begin.draft)
        return [*effects, ev.LendSlot(begin)] if self.model == run.model else effects

    def _on_slot(self, lent: ev.SlotLent) -> Effects:
        begin, usual_s = lent.begin, self.usual_s
        self.phase = Computing(begin.base, begin.draft, lent.slot)
        # A gradient that changed after its hook is written again as a new draft, with its time spent already.
        left_s = max(1e-6, usual_s - begin.elapsed_s) if usual_s else 0.0
        return [Slot(begin.draft, lent.offset), ev.DraftBegun(lent, left_s)]

    @property
    def _open_draft(self) -> int | None:
        """The number of the draft that has a slot."""
        phase = self.phase
        return phase.draft if isinstance(phase, Computing) and phase.slot is not None else None

    def _on_written(self, written: Written) -> Effects:
        effects: Effects = []
        elements = self.model.elements
        if written.ranges == [(0, elements)]:  # only the end of the round is left
            largest = max((batch.samples for batch in self.supply.batches.values()), default=0)
            effects.append(ev.PauseSamples(largest, self.speed.compute_s))
        if written.draft == self._open_draft and all(lo <= hi <= elements for lo, hi in written.ranges):
            effects.append(ev.DraftGrew(written))
        return effects

    def _end_draft(self) -> Effects:
        draft, self.phase = self._open_draft, Between()
        return [] if draft is None else [ev.DraftEnded()]

    def _on_gradient(self, gradient: Gradient, run: RunFacts, now: float) -> Effects:
        batch, took_s = self.supply.batches.pop(gradient.batch), gradient.compute_s
        if gradient.base == run.version:
            took_s = max(took_s, now - max(run.opened_at, batch.served_at))
        # A loop that stops by the clock takes as long whatever it is served, and should be seen to.
        self.speed.note_gradient(batch.samples + batch.unused, batch.nbytes, gradient.compute_s, took_s)
        draft, self.phase, self.submitted_on = self._open_draft, Between(), gradient.base
        self._is_unjudged = True
        return [ev.GradientIn(gradient, batch, draft)]

    def _on_judged(self, judged: ev.Judged, run: RunFacts) -> Effects:
        """A gradient's samples become seen or go back to the buffer, and never both."""
        gradient, batch, speed = judged.gradient, judged.batch, self.speed
        self._is_unjudged = False
        if judged.applied:
            speed.note_hit()
            self._applied_in = gradient.base + 1
            return [Verdict(gradient.number, gradient.base + 1), ev.MarkUsed(batch.draws, gradient.base + 1)]
        speed.note_miss()
        if gradient.base == run.version:  # I18: it may try again, as nobody else may end this round
            self.submitted_on = run.version - 1
        effects: Effects = [Verdict(gradient.number, 0, run.version)]
        if speed.too_slow and speed.misses == 2 * EXTENSION_AFTER_MISSES:  # smaller batches have not helped
            effects.append(self._record("cannot_fit"))
        return effects if batch.revoked else [*effects, ev.ReturnSamples(batch.draws)]

    def _answer_orphan(self, run: RunFacts) -> Effects:
        verdict = run.assignment.round.verdicts.get(self.trainer) if run.assignment else None
        if not self.orphaned_gradient or verdict is None or verdict[0] != self.orphaned_gradient:
            return []
        self.orphaned_gradient = 0
        if verdict[1] == FORGOTTEN:  # I5: a trainer gets an error in place of a verdict that nobody knows
            return self._dismiss(FORGOTTEN_VERDICT)
        self._applied_in = max(self._applied_in, verdict[1])
        return [Verdict(*verdict)]

    def _set_deadline(self, run: RunFacts, node_time: float) -> Effects:
        """Tell a trainer that has not begun on this version how late it may."""
        assignment, version = run.assignment, run.version
        if assignment is None or self.phase.base == version or self.submitted_on >= version or self.dismissed:
            return []
        return self.deadline.tell(run, node_time, self.usual_s)

    # The replica.

    def _on_reached(self, reached: Reached, run: RunFacts, now: float) -> Effects:
        effects: Effects = []
        if reached.version < self.replica.version and (reached.version < 0 or not reached.answers):
            effects.append(self._record("overflowed" if reached.has_overflowed else "diverged"))
        self.replica.on_reached(reached, run, now)
        return [*effects, *self._reconcile(run, now), ev.SendUpdates()]

    def _reconcile(self, run: RunFacts, now: float) -> Effects:
        """Hold what the trainer has against what the run has."""
        assignment = run.assignment
        if assignment is None or self.dismissed:
            return []
        if self._testimony.is_of_another_run(assignment.recovery.founding) and run.committed >= 0:
            return self._dismiss(ANOTHER_RUN)
        # C6: a trainer of the old script never holds a retrain's version.
        if self._newcomer.is_replaced(run, max(self.replica.furthest, self.replica.sent)):
            return self._dismiss(REPLACED)
        if self._newcomer.is_called_off(run):
            return self._dismiss(CALLED_OFF)
        if self._is_new and (not assignment.joining.error or self._newcomer.takes_over(run)):
            if error := self._newcomer.review(run, now):
                return self._refuse(error)
            if self.is_candidate(run):
                return []
        if assignment.joining.error or (run.model and self.model != run.model):
            return self._refuse(assignment.joining.error or WRONG_MODEL)
        move = self.replica.reconcile(run)
        if isinstance(move, Keep) and move.state == self.replica.state:
            return [move, self._record_load(move)]
        return [move] if move else []

    # The end.

    def _answer_leave(self, run: RunFacts) -> Effects:
        answer = run.assignment.recovery.leave_answers.get(self.trainer) if run.assignment else None
        if answer is None or answer == self._told_fate or self.dismissed:
            return self._dismiss_if_blank()
        self._told_fate = answer
        return [answer]

    def _dismiss_if_blank(self) -> Effects:
        is_blank = self.replica.leaver is not None and self.replica.version < 0 and not self.replica.owed
        # I18: a trainer with nothing to save waits for no commit.
        if is_blank and not (self._awaits_verdict or self.dismissed):
            return self._dismiss()
        return []

    def _refuse(self, error: str) -> Effects:
        return [self._record("refused"), *self._dismiss(error)]

    def _dismiss(
        self, error: str = "", final: tuple[int, int] | None = None, file: tuple[int, int] | None = None
    ) -> Effects:
        """With no error, this also tells the trainer that a gradient with no verdict is in no version."""
        self.dismissed = True
        return [Dismiss(error, final, file), *self.supply.revoke()]

    def _on_link_lost(self, copying: int) -> Effects:
        effects: Effects = []
        if isinstance(self.phase, Computing) and self.phase.slot is not None:
            effects.append(ev.RetainSlot(self.phase.slot))  # I10: a dead trainer's GPU may still be copying
        touched = [] if self.dismissed or self.replica.leaving >= 0 else self.supply.touched(copying)
        effects += self._end_draft() + self.supply.revoke()
        effects += [ev.NoteDeath(batch.draws) for batch in touched]  # I18: no sample kills for ever
        return [*effects, self._record("left"), ev.StatusChanged()]

    def _record(self, what: TrainerNews) -> TrainerEvent:
        return TrainerEvent(self.trainer, self.name, what, self.replica.version, 0)

    def _record_load(self, load: Load | Keep) -> TrainerEvent:
        return TrainerEvent(self.trainer, self.name, "loaded", load.version, load.state)


def _share_saved(
    offer: tuple[ModelSpec, FirstWeights], asked: ev.SaveWanted, saved: Saved, filled: int | None = None
) -> ev.ShareSaved:
    save = asked.request
    return ev.ShareSaved(save.share, asked.room, save.room, saved, offer, save.source, save.weights, filled)


def _final(run: RunFacts) -> tuple[int, int] | None:
    """A stager that learnt of the close only by asking to join may have missed versions (I16)."""
    state = run.assignment.state if run.assignment else 0
    return (run.version, state) if run.closing and (state or run.version < 0) else None
