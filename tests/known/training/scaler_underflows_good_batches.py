"""With a `GradScaler` and a loop that fetches ahead, one bad sample makes good batches train on underflowed gradients.

Promised: a batch that overflows is tried again at a smaller scale (docs/guides/gpus.md), at once, "so that no good batch
is computed at a scale at which it would underflow" (trainer/scaling.py). Under Lightning, "`precision` is as usual".

What happens: one sample has a finite loss and a NaN gradient, as from `sqrt(0)`. Its batch halves the scale 24 times,
down to 2^-8. A `Loader` that prefetches, and Lightning always, already holds the next batch, so a good batch comes
between each two tries. The last of those are computed at scales at which float16 gives zeros, and are applied. PyTorch
alone would halve the scale once. The control, which does not prefetch, is right.

Cause: `ReplicaMachine._on_overflowed` (protocol/replica.py) queues the retry behind the batches that the loop holds,
and `Scaling.unscale` (trainer/scaling.py) leaves the lowered scale in force for them.
"""

from _rig import bug, fine, rig, unsure

SIMULATION = """
import time
import numpy as np
import headrace

with headrace.Producer() as out:
    while not open("notes.jsonl").read():
        time.sleep(0.1)
    for step in range(40):
        x = np.ones((32, 1), np.float32)
        x[0] = step != 10
        out.put(step, x=x)
        time.sleep(0.1)
"""
TRAINING = """
model, scaler = torch.nn.Linear(1, 1, bias=False), torch.amp.GradScaler("cpu")
torch.nn.init.ones_(model.weight)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.001), scaler=scaler)
note()

def transform(batch):
    time.sleep(0.01)
    return batch["x"]

for x in headrace.Loader(16, transform, prefetch=int(sys.argv[1]), trainer=trainer):
    with torch.autocast("cpu", torch.float16):
        loss = 1e-5 * model(x).float().sqrt().mean()
    scale = scaler.get_scale()
    scaler.scale(loss).backward()
    gradient = model.weight.grad.item() / scale
    if trainer.step(loss).applied:
        note(scale=scale, share=gradient / 0.5e-5)
"""


def spoilt(prefetch):
    with rig(TRAINING) as r:
        (r.directory / "simulate.py").write_text(SIMULATION)
        code, output = r.run(prefetch, timeout_s=55)
        applied = [note for note in r.notes() if "scale" in note]
    if code != 0 or len(applied) < 50:
        unsure(output)
    wrong = sum(not 0.9 < note["share"] < 1.1 for note in applied)
    zero = sum(note["share"] == 0 for note in applied)
    least = min(note["scale"] for note in applied)
    return (
        wrong,
        f"{wrong} applied gradients were over 10% off, {zero} of them zero; the least scale was {least:g}",
    )


wrong, seen = spoilt(0)
if wrong:
    unsure(f"in the control, {seen}")
wrong, seen = spoilt(1)
(bug if wrong else fine)(f"after one bad sample, {seen}")
