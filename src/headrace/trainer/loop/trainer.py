"""`headrace.Trainer`: the replica's state machine, driven by the user's loop over a link to its stager.

There is no thread. Between the user's calls nothing happens here, and nobody waits for it.
Only `close` may come from another thread or a signal handler, at any moment: see ending.py and signals.py.
"""

import atexit
import contextlib
import functools
import logging
import multiprocessing.util
import os
import random
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent import futures
from numbers import Integral, Real
from typing import Any, NoReturn

from torch import nn

from headrace.client.client import close_before_stop
from headrace.client.close_detector import LOOK_EVERY_S, CloseDetector
from headrace.client.exits import tell_launcher_of_name
from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.core.host import NOTHING, new_id
from headrace.core.memory_budget import Models, divide_trainer_node
from headrace.core.messages import (
    Abandon,
    BatchRef,
    Begin,
    Committed,
    Dismiss,
    Gradient,
    Keep,
    LeaveAnswer,
    MeanArrived,
    Message,
    Present,
    Repeat,
    Save,
    Slot,
    Trace,
    Tracing,
    Update,
    Verdict,
)
from headrace.core.messages.trainers import MOST_OUTSTANDING
from headrace.core.records import Decision
from headrace.core.run import Run, check_settled, node_name
from headrace.core.trace import Recorder
from headrace.protocol.replica import Outcome
from headrace.trainer.batch import Batch, Placement
from headrace.trainer.gradients.scaling import Scaling
from headrace.trainer.loop import ending, left_open, signals
from headrace.trainer.loop.driver import Evaluator, ReplicaDriver
from headrace.trainer.loop.evaluation import Evaluate, evaluator_for
from headrace.trainer.loop.metrics import measures_of
from headrace.trainer.loop.modes import outside_modes
from headrace.trainer.loop.own_weights import OwnWeights
from headrace.trainer.loop.tracing import with_spans
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.step_hooks import StepHook, StepHooks
from headrace.transport.blocking import Connection
from headrace.transport.logs import offer_logging
from headrace.transport.machine import machine_bytes
from headrace.transport.memory import ArenaView, private_view
from headrace.transport.presence import Seat

log = logging.getLogger(__name__)

RECONNECT_S = 0.05
LOOK_UP_S, LOOK_UP_EAGERLY_S = 0.05, 0.001  # how often a wait for messages ends to look at something else
CONNECT_TIMEOUT_S = 10.0
LONGEST_NAME, LARGEST_BATCH, MOST_BYTES = 256, 1 << 31, 1 << 60  # well within what a stager accepts
OTHER_PROCESS = (
    "A Trainer works only in the process that made it. Take batches in that process: give a DataLoader "
    "num_workers=0, since the next batch is already fetched in the background."
)


