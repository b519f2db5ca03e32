"""Samples of different lengths, as ranks put them and as trainers get them."""

from typing import Any


class Ragged:
    """Samples of different lengths, such as lists of particles.

    Sample i is `values[offsets[i]:offsets[i + 1]]`. Both are arrays on the way in, and tensors in a batch.
    """

    __slots__ = ("offsets", "values")

    def __init__(self, values: Any, offsets: Any) -> None:
        self.values, self.offsets = values, offsets

    @property
    def lengths(self) -> Any:
        return self.offsets[1:] - self.offsets[:-1]

    def __len__(self) -> int:
        return len(self.offsets) - 1

    def __getitem__(self, sample: int) -> Any:
        sample = range(len(self))[sample]
        return self.values[self.offsets[sample] : self.offsets[sample + 1]]

    def __repr__(self) -> str:
        return f"Ragged({len(self)} samples, values of shape {tuple(self.values.shape)})"
