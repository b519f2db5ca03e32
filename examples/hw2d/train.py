"""One trainer. Any number may run, and come and go."""

import argparse
import importlib

import torch

import headrace

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--model", default="cnn", help="a module with build, HALO and BATCH")
parser.add_argument("--seed", type=int, default=0)
options = parser.parse_args()
design = importlib.import_module(options.model)


def channels_first(states):
    return states.permute(0, 3, 1, 2)


def learning_rate(version):
    """How many versions there will be depends on the machine, so the decay aims at no last one."""
    return min((version + 1) / 20, 1 / (1 + version / 150))


torch.manual_seed(options.seed)
model = design.build()
optimizer = torch.optim.Adam(model.parameters(), lr=0.01, betas=(0.9, 0.99))
scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, learning_rate)
inside = slice(design.HALO, -design.HALO or None)

trainer = headrace.Trainer(model, optimizer, scheduler)
for batch in trainer.batches(design.BATCH):
    now, later = channels_first(batch["state"]), channels_first(batch["target/state"])
    change = (later - now)[:, :2, inside, inside]
    loss = torch.nn.functional.mse_loss(model(now), change)
    loss.backward()
    trainer.step(loss)
