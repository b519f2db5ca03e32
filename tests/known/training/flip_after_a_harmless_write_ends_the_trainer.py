"""A flipped bit ends a trainer whose script has just written to its weights, and changed nothing (bug 535).

Promised: a replica that a fault has corrupted is reloaded.
Happens: the loop clamps its weights to a range that they are in. One bit then flips, and the script is blamed.
Cause: trainer/state/writes.py sees a counted write and one changed element, just as if the clamp had changed that.
With `control`, there is no clamp.
"""

import sys

import numpy as np
import torch

from headrace import HeadraceError
from headrace.trainer.state.replica import TorchReplica

model = torch.nn.Linear(4, 2)
replica = TorchReplica(model, torch.optim.SGD(model.parameters(), 0.01))
replica.apply(np.ones(replica.spec.elements, replica.spec.dtype), 1.0)
if "control" not in sys.argv:
    with torch.no_grad():
        model.weight.clamp_(-100, 100)
model.weight.data.view(torch.int32)[0, 0] ^= 1
try:
    replica.refuse_scripts_change()  # as a trainer does once its digest has shown a change
except HeadraceError as error:
    print(f"the trainer is ended: {error}")
    sys.exit(1)
print("the trainer is reloaded")
