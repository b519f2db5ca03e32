"""A resume with another schedule function keeps the old rate, if it prints and has its value from PyTorch (bug 533).

Promised (C10): after a resume, the schedule is where the new script's would be after as many versions.
Happens: both scripts' functions print at step 5, from which the first decays and the second does not. The resumed run goes on
from the first one's rate.
Cause: the copy that trainer/optimizer/dry_run.py calls may not call a library, which might be the side effect.
With `control`, they do not print.
"""

import os
import sys

sys.path.insert(0, os.getcwd())

import torch
from torch.optim.lr_scheduler import MultiplicativeLR

from tests.trainer.test_like_pytorch import scheduled, settings_of


def script(factor):
    def quiet(step):
        return torch.tensor(factor).item() if step >= 5 else 1.0

    def loud(step):
        if step == 5:
            print("decaying")
        return quiet(step)

    return scheduled(lambda optimizer: MultiplicativeLR(optimizer, quiet if "control" in sys.argv else loud))


first, resumed, plain = script(0.5), script(1.0), script(1.0)
first.train(range(10), replica := first.replica())
(later := resumed.replica()).load(replica.save())
resumed.train([10], later)
plain.train(range(11))
print(f"the resumed run has {settings_of(resumed)}, where {settings_of(plain)} is due")
sys.exit(int(settings_of(resumed) != settings_of(plain)))
