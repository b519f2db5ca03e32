"""Steps the optimizer before the round is decided, on hidden copies of the parameters and their state.

The mean of a round arrives in pieces during the backward pass. Each trained parameter has a shadow
(`shadow.py`), which goes through three stages in every round:

1. Once a version has been digested, one thread copies it into the shadows, and checks each copy's hash.
2. As soon as a parameter's whole mean is in place, a thread steps its shadow and hashes the result.
3. When the round is decided, `finish` does whatever is left, and `flip` makes the shadows live.

So what is stepped is always the state that the last digest described. If that state is gone before it has
been copied, `finish` raises `StateChanged`. This is why a check may take the optimizer's state on trust: a
change to it is either replaced by the flip, or found by `finish`. Weights are never taken on trust, since a
gradient may have come from them at any time.

Any thread may call the methods here, but only one at a time. The background threads run only `_advance`.
A second Ctrl-C can interrupt the caller anywhere (signals.py). So it takes only plain locks, and only by
`with`: a semaphore, a future or a bare `acquire` could be left locked for good.
"""

import threading
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.overrides import TorchFunctionMode

from headrace.core.hashing import usable_threads
from headrace.trainer.device import digest, hash_tensors
from headrace.trainer.gradients.gradients import Gradients
from headrace.trainer.interfaces import StateChanged
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.shadow import (
    LARGE_BYTES,
    WEIGHTS,
    Flipped,
    Hashed,
    Original,
    Shadow,
    StepSettings,
    entries_of,
    unfit,
)

STEPPING_THREADS = 3


def check_fitness(optimizer: Optimizer, others: Iterable[Tensor], clip_norm: float | None) -> None:
    """Raise if stepping ahead plainly cannot work. `others` are the model's other tensors."""
    optimized = optimizing.parameters_of(optimizer)
    if clip_norm is not None:
        raise unfit("clip_norm needs the whole mean before any parameter can be stepped")
    if not isinstance(optimizer, Optimizer) or len(optimizing.optimizers_in(optimizer)) > 1:
        raise unfit(f"{type(optimizer).__name__} is not a single torch.optim.Optimizer")
    if not all(
        p.is_cpu and p.layout is torch.strided and type(p) in (nn.Parameter, Tensor) for p in optimized
    ):
        raise unfit("it needs plain, dense parameters on the CPU")
    storages = [
        tensor.untyped_storage()
        for tensor in (*optimized, *set(others).difference(optimized))
        if tensor.layout is torch.strided and tensor.numel()
    ]
    own = storages[: sum(p.numel() > 0 for p in optimized)]
    addresses = {storage.data_ptr() for storage in own}
    if (
        len(addresses) < len(own)
        or any(storage.is_shared() for storage in own)
        or any(storage.data_ptr() in addresses for storage in storages[len(own) :])
    ):
        raise unfit("a parameter shares its memory with another tensor or process")
    _check_unhooked(optimizer)


def _check_unhooked(optimizer: Optimizer) -> None:
    if optimizing.has_step_hooks(optimizer):
        raise unfit("the optimizer has a step hook or a wrapped step, which would not see the real step")


class _ArrivingMean:
    """One mean, as far as it has arrived."""

    def __init__(self, token: int, gradient: Callable[[int], Tensor], settings: StepSettings) -> None:
        self.token, self.gradient, self.settings = token, gradient, settings
        self.ready: set[int] = (
            set()
        )  # the parameters whose whole mean is in place, and which are to be stepped
        self.stepped: set[int] = set()
        self._starts: list[int] = []  # of the ranges that have arrived, which are merged where they touch
        self._stops: list[int] = []

    def add(self, start: int, stop: int) -> tuple[int, int]:
        """Returns the whole unbroken range that this one is now part of."""
        first, last = bisect_left(self._stops, start), bisect_right(self._starts, stop)
        if first < last:
            start, stop = min(start, self._starts[first]), max(stop, self._stops[last - 1])
        self._starts[first:last], self._stops[first:last] = [start], [stop]
        return start, stop


