"""A trainer that holds every sample, its position and its kind's attributes against the reference."""

import os
import sys
import time

import torch

import headrace
from tests.meshes import stream
from tests.meshes.bench import exact
from tests.system.notes import Notes

notes, compute_s = Notes(sys.argv[1]), float(sys.argv[2])


def wrong(samples):
    if samples.attributes != stream.declarations(0)[samples.kind].get("attributes", {}):
        yield [samples.kind, samples.attributes]
    for at, (rank, _, step, kind, index) in enumerate(samples.ids):
        position, fields = stream.samples(rank, step, kind)[index]
        got = {name: samples[name][at].numpy() for name in fields}
        if exact(tuple(samples.position[at]), got) != exact(position, fields):
            yield [rank, step, kind, index]


model = torch.nn.Linear(1, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
notes.write("ready")
for batch in trainer.batches(64):
    loss = model(torch.ones(1)).square().sum()
    loss.backward()
    time.sleep(compute_s)
    outcome = trainer.step(loss)
    faults = [found for samples in batch.kinds.values() for found in wrong(samples)]
    notes.write_step(os.environ["HEADRACE_NAME"], trainer, outcome, batch, faults)
