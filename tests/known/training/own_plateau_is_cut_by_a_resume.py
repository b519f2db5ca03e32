"""A resume at another rate cuts the rate of a script's own plateau scheduler, though the loss has always fallen.

Promised (guides/habits.md, C10): "The schedule is where the new script's would be after as many versions."

What happens: the scheduler works a loss out from the weights, and halves the rate if that has not fallen for six
steps. The run is resumed with half the rate, and goes on at a small part of that.

Cause: `Hyperparameters._replay` steps the scheduler once for each version, with weights that stand still.

`control` uses `ReduceLROnPlateau`, which is not replayed.
"""

import sys

from _rig import bug, fine, rig, unsure

TRAINING = """
class Plateau:
    def __init__(self, optimizer, patience):
        self.optimizer, self.patience, self.best, self.bad = optimizer, patience, float("inf"), 0

    def step(self):
        loss = model.weight.square().sum().item()
        self.best, self.bad = (loss, 0) if loss < self.best else (self.best, self.bad + 1)
        if self.bad > self.patience:
            self.bad = 0
            for group in self.optimizer.param_groups:
                group["lr"] /= 2

    def state_dict(self):
        return {"best": self.best, "bad": self.bad}

    def load_state_dict(self, state):
        vars(self).update(state)

model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.constant_(model.weight, 10.0)
optimizer = torch.optim.SGD(model.parameters(), float(sys.argv[1]))
kind = torch.optim.lr_scheduler.ReduceLROnPlateau if "control" in sys.argv else Plateau
trainer = headrace.Trainer(model, optimizer, kind(optimizer, patience=5))
for batch in trainer.batches(32):
    loss = model.weight.square().sum()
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
    text = f"at version {last['version']} the rate is {last['rate']:.3g}, and the script's 0.005"
    (fine if last["rate"] == 0.005 else bug)(text)
