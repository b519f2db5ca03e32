"""A trainer's own loop, with every way in which a script may leave it.

SIGUSR2 makes it leave its loop and enter it again, perhaps with a new `Trainer`. SIGHUP makes it close in the
handler. Other orders come in a file: see `obey`.
"""

import itertools
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Iterator
from typing import Any

import torch

import headrace
from check.clients.trainer import Training
from check.records import Event


class Noisy(torch.optim.SGD):
    def step(self, closure: Any = None) -> Any:
        for group in self.param_groups:
            group["params"][0].data += random.random()


class Loop(Training):
    def __init__(self, job: dict[str, Any]) -> None:
        super().__init__(job)
        self.leaves_at: int | None = None  # a version
        self.closed_by_thread = False
        self.slow_saves: Event = {}  # the order

    def join(self) -> None:
        self.adopt(headrace.Trainer(self.model, self.optimizer, self.scheduler, **self.options()))

    def close(self) -> None:
        signal.setitimer(signal.ITIMER_REAL, 0)
        self.trainer.close()
        self.record("closed")

    def close_in_handler(self, *_: object) -> None:
        self.close()
        sys.exit(0)

    def close_from_thread(self) -> None:
        self.closed_by_thread = True
        self.trainer.close()

    def ctrl_c(self, *_: object) -> None:
        """Raises only while Headrace's own code runs, so that our records stay whole."""
        signal.setitimer(signal.ITIMER_REAL, random.uniform(0.2, 4))
        if self.exposed:
            self.exposed = False
            raise KeyboardInterrupt

    def slow_down(self) -> None:
        """A save calls state_dict twice, and so does a load. Our own calls are not slowed."""
        if self.exposed and self.slow_saves and os.path.exists(self.slow_saves["lasts"]):
            time.sleep(self.slow_saves["seconds"] / 2)

    def obey(self, order: Event) -> None:
        def glitch(*_: object) -> None:
            self.record("glitched")
            self.model.dense.data[0] += 1
            self.is_wrong = True
            hook.remove()

        super().obey(order)
        self.leaves_at = order.get("until")
        if order["what"] == "slow saves":
            self.slow_saves = order
        elif order["what"] == "close":
            self.slow_steps, self.slow_s = 1, 0.6
            threading.Timer(order["seconds"], self.close_from_thread).start()
        elif order["what"] == "glitch":
            hook = self.optimizer.register_step_post_hook(glitch)

    def batches(self) -> Iterator[Any]:
        size = self.job["batch"]
        if self.style == "loader":
            return iter(
                headrace.Loader(size, self.took, trainer=self.trainer, prefetch=random.choice([1, 2]))
            )
        batches = map(self.took, self.trainer.batches(size))
        if self.style == "fetch":  # each is taken before the one before it is trained on
            return (batch for batch, _ in itertools.pairwise(itertools.chain(batches, [None])))
        return batches

    def train(self, batch: Any) -> None:
        named = [batch] if self.style == "fetch" else []
        if self.column % 97 == 96 and not self.closed_by_thread and not self.is_wrong:
            self.refuses("G10", "a step with no gradient", lambda: self.trainer.step(0.0, *named))
        if (loss := self.compute(batch)) is None:
            self.trainer.skip(*named)
        else:
            self.step(self.trainer.step, loss, *named)

    def train_until_told(self) -> bool:
        """False if the batches ran out first."""
        batches = self.batches()
        while (batch := self.within(next)(batches, None)) is not None:
            if {signal.SIGTERM, signal.SIGUSR2} & set(self.signals):
                return True
            self.train(batch)
            if order := self.orders.take():
                self.obey(order)
            if self.leaves_at is not None and self.trainer.version >= self.leaves_at:
                self.signals.append(signal.SIGTERM)
                return True
        return False

    def live(self) -> None:
        if self.mix["calm"]:
            other = torch.nn.Linear(2, 2)
            noisy = Noisy(other.parameters(), 0.1)
            self.refuses(
                "V8", "an optimizer that draws random numbers", lambda: headrace.Trainer(other, noisy)
            )
        self.join()
        self.model.register_state_dict_post_hook(lambda *_: self.slow_down())
        signal.signal(signal.SIGHUP, self.close_in_handler)
        if self.mix["interrupts"]:
            signal.signal(signal.SIGALRM, self.ctrl_c)
            self.ctrl_c()
        while signal.SIGTERM not in self.signals:
            try:
                if not self.train_until_told():
                    self.record("left" if self.closed_by_thread else "drained", v=self.trainer.version)
                    break
            except KeyboardInterrupt:
                self.record("interrupted")
                self.model.zero_grad()
            while signal.SIGUSR2 in self.signals:
                self.signals.remove(signal.SIGUSR2)
                if anew := random.random() < 0.5:
                    self.trainer.close()
                time.sleep(random.choice([0, 0.5, 3]))
                if anew:
                    self.join()
        self.close()


def run(job: dict[str, Any]) -> None:
    loop = Loop(job)
    try:
        loop.live()
    except Exception as error:
        signal.setitimer(signal.ITIMER_REAL, 0)
        if not (loop.closed_by_thread and isinstance(error, headrace.HeadraceError)):
            loop.record("raised", what=repr(error), ours=isinstance(error, headrace.HeadraceError))
            raise
        loop.record("closed")
