"""A trainer in mixed precision that notes all it does, and marks each gradient. Its name picks its part."""

import argparse
import os
import random
import time

import torch
from torch import nn
from torch.utils._pytree import tree_map_only

import headrace
from headrace.trainer.device import Device
from tests.system.model import digest
from tests.system.notes import Notes
from tests.system.samples import STREAMS

parser = argparse.ArgumentParser()
parser.add_argument("notes", type=Notes)
parser.add_argument("device")
parser.add_argument("precision", choices=["float32", "bfloat16", "float16"])
parser.add_argument("--batch", type=int, default=16)
parser.add_argument("--width", type=int, default=256)
parser.add_argument("--compute-s", type=float, default=0.0)
parser.add_argument("--hopeless-one-in", type=int, help="samples whose loss is finite, and gradient NaN")
parser.add_argument("--evaluate", action="store_true")
options = parser.parse_args()
notes, name = options.notes, os.environ["HEADRACE_NAME"]
device, dtype = "cpu" if name == "cpu" else options.device, getattr(torch, options.precision)

torch.manual_seed(os.getpid())  # each starts from weights of its own
model = nn.Sequential(
    nn.Conv1d(8, 16, 1), nn.BatchNorm1d(16), nn.Flatten(), nn.Linear(512, options.width), nn.GELU()
)
model.append(nn.Linear(options.width, 32))
model.marks = nn.Parameter(torch.zeros(2))
model.to(device)
optimizer = torch.optim.AdamW(model.parameters(), 1e-3)
# No two have the same scale, and the hot one's overflows again and again.
settings = (
    {"init_scale": 2.0**24, "growth_interval": 2} if name == "hot" else {"init_scale": 2.0 ** len(name)}
)
scaler = torch.amp.GradScaler(device, enabled=dtype == torch.float16, **settings)


def keep_device_busy():
    """As a real model does when the step begins. A CPU pretends, so as to fetch ahead in the same way."""
    if device == "cuda":
        torch.ones(4096, 4096, device=device).matrix_power(2)
    else:
        done_at = time.monotonic() + 0.003
        Device.busy = lambda _: time.monotonic() < done_at


def on_version(version, how):
    weights, state = tree_map_only(
        torch.Tensor, torch.Tensor.cpu, (model.state_dict(), optimizer.state_dict())
    )
    whole = digest([weights, state])
    notes.write("version", id=trainer.id, version=version, how=how, weights=digest(weights), whole=whole)


def is_intact(samples):
    put = [STREAMS["plain"](rank, step)[kind]["x"][index] for rank, _, step, kind, index in samples.ids]
    return samples["x"].cpu().numpy().tobytes() == b"".join(sample.tobytes() for sample in put)


def is_hopeless(samples):
    return not ((samples.index + 7 * samples.step + 50) % options.hopeless_one_in).all()


def loss_of(batch):
    x = torch.cat([samples["x"] for samples in batch.kinds.values()])
    with torch.autocast(device, dtype, enabled=dtype != torch.float32):
        return nn.functional.mse_loss(model(x), x[:, 0])


def evaluate(batch):
    loss, kinds = loss_of(batch), batch.kinds.values()
    wrong = [samples.kind for samples in kinds if not is_intact(samples)]
    if wrong or not batch.is_repeat:
        notes.write_evaluation(trainer.version, batch, loss, wrong, model.training)
    return loss


optimizer.register_step_pre_hook(
    lambda *_: notes.write("update", version=trainer.version + 1, marks=model.marks.grad.tolist())
)
trainer = headrace.Trainer(
    model, optimizer, scaler=scaler, on_version=on_version, evaluate=evaluate if options.evaluate else None
)
try:
    for number, batch in enumerate(trainer.batches(options.batch + 8 * len(name)), 1):
        kinds, mark, loss = batch.kinds.values(), random.random(), loss_of(batch)
        if options.hopeless_one_in and any(is_hopeless(samples) for samples in kinds):
            loss = loss + (0 * model.marks[0]).sqrt()
        scaler.scale(loss + model.marks[0] + mark * model.marks[1]).backward()
        notes.write("offer", id=trainer.id, number=number, mark=mark, size=len(batch))
        scale = scaler.get_scale()
        time.sleep(options.compute_s)
        keep_device_busy()
        outcome = trainer.step(loss)
        scaling = {"scale": scale, "overflowed": scaler.get_scale() < scale}
        wrong = [samples.kind for samples in kinds if not is_intact(samples)]
        notes.write_step(name, trainer, outcome, batch, wrong, status=outcome.status, **scaling)
except headrace.HeadraceError as error:
    notes.write("refusal", name=name, error=str(error))
