"""A gradient is refused if, and only if, a GradScaler that the Trainer lacks has left it scaled."""

from contextlib import nullcontext

import pytest
import torch
from torch import nn, optim

from headrace import HeadraceError
from headrace.trainer.gradients.scaling import Scaling
from headrace.trainer.gradients.stray_scalers import StrayScalers

LOOPS = {
    "scaled": True,
    "scaled clip": True,
    "plain scaled": True,
    "scaled plain": True,
    "scaled other unscale_other": True,
    "passed closed scaled": True,
    "passed scaled": False,
    "scaled unscale": False,
    "scaled unscale update": False,
    "scaled replace": True,
    "by_hand": True,
    "by_hand unscale": False,
    "other plain other": False,
    "disabled": False,
}


@pytest.mark.parametrize("loop", LOOPS)
def test_a_loop(loop):
    model, other, scaler, scalings = nn.Linear(2, 1), nn.Linear(2, 1), torch.amp.GradScaler("cpu"), []
    optimizer, x = optim.SGD(model.parameters()), torch.ones(2)
    strays = StrayScalers([*model.parameters()])
    lines = {
        "passed": lambda: scalings.append(Scaling(scaler, optimizer)),
        "closed": lambda: scalings[0].release(),
        "plain": lambda: model(x).backward(),
        "scaled": lambda: scaler.scale(model(x)).backward(),
        "disabled": lambda: torch.amp.GradScaler("cpu", enabled=False).scale(model(x)).backward(),
        "other": lambda: scaler.scale(other(x)).backward(),
        "clip": lambda: nn.utils.clip_grad_norm_(model.parameters(), 1.0),
        "unscale": lambda: scaler.unscale_(optimizer),
        "unscale_other": lambda: scaler.unscale_(optim.SGD(other.parameters())),
        "update": scaler.update,
        "replace": lambda: [setattr(each, "grad", each.grad.nan_to_num()) for each in model.parameters()],
        "by_hand": lambda: setattr(
            model.bias, "grad", *torch.autograd.grad(scaler.scale(model(x)), model.bias)
        ),
    }
    for line in loop.split():
        lines[line]()
    with pytest.raises(HeadraceError, match="scaler=scaler") if LOOPS[loop] else nullcontext():
        strays.refuse()
