"""One of three ranks that put the same windows: the others are simulate.c and simulate.f90.

Each has two boxes, whose order changes at every third step. It skips a step, and later goes back,
once a line has come on its standard input.
A cell's value says where and when it was put.
"""

import time

import numpy as np

import headrace

TILES = {"tile": (4, 4), "halo": 1, "periodic": True, "whole": True}
AFTER, TARGETS = 2, 3
PASSES = [[step for step in range(200) if step != 101], list(range(150, 200))]


def state(rank, number, step, box):
    """`number` is that of the pass."""
    first = (((2 * rank + number) * 1000 + step) * 2 + box) * 100
    return first + np.arange(96, dtype=np.int32).reshape(8, 12)


if __name__ == "__main__":
    with headrace.Producer() as out:
        out.declare("state", **TILES, target_after=AFTER, targets=TARGETS)
        for number, steps in enumerate(PASSES):
            if number:
                input()
            for step in steps:
                for box in (step // 3 % 2, 1 - step // 3 % 2):
                    n = state(out.rank, number, step, box)
                    out.put(step, "state", origin=(8 * box, 0), n=n, time=step / 4)
                time.sleep(0.02)
