"""A replica's optimizer and scheduler: how they are stepped, saved and loaded."""

from contextlib import AbstractContextManager, nullcontext
from typing import Any

from numpy.typing import NDArray
from torch import Tensor, nn
from torch.optim import Optimizer

from headrace.trainer.gradients.gradients import Gradients
from headrace.trainer.optimizer import optimizing, schedulers
from headrace.trainer.optimizer.hyperparameters import Hyperparameters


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
    ) -> None:
        """`parameters` are the model's, and any others that the optimizer has. Call `take_settings` next."""
        self._model, self.optimizer, self.scheduler = model, optimizer, scheduler
        self.parameters, self.gradients = parameters, gradients
        self._clip_norm, self._ema_decay = clip_norm, ema_decay
        self._thread_proof = optimizing.is_thread_proof(optimizer)

    def take_settings(self) -> None:
        """The optimizer's and the scheduler's present ones become the script's."""
        model, optimizer, scheduler, parameters = self._model, self.optimizer, self.scheduler, self.parameters
        inside = len([*model.parameters()])
        outside = parameters[inside:]
        self._links = schedulers.Links(
            scheduler,
            optimizer.param_groups,
            lambda: [*model.parameters(), *model.buffers(), *outside, *optimizer.param_groups],
        )
        self.hyperparameters = Hyperparameters(
            optimizer, scheduler, clip_norm=self._clip_norm, ema_decay=self._ema_decay
        )

    def step_optimizer(self, vector: NDArray[Any]) -> None:
        try:
            self.gradients.install(vector, self._clip_norm, optimizing.only_reads_gradients(self.optimizer))
            with optimizing.as_written(), nullcontext() if self._thread_proof else optimizing.on_one_thread():
                self.optimizer.step()
        finally:
            self.clear_gradients()  # or a backward pass could add to the stager's own copy of the mean

    def step_scheduler(self, loss: float) -> None:
        optimizing.step_scheduler(self.scheduler, loss)
        self.hyperparameters.note(self.optimizer, self.scheduler)
        self.hyperparameters.scheduler_steps += 1

    def clear_gradients(self) -> None:
        for parameter in self.parameters:
            parameter.grad = None

    def adopt(self) -> bool:
        """See `Hyperparameters.adopt`."""
        if self.hyperparameters.are_in_force:
            return False
        with self._links.kept():
            has_grown = self.hyperparameters.adopt(self.optimizer, self.scheduler)
        self._links.give_back(self.hyperparameters.unexchanged)
        return has_grown

    def noting_exchanges(self) -> AbstractContextManager[None]:
        return self.hyperparameters.noting_exchanges(self.optimizer, self.scheduler)

    def state(self) -> dict[str, Any]:
        optimizer = dict(self.optimizer.state_dict())
        if isinstance(state := optimizer.get("state"), dict):  # merely looking one up makes an empty entry
            optimizer["state"] = {k: v for k, v in state.items() if not isinstance(v, dict) or v}
        return {"optimizer": optimizer, **self.hyperparameters.state(self.scheduler)}

    def load(self, state: dict[str, Any]) -> None:
        with self._links.kept():
            self.hyperparameters.load(state, self.optimizer, self.scheduler)
        self._links.give_back(self.hyperparameters.unexchanged)
