"""With over 16 names of metrics among the trainers, a version loses some, and Lightning's plateau stands still.

Promise: "A version has the mean of each ... over the gradients that are in it and that gave that name"
(docs/guides/habits.md), and "`ReduceLROnPlateau` watches the averaged metric" (docs/guides/frameworks.md).

What happens: a module logs `train_loss` first, and then an error for each of the regimes in its batch, so never over 13
names. A plateau with no patience watches `train_loss`, which is flat, so each version must cut the rate. But a version
with two trainers' gradients has no `train_loss`, and cuts nothing. In the control there are 8 regimes in all, not 60.

Cause: `pool` in core/measures.py keeps the first 16 names of the alphabet, whichever the scheduler needs.
"""

from pathlib import Path

from _team import CONTROL, SIMULATION, main

TRAINING = """
import lightning as L

class Surrogate(L.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = torch.nn.Linear(4, 1)
    def training_step(self, batch):
        errors = (self.net(batch[0]) - batch[1]).square()[:, 0]
        self.log("train_loss", 1.0)
        regimes = (1000 * batch[0][:, 0]).long() % (8 if sys.argv[1] == "True" else 60)
        for regime in regimes.unique().tolist():
            self.log(f"error/regime-{regime}", errors[regimes == regime].mean())
        note(version=self.global_step, stepped=self.lr_schedulers().last_epoch)
        return errors.mean()
    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), 0.01)
        plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.99, patience=0)
        return [optimizer], [{"scheduler": plateau, "monitor": "train_loss", "interval": "step"}]

fitter = L.Trainer(strategy=headrace.LightningStrategy(), max_epochs=-1, logger=False, enable_checkpointing=False)
fitter.fit(Surrogate(), headrace.Loader(12, lambda b: (b["x"], b["y"]), exact=True))
"""


def judge(rig):
    Path("simulate.py").write_text(SIMULATION.replace("0.5", "0.01"))
    with rig.running(CONTROL, trainers=2):
        rig.until(lambda: all(rig.notes("version", name=f"trainer-{n}")[60:] for n in (0, 1)), "no training")
    last = rig.notes("version")[-1]
    return last["stepped"] < last[
        "version"
    ], f"by version {last['version']}, the plateau had {last['stepped']} steps"


main(TRAINING, judge)
