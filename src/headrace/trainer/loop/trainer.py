"""`headrace.Trainer`: the replica's state machine, driven by the user's loop over a link to its stager.

There is no thread. Between the user's calls nothing happens here, and nobody waits for it. This file has the
public calls. Below it, each using only those after it, are supply.py, leaving.py, link.py and parts.py.
"""

import functools
import os
import random
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NoReturn

import torch
from torch import nn

from headrace.core.errors import HeadraceError
from headrace.core.host import new_id
from headrace.core.monitoring.measures import Means, Measures
from headrace.core.settings.memory_budget import Models, divide_trainer_node
from headrace.core.settings.run import Run, check_settled, node_name
from headrace.core.stored.records import Decision
from headrace.protocol.replica import Outcome
from headrace.trainer.batch import Batch, Placement
from headrace.trainer.device import Device
from headrace.trainer.gradients.scaling import Scaling
from headrace.trainer.loop import ending, signals
from headrace.trainer.loop.access import OTHER_PROCESS
from headrace.trainer.loop.accumulation import Accumulator
from headrace.trainer.loop.driver import Evaluator, ReplicaDriver
from headrace.trainer.loop.evaluation import Evaluate, evaluator_for
from headrace.trainer.loop.leaving import Closer
from headrace.trainer.loop.link import LOOK_UP_S, StagerLink
from headrace.trainer.loop.metrics import measures_of, weight_size
from headrace.trainer.loop.modes import outside_modes
from headrace.trainer.loop.outstanding import Outstanding
from headrace.trainer.loop.own_weights import OwnWeights
from headrace.trainer.loop.parts import Parts
from headrace.trainer.loop.random_states import RandomStates
from headrace.trainer.loop.supply import BatchSupply, batch_limits
from headrace.trainer.loop.tracing import Tracer, with_spans
from headrace.trainer.optimizer.progress import refuse_unknown_length
from headrace.trainer.optimizer.schedulers import parts_of
from headrace.trainer.state.step_hooks import StepHook, StepHooks
from headrace.trainer.team.alone import Team
from headrace.trainer.team.tensors import number_in
from headrace.transport.logs import offer_logging
from headrace.transport.machine import MEETING_VARIABLE, dump_no_memory, machine_bytes

LONGEST_NAME = 256


