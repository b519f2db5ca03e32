"""A run whose scheduler keeps a function in an attribute cannot be resumed with another scheduler, or with none.

Promised: "When a run is started again, its first trainers may bring other settings for the optimizer, another
scheduler..." (docs/guides/habits.md). The first scheduler is accepted, and a resume with the same one works.

What happens: every trainer of the resumed run raises "A snapshot changed on being loaded", which blames the user's
`state_dict`. The other way round, a trainer that loads twice before its first update loses the function.

Cause: a function is saved as LOCAL (storage/snapshot.py), and a reader takes its own from the same place. Another
scheduler has none there, so `decode` omits the key. `Hyperparameters.load` keeps that shortened state as
`_foreign_schedule`, whose digest is then not the version's.
"""

from _rig import bug, fine, rig, unsure

TRAINING = """
class Shaped(torch.optim.lr_scheduler.LRScheduler):
    def __init__(self, optimizer, shape):
        self.shape = shape
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * self.shape(self.last_epoch) for rate in self.base_lrs]

model = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.001)
scheduler = Shaped(optimizer, lambda step: 100 / (100 + step)) if sys.argv[1] == "shaped" else None
trainer = headrace.Trainer(model, optimizer, scheduler)
for batch in trainer.batches(16):
    loss = torch.nn.functional.mse_loss(model(batch["x"]), batch["y"])
    loss.backward()
    trainer.step(loss)
"""

with rig(TRAINING) as r:
    for _ in range(2):
        code, output = r.run("shaped", timeout_s=35)
        if code != 0:
            unsure(output)
    code, output = r.run("none", timeout_s=45)
    errors = [
        line for line in r.trainer_logs().splitlines() if "Error: " in line and not line.startswith(" ")
    ]
if code == 0 and not errors:
    fine("the run went on without its scheduler")
bug(f"the resumed run exited with {code}: {errors[-1]}") if errors else unsure(output)
