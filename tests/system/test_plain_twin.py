"""Scripts that train in a real run, across a resume, against plain PyTorch on the same batches, bit for bit.

Every two options meet in some script, in each pair of their values. `clip_norm` is not among them, since its
norm is summed in another order: tests/trainer/test_differential.py has that.
"""

import random
import sys
import threading
from itertools import combinations, product

import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler as schedules

import headrace

SIMULATION = """
import time, headrace, numpy as np
with headrace.Producer() as out:
    for step in range(30_000):
        out.put(step, x=np.random.default_rng(step).standard_normal((16, 3), "f4"))
        time.sleep(0.01)
"""
OPTIMIZERS = {
    "sgd": lambda weights, rate: optim.SGD(weights, rate, momentum=0.9),
    "adamw": lambda weights, rate: optim.AdamW(weights, rate),
    "rmsprop": lambda weights, rate: optim.RMSprop(weights, rate),
}
SCHEDULERS = {
    "steady": lambda optimizer: None,
    "cosine": lambda optimizer: schedules.CosineAnnealingLR(optimizer, 20),
    "plateau": lambda optimizer: schedules.ReduceLROnPlateau(optimizer, factor=0.5, patience=0),
}
SWITCHES = ["tensor_rate", "hooks", "ema", "ahead", "scaler"]
SWITCHES += ["accumulate", "loader", "evaluate", "unlisted", "skips"]
OPTIONS = {"optimizer": [*OPTIMIZERS], "scheduler": [*SCHEDULERS]} | {
    name: [False, True] for name in SWITCHES
}
SIZE, PART, STEPS = 8, 3, 5  # a power of two, by which a gradient is weighted and divided exactly


def table():
    draw, rows = random.Random(0), []
    values = [[(name, value) for value in each] for name, each in OPTIONS.items()]
    unmet = {pair for two in combinations(values, 2) for pair in product(*two)}
    while unmet:
        tried = [[*map(draw.choice, values)] for _ in range(300)]
        rows.append(max(tried, key=lambda row: len(unmet.intersection(combinations(row, 2)))))
        unmet.difference_update(combinations(rows[-1], 2))
    return [*map(dict, rows)]


def leave_out_the_head(module, entries, *_):
    del entries["4.weight"]
    entries["1.weight"] = entries["1.weight"].half()


class Script:
    def __init__(self, row, seed):
        torch.manual_seed(seed)
        layers = (
            nn.BatchNorm1d(3, affine=False),
            nn.Linear(3, 64),
            nn.Tanh(),
            nn.Dropout(0.2),
            nn.Linear(64, 3),
        )
        self.row, self.model = row, nn.Sequential(*layers)
        self.model.wide = nn.Parameter(torch.randn(600_000 if row["ahead"] else 1))  # enough to step ahead
        if row["unlisted"]:
            self.model.register_state_dict_post_hook(leave_out_the_head)
        self.rate = torch.tensor(0.01) if row["tensor_rate"] else 0.01
        self.optimizer = OPTIMIZERS[row["optimizer"]](self.model.parameters(), self.rate)
        self.scheduler = SCHEDULERS[row["scheduler"]](self.optimizer)
        self.scaler = torch.amp.GradScaler("cpu", enabled=row["scaler"])

    def loss(self, x):
        return (self.model(x) - x.sin() + self.model.wide[:3]).square().mean()

    def before_step(self, _):
        with torch.random.fork_rng():
            torch.manual_seed(7)
            self.model[1].weight.grad.add_(torch.randn(64, 3), alpha=1e-3)
        if self.row["tensor_rate"]:
            self.rate.mul_(0.9)

    def train(self, directory):
        """Returns the batches, each with whether it was applied."""
        row, batches = self.row, []
        trainer = headrace.Trainer(
            self.model,
            self.optimizer,
            self.scheduler,
            before_step=self.before_step if row["hooks"] else None,
            ema_decay=0.9 if row["ema"] else None,
            step_ahead=row["ahead"],
            scaler=self.scaler,
            evaluate=(lambda batch: self.loss(batch["x"] + torch.randn(3))) if row["evaluate"] else None,
            run=directory,
            node="stager-0",
        )
        loader = headrace.Loader(SIZE, lambda batch: batch, prefetch=2, exact=True, trainer=trainer)
        for count, batch in enumerate(loader if row["loader"] else trainer.batches(SIZE, exact=True)):
            if row["skips"] and count % 3 == 1:
                self.model[0](batch["x"])
                trainer.skip()
                continue
            if row["accumulate"]:
                loss = trainer.accumulate(batch, lambda part: self.loss(part["x"]), PART)
            else:
                self.scaler.scale(loss := self.loss(batch["x"])).backward()
            batches.append((batch["x"], trainer.step(loss).applied))
            if sum(applied for _, applied in batches) == STEPS:
                break
        trainer.close()
        return batches

    def train_plainly(self, batches):
        for x, is_applied in batches:
            assert len(x) == SIZE
            total, statistics = 0.0, {name: each.clone() for name, each in self.model[0].named_buffers()}
            self.optimizer.zero_grad()
            for part in x.split(PART if self.row["accumulate"] else SIZE):
                self.scaler.scale((loss := self.loss(part)) * (len(part) / SIZE)).backward()
                total += len(part) * loss.item()
            if not is_applied:
                self.model[0].load_state_dict(statistics)
                continue
            self.scaler.unscale_(self.optimizer)
            if self.row["hooks"]:
                self.before_step(None)
            self.scaler.step(self.optimizer)
            self.scaler.update()
            if self.scheduler:
                self.scheduler.step(*[total / SIZE] * (self.row["scheduler"] == "plateau"))


@pytest.fixture(autouse=True)
def alone(monkeypatch):
    """A thread that an earlier test has left is not the script's, and may run during an evaluation."""
    left, every = set(threading.enumerate()) - {threading.current_thread()}, threading.enumerate
    monkeypatch.setattr(threading, "enumerate", lambda: [each for each in every() if each not in left])


@pytest.mark.parametrize(
    "row", table(), ids=lambda row: "-".join(k if v is True else v for k, v in row.items() if v)
)
def test_a_script_trains_what_its_plain_twin_does(tmp_path, row):
    plain, settings = Script(row, 0), {"training": {"held_out_share": 0.3, "evaluate_every": 2}}
    for job in range(2):
        with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", SIMULATION], settings=settings):
            script, began_with = Script(row, job), torch.get_rng_state()
            batches, ended_with = script.train(tmp_path), torch.get_rng_state()
        torch.set_rng_state(began_with)
        plain.train_plainly(batches)
        assert torch.equal(torch.get_rng_state(), ended_with)
        got, expected = (
            [[*each.model.parameters()], each.optimizer.state_dict()] for each in (script, plain)
        )
        torch.testing.assert_close(got, expected, rtol=0, atol=0)
        torch.testing.assert_close([*script.model.buffers()], [*plain.model.buffers()])
