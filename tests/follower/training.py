"""Trains a model with buffers and an average, and notes the bits of both at every version that it sees."""

import os
import sys
import time

import torch

import headrace
from tests.system.model import digest
from tests.system.notes import Notes


def build(width):
    """At a width of 1,500 its weights go on threads."""
    layers = torch.nn.Linear(4, width), torch.nn.BatchNorm1d(width), torch.nn.Linear(width, width)
    model = torch.nn.Sequential(*layers, torch.nn.Tanh(), torch.nn.Linear(width, 1))
    model.register_buffer("phase", torch.randn(3, dtype=torch.float64))
    return model


def loss_of(model, batch):
    return (model(batch["x"]) - batch["y"]).square().mean()


if __name__ == "__main__":
    notes, model = Notes(sys.argv[1]), build(int(sys.argv[2]))

    def on_version(version, how):
        weights, average = digest(model.state_dict()), digest(trainer.ema_state_dict())
        notes.write("version", name=os.environ["HEADRACE_NAME"], version=version, model=weights, ema=average)

    def evaluate(batch):
        scores = {"loss": loss_of(model, batch), "bias": (model(batch["x"]) - batch["y"]).mean()}
        if not batch.is_repeat:
            notes.write("evaluation", version=trainer.version, size=len(batch), bias=float(scores["bias"]))
        return scores

    optimizer = torch.optim.Adam(model.parameters(), 1e-3)
    trainer = headrace.Trainer(model, optimizer, ema_decay=0.9, on_version=on_version, evaluate=evaluate)
    for batch in trainer.batches(16):
        if len(batch) < 2:
            trainer.skip()
            continue
        (loss := loss_of(model, batch)).backward()
        time.sleep(0.02)
        trainer.step(loss)
