"""The trial of an optimizer: a few known steps, which are undone afterwards.

Replicas run the optimizer themselves, so it must be a function of the saved state and the gradient alone:
the steps must give the same bits twice, once through a save and a load.
"""

import mmap
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any, Protocol

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.cuda.held_state import HeldState, views_of
from headrace.trainer.device import Device
from headrace.trainer.gradients.gradients import as_real
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.stepping import Stepping
from headrace.trainer.optimizer.unsaved_state import UnsavedState
from headrace.trainer.state import unsaved_buffers
from headrace.trainer.state.whole_state import WholeState
from headrace.trainer.team.tensors import local
from headrace.trainer.threads import copy_on_threads

TRIAL_STEPS = 3
PERIODS_IN_A_TILE = 256  # of the pattern below: a megabyte
NO_CLOSURE = (
    "use an optimizer and a scheduler whose step() needs no closure, since a version has only one averaged "
    "gradient."
)
TRAIN_FIRST = (
    "call optimizer.train() before making the Trainer (under Lightning, in configure_optimizers), and "
    "optimizer.eval() only after the training."
)
# Exact in any dtype down to bfloat16, never 0, and of a length that no tensor's shape lines up with.
_PATTERN = ((np.arange(1021) * 89 % 251 - 125.5) / 512).astype(np.float32)


class Tried(Protocol):
    """What a trial needs of the replica."""

    device: Device
    state: WholeState
    state_bytes: int

    def hold(self) -> Bytes | bytes | HeldState: ...

    def load(self, data: Bytes | bytes | HeldState) -> None: ...

    def note_trial_step(self) -> None: ...


