"""A replica's optimizer and scheduler: how they are stepped, saved and loaded."""

from contextlib import AbstractContextManager, nullcontext
from itertools import chain, compress
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.optim import Optimizer

from headrace.trainer.gradients.gradients import Gradients, MeanReader
from headrace.trainer.gradients.private_mean import PrivateMean
from headrace.trainer.loop.costly_lines import CostlyLines
from headrace.trainer.optimizer import optimizing, sweep
from headrace.trainer.optimizer.draws import drawing_from
from headrace.trainer.optimizer.hyperparameters import Hyperparameters
from headrace.trainer.optimizer.schedulers import Scheduling
from headrace.trainer.optimizer.shared_settings import SharedSettings
from headrace.trainer.state.overflow import OverflowCheck
from headrace.trainer.state.step_hooks import NO_HOOKS, StepHooks


class StepGuard:
    """What a replica does around the optimizer's step. In a trial it is nothing."""

    def around_hooks(self) -> AbstractContextManager[None]:
        """For those that come before the step, and may write to anything."""
        return nullcontext()

    def step_first(self, planned: list[sweep.Swept], mean: MeanReader | None) -> list[sweep.Pass]:
        """Before anything else is written. It may step some of the planned parameters, and returns those."""
        return []

    def after_step(self, hashed: list[tuple[Tensor, int]], hooks_follow: bool) -> None:
        """With the tensors that the kernel has written, and their hashes."""


UNGUARDED = StepGuard()


