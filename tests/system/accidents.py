"""A trainer whose loop has accidents. Its name picks which; any other name has none."""

import os
import random
import signal
import sys
import time

import torch

import headrace
from headrace.trainer.loop import signals
from tests.system.model import Model, digest
from tests.system.notes import Notes
from tests.system.rig import until
from tests.system.samples import STREAMS, fingerprint

SAMPLES_A_STEP = 200
GLITCH = 1e6

notes, name = Notes(sys.argv[1]), os.environ["HEADRACE_NAME"]
model = Model()
optimizer = torch.optim.AdamW(model.parameters(), 0.01)
exposed = False


def after_update(*_):
    if name == "half-stepped" and trainer.version == 5:
        raise KeyboardInterrupt


def glitch(_):
    if name == "glitcher" and notes.raised("glitch") and not notes.read("accident"):
        model.level.detach().add_(GLITCH)
        notes.write("accident", name=name)


def on_version(version, how):
    if name == "meddler" and version == 5:
        model.level.detach().add_(GLITCH)  # as if it had swapped other weights in, to evaluate them
        raise KeyboardInterrupt


def on_alarm(*_):
    global exposed
    if exposed:
        exposed = False
        notes.write("accident", name=name)
        raise KeyboardInterrupt


def at_risk(call, *arguments):
    global exposed
    exposed = True
    try:
        return call(*arguments)
    finally:
        exposed = False


def train():
    batches, unused = trainer.batches(64), SAMPLES_A_STEP
    while (batch := at_risk(next, batches, None)) is not None:
        tiles = batch.kinds["tiles"]
        loss = model.loss(tiles["x"])
        loss.backward()
        if name == "garbler" and random.random() < 0.3:
            notes.write("accident", name=name)
            trainer._link._connection._sock.send(bytes(range(64)))
            time.sleep(0.25)  # for samples to arrive, wherever the stager thinks that it has room
        base, whole = (
            trainer.version,
            digest([model.state_dict(keep_vars=True)["level"], optimizer.state_dict()]),
        )
        outcome = at_risk(trainer.step, loss)
        wrong = [
            sample
            for position, sample in enumerate(tiles.ids)
            if fingerprint(tiles["x"], position)
            != fingerprint(STREAMS["plain"](sample.rank, sample.step)["tiles"]["x"], sample.index)
        ]
        notes.write("step", name=name, id=trainer.id, **vars(outcome), wrong=wrong, base=base, whole=whole)
        unused -= outcome.applied * sum(samples.fresh.sum() for samples in batch.kinds.values())
        if name == "evaluator" and not unused:
            notes.write("accident", name=name)
            until(lambda: notes.raised("evaluated"))


optimizer.register_step_post_hook(after_update)
trainer = headrace.Trainer(model, optimizer, on_version=on_version, after_step=glitch)
if name == "interrupted":  # anywhere, as by a second Ctrl-C, and not only where the trainer gives way
    signals.ENDING.remove(signal.SIGALRM)
if name in ("interrupted", "alarmed"):
    signal.signal(signal.SIGALRM, on_alarm)
    signal.setitimer(signal.ITIMER_REAL, 0.037, 0.037)
while True:
    try:
        train()
    except KeyboardInterrupt:
        if name in ("interrupted", "alarmed"):
            continue
        try:
            trainer.close()
            notes.write("accident", name=name, error="")
        except headrace.HeadraceError as error:
            notes.write("accident", name=name, error=str(error))
    except headrace.HeadraceError as error:
        notes.write("refusal", name=name, error=str(error))
    signal.setitimer(signal.ITIMER_REAL, 0)
    break
