"""Carries out a stager's all-reduce: the shell around `protocol.allreduce.AllReduce`, which decides.

Here buffers are set aside, sums are handed to worker threads, and slices to links. A small sum is done
on the spot, which takes less time than waking a thread would.
"""

from collections import deque
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from headrace.core.columns import Bytes
from headrace.core.host import NOTHING, Link, new_id
from headrace.core.layout import ModelSpec
from headrace.core.messages import ATTEMPT_BITS, Hail, Message, Slice
from headrace.core.native.sums import Vector, adding
from headrace.core.native.tasks import checksum_of
from headrace.core.stored.records import Decision
from headrace.protocol.effects import (
    AllReduceEffect,
    CancelStale,
    Deliver,
    DropResult,
    MeanStored,
    OpenResult,
    Report,
    Send,
    Store,
    Sum,
)
from headrace.protocol.round.allreduce import AllReduce, Assigned, Event, LinkRestored, Received, Summed
from headrace.protocol.round.attempt import MEAN, PART_OF_MEAN
from headrace.protocol.round.reach import Hails, neighbours
from headrace.stager.training.peers import GradientLinks
from headrace.stager.view import View

RESEND_S = 0.05
WORKERS_FROM_BYTES = 2 << 20  # of terms: fewer are read in about the time that handing them over takes
FAR_AHEAD = 1024  # versions, or terms
DTYPES = {name: np.dtype(name) for name in ("float32", "float64")}
# The stages' names in the trace.
STAGES = ("stage 0 (to owners)", "stage 1 (to roots)", "stage 2 (the mean)", "stage 3 (its parts)")


@dataclass
class Result:
    """The vector in which one attempt's mean collects. Trainers read it where it is."""

    token: int  # names this use of the memory, which the attempt's number alone would not
    base: int
    vector: Vector
    stored: list[tuple[int, int]] = field(default_factory=list)  # the elements that are there, as they came
    filled: int = 0  # how many those are
    # Who has begun to write each slice: a link, or with None a sum or a copy. Nobody else may then (I2).
    placed: dict[int, tuple[Link | None, Bytes]] = field(default_factory=dict)