class AheadStepper:
    def __init__(self, optimizer: Optimizer, gradients: Gradients) -> None:
        self._optimizer, self._gradients = optimizer, gradients
        self._shadows = [Shadow(parameter) for parameter in gradients.parameters]
        places = [gradients.elements_of(number) for number in range(len(self._shadows))]
        self._starts, self._stops = [place.start for place in places], [place.stop for place in places]
        self._used = [True] * len(self._shadows)  # the flags come last, so those of the last step are assumed
        self._originals: list[Original] = []  # empty from a change of the state until its digest
        self._on_trust: set[int] = set()  # the parameters whose state the last digest did not read
        self._attempt: _ArrivingMean | None = None
        self._flipped: list[tuple[Tensor, Hashed]] = []
        # Copies are not urgent, so they get one thread, which leaves the memory's bandwidth to the loop.
        self._copier = start_threads(1, "headrace-shadow")
        self._steppers = start_threads(min(STEPPING_THREADS, usable_threads()), "headrace-step")

    def digest(self, state: Callable[[], Any], trusting: bool) -> int:
        """The digest of `state()`, which becomes the state that is stepped.

        The first one after a flip has the flipped tensors' hashes from their step. With `trusting` it does
        not, but takes on trust the optimizer's large tensors that have been copied and seem unchanged.
        """
        with self.watching():  # a hook of `state_dict` is the user's code too
            tree = state()
        return digest(tree, self._note_originals(trusting))

    def mean_ready(self, token: int, vector: NDArray[Any], ranges: list[tuple[int, int]]) -> None:
        attempt = earlier = self._attempt
        if attempt is None or attempt.token != token:
            attempt = self._begin(token, vector, StepSettings(self._optimizer))
        for start, stop in ranges:
            low, high = attempt.add(start, stop)
            first = max(bisect_left(self._starts, low), bisect_left(self._stops, start))
            last = min(bisect_right(self._stops, high), bisect_right(self._starts, stop))
            self._make_ready(attempt, range(first, last))
        if earlier and earlier is not attempt:  # those that were stepped with its mean must be copied again
            self._submit(self._copier, sorted(earlier.ready - attempt.ready, reverse=True))

    def finish(self, vector: NDArray[Any], token: int) -> None:
        """Have every shadow stepped with this mean. Nothing live is changed, even if this raises."""
        _check_unhooked(self._optimizer)
        if not self._originals:
            self._note_originals(trusting=False)
        attempt, settings = self._attempt, StepSettings(self._optimizer)
        if not (token and attempt and attempt.token == token and attempt.settings.digest == settings.digest):
            attempt = self._begin(0, vector, settings)
        attempt.gradient = self._reader(vector)
        self._used = [bool(flag) for flag in self._gradients.flags_in(vector)]
        used = [number for number, flag in enumerate(self._used) if flag]
        self._make_ready(attempt, used)
        try:
            for number in self._on_trust.difference(used):
                self._verify(self._originals[number])
            if left := [number for number in used if not self._is_done(attempt, number)]:
                self._help(attempt, left)
        except BaseException:
            self._attempt = None
            raise

    def flip(self, user_code_follows: bool) -> None:
        """Call it right after `finish`.

        The user's code could write through a view unseen. So if any runs before the next digest, that reads
        the tensors that have views again.
        """
        self.void()
        flipped: list[Flipped] = []
        for shadow, used in zip(self._shadows, self._used, strict=True):
            if used:
                with shadow.lock:
                    flipped += shadow.flip(self._optimizer)
        self._copy_in([(each.tensor.detach(), each.to_copy) for each in flipped if each.to_copy is not None])
        optimizer = self._optimizer
        if (
            user_code_follows
            or optimizer._optimizer_state_dict_pre_hooks
            or optimizer._optimizer_state_dict_post_hooks
        ):
            flipped = [each for each in flipped if each.to_copy is None]
        self._flipped = [(each.tensor, Hashed.of(each.tensor, each.hash)) for each in flipped]
        vars(self._optimizer)["_opt_called"] = True  # or a scheduler would warn that it was stepped first

    def _copy_in(self, pairs: list[tuple[Tensor, Tensor]]) -> None:
        """The next batch waits for these copies, so the stepping threads share them with the caller."""
        left, errors = deque(pairs), []

        def copy(busy: Any) -> None:
            with busy:
                try:
                    while True:
                        target, source = left.popleft()
                        target.copy_(source)
                except IndexError:  # none is left
                    pass
                except Exception as error:
                    errors.append(error)

        helpers = [threading.Lock() for _ in range(min(STEPPING_THREADS, len(pairs) - 1))]
        try:
            with suppress(RuntimeError):  # the replica is closed or the process is exiting
                for busy in helpers:
                    self._steppers.submit(copy, busy)
            copy(threading.Lock())
        finally:
            left.clear()
            for busy in helpers:
                with busy:
                    pass
        if errors:
            raise errors[0]

    def void(self) -> None:
        """Forget the attempt and the last digest, because the state is about to change."""
        self._originals = []  # first, so that no thread takes a stepped shadow for that of a void attempt
        self._attempt, self._flipped = None, []

    def close(self) -> None:
        """End the threads and free the shadows. Any later step is done by the caller alone."""
        self.void()
        for threads in (self._copier, self._steppers):
            threads.shutdown(cancel_futures=True)
        self._shadows = [Shadow(parameter) for parameter in self._gradients.parameters]

    @contextmanager
    def watching(self) -> Iterator[None]:
        """If code in here even looks at a tensor that was just flipped, the next digest reads them all."""
        if not self._flipped:
            yield
            return
        with _Watch({id(tensor) for tensor, _ in self._flipped}, self._flipped.clear):
            yield

    def _note_originals(self, trusting: bool) -> dict[int, int]:
        """Returns the hash of each trained parameter and of each tensor in its state, by `id`."""
        live = [entries_of(shadow.parameter, self._optimizer) for shadow in self._shadows]
        flipped, self._flipped, self._on_trust = self._flipped, [], set()
        if trusting:
            known = self._trusted(live)
        else:
            known = {id(tensor): hashed.hash for tensor, hashed in flipped if hashed.seems_to_hold(tensor)}
        unknown = [
            v for entries in live for v in entries.values() if isinstance(v, Tensor) and id(v) not in known
        ]
        known.update(zip(map(id, unknown), hash_tensors(unknown), strict=True))
        self._originals = [Original(entries, known) for entries in live]
        stale = [n for n, used in enumerate(self._used) if used and not self._is_copied(n)]
        self._submit(self._copier, stale[::-1])  # the order in which a backward pass will need them
        return known

    def _trusted(self, live: list[dict[Any, Any]]) -> dict[int, int]:
        known = {}
        for number, original in enumerate(self._originals):
            for key, hashed in original.hashes.items() if self._is_copied(number) else ():
                tensor = live[number].get(key)
                large = key is not WEIGHTS and isinstance(tensor, Tensor) and tensor.nbytes > LARGE_BYTES
                if large and hashed.seems_to_hold(live[number][key]):
                    known[id(tensor)] = hashed.hash
                    self._on_trust.add(number)
        return known

    def _verify(self, original: Original) -> None:
        tensors = [original.entries[key] for key in original.hashes]
        if hash_tensors(tensors) != [hashed.hash for hashed in original.hashes.values()]:
            raise StateChanged

    def _begin(self, token: int, vector: NDArray[Any], settings: StepSettings) -> _ArrivingMean:
        self._attempt = _ArrivingMean(token, self._reader(vector), settings)
        return self._attempt

    def _reader(self, vector: NDArray[Any]) -> Callable[[int], Tensor]:
        return self._gradients.reader(vector, optimizing.only_reads_gradients(self._optimizer))

    def _make_ready(self, attempt: _ArrivingMean, numbers: Iterable[int]) -> None:
        new = [number for number in numbers if self._used[number] and number not in attempt.ready]
        attempt.ready.update(new)
        self._submit(
            self._steppers, sorted(new, key=lambda number: self._starts[number] - self._stops[number])
        )

    def _is_copied(self, number: int) -> bool:
        return self._shadows[number].copied_from == self._originals[number].summary

    def _is_done(self, attempt: _ArrivingMean, number: int, wait: bool = False) -> bool:
        """Whether this shadow has been stepped with this mean.

        It takes the lock, since a thread that holds it may still be acting on an earlier digest.
        """
        if (lock := self._shadows[number].lock).locked() and not wait:
            return False
        with lock:
            return number in attempt.stepped and self._is_copied(number)

    def _help(self, attempt: _ArrivingMean, numbers: list[int]) -> None:
        """Step those that no thread has begun, then wait for the others, and do again any that failed."""
        with optimizing.as_written(), optimizing.on_one_thread():
            for blocking in (False, True):
                for number in numbers:
                    if not (lock := self._shadows[number].lock).locked() or blocking:
                        with lock:
                            self._advance(number)
        if not all(self._is_done(attempt, number, wait=True) for number in numbers):
            raise StateChanged

    def _submit(self, threads: ThreadPoolExecutor, numbers: list[int]) -> None:
        with suppress(RuntimeError):  # the replica is closed or the process is exiting
            for number in numbers:
                threads.submit(self._advance_quietly, number)

    def _advance_quietly(self, number: int) -> None:
        # A void mean may hold anything. An error that matters will come again in `finish`, for the caller.
        with self._shadows[number].lock, suppress(Exception), np.errstate(all="ignore"):
            self._advance(number)

    def _advance(self, number: int) -> None:
        """Take a shadow, whose lock is held, as far as it can go now. A needless call does no harm."""
        shadow, attempt, originals = self._shadows[number], self._attempt, self._originals
        if not originals:
            return
        original, is_copied = originals[number], shadow.copied_from == originals[number].summary
        del originals  # the views that they hold would keep `flip` from exchanging the other parameters
        if attempt and number in attempt.stepped:
            if is_copied:
                return
            attempt.stepped.remove(number)
        if (shadow.is_stepped or not is_copied) and not shadow.copy(original):
            return
        if attempt and attempt is self._attempt and number in attempt.ready:
            shadow.step(attempt.gradient(number), attempt.settings)
            attempt.stepped.add(number)


