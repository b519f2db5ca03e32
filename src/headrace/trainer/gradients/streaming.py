"""Autograd hooks that send each parameter's gradient while the backward pass is still running.

A gradient goes through `begin`, any number of hooks, `finish` and `stands`. When a parameter's hook fires
for the last time that `Firings` expects, its gradient is written to the sink's vector and announced.
`finish` writes the rest. What is summed must be `.grad` as it stands at `step`, and an announced range cannot
be taken back. So `stands` checks what the hooks wrote, and if that has changed, the caller starts again.
"""

import os
import threading
import weakref
from collections.abc import Callable, Iterable
from enum import Enum
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.utils.hooks import RemovableHandle

from headrace.core.monitoring.trace import Recorder
from headrace.trainer.gradients.gradients import Gradients
from headrace.trainer.gradients.writer import GradientWriter
from headrace.trainer.interfaces import GradientSink
from headrace.trainer.loop import signals

LEAST_MODEL_BYTES = 512 << 10  # a smaller gradient is sent in less time than its hooks would take
LEAST_BYTES = 256 << 10  # in one announcement, since each is a message that wakes the stager
MOST_BYTES = 4 << 20  # and once this much is waiting, it is announced even in the middle of a tensor
_AT_STEP = "sending the whole gradient at `step`, and its sum then takes longer too, because"
SET_BY_HAND = f"{_AT_STEP} `.grad` does not come from a plain `backward`"
CHANGED_AFTERWARDS = f"{_AT_STEP} the loop changes `.grad` after `backward` (to clip, pass clip_norm)"


# What earlier steps say about this one: when each gradient will be final, and whether to send it then.
#
# A gradient that changes after it has been sent must be sent again, and the whole round waits for that. One
# that is held back until `step` costs only its own overlap. So both guesses here lean towards holding back.
# Neither can make a sum wrong, since what was sent is checked at `step`.

UNUSED = 0
BY_HAND = 1 << 30  # more firings than any step has
WINDOW_STEPS = 32
HIGHEST_LEVEL, STEPS_PER_LEVEL = 8, 16


class Firings:
    """How many times each parameter's hook is expected to fire in a step: the most that it has lately.

    A count that varies, with the size of a batch or with the branch that a model takes, thus causes no
    second send. "Lately" is the last one to two windows of steps.
    """

    def __init__(self, parameters: int) -> None:
        self.expected = [1] * parameters
        self._older = self._recent = [0] * parameters
        self._steps = 0

    def learn(self, fired: list[int], has_gradient: list[bool]) -> None:
        seen = [count or (BY_HAND if has else UNUSED) for count, has in zip(fired, has_gradient, strict=True)]
        self._recent = list(map(max, self._recent, seen))
        self.expected = list(map(max, self._older, self._recent))
        self._steps += 1
        if self._steps % WINDOW_STEPS == 0:
            self._older, self._recent = self._recent, [0] * len(seen)


class Mode(Enum):
    STREAM = "hooks write and announce"
    PROBE = "hooks only remember, to find out whether streaming would have worked"
    HOLD = "hooks only count"


class Backoff:
    """Stops streaming in a loop that changes its gradients after their hooks, as clipping does.

    Each failure raises the level by one. At level n, streaming is held for 2^(n-1) - 1 steps, and begins
    again after n probes in a row have passed. A run of steps that were streamed well lowers the level. The
    first step is a probe, so a loop that always changes its gradients never sends one twice.
    """

    def __init__(self) -> None:
        self._level = self._holds_left = self._streak = 0
        self._probes_left = 1

    @property
    def mode(self) -> Mode:
        return Mode.HOLD if self._holds_left else Mode.PROBE if self._probes_left else Mode.STREAM

    def held(self) -> None:
        self._holds_left = max(0, self._holds_left - 1)

    def checked(self, unchanged: bool) -> None:
        """The result for a step that was streamed or probed."""
        if not unchanged:
            self._level, self._streak = min(self._level + 1, HIGHEST_LEVEL), 0
            self._holds_left, self._probes_left = (1 << self._level - 1) - 1, self._level
        elif self._probes_left:
            self._probes_left -= 1
        else:
            self._streak += 1
            if self._level and self._streak % STEPS_PER_LEVEL == 0:
                self._level -= 1


