"""A replica's optimizer and scheduler: how they are stepped, saved and loaded."""

from contextlib import nullcontext
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.optim import Optimizer

from headrace.core.hashing import usable_threads
from headrace.trainer.gradients.gradients import Gradients
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.hyperparameters import Hyperparameters
from headrace.trainer.optimizer.schedulers import Scheduling
from headrace.trainer.optimizer.sweep import Sweep
from headrace.trainer.state.step_hooks import NO_HOOKS, StepHooks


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
        self._model, self.optimizer, self.scheduler = model, optimizer, scheduler
        self.parameters, self.gradients, self._clip_norm = parameters, gradients, clip_norm
        self.hides_mean = type(gradients) is Gradients  # it never becomes a `.grad` that the script can reach
        self.scheduling = Scheduling(scheduler, self._loaded_apart)
        self.hyperparameters = Hyperparameters(
            optimizer, self.scheduling, restart_schedule, clip_norm=clip_norm, ema_decay=ema_decay
        )

    def tensors(self) -> list[Tensor]:
        return [*self.parameters, *self._model.buffers()]

    def _loaded_apart(self) -> list[object]:
        groups = self.optimizer.param_groups
        rates = [value for group in groups for value in group.values() if isinstance(value, Tensor)]
        return [*self.tensors(), *groups, *rates]

    def step_optimizer(self, vector: NDArray[Any], hooks: StepHooks = NO_HOOKS) -> list[tuple[Tensor, int]]:
        """Returns the tensors that it has hashed on the way, if any, with their hashes."""
        optimizer, gradients = self.optimizer, self.gradients
        try:
            read_only = not hooks and optimizing.only_reads_gradients(optimizer)
            may_split = torch.get_num_threads() > 1 and optimizing.is_thread_proof(optimizer)
            with optimizing.as_written(), nullcontext() if may_split else optimizing.on_one_thread():
                if not (read_only and self.hides_mean):  # any thread could write to a parameter's own `.grad`
                    gradients.install(vector, self._clip_norm, read_only)
                    hooks.step(optimizer)
                elif sweep := Sweep.plan(optimizer, gradients.used_in(vector), gradients.torch_dtype):
                    vars(optimizer)["_opt_called"] = True  # or a scheduler warns that it came first
                    return sweep.run(gradients.piece_reader(vector, self._clip_norm), usable_threads())
                else:
                    optimizing.step_stand_ins(optimizer, gradients.stand_ins(vector, self._clip_norm))
            return []
        finally:
            self.clear_gradients()  # or a backward pass could add to the stager's own copy of the mean

    def step_scheduler(self, loss: float) -> None:
        self.scheduling.step(loss)
        self.hyperparameters.note(self.optimizer, self.scheduling)
        self.hyperparameters.count_update()

    def clear_gradients(self) -> None:
        for parameter in self.parameters:
            parameter.grad = None

    def adopt(self) -> bool:
        """See `Hyperparameters.adopt`."""
        return self.hyperparameters.adopt(self.optimizer, self.scheduling)

    def state(self) -> dict[str, Any]:
        optimizer = dict(self.optimizer.state_dict())
        if isinstance(state := optimizer.get("state"), dict):  # merely looking one up makes an empty entry
            optimizer["state"] = {k: v for k, v in state.items() if not isinstance(v, dict) or v}
        return {"optimizer": optimizer, **self.hyperparameters.state(self.scheduling)}

    def check(self, state: dict[str, Any]) -> None:
        """Raises if `load` would refuse this state."""
        self.hyperparameters.must_restart(state, self.scheduling)

    def load(self, state: dict[str, Any]) -> None:
        self.hyperparameters.load(state, self.optimizer, self.scheduling)
