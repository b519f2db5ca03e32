"""`Trainer.accumulate`: one batch's gradient, computed in parts, and only until its time is up.

Where compute times vary at random, a round waits for its unluckiest trainer. So one that is late stops when
the others will have finished, which its stager tells it with the batch. Or the loop names a time of its own,
and asks for more than fits in that. The last parts are cut to the time that is left, so that all finish well
within a part's time of each other.

The batch is still one gradient from one version. It is shortened to the parts that were computed, and is
weighted by their samples (P5). The stager takes the rest back. The last part is known after its forward
pass, so its backward pass completes the mean, which leaves as that pass goes.
"""

from collections import deque
from collections.abc import Callable, Iterable
from numbers import Integral, Real
from statistics import median_low
from time import monotonic
from typing import Any

import torch
from torch import Tensor
from torch.nn.modules.batchnorm import _BatchNorm

from headrace.core.errors import HeadraceError
from headrace.protocol.replica.speed import FEWEST_SAMPLES, Cost
from headrace.trainer.batch import Batch
from headrace.trainer.loop.parts import Parts
from headrace.trainer.optimizer.optimizing import parameters_of
from headrace.trainer.team.tensors import number_in

REMEMBERED = 31  # parts, whose median time the next is expected to take
LEAST_PART = 0.25  # of a whole one


class Accumulator:
    def __init__(self, parts: Parts, optimizer: Any, scaler: Any, layers: Iterable[Any] = ()) -> None:
        self._has_batch_norm = any(isinstance(each, _BatchNorm) for each in layers)
        self._driver, self._access, self._optimizer = parts.driver, parts.access, optimizer
        self._scale: Callable[[Tensor], Any] = (lambda loss: loss) if scaler is None else scaler.scale
        self._times_s: deque[float] = deque(maxlen=REMEMBERED)  # for a sample, as are the next
        self._backward_times_s: deque[float] = deque(maxlen=REMEMBERED)
        self._cost = Cost()

    def run(
        self, batch: Batch, loss_of: Callable[[Batch], Tensor], size: int, seconds: float | None
    ) -> float:
        """Returns the mean loss."""
        self._check(size, seconds)
        driver = self._driver
        until = driver.machine.due_at(driver.number_of(batch)) if seconds is None else monotonic() + seconds
        try:
            return self._go_through(batch, loss_of, min(int(size), len(batch)), until)
        except BaseException:  # or a step would credit the first parts' gradient to the whole batch (P2)
            for parameter in parameters_of(self._optimizer):
                parameter.grad = None
            raise

    def _go_through(self, batch: Batch, loss_of: Callable[[Batch], Tensor], size: int, until: float) -> float:
        whole, done, samples, total = len(batch), 0, self._within(size, len(batch), size), 0.0
        self._driver.hold_gradient()
        while samples:
            began_at, done = monotonic(), done + samples
            part = batch._part(done - samples, done)
            loss = loss_of(part)
            part._require_mask()
            total += samples * number_in(loss)  # this waits for a GPU, so that the clock follows it
            forward_at = monotonic()
            left_s = until - forward_at - samples * median_low(self._backward_times_s or [0])
            if not (following := self._within(self._next_size(size, left_s), whole - done, size)):
                self._end_with(batch, done)
            self._scale(loss * (samples / len(batch))).backward()
            ended_at = monotonic()
            self._cost.observe(samples, 0, ended_at - began_at)
            if samples == size:
                self._times_s.append((ended_at - began_at) / size)
                self._backward_times_s.append((ended_at - forward_at) / size)
            samples = following
        return total / done

    def _next_size(self, size: int, left_s: float) -> int:
        """Of those allowed, and 0, the one that would end nearest to the time."""
        fitting = left_s / max(median_low(self._times_s or [0]), 1e-9)
        may_cut = self._cost.can_shrink and not self._driver.machine.wants_exact
        least = max(FEWEST_SAMPLES, round(LEAST_PART * size)) if may_cut else size
        return round(min(size, max(least, fitting))) if 2 * fitting >= min(size, least) else 0

    def _within(self, samples: int, left: int, size: int) -> int:
        """A part's size. It leaves no single sample for the last, which batch norm would refuse."""
        if left != samples + 1 or samples < FEWEST_SAMPLES:
            return min(samples, left)
        if samples > FEWEST_SAMPLES:
            return samples - 1
        return left if left <= size or self._has_batch_norm else samples

    def _end_with(self, batch: Batch, samples: int) -> None:
        """The parts so far were weighted as if the whole batch would be computed."""
        if samples < len(batch):
            with torch.no_grad():
                for gradient in self._gradients():
                    gradient.mul_(len(batch) / samples)
            batch._shorten(samples)
        self._driver.release_gradient(samples)

    def _gradients(self) -> list[Tensor]:
        return [each.grad for each in dict.fromkeys(parameters_of(self._optimizer)) if each.grad is not None]

    def _check(self, size: int, seconds: float | None) -> None:
        self._access.check_process()
        if not isinstance(size, Integral) or size < 1:
            raise ValueError(f"Give a part's size as a whole number of samples, 1 or more, not {size!r}.")
        if seconds is not None and not (isinstance(seconds, Real) and seconds > 0):
            raise ValueError(f"Give `seconds` as a time above 0, or None, not {seconds!r}.")
        if self._gradients():
            raise HeadraceError(
                "The model has a gradient already: call trainer.accumulate once for each batch, and have its "
                "function return the whole loss without calling backward."
            )
