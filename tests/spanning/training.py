"""A trainer that holds each sample against NumPy."""

import sys

import torch

import headrace
from tests.meshes.bench import exact
from tests.spanning import cases
from tests.spanning.simulate import CASE
from tests.system.notes import Notes

notes, model = Notes(sys.argv[1]), torch.nn.Linear(1, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
notes.write("ready")
for batch in trainer.batches(8):
    samples, seen, wrong = batch.kinds[cases.KIND], [], 0
    for at, (rank, _, step, _, _) in enumerate(samples.ids):
        member, corner = rank // CASE.ranks, tuple(samples.position[at].tolist())
        got = {name: samples[name][at].numpy() for name in samples.names}
        wrong += exact(corner, got) != exact(corner, cases.sample(CASE, member, step, corner))
        seen.append([member, step, *corner])
    notes.write("trained", seen=seen, wrong=wrong)
    loss = model(torch.ones(1)).square().sum()
    loss.backward()
    trainer.step(loss)
