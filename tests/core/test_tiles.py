import numpy as np
import pytest

from headrace.core import tiles


@pytest.mark.parametrize("native", [True, False], ids=["best", "numpy"])
def test_tiles_of_any_layout_are_those_that_indexing_each_cell_gives(native, monkeypatch):
    if not native:
        monkeypatch.setattr(tiles, "_native", None)
    random = np.random.default_rng(0)
    for _ in range(400):
        ndim, dtype = random.integers(1, 5), np.dtype(random.choice(["u1", "u2", "u4", "u8", "V12"]))
        whole = random.integers(1, 9, ndim)
        data = random.integers(0, 256, whole.prod() * dtype.itemsize, np.uint8)
        array = data.view(dtype).reshape(whole)[tuple(slice(0, None, s) for s in random.integers(1, 3, ndim))]
        array, count, places = (
            array.transpose(random.permutation(ndim)),
            random.integers(1, 4),
            random.permutation(ndim),
        )
        cells = [
            (random.integers(0, size, (count, 1)) + np.arange(random.integers(1, 12))) % size
            for size in array.shape[: random.integers(1, ndim + 1)]
        ]
        expected = [array[np.ix_(*rows)].transpose(np.argsort(places)) for rows in zip(*cells, strict=True)]
        got = tiles.take_tiles(array, data, cells, places.tolist())
        assert got.shape[1:] == expected[0].shape and got.tobytes() == np.stack(expected).tobytes()


@pytest.mark.skipif(tiles._native is None, reason="the native half was not built")
@pytest.mark.parametrize(
    ("offsets", "size", "step"),
    [
        ([0, -4], 2, 4),
        ([0, 13], 2, 4),
        ([0], 2, 4),
        ([0, 4], 2, 5),
        ([0, 4], 2, -4),
        ([0, 4, 8], 3, 4),
        ([], 0, 4),
    ],
)
def test_the_native_half_refuses_to_leave_either_buffer(offsets, size, step):
    tables = [np.array(each, np.int64) for each in (offsets, [size], [step])]
    with pytest.raises(ValueError, match="tiles leave"):
        tiles._native.gather(bytes(16), *tables, 4, bytearray(8))
