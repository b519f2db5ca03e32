"""A rate that is set after making the Trainer is forgotten on a resume that then loads a scheduled checkpoint.

Promised (reference/training.md, C10): a resumed run whose script is unchanged goes on with its schedule.

What happens: a script makes its Trainer with a rate of 0.001 and a scheduler, sets the rate to 0.01, and loads its
optimizer's and scheduler's checkpoint if it has one. The resume goes on at a tenth of the rate.

Cause: the load has overwritten the rate by the first loop, so the constructor's is taken for the script's
setting, which differs from the run's (`Hyperparameters.are_outdated`).

`control` sets the rate before making the Trainer.
"""

import math
import sys

from _rig import bug, fine, rig, unsure

TRAINING = """
model = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.001)
scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)
if "control" in sys.argv:
    optimizer.param_groups[0]["lr"] = 0.01
trainer = headrace.Trainer(model, optimizer, scheduler=scheduler)
optimizer.param_groups[0]["lr"] = 0.01
if os.path.exists("own.pt"):
    for part, state in zip((optimizer, scheduler), torch.load("own.pt")):
        part.load_state_dict(state)
for batch in trainer.batches(32):
    loss = torch.nn.functional.mse_loss(model(batch["x"]), batch["y"])
    loss.backward()
    trainer.step(loss)
    note(version=trainer.version, rate=optimizer.param_groups[0]["lr"])
torch.save([optimizer.state_dict(), scheduler.state_dict()], "own.pt")
"""

with rig(TRAINING) as r:
    for _ in range(2):
        code, output = r.run(*sys.argv[1:])
        if code != 0:
            unsure(output + r.trainer_logs())
    last = r.notes()[-1]
    expected = 0.01 * 0.99 ** last["version"]
    text = f"at version {last['version']} the rate is {last['rate']:.3g}, and the schedule's {expected:.3g}"
    (fine if math.isclose(last["rate"], expected) else bug)(text)
