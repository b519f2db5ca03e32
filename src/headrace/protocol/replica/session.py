"""A stager's side of one trainer: the state machine of its session, from its Attach until its link goes down.

A session knows which version its trainer holds and which it has been sent, which batches it has, and the
gradient that it is computing. Nothing here waits for a trainer. One that is paused holds only its own few
batches and a bounded run of updates, and is left out of the counts that the leader waits on.

    Between      it is waiting for a batch, a verdict or an update
    Computing    it has begun a draft, which ends with a Gradient, an Abandon or another Begin

Only `step` changes a session; the rest of the stager reads it. The events and effects are in
session_events.py, and stager/training/trainers.py is the shell.
"""

import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from headrace.core.messages import (
    Abandon,
    Attach,
    BatchRef,
    Begin,
    Checked,
    Committed,
    Dismiss,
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
    Saved,
    Slot,
    StartBy,
    Trace,
    Update,
    Verdict,
    WantBatch,
    WantEvalBatch,
    Written,
)
from headrace.core.messages.rounds import FORGOTTEN, Computed
from headrace.core.messages.trainers import MOST_OUTSTANDING
from headrace.core.records import Phase, Reason, TrainerEvent, TrainerNews
from headrace.protocol.effects import Buffer
from headrace.protocol.replica import session_events as ev
from headrace.protocol.replica.first_weights import WRONG_MODEL, Choice, Newcomer
from headrace.protocol.replica.session_events import RunFacts, ServedBatch
from headrace.protocol.replica.speed import EXTENSION_AFTER_MISSES, MOST_MISSES_IN_A_ROW, Speed

LONG_COMPUTE_S = 0.1
PROBE_AFTER_S = 1.0
MOVING_SHARE = (
    0.3  # of `lost_after_s`: half the time for which the leader waits before it gives up on replicas
)
NO_VERDICT = "The run closed while this trainer was cut off: look its last gradient up in the ledger."
FORGOTTEN_VERDICT = (
    "The part of the ledger that says whether this trainer's last gradient was applied is damaged or missing "
    "on every keeper: put a good copy back if there is one, and start the trainer again."
)

