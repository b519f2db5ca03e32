"""A script sets its rate after making its Trainer, and loads the state of an optimizer of its own class.

Promised: a trainer that is restarted with the same script is admitted beside its peers.
Happens: its fingerprint is not theirs, so it is refused.
Cause: its trial steps are made again, from the state that it has loaded (journal/bugs/bug-766-*.md).
`control` sets the rate before making the Trainer.
"""

import copy
import sys

import numpy as np
import torch

from headrace.trainer.state.replica import TorchReplica


class OwnAdam(torch.optim.Adam):
    pass


def script(saved=None):
    model = torch.nn.Linear(4, 1)
    optimizer = OwnAdam(model.parameters(), 0.01 if "control" in sys.argv else 0.001)
    replica = TorchReplica(model, optimizer)
    optimizer.param_groups[0]["lr"] = 0.01
    if saved:
        optimizer.load_state_dict(saved)
    replica.start()
    return optimizer, replica


optimizer, peer = script()
peer.apply(np.ones(peer.spec.elements, np.float32), 1.0)
_, restarted = script(copy.deepcopy(optimizer.state_dict()))
print(f"its fingerprint is {restarted.spec.fingerprint}, and its peer's {peer.spec.fingerprint}")
sys.exit(int(restarted.spec != peer.spec))
