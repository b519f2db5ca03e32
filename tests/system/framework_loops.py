"""The three training loops of frameworks.py."""

import os
import threading
import time

import torch
from torch import nn

import headrace
from tests.system.frameworks import CENTRES, CLIP_NORM, EMA_DECAY, LAST_STEP, RATE, SERIALS, SPREADS
from tests.system.model import digest


class Model(nn.Module):
    def __init__(self, norm=None):
        super().__init__()
        self.norm = norm or (lambda x: (x - torch.tensor(CENTRES).float()) / torch.tensor(SPREADS).float())
        self.layers = nn.Sequential(
            nn.Linear(3, 8), nn.BatchNorm1d(8, momentum=0.5), nn.Tanh(), nn.Linear(8, 3)
        )
        # Large enough to be sent during the backward pass. The unit's gradient is 1 until it is clipped.
        self.witnesses = nn.ParameterList(torch.zeros(SERIALS // 2) for _ in range(2))
        self.unit = nn.Parameter(torch.zeros(()))

    def forward(self, x, serial):
        x = self.norm(x).repeat(2, 1)  # a batch may be one sample
        witnessed = torch.cat(list(self.witnesses))[serial].mean() + self.unit
        time.sleep(0.02)
        return (self.layers(x) - x).square().mean() + (witnessed - witnessed.detach())


class Watcher:
    """Notes each mean that reaches the optimizer, and the replica that results."""

    def __init__(self, notes, model, optimizer, get_trainer):
        self._notes, self._model, self._optimizer, self._get_trainer = notes, model, optimizer, get_trainer
        self._seen = {}
        optimizer.register_step_post_hook(self._on_step)
        notes.write("ready")

    def _on_step(self, *_):
        model = self._model
        shares = torch.cat([witness.grad for witness in model.witnesses]) / model.unit.grad
        (serials,) = shares.nonzero(as_tuple=True)
        norm = float(torch.cat([p.grad.flatten() for p in model.parameters()]).norm())
        self._seen = {"serials": serials.tolist(), "shares": shares[serials].tolist(), "norm": norm}

    def on_version(self, version, how, **more):
        trainer, optimizer = self._get_trainer(), self._optimizer
        whole = digest([self._model.state_dict(), optimizer.state_dict(), more])
        who = {"name": os.environ["HEADRACE_NAME"], "id": trainer.id, "main": trainer.is_main}
        what = {"whole": whole, "rate": optimizer.param_groups[0]["lr"], "metrics": trainer.metrics}
        self._notes.write("version", version=version, how=how, **who, **what, **self._seen)
        self._seen = {}


def transform(batch):
    """It turns the batch round, and takes about as long as the gradient does."""
    assert threading.current_thread() is not threading.main_thread()
    time.sleep(0.015)
    return batch["x"].flip(0), batch["serial"].flip(0)


def falling(done):
    return 1 - done / 2


def plain(notes, rate=RATE):
    def on_version(version, how):
        averaged = trainer.ema_state_dict()
        notes.write("average", version=version, bias=model.layers[0].bias.tolist(), whole=digest(averaged))
        watcher.on_version(version, how, average=averaged)

    model = Model(headrace.RunningNorm(3))
    optimizer = torch.optim.Adam(model.parameters(), float(rate))
    scheduler = headrace.ProgressLR(optimizer, falling, steps=LAST_STEP)
    watcher = Watcher(notes, model, optimizer, lambda: trainer)
    trainer = headrace.Trainer(
        model,
        optimizer,
        scheduler,
        clip_norm=CLIP_NORM,
        ema_decay=EMA_DECAY,
        on_version=on_version,
        restart_schedule=True,
    )
    for x, serial in headrace.Loader(16, transform, prefetch=2, trainer=trainer):
        notes.write("prefetched", batches=len(trainer._outstanding.prefetched))
        loss = model(x, serial)
        loss.backward()
        trainer.step(loss, metrics={"serial": serial.double().mean(), "broken": float("nan")})


def accelerate(notes):
    os.environ["WORLD_SIZE"] = "3"  # as a launcher may have left it
    options = {"clip_norm": CLIP_NORM, "on_version": lambda *move: watcher.on_version(*move)}
    accelerator = headrace.Accelerator(log_with="tensorboard", project_dir=".", trainer_options=options)
    accelerator.init_trackers("tracked")
    model = Model()
    optimizer = torch.optim.Adam(model.parameters(), RATE)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)
    watcher = Watcher(notes, model, optimizer, lambda: accelerator.trainer)
    loader = headrace.Loader(16, transform)
    model, optimizer, loader, scheduler = accelerator.prepare(model, optimizer, loader, scheduler)
    for x, serial in loader:
        with accelerator.accumulate(model):
            loss = model(x, serial)
            accelerator.backward(loss)
            optimizer.step(metrics={"serial": serial.double().mean()})
            scheduler.step()
            optimizer.zero_grad()
        accelerator.log({"loss": loss.item()})
    accelerator.end_training()


def lightning(notes):
    os.environ.update(SLURM_NTASKS="3", SLURM_PROCID="2", SLURM_JOB_NAME="headrace")  # as in a job
    import lightning as L

    class Module(L.LightningModule):
        def __init__(self, rate):
            super().__init__()
            self.save_hyperparameters()
            self.model = Model()

        def training_step(self, batch, batch_index):
            x, serial = batch
            notes.write("counted", step=self.global_step, version=strategy.trainer.version)
            if batch_index == 5:
                notes.write("skipped", serials=serial.tolist())
                return None
            self.log("serial", serial.double().mean(), on_epoch=True, batch_size=len(x))
            return self.model(x, serial)

        def validation_step(self, batch):
            self.log("validation", self.model.layers(batch).square().mean())

        def configure_optimizers(self):
            optimizer = torch.optim.Adam(self.parameters(), self.hparams.rate)
            self.watcher = Watcher(notes, self.model, optimizer, lambda: strategy.trainer)
            scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)
            return [optimizer], [{"scheduler": scheduler, "interval": "step", "frequency": 2}]

    module = Module(RATE)
    strategy = headrace.LightningStrategy(on_version=lambda *move: module.watcher.on_version(*move))
    checkpoints = L.pytorch.callbacks.ModelCheckpoint(
        "saved", "{step}", every_n_train_steps=10, save_top_k=-1
    )
    L.Trainer(
        strategy=strategy,
        max_epochs=-1,
        gradient_clip_val=CLIP_NORM,
        val_check_interval=15,
        log_every_n_steps=1,
        logger=L.pytorch.loggers.CSVLogger(".", "logged", version=0, flush_logs_every_n_steps=1),
        callbacks=[checkpoints, L.pytorch.callbacks.LearningRateMonitor()],
    ).fit(module, headrace.Loader(16, transform), torch.utils.data.DataLoader(torch.ones(4, 3), 2))
    notes.write("end")
