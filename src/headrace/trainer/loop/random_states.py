"""Puts the global random generators back after an evaluation, unless another thread may have drawn meanwhile.

They belong to the whole process, so winding them back would give that thread the same numbers twice. Who drew
cannot be seen, but a thread that has used no processor time has not. If one has, they go on from where they
are, as in plain PyTorch. Only an evaluation that has seeded them is undone even then, or all trainers would
go on from that one seed.
"""

import random
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import numpy as np
import torch


@contextmanager
def put_back(model: torch.nn.Module) -> Iterator[None]:
    gpus = {parameter.device.index for parameter in model.parameters() if parameter.is_cuda}
    others, seed = _times_of_other_threads(), torch.initial_seed()
    generators = [torch.default_generator, *(torch.cuda.default_generators[index] for index in gpus)]
    python_state, numpy_state = random.getstate(), np.random.get_state(legacy=False)
    states = [each.get_state() for each in generators]
    try:
        yield
    finally:
        if torch.initial_seed() != seed or _times_of_other_threads() == others:
            random.setstate(python_state)
            np.random.set_state(numpy_state)
            for generator, state in zip(generators, states, strict=True):
                generator.set_state(state)


def _times_of_other_threads() -> dict[int, int]:
    """Headrace's own draw nothing, and a Loader's have been waited for."""
    times_ns = {}
    for thread in threading.enumerate():
        if thread.native_id and thread is not threading.current_thread() and "headrace-" not in thread.name:
            # Linux's number for a thread's clock. `pthread_getcpuclockid` may crash if the thread has ended.
            with suppress(OSError):
                times_ns[thread.native_id] = time.clock_gettime_ns(~thread.native_id << 3 | 6)
    return times_ns
