"""A plateau that watches an epoch's mean training loss misses its step at a resume.

Promise: a resume goes on as Lightning alone would have. In the control there is one fit.

Cause: that mean is sent with the next gradient, and ends with the process that summed it.
"""

from _team import CONTROL, main

TRAINING = """
import lightning as L

class Module(L.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)

    def training_step(self, batch):
        loss = self.layer(batch["x"]).square().mean()
        self.log("mean", loss, on_step=False, on_epoch=True, batch_size=2)
        return loss

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), 0.01)
        return [optimizer], [{"scheduler": torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer), "monitor": "mean"}]

for steps in [10] if sys.argv[1] == "True" else [3, 10]:
    quiet = {"logger": False, "enable_checkpointing": False}
    fitter = L.Trainer(strategy=headrace.LightningStrategy(), limit_train_batches=3, max_steps=steps, **quiet)
    fitter.fit(Module(), headrace.Loader(2))
note(stepped=fitter.lr_scheduler_configs[0].scheduler.last_epoch)
signal.pause()
"""


def judge(rig):
    with rig.running(CONTROL):
        stepped = rig.until(lambda: rig.notes("stepped"), "the fit did not end")[0]["stepped"]
    return stepped < 3, f"the plateau was stepped {stepped} times in three epochs"


main(TRAINING, judge)
