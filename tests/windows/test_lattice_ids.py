import numpy as np
import pytest

from headrace.feeder.attempts import thrown_away


@pytest.mark.parametrize("side", [8, 16, 32, 48, 64, 128, 512])
def test_ghost_columns_are_not_taken_for_a_second_attempt(side):
    width = 2 * (side - 2)
    lattice = np.arange(side * width).reshape(side, width)
    boxes = [lattice.take(range(at - 1, at + side - 1), 1, mode="wrap").ravel() for at in (0, side - 2)]
    assert (thrown_away(boxes), thrown_away(boxes + boxes)) == (0, 2)
