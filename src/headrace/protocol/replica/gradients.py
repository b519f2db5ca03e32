"""A trainer's gradients, from the batch that its loop takes to the verdict.

While the loop computes, the stager knows of a *draft*, and lends it a slot to be written to. After the loop's
step the gradient is `Submitting` (being written and checked), then `AwaitingVerdict`, and then `Settled`.
"""

import math
from dataclasses import dataclass
from enum import Enum, auto
from typing import Literal

from headrace.core.messages import (
    Abandon,
    BatchRef,
    Begin,
    Gradient,
    Slot,
    StartBy,
    Verdict,
    WantBatch,
)
from headrace.core.messages.trainers import WhyAbandoned
from headrace.core.monitoring.measures import Measures
from headrace.protocol.replica import Outcome
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.replica.batches import Batches, samples_in
from headrace.protocol.replica.evaluations import Evaluations
from headrace.protocol.replica.held import HeldVersion
from headrace.protocol.replica.replica_events import Effects

# A gradient is on time if it is begun within this share of its usual time, and these seconds, of an update.
ON_TIME_SHARE, ON_TIME_S = 0.25, 0.005


@dataclass(slots=True)
class Submitting:
    ref: BatchRef
    samples: int  # the first so many of it were computed
    loss: float
    measures: Measures | None


@dataclass(slots=True)
class AwaitingVerdict:
    base: int  # the version that the gradient builds on; the replica may move on before the verdict comes


@dataclass(slots=True)
class Settled:
    outcome: Outcome | None  # None before the first gradient
    is_withdrawn: bool = False  # because the replica had gone wrong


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


