"""A model in which every gradient can be seen.

Each gradient is given a column of its own, and is zero elsewhere. Adam's first moment, with beta1 = 0, is
then the
mean that made the last version. With a huge eps and rate Adam is linear, so the weights count how often,
and with
what weight, each gradient has ever been applied. Every row of every layer has a copy, shifted and scaled.
"""

import time
import zlib

import torch

COLUMNS, LAYERS, HUGE = 1 << 15, 3, 2.0**20


class Nap(torch.autograd.Function):
    @staticmethod
    def forward(context, x, seconds):
        context.seconds = seconds
        return x.clone()

    @staticmethod
    def backward(context, gradient):
        time.sleep(context.seconds)
        return gradient, None


def shift(layer, row):
    return (layer * 7919 + row * 104729) % COLUMNS


def scale(layer, row):
    return (-1) ** row * 2.0 ** ((layer + row) % 3 - 1)


class Model(torch.nn.Module):
    def __init__(self, rows):
        super().__init__()
        self.layers = torch.nn.ParameterList(torch.zeros(rows, COLUMNS) for _ in range(LAYERS))
        self.dense = torch.nn.Parameter(torch.randn(64))
        self.register_buffer("drift", torch.zeros(1, dtype=torch.float64))

    def forward(self, column, seconds):
        total = (self.dense * torch.randn(64)).sum()
        for layer, weights in enumerate(self.layers):
            rows = range(len(weights))
            chosen = weights[list(rows), [(column + shift(layer, row)) % COLUMNS for row in rows]]
            total = (
                Nap.apply(total, seconds / LAYERS)
                + (chosen * torch.tensor([scale(layer, row) for row in rows])).sum()
            )
        return total - total.detach() + column % 50 / 10

    def optimizer(self, rate):
        groups = [{"params": list(self.layers), "lr": HUGE, "eps": HUGE}, {"params": [self.dense]}]
        optimizer = torch.optim.Adam(groups, lr=rate, betas=(0.0, 0.999))
        return optimizer, torch.optim.lr_scheduler.LambdaLR(
            optimizer, [lambda _: 1.0, lambda n: 1 / (1 + n / 100)]
        )


def decode(tensors, sign=1):
    """Each column's coefficient, and the most by which any row differs from the first."""
    rows = [
        torch.roll(row, -shift(layer, at)) * (sign / scale(layer, at))
        for layer, t in enumerate(tensors)
        for at, row in enumerate(t.detach())
    ]
    columns = rows[0].nonzero().flatten()
    return list(zip(columns.tolist(), rows[0][columns].tolist(), strict=False)), max(
        float((row - rows[0]).abs().max()) for row in rows
    )


def crc(tensors):
    value = 0
    for tensor in tensors:
        value = zlib.crc32(tensor.detach().contiguous().reshape(-1).numpy(), value)
    return value


def describe(model, optimizer, scheduler):
    """Our own account of a replica, from its three state dictionaries."""
    state = [optimizer["state"][key] for key in sorted(optimizer["state"])]
    steps = sorted({int(entry["step"]) for entry in state}) or [0]
    mean, uneven = decode([entry["exp_avg"] for entry in state[:LAYERS]]) if state else ([], 0.0)
    moments = crc(entry[name] for entry in state for name in ("exp_avg", "exp_avg_sq"))
    rates = [group["lr"] for group in optimizer["param_groups"]]
    bits = f"{crc(model[key] for key in sorted(model)):x} {moments:x} {steps} {rates[1]:.9g}"
    return {
        "bits": bits,
        "rate": rates[1],
        "steps": [*steps, scheduler["last_epoch"]],
        "mean": mean,
        "uneven": uneven,
        "drift": float(model["drift"]),
    }
