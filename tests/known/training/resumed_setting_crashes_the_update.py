"""Resuming with an optimizer setting that needs more state, such as `amsgrad=True`, crashes every trainer.

Promised: "When a run is started again, its first trainers may bring other settings for the optimizer". Only "the
model, the kind of optimizer, its groups, and whether there is an average must stay the same" (docs/guides/habits.md).

What happens: the trainer is admitted, its first gradient is decided as a version, and applying that raises
`KeyError: 'max_exp_avg_sq'` from inside PyTorch. So does RMSprop with a new `momentum` or `centered`. The
version's samples are rolled back. It should work, or be refused with the reason before anything is decided.

Cause: `Hyperparameters.adopt` (trainer/hyperparameters.py) changes the groups and keeps the old per-parameter state,
which lacks the entries that the new settings read. The trial runs only on a fresh state.
"""

from _rig import bug, fine, rig, unsure

TRAINING = """
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.Adam(model.parameters(), 0.001, amsgrad=sys.argv[1] == "True"))
for batch in trainer.batches(16):
    loss = torch.nn.functional.mse_loss(model(batch["x"]), batch["y"])
    loss.backward()
    trainer.step(loss)
"""

with rig(TRAINING) as r:
    code, output = r.run(False)
    if code != 0:
        unsure(output)
    code, output = r.run(True, timeout_s=80)
    errors = [
        line for line in r.trainer_logs().splitlines() if "Error: " in line and not line.startswith(" ")
    ]
if code == 0 and not errors:
    fine("the resumed run trained")
if not errors:
    unsure(output)
(fine if "HeadraceError" in errors[-1] else bug)(
    f"the resumed run exited with {code}, after {len(errors)} x {errors[-1]}"
)
