"""Under Accelerate, a plateau that is meant for an epoch's metric cuts the rate before the script is refused.

Promised: `scheduler.step` "refuses any number but the loss for a `ReduceLROnPlateau`"
(docs/guides/frameworks.md). That refusal should come before any harm.

What happens: the script calls `scheduler.step(validation_loss)` after each epoch of 150 batches. Until its
first call the scheduler is stepped with each version's loss, and cuts the rate to nearly nothing. Those
versions are committed, and their samples are used up. With `control` the script's first call comes after one
batch.

Cause: `_PreparedScheduler.step` (trainer/frameworks/accelerate.py) learns what the script means only when
called.
"""

import sys

from _rig import bug, fine, rig, unsure

TRAINING = """
import itertools
if os.path.getsize("notes.jsonl"):  # a restart has nothing more to show
    sys.exit(0)
model = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.001)
scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer)
accelerator = headrace.Accelerator()
model, optimizer, loader, scheduler = accelerator.prepare(model, optimizer, headrace.Loader(4), scheduler)
for batch in itertools.islice(loader, int(sys.argv[1])):
    accelerator.backward(torch.nn.functional.mse_loss(model(batch["x"]), batch["y"]))
    optimizer.step()
    optimizer.zero_grad()
    note(rate=optimizer.param_groups[0]["lr"])
scheduler.step(123.0)
"""

with rig(TRAINING) as r:
    code, output = r.run(1 if "control" in sys.argv else 150, simulation=(30, 32, 0.02))
    rates, is_refused = [note["rate"] for note in r.notes()], "HeadraceError" in r.trainer_logs()
if not rates and not is_refused:
    unsure(output)
if not rates or rates[-1] == 0.001:
    fine("the rate was not cut before the script's first scheduler.step")
bug(f"the rate went from 0.001 to {rates[-1]:.3g} in {len(rates)} versions before the first scheduler.step")
