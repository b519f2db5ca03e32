"""Puts the global random generators back after an evaluation, unless another thread may have drawn meanwhile.

They belong to the whole process, so winding them back would give that thread the same numbers twice. Who drew
cannot be seen, but a thread that has used no processor time has not. If one has, a generator that was only
drawn from goes on, as in plain PyTorch. One that may have been seeded cannot be left so, or every trainer
would repeat that seed's numbers. It moves to a new stream, which follows from its state before.

Teammates that were seeded alike must stay so. If any of them cannot go back, all move to new streams.
"""

import random
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch

from headrace.storage import snapshot

TWISTER_WORDS, BLOCKS_PER_CHUNK, MOST_CHUNKS = 624, 256, 32  # about five million draws are followed


class _GlobalGenerator(NamedTuple):
    get: Callable[[], Any]
    set: Callable[[Any], object]
    seed: Callable[[int], object]


class RandomStates:
    def __init__(self, model: torch.nn.Module) -> None:
        gpus = {parameter.device.index for parameter in model.parameters() if parameter.is_cuda}
        self._others = _times_of_other_threads()
        torchs = torch.default_generator, *(torch.cuda.default_generators[index] for index in gpus)
        generators = [
            _GlobalGenerator(random.getstate, random.setstate, random.seed),
            _GlobalGenerator(partial(np.random.get_state, legacy=False), np.random.set_state, np.random.seed),
            *(_GlobalGenerator(each.get_state, each.set_state, each.manual_seed) for each in torchs),
        ]
        self._states = [(each, each.get()) for each in generators]

    def put_back(self, in_any_teammate: Callable[[bool], bool] | None = None) -> None:
        is_safe = not (in_any_teammate or bool)(_times_of_other_threads() != self._others)
        for generator, state in self._states:
            if is_safe:
                generator.set(state)
            elif in_any_teammate or not _leads_to(state, generator.get()):
                generator.seed(snapshot.digest(state) % (1 << 32))


def _leads_to(before: Any, after: Any) -> bool:
    """Whether drawing alone is known to get from one state to the other."""
    (key, place), (last_key, last_place) = _key_and_place(before), _key_and_place(after)
    if np.array_equal(key, last_key):
        return place <= last_place
    if len(key) != TWISTER_WORDS:
        return False
    twister, wanted = _twister_after(key), _twister_after(last_key).random_raw(2)
    chunks = (twister.random_raw((BLOCKS_PER_CHUNK, TWISTER_WORDS)) for _ in range(MOST_CHUNKS))
    return any((chunk[:, :2] == wanted).all(1).any() for chunk in chunks)


def _key_and_place(state: Any) -> tuple[Any, int]:
    """On the CPU each is a Mersenne Twister, whose key is a block of words. A GPU's is its seed."""
    if isinstance(state, tuple):
        return state[1][:-1], state[1][-1]
    if isinstance(state, dict):
        return state["state"].get("key", [snapshot.digest(state)]), state["state"].get("pos", 0)
    words = state.numpy().view(np.uint64)
    if len(words) < TWISTER_WORDS:
        return words[:-1], int(words[-1])
    return words[3 : 3 + TWISTER_WORDS], int(words[2])


def _twister_after(key: Any) -> Any:
    twister: Any = np.random.MT19937(0)
    twister.state = {"bit_generator": "MT19937", "state": {"key": np.uint32(key), "pos": TWISTER_WORDS}}
    return twister


def _times_of_other_threads() -> dict[int, int]:
    """Headrace's own draw nothing, and a Loader's have been waited for."""
    times_ns = {}
    for thread in threading.enumerate():
        if thread.native_id and thread is not threading.current_thread() and "headrace-" not in thread.name:
            # Linux's number for a thread's clock. `pthread_getcpuclockid` may crash if the thread has ended.
            with suppress(OSError):
                times_ns[thread.native_id] = time.clock_gettime_ns(~thread.native_id << 3 | 6)
    return times_ns