class Trainer:
    """Trains one copy of a model on the run's samples, in step with all the other trainers.

    Loop over `batches`. For each batch call `backward` and then `step`, or else `skip`; until then the batch
    is *outstanding*. All trainers start from one trainer's weights and buffers, as they are when its loop
    begins.

    The constructor takes a few trial steps, with the optimizer's hooks suspended, and undoes them. It refuses
    an optimizer that is not reproducible, and any `state_dict` that only pickling could save.

    Args:
        model: A `torch.nn.Module`, already on its device, and divided or wrapped only for a team.
        optimizer: Its optimizer. From now on, only `step` may step it.
        scheduler: A learning-rate scheduler, which is stepped with each version.
        mesh: From `headrace.team_mesh`, if this trainer is one of a team that holds the model between them.
        clip_norm: Clip the mean gradient to this norm.
        ema_decay: Keep a moving average of the weights, with this decay: see `ema_state_dict`.
        averaged_buffers: Your own buffers that are statistics of the batches, each with how the trainers'
            values are combined: `"mean"`, `"max"` or `"min"`, as in `{"peak": "max", "*.codebook": "mean"}`.
            The names are those of `model.named_buffers()`; `*` matches anything. The buffers of PyTorch's
            layers and of `RunningNorm` need no naming. Any other is like a weight: only `step` may change it.
        before_step: Called with the optimizer just before each of its steps, when `.grad` is the mean.
        after_step: Likewise, just after. These two may change the gradients, the model and the optimizer,
            and must change nothing else, since an update may be computed twice.
        scaler: A `torch.amp.GradScaler`, which `step` then owns too. A gradient that overflows is missed.
        step_ahead: Step the optimizer during the backward pass, into a hidden copy. It is faster for a large
            model on a CPU, and takes more memory. Only a stock Adam, AdamW or SGD gains from it.
        copy_on_host: Keep the copy of the state in the host's memory, though the GPU has room for it. That
            leaves the room to batches, and costs a trip over the bus at every version.
        restart_schedule: On a resume, begin this script's schedule as it is built, with the run's weights and
            moments. That happens once, however often the script is run. Another number does it again.
        replace_weights: Make this script's weights, optimizer and scheduler the run's next version, in place
            of what it has trained. That happens once, however often the script is run. A higher number does
            it again.
        fetch_to_device: If the model is on a GPU, so are its batches, unless this is false.
        on_version: Called as `on_version(version, how)` whenever the model has moved to another version.
            `how` is `"update"`, which is always by +1, or `"load"`, for a snapshot on joining, rejoining or a
            restore.
        evaluate: Called with a batch of held-out samples, and returns the loss on it, or a dictionary of
            scores with that as `"loss"`.
        run: The run's directory. The default is `HEADRACE_RUN`.
        node: The name of the stager's node. The default is `HEADRACE_NODE`, or the host name.
        name: For people to read; it need not be unique. The default is `HEADRACE_NAME`.

    Attributes:
        id (int): Names this process in the ledger.
    """

    def __init__(
        self,
        model: Any,
        optimizer: Any,
        scheduler: Any = None,
        *,
        mesh: Any = None,
        clip_norm: float | None = None,
        # A moving average of the weights, for `export --ema`. Its gain was not measured. It is off because it
        # is one more copy of the weights to hold and save: set it if you would in plain PyTorch. See
        # journal/habits.md.
        ema_decay: float | None = None,
        averaged_buffers: Mapping[str, str] | None = None,
        before_step: StepHook | None = None,
        after_step: StepHook | None = None,
        scaler: Any = None,
        # With 25 M parameters the median version took 604 ms in place of 614. It is off because it lost with
        # 1 M (91 against 81), and takes three more copies of the model. Turn it on for a large model on a CPU
        # with cores and memory to spare. See journal/early-step.md and journal/stepping-ahead.md.
        step_ahead: bool = False,
        # Leaves a GPU 12 bytes a parameter more for batches, with Adam. It is off because those bytes then
        # cross the bus at every version. Turn it on if a batch fits only so. See journal/round-end.md.
        copy_on_host: bool = False,
        restart_schedule: bool | int = False,
        replace_weights: bool | int = False,
        fetch_to_device: bool = True,
        on_version: Callable[[int, str], None] | None = None,
        evaluate: Evaluate | None = None,
        run: str | os.PathLike[str] | None = None,
        node: str | None = None,
        name: str | None = None,
    ) -> None:
        self._run, node = Run.open(run), node_name(node)
        check_settled(self._run)
        dump_no_memory()
        if step_ahead and mesh is not None:
            raise HeadraceError("A team steps its weights where they are: pass step_ahead=False.")
        self._team = team = _team_on(mesh)
        self.id, model = team.agree(lambda: new_id(random.SystemRandom())), team.module_of(model)
        config = self._run.config
        _check_room(self._run, model)
        self._replica = replica = team.replica(
            model,
            optimizer,
            scheduler,
            clip_norm,
            config.training.wire_dtype,
            step_ahead,
            ema_decay,
            restart_schedule,
            averaged_buffers,
            StepHooks(before_step, after_step),
        )
        replica.reserve_copy(copy_on_host)
        self._unchecked_schedulers = parts_of(scheduler)
        scaling = None if scaler is None else Scaling(scaler, optimizer, team.any)
        placement = replica.device.placement if fetch_to_device else Placement
        name = str(name or os.environ.get("HEADRACE_NAME") or f"{node}/{os.getpid()}")[:LONGEST_NAME]
        offer_logging("trainer", f"{name}@{node}")
        tracer = Tracer(lambda: self.version)
        replica.trace_hooks(tracer.recorder)
        evaluator = evaluator_for(model, evaluate, config.training)
        self._driver = driver = ReplicaDriver(
            self.id,
            name,
            with_spans(replica, tracer.recorder),
            team.now,
            lambda ref, memory: team.batch(ref, memory, config, placement()),
            on_version and functools.partial(self._call_on_version, on_version),
            evaluator and Evaluator(evaluator.every, functools.partial(self._score, model, evaluator)),
            self._poll,
        )
        self._access, self._outstanding = team.access, Outstanding(replica, driver, scaling)
        own_weights = OwnWeights(self._run, model, optimizer, replica, replace_weights)
        driver.prepare_offer, driver.goes_by = own_weights.prepare_offer, replica.goes_by
        driver.has_overflowed, driver.workplaces = replica.has_overflowed, replica.workplaces()
        if type(replica.device) is Device:  # an accelerator's work is not timed by the host's clock
            driver.costliest = replica.costs.worst
        self._parts = parts = Parts(
            self._run,
            node,
            replica,
            driver,
            scaling,
            self._access,
            self._outstanding,
            own_weights,
            tracer,
            team,
        )
        self._link = StagerLink(parts)
        self._leaving = Closer(parts, self._link, optimizer)
        self._supply = BatchSupply(parts, self._link, self._leaving)
        self._accumulator = (
            None if mesh is not None else Accumulator(parts, optimizer, scaler, model.modules())
        )

    @property
    def version(self) -> int:
        """The version that the model holds; -1 before there is one."""
        return self._parts.version

    @property
    def committed(self) -> int:
        """The version of the latest checkpoint; -1 before there is one."""
        return self._driver.committed

    @property
    def is_main(self) -> bool:
        """Whether this is the one trainer that should log and save. False while its node is cut off."""
        driver, named = self._driver, self._decision.main
        if not self._team.is_captain or driver.machine.missed_the_end or named not in (0, self.id):
            return False
        # A snapshot names nobody, as when a validation has outlasted the log or the run. Its stager knows.
        return self._link.is_still_main(self.id, driver.lease_until if named else driver.granted_until)

    @property
    def metrics(self) -> dict[str, float]:
        """The `loss` and your metrics, averaged over this version. Empty if it came as a snapshot."""
        decision = self._decision
        return dict([("loss", 0.0), *decision.metrics], loss=decision.loss) if decision.samples else {}

    @property
    def _decision(self) -> Decision:
        """A blank one if the version came as a snapshot."""
        decision = self._driver.machine.decision
        return decision if decision and decision.version == self.version else Decision(self.version)

    def ema_state_dict(self) -> dict[str, Any]:
        """A copy of the model's `state_dict`, with the moving average of each trained weight in its place."""
        return self._replica.state.averaged()

    def batches(self, size: int, max_bytes: int | None = None, *, exact: bool = False) -> Iterator[Batch]:
        """Batches of at most `size` samples and `max_bytes` bytes, until the stream has been used up.

        The model then holds the run's final version, or else this raises `HeadraceError`. It also ends once
        the trainer is closed.

        A sample that is larger than `max_bytes` comes alone. With ragged samples, give a generous `size` and
        let the bytes be the limit. A batch is also cut short if this trainer would otherwise finish more than
        a tenth later than the others, or if it would not fit in `staging.memory_mb`. What does not fit goes
        in a later batch, so large samples are used as often as small ones.

        With `exact`, every batch has `size` samples, so a compiled model is compiled once. None is then cut
        for a slow trainer. A batch that cannot be filled otherwise repeats some of its samples, as replays.

        In a team, the limits are for each trainer along the mesh's `"data"`, and each gets its own rows.
        """
        limits = batch_limits(size, max_bytes, exact)
        self._access.check_open()
        return self._supply.loop(self._supply.batches(limits))

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def backward(self, loss: Any, batch: Batch | None = None, **options: Any) -> None:
        """As `loss.backward(**options)`. In a team it first weights the loss by this trainer's rows.

        Args:
            loss: A mean over this trainer's rows. With a GradScaler, pass `scaler.scale(loss)`.
            batch: As for `step`.
        """
        with self._team.weighted(loss, self._outstanding.resolve(batch, "backward(loss, batch)")) as weighted:
            weighted.backward(**options)

    def accumulate(
        self, batch: Batch, loss_of: Callable[[Batch], Any], size: int, seconds: float | None = None
    ) -> float:
        """In place of `backward`: go through a batch in parts. Returns the mean loss, to pass to `step`.

        The gradient is the mean over the parts that were computed. `batch` is shortened to those, and its
        other samples go back to the buffer.

        Args:
            loss_of: Returns the mean loss of a part, which is a `Batch`. A GradScaler is applied for you.
            size: The samples in a part, unless the batch has fewer.
            seconds: Stop after about this long. By default it stops once the other trainers would have to
                wait, unless the batches are `exact` or packed. With `math.inf` it never stops early. The last
                parts may have as few as a quarter of `size`, unless the batches are `exact`.
        """
        if self._accumulator is None:
            raise HeadraceError("A team cannot use accumulate: call trainer.backward on each part's loss.")
        return self._accumulator.run(self._outstanding.resolve(batch, "accumulate"), loss_of, size, seconds)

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
        self._access.check_process()
        batch = self._outstanding.resolve(batch, "step(loss, batch)")
        replica, leaving, recorder = self._replica, self._leaving, self._parts.tracer.recorder
        refuse_unknown_length(self._unchecked_schedulers, self._run)
        self._unchecked_schedulers = []
        recorder.enter("step")
        if could_count := self._driver.could_count(batch):
            replica.require_gradient()
            replica.state.extras.refuse_change()
            batch._require_mask()
            self._team.complete_gradient(batch)
        elif not (replica.has_had_gradient() or self._access.is_closed):  # a close may cut `backward` short
            replica.refuse_no_gradient()
        if replica.device.may_be_busy():
            with leaving.loop_call():
                self._link.serve_device()
        value = number_in(loss)
        size = weight_size(replica.trained_parameters, self.version)
        measures = measures_of(metrics, len(batch), replica.state.buffers.new_records(), size)
        with leaving.loop_call("step"):
            self._outstanding.submit(batch, *self._team.mean(batch, value, measures), could_count)
            outcome = self._await_outcome()
            replica.has_dropped_gradient = False
        if leaving.failure:  # a step hook's `close` could not raise it, and the loop may end here
            raise leaving.failure
        recorder.enter("between steps")
        return outcome

    @outside_modes
    def skip(self, batch: Batch | None = None) -> None:
        """In place of `step`: clear the gradients, and have this batch's samples reported as `skipped`."""
        self._access.check_process()
        batch = self._outstanding.resolve(batch, "skip(batch)")
        with self._leaving.loop_call("skip"):
            if self._outstanding.loops_at_work:
                self._replica.note_pass()
            if not (self._access.is_closed or self._replica.is_mid_gradient()):
                self._replica.refuse_unshared_change()
            self._outstanding.put_down(batch, "skipped")
            self._replica.has_dropped_gradient = False
            self._supply.resume()

    def __getstate__(self) -> NoReturn:
        """A DataLoader whose workers are spawned, not forked, would send them the trainer this way."""
        raise HeadraceError(OTHER_PROCESS)

    def close(self, *, ok: bool = False) -> None:
        """Leave the run, as exiting does. A new `Trainer` may then join with the same model and optimizer.

        This may be the last replica, so it waits for its version to be committed, and raises `HeadraceError`
        if that cannot be done or takes longer than `training.leave_timeout_s`. At exit, the status is then 1.

        Any thread or signal handler may call it. A batch that the loop is computing is then `"missed"`, and
        the loop ends.

        Args:
            ok: A `close` with an exception at hand, as in an `except` or a `finally`, is a failure: a team's
                loops raise, and training on that it ends is cut short. `ok=True` says that it is none.
        """
        if ok:
            self._leaving.is_ok = True
            self._team.note_ok()
        self._leaving.close()

    def _await_outcome(self) -> Outcome:
        """If the gradient was applied, this also waits until the model holds that version."""
        access, leaving = self._access, self._leaving
        while (outcome := self._driver.outcome) is None:
            if access.has_left:
                raise leaving.failure or HeadraceError(
                    "This trainer was closed in a step: look its gradient up in the ledger."
                )
            if access.is_closed:
                leaving.leave()
            else:
                self._link.receive(LOOK_UP_S)
        self._supply.resume()
        if outcome.version and self.version < outcome.version:  # dismissed between the verdict and the update
            if access.is_closed:
                raise leaving.failure or ending.left_behind(outcome.version)
            leaving.take_final_version()
        return outcome

    def _poll(self) -> None:
        self._link.poll()

    def _call_on_version(self, on_version: Callable[[int, str], None], version: int, how: str) -> None:
        is_mid_gradient, is_called = self._outstanding.is_mid_gradient(), False
        try:
            with self._access.giving_way():
                is_called = True
                on_version(version, how)
        finally:
            if not is_called:  # a signal's handler raised first, and this version is not announced again
                with self._access.giving_way():
                    on_version(version, how)
        if not (is_mid_gradient or self._access.is_closed):  # another update may follow at once
            self._replica.refuse_unshared_change()

    def _score(self, model: Any, evaluator: Evaluator[Batch], batch: Batch) -> tuple[float, Means]:
        random_states = RandomStates(model)
        with self._access.giving_way():
            loss, scores = evaluator.score(batch)
        if self._team.shares_rows or self._team.data_size > 1:
            random_states.keep_alike(self._team.any)
        batch._require_mask()
        loss, pooled = self._team.mean(batch, loss, Measures(scores))
        return loss, pooled.metrics if pooled else ()


def _team_on(mesh: Any) -> Team:
    if mesh is None and MEETING_VARIABLE in os.environ:
        raise HeadraceError("This script was started as a team: pass the Trainer mesh=headrace.team_mesh().")
    if mesh is None:
        return Team()
    from headrace.trainer.team.teammate import Teammate  # importing FSDP takes a second

    return Teammate(mesh)


def _check_room(run: Run, model: Any) -> None:
    """By the weights alone, before the optimizer's trial copies them. The stager checks the rest later."""
    parameters = model.parameters() if isinstance(model, nn.Module) else ()
    nbytes = sum(p.numel() * p.element_size() for p in parameters if not nn.parameter.is_lazy(p))
    if error := divide_trainer_node(run.config, machine_bytes(), Models(0, nbytes, trainers=1)).error:
        raise HeadraceError(error)