class Stepping:
    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer,
        scheduler: Any,
        parameters: list[Tensor],
        gradients: Gradients,
        clip_norm: float | None,
        ema_decay: float | None,
        restart_schedule: int = 0,
        has_hooks: bool = False,
    ) -> None:
        """`parameters` are the model's, and any others that the optimizer has."""
        self.model, self.optimizer, self.scheduler = model, optimizer, scheduler
        self.parameters, self.gradients, self._clip_norm = parameters, gradients, clip_norm
        self.hides_mean = type(gradients) is Gradients  # it never becomes a `.grad` that the script can reach
        self.may_sweep = self.hides_mean and gradients.torch_dtype is torch.float32
        self.generator = torch.Generator()  # for whatever the script's code draws in a step
        self.costs = CostlyLines()
        self.overflow = OverflowCheck(gradients.parameters, optimizer, has_hooks)
        self._shared = SharedSettings(optimizer)
        self.scheduling = Scheduling(scheduler, self._loaded_apart, self.generator)
        self.hyperparameters = Hyperparameters(
            optimizer, self.scheduling, restart_schedule, clip_norm=clip_norm, ema_decay=ema_decay
        )

    def tensors(self) -> list[Tensor]:
        return [*self.parameters, *self.model.buffers()]

    def _loaded_apart(self) -> list[object]:
        groups = self.optimizer.param_groups
        rates = [value for group in groups for value in group.values() if isinstance(value, Tensor)]
        return [*self.tensors(), *groups, *rates]

    def sweeps_between(self, hooks: StepHooks) -> bool:
        """Whether the next step has hooks, and the kernel is likely to make it between them."""
        optimizer, trained = self.optimizer, self.gradients.parameters
        has_hooks = hooks or any(optimizing.step_hook_tables(optimizer))
        return bool(has_hooks and self.may_sweep and sweep.takes_most(optimizer, trained))

    def step_optimizer(
        self, vector: NDArray[Any], hooks: StepHooks = NO_HOOKS, guard: StepGuard = UNGUARDED
    ) -> None:
        optimizer, gradients = self.optimizer, self.gradients
        may_split = torch.get_num_threads() > 1 and optimizing.is_thread_proof(optimizer)
        try:
            with optimizing.as_written(), nullcontext() if may_split else optimizing.on_one_thread():
                if not hooks and self.hides_mean and optimizing.only_reads_gradients(optimizer):
                    self._step_unseen(vector, guard)
                elif self.sweeps_between(hooks):
                    gradients.lend(vector, self._clip_norm, isinstance(vector, PrivateMean))
                    self._sweep_between(vector, hooks, guard)
                else:  # any thread could write to a parameter's own `.grad`
                    with self._timing_pytorch():
                        guard.step_first([], None)
                        self._step_as_written(vector, hooks)
        finally:
            self.clear_gradients()  # or a backward pass could add to the stager's own copy of the mean
            gradients.end_loan()

    def _timing_pytorch(self) -> AbstractContextManager[None]:
        obstacle = sweep.obstacle(self.optimizer, self.gradients.parameters) if self.hides_mean else ""
        return self.costs.timing(
            obstacle and f"the optimizer's step, which is not in one pass because of {obstacle}"
        )

    def _step_as_written(self, vector: NDArray[Any], hooks: StepHooks) -> None:
        optimizer = self.optimizer
        read_only = not hooks and optimizing.only_reads_gradients(optimizer)
        self.gradients.install(vector, self._clip_norm, read_only)
        may_draw = hooks or optimizing.has_step_hooks(optimizer) or not optimizing.is_pytorchs_own(optimizer)
        with (
            drawing_from(self.generator) if may_draw else nullcontext(),
            self._shared.settling_doubts(),
            self.overflow.watching_calls(),
        ):
            hooks.step(optimizer)

    def _step_unseen(self, vector: NDArray[Any], guard: StepGuard) -> None:
        """No `.grad` is set. The optimizer itself steps the parameters that the kernel cannot."""
        optimizer, gradients = self.optimizer, self.gradients
        used = gradients.flags_in(vector).nonzero()[0].tolist()
        planned = sweep.plan(optimizer, gradients.parameters, used if self.may_sweep else ())
        if not (numbers := planned.numbers):
            with self._timing_pytorch():
                guard.step_first([], None)
                optimizing.step_stand_ins(optimizer, gradients.stand_ins(vector, self._clip_norm))
            return
        mean = gradients.piece_reader(vector, self._clip_norm)
        hashed = self._sweep(planned, mean, guard)
        if rest := {*used}.difference(numbers):
            stand_ins = {gradients.parameters[number]: gradients.stand_in(number, mean) for number in rest}
            optimizing.step_stand_ins(optimizer, stand_ins)
        vars(optimizer)["_opt_called"] = True  # or a scheduler warns that it came first
        guard.after_step(hashed, hooks_follow=False)

    def _sweep_between(self, vector: NDArray[Any], hooks: StepHooks, guard: StepGuard) -> None:
        """The step is planned from all that the first hooks have left, so they may write as they like."""
        optimizer, trained = self.optimizer, self.gradients.parameters
        with self._shared.settling_doubts():
            with (
                guard.around_hooks() if hooks.any_before(optimizer) else nullcontext(),
                drawing_from(self.generator),
            ):
                args, kwargs = call = hooks.run_before(optimizer, self.costs)
            grads = {n: grad for n, p in enumerate(trained) if (grad := p.grad) is not None}
            are_plain = sweep.which_are_plain([trained[n] for n in grads], [*grads.values()])
            plain = dict(compress(grads.items(), are_plain))
            is_usual = len(args) == 1 and not kwargs and optimizing.has_stock_step(optimizer)
            planned = sweep.plan(optimizer, trained, plain if is_usual else (), plain.values())
            with self.overflow.watching_step():
                hashed = self._sweep(planned, sweep.reader_of(plain, vector), guard)
                for number in planned.numbers:
                    trained[number].grad = None
                with (
                    nullcontext() if is_usual else drawing_from(self.generator),
                    optimizing.hooks_suspended(optimizer),
                ):
                    optimizer.step(*args[1:], **kwargs)
            for number in planned.numbers:
                trained[number].grad = plain[number]
            guard.after_step(hashed, hooks.any_after(optimizer))
            with drawing_from(self.generator):
                hooks.run_after(optimizer, call, self.costs)

    def _sweep(
        self, planned: sweep.SweepPlan, mean: MeanReader, guard: StepGuard
    ) -> list[tuple[Tensor, int]]:
        """Returns the tensors that it has written and hashed, with their hashes."""
        large, small = planned
        passes = guard.step_first(large, mean)
        done = {each.swept.number for each in passes}
        passes += sweep.step_in_place((each for each in large if each.number not in done), mean)
        for some in small:
            sweep.step_small(some, mean)
        # So that a graph from before the step raises. PyTorch's fused steps do not count their writes.
        counted = [each.written for each in large if not each.is_fused]
        columns = [column for each in small if not each.is_fused for column in each.written]
        torch.autograd.graph.increment_version([*chain(*counted, *columns)])
        if counts := [each.steps for each in large if each.steps is not None]:
            torch._foreach_add_(counts, 1)
        return [
            hashed
            for each in passes
            for hashed in zip(each.swept.written, each.hashes(of_result=True), strict=True)
        ]

    def step_scheduler(self, loss: float) -> None:
        self.scheduling.step(loss)
        self.hyperparameters.note(self.optimizer, self.scheduling)
        self.hyperparameters.count_update()

    def clear_gradients(self) -> None:
        for parameter in self.parameters:
            parameter.grad = None

    def adopt(self) -> None:
        """See `Hyperparameters.adopt`."""
        self._shared.rejoin_settings(self.hyperparameters.adopt(self.optimizer, self.scheduling))

    def state(self) -> dict[str, Any]:
        optimizer = dict(self.optimizer.state_dict())
        if isinstance(state := optimizer.get("state"), dict):  # merely looking one up makes an empty entry
            optimizer["state"] = {k: v for k, v in state.items() if not isinstance(v, dict) or v}
        return {"optimizer": optimizer, **self.hyperparameters.state(self.scheduling)}

    def saved(self) -> dict[str, Any]:
        """The state, with a note for `load` that is in no digest."""
        return self.state() | {"shared_settings": self._shared.in_place()}

    def check(self, state: dict[str, Any]) -> None:
        """Raises if `load` would refuse this state."""
        self.hyperparameters.must_restart(state, self.scheduling)

    def load(self, state: dict[str, Any]) -> None:
        optimizing.load_optimizer(self.optimizer, state["optimizer"])
        self._shared.rejoin(state.get("shared_settings"))
        self.hyperparameters.load(state, self.optimizer, self.scheduling)
