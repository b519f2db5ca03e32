"""Under weights a sample's index does not say which tile it is, so the judge goes by its position."""

import pytest

from check.clients import data
from check.judge import fairness
from check.judge.evidence import Evidence, Record


def seen(pairs):
    """Of each step, index and tile."""
    samples = []
    for step, index, tile in pairs:
        origin, *sizes = data.ghosted(step)
        position = [at + by for at, by in zip(origin, data.corners(*sizes)[tile], strict=True)]
        samples.append([0, 7, step, "ghosted", index, position])
    return Evidence(
        Record({}, {"t": [{"e": "tiles", "t": 0, "samples": samples}]}, {"final": {"export": {}}})
    )


@pytest.mark.parametrize(
    ("index", "tile", "is_sound"), [(0, 1, True), (1, 0, True), (0, 2, False), (2, 1, False)]
)
def test_an_index_names_one_tile_and_a_tile_has_one_index(index, tile, is_sound):
    fairness._weighted_tiles(ev := seen([(0, 0, 1), (0, index, tile)]))
    assert (not ev.found) == is_sound


@pytest.mark.parametrize(("weights_used", "is_sound"), [((2, 2, 1), True), ((2, 1), False)])
def test_a_tile_of_twice_the_weight_is_used_twice_as_often(weights_used, is_sound):
    steps = [step for step in range(0, 2400, 2) if data.ghosted(step)[1]]
    wanted = (weights_used[at % len(weights_used)] for at in range(len(steps)))
    ev = seen((step, 0, weight - 1) for step, weight in zip(steps, wanted, strict=True))
    ev.used = tiles = fairness._weighted_tiles(ev)
    ev.put_of = {key: {"t": 1} for key in tiles}
    fairness._heavy_tiles(ev, tiles, 0)
    assert (not ev.found) == is_sound
