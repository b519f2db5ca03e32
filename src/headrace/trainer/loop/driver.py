"""The shell around a replica's state machine, which carries its effects out on a model.

It decides nothing. It holds what the machine only names: the copies of batches, the slot that a gradient is
written to, and a save that is under way. It knows no PyTorch and no socket, so the simulator runs it too.
"""

import logging
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, Literal, TypeVar

from msgspec.structs import replace
from numpy.typing import NDArray

from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.core.host import NOTHING
from headrace.core.messages import (
    Abandon,
    BatchRef,
    Dismiss,
    Gradient,
    Load,
    MainLease,
    Message,
    Save,
    Saved,
    SavedSoFar,
    Slot,
    Update,
    Written,
)
from headrace.core.monitoring.measures import CostlyLine, Means, Measures
from headrace.core.monitoring.metrics import Workplaces
from headrace.core.stored.records import FileRef, FirstWeights
from headrace.protocol.replica import Outcome
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.replica.replica import ReplicaMachine
from headrace.trainer.gradients.private_mean import PrivateMean
from headrace.trainer.interfaces import Replica, Saving, StateChanged, Streamable
from headrace.trainer.loop.kept_mean import MeanKeeper

log = logging.getLogger(__name__)

CHANGED_BY_EVALUATE = "`evaluate` changed the weights or the optimizer: have it only compute a loss."

BatchT = TypeVar("BatchT")


@dataclass(frozen=True)
class Evaluator(Generic[BatchT]):
    every: int  # versions
    score: Callable[[BatchT], tuple[float, Means]]  # the loss, and any other scores


class Draft:
    """The `GradientSink` of one gradient, which the backward pass writes into the stager's memory."""

    def __init__(
        self, number: int, samples: int, send: Callable[[Message], None], poll: Callable[[], None]
    ) -> None:
        """`poll` handles whatever the stager has said about gradients, without waiting."""
        self.number, self.samples, self._send, self._poll = number, samples, send, poll
        self.vector: NDArray[Any] | None = None  # the slot, once the stager has lent one
        self.has_announced = False

    def slot(self) -> tuple[NDArray[Any], int] | None:
        self._poll()
        return None if self.vector is None else (self.vector, self.samples)

    def written(self, ranges: list[tuple[int, int]]) -> None:
        if self.vector is not None:
            self.has_announced = True
            self._send(Written(self.number, self.samples, ranges))


