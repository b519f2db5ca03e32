"""The peer's loop for a layered model whose trainers may be killed.

The survivors keep their processes and their state. They wait for the dead trainer's successor, form a new
process group, and send it the weights and Adam's moments. So a kill undoes no version, and no checkpoint is
written or read, which is more than `torchrun` gives.
"""

import gc
import time
from typing import Any

import torch
from torch import Tensor, distributed, nn

from benchmarks.harness import layered
from benchmarks.harness.gloo import choose_congestion_control, wrap_in_ddp
from benchmarks.harness.layered_trainer import RATE, Learner
from benchmarks.harness.records import Desk, Notebook, Ready
from benchmarks.sst.layered import sized
from benchmarks.sst.restarts import POLL_S, Batches, Roll


class _HandOver(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, loss: Tensor, gradients: list[Tensor], *_: nn.Parameter) -> Tensor:
        context.gradients = gradients
        return loss.clone()

    @staticmethod
    def backward(context: Any, _: Tensor) -> Any:
        gradients = tuple(context.gradients)
        context.gradients.clear()  # or autograd would copy each
        return None, None, *gradients


class _AtStep(nn.Module):
    """DDP hears of gradients only through autograd. This works them all out, and then hands them over."""

    def __init__(self, model: nn.Module) -> None:
        super().__init__()
        self.model = model

    def forward(self, targets: Tensor) -> Tensor:
        loss, weights = self.model(targets), list(self.model.parameters())
        return _HandOver.apply(loss.detach(), list(torch.autograd.grad(loss, weights)), *weights)


def with_elastic_ddp(desk: Desk, number: int, notebook: Notebook, batches: Batches, learner: Learner) -> None:
    workload, roll = desk.workload(), Roll(desk)
    model = _AtStep(learner.model) if workload.training.at_step else learner.model
    learner.backward = Tensor.backward
    state = _state_of(learner)

    def train(group: int) -> None:
        meet = f"file://{desk.directory}/gloo-{group}"
        ddp = wrap_in_ddp(model, workload.peer.gloo, meet, number, workload.training.trainers)
        version = _catch_up(state, layered.count_updates(learner.model, RATE))
        if group == 1:
            learner.warm_up(ddp)
        choose_congestion_control(workload.peer.gloo.congestion_control)
        notebook.write(Ready(number))
        for batch in batches:
            try:
                learner.compute(ddp, version, *sized(batch, workload))
            except RuntimeError:
                learner.note_step("missed", None)
                raise
            learner.optimizer.step()
            learner.optimizer.zero_grad()
            version += 1
            learner.note_step("applied", version)

    while True:
        group = _await_everybody(roll, number)
        try:
            train(group)
        except RuntimeError:
            if roll.group == group:  # nobody was killed
                raise
        # The group's sockets close with its last reference, which tells those who still wait in a sum.
        learner.optimizer.zero_grad()
        if distributed.is_initialized():
            distributed.destroy_process_group()
        gc.collect()


def _await_everybody(roll: Roll, number: int) -> int:
    while True:
        roll.awaits[number] = group = roll.group
        if (roll.awaits == group).all() and not roll.held.any():
            return group
        time.sleep(POLL_S)


def _state_of(learner: Learner) -> list[Tensor]:
    """Gives Adam its state now, so that there is room to receive another's."""
    tensors = []
    for weight in learner.model.weights:
        own = {"step": torch.zeros(())} | {key: torch.zeros_like(weight) for key in ("exp_avg", "exp_avg_sq")}
        learner.optimizer.state[weight] = own
        tensors += [weight.detach(), *own.values()]
    return tensors


def _catch_up(state: list[Tensor], own_version: int) -> int:
    """A trainer with the newest version sends its state to each that lacks it. Returns that version."""
    rank, versions = distributed.get_rank(), torch.zeros(distributed.get_world_size(), dtype=torch.int64)
    versions[rank] = own_version
    distributed.all_reduce(versions)
    source = int(versions.argmax())
    behind = (versions < versions[source]).nonzero().flatten().tolist()
    transfers = []
    if rank == source:
        transfers = [distributed.isend(t, to, tag=tag) for to in behind for tag, t in enumerate(state)]
    elif rank in behind:
        transfers = [distributed.irecv(t, source, tag=tag) for tag, t in enumerate(state)]
    for transfer in transfers:
        transfer.wait()
    return int(versions[source])
