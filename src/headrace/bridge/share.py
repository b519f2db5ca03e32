"""Which rows of an array each of several bridges reads.

They split the first axis between whole samples, and each reads its halo from its neighbours' rows. So the
samples are the same however many bridges there are, and however the writers divided the array.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class Share(NamedTuple):
    rank: int
    ranks: int

    def rows(self, size: int, each: int, *, overlap: bool) -> range:
        """A sample has `each` rows. With `overlap` the last is moved back to be whole, as a tile is."""
        samples = -(-size // each)
        first, stop = (samples * rank // self.ranks for rank in (self.rank, self.rank + 1))
        if first == stop:
            return range(0)
        return range(min(first * each, size - each) if overlap else first * each, min(stop * each, size))


def with_halo(rows: range, size: int, halo: int, periodic: bool) -> NDArray[np.int64]:
    """Beyond the array's ends a halo wraps, or repeats the edge."""
    wanted = np.arange(rows.start - halo, rows.stop + halo)
    return wanted % max(1, size) if periodic else np.clip(wanted, 0, size - 1)
