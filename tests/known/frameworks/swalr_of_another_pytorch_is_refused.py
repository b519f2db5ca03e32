"""A run under `SWALR` cannot be resumed under a PyTorch that saves that scheduler otherwise.

Promise: a resume goes on from the last commit. For one job, the script gives `SWALR` the `state_dict` that it has in
PyTorch 2.6, with a function where later releases have a name. In the control both jobs have the same.

Cause: a schedule is known by the digest of its state as built.
"""

from _team import CONTROL, main

TRAINING = """
from torch.optim.swa_utils import SWALR

def train(steps):
    optimizer = torch.optim.SGD((model := torch.nn.Linear(4, 1)).parameters(), 0.01)
    trainer = headrace.Trainer(model, optimizer, SWALR(optimizer, 0.001))
    for batch in trainer.batches(2):
        (loss := model(batch["x"]).square().mean()).backward()
        if trainer.step(loss).version >= steps:
            return trainer.close()

def as_of_old(self):
    return {key: value for key, value in vars(self).items() if key not in ("optimizer", "_anneal_strategy")}

own = SWALR.state_dict
if sys.argv[1] != "True":
    SWALR.state_dict = as_of_old
train(3)
SWALR.state_dict = own
try:
    train(6)
    note(error=None)
except headrace.HeadraceError as error:
    note(error=str(error))
signal.pause()
"""


def judge(rig):
    with rig.running(CONTROL):
        error = rig.until(lambda: rig.notes("error"), "no resume")[0]["error"]
    return error is not None, f"the resume raised: {error}"


main(TRAINING, judge)