class _Watch(TorchFunctionMode):
    """Calls `seen` when one of the watched tensors, which are given by `id`, is passed to PyTorch."""

    def __init__(self, watched: set[int], seen: Callable[[], None]) -> None:
        super().__init__()
        self._watched, self._seen = watched, seen

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if self._holds_one([args, kwargs]):
            self._seen()
        return func(*args, **(kwargs or {}))

    def _holds_one(self, value: Any) -> bool:
        if isinstance(value, dict):
            value = [*value.values()]
        return (
            any(map(self._holds_one, value))
            if isinstance(value, list | tuple)
            else id(value) in self._watched
        )


def start_threads(count: int, name: str) -> ThreadPoolExecutor:
    """Start the stepping threads.

    PyTorch's kernels use no further threads on these, so they round as in `optimizing.on_one_thread`.
    """
    own, started = torch.get_num_threads(), threading.Barrier(count)

    def start() -> None:
        started.wait()  # so that each thread gets one of these calls
        if torch.get_num_threads() != 1:
            torch.set_num_threads(1)

    threads = ThreadPoolExecutor(count, name)
    try:
        for call in [threads.submit(start) for _ in range(count)]:
            call.result()
    finally:
        started.abort()
        if own != 1:  # that setting is each thread's own, but it is also the default for threads yet to come
            torch.set_num_threads(own)
    vars(threads)["_adjust_thread_count"] = lambda: None  # all have started, and it takes a semaphore
    return threads
