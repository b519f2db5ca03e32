"""More particles than one slab or page has, of two species, in three axes, from the ring's every layout."""

from itertools import pairwise, product

import numpy as np
import pytest

from headrace.core.settings.config import Config, SimulationSettings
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


def drifting(seed, count):
    """A declaration, and for each step two species' cells. No particle moves further than the halo allows."""
    random = np.random.default_rng(seed)
    domain = random.integers(4, 14, axes := random.integers(1, 4))
    tile, targets = random.integers(1, domain + 1), int(random.integers(1, 3))
    speed, periodic = random.integers(1, domain // 2 + 1), random.random(axes) < 0.6
    declared = {
        "domain": domain,
        "tile": tile,
        "halo": speed * targets,
        "periodic": periodic,
        "edge": "repeat",
    }
    declared |= {
        "particles": {"e": "cell", "i": "cell"},
        "match": "id",
        "target_after": 1,
        "targets": targets,
    }
    cells = [random.integers(0, domain, (count, axes))]
    while len(cells) < 4:
        moved = cells[-1] + random.integers(-speed, speed + 1, (count, axes))
        cells.append(np.where(periodic, moved % domain, moved.clip(0, domain - 1)))
    return declared, cells


@pytest.mark.parametrize(("seed", "count"), [*((seed, 200) for seed in range(24)), (34, 150_000)])
def test_every_particle_has_its_targets_whichever_rank_it_goes_to(seed, count):
    declared, cells = drifting(seed, count)
    if count > 1000:  # more than a slab in one sample
        declared["tile"] = declared["domain"] - 1
    feeders, random = Feeders(3), np.random.default_rng(seed)
    ranks = [feeders.rank(n, n % 3, ring_bytes=max(MB, 400 * count), **declared) for n in range(4)]
    for step, cell in enumerate(cells):
        seams = [[0, int(random.integers(1, size)), size] for size in declared["domain"].tolist()]
        boxes = list(product(*map(pairwise, seams)))
        for number in range(max(4, len(boxes))):
            lo, hi = np.array(boxes[number]).T if number < len(boxes) else np.zeros((2, len(seams)), int)
            own = random.permutation(np.flatnonzero(((cell >= lo) & (cell < hi)).all(1)))
            e = {"cell": cell[own].astype(">i2"), "id": own << 40, "v": own + step / 8}
            i = {"cell": cell[own[own < 3]], "id": own[own < 3].astype("u1")}
            ranks[(number + step) % 4].put(
                step, KIND, {"origin": tuple(lo), "u": np.zeros(hi - lo), "e": e, "i": i}
            )
    for rank in ranks:
        rank.close("finished")
    feeders.run(10)
    tiles, later = np.prod(-(-declared["domain"] // declared["tile"])), range(1, declared["targets"] + 1)
    assert len(feeders.samples) == tiles * (4 - len(later)) and feeders.sentences == []
    for step, corner, _, _, sample in feeders.samples:
        due = np.flatnonzero(((cells[step] >= corner) & (cells[step] - corner < declared["tile"])).all(1))
        for species, ids in {"e": sample["e/id"] >> 40, "i": sample["i/id"]}.items():
            assert np.array_equal(np.sort(ids), due if species == "e" else due[due < 3])
            assert sample[f"{species}/@matched"].shape == (len(ids), len(later))
            assert sample[f"{species}/@matched"].all()
            its_cells = np.stack([cells[step + ahead][ids] for ahead in later], 1)
            assert np.array_equal(sample[f"target/{species}/cell"], its_cells)
        assert np.array_equal(sample["target/e/v"], sample["e/v"][:, None] + np.array(later) / 8)


def test_a_put_whose_borrowed_particles_do_not_fit_is_joined_in_smaller_parts():
    feeders = Feeders(2, Config(simulation=SimulationSettings(memory_mb=256)))
    declared = {"domain": (8, 64), "tile": (4, 4), "halo": 1, "periodic": True, "particles": {"e": "cell"}}
    cells = np.indices((4, 64)).reshape(2, -1).T.repeat(100, 0)
    for number, feeder in enumerate(feeders.feeders):
        feeder.spanning.room_bytes = lambda: 100_000
        origin = 4 * number, 0
        values = {"origin": origin, "u": np.zeros((4, 64)), "e": {"cell": cells + origin}}
        feeders.rank(number, number, **declared).put(0, KIND, values)
    feeders.run(5)
    assert len(feeders.samples) == 32 and not feeders.sentences
