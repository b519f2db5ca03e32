"""An optimizer that keeps slow weights in a closure is accepted, and a resume goes back to untrained ones.

Promise: state outside the `state_dict` is refused. Cause: the trial looks only at attributes, and this state
first acts after the trial's steps.
"""

import sys
from pathlib import Path

import torch

sys.path.insert(0, str(Path(__file__).parents[3]))
from headrace import HeadraceError
from tests.trainer.test_like_pytorch import Script


def build():
    script = Script()
    slow = (weight := script.model.weight.data).clone()

    class Lookahead(torch.optim.SGD):
        def step(self):
            super().step()
            self.param_groups[0]["count"] += 1
            if self.param_groups[0]["count"] % 10 == 0:
                weight.copy_(slow.lerp_(weight, 0.5))

    script.optimizer = Lookahead([{"params": script.model.parameters(), "count": 0}], 0.1)
    return script


if __name__ == "__main__":
    plain, first, resumed = build(), build(), build()
    try:
        first.train(range(15), replica := first.replica())
        (later := resumed.replica()).load(replica.save())
        resumed.train(range(15, 25), later)
    except HeadraceError:
        sys.exit(0)
    plain.train(range(25))
    error = (resumed.model.weight - plain.model.weight).abs().max().item()
    print(f"The resumed weights are {error:.3g} off plain PyTorch's.")
    sys.exit(error > 1e-6)
