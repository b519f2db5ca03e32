"""A trainer whose loop is Lightning's or Accelerate's.

The framework chooses the batch that a gradient is credited to, and calls the step. The records name the
samples that the computation was really given, so a gradient that is credited to another batch breaks F2.
"""

import signal
from functools import partial
from typing import Any

import torch

import headrace
from check.clients.model import Model
from check.clients.trainer import Training


def preload(framework: str) -> None:
    if framework:
        getattr(headrace, {"lightning": "LightningStrategy", "accelerate": "Accelerator"}[framework])


class Driven(Training):
    owner: Any = None  # the strategy or the accelerator, which makes the `Trainer`

    def meet_trainer(self) -> None:
        if (trainer := self.owner.trainer) is not self.trainer:
            trainer.step = partial(self.step, trainer.step)
            self.adopt(trainer)

    def on_version(self, version: int, how: str) -> None:
        self.meet_trainer()
        super().on_version(version, how)

    def loader(self) -> Any:
        return headrace.Loader(self.job["batch"], self.took, prefetch=2)

    def gradient(self, batch: Any) -> torch.Tensor:
        self.meet_trainer()
        if order := self.orders.take():
            self.obey(order)
        loss = self.compute(batch)
        assert loss is not None
        return loss


def under_accelerate(training: Driven) -> None:
    accelerator = training.owner = headrace.Accelerator(cpu=True, trainer_options=training.options())
    parts = training.model, training.optimizer, training.loader(), training.scheduler
    _, optimizer, loader, scheduler = accelerator.prepare(*parts)
    for batch in loader:
        accelerator.backward(training.gradient(batch).requires_grad_())  # which only tells it the loss
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        if signal.SIGTERM in training.signals:
            break


def under_lightning(training: Driven) -> None:
    import lightning  # which is slow

    class Module(lightning.LightningModule):
        """It has the model's own tensors, so that a checkpoint has the same names."""

        def __init__(self, model: Model) -> None:
            super().__init__()
            self.layers, self.dense = model.layers, model.dense
            self.register_buffer("drift", model.drift)

        def training_step(self, batch: Any) -> torch.Tensor:
            self.batch = batch  # Lightning zeroes the gradients after this
            self.trainer.should_stop = signal.SIGTERM in training.signals
            return torch.tensor(training.next_loss(), requires_grad=True)

        def backward(self, *_: object, **__: object) -> None:
            training.gradient(self.batch)

        def configure_optimizers(self) -> Any:
            return [training.optimizer], [{"scheduler": training.scheduler, "interval": "step"}]

    training.owner = headrace.LightningStrategy(**training.options())
    quiet: Any = dict.fromkeys(
        ("logger", "enable_checkpointing", "enable_model_summary", "enable_progress_bar"), False
    )
    fitter = lightning.Trainer(strategy=training.owner, accelerator="cpu", max_epochs=-1, **quiet)
    fitter.fit(Module(training.model), training.loader())


def run(job: dict[str, Any]) -> None:
    training = Driven(job)
    try:
        {"lightning": under_lightning, "accelerate": under_accelerate}[job["mix"]["framework"]](training)
        if training.trainer:
            training.trainer.close()
        training.record("closed")
    except Exception as error:
        training.record("raised", what=repr(error), ours=isinstance(error, headrace.HeadraceError))
        raise
