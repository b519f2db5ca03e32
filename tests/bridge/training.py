"""A trainer that notes the bytes, position and attributes of each fresh sample that it trained on."""

import sys

import numpy as np
import torch

import headrace
from headrace.core.columns import POSITION
from tests.system.notes import Notes


def encode(value):
    array = np.asarray(value)
    return array.dtype.str, array.shape, array.tobytes().hex()


def refuses_to_guess(attributes):
    try:
        attributes.get("/", {}).get("never written")
    except headrace.HeadraceError:
        return True
    return False


notes, model = Notes(sys.argv[1]), torch.nn.Linear(1, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.1))
for batch in trainer.batches(256):
    loss = model(torch.ones(1)).square().mean()
    loss.backward()
    if not trainer.step(loss).applied:
        continue
    for kind, samples in batch.kinds.items():
        for at in np.flatnonzero(samples.fresh).tolist():
            notes.write(
                "sample",
                kind=kind,
                rank=int(samples.rank[at]),
                step=int(samples.step[at]),
                position=samples.position[at].tolist(),
                chance=float(samples.chance[at]),
                fields={name: encode(samples[name][at]) for name in samples._fields if name != POSITION},
                attributes=samples.attributes,
                refuses_to_guess=refuses_to_guess(samples.attributes),
            )
