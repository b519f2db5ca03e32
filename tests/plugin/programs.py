"""Draws programs from ADIOS2's writing calls, for drawn.cpp to run.

A program writes one or two arrays in the same blocks. Its unit is the tile, a piece of one row. Half of them
have tiles so large that blocks lie on both sides of 4 MB, from where ADIOS2 really defers a Put. Buffers are
filled anew at any time, also under a deferred Put: whatever BP5 then stores is right.
"""

from itertools import count
from random import Random

import numpy as np

from headrace.producer.rank import MB, MIN_CAPACITY_BYTES

MOST_ROWS, MOST_TILES, MOST_PADDING = 5, 2, 2  # of a block


class Program:
    def __init__(self, seed):
        self.seed, self._random, self._salts = seed, Random(seed), count(1)
        choice = self._random.choice
        self.dtype, self.order = choice(["f4", "f8", "i2", "c16"]), choice("CCF")
        self.shape = choice(["global", "global", "local", "joined"])
        if self.shape == "joined":
            self.order = "C"  # Python cannot read back the other
        self.names = choice([["a"], ["a", "b"]])
        self.width = choice([32, 2**20]) // np.dtype(self.dtype).itemsize
        self.kind, self.nbytes = f"seed{seed}", 0
        self.calls = [self._fill(buffer) for buffer in range(2)]
        for file in range(choice([1, 1, 2, 3])):
            self.calls += ["reopen"] * bool(file)
            steps = self._random.randint(1, 2)
            if file and self._chance(0.1):
                continue
            for step in range(steps):
                self.calls += choice([["begin"], ["begin"], []])
                self._step(has_scalar=file == step == 0 or self._chance(0.5))
                self.calls += ["end"] * (step < steps - 1 or self._chance(0.6))

    @property
    def parameters(self):
        kind = {"tile": f"1, {self.width}", "scalars": "time", "optional": "true"}
        if self.shape == "joined":
            kind["local"] = "true"  # it is one rank among other programs, none of which adds to its arrays
        parameters = {f"kinds.{self.kind}.{key}": value for key, value in kind.items()}
        # By itself a ring grows only to a few steps' worth, which a busy machine may not empty in time.
        if (room := self.nbytes + MB) > MIN_CAPACITY_BYTES:
            parameters["reserve_mb"] = str(room // MB + 1)
        return parameters

    def _chance(self, share):
        return self._random.random() < share

    def _fill(self, buffer):
        cells = (MOST_ROWS + 2 * MOST_PADDING) * (MOST_TILES * self.width + 2 * MOST_PADDING)
        return f"fill {buffer} {cells * np.dtype(self.dtype).itemsize} {next(self._salts) * 100}"

    def _step(self, has_scalar):
        random = self._random
        size = random.randint(MOST_ROWS, 2 * MOST_ROWS)
        boxes = [self._box(size) for _ in range(random.choice([0, 1, 1, 2, 3, 4]))]
        turns = [name for name in self.names for _ in boxes] + ["time"] * (has_scalar or not boxes)
        random.shuffle(turns)
        left = {
            name: random.sample(boxes, len(boxes)) if self.shape == "global" else boxes[:] for name in turns
        }
        for name in turns:
            if name == "time":
                self.calls.append(f"scalar {random.choice(['sync', 'deferred'])} {next(self._salts)}")
            else:
                self._put(name, *left[name].pop())
            while self._chance(0.5):
                call = random.choice(["perform", "write", "flush", "fill", "fill", "fill"])
                if call == "write":  # which ends the life of spans
                    self.calls.append(f"spans {next(self._salts) * 100}")
                self.calls.append(self._fill(random.randrange(2)) if call == "fill" else call)
        self.calls.append(f"spans {next(self._salts) * 100}")

    def _box(self, size):
        """Its shape, start and count."""
        random, whole = self._random, MOST_TILES * self.width
        rows, tiles = random.randint(0, MOST_ROWS), random.randint(1, MOST_TILES)
        if self.shape == "joined":
            return [-1, whole], [], [rows, whole]
        if self.shape == "local":
            return [], [], [rows, tiles * self.width]
        start = [random.randint(0, size - rows), random.randint(0, MOST_TILES - tiles) * self.width]
        return [size, whole], start, [rows, tiles * self.width]

    def _put(self, name, shape, start, sizes):
        random, corner, whole = self._random, [], []
        self.nbytes += sizes[0] * sizes[1] * np.dtype(self.dtype).itemsize
        mode = random.choice(["sync", "deferred", "deferred", "deferred", "span", "preset"])
        if (
            mode in ("sync", "deferred") and start and sizes[0] and self._chance(0.25)
        ):  # ADIOS2 asks for a start
            corner = [random.randint(0, MOST_PADDING) for _ in sizes]
            whole = [
                at + size + random.randint(0, MOST_PADDING) for at, size in zip(corner, sizes, strict=True)
            ]
        lists = [dims[::-1] if self.order == "F" else dims for dims in (shape, start, sizes, corner, whole)]
        numbers = [number for dims in lists for number in (len(dims), *dims)]
        self.calls.append(" ".join(map(str, ["put", name, mode, random.randrange(2), *numbers])))
