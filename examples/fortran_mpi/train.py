"""Learns how stir.f90's density will change. A loss of 1 is no better than saying that it will not."""

import torch

import headrace

HALO = 2

model = torch.nn.Conv2d(3, 1, kernel_size=2 * HALO + 1, bias=False)
torch.nn.init.zeros_(model.weight)
optimizer = torch.optim.Adam(model.parameters(), lr=0.02)
scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda version: 1 / (1 + version / 40))

trainer = headrace.Trainer(model, optimizer, scheduler)
for batch in trainer.batches(32):
    n, u = batch["n"], batch["u"]  # Fortran's n(x, y) and u(x, y, c) are [sample, y, x] and [sample, y, x, c]
    change = (batch["target/n"] - n)[:, HALO:-HALO, HALO:-HALO]
    guess = model(torch.stack([n, n * u[..., 0], n * u[..., 1]], dim=1))[:, 0]
    loss = (guess - change).square().mean() / change.square().mean()
    loss.backward()
    trainer.step(loss)
