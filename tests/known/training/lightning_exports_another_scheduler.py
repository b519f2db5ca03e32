"""For a Lightning run, the "scheduler" of `headrace export --optimizer` is not the scheduler's state.

Promised: "`headrace export my-run --optimizer` writes a dictionary of `model`, `optimizer`, `scheduler` and `version`,
for `load_state_dict`" (docs/guides/habits.md).

What happens: `scheduler.load_state_dict(saved["scheduler"])` raises nothing, and takes the count of versions for the
scheduler's own count. One that steps by epoch is thus put far ahead, and any other state, such as a plateau's best
value, is lost.

Cause: `_Schedules.state_dict` (trainer/frameworks/lightning.py) wraps the states in a dictionary of its own, with a
`last_epoch`, and `export` (cli/main.py) writes that out as it is.
"""

import torch
from _rig import bug, fine, rig, unsure

TRAINING = """
import lightning as L

class Module(L.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = torch.nn.Linear(4, 1)

    def training_step(self, batch):
        return torch.nn.functional.mse_loss(self.net(batch["x"]), batch["y"])

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), 0.001)
        self.schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 100)
        return [optimizer], [self.schedule]

module = Module()
fitter = L.Trainer(strategy=headrace.LightningStrategy(), max_epochs=-1, limit_train_batches=10, logger=False)
fitter.fit(module, headrace.Loader(16))
note(epochs=module.schedule.last_epoch)
"""

with rig(TRAINING) as r:
    code, output = r.run(timeout_s=90)
    if code != 0 or r.headrace("export", r.run_dir, "--optimizer", "-o", "all.pt")[0] != 0:
        unsure(output)
    epochs, saved = r.notes()[0]["epochs"], torch.load(r.directory / "all.pt")["scheduler"]
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(
    torch.optim.SGD(torch.nn.Linear(4, 1).parameters(), 0.001), 100
)
scheduler.load_state_dict(saved[0] if isinstance(saved, list) else saved)
seen = f"the run's scheduler had made {epochs} steps, and the one loaded from its export has made {scheduler.last_epoch}"
(fine if scheduler.last_epoch == epochs else bug)(seen)
