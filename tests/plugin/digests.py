"""A trainer that notes each fresh sample by a digest of each field, since these samples are large."""

import sys

import numpy as np
import xxhash

from tests.system.notes import Notes


def digest(value):
    array = np.asarray(value, order="C")
    return f"{array.dtype.str} {array.shape} {xxhash.xxh3_64_hexdigest(array.tobytes())}"


def train(notes):
    import torch

    import headrace

    model = torch.nn.Linear(1, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.1))
    for batch in trainer.batches(32):
        loss = model(torch.ones(1)).square().mean()
        loss.backward()
        if not trainer.step(loss).applied:
            continue
        for kind, samples in batch.kinds.items():
            for at in np.flatnonzero(samples.fresh).tolist():
                place = [int(samples.step[at]), *samples.position[at].tolist()]
                fields = {name: digest(samples[name][at]) for name in samples.names}
                notes.write("sample", kind=kind, place=place, fields=fields)


if __name__ == "__main__":
    train(Notes(sys.argv[1]))
