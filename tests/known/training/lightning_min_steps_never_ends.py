"""Under Lightning, `fit` never returns if the stream ends before `min_steps`; nor does `headrace run`.

Promised: "`fit` returns when the stream has drained" (docs/guides/frameworks.md), and a run ends by itself when
its simulation does.

What happens: with `min_steps` (usual beside `EarlyStopping`) and the guide's `max_epochs=-1`, a stream that ends or
is stopped early leaves each trainer spinning through empty epochs, at a whole core. The launcher waits for a
trainer that is busy, so the job holds its nodes until its time limit. The control has no `min_steps`.

Cause: `LightningStrategy._batches` (trainer/frameworks/lightning.py) ends the fit by `should_stop = True`, which
Lightning ignores until `min_steps` and `min_epochs` are met.
"""

from _rig import bug, fine, rig, unsure

import headrace

TRAINING = """
import lightning as L

class Module(L.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = torch.nn.Linear(4, 1)

    def training_step(self, batch):
        return torch.nn.functional.mse_loss(self.net(batch["x"]), batch["y"])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.001)

    def on_train_epoch_end(self):
        if self.current_epoch % 100 == 0:
            note(epoch=self.current_epoch)

min_steps = int(sys.argv[1]) or None
fitter = L.Trainer(strategy=headrace.LightningStrategy(), max_epochs=-1, min_steps=min_steps, logger=False)
fitter.fit(Module(), headrace.Loader(16))
"""

with rig(TRAINING) as r:
    code, output = r.run(0, timeout_s=50)
    if code != 0:
        unsure(f"the control failed: {output}")
with rig(TRAINING) as r:
    code, output = r.run(100_000, timeout_s=55)
    if code is not None:
        fine(f"`headrace run` ended with {code}")
    if not headrace.Ledger.open(r.run_dir).closed or not r.notes():
        unsure(output)
    bug(
        f"the run has closed, but after 55 s `headrace run` still waits, and `fit` is in epoch {r.notes()[-1]['epoch']}"
    )
