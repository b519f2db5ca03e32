"""A buffer that every trainer's `on_train_epoch_start` sets to one value never gets that value.

Promised (reference/training.md, V10, T10): a change to a buffer that a Lightning hook makes between two batches
"waits for a gradient that is applied". Under Lightning alone, or DDP, the buffer then holds what was set.

What happens: from epoch 3 on, the hook sets a float buffer from 1 to 2 and an integer one from 0 to 1, in each
epoch. One of two trainers was once slow over a batch, so their epochs begin at different versions. The integer is 0
in every version, and the float creeps towards 2 by halves. Nothing is logged.

Cause: each trainer's change goes out with one gradient, is averaged with the other's 0, and is then dropped as
carried (`Buffer.advance` rounds 0.5 to 0; `drop_kept`). Each trainer ends its epochs by its own count of batches.

`control` has one trainer, with the same delay.
"""

import sys

from _rig import bug, fine, rig, unsure

import headrace

TRAINING = """
import lightning as L

class Surrogate(L.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.batches = torch.nn.Linear(4, 1), 0
        self.register_buffer("beta", torch.tensor(1.0))
        self.register_buffer("stage", torch.tensor(0))

    def on_train_epoch_start(self):
        if self.current_epoch >= 3:
            self.beta.fill_(2)
            self.stage.fill_(1)

    def training_step(self, batch):
        self.batches += 1
        time.sleep(0.3 if self.batches == 10 and os.environ["HEADRACE_NAME"].endswith("0") else 0.03)
        return self.beta * torch.nn.functional.mse_loss(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.001)

fitter = L.Trainer(
    strategy=headrace.LightningStrategy(), max_steps=200, limit_train_batches=40, logger=False, enable_checkpointing=False
)
fitter.fit(Surrogate(), headrace.Loader(8, lambda batch: (batch["x"], batch["y"])))
"""

with rig(TRAINING) as r:
    code, output = r.run(
        simulation=(200, 64, 0.05), trainers=1 if "control" in sys.argv else 2, timeout_s=120
    )
    if code != 0:
        unsure(output + r.trainer_logs())
    state = headrace.Ledger.open(r.run_dir).state_dict()
    found = state["beta"].item(), state["stage"].item()
    (fine if found == (2, 1) else bug)(
        f"every trainer set (beta, stage) to (2, 1), and the saved model has {found}"
    )
