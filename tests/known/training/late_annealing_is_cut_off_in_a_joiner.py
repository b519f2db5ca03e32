"""In a trainer that joins, a scheduler loses hold of a dictionary that it begins to anneal late.

Promised (T2): what a script does to its scheduler takes effect as in plain PyTorch, or raises.
Happens: a scheduler ramps a loss weight in the script's own dictionary, from step 10 on. A trainer that joins after that
keeps its first weight for good.
Cause: `Links` (trainer/schedulers.py) fills only what it has seen changed in place, since anything else may be a constant.
With `control`, the ramp begins at once.
"""

import os
import sys

sys.path.insert(0, os.getcwd())

from torch.optim.lr_scheduler import LRScheduler

from tests.trainer.test_like_pytorch import Script


class Ramp(LRScheduler):
    def __init__(self, optimizer, weights):
        self.weights = weights
        super().__init__(optimizer)

    def get_lr(self):
        self.weights["physics"] += self.last_epoch >= (0 if "control" in sys.argv else 10)
        return self.base_lrs


first, joiner = scripts = Script(), Script()
for script in scripts:
    script.weights = {"physics": 0}
    script.scheduler = Ramp(script.optimizer, script.weights)
first.train(range(15), replica := first.replica())
joiner.replica().load(replica.save())
print(f"at one version, the first trainer has {first.weights} and the joiner {joiner.weights}")
sys.exit(int(first.weights != joiner.weights))
