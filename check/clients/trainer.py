"""One life of a trainer: verifies its batches, and records each gradient, outcome and version that it holds.

loop.py or frameworks.py drives it. Its `style` says how it takes batches, makes a gradient and steps. Each
process starts from random weights of its own, so falling back to fresh ones cannot pass for anything else.
"""

import itertools
import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import torch

import headrace
from check.clients import data
from check.clients import model as models
from check.clients.orders import Orders
from check.mix import FIRST_RATE
from check.records import Event, Recorder

REWRITE_EVERY = 17  # a loop that often changes its gradients stops streaming them, and would test nothing


class Training:
    def __init__(self, job: dict[str, Any]) -> None:
        self.job, self.mix, self.style = job, job["mix"], job["style"]
        self.signals: list[int] = []  # SIGTERM makes it leave, and SIGUSR1 makes it spoil its own weights
        for number in (signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2, signal.SIGHUP):
            signal.signal(number, lambda number, _: self.signals.append(number))
        self.record = Recorder(Path(job["root"], "records", job["life"]))
        self.orders = Orders(Path(job["root"], "orders"), job["life"], self.record)
        torch.set_num_threads(1)
        self.model: Any = self.build()
        self.optimizer, self.scheduler = self.model.optimizer(
            job["rate"], self.mix["fused"], self.mix["progress"]
        )
        self.trainer: Any = None
        self.columns = self.own_columns()
        self.column = 0  # that of the gradient in hand
        self.exposed = False  # Headrace's own code is running
        self.is_wrong = False  # a step of its optimizer went wrong, and it has not been reloaded since
        self.is_poisoned = False  # its next gradient is not finite
        self.huge_steps = 0  # so many gradients make the weights overflow
        self.slow_steps, self.slow_s = 0, 0.0
        self.handed: int | None = None  # a checksum of the gradient that the optimizer was last given
        if self.style == "hooked":
            self.optimizer.register_step_pre_hook(self.see_gradient)
        if self.mix["overflows"]:
            self.optimizer.register_step_post_hook(models.overflow_if_huge)

    def build(self) -> Any:
        return models.Model(self.mix["rows"], self.mix["columns"])

    def wrong(self, promise: str, what: str) -> None:
        self.record("wrong", promise=promise, what=what)

    def refuses(self, promise: str, what: str, call: Callable[[], object]) -> None:
        try:
            call()
            self.wrong(promise, f"{what} was not refused")
        except headrace.HeadraceError:
            self.record("kept", promise=promise)

    def within(self, call: Callable[..., Any], exposed: bool = True) -> Callable[..., Any]:
        def called(*args: object, **kwargs: object) -> Any:
            before, self.exposed = self.exposed, exposed
            try:
                return call(*args, **kwargs)
            finally:
                self.exposed = before

        return called

    def own_columns(self) -> Iterator[int]:
        for block in range(1, self.mix["columns"] // 16):
            try:
                os.close(os.open(f"{self.job['root']}/columns/{block}", os.O_CREAT | os.O_EXCL))
            except FileExistsError:
                continue
            yield from range(16 * block, 16 * block + 16)
        self.wrong("check", "the run was too long for the model's columns")

    def next_loss(self) -> float:
        self.columns, ahead = itertools.tee(self.columns)
        return models.loss_of(next(ahead))

    def options(self) -> dict[str, Any]:
        return {
            "name": self.job["called"],
            "step_ahead": self.style == "ahead",
            "restart_schedule": self.job["rate"] != FIRST_RATE,
            "averaged_buffers": {"drift": "mean"},
            "ema_decay": 0.9 if self.mix["ema"] else None,
            "evaluate": self.within(self.evaluate, False) if self.mix["held_out"] else None,
            "on_version": self.within(self.on_version, False),
        }

    def adopt(self, trainer: Any) -> None:
        self.trainer = trainer
        self.record("start", id=trainer.id, style=self.style, rate=self.job["rate"])

    def listed(self, batch: Any) -> list[list[Any]]:
        """Verifies a batch, and names each sample, with whether it is fresh, its salt, member and chance."""
        found = []
        for kind, s in batch.kinds.items():
            if len(s):
                for promise, what in data.verify(
                    kind, s, self.mix["targets"], self.mix["pad_kb"], self.mix["rich"], self.mix["by_id"]
                ):
                    self.wrong(promise, what)
                found += _rows(kind, s, s.fresh, s["salt"], s.member, s.chance)
                if kind == "ghosted" and self.mix["rich"]:  # the judge asks which tile each index names
                    self.record("tiles", samples=_rows(kind, s, s.position))
        if not 0 < len(found) == len(batch) <= self.job["batch"]:
            self.wrong("I5", f"a batch of length {len(batch)} has {len(found)} samples")
        return found

    def took(self, batch: Any) -> Any:
        """Says that this trainer has these fresh samples, though it may never get to their gradient."""
        rows = [row for kind, samples in batch.kinds.items() for row in _rows(kind, samples, samples.fresh)]
        self.record("took", samples=[row[:5] for row in rows if row[5]])
        return batch

    def see_gradient(self, *_: object) -> None:
        self.handed = models.crc(layer.grad for layer in self.model.layers)

    def described(self) -> Event:
        return models.describe(*(part.state_dict() for part in (self.model, self.optimizer, self.scheduler)))

    def on_version(self, version: int, how: str) -> None:
        self.is_wrong &= how != "load"
        if self.is_wrong:
            return self.record("wrong version", v=version, bits=self.described()["bits"])
        if self.style == "hooked" and how == "update":
            if self.handed != models.crc(
                self.optimizer.state[layer]["exp_avg"] for layer in self.model.layers
            ):
                self.wrong("V5", f"Adam's first moment at {version} is not the gradient that it was given")
            self.handed = None
        trainer = self.trainer
        self.record(
            "version",
            v=version,
            how=how,
            committed=trainer.committed,
            main=trainer.is_main,
            overflowed=not models.own(self.model.dense).isfinite().all(),
            metrics=trainer.metrics,
            ema=self.mix["ema"]
            and models.crc(value for _, value in sorted(trainer.ema_state_dict().items())),
            **self.described(),
        )
        self.orders.reached("applied" if how == "update" else "loaded")

    def evaluate(self, batch: Any) -> float:
        loss = random.random()
        self.model.drift += 1000
        told = {"loss": loss, "repeat": batch.is_repeat, "size": self.job["batch"]}
        self.record("score", v=self.trainer.version, samples=self.listed(batch), **told)
        return loss

    def obey(self, order: Event) -> None:
        """The orders that any loop can carry out. loop.py has more."""
        if order["what"] == "validate":
            time.sleep(order["seconds"])
        elif order["what"] == "slow":
            self.slow_steps, self.slow_s = order["steps"], order["seconds"]
        elif order["what"] == "nan":
            self.is_poisoned = True
        elif order["what"] == "overflow":
            self.huge_steps = order["steps"]

    def compute(self, batch: Any) -> torch.Tensor | None:
        """Makes a batch's gradient, and returns its loss; or None, if the batch is to be skipped."""
        mix, model = self.mix, self.model
        self.column, samples = next(self.columns), self.listed(batch)
        luck, kinds = random.random() if mix["odd"] else 1, {sample[3] for sample in samples}
        if "deadly" in kinds:
            self.orders.await_doom()
        odd = (
            "skip"
            if luck < 0.01 and not mix["framework"]
            else "nan"
            if luck < 0.02 or self.is_poisoned or "blown" in kinds
            else None
        )
        self.is_poisoned &= odd != "nan"
        if not odd and signal.SIGUSR1 in self.signals:
            self.signals.remove(signal.SIGUSR1)
            self.record("tampered")
            models.own(model.layers[1].data)[:1, 0] += 1
            odd = "spoilt"
        odd = odd or ("spoilt" if self.is_wrong else None)
        seconds = (
            mix["compute_s"] * (2 if self.style == "slow" else 1) * random.uniform(1, 1 + 2 * mix["uneven"])
        )
        if self.slow_steps:
            self.slow_steps, seconds = self.slow_steps - 1, self.slow_s
        elif self.orders.is_awaited("offered"):  # offer early, so that the decision is still to come
            seconds = 0
        trainer = self.trainer
        self.record(
            "gradient", c=self.column, base=trainer.version, saved=trainer.committed, samples=samples, odd=odd
        )
        model.drift += self.column % 7
        loss = self.backward(seconds)
        if odd == "nan":
            models.own(model.layers[0].grad)[:1, 0] = float("nan")
        if self.huge_steps:
            self.huge_steps, model.dense.grad[0] = self.huge_steps - 1, models.HUGE**2
        return None if odd == "skip" else loss

    def backward(self, seconds: float) -> torch.Tensor:
        """Whatever the style, `.grad` ends with just its own column. Column 0 is nobody's."""
        model, column = self.model, self.column

        def forward(column: int, seconds: float) -> Any:
            return model(column, seconds, lambda: self.orders.reached("backward"))

        if self.style == "rewrite" and column % REWRITE_EVERY == 0:
            right = torch.autograd.grad(loss := model(column, 0), list(model.layers))
            forward(0, seconds).backward()
            for layer, gradient in zip(model.layers, right, strict=True):
                _rewrite(layer, gradient)
        elif self.style == "accumulate":
            passes = 1 + (random.random() < 0.02)  # now and then one more than Headrace has learnt to expect
            for _ in range(passes):
                (model(column, seconds / 2 / passes) / 4 / passes).backward()
            ((loss := forward(column, seconds / 2)) * 0.75).backward()
        elif self.style == "edit" and column % 4 == 0:
            model(0, seconds / 2).backward()
            model.zero_grad(set_to_none=column % 8 == 0)
            (loss := forward(column, seconds / 2)).backward()
        else:
            (loss := forward(column, seconds)).backward()
        return torch.as_tensor(loss).detach()

    def step(self, step: Callable[..., Any], *args: object, **options: object) -> Any:
        """Calls `Trainer.step`, however the loop reaches that."""
        trainer, options = self.trainer, options | {"metrics": {"m": self.column % 11}}
        version, committed = trainer.version, trainer.committed
        delay_s = random.uniform(0.1, 1.1) * self.mix["compute_s"]
        with self.orders.inside("offered", delay_s, lambda: trainer.version == version):
            outcome = self.within(step)(*args, **options)
        told = {"status": outcome.status, "number": outcome.number, "v": outcome.version}
        self.record("outcome", c=self.column, holds=trainer.version, **told)
        if trainer.committed != committed:
            self.orders.reached("commit")
        return outcome


def _rows(kind: str, samples: Any, *more: Any) -> list[list[Any]]:
    columns = (samples.rank, samples.incarnation, samples.step, samples.index, *more)
    return [[*row[:3], kind, *row[3:]] for row in zip(*(column.tolist() for column in columns), strict=True)]


def _rewrite(parameter: Any, gradient: torch.Tensor) -> None:
    way = random.randrange(3)
    if way == 0:
        parameter.grad.copy_(gradient)
    elif way == 1:  # which PyTorch's version counter does not see
        parameter.grad.numpy()[:] = gradient.numpy()
    else:
        parameter.grad = gradient
