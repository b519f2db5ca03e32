"""The harness's model under DistributedDataParallel on Gloo.

The harness works out its gradient without autograd. DDP only hears of gradients through autograd, so they
are handed to it by a backward pass that computes nothing.
"""

from typing import Any

import torch
from torch import distributed, nn

from benchmarks.harness.model import Learner
from benchmarks.harness.records import Desk


class _Known(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, loss: torch.Tensor, gradients: list[torch.Tensor], *_: nn.Parameter) -> Any:
        context.gradients = gradients
        return loss.clone()

    @staticmethod
    def backward(context: Any, _: torch.Tensor) -> Any:
        return None, None, *context.gradients


class _Loss(nn.Module):
    def __init__(self, learner: Learner) -> None:
        super().__init__()
        self.model, self._learner = learner.model, learner

    def forward(self) -> torch.Tensor:
        loss, parameters = self._learner.backward(), list(self.model.parameters())
        # Fresh views, which autograd may take over without a copy.
        gradients = [parameter.grad.detach() for parameter in parameters]
        self.model.zero_grad()
        return _Known.apply(loss, gradients, *parameters)


class Replica(Learner):
    def __init__(self, desk: Desk, name: str, number: int) -> None:
        workload = desk.workload()
        torch.set_num_threads(1)
        super().__init__(workload.training.parameters, workload.seed, name)
        distributed.init_process_group(
            "gloo", f"file://{desk.directory}/gloo", rank=number, world_size=workload.training.trainers
        )
        # Naming the size gives one bucket, not a small first one and the rest.
        self.compute = nn.parallel.DistributedDataParallel(
            _Loss(self), bucket_cap_mb=25, gradient_as_bucket_view=True
        )

    def step(self, loss: torch.Tensor) -> None:
        loss.backward()
        self.optimizer.step()
