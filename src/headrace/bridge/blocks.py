"""Where the writers' blocks lie in an array, and whether they fill it.

ADIOS2 leaves whatever was in memory in the cells that nobody wrote. Blocks may overlap, so their sizes alone
do not tell.
"""

import math
from itertools import count
from typing import Any, NamedTuple

import numpy as np


class Block(NamedTuple):
    sizes: tuple[int, ...]
    corner: tuple[int, ...] | None  # None if ADIOS2 will not say


def blocks_of(engine: Any, variable: Any) -> list[Block]:
    try:
        described = engine.BlocksInfo(variable.Name(), engine.CurrentStep())
    except UnicodeDecodeError:  # the bindings take the least and greatest of an array of bytes for text
        return _one_by_one(variable)
    return [
        Block(*(tuple(map(int, block[key].split(","))) for key in ("Count", "Start"))) for block in described
    ]


def _one_by_one(variable: Any) -> list[Block]:
    blocks = []
    for number in count():
        variable.SetBlockSelection(number)
        try:
            blocks.append(Block(tuple(variable.Count()), None))
        except ValueError:  # past the last
            break
    return blocks


def fill(blocks: list[Block], shape: tuple[int, ...]) -> bool:
    """Marks the boxes between the blocks' edges, which are far fewer than the cells."""
    if sum(math.prod(block.sizes) for block in blocks) < math.prod(shape):
        return False
    if not blocks or blocks[0].corner is None:
        return True
    corners = np.array([block.corner for block in blocks])
    spans = np.minimum([corners, corners + [block.sizes for block in blocks]], shape)
    edges = [np.union1d(spans[..., axis], (0, size)) for axis, size in enumerate(shape)]
    places = np.stack([np.searchsorted(along, spans[..., axis]) for axis, along in enumerate(edges)], axis=-1)
    filled = np.zeros([len(along) - 1 for along in edges], bool)
    for first, stop in zip(*places.tolist(), strict=True):
        filled[tuple(map(slice, first, stop))] = True
    return bool(filled.all())
