"""A large state's file in memory, written and read on a few threads.

Both take new pages of the state's size. Getting those costs ten times as much as filling them, and threads
can get them side by side.
"""

import mmap
from itertools import accumulate
from typing import Any

import numpy as np
import torch
from torch import Tensor

from headrace.core.columns import Bytes
from headrace.storage import snapshot
from headrace.trainer.threads import copy_on_threads


def file_of(state: Any) -> Bytes:
    """As `snapshot.dumps`, in a mapping of its own, since an allocator might keep that much for good."""
    image = snapshot.image(state)
    file = np.frombuffer(mmap.mmap(-1, image.nbytes, mmap.MAP_PRIVATE), np.uint8)
    parts = [np.frombuffer(image.header, np.uint8), *image.arrays]
    starts = accumulate(map(len, parts), initial=0)
    copy_on_threads([(file[at : at + len(part)], part) for at, part in zip(starts, parts, strict=False)])
    return file


def state_of(data: Bytes | bytes, like: Any) -> Any:
    return snapshot.loads(data, like, _copies_of)


def _copies_of(flat: list[Tensor]) -> list[Tensor]:
    copies = [*map(torch.empty_like, flat)]
    copy_on_threads([(to.numpy(), of.numpy()) for to, of in zip(copies, flat, strict=True)])
    return copies
