"""Keeps Python's garbage collector out of a round's end.

A digest or a step makes some tens of objects for each tensor, and frees them all. The collector would take
those for a growing heap. With 300 tensors it then went through all of PyTorch's objects every ten versions,
for 0.13 s, and the other trainers waited. See journal/round-end.md.
"""

import gc
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def uncollected() -> Iterator[None]:
    was_enabled = gc.isenabled()
    try:
        gc.disable()
        yield
    finally:
        if was_enabled:
            gc.enable()