class OwnGradients:
    def __init__(self, held: HeldVersion, batches: Batches, evaluations: Evaluations) -> None:
        self._held, self._batches, self._evaluations = held, batches, evaluations
        self.phase: Submitting | AwaitingVerdict | Settled = Settled(None)
        self._draft: _OpenDraft | None = None
        self._drafts = self.number = 0  # of the latest draft, and of the latest gradient
        self._suspension = Suspension.NONE
        self._began_at = self._compute_s = 0.0
        self._spent_s = 0.0  # on a gradient, before it was suspended
        self._start_by = StartBy(-1, 0.0)
        self._on_time_until = 0.0
        self._sat_out: int | None = None  # the last version that it was too late for
        self._submitted_loads: tuple[tuple[int, int], ...] = ()

    @property
    def outcome(self) -> Outcome | None:
        """The last one's fate, once it is known."""
        return self.phase.outcome if isinstance(self.phase, Settled) else None

    @property
    def was_withdrawn(self) -> bool:
        return isinstance(self.phase, Settled) and self.phase.is_withdrawn

    @property
    def compute_s(self) -> float:
        """The last one's."""
        return self._compute_s

    @property
    def is_suspended(self) -> bool:
        """The loop has begun a gradient that will miss if the replica moves on."""
        return self._suspension is not Suspension.NONE

    @property
    def is_submitting(self) -> bool:
        return isinstance(self.phase, Submitting)

    @property
    def awaits_verdict(self) -> bool:
        return isinstance(self.phase, AwaitingVerdict)

    def could_count(self, batch: int | None) -> bool:
        """False if this batch's gradient will miss whatever it is."""
        return self._suspension is not Suspension.OVERTAKEN and batch in self._batches.in_loop

    def detach(self) -> Effects:
        self._batches.forget()
        self._start_by, self._draft = StartBy(-1, 0.0), None
        if isinstance(self.phase, Submitting):
            self.settle("missed")
            return [ev.DiscardGradient()]
        return []

    # Batches that go back to the stager, which ends any draft.

    def want(self, limits: WantBatch) -> Effects:
        unused = self._batches.set_limits(limits)
        return [effect for ref in unused for effect in self._give_back(ref, "unused")] + self._batches.ask()

    def on_batch(self, ref: BatchRef) -> Effects:
        if self._batches.receive(ref):
            return [ev.CopyBatch(ref)]
        return self._exchange(ref)

    def on_recall(self, batch: int) -> Effects:
        return self._exchange(ref) if (ref := self._batches.recall(batch)) else []

    def _exchange(self, ref: BatchRef) -> Effects:
        effects = self._give_back(ref, "unused") + self._batches.ask()
        if isinstance(self.phase, Submitting):  # an Abandon ends any draft
            effects += self._open_draft(self.phase.samples, self._compute_s)
        return effects

    def on_returned(self, batch: int | None, why: WhyAbandoned, samples: int) -> Effects:
        ref = self._release(batch)
        return [*(self._give_back(ref, why, samples) if ref else ()), ev.DiscardGradient()]

    def _release(self, batch: int | None) -> BatchRef | None:
        """The loop has done with this batch and its gradient. None if the stager that served it has gone."""
        self._suspension, self._spent_s = Suspension.NONE, 0.0
        return self._batches.release(batch)

    def _give_back(self, ref: BatchRef, why: WhyAbandoned, samples: int = 0) -> Effects:
        return [*self._close_draft(), Abandon(ref.batch, why, samples), ev.FreeBatch(ref.batch)]

    # Computing a gradient.

    def due_at(self, batch: int | None) -> float:
        """When a loop that computes this batch in parts should stop."""
        ref = None if batch is None else self._batches.in_loop.get(batch)
        return self._began_at + ref.within_s if ref and ref.within_s else math.inf

    def on_ready(self, takes_next: bool, now: float) -> Effects:
        if (takes_next and not self._batches.has_next) or not self._may_compute(now):
            return []
        taken, effects = self._batches.take_next() if takes_next else (None, [])
        # The oldest is most likely the one computed on: only the step will tell.
        oldest = next(iter(self._batches.in_loop.values()))
        if self._draft is None:
            self._began_at = now - self._spent_s
            effects += self._open_draft(samples_in(oldest), elapsed_s=self._spent_s)
        effects += self._batches.ask()  # it is served while we compute, and copied while the sum is under way
        effects += self._evaluations.ask(self._held.version, oldest)
        self._held.distrust()
        return [*effects, ev.Proceed(taken)]

    def _may_compute(self, now: float) -> bool:
        return (
            self._held.has_version
            and not isinstance(self.phase, AwaitingVerdict)  # its step was interrupted
            and self._held.version >= self._held.newest
            and not self._sit_out_if_late(now)
        )

    def _sit_out_if_late(self, now: float) -> bool:
        """A gradient that is begun far into a round misses it, and makes its trainer late for the next too.

        So the trainer waits for the next version, and this returns True.
        """
        deadline = self._start_by
        if self._draft or deadline.version != self._held.version:
            return False
        if self._sat_out == self._held.version - 1:  # I11: however slow it is, it never sits out two in a row
            return False
        if now <= max(deadline.time, self._on_time_until):
            return False
        self._sat_out = self._held.version
        return True

    def set_deadline(self, start_by: StartBy) -> None:
        self._start_by = start_by
        self._held.hear_of(start_by.version)

    def stay_on_time(self, now: float) -> None:
        self._on_time_until = now + ON_TIME_SHARE * self._compute_s + ON_TIME_S

    def excuse_delay(self, now: float) -> None:
        """The time that `on_version` took makes no trainer late."""
        if self._on_time_until:
            self.stay_on_time(now)

    def note_move(self) -> Effects:
        """The replica has reached another version."""
        self._on_time_until = 0.0
        return self.spoil()

    def spoil(self) -> Effects:
        """The weights are written to, so a gradient that the loop has begun must not count (I3)."""
        if self._suspension is Suspension.WAITING:
            self._suspension = Suspension.OVERTAKEN
        return self._stop_computing() if self._draft else []

    def on_suspended(self, mid_gradient: bool, now: float) -> Effects:
        if mid_gradient and self._draft:  # its time leaves out the wait, but not what came before
            self._spent_s = now - self._began_at
        if mid_gradient and self._suspension is Suspension.NONE:
            self._suspension = Suspension.WAITING
        self._batches.exhausted = False
        return self._stop_computing()

    def _open_draft(self, samples: int, elapsed_s: float) -> Effects:
        closing = self._close_draft()
        self._drafts += 1
        self._draft = _OpenDraft(self._drafts, samples)
        begin = Begin(self._held.version, self._drafts, self._held.state, elapsed_s)
        return [*closing, ev.OpenSink(self._drafts, self._draft.samples), begin]

    def reweight(self, samples: int) -> None:
        if self._draft:
            self._draft.samples = samples

    def _close_draft(self) -> Effects:
        """This goes before any message that gives the slot back, since the stager may lend it again."""
        draft, self._draft = self._draft, None
        return [ev.CloseSink()] if draft else []

    def _stop_computing(self) -> Effects:
        return [*self._close_draft(), Begin(-1)]

    # Submitting it.

    def can_submit(self, batch: int | None) -> bool:
        return self.could_count(batch) and self._held.has_version

    def _count(self, stepped: ev.Stepped, now: float) -> BatchRef | None:
        self.number += 1
        self._compute_s = now - self._began_at
        self._held.distrust()
        return self._release(stepped.batch)

    def pass_over(self, stepped: ev.Stepped, finite: bool, now: float) -> Effects:
        """In place of `on_stepped`, if it cannot be submitted."""
        if ref := self._count(stepped, now):
            return self._forfeit(ref, _fate_unwritten(finite), "unused")
        self.settle(_fate_unwritten(finite))
        return [ev.DiscardGradient()]

    def on_stepped(self, stepped: ev.Stepped, now: float) -> Effects:
        ref = self._count(stepped, now)
        assert ref is not None
        samples = stepped.samples or samples_in(ref)
        self.phase = Submitting(ref, samples, stepped.loss, stepped.measures)
        if self._draft is None or self._draft.samples != samples:
            return self._open_draft(samples, self._compute_s)
        return self._write_if_ready()

    def on_overflowed(self, batch: int | None) -> Effects:
        self.number += 1
        self.settle("missed")
        if ref := self._release(batch):
            self._batches.retry(ref)
            return [ev.FreeBatch(ref.batch), *self._stop_computing(), ev.DiscardGradient()]
        return [ev.DiscardGradient()]

    def on_slot(self, slot: Slot) -> Effects:
        if self._draft is None or slot.draft != self._draft.number:
            return []
        self._draft.has_slot = True
        return [ev.UseSlot(slot.offset), *self._write_if_ready()]

    def _write_if_ready(self) -> Effects:
        """The checks come after the writing, so that they are made while the last slices travel."""
        ready = isinstance(self.phase, Submitting) and self._draft and self._draft.has_slot
        return [ev.WriteGradient()] if ready else []

    def write_again(self) -> Effects:
        assert isinstance(self.phase, Submitting)
        return self._open_draft(self.phase.samples, self._compute_s)

    def submit(self, finite: bool) -> Effects:
        if not isinstance(self.phase, Submitting) or self._draft is None:
            return []
        submitting, ref = self.phase, self.phase.ref
        if not finite:
            return self._forfeit(ref, "refused", "non_finite")
        self.phase, self._submitted_loads = AwaitingVerdict(self._held.version), self._held.loads
        gradient = Gradient(
            ref.batch,
            number=self.number,
            base=self._held.version,
            state=self._held.state,
            loss=submitting.loss,
            compute_s=self._compute_s,
            loads=self._held.loads,
            draft=self._draft.number,
            measures=submitting.measures,
            samples=submitting.samples,
        )
        return [*self._close_draft(), gradient, ev.FreeBatch(ref.batch), ev.DiscardGradient()]

    def give_up(self, finite: bool) -> Effects:
        """It is too late for the gradient that is being submitted.

        The replica has not been checked, so the samples are not blamed for one that is not finite.
        """
        assert isinstance(self.phase, Submitting)
        return self._forfeit(self.phase.ref, _fate_unwritten(finite), "unused")

    def withdraw(self) -> Effects:
        """The replica has gone wrong, so any gradient that is being submitted is refused."""
        if not isinstance(self.phase, Submitting):
            return []
        effects = self._forfeit(self.phase.ref, "refused", "unused")
        self.phase = Settled(self.outcome, is_withdrawn=True)
        return effects

    def _forfeit(
        self, ref: BatchRef, status: Literal["missed", "refused"], why: Literal["non_finite", "unused"]
    ) -> Effects:
        samples = self.phase.samples if isinstance(self.phase, Submitting) else 0
        self.settle(status)
        return [*self._give_back(ref, why, samples), ev.DiscardGradient()]

    def on_verdict(self, verdict: Verdict) -> None:
        self._held.hear_of(verdict.newest)  # I11: a gradient on an older one would miss too
        if not verdict.version:
            self.settle("missed")
            return
        self.settle("applied", verdict.version)
        self._held.loads = tuple(load for load in self._held.loads if load not in self._submitted_loads)

    def settle(self, status: Literal["applied", "missed", "refused"], version: int | None = None) -> None:
        self.phase = Settled(Outcome(status, self.number, version))


def _fate_unwritten(finite: bool) -> Literal["missed", "refused"]:
    return "missed" if finite else "refused"