class ReplicaDriver(Generic[BatchT]):
    """Each public method is one of the machine's events: replica/replica_events.py says what they mean."""

    def __init__(
        self,
        trainer: int,
        name: str,
        replica: Replica,
        now: Callable[[], float],
        copy_batch: Callable[[BatchRef, Bytes], BatchT],
        on_version: Callable[[int, str], None] | None,
        evaluator: Evaluator[BatchT] | None = None,
        poll: Callable[[], None] = lambda: None,
    ) -> None:
        """`poll` is called from the backward pass. It passes on any Slot or MeanArrived that has come."""
        self._replica, self._now, self._copy_batch = replica, now, copy_batch
        self._on_version, self._evaluator, self._poll = on_version, evaluator, poll
        self.machine = ReplicaMachine(
            trainer,
            name,
            replica.digest(),
            hears_means=replica.hears_means,
            has_on_version=on_version is not None,
            evaluate_every=evaluator.every if evaluator else 0,
        )
        self._send: Callable[..., None] = lambda *_: None
        self._memory = NOTHING
        self._private: Callable[[int, int], Bytes] | None = None
        self.hands_off = False  # another thread may be computing on the model, so it is only read
        self.weights, self.joins, self.sees_keepers = FirstWeights(), False, True  # see Attach
        self.workplaces: Workplaces = ()
        self.final_file: Bytes | None = None  # see Dismiss
        # Called before first weights are saved, with the checkpoint that they are to be made of, if any.
        self.prepare_offer: Callable[[FileRef | None], None] = lambda source: None
        self.goes_by: Callable[[int], bool] = lambda digest: False  # see state/other_digests.py
        self.has_overflowed: Callable[[], bool] = lambda: False  # see state/overflow.py
        self.give_back: Callable[[Bytes], None] = lambda memory: None
        self.costliest: Callable[[], CostlyLine | None] = lambda: None  # see costly_lines.py
        self._copies: dict[int, BatchT] = {}  # by the batch's number
        self.means = MeanKeeper()
        self._draft: Draft | None = None
        self._saving: Saving | None = None
        self._is_giving = False  # that save is for followers
        self._lease: NDArray[Any] | None = None  # in the stager's memory, while it is attached
        self._last_lease = 0.0  # what is left of that, while it is not
        self._has_had_lease = False  # a stager has only so many to lend
        self.why_put_back = ""  # the loop's error for that, which cannot be found a second time

    @property
    def version(self) -> int:
        return self.machine.version

    @property
    def committed(self) -> int:
        return self.machine.committed

    @property
    def dismissed(self) -> bool:
        return self.machine.dismissed

    @property
    def exhausted(self) -> bool:
        return self.machine.exhausted

    @property
    def holds_batches(self) -> bool:
        return self.machine.holds_batches

    @property
    def outcome(self) -> Outcome | None:
        return self.machine.outcome

    @property
    def lease_until(self) -> float:
        """On the node's clock: see protocol/replica/main_role.py. Nobody takes over after the close."""
        return self.granted_until if self._has_had_lease and self.machine.final is None else math.inf

    @property
    def granted_until(self) -> float:
        """The lease as the stager wrote it, which is 0 unless the latest version names this trainer."""
        return self._last_lease if (lease := self._lease) is None else float(lease[0])

    @property
    def awaits_check_until(self) -> float:
        """On the node's clock: a second node has yet to check the version that this trainer leaves with."""
        return 0.0 if self._lease is None else float(self._lease[1])

    def could_count(self, batch: BatchT) -> bool:
        return self.machine.could_count(self.number_of(batch))

    def connected(
        self,
        send: Callable[..., None],
        memory: Bytes,
        pins: bool,
        private: Callable[[int, int], Bytes] | None = None,
    ) -> None:
        """`private(offset, nbytes)` gives that part of the memory such that no write to it is shared."""
        self._send, self._memory, self._private = send, memory, private
        self._step(
            ev.Attached(
                self._replica.spec,
                pins,
                self._replica.state_bytes,
                self.weights,
                self.joins,
                self.sees_keepers,
                self.workplaces,
            )
        )
        self.means.hand_over(send)

    def link_broke(self) -> None:
        self._step(ev.LinkBroke())

    def disconnected(self) -> None:
        """Call it before hanging up: the stager may live on, and then reuses the memory that it had lent.

        It may come between any two effects, so all that is held is let go, whatever the machine believes.
        """
        self._send, self._memory, self._copies = lambda *_: None, NOTHING, {}
        self._last_lease, self._lease = math.inf if self.granted_until == math.inf else 0.0, None
        if self._saving:
            self._saving.cancel()
            self._saving = None
        self._close_sink()
        self._step(ev.Detached())
        self.means.keep()

    def on_message(self, message: Message, payload: Bytes) -> None:
        if isinstance(message, MainLease):
            self._lease = self._memory[message.offset : message.offset + 16].view("f8")
            self._has_had_lease = True
            return
        if isinstance(message, Dismiss) and message.file:
            self.final_file = self._memory[message.file[0] : sum(message.file)]
        self.means.note(message, self._memory)
        self._step(message)

    def use_early(self, slot: Slot) -> None:
        """Lets hooks write to a slot of which the machine has yet to be told."""
        if self._draft and self._draft.number == slot.draft:
            self._draft.vector = self._vector(slot.offset)

    def answer_early(self) -> None:
        """From a hook: followers need not wait for the end of this gradient. Not in a team."""
        if self._saving and self._is_giving and self._saving.done():
            self._step(self._end_save())

    def want(self, size: int, max_bytes: int = 0, exact: bool = False, shares: int = 1) -> None:
        self._step(ev.BatchesWanted(size, max_bytes, exact, shares))

    def begin(self) -> BatchT | None:
        """The next batch, if it is time to start on one."""
        proceed = self._ask_to_compute(takes_next=True)
        return None if proceed is None or proceed.batch is None else self._copies[proceed.batch]

    def filler(self) -> BatchT | None:
        """For a loop that holds batches when no other is left. None if it should be told that."""
        last = self._step(ev.FillerWanted())
        return self._copy_batch(last.ref, self._memory) if isinstance(last, ev.GiveFiller) else None

    def resume(self) -> bool:
        """Tell the stager that the loop is computing on this version. False if it is not time for that."""
        return self._ask_to_compute(takes_next=False) is not None

    def suspend(self, mid_gradient: bool) -> None:
        self._step(ev.LoopSuspended(mid_gradient))

    def hold_gradient(self) -> None:
        """Hooks send nothing until `release_gradient`. What they have sent already is checked at the step."""
        if self._draft and not self._draft.has_announced:
            self._replica.begin_gradient(None)

    def release_gradient(self, samples: int) -> None:
        """The next backward pass completes a mean over so many samples."""
        if (draft := self._draft) and not draft.has_announced:
            self._step(ev.Reweighted(samples))
            draft.samples = samples
            self._replica.begin_gradient(draft)

    def submit(
        self,
        batch: BatchT,
        loss: float,
        measures: Measures | None = None,
        samples: int = 0,
        is_scaled: bool = False,
    ) -> None:
        self._step(ev.Stepped(self.number_of(batch), loss, measures, samples, is_scaled))

    def forgo(self, batch: BatchT) -> None:
        self._step(ev.Overflowed(self.number_of(batch)))

    def abandon(self, batch: BatchT, why: Literal["skipped", "unused", "crashed"], samples: int = 0) -> None:
        self._step(ev.BatchReturned(self.number_of(batch), why, samples))

    def user_code_ran(self) -> None:
        self._step(ev.UserCodeRan())

    def leave(self) -> None:
        self._step(ev.Leaving())

    def number_of(self, batch: BatchT) -> int | None:
        return next((number for number, copy in [*self._copies.items()] if copy is batch), None)

    def _ask_to_compute(self, takes_next: bool) -> ev.Proceed | None:
        if self._saving and self._saving.done():
            self._step(self._end_save())
        last = self._step(ev.LoopReady(takes_next))
        return last if isinstance(last, ev.Proceed) else None

    def _step(self, event: ev.ReplicaEvent | None) -> ev.ReplicaEffect | None:
        """Run the machine until no job is left unanswered, and return its last effect."""
        effect = None
        while event is not None:
            effects, event = self.machine.step(event, self._now()), None
            for effect in effects:
                event = self._carry_out(effect)
        return effect

    def _carry_out(self, effect: ev.ReplicaEffect) -> ev.ReplicaEvent | None:
        """Returns the answer, if the effect is a job."""
        replica = self._replica
        match effect:
            case Gradient():
                self._send(replace(effect, costly=self.costliest()))
            case Message():
                self._send(effect)
            case ev.StepAhead(arrived):
                replica.mean_ready(arrived.token, self._vector(arrived.offset), arrived.ranges)
            case ev.CopyBatch(ref):
                self._mark(ref, ref.batch)
                try:
                    self._copies[ref.batch] = self._copy_batch(ref, self._memory)
                except Exception:  # hanging up, as it does next, says nothing of a batch not yet taken
                    self._send(Abandon(ref.batch, "crashed"))
                    raise
                finally:
                    self._mark(ref, 0)
            case ev.FreeBatch(number):
                self._copies.pop(number, None)
            case ev.OpenSink(number, samples):
                self._draft = Draft(number, samples, self._send, self._poll)
                replica.begin_gradient(self._draft)
            case ev.UseSlot(offset) if self._draft:
                self._draft.vector = self._vector(offset)
            case ev.CloseSink():
                self._close_sink()
            case ev.WriteGradient():
                return self._write_gradient()
            case ev.CheckGradient(postponed):
                return ev.GradientChecked(postponed, replica.is_gradient_finite())
            case ev.DiscardGradient() if not self.hands_off:
                replica.discard()
            case ev.CheckReplica(ev.GradientWritten() | Update() as event):
                return ev.ReplicaChecked(event, replica.check_before_step())
            case ev.CheckReplica(event):
                return ev.ReplicaChecked(event, replica.check_digest())
            case ev.CheckWeights(request):
                return ev.WeightsChecked(request, self.has_overflowed())
            case ev.ApplyUpdate(update):
                mean, decision = self._mean(update.offset), update.decision
                try:
                    replica.apply(mean, decision.loss, update.token, decision)
                except StateChanged:
                    return ev.UpdateApplied(update, replica.digest(), refused=True)
                return ev.UpdateApplied(update, replica.digest(), refused=False)
            case ev.KeepCopy():
                replica.keep_copy()
            case ev.DropCopy():
                replica.drop_copy()
            case ev.RepeatUpdate(update):
                try:
                    replica.repeat(self._mean(update.offset), update.decision.loss, update.decision)
                except StateChanged:
                    return ev.UpdateApplied(update, replica.digest(), refused=True)
                return ev.UpdateRepeated(update, replica.digest())
            case ev.PutCopyBack(why, has_copy):
                error = self.why_put_back = self._explain(why)
                if has_copy and not self.hands_off:
                    replica.put_back()
                return ev.CopyPutBack(effect, replica.digest(), error)
            case ev.CallOnVersion(version, how) if self._on_version:
                self._on_version(version, how)
                return ev.OnVersionReturned()
            case ev.LoadSnapshot(load):
                replica.load(self._memory[load.offset : load.offset + load.nbytes])
            case ev.ReadDigest(message):
                if isinstance(message, Save) and (message.is_retrain or message.source):
                    self.prepare_offer(message.source)
                state = replica.digest()
                if isinstance(message, Load) and state != message.state and self.goes_by(message.state):
                    state = replica.digest()
                # Now, since the next update copies the state. A team's digest shows that all have loaded.
                if isinstance(message, Load) and message.is_own:
                    self.give_back(self._memory[message.offset : message.offset + message.nbytes])
                return ev.DigestRead(message, state)
            case ev.StartSave(request, wait):
                room = self._memory[request.offset : request.offset + request.room]
                self._is_giving = request.weights is not None
                if request.weights:
                    self._saving = replica.begin_giving(request.weights, room)
                else:
                    self._saving = replica.begin_save(request.share, room)
                if request.may_stream and not wait and isinstance(self._saving, Streamable):
                    self._stream(self._saving)
                self._saving.start()
                return self._end_save() if wait or self._saving.done() else None
            case ev.AwaitSave(postponed):
                return self._end_save(postponed)
            case ev.RunEvaluation(request) if self._evaluator:
                memory = self._memory
                refs = (ref for ref in request.refs if self._memory is memory)  # `evaluate` may close
                results = [self._evaluator.score(self._copy_batch(ref, self._memory)) for ref in refs]
                return ev.EvaluationRan(request.version, results)
            case ev.WarnUser(text):
                log.warning("%s", text)
            case ev.RaiseError(text):
                raise HeadraceError(text)
        return None

    def _explain(self, why: ev.WhyPutBack) -> str:
        """The loop's error, if it is to get one. The replica must still be as it was found."""
        if why == "changed":
            try:
                self._replica.refuse_scripts_change()
            except HeadraceError as error:
                return str(error)
        if why == "not_reproducible":
            return self._replica.why_not_reproducible()
        return CHANGED_BY_EVALUATE if why == "changed_by_evaluate" else ""

    def _mark(self, ref: BatchRef, batch: int) -> None:
        """The stager reads it if this process dies: see stager/training/marks.py."""
        if ref.mark is not None:
            self._memory[ref.mark : ref.mark + 8].view("i8")[:] = batch

    def _write_gradient(self) -> ev.GradientWritten | None:
        draft = self._draft
        if draft is None or draft.vector is None:
            return None
        vector = draft.vector
        if finite := self._replica.write_gradient(vector, draft.samples):
            draft.written([(0, len(vector))])
        if self._draft is not draft:  # the link went down meanwhile
            return None
        return ev.GradientWritten(finite, self._replica.gradient_stands())

    def _close_sink(self) -> None:
        if draft := self._draft:
            self._draft = draft.vector = None
            self._replica.begin_gradient(None)

    def _stream(self, saving: Streamable) -> None:
        send, version, state = self._send, self.machine.version, self.machine.state

        def tell(nbytes: int, checksum: int, filled: int) -> None:
            send(SavedSoFar(Saved(version, state, nbytes, checksum), filled))

        saving.stream(tell, self.machine.compute_s)

    def _end_save(self, postponed: Message | ev.Leaving | None = None) -> ev.SaveEnded:
        saving = self._saving
        assert saving is not None
        checksum, self._saving = saving.wait(), None
        return ev.SaveEnded(saving.nbytes, checksum, postponed)

    def _mean(self, offset: int) -> NDArray[Any]:
        """It becomes `.grad`, to which any thread may write, while other trainers apply it too (I2)."""
        spec = self._replica.spec
        if not (self._private and self._replica.exposes_mean):
            return self._vector(offset)
        return PrivateMean.of(self._private(offset, spec.nbytes), self._vector(offset))

    def _vector(self, offset: int) -> NDArray[Any]:
        spec = self._replica.spec
        return self._memory[offset : offset + spec.nbytes].view(spec.dtype)
