"""Refuses a model or an optimizer that a team would train wrongly."""

from typing import Any

from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import FSDPModule, FullyShardedDataParallel
from torch.distributed.tensor import DTensor

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.optimizer import optimizing
from headrace.trainer.team.boxes import box_of, do_tile, shape_of
from headrace.trainer.team.lockstep import Lockstep
from headrace.trainer.team.reduction import spans_rows
from headrace.trainer.team.tensors import local

ELEMENTWISE = optimizing.READ_ONLY_OPTIMIZERS


def check_division(model: nn.Module, optimizer: Any, mesh: DeviceMesh, lockstep: Lockstep) -> None:
    if any(isinstance(module, FullyShardedDataParallel) for module in model.modules()):
        raise HeadraceError("FullyShardedDataParallel hides the weights' shapes: use fully_shard instead.")
    named = {p: "a weight outside the model" for p in optimizing.parameters_of(optimizer)}
    named |= {tensor: name for name, tensor in (*model.named_parameters(), *model.named_buffers())}
    settings = [{k: v for k, v in group.items() if k != "params"} for group in optimizer.param_groups]
    forms = [
        (name, str(tensor.dtype), [*tensor.shape], tensor.requires_grad) for tensor, name in named.items()
    ]
    if len(set(lockstep.exchange("the model", snapshot.digest([forms, settings])))) > 1:
        raise HeadraceError(
            "The trainers of a team have different models or optimizers, as in a pipeline: build the same in "
            "each, and divide it with fully_shard or parallelize_module."
        )
    divided = {tensor: name for tensor, name in named.items() if isinstance(tensor, DTensor)}
    kind = type(optimizer)
    is_unfit = kind.__module__.startswith("torch.distributed") or optimizing.wanting_sparse(optimizer)
    if is_unfit or (divided and kind not in ELEMENTWISE):
        names = ", ".join(each.__name__ for each in ELEMENTWISE)
        raise HeadraceError(f"{kind.__name__} cannot step this team's weights: use one of PyTorch's {names}.")
    everyone = lockstep.exchange(
        "the division", [(box_of(each), tuple(local(each).shape)) for each in divided]
    )
    gathered = {
        p for module in model.modules() if isinstance(module, FSDPModule) for p in module.parameters()
    }
    for (tensor, name), held in zip(divided.items(), zip(*everyone, strict=True), strict=True):
        are_boxes = all(shape_of(box) == shape for box, shape in held)
        is_plain = not (tensor.is_complex() or any(each.is_partial() for each in tensor.placements))
        if not (are_boxes and do_tile([*dict(held)], tensor.shape) and is_plain and tensor.is_contiguous()):
            raise HeadraceError(
                f"A team cannot hold {name} as it is divided: make it real and contiguous, and shard or "
                "replicate it so that each trainer has one block of it."
            )
        if tensor.requires_grad and tensor not in gathered and spans_rows(tensor, mesh):
            raise HeadraceError(
                f'{name} is distributed along the mesh\'s "data", whose trainers get different samples: use '
                "only fully_shard along that, and give team_mesh another dimension, such as model=2."
            )
