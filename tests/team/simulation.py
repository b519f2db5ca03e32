"""Puts samples that can be made again from their identities, until a file says to finish."""

import sys
import time
from pathlib import Path

import numpy as np

import headrace

folder, first, shape = Path(sys.argv[1]), int(sys.argv[2]), [*map(int, sys.argv[3:])]
with headrace.Producer() as out:
    for step in range(first, first + 6000):
        if (folder / f"finish-{first}").exists():
            break
        keys = [(step, index) for index in range(1 + step % 7)]
        x = np.stack([np.random.default_rng(key).standard_normal(shape) for key in keys])
        lengths = [index % 3 for _, index in keys]
        out.put(step, x=x, ragged=headrace.Ragged(np.repeat(keys, lengths, 0), np.cumsum([0, *lengths])))
        time.sleep(0.04)
