"""One trainer. Any number may run, and come and go."""

import argparse

from surrogate import BATCH, build, loss_of

import headrace

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--updates", type=int, default=1500, help="how long the learning rate takes to decay")
options = parser.parse_args()

model, optimizer, scheduler = build(options.seed, options.updates)
trainer = headrace.Trainer(model, optimizer, scheduler)
for batch in trainer.batches(BATCH):
    loss = loss_of(model, batch["state"], batch["target/state"])
    loss.backward()
    trainer.step(loss)