class Trainer:
    """Trains one copy of a model on the run's samples, in step with all the other trainers.

    Loop over `batches`. For each batch call `backward` and then `step`, or else `skip`; until then the batch
    is *outstanding*. All trainers start from one trainer's weights and buffers, as they are when its loop
    begins.

    The constructor takes a few trial steps, with the optimizer's hooks suspended, and undoes them. It refuses
    an optimizer that is not reproducible, and any `state_dict` that only pickling could save.

    Args:
        model: A `torch.nn.Module`, already on its device, and not wrapped in DDP.
        optimizer: Its optimizer. From now on, only `step` may step it.
        scheduler: A learning-rate scheduler, which is stepped with each version.
        clip_norm: Clip the mean gradient to this norm.
        ema_decay: Keep a moving average of the weights, with this decay: see `ema_state_dict`.
        averaged_buffers: The names of your own buffers that are statistics of the batches, as in
            `model.named_buffers()`; `*` matches anything. Those of PyTorch's layers and of `RunningNorm` are
            always averaged. Any other buffer is like a weight: only `step` may change it.
        before_step: Called with the optimizer just before each of its steps, when `.grad` is the mean.
        after_step: Likewise, just after. These two may change the gradients, the model and the optimizer,
            and must change nothing else, since an update may be computed twice.
        scaler: A `torch.amp.GradScaler`, which `step` then owns too. A gradient that overflows is missed.
        step_ahead: Step the optimizer during the backward pass, on a hidden copy. It is faster for a large
            model on a CPU, and takes more memory. Only PyTorch's own optimizers gain from it.
        restart_schedule: On a resume, begin this script's schedule as it is built, with the run's weights and
            moments. That happens once, however often the script is run. Another number does it again.
        replace_weights: Make this script's weights, optimizer and scheduler the run's next version, in place
            of what it has trained. That happens once, however often the script is run. A higher number does
            it again.
        fetch_to_device: If the model is on a GPU, so are its batches, unless this is false.
        on_version: Called as `on_version(version, how)` whenever the model has moved to another version.
            `how` is `"update"`, which is always by +1, or `"load"`, for a snapshot on joining, rejoining or a
            restore.
        evaluate: Called with a batch of held-out samples, and returns the loss on it.
        run: The run's directory. The default is `HEADRACE_RUN`.
        node: The name of the stager's node. The default is `HEADRACE_NODE`, or the host name.
        name: For people to read; it need not be unique. The default is `HEADRACE_NAME`.

    Attributes:
        id (int): Names this process in the ledger.
    """

    _closed = False  # `close` has been called, and may have left the rest to a call that was under way
    _has_left = False
    _failure: HeadraceError | None = None  # of leaving
    _loop_thread: threading.Thread | None = None  # the one whose own code may be using the model
    _has_final_version = False
    _left_open: left_open.LeftOpen | None = None

    def __init__(
        self,
        model: Any,
        optimizer: Any,
        scheduler: Any = None,
        *,
        clip_norm: float | None = None,
        # A moving average of the weights, for `export --ema`. Its gain was not measured. It is off because it
        # is one more copy of the weights to hold and save: set it if you would in plain PyTorch. See
        # journal/habits.md.
        ema_decay: float | None = None,
        averaged_buffers: Iterable[str] = (),
        before_step: StepHook | None = None,
        after_step: StepHook | None = None,
        scaler: Any = None,
        # A version took 654 ms in place of 669 with 25 M parameters, and 2,396 in place of 2,552 with 100 M.
        # It is off because it lost with 1 M (94 against 81), and takes 6.2 copies of the model in place of
        # 3.0. Turn it on for a large model on a CPU with cores to spare. See journal/stepping-ahead.md.
        step_ahead: bool = False,
        restart_schedule: bool | int = False,
        replace_weights: bool | int = False,
        fetch_to_device: bool = True,
        on_version: Callable[[int, str], None] | None = None,
        evaluate: Evaluate | None = None,
        run: str | os.PathLike[str] | None = None,
        node: str | None = None,
        name: str | None = None,
    ) -> None:
        self._run, self._node = Run.open(run), node_name(node)
        check_settled(self._run)
        self._close_detector = CloseDetector(self._run, f"`headrace stager` on node {self._node}")
        self.id = new_id(random.SystemRandom())
        config, wire_dtype = self._run.config, self._run.config.training.wire_dtype
        _check_room(self._run, model)
        self._replica = replica = TorchReplica(
            model,
            optimizer,
            scheduler,
            clip_norm,
            wire_dtype,
            step_ahead,
            ema_decay,
            restart_schedule,
            averaged_buffers,
            StepHooks(before_step, after_step),
        )
        self._device = replica.device
        self._scaling = None if scaler is None else Scaling(scaler, optimizer)
        placement = self._device.placement if fetch_to_device else Placement
        name = str(name or os.environ.get("HEADRACE_NAME") or f"{self._node}/{os.getpid()}")[:LONGEST_NAME]
        tell_launcher_of_name(name)
        offer_logging("trainer", f"{name}@{self._node}")
        self._recorder, self._tracing = Recorder(time.monotonic, lambda: self.version), 0
        replica.trace_hooks(self._recorder)
        evaluator = evaluator_for(model, evaluate, config.training)
        self._driver = ReplicaDriver(
            self.id,
            name,
            with_spans(replica, self._recorder),
            time.monotonic,
            lambda ref, memory: Batch(ref, memory, config, placement()),
            on_version and functools.partial(self._call_on_version, on_version),
            evaluator and Evaluator(evaluator.every, functools.partial(self._score, evaluator)),
            self._poll,
        )
        self._own_weights = OwnWeights(model, optimizer, self._device.digest, replace_weights)
        self._connection: Connection | None = None
        self._seat = Seat(self._run, self._node, self._forget_link)
        self._deferred: deque[tuple[Message, Bytes]] = deque()  # read, but not handled yet
        self._outstanding: list[Batch] = []
        self._passed_over: list[Batch] = []  # those that are older than the last one that was stepped
        # Those of them that a Loader has not handed to the loop yet, with their transforms.
        self._prefetched: dict[Batch, futures.Future[Any]] = {}
        self._optimizer = optimizer
        self._pid, self._in_use = os.getpid(), threading.RLock()
        self._calls = signals.Calls()
        left_open.trainers.add(self)
        atexit.register(self._close_at_exit)
        # A process that `multiprocessing` forked runs only these as it ends.
        self._finalizer = multiprocessing.util.Finalize(None, self._close_at_exit, exitpriority=0)

    @property
    def version(self) -> int:
        """The version that the model holds; -1 before there is one."""
        update = self._replica.update_under_way  # one that is repeated has gone back to the version before
        return update.version - 1 if update else self._driver.version

    @property
    def committed(self) -> int:
        """The version of the latest checkpoint; -1 before there is one."""
        return self._driver.committed

    @property
    def is_main(self) -> bool:
        """Whether this is the one trainer that should log the version that it holds."""
        return self._decision.main == self.id and not self._driver.machine.missed_the_end

    @property
    def metrics(self) -> dict[str, float]:
        """The `loss` and your metrics, averaged over this version. Empty if it came as a snapshot."""
        decision = self._decision
        return {"loss": decision.loss, **dict(decision.metrics)} if decision.samples else {}

    @property
    def _decision(self) -> Decision:
        """A blank one if the version came as a snapshot."""
        decision = self._driver.machine.decision
        return decision if decision and decision.version == self.version else Decision(self.version)

    def ema_state_dict(self) -> dict[str, Any]:
        """A copy of the model's `state_dict`, with the moving average of each trained weight in its place."""
        return self._replica.state.averaged()

    def batches(self, size: int, max_bytes: int | None = None) -> Iterator[Batch]:
        """Batches of at most `size` samples and `max_bytes` bytes, until the stream has been used up.

        The model then holds the run's final version, or else this raises `HeadraceError`. It also ends once
        the trainer is closed.

        A sample that is larger than `max_bytes` comes alone. With ragged samples, give a generous `size` and
        let the bytes be the limit. A batch is also cut short if this trainer would otherwise finish more than
        a tenth later than the others, or if it would not fit in `staging.memory_mb`. What does not fit goes
        first in the next batch, so large samples are used as often as small ones.
        """
        limits = batch_limits(size, max_bytes)
        self._check_open()
        return self._batches(*limits)

    @outside_modes
    @signals.held()
    def step(
        self, loss: Any, batch: Batch | None = None, *, metrics: Mapping[str, Any] | None = None
    ) -> Outcome:
        """Average the gradient with the other trainers', step the optimizer and scheduler, and clear it.

        It returns once the gradient's fate is known and, if it was applied, the model holds that version or a
        later one. If the run closes and that fate cannot be known, because the trainer or its stager was cut
        off, it raises `HeadraceError`: look the gradient up in the ledger.

        Args:
            loss: The batch's loss, on which you have called `backward`. It should be a mean over the batch,
                since each gradient is weighted by `len(batch)`.
            batch: The batch that the gradient came from. It may be left out if no other is outstanding.
            metrics: Up to 16 more means over that batch, by name.
        """
        driver, batch = self._driver, self._resolve(batch, "step(loss, batch)")
        self._recorder.enter("step")
        if could_count := driver.could_count(batch):
            self._replica.require_gradient()
            self._replica.state.extras.refuse_change()
            batch._require_mask()
        if self._device.busy():
            self._fetch_ahead()
        value = float(loss.detach() if hasattr(loss, "detach") else loss)
        measures = measures_of(metrics, len(batch), self._replica.state.buffers.new_records())
        with self._starting_over_if_interrupted():
            self._passed_over = self._outstanding[: self._outstanding.index(batch)]
            self._outstanding.remove(batch)
            if self._scaling and not could_count:
                self._scaling.forget()
            if self._scaling and could_count and not self._scaling.unscale(value, driver.number_of(batch)):
                driver.forgo(batch)
            else:
                driver.submit(batch, value, measures)
            self._prepare_scale()
            while (outcome := driver.outcome) is None:
                if self._has_left:
                    raise self._failure or HeadraceError(
                        "This trainer was closed in a step: look its gradient up in the ledger."
                    )
                if self._closed:
                    self._leave()
                else:
                    self._receive(LOOK_UP_S)
            self._resume()
            if outcome.version and self.version < outcome.version:
                self._do_without_update(outcome.version)
        if self._failure:  # a step hook's `close` could not raise it, and the loop may end here
            raise self._failure
        self._recorder.enter("between steps")
        return outcome

    @outside_modes
    def skip(self, batch: Batch | None = None) -> None:
        """In place of `step`: clear the gradients, and have this batch's samples reported as `skipped`."""
        batch = self._resolve(batch, "skip(batch)")
        with self._starting_over_if_interrupted():
            if not (self._closed or self._replica.is_mid_gradient()):
                self._replica.refuse_unshared_change()
            self._put_down(batch, "skipped")
            self._resume()

    def __getstate__(self) -> NoReturn:
        """A DataLoader whose workers are spawned, not forked, would send them the trainer this way."""
        raise HeadraceError(OTHER_PROCESS)

    @outside_modes
    def close(self) -> None:
        """Leave the run, as exiting does. A new `Trainer` may then join with the same model and optimizer.

        This may be the last replica, so it waits for its version to be committed, and raises `HeadraceError`
        if that cannot be done or takes longer than `training.leave_timeout_s`. At exit, the status is then 1.

        Any thread or signal handler may call it. A batch that the loop is computing is then `"missed"`, and
        the loop ends.
        """
        if self._has_left or os.getpid() != self._pid:
            return
        self._closed = True
        if not self._in_use.acquire(blocking=False):
            self._await_other_thread()
        try:
            if not self._calls.at_work:  # or this is a step hook, whose call leaves once the update is whole
                with self._working():
                    self._leave()
        finally:
            self._in_use.release()
        if self._failure:
            raise self._failure

    def _await_other_thread(self) -> None:
        """Takes the lock of a closed trainer. Whoever has it now leaves the run before letting go."""
        if self._loop_thread is threading.current_thread():
            self._loop_thread = None  # so the model is free
        while not self._in_use.acquire(timeout=self._run.config.training.leave_timeout_s):
            if not self._driver.machine.departure.is_under_way:
                why = "end the `on_version`, `evaluate` or step hook that another thread is stuck in."
                raise ending.uncommitted(self.version, self.committed, why)

    def _close_at_exit(self) -> None:
        self._finalizer.cancel()
        try:
            while not self._has_left and os.getpid() == self._pid:
                with contextlib.suppress(SystemExit):  # a signal handler asks for what is being done already
                    self.close()
                    self._calls.forget()  # if it has not left, an exception left a call without ending it
        except BaseException as error:
            log.error("Leaving the run failed: %s", error, exc_info=not isinstance(error, HeadraceError))
            ending.fail_at_exit()

    def _leave(self) -> None:
        """If it is interrupted, the trainer has not left, and tries again at exit."""
        if self._has_left:
            return
        try:
            if self._driver.machine.departure.is_under_way or not self._driver.dismissed:
                # A signal handler may have called `close` in a pass, which goes on when that returns.
                with self._sparing_graphs(bool(self._handed_out()) and not self._is_model_in_use()):
                    self._await_commit()
            elif not self._has_final_version:  # its loop heard the dismissal, and ended without asking why
                self._disconnect()
                self._driver.leave()
                if self.committed < self.version:
                    self._driver.on_message(ending.news_on_disk(self._run), NOTHING)
                machine = self._driver.machine
                ending.check_saved(self._run, machine.departure, "", machine.has_version)
        except HeadraceError as error:
            self._failure = error
        finally:
            self._disconnect()
        if self._scaling and not self._driver.hands_off:
            self._scaling.prepare(None)  # a later Trainer takes the scale that it finds for the usual one
        self._has_left = True
        self._seat.release()
        left_open.trainers.discard(self)
        atexit.unregister(self._close_at_exit)
        self._finalizer.cancel()
        self._replica.close()

    def _await_commit(self) -> None:
        driver, machine, why = self._driver, self._driver.machine, ""
        wait = ending.LeavingWait(
            self._run.config.training.leave_timeout_s, self._replica.state_bytes, self._node
        )
        driver.hands_off = self._is_model_in_use()
        held, self._outstanding = self._outstanding, self._handed_out()  # the loop may yet step those
        self._prefetched.clear()
        for batch in held:
            driver.abandon(batch, "crashed" if ending.is_crashing() else "unused")
        driver.leave()
        refusal: HeadraceError | None = None
        while not (machine.may_leave or self._has_left or why):
            driver.hands_off &= self._is_model_in_use()
            try:
                self._receive_while_leaving()
            except HeadraceError as error:
                if refusal or machine.dismissed or not machine.has_version:
                    why = str(error)
                    break
                refusal = error  # the replica has gone back to its copy, which can still be saved
                self._disconnect()
            if machine.lacks_only_the_answer and wait.gives_up_check(self._connection is not None):
                break
            why = wait.why_give_up(machine.departure.version, has_stager=self._connection is not None)
        if why and self._is_next_a_move():
            why = "another thread is using the model: have it step or skip its batch, or stop."
        ending.check_saved(self._run, machine.departure, why, machine.has_version)
        if refusal:
            raise refusal

    def _is_model_in_use(self) -> bool:
        loop = self._loop_thread
        return loop is not None and loop is not threading.current_thread() and loop.is_alive()

    def _is_next_a_move(self) -> bool:
        return bool(self._deferred) and self._driver.machine.would_move(self._deferred[0][0])

    def _receive_while_leaving(self) -> None:
        """While another thread may be in a backward pass, nothing may move the replica (I3).

        The first message that would is kept until that thread is back, and so is all that follows it. The
        commit may come from another trainer meanwhile.
        """
        if self._connection is None:
            if not self._dial():
                self._driver.on_message(ending.news_on_disk(self._run), NOTHING)
                with self._giving_way():
                    time.sleep(RECONNECT_S)
        elif not self._driver.hands_off:
            self._receive(LOOK_UP_S)
        elif self._deferred and not self._is_next_a_move():
            self._receive(0.0)
        else:
            with self._giving_way():
                pass
            if self._connection and (received := self._read(LOOK_UP_S)):
                self._deferred.append(received)
            for message, payload in self._deferred:
                if isinstance(message, Committed | LeaveAnswer):
                    self._driver.on_message(message, payload)

    def _check_process(self) -> None:
        """A forked child shares the link to the stager, and would garble it for its parent too."""
        if os.getpid() != self._pid:
            raise HeadraceError(OTHER_PROCESS)

    def _check_open(self) -> None:
        self._check_process()
        if self._closed:
            raise HeadraceError("This trainer has been closed: make a new one to train again.")

    def _handed_out(self) -> list[Batch]:
        return [batch for batch in self._outstanding if batch not in self._prefetched]

    def _is_mid_gradient(self) -> bool:
        return bool(self._handed_out()) and self._replica.is_mid_gradient()

    def _call_on_version(self, on_version: Callable[[int, str], None], version: int, how: str) -> None:
        is_mid_gradient = self._is_mid_gradient()
        with self._giving_way():
            on_version(version, how)
        if not (is_mid_gradient or self._closed):  # another update may follow at once
            self._replica.refuse_unshared_change()

    def _score(self, evaluator: Evaluator[Batch], batch: Batch) -> float:
        with self._giving_way():
            loss = evaluator.score(batch)
        batch._require_mask()
        return loss

    def _resolve(self, batch: Batch | None, call: str) -> Batch:
        """The outstanding batch that a call of `step` or `skip` means."""
        self._check_process()
        handed_out = self._handed_out()
        if batch is None and len(handed_out) > 1:
            raise HeadraceError(
                f"{len(handed_out)} batches are outstanding, so say which is meant: trainer.{call}. "
                "To pass over a batch, call trainer.skip(batch). To accumulate gradients, ask for a larger "
                "batch and go through it in parts."
            )
        for outstanding in handed_out:
            if batch is None or batch is outstanding:
                return outstanding
        raise HeadraceError(
            "No such batch is outstanding: call trainer.step or trainer.skip once for each batch, as "
            "trainer.batches gave it, and before starting a new loop over trainer.batches."
        )

    def _batches(self, size: int, max_bytes: int) -> Iterator[Batch]:
        self._enter_loop()
        while (batch := self._take(size, max_bytes)) is not None:
            yield batch

    def _enter_loop(self) -> None:
        """This, `_take` and `_prefetched` are also for a `Loader`."""
        self._check_open()
        self._left_open = left_open.LeftOpen(self)
        close_before_stop(self._run, self.close)
        with self._starting_over_if_interrupted():
            self._return_outstanding()  # an earlier loop was left before their steps
            if self.version < 0:
                self._start()

    @outside_modes
    def _join(self) -> None:
        """For a framework whose hooks must know the version before the first batch."""
        self._enter_loop()
        with self._starting_over_if_interrupted():
            for _ in self._whenever_read_up():
                if self.version >= 0:
                    break
            self._driver.user_code_ran()

    @outside_modes
    def _start(self) -> None:
        self._replica.start()
        weights = self._own_weights.begin_loop()
        if self._connection and weights != self._driver.weights:  # the stager has been told of others
            self._disconnect()
        self._driver.weights, self._driver.joins = weights, self._own_weights.joins

    @outside_modes
    def _refuse_unshared_change(self) -> None:
        """For a framework that is between two batches, although it holds the next."""
        with self._starting_over_if_interrupted():
            if self.version >= 0 and not self._closed:
                self._replica.refuse_unshared_change()

    def _take(self, size: int, max_bytes: int, until: Callable[[], bool] | None = None) -> Batch | None:
        """The next batch. None at the end of the stream, or if `until` comes true first."""
        self._check_process()
        if len(self._outstanding) >= MOST_OUTSTANDING:
            raise HeadraceError(
                f"{MOST_OUTSTANDING} batches are outstanding already: call trainer.step(loss, batch) or "
                "trainer.skip(batch) for each batch, and fetch fewer ahead."
            )
        with self._starting_over_if_interrupted():
            if (batch := self._next_batch(size, max_bytes, until)) is not None:
                self._outstanding.append(batch)
            elif self._driver.dismissed and not (self._closed or self._has_final_version):
                with self._sparing_graphs(bool(self._handed_out())):
                    self._take_final_version()
        if self._failure:  # the thread that closed it may not be one whose error fails the process
            raise self._failure
        if self._outstanding:
            self._recorder.enter("forward")
        return batch

    @outside_modes
    def _next_batch(self, size: int, max_bytes: int, until: Callable[[], bool] | None = None) -> Batch | None:
        driver = self._driver
        if self._closed or driver.dismissed:
            return None
        is_mid_gradient = self._is_mid_gradient()
        if self.version >= 0 and not is_mid_gradient:
            self._replica.refuse_unshared_change()
        self._recorder.enter("waiting for a batch")
        driver.want(size, max_bytes)
        if self._outstanding:
            # An update would spoil a gradient that is under way, so read nothing unless we have to.
            if (batch := driver.begin()) is not None or (until and until()):
                return batch
            driver.suspend(is_mid_gradient)
        with self._sparing_graphs(driver.machine.is_suspended):
            return self._await_batch(size, max_bytes, until)

    def _sparing_graphs(self, is_in_pass: bool) -> contextlib.AbstractContextManager[None]:
        """The loop may yet call `backward` on weights that move in here, for a gradient that then misses."""
        return self._replica.sparing_graphs() if is_in_pass else contextlib.nullcontext()

    def _await_batch(self, size: int, max_bytes: int, until: Callable[[], bool] | None) -> Batch | None:
        driver = self._driver
        for _ in self._whenever_read_up(LOOK_UP_EAGERLY_S if until else LOOK_UP_S):
            if (batch := driver.begin()) is not None:
                return batch
            if until() if until else driver.exhausted and driver.holds_batches:
                batch = None if until else driver.filler()
                self._resume()
                return batch
            driver.want(size, max_bytes)
        return None

    @outside_modes
    def _take_final_version(self) -> None:
        """The run has closed, and a loop may end only with its final version in the model (I16)."""
        driver, final = self._driver, self._driver.machine.final
        if final and final[0] < 0:
            return
        if final is None or final[1] != self._replica.digest():
            version, state, data = ending.final_checkpoint(
                self._run, self.version, final, driver.machine.may_be_undone
            )
            self._replica.load(data)
            driver.on_message(Keep(version, state), NOTHING)
        elif final[0] != self.version or not driver.machine.has_version:  # it restores what is held here
            driver.on_message(Keep(*final), NOTHING)
        if not driver.machine.has_version:
            raise HeadraceError(ending.MISSED_THE_END)
        self._has_final_version = True
        self._own_weights.note(None, self.version)

    def _do_without_update(self, version: int) -> None:
        """It was dismissed between its verdict and the update, and "applied" vouches for the model too."""
        if self._closed:
            raise self._failure or ending.left_behind(version)
        with self._sparing_graphs(bool(self._handed_out())):
            self._take_final_version()

    def _resume(self) -> None:
        """If the loop has its next batch already, it computes as soon as we return, so catch up first."""
        driver = self._driver
        if driver.holds_batches:
            for _ in self._whenever_read_up():
                if not driver.holds_batches or driver.resume():
                    break
        driver.user_code_ran()

    def _whenever_read_up(self, every_s: float = LOOK_UP_S) -> Iterator[None]:
        """Handle messages until the trainer is closed or dismissed, and yield whenever none is waiting."""
        driver, wait_s = self._driver, 0.0
        while not (self._closed or driver.dismissed):
            if self._receive(wait_s):
                wait_s = 0.0
            elif not self._closed:
                yield
                wait_s = every_s

    def _poll(self, urgent: Any = Slot | MeanArrived) -> None:
        """From a hook in the backward pass: handle what has come about this gradient, and nothing else.

        Other messages are left until the gradient is submitted, since an update would clear it. So is a
        broken link, which the next read finds again.
        """
        if os.getpid() != self._pid or not self._in_use.acquire(blocking=False):
            return
        try:
            with self._working(), contextlib.suppress(OSError):
                while self._connection and (received := self._connection.receive(0.0)):
                    if isinstance(received[0], urgent):
                        self._driver.on_message(*received)
                    else:
                        self._deferred.append(received)
        finally:
            self._in_use.release()

    def _fetch_ahead(self) -> None:
        """While a GPU finishes the backward pass, announce its gradients and send the next batch to it."""
        with self._starting_over_if_interrupted():
            for received in [received for received in self._deferred if isinstance(received[0], BatchRef)]:
                self._deferred.remove(received)
                self._driver.on_message(*received)
            while self._connection and (self._replica.poll_hooks() or self._device.busy()):
                self._poll(Slot | MeanArrived | BatchRef)

    @contextlib.contextmanager
    def _starting_over_if_interrupted(self) -> Iterator[None]:
        """Surrounds each of the loop's calls. One in which the trainer is closed ends by leaving."""
        if not self._in_use.acquire(blocking=False):
            if not self._closed:
                raise HeadraceError(
                    "Another thread is using this trainer: take batches and step them in one thread. "
                    "The next is fetched ahead for you."
                )
            self._await_other_thread()
        try:
            with self._working():
                self._loop_thread, self._driver.hands_off = threading.current_thread(), False
                yield
                if self._closed:
                    self._leave()
        finally:
            self._in_use.release()

    @contextlib.contextmanager
    def _working(self) -> Iterator[None]:
        """An exception, as from a hook, can leave a frame half sent or the optimizer half stepped.

        Nothing of that is repaired. The link is dropped, and the next call attaches as if to a new stager.
        """
        with signals.held(), self._calls.working():
            try:
                yield
            except BaseException as error:
                self._disconnect(is_interrupted=not isinstance(error, Exception))
                if not self._driver.hands_off:
                    self._replica.discard()  # or the next backward pass would add to what is left
                    if self._scaling:
                        self._scaling.forget()
                raise

    @contextlib.contextmanager
    def _giving_way(self) -> Iterator[None]:
        """Nothing is half done here, so signal handlers and the user's code may run, and may call `close`."""
        with self._calls.giving_way(), signals.let_through():
            yield

    @outside_modes
    def _return_outstanding(self) -> None:
        if self.version >= 0 and not (self._driver.dismissed or self._is_mid_gradient()):
            self._replica.refuse_unshared_change()
        self._prefetched.clear()
        while self._outstanding:
            self._put_down(self._outstanding[0], "unused")

    def _put_down(self, batch: Batch, why: Any) -> None:
        self._outstanding.remove(batch)
        self._driver.abandon(batch, why)
        if self._scaling:
            self._scaling.forget()
        self._prepare_scale()

    @outside_modes
    def _put_back(self, batches: list[Batch]) -> None:
        """For a `Loader` or a framework: these outstanding batches return to the buffer, unused."""
        with self._starting_over_if_interrupted():
            for batch in batches:
                self._prefetched.pop(batch, None)
                if batch in self._outstanding:
                    self._put_down(batch, "unused")
            self._resume()

    def _prepare_scale(self) -> None:
        """A loop computes its batches in the order in which it got them, but for any that it keeps aside."""
        if self._scaling:
            driver = self._driver
            self._scaling.give_up_retries(unless=driver.machine.has_batch)
            in_line = [batch for batch in self._outstanding if batch not in self._passed_over]
            self._scaling.prepare(driver.number_of(in_line[0]) if in_line else driver.machine.next_retry)

    def _receive(self, timeout_s: float) -> bool:
        """Handle one message; False if none came."""
        with self._giving_way():
            pass
        if self._has_left:
            return False
        received = self._deferred.popleft() if self._deferred else self._read(timeout_s)
        if received:
            if self._recorder.on or isinstance(received[0], Tracing):
                self._trace(received[0])
            if self._prefetched and isinstance(received[0], Update | Repeat) and self._replica.has_step_hooks:
                # A transform would share the generator that is seeded alike for every replica's hooks.
                futures.wait(self._prefetched.values())
            if isinstance(received[0], Dismiss):
                self._seat.release()
            if isinstance(received[0], Save):
                self._send(Present(is_saving=True))
            self._driver.on_message(*received)
            self._own_weights.note(received[0], self.version)
        elif self._left_open and timeout_s:
            self._left_open.close_if_awaited()
        return received is not None

    def _trace(self, message: Message) -> None:
        """Of a message in either direction."""
        recorder = self._recorder
        match message:
            case Tracing(trace):
                running, self._tracing, timeline = self._tracing, trace, recorder.finish()
                if running and running != trace:
                    self._send(Trace(running, "trainer", "", 0, timeline))
                if trace:
                    recorder.start()
            case Begin(base) if base >= 0:
                recorder.mark("Begin")
            case Gradient():
                recorder.mark("Gradient")
                recorder.enter("waiting for the verdict")
            case Verdict(_, version):
                recorder.mark("verdict: applied" if version else "verdict: missed")
                recorder.enter("after the verdict")
            case Update():
                recorder.mark("Update")

    def _read(self, timeout_s: float) -> tuple[Message, Bytes] | None:
        if (connection := self._connection or self._connect()) is None:
            return None
        try:
            return connection.receive(timeout_s)
        except OSError:
            log.warning("Lost the stager on %s; waiting for it to come back", self._node)
            self._disconnect()
            return None

    def _send(self, message: Message, *payload: Any) -> None:
        if self._recorder.on:
            self._trace(message)
        # What the stager said before it went is still to be read; reading then finds the link down.
        if self._connection:
            with contextlib.suppress(OSError):
                self._connection.send(message, *payload)

    def _connect(self) -> Connection | None:
        """None if the trainer is closed first."""
        look_at = time.monotonic() + LOOK_EVERY_S
        while not self._closed and not self._dial():
            if time.monotonic() > look_at:
                look_at = time.monotonic() + LOOK_EVERY_S
                if self._close_detector.missed_the_end():
                    raise HeadraceError(ending.MISSED_THE_END)
            with self._giving_way():
                time.sleep(RECONNECT_S)
        return self._connection

    def _dial(self) -> Connection | None:
        run, node = self._run, self._node
        for address in run.local_address("stager", node), run.spare_address("stager", node, int(time.time())):
            with contextlib.suppress(OSError):
                connection = self._connection = Connection(run, address, CONNECT_TIMEOUT_S)
                break
        else:
            return None
        self._close_detector.heard()
        self._seat.take()
        assert connection.shared_fd is not None
        memory = ArenaView(connection.shared_fd).data
        self._device.share(memory)
        private = functools.partial(private_view, connection.shared_fd)
        self._driver.connected(self._send, memory, self._device.pins, private)
        return connection

    def _forget_link(self) -> None:
        """In a forked child, whose copy of it would hide this process's death from the stager."""
        if self._connection:
            self._connection.close()

    def _disconnect(self, is_interrupted: bool = False) -> None:
        """To its stager, a trainer that hangs up has died with its batches. Ctrl-C or an exit is no death."""
        connection, self._connection = self._connection, None
        spared = [self._driver.number_of(batch) for batch in self._outstanding if is_interrupted]
        self._deferred.clear()
        if self._scaling:
            self._scaling.drop_retries()
        self._tracing = 0
        self._recorder.finish()
        self._driver.disconnected()
        if connection:
            with contextlib.closing(connection), contextlib.suppress(OSError):
                for number in spared:
                    if number is not None:
                        connection.send(Abandon(number, "unused"))
        self._device.share(NOTHING)


def batch_limits(size: int, max_bytes: int | None) -> tuple[int, int]:
    """As a stager takes them."""
    if not isinstance(size, Integral) or size < 1:
        raise ValueError(f"Give a batch's size as a whole number of samples, 1 or more, not {size!r}.")
    if max_bytes is not None and not (isinstance(max_bytes, Real) and max_bytes >= 1):
        raise ValueError(f"Give a max_bytes of 1 or more, or None, not {max_bytes!r}.")
    return min(int(size), LARGEST_BATCH), int(min(max_bytes or 0, MOST_BYTES))


def _check_room(run: Run, model: Any) -> None:
    """By the weights alone, before the optimizer's trial copies them. The stager checks the rest later."""
    parameters = model.parameters() if isinstance(model, nn.Module) else ()
    nbytes = sum(p.numel() * p.element_size() for p in parameters if not nn.parameter.is_lazy(p))
    if error := divide_trainer_node(run.config, machine_bytes(), Models(0, nbytes, trainers=1)).error:
        raise HeadraceError(error)
