"""Trains under every release. With an argument, it saves there the state that it has at its first batch."""

import sys

import torch

import headrace

torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.BatchNorm1d(4), torch.nn.Linear(4, 1))
model.register_buffer("scale", torch.tensor(2.0))
optimizer = torch.optim.Adam(model.parameters(), 0.01)
scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 10, 0.9)


def loss_of(batch):
    x, y = batch["x"].repeat(2, 1), batch["y"].repeat(2, 1)  # BatchNorm needs two rows
    return (model.scale * model(x) - y).square().mean()


def scores_of(batch):
    return {"loss": (loss := loss_of(batch)), "root": loss.sqrt()}


evaluate = scores_of if hasattr(headrace.Ledger, "scores") else loss_of
trainer = headrace.Trainer(model, optimizer, scheduler, evaluate=evaluate)
for number, batch in enumerate(trainer.batches(32)):
    if number == 0 and sys.argv[1:]:
        parts = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
        torch.save({name: part.state_dict() for name, part in parts.items()}, sys.argv[1])
    loss = loss_of(batch)
    loss.backward()
    trainer.step(loss)
