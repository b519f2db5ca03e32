"""A replica's optimizer and scheduler: how they are stepped, saved and loaded."""

from collections.abc import Callable
from contextlib import nullcontext
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.optim import Optimizer

from headrace.trainer.gradients.gradients import Gradients, MeanReader
from headrace.trainer.optimizer import optimizing, sweep
from headrace.trainer.optimizer.draws import drawing_from
from headrace.trainer.optimizer.hyperparameters import Hyperparameters
from headrace.trainer.optimizer.schedulers import Scheduling
from headrace.trainer.optimizer.shared_settings import SharedSettings
from headrace.trainer.state.step_hooks import NO_HOOKS, StepHooks

# It is called before anything is written. It may step some of the planned parameters, and returns those.
StepFirst = Callable[[list[sweep.Swept], MeanReader | None], list[sweep.Pass]]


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
    ) -> None:
        """`parameters` are the model's, and any others that the optimizer has."""
        self.model, self.optimizer, self.scheduler = model, optimizer, scheduler
        self.parameters, self.gradients, self._clip_norm = parameters, gradients, clip_norm
        self.hides_mean = type(gradients) is Gradients  # it never becomes a `.grad` that the script can reach
        self.may_sweep = self.hides_mean and gradients.torch_dtype is torch.float32
        self.generator = torch.Generator()  # for whatever the script's code draws in a step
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

    def step_optimizer(
        self, vector: NDArray[Any], hooks: StepHooks = NO_HOOKS, step_first: StepFirst = lambda *_: []
    ) -> list[tuple[Tensor, int]]:
        """Returns the tensors that it has hashed on the way, if any, with their hashes."""
        optimizer, gradients = self.optimizer, self.gradients
        try:
            read_only = not hooks and optimizing.only_reads_gradients(optimizer)
            may_split = torch.get_num_threads() > 1 and optimizing.is_thread_proof(optimizer)
            planned = self._plan(vector) if read_only and self.may_sweep else []
            mean = gradients.piece_reader(vector, self._clip_norm) if planned else None
            stepped = step_first(planned, mean)
            with optimizing.as_written(), nullcontext() if may_split else optimizing.on_one_thread():
                if mean:
                    return self._sweep(vector, mean, planned, stepped)
                if read_only and self.hides_mean:
                    optimizing.step_stand_ins(optimizer, gradients.stand_ins(vector, self._clip_norm))
                else:  # any thread could write to a parameter's own `.grad`
                    gradients.install(vector, self._clip_norm, read_only)
                    has_hooks = hooks or optimizing.has_step_hooks(optimizer)
                    may_draw = has_hooks or not optimizing.is_pytorchs_own(optimizer)
                    with (
                        drawing_from(self.generator) if may_draw else nullcontext(),
                        self._shared.settling_doubts(),
                    ):
                        hooks.step(optimizer)
            return []
        finally:
            self.clear_gradients()  # or a backward pass could add to the stager's own copy of the mean

    def _plan(self, vector: NDArray[Any]) -> list[sweep.Swept]:
        flags = self.gradients.flags_in(vector).tolist()
        return [each for each in sweep.plan(self.optimizer, self.gradients.parameters) if flags[each.number]]

    def _sweep(
        self, vector: NDArray[Any], mean: MeanReader, planned: list[sweep.Swept], stepped: list[sweep.Pass]
    ) -> list[tuple[Tensor, int]]:
        """The optimizer itself steps the parameters that are not planned."""
        gradients, done = self.gradients, {each.swept.number for each in stepped}
        passes = stepped + sweep.step_in_place((each for each in planned if each.number not in done), mean)
        # So that a graph from before the step raises. PyTorch's fused steps do not count their writes.
        torch.autograd.graph.increment_version([t for s in planned if not s.is_fused for t in s.written])
        if counts := [each.steps for each in planned if each.steps is not None]:
            torch._foreach_add_(counts, 1)
        used = gradients.flags_in(vector).nonzero()[0].tolist()
        if rest := {*used}.difference(each.number for each in planned):
            stand_ins = {gradients.parameters[number]: gradients.stand_in(number, mean) for number in rest}
            optimizing.step_stand_ins(self.optimizer, stand_ins)
        vars(self.optimizer)["_opt_called"] = True  # or a scheduler warns that it came first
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
