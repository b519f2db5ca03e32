"""More particles than one slab or page has, of two species, in three axes, from the ring's every layout."""

from itertools import product

import numpy as np
import pytest

from tests.meshes.bench import MB
from tests.puts.cases import KIND
from tests.puts.play import Feeders

DOMAIN = (9, 8, 7)


@pytest.mark.parametrize("tile", [DOMAIN, (4, 3, 7)])
def test_each_tile_has_just_its_particles(tile):
    feeders, random = Feeders(2), np.random.default_rng(0)
    declared = {"domain": DOMAIN, "tile": tile, "ghosts": 1, "particles": {"e": "cell", "ions": "at"}}
    cells = (random.random((400_000, 3)) ** 2 * DOMAIN).astype("u2")
    boxes = list(product([(0, 2), (2, 9)], [(0, 5), (5, 8)]))
    for number, ((x0, x1), (y0, y1)) in enumerate(boxes):
        rank = feeders.rank(number, number % 2, ring_bytes=32 * MB, **declared)
        own = np.flatnonzero(((cells[:, :2] >= (x0, y0)) & (cells[:, :2] < (x1, y1))).all(1))
        e = {
            "cell": np.asfortranarray(cells[own]),
            "id": own,
            "v": np.repeat(own, 6).reshape(-1, 2, 3)[:, ::-1],
        }
        ions = {"at": cells[own[:number]].astype(">i8"), "id": own[:number]}
        u = np.zeros((x1 - x0 + 2, y1 - y0 + 2, 9))
        rank.put(0, KIND, {"origin": (x0, y0, 0), "u": u, "e": e, "ions": ions})
        rank.close("finished")
    feeders.run(10)
    assert len(feeders.samples) == (1 if tile == DOMAIN else 9) and feeders.sentences == []
    for _, corner, _, _, sample in feeders.samples:
        due = np.flatnonzero(((cells >= corner) & (cells < np.add(corner, tile))).all(1))
        assert np.array_equal(np.sort(sample["e/id"]), due)
        assert np.array_equal(sample["e/cell"], cells[sample["e/id"]])
        assert (sample["e/v"] == sample["e/id"][:, None, None]).all()
        assert np.array_equal(sample["ions/at"], cells[sample["ions/id"]]) and set(sample["ions/id"]) <= set(
            due
        )
    assert len({each for *_, sample in feeders.samples for each in sample["ions/id"].tolist()}) == 6