Effects = list[ev.SessionEffect]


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
        self.state_bytes, self.steps_ahead = attach.state_bytes, attach.steps_ahead
        self._random = random
        self.heard_at = now
        self.offer, self._newcomer = (attach.model, attach.weights), Newcomer(attach, now)
        self._is_probed = False  # until it is next heard
        self._longest_probe_s = 0.0  # that it has taken to answer one
        self.leaving = -1  # the version that it wants committed before it goes
        self._is_intact: bool | None = None  # the checkpoint, as it was last told since then
        self._leaves_blank = False  # it asked to go while it held no version
        self.dismissed = False
        self._told_committed = Committed(-1)
        # Its replica.
        self.version, self.state = attach.version, attach.state  # as it last said; version -1 for nothing
        self.sent = attach.version  # what it will hold once it has read its messages
        self.furthest = attach.furthest  # the latest version that it has ever held
        self._loaded = attach.loaded
        self._undone_by = 0  # the latest restore that it has seen undo its version
        # What it computed before it was last reloaded: until a gradient counts, and so the leader has heard.
        self._given_up: Computed | None = None
        # What it has not answered yet: an update's vector, or None for a Load or a Keep.
        self.owed: deque[Buffer | None] = deque()
        self.saving: ev.SaveWanted | None = None  # until it has answered
        self.has_begun_save = False
        self.skips_ahead = False  # it is sent no more updates, and is to load a snapshot: see UpdateLag
        self._loading: Buffer | None = None  # a snapshot that it may be reading
        self._told_of_mean = 0, 0  # the last MeanArrived: its token, and the slices so far
        # Its batches.
        self.size = self.max_bytes = 0  # its limits, as it last asked; 0 bytes for no limit
        self.wants, self.wanted_at = False, 0.0
        self.batches: dict[int, ServedBatch] = {}
        self._untaken: int | None = None  # the last, until it asks for another, as it does on taking one
        self.mark = mark  # see BatchRef
        self.scale, self.filled_share = 1.0, 0.0  # see BatchServed
        # Its gradients.
        self.phase: Between | Computing = Between()
        self.submitted_on = -1  # the latest version whose round it is done with
        self.orphaned_gradient = attach.orphaned_gradient  # whose verdict the leader must give, or 0
        self.orphaned_base = attach.orphaned_base
        self.last_gradient = attach.orphaned_gradient  # the latest that may have reached any stager
        self._is_unjudged = False  # that one is with this stager, and has no verdict yet
        self._applied_in = 0  # the latest version that has one of its gradients
        self._start_by = -1, 0.0  # the last StartBy that it was sent
        self.speed = Speed()

    @property
    def is_computing(self) -> bool:
        return isinstance(self.phase, Computing)

    @property
    def obliged(self) -> bool:
        """Whether it owes the stager a message, so that its silence means something."""
        return bool(self.owed) or self.saving is not None or self.is_computing or self._is_probed

    @property
    def awaits_check(self) -> bool:
        """It is leaving, and may hold the only good copy of the checkpoint's state."""
        return self.leaving >= 0 and not self._is_intact and not self.dismissed

    @property
    def _awaits_verdict(self) -> bool:
        """It would take a dismissal for word that its gradient missed (I5)."""
        return self._is_unjudged or self.orphaned_gradient > 0

    @property
    def supplied(self) -> bool:
        """It has every batch that it asked for. A loop that fetches ahead holds some while it waits."""
        return bool(self.batches) and not self.wants

    @property
    def usual_s(self) -> float:
        """What the gradient of its next batch should take; 0 if that is not known."""
        batch = next(iter(self.batches.values()), None)
        if batch is None or not batch.parts:
            return min(self.speed.compute_s, self.speed.turnaround_s)
        return self.speed.cost.predict_s(batch.samples, batch.nbytes)

    def is_active(self, run: RunFacts, now: float) -> bool:
        """It takes part, and has not been silent for long while it owed a message."""
        return not self.dismissed and not self._is_hung(run, now) and not self.is_candidate(run)

    def _is_hung(self, run: RunFacts, now: float) -> bool:
        """It is not reading. So it is sent no news that is soon outdated, which would only pile up."""
        is_silent = now - self.heard_at > max(run.lost_after_s, 3 * self.speed.compute_s)
        return is_silent and (self.obliged or self.dismissed)

    def computed(self, is_active: bool) -> list[Computed]:
        """For the stager's status."""
        now = [self._holding(is_active=is_active)] if self.version >= 0 else []
        if (past := self._given_up) and self.sent < 0 and self.state == past.state:  # until it is reloaded
            past = replace(past, is_active=is_active, is_past=False)
        return [] if self.dismissed else [*now, past] if past else now

    def _holding(self, is_active: bool = False, is_past: bool = False) -> Computed:
        return Computed(self.trainer, self._loaded, self.version, self.state, is_active, is_past)

    def keeps_undone_training(self, run: RunFacts) -> bool:
        """A snapshot would destroy what may be the only copy, for a run that has no more use for it.

        So it is left as it is until the close, at which its loop raises: see trainer/loop/ending.py.
        """
        is_undone = self.version >= 0 and self.sent < self._find_undoing(run)
        return is_undone and run.assignment is not None and run.assignment.is_final

    def _find_undoing(self, run: RunFacts) -> int:
        """An assignment names only the latest restore, whose checkpoint may be past what an earlier undid."""
        restored_at, checkpoint = run.assignment.restore if run.assignment else (0, 0)
        return restored_at if checkpoint < self.sent < restored_at else self._undone_by

    def is_candidate(self, run: RunFacts) -> bool:
        """A new trainer that takes no part until the leader has its hyperparameters or its weights."""
        return self._is_new and self._newcomer.waits(run)

    def offers_its_start(self, run: RunFacts, now: float) -> bool:
        """A candidate that hangs when it is asked to save must not hold up the others on its node."""
        return self._is_new and self._newcomer.choice(run) is Choice.OFFER and not self._is_hung(run, now)

    def offers_its_settings(self, run: RunFacts) -> bool:
        return self.is_candidate(run) and self._newcomer.choice(run) is Choice.LOAD

    @property
    def _is_new(self) -> bool:
        return self.furthest < 0 and self.sent < 0 and not self.dismissed

    def is_awaited(self, version: int, node_time: float) -> bool:
        """Whether the round that builds on this version has reason to wait for it, if it is active."""
        if self.submitted_on >= version:
            return False
        if self.phase.base == version:
            return True
        is_too_late = self._start_by[0] == version and node_time > self._start_by[1]
        is_ready = not self.is_computing and self.supplied and self.version >= max(0, version - 1)
        # After one miss it is told that it may begin, so the round must not close before it can (I11).
        return is_ready and self.speed.misses <= 1 and not is_too_late

    def extension_s(self, run: RunFacts, node_time: float) -> float:
        """How long the open round would have to wait for it, if it is locked out of rounds; otherwise 0."""
        is_on_its_way = self.version >= 0 and self._loading is None and not self.skips_ahead
        if not is_on_its_way or self.submitted_on >= run.version or self.leaving >= 0:
            return 0.0
        lag = run.version - self.version
        return self.speed.extension_s(lag, self.usual_s, self.is_awaited(run.version, node_time))

    def joining_s(self, run: RunFacts, now: float) -> float:
        """As `extension_s`, for a snapshot. It is silent while it loads, and so need not be active."""
        if self.dismissed or not (run.assignment and run.assignment.phase is Phase.RUNNING):
            return 0.0
        return self.speed.joining.extension_s(run.version, run.budget.backlog_updates, now)

    def owed_s(self, run: RunFacts, now: float) -> float:
        """What its gradient should take, if one more miss would be too many and it has yet to submit."""
        is_stalled = self.obliged and now - self.heard_at > 2 * self.speed.turnaround_s
        is_coming = self.version >= 0 and self.submitted_on < run.version and self.leaving < 0
        is_fed = self.is_computing or self.supplied or self.sent < run.version
        is_owed = self.speed.misses == MOST_MISSES_IN_A_ROW and is_coming and is_fed and not is_stalled
        return self.usual_s if is_owed else 0.0

    def is_hungry(self, run: RunFacts, now: float) -> bool:
        """Whether to serve it a batch now. A gradient on an older version than the run's would be wasted."""
        is_due = self.wants and (not self.is_computing or self.wanted_at <= now)
        return is_due and 0 <= self.sent == run.version and not self.dismissed

    def next_update(self, run: RunFacts) -> int:
        """The version whose update it is ready to be sent, or 0."""
        has_room = len(self.owed) < run.budget.backlog_updates and not self.skips_ahead
        return self.sent + 1 if has_room and 0 <= self.sent < run.version and not self.dismissed else 0

    def step(self, event: ev.SessionEvent, run: RunFacts, now: float) -> Effects:
        match event:
            case Message():
                if self._is_probed:
                    self._longest_probe_s = max(self._longest_probe_s, now - self.heard_at)
                self.heard_at, self._is_probed = now, False
                return self._on_message(event, run, now)
            case ev.Reassigned(node_time):
                self.skips_ahead, self._undone_by = self._should_skip(run, now), self._find_undoing(run)
                if wanting_snapshot([self], run):
                    self.speed.joining.note_wanting(run.version, now)
                is_reading, told = not self._is_hung(run, now), self._told_committed
                is_restored = run.assignment is not None and run.assignment.restore > told.restore
                # It may leave as soon as it wakes, and the keepers or this stager may be gone by then.
                is_awaited = run.closing or max(self.leaving, self.sent) > told.version or is_restored
                effects = self._tell_committed(run) if is_reading or is_awaited else []
                effects += self._answer_orphan(run) + self._answer_leave(run) + self._reconcile(run, now)
                return effects + self._set_deadline(run, node_time) if is_reading else effects
            case ev.MeanGrew():
                return self._tell_of_mean(event)
            case ev.SlotLent():
                return self._on_slot(event)
            case ev.BatchServed():
                return self._on_served(event, run)
            case ev.Judged():
                return self._on_judged(event, run)
            case ev.UpdateAtHand(decision, vector, offset, token):
                return self._move(decision.version, Update(decision, offset, run.version, token), now, vector)
            case ev.Ticked() if run.assignment and run.assignment.phase is Phase.DRAINING:
                return self._watch_in_drain(run, now)
            case ev.SnapshotAtHand():
                return self._load(event, now)
            case ev.SaveWanted(request):
                self._start_clock(now)
                self.saving = event
                return [request]
            case ev.NoBatchLeft():
                self.wants = False
                return [Exhausted()]
            case ev.OrphanFound(base):
                self.submitted_on, self.orphaned_gradient, self._is_unjudged = base, 0, True
            case ev.RolledBack():
                if any(not part.fresh for batch in self.batches.values() for part in batch.parts):
                    return self._revoke()
            case ev.Welcomed(error):
                effects = [self._record("attached"), *self._tell_committed(run)]
                return effects + self._refuse(error) if error else effects
            case ev.RunClosing():
                is_done = self.sent == run.version and not self.orphaned_gradient and not self.dismissed
                return self._revoke() + (self._dismiss(final=_final(run)) if is_done else [])
            case ev.RunClosed(in_doubt) if not self.dismissed:
                # I5: a gradient that may be in the last version is not called missed.
                if 0 < self.orphaned_gradient <= self.last_gradient or in_doubt:
                    return self._dismiss(NO_VERDICT)
                if not self._newcomer.fits(run):
                    return self._refuse(WRONG_MODEL)
                return self._tell_committed(run) + self._dismiss(final=_final(run))
            case ev.LinkLost(copying):
                return self._on_link_lost(copying)
        return []

    def _on_message(self, message: Message, run: RunFacts, now: float) -> Effects:
        effects: Effects = []
        match message:
            case Written():
                return self._on_written(message)
            case WantBatch(size) if size > 0 and len(self.batches) <= MOST_OUTSTANDING:
                return self._on_want(message, now)
            case Begin():
                effects = self._on_begin(message, run, now)
            case Gradient(batch) if batch in self.batches:
                self.last_gradient = message.number
                return self._on_gradient(message, run, now)
            case Reached():
                effects = self._on_reached(message, run, now)
                if self._is_expected(run):
                    return effects
            case Abandon(batch) if batch in self.batches:
                effects = self._on_abandon(message)
            case Saved() if self.saving:
                asked, self.saving, self.has_begun_save = self.saving, None, False
                effects = [
                    ev.ShareSaved(asked.request.share, asked.room, asked.request.room, message, self.offer)
                ]
            case Leave():
                if self.version < 0:  # I18: a trainer with nothing to save waits for no commit
                    self._leaves_blank = True
                    effects = [] if self._awaits_verdict else self._dismiss()
                else:
                    self.leaving, self.wants = self.version, False
                    effects = self._answer_leave(run)
            case Outvoted(version, state, loaded):
                self._given_up = Computed(
                    self.trainer, loaded, version, state, is_past=True, is_outvoted=True
                )
            case Present(is_saving):
                self.has_begun_save |= is_saving and self.saving is not None
            case WantEvalBatch() | EvalLoss() | Trace():  # these are no part of the protocol
                return []
        return [*effects, ev.StatusChanged()]

    def _is_expected(self, run: RunFacts) -> bool:
        """It was in the last round and is on its way to this one, which the leader assumes anyway."""
        in_step = self.submitted_on == self.version - 1 == run.version - 1
        return in_step and not self.speed.misses and self.supplied

    # Batches.

    def _on_want(self, want: WantBatch, now: float) -> Effects:
        self.size, self.max_bytes, self.wants, self.wanted_at = want.size, want.max_bytes, True, now
        speed, self._untaken = self.speed, None
        if not self.is_computing or speed.compute_s <= LONG_COMPUTE_S:
            return [ev.ServeBatches()]
        # It will not look before it has submitted, and the stager is busiest at a round's two ends.
        delay_s = min(speed.compute_s, speed.turnaround_s) * self._random.uniform(0.25, 0.5)
        self.wanted_at += delay_s
        return [ev.ServeBatches(delay_s)]

    def _on_served(self, served: ev.BatchServed, run: RunFacts) -> Effects:
        self.batches[served.number], self.wants, self._untaken = served.batch, False, served.number
        self.scale, self.filled_share = served.scale, served.filled_share
        ref = BatchRef(served.number, served.batch.parts, served.schemas, self.mark)
        is_now_awaited = self.submitted_on < run.version and not self.is_computing
        return [ref, ev.StatusChanged()] if is_now_awaited else [ref]

    def _on_abandon(self, abandon: Abandon) -> Effects:
        batch, effects = self.batches.pop(abandon.batch), self._end_draft()
        if abandon.why == "non_finite":
            effects.append(self._record("non_finite"))
        if abandon.why in ("unused", "crashed"):
            effects += [] if batch.revoked else [ev.ReturnSamples(batch.draws)]
            return [*effects, ev.NoteDeath(batch.draws)] if abandon.why == "crashed" else effects
        # Retrying could go on for ever, if the samples themselves are the trouble.
        return effects if batch.revoked else [*effects, ev.DiscardSamples(batch.draws, Reason(abandon.why))]

    def _watch_in_drain(self, run: RunFacts, now: float) -> Effects:
        """The drain ends only if a frozen trainer's samples go to others, and no update may come to test it.

        A loop that is always this long between steps keeps its batches, or none of them would ever count.
        """
        if not self.is_active(run, now):
            is_usual = self._is_probed and now - self.heard_at < 2 * self._longest_probe_s
            return [] if is_usual else self._revoke()
        if not self.obliged and now - self.heard_at > PROBE_AFTER_S:  # I18: a frozen trainer is found out
            self.heard_at, self._is_probed = now, True
            return [Probe()]
        return []

    def _revoke(self) -> Effects:
        """Take back the samples of its batches. It may go on reading them, but to no effect."""
        live = [batch for batch in self.batches.values() if not batch.revoked]
        for batch in live:
            batch.revoked = True
        return [ev.ReturnSamples(batch.draws) for batch in live]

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
            largest = max((batch.samples for batch in self.batches.values()), default=0)
            effects.append(ev.PauseSamples(largest, self.speed.compute_s))
        if written.draft == self._open_draft and all(lo <= hi <= elements for lo, hi in written.ranges):
            effects.append(ev.DraftGrew(written))
        return effects

    def _end_draft(self) -> Effects:
        draft, self.phase = self._open_draft, Between()
        return [] if draft is None else [ev.DraftEnded()]

    def _on_gradient(self, gradient: Gradient, run: RunFacts, now: float) -> Effects:
        batch, took_s = self.batches.pop(gradient.batch), gradient.compute_s
        if gradient.base == run.version:
            took_s = max(took_s, now - max(run.opened_at, batch.served_at))
        self.speed.note_gradient(batch.samples, batch.nbytes, gradient.compute_s, took_s)
        draft, self.phase, self.submitted_on = self._open_draft, Between(), gradient.base
        self._is_unjudged = True
        return [ev.GradientIn(gradient, batch, draft)]

    def _on_judged(self, judged: ev.Judged, run: RunFacts) -> Effects:
        """A gradient's samples become seen or go back to the buffer, and never both."""
        gradient, batch, speed = judged.gradient, judged.batch, self.speed
        self._is_unjudged = False
        if judged.applied:
            speed.note_hit()
            self._given_up, self._applied_in = None, gradient.base + 1
            return [Verdict(gradient.number, gradient.base + 1), ev.MarkUsed(batch.draws, gradient.base + 1)]
        speed.note_miss()
        if gradient.base == run.version:  # I18: it may try again, as nobody else may end this round
            self.submitted_on = run.version - 1
        effects: Effects = [Verdict(gradient.number, 0, run.version)]
        if speed.too_slow and speed.misses == 2 * EXTENSION_AFTER_MISSES:  # smaller batches have not helped
            effects.append(self._record("cannot_fit"))
        return effects if batch.revoked else [*effects, ev.ReturnSamples(batch.draws)]

    def _answer_orphan(self, run: RunFacts) -> Effects:
        verdict = run.assignment.verdicts.get(self.trainer) if run.assignment else None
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
        if assignment.closes_in_s is None:
            time = math.inf
        elif run.me in assignment.suspected:
            time = -math.inf
        else:
            time = node_time + assignment.closes_in_s - self.usual_s
        before = self._start_by[1] if self._start_by[0] == version else math.inf
        # A trainer that is paused reads nothing, so it is sent only what would change its mind.
        if max(time, before) <= node_time or time == before or abs(time - before) < assignment.heartbeat_s:
            return []
        self._start_by = version, time
        return [StartBy(version, time)]

    # The replica.

    def _start_clock(self, now: float) -> None:
        """It is about to owe an answer, and its silence until now says nothing."""
        if not self.obliged:
            self.heard_at = now

    def _move(self, version: int, message: Message, now: float, vector: Buffer | None = None) -> Effects:
        self._start_clock(now)
        self.sent = version
        self.owed.append(vector)
        return [message]

    def _should_skip(self, run: RunFacts, now: float) -> bool:
        """Only while the run moves on. If it stops, its trainers may be dead, and this one its best (I20)."""
        is_moving = now - run.opened_at < MOVING_SHARE * run.lost_after_s
        is_free = self.version >= 0 and self._loading is None and self.leaving < 0 and not run.closing
        return is_moving and is_free and self.speed.backlog.is_hopeless(run.version - self.version)

    def _load(self, at_hand: ev.SnapshotAtHand, now: float) -> Effects:
        version, state = at_hand.snapshot.version, at_hand.snapshot.state
        if version < self.furthest:  # I12: no snapshot takes a trainer back
            return []
        if version <= self.sent:
            return []
        self._loading, self.skips_ahead = at_hand.data, False
        effects = self._move(version, Load(version, state, at_hand.offset, at_hand.nbytes), now)
        return [*effects, TrainerEvent(self.trainer, self.name, "loaded", version, state)]

    def _tell_of_mean(self, mean: ev.MeanGrew) -> Effects:
        """A trainer that steps ahead hears of each slice of the newest mean, decided or not."""
        token, told = self._told_of_mean
        ranges = mean.stored[told if token == mean.token else 0 :]
        if not (self.steps_ahead and self.version == self.sent == mean.base and ranges):
            return []
        self._told_of_mean = mean.token, len(mean.stored)
        return [MeanArrived(mean.base, mean.token, mean.offset, ranges)]

    def _tell_committed(self, run: RunFacts) -> Effects:
        told = self._told_committed
        restore = max(told.restore, run.assignment.restore) if run.assignment else told.restore
        overruling = max(told.overruling, run.assignment.overruling) if run.assignment else told.overruling
        version = max(told.version, run.committed)
        state = told.state if version == told.version else 0
        if run.assignment and run.version == version > 0:
            state = run.assignment.state
        replacement = run.assignment.weights.replacement if run.assignment else 0
        self._told_committed = Committed(version, restore, overruling, state, replacement=replacement)
        return [] if self._told_committed == told else [self._told_committed]

    def _answer_leave(self, run: RunFacts) -> Effects:
        if not (self.awaits_check and run.assignment):
            return []
        # A checkpoint that is still to come is checked as it is written.
        is_to_come = self.leaving > max(run.committed, run.assignment.restore[0])
        is_intact = is_to_come or run.assignment.checked.get(self.trainer)
        if is_intact is None or is_intact == self._is_intact:
            return []
        self._is_intact = is_intact
        return [Checked(is_intact)]

    def _on_reached(self, reached: Reached, run: RunFacts, now: float) -> Effects:
        effects: Effects = []
        if reached.answers and self.owed:
            is_load = self.owed.popleft() is None and reached.version >= 0
            if is_load and self.version >= 0:  # it was too far behind to learn whether it was right
                self._given_up = self._holding(is_past=True)
            self._loaded = reached.version if is_load else self._loaded
            if is_load:
                self.speed.backlog.note_load(lag := run.version - reached.version)
                self.speed.joining.note_load(lag > run.budget.backlog_updates, now)
            elif reached.version >= 0:
                self.speed.backlog.note_update(run.version - reached.version, bool(self.owed), now)
            self._loading = None  # a Load is sent only when nothing is owed, so this answers it
        if reached.version < 0 <= self.version:
            effects.append(self._record("diverged"))
        if reached.version < 0 and all(update is not None for update in self.owed):
            self.sent = -1
        self.version, self.state = reached.version, reached.state
        self.furthest = max(self.furthest, self.version)
        return [*effects, *self._reconcile(run, now), ev.SendUpdates()]

    def _reconcile(self, run: RunFacts, now: float) -> Effects:
        """Hold what the trainer has against what the run has."""
        assignment = run.assignment
        if assignment is None or self.dismissed:
            return []
        if not assignment.error and self._is_new:
            if error := self._newcomer.review(run, now):
                return self._refuse(error)
            if self.is_candidate(run):
                return []
        if assignment.error or (run.model and self.model != run.model):
            return self._refuse(assignment.error or WRONG_MODEL)
        restored_at, _ = assignment.restore
        if self._leaves_blank and not self._awaits_verdict:
            return self._dismiss()
        is_needed = self.leaving == restored_at and self.awaits_check
        is_needed |= self._awaits_verdict or self._applied_in > restored_at  # it may leave at a later version
        # I18: no commit will name a restored or an undone version.
        if 0 < self.leaving <= restored_at and not is_needed:
            return self._dismiss()
        if self.owed or not assignment.state:
            return []
        keep, decision = Keep(run.version, assignment.state), assignment.decision
        is_before_restore = decision and decision.restores is not None and self.sent < decision.version
        if self.state == keep.state and (self.sent < 0 or is_before_restore):  # it needs no snapshot
            loaded = TrainerEvent(self.trainer, self.name, "loaded", keep.version, keep.state)
            return [*self._move(keep.version, keep, now), loaded]
        if self.sent == run.version and self.state != keep.state:  # it will answer that it has gone wrong
            return self._move(keep.version, keep, now)
        return []

    # The end.

    def _refuse(self, error: str) -> Effects:
        return [self._record("refused"), *self._dismiss(error)]

    def _dismiss(self, error: str = "", final: tuple[int, int] | None = None) -> Effects:
        """With no error, this also tells the trainer that a gradient with no verdict is in no version."""
        self.dismissed = True
        return [Dismiss(error, final), *self._revoke()]

    def _on_link_lost(self, copying: int) -> Effects:
        effects: Effects = []
        if isinstance(self.phase, Computing) and self.phase.slot is not None:
            effects.append(ev.RetainSlot(self.phase.slot))  # I10: a dead trainer's GPU may still be copying
        spared = None if self._untaken == copying else self._untaken
        taken = [batch for number, batch in self.batches.items() if number != spared]
        touched = [] if self.dismissed or self.leaving >= 0 else taken
        effects += self._end_draft() + self._revoke()
        effects += [ev.NoteDeath(batch.draws) for batch in touched]  # I18: no sample kills for ever
        return [*effects, self._record("left"), ev.StatusChanged()]

    def _record(self, what: TrainerNews) -> TrainerEvent:
        return TrainerEvent(self.trainer, self.name, what, self.version, 0)


