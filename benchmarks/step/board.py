"""What the trainers of a run write down, in shared memory that the driver reads while they run.

The board has a row for each trainer and a column for each of its batches. Times are `time.monotonic()`.
"""

from contextlib import suppress
from pathlib import Path

import numpy as np
import xxhash
from numpy.typing import NDArray

from benchmarks.harness.layered import PERIOD

MOST_TRAINERS, MOST_BATCHES = 16, 20_000
MISSED = -1
BATCH = np.dtype(
    [
        ("began", "f8"),
        ("ended", "f8"),  # 0 until the step has returned
        ("base", "i8"),  # the version that the gradient was computed from
        ("version", "i8"),  # that holds the gradient, or MISSED
        ("samples", "i8"),
        ("weights", "u8"),  # names the file with one period of the weights at `base`
        ("spread", "f8"),  # the most that any weight differed from its place in that period
        ("committed", "i8"),
        ("offered", "f8"),  # when its last layer's gradient was done
    ]
)
TRAINER = np.dtype(
    [
        ("ready", "i8"),
        ("begun", "i8"),  # how many batches
        ("finished", "i8"),
        # The driver's order to be late once. The trainer clears `delay_s`, and notes when it is `delayed`.
        ("delay_s", "f8"),
        ("delay_layer", "i8"),  # in the backward pass, at this layer; or -1, before the forward pass
        ("delayed", "f8"),
        ("batches", BATCH, MOST_BATCHES),
    ]
)
Batches = NDArray[np.void]


class Board:
    def __init__(self, directory: Path) -> None:
        self._weights = directory / "weights"
        self._weights.mkdir(exist_ok=True)
        with open(directory / "board", "ab") as file:
            file.truncate(MOST_TRAINERS * TRAINER.itemsize)
        self.trainers = np.asarray(np.memmap(directory / "board", TRAINER, "r+"))

    def begun(self, trainer: int) -> Batches:
        """A copy of the trainer's batches so far. The last may have no outcome yet."""
        return self.trainers["batches"][trainer, : self.trainers["begun"][trainer]].copy()

    def finished(self, trainer: int) -> Batches:
        return self.trainers["batches"][trainer, : self.trainers["finished"][trainer]].copy()

    def present(self) -> list[int]:
        return np.flatnonzero(self.trainers["ready"]).tolist()

    def applied(self) -> Batches:
        """Every trainer's batches that are in a version."""
        batches = np.concatenate([np.empty(0, BATCH), *map(self.finished, self.present())])
        return batches[batches["version"] != MISSED]

    def newest(self) -> int:
        return int(self.applied()["version"].max(initial=0))

    def settled(self) -> int:
        """The newest version of which every contribution is known: all trainers have gone on from it."""
        return min((int(self.begun(t)["base"].max(initial=0)) for t in self.present()), default=0)

    def keep_weights(self, period: NDArray[np.float32]) -> int:
        """Store one period of each layer under its digest, so that equal replicas write it only once."""
        digest = xxhash.xxh3_64_intdigest(period)
        with suppress(FileExistsError), open(self._weights / str(digest), "xb") as file:
            file.write(period)
        return digest

    def weights(self, digest: int) -> NDArray[np.float32]:
        return np.fromfile(self._weights / str(digest), np.float32).reshape(-1, PERIOD)