class Trial:
    def __init__(self, replica: Tried, stepping: Stepping) -> None:
        self._replica, self._stepping, self._gradients = replica, stepping, stepping.gradients
        self._optimizer, self._parameters = stepping.optimizer, stepping.parameters
        self.unsaved = UnsavedState(stepping)
        self._known: NDArray[Any] | None = None  # kept between steps, since its pages take long to get

    def fingerprint(self) -> int:
        """Run the trial, and leave everything as it was found."""
        optimizing.wake_vector_math()
        grads = [parameter.grad for parameter in self._parameters]
        contents, original = self._replica.state.contents, self._replica.hold()
        is_held = isinstance(original, HeldState)
        digest = self._replica.device.own_digest if is_held else snapshot.digest
        digests = contents.digests(digest)
        name, unsaved = type(self._optimizer).__name__, self.unsaved
        with self._leaving_no_trace(), self._first_tensors_put_back(original):
            try:
                direct = self._trial(reload=False)
                unsaved.note_first_trial()
                self._replica.load(original)
                reloaded = self._trial(reload=True, keeps_known=is_held)
                unsaved.check_second_trial()
            except HeadraceError:
                raise
            except Exception as error:
                advice = TRAIN_FIRST if optimizing.needs_eval(self._optimizer) else NO_CLOSURE
                raise HeadraceError(f"A trial step of {name} failed ({error}): {advice}") from error
            finally:
                self._known = None
                self._replica.load(original)
                for parameter, grad in zip(self._parameters, grads, strict=True):
                    parameter.grad = grad
            contents.require_back(digests, digest)
        if direct != reloaded:
            raise HeadraceError(
                f"{name} or its scheduler is not reproducible, so replicas would drift apart: it must draw "
                "no random numbers and keep all of its state in its state_dict."
            )
        return direct

    def try_adopting(self) -> None:
        """The constructor's trial began afresh. This state is another script's, and may not suit this one."""
        try:
            with self._leaving_no_trace():
                self._stepping.adopt()
                self._stepping.step_optimizer(self._known_mean())
        except Exception as error:
            raise HeadraceError(
                f"This script's optimizer or scheduler cannot go on from the run's state ({error!r}): resume "
                "with the earlier settings, or start a new run from the weights that `headrace export` gives."
            ) from error
        finally:
            self._known = None

    @contextmanager
    def _leaving_no_trace(self) -> Iterator[None]:
        """For trial steps: in hooks, caches or warnings. The caller puts the state back."""
        with (
            optimizing.hooks_suspended(self._optimizer),
            unsaved_buffers.put_back(self._stepping.model, and_attributes=True),
            warnings.catch_warnings(),
        ):
            warnings.simplefilter("ignore")
            yield

    @contextmanager
    def _first_tensors_put_back(self, original: Bytes | bytes | HeldState) -> Iterator[None]:
        """A load gives the optimizer new ones, but the script may share these, such as a mask."""
        state = self._stepping.state()
        saved = views_of(original, like=state)
        pairs = [
            (local(own).data, local(value))
            for part in ("optimizer", "scheduler")
            for own, value in zip(_dense_in(state[part]), _dense_in(saved[part]), strict=True)
        ]
        try:
            yield
        finally:
            for own, value in pairs:
                if snapshot.digest(own) != snapshot.digest(value):
                    own.copy_(value)

    def _trial(self, reload: bool, keeps_known: bool = True) -> int:
        """The digest after known steps from known weights."""
        trained = self._gradients.parameters
        for parameter in trained:
            _fill(parameter, _PATTERN)
        for value in optimizing.shaped_like_weights(self._optimizer):  # it may have started as a copy of them
            _fill(value, np.abs(_PATTERN))
        self._stepping.clear_gradients()
        for step in range(1, TRIAL_STEPS + 1):
            if reload and step == TRIAL_STEPS:
                if not keeps_known:  # the host is about to hold the state three times
                    self._known = None
                self._replica.state_bytes = len(saved := self._replica.hold())
                self._replica.load(saved)
                del saved
                self._replica.note_trial_step()
            self._stepping.step_optimizer(self._known_mean(step))
            # A schedule may be shorter than the trial.
            with suppress(ValueError, LookupError, ArithmeticError):
                self._stepping.scheduling.step(1.0)
            self._replica.state.check_code()
            self._replica.state.settle()  # the scheduler may have written to a buffer
        return self._replica.device.digest([*self._replica.state.setting(), trained, self._stepping.state()])

    def _known_values(self) -> NDArray[Any]:
        length = self._gradients.elements + self._gradients.pairs + TRIAL_STEPS
        dtype = self._gradients.dtype
        # Pages that are never touched cost nothing, so a teammate holds only its own boxes of this.
        known = np.frombuffer(mmap.mmap(-1, length * dtype.itemsize, mmap.MAP_PRIVATE), dtype)
        for read in self._gradients.elements_read(length):
            part = known[read.start : read.stop + TRIAL_STEPS]
            _repeat_into(part, np.roll(_PATTERN, -read.start))
        return known

    def _known_mean(self, shift: int = 0) -> NDArray[Any]:
        """The pattern is a mean as it stands, except on an int8 wire."""
        gradients = self._gradients
        if not gradients.blocks:
            if self._known is None:
                self._known = self._known_values()
            return self._known[shift:]
        mean = np.zeros(gradients.elements, gradients.dtype)
        gradients.flags_in(mean)[:] = 1
        for place in gradients.places:
            _repeat_into(values := np.empty(len(place), np.float32), np.roll(_PATTERN, -place.start - shift))
            gradients.write(values, 1, mean, place.start, seed=0)
        return mean


def _dense_in(state: Any) -> list[Tensor]:
    return [v for v in optimizing.contents(state) if isinstance(v, Tensor) and v.layout is torch.strided]


def _fill(tensor: Tensor, pattern: NDArray[Any]) -> None:
    real = as_real(local(tensor).detach())
    repeated = torch.from_numpy(pattern).to(real.device).repeat(real.numel() // len(pattern) + 1)
    real.copy_(repeated[: real.numel()].view(real.shape))


def _repeat_into(out: NDArray[Any], pattern: NDArray[Any]) -> None:
    tile = np.tile(pattern.astype(out.dtype), min(PERIODS_IN_A_TILE, len(out) // len(pattern) + 1))
    parts = (out[at : at + len(tile)] for at in range(0, len(out), len(tile)))
    copy_on_threads([(part.view(np.uint8), tile[: len(part)].view(np.uint8)) for part in parts])