def _state(run: RunFacts) -> int:
    return run.assignment.state if run.assignment else 0


def _final(run: RunFacts) -> tuple[int, int] | None:
    """A stager that learnt of the close only by asking to join may have missed versions (I16)."""
    state = _state(run)
    return (run.version, state) if run.closing and (state or run.version < 0) else None


def lacking_update(active: Iterable[TrainerSession], run: RunFacts) -> int:
    """The oldest update that one of these trainers is ready for and has not been sent, or 0."""
    return min(filter(None, (session.next_update(run) for session in active)), default=0)


def needing_snapshot(active: list[TrainerSession], run: RunFacts) -> list[TrainerSession]:
    """Those that hold no version, skip ahead, or wait for an update which no stager has any longer."""
    is_stranded = run.assignment is not None and run.assignment.update_donors.get(run.me) == 0
    lacks = lacking_update(active, run) if is_stranded else 0
    return [
        session
        for session in active
        if not session.owed and (session.sent in (-1, lacks - 1) or session.skips_ahead)
    ]


def wanting_snapshot(active: list[TrainerSession], run: RunFacts) -> list[TrainerSession]:
    """Those of them that are to be sent one."""
    return [
        session
        for session in needing_snapshot(active, run)
        if not session.keeps_undone_training(run)  # I16: its loop must raise, with its model as it is
    ]
