"""Under Accelerate, the metric that a script gives `ReduceLROnPlateau` is thrown away, and the rate collapses.

Promised: an Accelerate script needs only the few changes in docs/guides/frameworks.md, and "the scheduler is
stepped with each version". No page says that it is then fed another number than the script's.

What happens: the script calls `scheduler.step(score)` with a score that rises at every step, under `mode="max"`. With
plain Accelerate the rate would never be cut. Here the scheduler watches the training loss instead, still with
`mode="max"`, so the better the model learns the faster the rate is cut, until training stands still. Nothing
warns, and the run exits with 0. A plain `Trainer(model, optimizer, ReduceLROnPlateau(mode="max"))` does the same.

Cause: `_PreparedScheduler.step` (trainer/frameworks/accelerate.py) ignores its arguments, and
`optimizing.step_scheduler` always passes the version's loss.
"""

from _rig import bug, fine, rig, unsure

TRAINING = """
model = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.001)
scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, mode="max")
accelerator = headrace.Accelerator()
model, optimizer, loader, scheduler = accelerator.prepare(model, optimizer, headrace.Loader(16), scheduler)
for score, batch in enumerate(loader, start=1):
    accelerator.backward(torch.nn.functional.mse_loss(model(batch["x"]), batch["y"] + 20))
    optimizer.step()
    scheduler.step(score)
    optimizer.zero_grad()
    note(rate=optimizer.param_groups[0]["lr"])
"""

with rig(TRAINING) as r:
    code, output = r.run(simulation=(20, 32, 0.02))
    if told := [
        line for line in r.trainer_logs().splitlines() if "HeadraceError" in line or "Plateau" in line
    ]:
        fine(f"the user is told: {told[-1]}")
    rates = [note["rate"] for note in r.notes()]
if code != 0 or len(rates) < 30:
    unsure(output)
seen = (
    f"the score rose at each of {len(rates)} steps, and the rate went from {rates[0]:.3g} to {rates[-1]:.3g}"
)
fine(seen) if rates[-1] == rates[0] else bug(f"{seen}; no warning, and exit 0")
