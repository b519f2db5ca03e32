import numpy as np
import pytest

from headrace.core.native import tiles


def cell_at(cell, size, wrap):
    if wrap < 0 or 0 <= cell < size:
        return min(max(cell, 0), size - 1)
    while not wrap <= cell < size - wrap:
        cell += size - 2 * wrap if cell < wrap else 2 * wrap - size
    return cell


@pytest.mark.parametrize("native", [True, False], ids=["best", "numpy"])
def test_tiles_of_any_layout_are_those_that_indexing_each_cell_gives(native, monkeypatch):
    if not native:
        monkeypatch.setattr(tiles, "_native", None)
    random = np.random.default_rng(0)
    for _ in range(400):
        ndim, dtype = random.integers(1, 5), np.dtype(random.choice(["u1", "u2", "u4", "u8", "V12"]))
        whole = random.integers(1, 9 if ndim > 2 else 60, ndim)
        data = random.integers(0, 256, whole.prod() * dtype.itemsize, np.uint8)
        array = data.view(dtype).reshape(whole)[tuple(slice(0, None, s) for s in random.integers(1, 3, ndim))]
        array, count, places = (
            array.transpose(random.permutation(ndim)),
            random.integers(1, 4),
            random.permutation(ndim),
        )
        sizes, longest = array.shape[: random.integers(1, ndim + 1)], 12 if ndim > 2 else 30
        axes = [
            tiles.TileAxis(*map(int, random.integers((1, -9, -1), (longest, 3, (n + 1) // 2)))) for n in sizes
        ]
        corners = random.integers(0, sizes, (count, len(sizes)))
        cells = [
            [
                [cell_at(corner + axis.first + n, size, axis.wrap) for n in range(axis.length)]
                for corner in own
            ]
            for axis, size, own in zip(axes, sizes, corners.T, strict=True)
        ]
        expected = [array[np.ix_(*rows)].transpose(np.argsort(places)) for rows in zip(*cells, strict=True)]
        got = tiles.TileReader(array, data, axes, places.tolist()).take(corners)
        assert got.shape[1:] == expected[0].shape and got.tobytes() == np.stack(expected).tobytes()


def test_rows_of_every_short_length_are_whole_inside_a_mesh_and_at_its_edges():
    random = np.random.default_rng(0)
    mesh = random.integers(0, 256, (120, 400), np.uint8)
    padded = np.pad(mesh, (2, 200), "wrap")
    for length in range(1, 200):
        rows, corners = int(random.integers(1, 80)), random.integers(0, mesh.shape, (40, 2))
        axes = [tiles.TileAxis(rows, -2, 0), tiles.TileAxis(length, -2, 0)]
        got = tiles.TileReader(mesh, mesh.reshape(-1), axes, [0, 1]).take(corners)
        assert np.array_equal(got, [padded[y : y + rows, x : x + length] for y, x in corners])


@pytest.mark.skipif(tiles._native is None, reason="the native half was not built")
@pytest.mark.parametrize(
    "wrong",
    [
        *({"stride": stride} for stride in (-4, 5, 1 << 62)),
        *({"step": step} for step in (-4, 5)),
        *({"length": length} for length in (0, 1, 3)),
        *({"size": size} for size in (0, 5)),
        *({"corners": corners} for corners in ([], [-1], [0, 0])),
        {"wrap": 2},
        {"column": 1},
    ],
)
def test_the_native_half_refuses_to_leave_either_buffer(wrong):
    def gather(length=2, first=0, wrap=-1, size=4, stride=4, step=4, column=0, corners=(9,)):
        axis, target = np.array([length, first, wrap, size, stride, step, column]), bytearray(8)
        tiles._native.gather(bytes(range(16)), axis, 4, np.array(corners, np.int64), 1, target)
        return list(target)

    assert gather() == [12, 13, 14, 15] * 2
    with pytest.raises(ValueError, match="tiles leave"):
        gather(**wrong)


@pytest.mark.skipif(tiles._native is None, reason="the native half was not built")
@pytest.mark.parametrize(
    "wrong",
    [
        *({"row": row} for row in (4, 7, -(1 << 63))),
        *({"source": source} for source in (-1, 1)),
        *({"at": at} for at in (-1, 2, 1 << 62)),
        *({"length": length} for length in (0, -1, 3, (1 << 63) - 1)),
        {"corner": -1},
    ],
)
def test_a_part_is_pasted_into_its_place_and_nowhere_else(wrong):
    def paste(row=6, source=0, at=1, length=2, corner=4):
        data, into = np.arange(8, dtype=np.uint8), np.zeros((2, 3), np.uint8)
        reader = tiles.TileReader(data, data, [tiles.TileAxis(3)], [0])
        tiles.paste([reader.source], np.array([[row, source, at, length, corner]]), into, 5)
        return into.tolist()

    assert paste() == [[0, 0, 0], [0, 4, 5]]
    with pytest.raises((ValueError, IndexError), match=r"tiles leave|out of range"):
        paste(**wrong)
