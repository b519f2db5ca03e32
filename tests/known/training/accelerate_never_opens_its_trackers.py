"""Under Accelerate, a script's usual `if accelerator.is_main_process:` set-up runs on no trainer, so nothing is logged.

Promised (docs/guides/frameworks.md; T11): a script needs only the guide's few changes, and "trackers open when it
first logs".

What happens: the script guards `init_trackers` with `is_main_process`, as many of Accelerate's users do. Before the
loop that is false on every trainer, even the only one. `accelerator.log` then writes nothing for the whole run, with no
warning, and the run exits with 0. A guarded `os.makedirs` is skipped likewise. The control has no guard.

Cause: `Accelerator.is_main_process` (trainer/frameworks/accelerate.py) is false while there is no Trainer yet.
"""

import sys

from _rig import bug, fine, rig, unsure

TRAINING = f"""
from accelerate.tracking import GeneralTracker

class Notes(GeneralTracker):
    name, requires_logging_directory, tracker = "notes", False, None

    def log(self, values, step=None):
        note(step=step)

accelerator = headrace.Accelerator(log_with=Notes())
net = torch.nn.Linear(4, 1)
net, optimizer, loader = accelerator.prepare(net, torch.optim.SGD(net.parameters(), 0.001), headrace.Loader(16))
if {"control" in sys.argv[1:]} or accelerator.is_main_process:
    accelerator.init_trackers("project")
for batch in loader:
    loss = torch.nn.functional.mse_loss(net(batch["x"]), batch["y"])
    accelerator.backward(loss)
    optimizer.step()
    accelerator.log(dict(loss=loss.item()))
"""

with rig(TRAINING) as r:
    code, output = r.run()
    if code != 0:
        unsure(output)
    logged = len(r.notes())
(fine if logged else bug)(f"{logged} steps were logged, and the run exited with {code}")
