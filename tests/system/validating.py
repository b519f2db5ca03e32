"""A training script whose validations, faults and end are ordered by flags that begin with its name."""

import os
import sys
import time

import torch

import headrace
from tests.system.notes import Notes

notes, name, framework = Notes(sys.argv[1]), os.environ["HEADRACE_NAME"], sys.argv[2]
model = torch.nn.Linear(2, 1000)
optimizer = torch.optim.SGD(model.parameters(), 1e-4)
loader = headrace.Loader(4, lambda batch: batch["x"])


def faulty_machine(_):
    """It gives the same wrong bits however often it repeats that step."""
    if notes.raised(f"{name}-errs-in-{trainer().version + 1}"):
        model.bias.data += 1000


def loss_of(x):
    return model(x).square().mean()


def validate(is_main):
    """Returns whether to leave."""
    notes.write("step", name=name, version=trainer().version, is_main=is_main, bias=model.bias.max().item())
    if notes.raised(f"{name}-validates"):
        notes.write("validation", name=name, version=trainer().version)
    while notes.raised(f"{name}-validates"):
        time.sleep(0.05)
    return notes.raised(f"{name}-leaves-after-{trainer().version}")


def trainer():
    return own if framework == "plain" else own.trainer


if framework == "plain":
    own = headrace.Trainer(model, optimizer, after_step=faulty_machine)
    for batch in own.batches(4):
        (loss := loss_of(batch["x"])).backward()
        own.step(loss)
        if validate(own.is_main):
            notes.write("closing", name=name)
            own.close()
    is_main = own.is_main
elif framework == "accelerate":
    own = headrace.Accelerator(cpu=True)
    model, optimizer, loader = own.prepare(model, optimizer, loader)
    for x in loader:
        own.backward(loss_of(x))
        optimizer.step()
        optimizer.zero_grad()
        validate(own.is_main_process)
    is_main = own.is_main_process
else:
    import lightning

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = model

        def training_step(self, x):
            return loss_of(x)

        def on_train_batch_end(self, *_):
            validate(self.trainer.is_global_zero)

        def configure_optimizers(self):
            return optimizer

    own = headrace.LightningStrategy()
    options = {"accelerator": "cpu", "logger": False, "enable_checkpointing": False}
    (fitter := lightning.Trainer(strategy=own, max_epochs=-1, **options)).fit(Module(), loader)
    is_main = fitter.is_global_zero
notes.write("end", name=name, is_main=is_main)
