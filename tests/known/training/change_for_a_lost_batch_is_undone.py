"""A buffer that a script sets while it holds a batch is put back in silence if that batch does not count.

Promised: "Buffers are averaged", and a script's change takes effect or raises (docs/reference/training.md).

What happens: the script fits a mean to its first batch, inside the loop, and goes on to the forward pass. If
that gradient misses, as a GradScaler's first ones do, or the script skips the batch after its forward pass,
the model is trained and exported without the mean, and the run exits with 0. With `control` the first batch
is applied.

Cause: `TorchReplica.discard` puts back all that changed while a batch was outstanding. It cannot tell the
script's change from the forward pass's, which must go back, or a batch that is tried again would be counted
twice.
"""

import sys

import torch
from _rig import bug, fine, rig, unsure

TRAINING = """
model = torch.nn.Linear(4, 1)
model.register_buffer("mean", torch.zeros(4))
scaler = torch.amp.GradScaler("cpu", init_scale=1.0)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.001), scaler=scaler)
for number, batch in enumerate(trainer.batches(16)):
    fate = sys.argv[1] if number == 0 else "applied"
    if number == 0:
        model.mean.copy_(batch["x"].mean(0))
    loss = torch.nn.functional.mse_loss(model(batch["x"] - model.mean), batch["y"])
    if fate == "skipped":
        trainer.skip()
        continue
    scaler.scale(loss).backward()
    if fate == "missed":
        model.bias.grad.fill_(torch.inf)  # as if the scale were too large
    trainer.step(loss)
"""

lost = []
for fate in ["applied"] if "control" in sys.argv else ["missed", "skipped"]:
    with rig(TRAINING) as r:
        code, output = r.run(fate)
        if any("HeadraceError" in line and "buffer" in line for line in r.trainer_logs().splitlines()):
            continue
        if code != 0 or r.headrace("export", r.run_dir, "-o", "model.pt")[0] != 0:
            unsure(output)
        if not torch.load(r.directory / "model.pt")["mean"].any():
            lost.append(fate)
if lost:
    bug(f"the exported mean is 0 when the first batch is {' or '.join(lost)}; no error, and exit 0")
fine("the fitted mean was exported, or the script was refused")
