"""Puts the steps from argv[1] up to argv[2]. It runs under every release."""

import sys
import time

import numpy as np

import headrace

with headrace.Producer() as out:
    for step in range(int(sys.argv[1]), int(sys.argv[2])):
        x = np.random.default_rng([out.rank, step]).standard_normal((16, 4)).astype("f4")
        out.put(step, x=x, y=np.sin(x).sum(1, keepdims=True))
        time.sleep(float(sys.argv[3]))
