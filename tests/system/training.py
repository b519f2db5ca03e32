"""A trainer that checks every sample, and notes each step and each version. Its name picks its part."""

import argparse
import itertools
import os
import time

import torch

import headrace
from tests.system.model import Model, digest
from tests.system.notes import Notes, fresh_of
from tests.system.samples import STREAMS, fingerprint

CLIP_NORM = 0.25
# The extra time of each step while `be-slow` is raised. It grows by less than threefold, and begins below
# run.lost_after_s, because a trainer that slowed more abruptly would count as absent instead of slow.
slow_steps_s = itertools.chain([4, 10], itertools.repeat(25))

parser = argparse.ArgumentParser()
parser.add_argument("notes", type=Notes)
parser.add_argument("--stream", default="plain")
parser.add_argument("--compute-s", type=float, default=0.0)
parser.add_argument("--batch", type=int, default=64)
parser.add_argument("--evaluate", action="store_true")
options = parser.parse_args()
notes, name = options.notes, os.environ["HEADRACE_NAME"]

torch.manual_seed(os.getpid())  # each starts from weights of its own
model = Model(width=12 if name == "narrower" else 16)
optimizer = torch.optim.AdamW(model.parameters(), 0.02 if name == "hastier" else 0.01)
scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.999)


def on_version(version, how):
    weights = digest(model.state_dict())
    whole = digest([weights, optimizer.state_dict(), scheduler.state_dict()])
    notes.write("version", name=name, id=trainer.id, version=version, how=how, weights=weights, whole=whole)


def before_update(*_):
    gradients = [p.grad.abs().flatten() for p in model.parameters() if p.grad is not None]
    notes.write("gradient", clipped=float(torch.cat(gradients).norm()) / CLIP_NORM)


def wrong_fields(samples):
    for position, (rank, _, step, kind, index) in enumerate(samples.ids):
        for field, put in STREAMS[options.stream](rank, step)[kind].items():
            if fingerprint(samples[field], position) != fingerprint(put, index):
                yield [rank, step, kind, index, field]


def loss_of(batch):
    return model.loss(batch.kinds["tiles"]["x"] if "tiles" in batch.kinds else None)


def evaluate(batch):
    loss, kinds = loss_of(batch), batch.kinds.values()
    wrong = [wrong for samples in kinds for wrong in wrong_fields(samples)]
    if wrong or not batch.is_repeat:
        notes.write_evaluation(trainer.version, batch, loss, wrong, model.norm.training)
    return loss


optimizer.register_step_pre_hook(before_update)
trainer = headrace.Trainer(
    model,
    optimizer,
    scheduler,
    clip_norm=CLIP_NORM,
    on_version=on_version,
    evaluate=evaluate if options.evaluate else None,
)
try:
    for batch in trainer.batches(options.batch):
        if options.evaluate:
            puts = {(s.rank, s.step) for samples in batch.kinds.values() for s in samples.ids}
            notes.write("batch", puts=sorted(puts), learning=model.norm.training)
        loss = loss_of(batch)
        loss.backward()
        time.sleep(options.compute_s + (next(slow_steps_s) if notes.raised("be-slow") else 0))
        try:
            outcome = trainer.step(loss)
            wrong = [field for samples in batch.kinds.values() for field in wrong_fields(samples)]
            notes.write_step(name, trainer, outcome, batch, wrong)
        except SystemExit:  # at Slurm's SIGTERM. The gradient may still count, and be committed on exit.
            notes.write("cut", fresh=fresh_of(batch))
            raise
        while notes.raised("be-busy"):  # as with a long validation
            time.sleep(0.05)
        if notes.raised(f"leave-{name}"):
            break
except headrace.HeadraceError as error:
    notes.write("refusal", name=name, error=str(error))
else:
    notes.write("end", name=name, version=trainer.version)
