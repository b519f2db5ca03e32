"""What PyTorch's own wrappers leave undone of a team's mean gradient. It is done before each step."""

import torch
import torch.distributed as dist
from torch import Tensor
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor

from headrace.trainer.gradients.gradients import as_real
from headrace.trainer.team.boxes import distributed_like
from headrace.trainer.team.tensors import local


def spans_rows(tensor: Tensor, mesh: DeviceMesh) -> bool:
    """Whether it is distributed over trainers that get different rows of a batch."""
    if not isinstance(tensor, DTensor):
        return False
    by_place = mesh.mesh.movedim((mesh.mesh_dim_names or ()).index("data"), 0)
    holds = torch.isin(by_place.reshape(len(by_place), -1), tensor.device_mesh.mesh)
    return int(holds.any(1).sum()) > 1


def complete(parameters: list[Tensor]) -> None:
    """A weight that has seen only a part of the domain has only a part of its gradient's sum."""
    for parameter in parameters:
        if isinstance(parameter, DTensor) and isinstance(grad := parameter.grad, DTensor):
            if grad.placements != parameter.placements:
                parameter.grad = grad = grad.redistribute(placements=parameter.placements)
            if wait := getattr(local(grad), "wait", None):  # a collective's result, which may be on its way
                parameter.grad = distributed_like(parameter, wait())


@torch.no_grad()
def average(parameters: list[Tensor], mesh: DeviceMesh) -> None:
    """Over the trainers that get different rows. One whose rows did not use a weight adds zeros."""
    if not parameters:
        return
    group = mesh.get_group("data")
    users = torch.tensor([each.grad is not None for each in parameters], device=parameters[0].device).int()
    dist.all_reduce(users, group=group)
    sums = []
    for parameter, count in zip(parameters, users.tolist(), strict=True):
        if count:
            grad = torch.zeros_like(parameter) if parameter.grad is None else parameter.grad
            parameter.grad = grad = (grad.to_dense() if grad.is_sparse else grad).resolve_conj().contiguous()
            sums.append(dist.all_reduce(as_real(local(grad)).div_(group.size()), group=group, async_op=True))
    for each in sums:
        each.wait()
