"""One trainer. A batch holds tiles of the fields and bunches of electrons, in any proportion."""

import argparse

import torch
from laws import FELT, MOMENTA, Laws

import headrace

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=0)
options = parser.parse_args()


def electrons(bunches, prefix=""):
    """Bunches are ragged, since a step's last one is short. Here all their rows are taken together."""
    stayed = bunches["@matched"].values  # the moving window leaves some electrons behind
    return {name: bunches[prefix + name].values[stayed] for name in MOMENTA + FELT}


def loss_of(kind, samples):
    if kind == "fields":
        predicted, true = model.charge(samples, samples.attributes)
    else:
        predicted, true = model.kick(electrons(samples), electrons(samples, "target/"), samples.attributes)
    return (predicted - true).square().sum() / max(1, true.numel())


torch.manual_seed(options.seed)
model = Laws()
optimizer = torch.optim.Adam(model.parameters(), lr=0.01, betas=(0.9, 0.99))
scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda version: 1 / (1 + version / 200))

trainer = headrace.Trainer(model, optimizer, scheduler)
for batch in trainer.batches(16):
    present = [(kind, samples) for kind, samples in batch.kinds.items() if len(samples)]
    loss = sum(loss_of(kind, samples) * len(samples) for kind, samples in present) / len(batch)
    loss.backward()
    trainer.step(loss)
