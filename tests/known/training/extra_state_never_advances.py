"""What a forward pass does to a module's extra state is silently undone at every step.

Promised: docs/reference/training.md lists what does not work, and asks of a `state_dict` only that it hold "tensors
and plain values". `get_extra_state` is PyTorch's way to save such values, and no page says that they must not change.

What happens: a module counts its training steps there, to fade a term in. The count is set back after each batch, so
it is 1 in every forward pass of the run and 0 in the export. The term never fades in, nothing warns, and the run
exits with 0. It should advance, or be refused as a change of the weights is.

Cause: `TorchReplica.discard` (trainer/replica.py) puts `_extras` back, and nothing looks whether they had changed.
"""

from _rig import bug, fine, rig, unsure

TRAINING = """
class Model(torch.nn.Linear):
    steps = 0

    def get_extra_state(self):
        return {"steps": self.steps}

    def set_extra_state(self, state):
        self.steps = state["steps"]

    def forward(self, x):
        self.steps += self.training
        return min(1.0, self.steps / 1000) * super().forward(x)

model = Model(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.001))
for batch in trainer.batches(16):
    loss = torch.nn.functional.mse_loss(model(batch["x"]), batch["y"])
    note(steps=model.steps)
    loss.backward()
    trainer.step(loss)
"""

with rig(TRAINING) as r:
    code, output = r.run()
    if told := [
        line for line in r.trainer_logs().splitlines() if "HeadraceError" in line or "extra" in line.lower()
    ]:
        fine(f"the user is told: {told[-1]}")
    counts = [note["steps"] for note in r.notes()]
if code != 0 or len(counts) < 10:
    unsure(output)
seen = f"in its forward pass number {len(counts)}, the module's count was {counts[-1]}"
fine(seen) if counts[-1] > len(counts) / 2 else bug(f"{seen}; no warning, and exit 0")
