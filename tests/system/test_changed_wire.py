"""A run can take the advice of `status`, and go on with another wire."""

import re
from contextlib import closing

import numpy as np
import torch
from torch import nn, optim

import headrace
from tests.system.rig import until

STEPS = 3  # on each wire


def build():
    torch.manual_seed(0)
    model = nn.Linear(200, 3)
    return model, optim.SGD(model.parameters(), 0.1, momentum=0.9)


def backward(model):
    (loss := sum(parameter.square().sum() for parameter in model.parameters())).backward()
    return loss


def test_a_run_is_resumed_on_another_wire_with_its_weights_and_momentum(tmp_path):
    directory, (plain, plain_optimizer) = tmp_path / "run", build()
    for job, wire in enumerate(["float32", "int8", "bfloat16"]):
        if (file := directory / "run.toml").exists():
            file.write_text(re.sub(r'wire_dtype = "\w+"', f'wire_dtype = "{wire}"', file.read_text()))
        settings = {"simulation": {"ranks": 1}, "training": {"wire_dtype": wire}}
        with headrace.LocalRun(directory, settings=settings):
            model, optimizer = build()
            with (
                headrace.Producer(directory, rank=0, node="feeder-0") as out,
                closing(
                    headrace.Trainer(model, optimizer, run=directory, node="stager-0", step_ahead=True)
                ) as trainer,
            ):
                receipt = out.put(job, x=np.ones((64, 2), np.float32))
                until(lambda receipt=receipt: receipt.staged, "for the samples to be staged")
                for _, batch in zip(range(STEPS), trainer.batches(4), strict=False):
                    assert trainer.step(backward(model), batch).applied
                    plain_optimizer.zero_grad()
                    backward(plain)
                    plain_optimizer.step()
        error = float((model.weight - plain.weight).detach().abs().max())
        assert error < 1e-3 and (error < 1e-6) == (wire == "float32")
    assert headrace.Ledger.open(directory).audit() == []
