"""Trains at the rate argv[2], with a layer of width argv[3], and keeps each batch in the folder argv[1]."""

import sys
from pathlib import Path

import torch

import headrace


def build(rate, width=4):
    torch.manual_seed(width)
    model = torch.nn.Sequential(torch.nn.Linear(4, width), torch.nn.Tanh(), torch.nn.Linear(width, 1))
    return model, torch.optim.Adam(model.parameters(), rate)


def backward(model, x, y):
    loss = (model(x) - y).square().mean()
    loss.backward()
    return loss


if __name__ == "__main__":
    model, optimizer = build(rate := float(sys.argv[2]), int(sys.argv[3]))
    trainer = headrace.Trainer(model, optimizer, evaluate=lambda b: (model(b["x"]) - b["y"]).square().mean())
    for number, batch in enumerate(trainer.batches(16), 1):
        torch.save((rate, batch["x"], batch["y"]), Path(sys.argv[1], f"{trainer.id}-{number}.pt"))
        trainer.step(backward(model, batch["x"], batch["y"]))
