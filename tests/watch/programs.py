"""A rank and a trainer whose pace a test sets, to make whichever stage it likes the slowest."""

import argparse
import itertools
import os
import time
from pathlib import Path

import numpy as np

import headrace
from headrace.examples.turbulence.simulate import wait_for_trainers


def simulate(options):
    x = np.random.default_rng(0).normal(size=(options.samples, options.floats)).astype(np.float32)
    with headrace.Producer() as out:
        wait_for_trainers(options.trainers)
        for step in itertools.count():
            if options.finish.exists() or step == options.steps:
                break
            out.put(step, x=x)
            time.sleep(options.step_s)
    while not options.finish.exists():
        time.sleep(0.1)


def train(options):
    import torch

    name = os.environ["HEADRACE_NAME"]
    model = torch.nn.Linear(4, 1)
    model.ballast = torch.nn.Parameter(torch.zeros(options.parameters))
    compute_s = options.compute_s * (options.slowness if name == "trainer-1" else 1)

    def loss_of(batch):
        x = batch["x"][:, :4]
        return ((model(x) - x.sum(1, keepdim=True)) ** 2).mean() * options.scale

    def drag(version, how):
        if options.finish.with_name(f"drag-{name}").exists():
            time.sleep(0.2)

    def hold(batch):
        """On request, keeps some fresh samples from being used, and says so."""
        request = options.finish.with_name(f"hold-{name}")
        if request.exists() and any(samples.fresh.any() for samples in batch.kinds.values()):
            request.with_suffix(".held").touch()
            while request.exists():
                time.sleep(0.01)

    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    trainer = headrace.Trainer(model, optimizer, evaluate=loss_of, on_version=drag)
    for batch in trainer.batches(options.batch):
        loss = loss_of(batch)
        loss.backward()
        time.sleep(compute_s)
        hold(batch)
        trainer.step(loss, metrics={"mean input": batch["x"].mean().item()})
        time.sleep(options.after_step_s)
        while options.finish.with_name(f"rest-{name}").exists():
            time.sleep(0.01)


DEFAULTS = {
    "trainers": 1,
    "samples": 256,
    "floats": 256,
    "step_s": 0.2,
    "steps": -1,
    "after_step_s": 0.0,
    "batch": 32,
    "compute_s": 0.1,
    "slowness": 1.0,
    "parameters": 1,
    "scale": 1.0,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("role", choices=["simulate", "train"])
    parser.add_argument("finish", type=Path)
    for name, default in DEFAULTS.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    given = parser.parse_args()
    {"simulate": simulate, "train": train}[given.role](given)
