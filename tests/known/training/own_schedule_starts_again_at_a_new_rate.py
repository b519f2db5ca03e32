"""A resume with another rate begins a scheduler of the script's own again, if its state does not hold the rate.

Promised (guides/habits.md, C10): "The schedule is where the new script's would be after as many versions."

What happens: the scheduler multiplies the rate by 0.95 with each step, and saves its count. The run is resumed with
half the rate. It goes on from that half, undecayed, which is several times what the old script had come to.

Cause: `Hyperparameters.adopt` replays a schedule only if the scheduler's own state differs. Here only the group's
`lr` does, so that is set to the script's first value, and nothing is replayed.

`control` uses `ExponentialLR`, whose state has `base_lrs`.
"""

import math
import sys

from _rig import bug, fine, rig, unsure

TRAINING = """
class Decay:
    def __init__(self, optimizer, factor):
        self.optimizer, self.factor, self.steps = optimizer, factor, 0

    def step(self):
        self.steps += 1
        for group in self.optimizer.param_groups:
            group["lr"] *= self.factor

    def state_dict(self):
        return {"steps": self.steps, "factor": self.factor}

    def load_state_dict(self, state):
        vars(self).update(state)

model = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), float(sys.argv[1]))
scheduler = (torch.optim.lr_scheduler.ExponentialLR if "control" in sys.argv else Decay)(optimizer, 0.95)
trainer = headrace.Trainer(model, optimizer, scheduler)
for batch in trainer.batches(32):
    loss = torch.nn.functional.mse_loss(model(batch["x"]), batch["y"])
    loss.backward()
    trainer.step(loss)
    note(version=trainer.version, rate=optimizer.param_groups[0]["lr"])
"""

with rig(TRAINING) as r:
    for rate in (0.01, 0.005):
        code, output = r.run(rate, *sys.argv[1:])
        if code != 0:
            unsure(output + r.trainer_logs())
    last = r.notes()[-1]
    expected = 0.005 * 0.95 ** last["version"]
    text = f"at version {last['version']} the rate is {last['rate']:.3g}, and the schedule's {expected:.3g}"
    (fine if math.isclose(last["rate"], expected) else bug)(text)
