"""A rank that offers more samples than the trainers can take, until it is killed."""

import itertools
import math
import sys
import time
from pathlib import Path

import msgspec
import numpy as np

import headrace
from benchmarks.harness.records import Desk, sleep_until
from benchmarks.step.setup import Setup

RANKS, STEP_S = 4, 0.25
OVERLOAD, FRESH_SHARE = 2.0, 0.5


def simulate(directory: Path) -> None:
    setup = msgspec.json.decode((directory / "setup.json").read_bytes(), type=Setup)
    wanted_per_s = setup.trainers * setup.batch * FRESH_SHARE / (setup.compute_ms / 1000)
    count = math.ceil(OVERLOAD * wanted_per_s * STEP_S / RANKS)
    field = np.random.default_rng(0).random((count, setup.sample_kb * 256), np.float32)
    with headrace.Producer() as out:
        Desk(directory).await_announcement()
        began = time.monotonic()
        for step in itertools.count():
            sleep_until(began + step * STEP_S)
            out.put(step, field=field)


if __name__ == "__main__":
    simulate(Path(sys.argv[1]))
