"""Under Lightning, a `gradient_clip_val` that is changed during the fit is silently ignored.

Promised (guides/frameworks.md, T10, T12): clipping is of the mean gradient, as under DDP, and what cannot work is
refused with the reason.

What happens: a hook lowers `trainer.gradient_clip_val` from 1 to 0.001 at step 10. Lightning alone obeys. Here the
later steps are still a thousand times as long, and nothing is raised or logged.

Cause: `LightningStrategy._make_trainer` reads the limit once, and `_check_supported` does not look at it again.

`control` gives the lower limit from the start. `alone` is Lightning without Headrace.
"""

import subprocess
import sys

from _rig import bug, fine, rig, unsure

TRAINING = """
import lightning as L

class Surrogate(L.LightningModule):
    def __init__(self):
        super().__init__()
        self.w = torch.nn.Parameter(torch.zeros(1, dtype=torch.float64))

    def on_train_batch_start(self, *_):
        note(step=self.global_step, w=self.w.item())
        if self.global_step >= 10:
            self.trainer.gradient_clip_val = 0.001

    def training_step(self, batch):
        return -5 * self.w.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 1.0)

alone = "alone" in sys.argv
L.Trainer(
    strategy="auto" if alone else headrace.LightningStrategy(), max_steps=20, logger=False, enable_checkpointing=False,
    gradient_clip_val=0.001 if "control" in sys.argv else 1.0,
).fit(Surrogate(), range(20) if alone else headrace.Loader(8, lambda batch: batch["x"]))
"""

with rig(TRAINING) as r:
    if "alone" in sys.argv:
        subprocess.run(
            [sys.executable, "train.py", "alone"], cwd=r.directory, check=True, capture_output=True
        )
    elif (done := r.run(*sys.argv[1:], simulation=(20, 32, 0.02)))[0] != 0:
        if "HeadraceError" in r.trainer_logs() and "clip" in r.trainer_logs().rpartition("HeadraceError")[2]:
            fine("the change is refused")
        unsure(done[1] + r.trainer_logs())
    w = {note["step"]: note["w"] for note in r.notes()}
    (fine if w[16] - w[15] < 0.002 else bug)(
        f"with a limit of 0.001, step 16 moved the weight by {w[16] - w[15]:.4g}"
    )
