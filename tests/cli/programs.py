"""Commands for a tiny simulation and a tiny trainer."""

import sys

SAMPLES = 64  # that each Producer puts

SIMULATION = """
import os, sys, time, headrace, numpy as np
for step in range({producers}):
    time.sleep(2 * bool(step))
    out = headrace.Producer()
    receipt = out.put(step, x=np.ones(({samples}, 2), "f4"))
    while not receipt.staged: time.sleep(0.02)
    {close}
{then}
"""

TRAINING = """
import time, headrace, torch
model = torch.nn.Linear(2, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches({batch}):
    (loss := model(batch["x"]).square().mean()).backward()
    {step}
"""


def simulation(producers=1, close="out.close()", then=""):
    """Opens one Producer after another, 2 s apart."""
    return [
        sys.executable,
        "-c",
        SIMULATION.format(producers=producers, samples=SAMPLES, close=close, then=then),
    ]


def training(batch=SAMPLES, step="trainer.step(loss)"):
    return [sys.executable, "-c", TRAINING.format(batch=batch, step=step)]