class Reducer:
    def __init__(
        self,
        view: View,
        on_update: Callable[[Decision, Vector, int], None],
        on_mean: Callable[[], None],
        on_whole: Callable[[Result], None],
        report: Callable[[], None],
    ) -> None:
        """`on_mean` hears that more of the newest result is in place. `report` sends a status at once."""
        self._view, self._on_update, self._on_mean, self._report = view, on_update, on_mean, report
        self._on_whole = on_whole
        self.machine = AllReduce(view.me)
        self.links = GradientLinks(view, self._place, self._on_message, self._on_broken)
        self._results: dict[int, Result] = {}  # by attempt
        self._tokens = new_id(view.host.random)  # a trainer may outlive this stager, and meet another
        self._events: deque[Event] = deque()
        self._broken: set[int] = set()
        self._hails = Hails()
        self._unhurried: list[Send] = []
        self._traced: dict[str, int] = {}  # the last attempt for which each mark was made

    @property
    def newest(self) -> Result | None:
        """The latest attempt's, decided or not."""
        return self._results[max(self._results)] if self._results else None

    def expects_update(self) -> bool:
        """Whether the decided mean is still arriving, if only within a slice, and need not be fetched."""
        view = self._view
        if self.machine.expects_update(view.clock()):
            return True
        decision = view.assignment.decision if view.assignment else None
        if (result := self._results.get(decision.attempt) if decision else None) is None:
            return False
        stored = {lo for lo, _ in result.stored}
        begun = [link for lo, (link, _) in list(result.placed.items()) if link and lo not in stored]
        return any(self.links.peer_of(link) in view.slices_from.recent() for link in begun)

    def unanswered(self) -> tuple[int, ...]:
        """The peers that seem to be out of reach."""
        return self._hails.unanswered(self.machine.planned, self._view.patience_s, self._view.clock())

    def tick(self) -> None:
        self.links.tick()
        view, attempt = self._view, self.machine.planned
        orders = view.assignment.round if view.assignment else None
        # Until the round closes, an attempt stands still whenever the trainers write nothing.
        if not (view.routes and orders and orders.closes_in_s == 0) or self._hails.attempt == attempt:
            return
        if debtors := self.machine.waiting(view.clock())[1]:
            peers = sorted(neighbours(view.routes, view.group, view.me).union(debtors) - {view.me})
            self._hails.begin(attempt, peers, view.clock())
            for peer in peers:
                self._send(Send(peer, Hail(attempt)))

    def on_assignment(self) -> None:
        view = self._view
        assert view.assignment is not None
        self.step(Assigned(view.assignment, view.routes, view.group, view.assignment.round.returning))

    def step(self, event: Event) -> None:
        """An event that arises while effects are being carried out waits until they all are."""
        events = self._events
        events.append(event)
        if len(events) == 1:
            now = self._view.clock()
            while events:
                for effect in self.machine.step(events[0], now):
                    self._carry_out(effect)
                events.popleft()

    def _carry_out(self, effect: AllReduceEffect) -> None:
        """Each slice has one of the first three, and a pattern takes several times as long to match."""
        if type(effect) is Send:
            (self._put_off if effect.after_others else self._send)(effect)
        elif type(effect) is Sum:
            self._start(effect, _sum)
        elif type(effect) is MeanStored:
            self._note_stored(effect)
        else:
            self._carry_out_rarer(effect)

    def _note_stored(self, mean: MeanStored) -> None:
        result = self._results[mean.attempt]
        result.stored.append((mean.lo, mean.hi))
        result.filled += mean.hi - mean.lo
        self._on_mean()
        if result.filled == len(result.vector):
            self._on_whole(result)  # I9: trainers know where a mean lies before the leader counts it

    def _carry_out_rarer(self, effect: AllReduceEffect) -> None:
        match effect:
            case Store(job):
                self._start(job, _store)
            case OpenResult(attempt, base):
                self._tokens += 1
                vector = self._view.memory.slot(self._model.nbytes).view(self._model.dtype)
                self._results[attempt] = Result(self._tokens, base, vector)
            case DropResult(attempt):
                del self._results[attempt]
            case CancelStale():
                self._unhurried = [send for send in self._unhurried if self.machine.is_current(send.message)]
                self.links.cancel(self.machine.is_current)
            case Report():
                self._trace_holding()
                self._report()
            case Deliver(decision):
                result = self._results[decision.attempt]
                self._view.recorder.mark("update delivered", base=decision.version - 1)
                self._on_update(decision, result.vector, result.token)

    def _trace_holding(self) -> None:
        recorder, result = self._view.recorder, self.newest
        if recorder.on and result:
            attempt, update, share = self.machine.holding()
            for name in [name for name, held in (("share", share), ("whole result", update)) if held]:
                if self._traced.get(name) != attempt:
                    self._traced[name] = attempt
                    recorder.mark(f"holds its {name}", base=result.base)

    def _trace_slice(self, message: Message, how: str) -> None:
        if isinstance(message, Slice) and 0 <= message.stage < len(STAGES):
            self._view.recorder.stretch(f"{STAGES[message.stage]} {how}", message.base)

    @property
    def _model(self) -> ModelSpec:
        assert self._view.layout.model is not None
        return self._view.layout.model

    def _start(self, job: Sum, plan: Callable[[Sum, Vector, ModelSpec], Callable[[], int]]) -> None:
        view, model, out = self._view, self._model, job.terms[0]
        result = self._results[job.tag] if job.stage == MEAN else None
        if result:
            out = result.vector[job.lo : job.hi]
            stalled, _ = result.placed.setdefault(job.lo, (None, NOTHING))
            if stalled:  # I10: the rest of a half-received frame must not land on the slice that we write
                self.links.fence(stalled)
        elif len(job.terms) > 1 or job.stage == PART_OF_MEAN:
            out = view.memory.scratch(out.nbytes).view(model.dtype)
        work, span = plan(job, out, model), None
        if view.recorder.on:  # with the wait for a thread
            name = f"sum for stage {min(job.stage, MEAN)}" if plan is _sum else "copy of the mean"
            (span := ExitStack()).enter_context(view.recorder.span(name))
        if len(job.terms) * out.nbytes >= WORKERS_FROM_BYTES and view.uses_threads:
            view.host.in_thread(work, partial(self._on_summed, result, job, out, span))
        else:
            self._on_summed(result, job, out, span, work())

    def _on_summed(
        self, result: Result | None, job: Sum, out: Vector, span: ExitStack | None, check: int
    ) -> None:
        """An attempt that was dropped and opened again has another vector, which this sum did not fill."""
        if span:
            span.close()
        if result is None or result is self._results.get(job.tag):
            self.step(Summed(job, out, check))

    # Links.

    def _send(self, send: Send) -> None:
        if send.peer not in self._broken:
            if self._view.recorder.on:
                self._trace_slice(send.message, "queued")
            self.links.send(send.peer, send.message, send.payload)

    def _put_off(self, send: Send) -> None:
        if not self._unhurried:
            self._view.host.after(0, self._send_unhurried)
        self._unhurried.append(send)

    def _send_unhurried(self) -> None:
        unhurried, self._unhurried = self._unhurried, []
        for send in unhurried:
            self._send(send)

    def _on_broken(self, peer: int) -> None:
        if peer not in self._broken:
            self._broken.add(peer)
            self._view.host.after(RESEND_S, partial(self._resend, peer))

    def _resend(self, peer: int) -> None:
        assignment = self._view.assignment
        is_away = assignment and peer in assignment.round.suspected and peer not in assignment.round.returning
        if is_away and peer in self._view.members:
            return self._view.host.after(RESEND_S, partial(self._resend, peer))
        self._broken.remove(peer)
        self.step(LinkRestored(peer))
        if self._hails.awaits(peer, self.machine.planned):
            self._send(Send(peer, Hail(self.machine.planned)))

    def _fits(self, message: Slice, nbytes: int) -> bool:
        model, assignment = self._view.layout.model, self._view.assignment
        if model is None or not 0 <= message.lo < message.hi <= model.elements:
            return False
        term = assignment.term if assignment else 0
        if message.base > self.machine.base + FAR_AHEAD or message.attempt >> ATTEMPT_BITS > term + FAR_AHEAD:
            return False  # it would displace the slices of real rounds, and never be out of date itself
        return nbytes == (message.hi - message.lo) * DTYPES[model.dtype].itemsize

    def _place(self, link: Link, message: Slice, nbytes: int) -> Bytes:
        """May run on the link's own thread. A slice of the mean goes straight into the result, if it can.

        A frame that a paused peer leaves half sent keeps hold of that vector, so the vector is not used for
        anything else until the frame ends or its link does (I10).
        """
        if not self._fits(message, nbytes):
            return np.empty(nbytes, np.uint8)  # it will be ignored, and its pages may never be touched
        if message.stage == MEAN and (result := self._results.get(message.attempt)):
            place = result.vector[message.lo : message.hi].view(np.uint8)
            _, claimed = result.placed.setdefault(message.lo, (link, place))
            if claimed is place:  # otherwise another copy is going there
                return place
        return self._view.memory.scratch(nbytes)

    def _on_message(self, peer: int, message: Message, payload: Bytes) -> None:
        if isinstance(message, Slice):
            self._on_slice(peer, message, payload)
        elif not isinstance(message, Hail):
            self.step(Received(peer, message))
        elif message.is_answer:
            self._hails.hear(peer, message.attempt)
        else:
            self._send(Send(peer, Hail(message.attempt, is_answer=True)))

    def _on_slice(self, peer: int, message: Slice, payload: Bytes) -> None:
        if self._fits(message, len(payload)):
            if self._view.recorder.on:
                self._trace_slice(message, "received")
            result = self._results.get(message.attempt)
            in_place = result is not None and result.placed.get(message.lo, (None, None))[1] is payload
            self.step(Received(peer, message, payload.view(DTYPES[self._model.dtype]), in_place))


def _sum(job: Sum, out: Vector, model: ModelSpec) -> Callable[[], int]:
    """The call that fills `out`, and returns its checksum."""
    return checksum_of(out) if out is job.terms[0] else adding(job.terms, out, model, job.lo, job.divisor)


def _store(job: Sum, out: Vector, model: ModelSpec) -> Callable[[], int]:
    def store() -> int:
        np.concatenate(job.terms, out=out)
        return checksum_of(out)()

    return store
