"""A teammate's script under Lightning."""

import lightning as pl
import torch
from torchmetrics import SumMetric

import headrace
from tests.team.loop import note, note_batch
from tests.team.mixes import loss_of, samples_of


class Module(pl.LightningModule):
    def __init__(self, script):
        super().__init__()
        self.count = SumMetric()
        self.script, self.net = script, script.model

    def configure_optimizers(self):
        optimizer, scheduler = self.script.mix.optimizing(self.net)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]

    def training_step(self, batch):
        note_batch(self.script.folder, self.trainer.strategy.trainer, batch)
        return self.script.loss(batch)

    def on_train_batch_end(self, *_):
        note(self.script.folder, applied=self.global_step)

    def validation_step(self, x):
        self.log("score", loss_of(self.net, x))
        self.log("last ones", float(self.script.is_last), reduce_fx="max", sync_dist=True)
        self.log("cases", float(len(x)), reduce_fx="sum", sync_dist=True)
        self.count.update(len(x))
        self.log("counted", self.count)
        assert self.all_gather(float(len(x))).sum() == 2

    def on_validation_end(self):
        assert self.trainer.callback_metrics["last ones"] == 1
        assert self.trainer.callback_metrics["cases"] == self.trainer.callback_metrics["counted"] == 2


def fit(script):
    folder = script.folder / "lightning"
    lightning = pl.Trainer(
        strategy=headrace.LightningTeamStrategy(
            script.mesh, validation="whole", averaged_buffers={"*level": "mean"}
        ),
        gradient_clip_val=script.mix.clip_norm,
        callbacks=[pl.pytorch.callbacks.ModelCheckpoint(folder, monitor="score", save_top_k=2)],
        val_check_interval=3,
        max_epochs=-1,
        default_root_dir=folder,
        enable_progress_bar=False,
    )
    held_out = torch.utils.data.DataLoader(torch.from_numpy(samples_of([(0, 0), (0, 1)])), 2)
    last = folder / "end.ckpt"
    lightning.fit(Module(script), headrace.Loader(3), held_out, ckpt_path=last if last.exists() else None)
    lightning.save_checkpoint(last)
    assert torch.load(last)["global_step"] == lightning.global_step
    decisions = [
        lightning.strategy.reduce_boolean_decision(script.is_last, all=each) for each in (True, False)
    ]
    assert decisions == [False, True]
