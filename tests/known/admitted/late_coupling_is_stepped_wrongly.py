"""With `step_ahead=True`, an optimizer that couples its parameters only in later steps is stepped wrongly.

Promised: "The bits are the same". It needs an optimizer that treats each parameter on its own, and "anything else is refused".
Happens: this one divides by the norm of all gradients once its warm-up is over. It is accepted, and from then on its
weights differ from those of an ordinary replica, with no error.
Cause: the constructor's trial sees only the optimizer's first steps, and trainer/shadow.py steps tensor by tensor ever after.
"""

import _tools as tools
import torch

from headrace import HeadraceError
from tests.trainer.test_ahead import pair

WARM_UP = 10


class NormalisesLater(torch.optim.Optimizer):
    def __init__(self, groups, lr):
        super().__init__(groups, {"lr": lr})

    @torch.no_grad()
    def step(self):
        used = [
            (p, group["lr"]) for group in self.param_groups for p in group["params"] if p.grad is not None
        ]
        norm = sum(float(p.grad.square().sum()) for p, _ in used) ** 0.5
        for p, lr in used:
            steps = self.state[p].setdefault("steps", torch.zeros(())).add_(1)
            p.add_(p.grad, alpha=-lr / (norm if steps > WARM_UP else 1))


def judge(_):
    try:
        plain, ahead = pair(optimizer=NormalisesLater)
        for step in range(2, 2 * WARM_UP):
            ahead.arrive(step, ahead.mean(step))
            if ahead.step(step, token=step) != plain.step(step):
                return True, f"the replicas differ from step {step} on, after a warm-up of {WARM_UP}"
    except HeadraceError as error:
        return False, f"refused: {error}"
    return False, "the replicas have the same bits"


tools.main(judge)
