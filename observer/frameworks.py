"""The observed loop, driven by Lightning or by Accelerate.

The framework chooses the batch that a gradient is credited to, and calls the step. The records name the
samples that the computation was really given, so a gradient that is credited to another batch breaks P2.
"""

import itertools

import torch

import headrace
from observer import records
from observer.loop import Training

PREFETCH = 2


class Driver:
    """Gives a `Training` the trainer that the framework has made, and has it record each step."""

    def __init__(self, training: Training) -> None:
        self.training, self.numbers = training, itertools.count(1)
        training.habit = ", ".join(filter(None, (training.habit, training.workload.framework)))
        self.loader = headrace.Loader(training.cap, training.transform, prefetch=PREFETCH)
        self.options = training.options() | {"on_version": self.on_version}
        self.owner = None  # the strategy or the accelerator

    def adopt(self) -> None:
        training, trainer = self.training, self.owner.trainer
        if training.trainer is not trainer:
            training.trainer, step = trainer, trainer.step
            trainer.step = lambda *arguments, **options: training.step(step, *arguments, **options)

    def on_version(self, version: int, how: str) -> None:
        self.adopt()
        self.training.on_version(version, how)

    def compute(self, item: tuple) -> None:
        self.adopt()
        self.training.see_commit(self.training.trainer)
        self.training.compute(self.training.trainer, next(self.numbers), *item)

    def run(self) -> None:
        {"lightning": self.under_lightning, "accelerate": self.under_accelerate}[
            self.training.workload.framework
        ]()
        self.training.recorder.write(records.Finished())

    def under_accelerate(self) -> None:
        training = self.training
        self.owner = headrace.Accelerator(cpu=True, trainer_options=self.options)
        parts = training.model, training.optimizer, self.loader, training.scheduler
        _, optimizer, loader, scheduler = self.owner.prepare(*parts)
        for item in loader:
            self.compute(item)
            self.owner.backward(torch.zeros((), requires_grad=True))  # a step must have been given a loss
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()

    def under_lightning(self) -> None:
        import lightning  # which is slow

        driver, training = self, self.training

        class Module(lightning.LightningModule):
            """It has the model's own layers, so that a checkpoint has the same names."""

            def __init__(self) -> None:
                super().__init__()
                for name, child in training.model.named_children():
                    self.add_module(name, child)

            def training_step(self, item: tuple) -> torch.Tensor:
                self.item = item
                return torch.zeros((), requires_grad=True)

            def backward(self, loss: torch.Tensor) -> None:
                driver.compute(self.item)

            def configure_optimizers(self):
                return [training.optimizer], [{"scheduler": training.scheduler, "interval": "step"}]

        self.owner = headrace.LightningStrategy(**self.options)
        quiet = {"logger": False, "enable_checkpointing": False, "enable_model_summary": False}
        fitter = lightning.Trainer(strategy=self.owner, accelerator="cpu", max_epochs=-1, **quiet)
        fitter.fit(Module(), self.loader)
