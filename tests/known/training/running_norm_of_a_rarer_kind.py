"""`RunningNorm`'s moments are far off when some trainers' batches have nothing for it, as with a rarer kind.

Promised: it keeps each channel's mean and variance "over the batches of all trainers whose gradients were applied",
scales "to a mean of 0 and a variance of 1", and "the moments are close" (docs/guides/habits.md).

What happens: a pressure of 100,000 +- 10 is put as a second, rarer kind, which some batches lack. After hundreds of
versions the layer's standard deviation is hundreds of times too large, and its mean is many deviations off, so the
network's input is nearly constant. The error falls only with the square root of the count of versions. Nothing warns.
The control, with one trainer, is right.

Cause: the moments are averaged as ordinary buffers (`Buffer.advance`, trainer/buffers.py), by each batch's size. A
trainer that saw no value sends no change, and so votes for the initial mean of 0. If it has half the weight in the
version that first sees the kind, the mean becomes 50,000 with a count above 0. `RunningNorm._add`
(trainer/normalization.py) then takes that for data. The changes should be weighted by how many values each trainer added.
"""

import torch
from _rig import bug, fine, rig, unsure

SIMULATION = """
import time
import numpy as np
import headrace

rng = np.random.default_rng()
with headrace.Producer() as out:
    while open("notes.jsonl").read().count("joined") < int(open("trainers").read()):
        time.sleep(0.1)
    for step in range(60):
        out.put(step, kind="mesh", x=rng.standard_normal((64, 4), np.float32))
        if step >= 10:  # the probes are switched on a little later
            out.put(step, kind="probe", pressure=1e5 + 10 * rng.standard_normal((4, 1, 50)))
        time.sleep(0.1)
"""
TRAINING = """
model = torch.nn.ModuleDict(dict(mesh=torch.nn.Linear(4, 1), norm=headrace.RunningNorm(1), probe=torch.nn.Linear(50, 1)))
on_version = lambda version, how: how == "load" and note(joined=version)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.001), on_version=on_version)
for batch in trainer.batches(8):
    pressure = batch["pressure"] if "pressure" in batch else torch.empty(0, 1, 50)
    loss = model.mesh(batch["x"]).square().sum() + model.probe(model.norm(pressure).float()).tanh().sum()
    (loss / len(batch)).backward()
    time.sleep(0.005)
    if trainer.step(loss / len(batch)).applied:
        note(version=trainer.version, values=pressure.flatten().tolist())
"""


def errors(trainers):
    """The mean's error in true deviations, the ratio of the deviations, and the figures in words."""
    with rig(TRAINING) as r:
        (r.directory / "simulate.py").write_text(SIMULATION)
        (r.directory / "trainers").write_text(str(trainers))
        code, output = r.run(trainers=trainers, timeout_s=55)
        if code != 0 or r.headrace("export", r.run_dir, "-o", "model.pt")[0] != 0:
            unsure(output)
        weights, notes = (
            torch.load(r.directory / "model.pt"),
            [note for note in r.notes() if "values" in note],
        )
    values = torch.tensor([value for note in notes for value in note["values"]], dtype=torch.float64)
    mean, deviation = float(weights["norm.mean"]), float(weights["norm.variance"].sqrt())
    return (
        abs(mean - values.mean()) / values.std(),
        deviation / values.std(),
        f"with {trainers} trainers, after {max(note['version'] for note in notes)} versions it has {mean:.0f} +- "
        f"{deviation:.1f}; the values that were trained on have {values.mean():.0f} +- {values.std():.1f}",
    )


shift, ratio, seen = errors(1)
if not (shift < 0.3 and 0.8 < ratio < 1.25):
    unsure(f"the control is off: {seen}")
shift, ratio, seen = errors(4)
(fine if shift < 0.3 and 0.8 < ratio < 1.25 else bug)(seen)
