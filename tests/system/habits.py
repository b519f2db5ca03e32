"""A trainer whose name picks what it does to its gradients. It notes them as they are at each step.

A note holds a *sketch*: random sums of every few hundred numbers. Sketches are linear, so that of a mean is
the mean of the sketches.
"""

import os
import sys
import time
from collections import Counter

import torch
from torch import nn

import headrace
from headrace.trainer.gradients.streaming import Announcer, GradientStream
from tests.system.notes import Notes

WIDTH, BLOCK, RATE = 501, 509, 0.05
notes, device, habit = Notes(sys.argv[1]), sys.argv[2], os.environ["HEADRACE_NAME"]


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.norm = nn.Linear(256, WIDTH), nn.BatchNorm1d(WIDTH)
        self.shared, self.unused, self.rare, self.again = (nn.Linear(WIDTH, WIDTH) for _ in range(4))
        self.again.weight = self.shared.weight
        self.last = nn.Linear(WIDTH, 256)

    def forward(self, x, rarely=False):
        hidden = self.again(self.shared(self.norm(self.first(x))).tanh())
        return (self.last(self.rare(hidden) if rarely else hidden) - x).square().mean()


def sketch(tensors):
    flat = torch.cat([tensor.detach().cpu().flatten() for tensor in tensors]).double()
    return (nn.functional.pad(flat, (0, -len(flat) % BLOCK)).view(-1, BLOCK) @ SIGNS).tolist()


def statistics():
    return [*model.norm.running_mean.tolist(), *model.norm.running_var.tolist()]


def on_version(version, how):
    notes.write("weights", version=version, sketch=sketch(model.parameters()), statistics=statistics())


def counted(kind, method, is_event):
    """Only so that the test can tell that gradients did leave early, and were sent again."""
    original = getattr(kind, method)

    def counting(self):
        result = original(self)
        events[method] += is_event(result)
        return result

    setattr(kind, method, counting)


SIGNS = torch.randint(2, (BLOCK,), generator=torch.Generator().manual_seed(0)).double() * 2 - 1
events = Counter()
counted(Announcer, "_flush", lambda _: True)
counted(GradientStream, "stands", lambda stands: not stands)
model = Model().to(device)
forward = torch.compile(model, backend="aot_eager", dynamic=True) if habit == "compiled" else model
scaler = torch.amp.GradScaler(device, enabled=habit == "scaled")
optimizer = torch.optim.SGD(model.parameters(), RATE)
trainer = headrace.Trainer(model, optimizer, scaler=scaler, on_version=on_version)

for number, batch in enumerate(trainer.batches(8 + len(habit)), 1):
    events.clear()
    x = torch.cat([samples["x"] for samples in batch.kinds.values()]).flatten(1).tanh()
    x = torch.cat([x, torch.randn(4, 256, device=device)])  # enough for the statistics of every part
    now_and_then = number % 20 == 0  # seldom enough for streaming to go on
    for part in x.tensor_split(2) if habit == "accumulating" else [x]:
        loss = forward(part, habit == "branching" and now_and_then)
        time.sleep(0.02)  # time for the slot to come
        scaler.scale(loss).backward()
    early = events["_flush"]
    if habit == "clipping":
        nn.utils.clip_grad_norm_(model.parameters(), 0.01 if now_and_then else 1e9)
    if habit == "editing" and now_and_then:
        model.last.weight.grad.data[7, 7] += 1
    scale = scaler.get_scale()
    grads = [torch.zeros_like(p) if p.grad is None else p.grad / scale for p in model.parameters()]
    seen = {"size": len(batch), "sketch": sketch(grads), "statistics": statistics(), "early": early}
    outcome = trainer.step(loss)
    which = {"name": habit, "id": trainer.id, "number": outcome.number, "version": outcome.version}
    notes.write("gradient", **which, **seen, resent=events["stands"])
    if outcome.applied:
        notes.write("applied", name=habit, early=early, resent=events["stands"])