class Announcer:
    """Turns ranges of values that have been written into fewer and larger ranges of elements."""

    def __init__(self, gradients: Gradients, sink: GradientSink) -> None:
        self._sink, self._gradients, self._itemsize = sink, gradients, gradients.dtype.itemsize
        self._half_written: set[int] = set()
        self._waiting: list[tuple[int, int]] = []
        self._waiting_bytes = 0

    def announce(self, written: Iterable[range]) -> None:
        for values in written:
            lo, hi = self._elements_of(values)
            if lo < hi:
                self._waiting.append((lo, hi))
                self._waiting_bytes += (hi - lo) * self._itemsize
            if self._waiting_bytes >= MOST_BYTES:
                self._flush()
        if self._waiting_bytes >= LEAST_BYTES:
            self._flush()

    def _elements_of(self, values: range) -> tuple[int, int]:
        """Two parameters may share an element of a bfloat16 wire. It goes with the second to be written."""
        if not self._gradients.pairs:
            elements = self._gradients.elements_holding(values)
            return elements.start, elements.stop
        lo, hi = values.start, values.stop
        if lo % 2:
            lo += -1 if self._completes(lo // 2) else 1
        if hi % 2:
            hi += 1 if self._completes(hi // 2) else -1
        return lo // 2, hi // 2

    def _completes(self, element: int) -> bool:
        had_other_half = element in self._half_written
        self._half_written.add(element)
        return had_other_half

    def _flush(self) -> None:
        waiting, self._waiting, self._waiting_bytes = sorted(self._waiting), [], 0
        merged = waiting[:1]
        for lo, hi in waiting[1:]:
            if lo == merged[-1][1]:
                merged[-1] = (merged[-1][0], hi)
            else:
                merged.append((lo, hi))
        self._sink.written(merged)


class _Pending:
    """The gradient that is being computed."""

    def __init__(self, gradients: Gradients, writer: GradientWriter, sink: GradientSink, mode: Mode) -> None:
        self.writer, self.sink, self.announcer = writer, sink, Announcer(gradients, sink)
        self.mode, self.streams = mode, mode is Mode.STREAM
        self.fired = [0] * len(gradients.parameters)
        self.has_fired = False
        self.ready: list[int] = []  # expected to be final, and not written yet
        self.ready_bytes = self.sent_bytes = 0
        self.slot: tuple[NDArray[Any], int] | None = None  # what the hooks have written to
        self.finished = self.judged = False
        self.discarded = False  # after a hook had fired, so this step says nothing about the loop's habits


class GradientStream:
    def __init__(self, gradients: Gradients, new_writer: Callable[[], GradientWriter]) -> None:
        self._gradients, self._new_writer = gradients, new_writer
        self._firings, self._backoff = Firings(len(gradients.parameters)), Backoff()
        self._bytes = [len(place) * gradients.value_bytes for place in gradients.places]  # on the wire
        self._pending: _Pending | None = None
        self.recorder = Recorder()
        # Hooks may run on other threads. It is reentrant because the sink may call back.
        self._lock = threading.RLock()
        self._pid = os.getpid()
        self._has_hooks = large = gradients.count * gradients.dtype.itemsize >= LEAST_MODEL_BYTES
        handles = [
            parameter.register_post_accumulate_grad_hook(_hook_for(weakref.ref(self), number))  # type: ignore[no-untyped-call]
            for number, parameter in enumerate(gradients.parameters if large else ())
        ]
        self._remove_hooks = weakref.finalize(self, _remove, handles)

    def begin(self, sink: GradientSink | None) -> None:
        """Once this returns, nothing more is written to the last gradient's vector."""
        with self._lock:
            last, self._pending = self._pending, None
            if last:
                for _ in last.writer.landed(wait=True):
                    pass
            if sink is not None:
                self._pending = _Pending(self._gradients, self._new_writer(), sink, self._backoff.mode)

    def poll(self) -> bool:
        """Announce the copies that hooks began and that have ended. Returns whether any has not."""
        with self._lock:
            if (pending := self._pending) is None or pending.discarded:
                return False
            if pending.ready and pending.writer.finite and not pending.finished:
                self._stream(pending)  # every hook may have run before the slot came
            pending.announcer.announce(pending.writer.landed(wait=False))
            return pending.writer.is_copying()

    def why_late(self) -> str:
        """For the user, if `finish` must write the whole gradient because of what the loop does."""
        if (pending := self._pending) and pending.has_fired:
            return "" if pending.mode is Mode.STREAM else CHANGED_AFTERWARDS
        return SET_BY_HAND if self._has_hooks else ""

    def finish(self, vector: NDArray[Any], samples: int) -> bool:
        """Write all that the hooks have not. False if some of that is not finite."""
        with self._lock:
            pending = self._pending
            if pending is None:
                writer = self._new_writer()
                for _ in writer.finish(vector, samples):
                    pass
            else:
                self._check_slot(pending, vector, samples)
                self._learn(pending)
                pending.finished, writer = True, pending.writer
                pending.announcer.announce(writer.finish(vector, samples))
            self._gradients.write_flags(vector, samples)
            return writer.finite

    def stands(self) -> bool:
        """Whether all that the hooks wrote is what `.grad` holds now."""
        with self._lock:
            pending = self._pending
            if pending is None or not pending.writer.has_remembered():
                return True
            if pending.discarded:
                return pending.slot is None
            unchanged = pending.writer.is_unchanged()
            if not pending.judged:
                pending.judged = True
                self._backoff.checked(unchanged)
            return unchanged or pending.slot is None  # a probe wrote nothing

    def discard(self) -> None:
        """The gradients are being cleared. It takes no lock, since a hook may be waiting for the caller."""
        if (pending := self._pending) and pending.has_fired:
            pending.discarded = True

    def close(self) -> None:
        self._remove_hooks()
        self.begin(None)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def on_gradient(self, number: int) -> None:
        """Autograd has added to this parameter's `.grad`."""
        if self._pending is None or os.getpid() != self._pid:  # a forked child shares the parent's vector
            return
        with self._lock:
            pending, expected = self._pending, self._firings.expected
            if pending is None or pending.finished or pending.discarded:
                return
            fired = pending.fired[number] = pending.fired[number] + 1
            is_first, pending.has_fired = not pending.has_fired, True
            if self.recorder.on:
                self.recorder.enter("backward")
            if pending.streams and pending.writer.finite:
                if is_first:  # unused parameters' zeros go with it, so that they hold up no piece
                    pending.ready += (unused := [n for n, count in enumerate(expected) if count == UNUSED])
                    pending.ready_bytes += sum(self._bytes[each] for each in unused)
                if fired == expected[number]:
                    pending.ready.append(number)
                    pending.ready_bytes += self._bytes[number]
                if pending.ready_bytes >= LEAST_BYTES:
                    self._stream(pending)
            elif pending.mode is Mode.PROBE and fired >= expected[number]:
                pending.writer.probe(number)

    def _stream(self, pending: _Pending) -> None:
        if pending.ready_bytes < max(LEAST_BYTES, self._gradients.least_to_send(pending.sent_bytes)):
            return
        with signals.held():  # a handler's `close` would give the slot back while it is being written
            slot = pending.sink.slot()
            if slot is None or pending.discarded or pending is not self._pending:  # the sink called back
                return
            pending.sent_bytes += pending.ready_bytes
            numbers, pending.ready, pending.ready_bytes, pending.slot = pending.ready, [], 0, slot
            with self.recorder.span("hook's write"):
                pending.announcer.announce(pending.writer.stream(numbers, *slot))

    def _check_slot(self, pending: _Pending, vector: NDArray[Any], samples: int) -> None:
        if pending.slot and (pending.slot[0].ctypes.data, pending.slot[1]) != (vector.ctypes.data, samples):
            raise ValueError("a gradient that the hooks began must be finished in the same slot")

    def _learn(self, pending: _Pending) -> None:
        """Update the expected firings, unless there was no backward pass, as when a gradient is resent."""
        if pending.has_fired and not pending.finished and not pending.discarded:
            self._firings.learn(pending.fired, [p.grad is not None for p in self._gradients.parameters])
            if pending.mode is Mode.HOLD:
                self._backoff.held()


def _hook_for(stream: weakref.ref[GradientStream], number: int) -> Callable[[Tensor], None]:
    """Make a hook. It refers weakly to the stream, or a model would keep every replica made of it."""

    def hook(_: Tensor) -> None:
        # Hooks are traced if `backward` itself is compiled. Doing nothing then keeps the graph whole, and
        # the gradient goes at `step`.
        if not torch.compiler.is_compiling() and (live := stream()) is not None:
            live.on_gradient(number)

    return hook


def _remove(handles: list[RemovableHandle]) -> None:
    for handle in handles:
        handle.remove()
