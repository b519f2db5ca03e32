from collections import Counter
from random import Random

import pytest

from headrace.core.tickets import Lot
from headrace.stager.strata import Strata


def stocked(lots, seed):
    strata = Strata(Random(seed))
    for block, lot in enumerate(lots):
        strata.add(block, lot)
    return strata


def take(strata):
    strata.remove(block := strata.pick())
    return block


def test_every_block_has_the_same_chance_and_is_taken_once():
    lots = [Lot(rank, 1, step, "abcdef"[step % 6], 1) for step in range(9) for rank in (0, 0, 0, 5, 900)]
    early = Counter()
    for seed in range(1000):
        strata = stocked(lots, seed)
        order = [take(strata) for _ in lots]
        assert sorted(order) == list(range(len(lots)))
        early.update(order[:15])
    assert [early[block] / 1000 for block in range(len(lots))] == pytest.approx([1 / 3] * len(lots), abs=0.06)


@pytest.mark.parametrize("part", ["rank", "step", "kind"])
def test_a_run_of_picks_is_closer_to_the_whole_than_a_random_draw(part):
    lots = [Lot(rank, 1, step, kind, 1) for step in range(4) for rank in range(20) for kind in "aaab" * 12]
    whole = Counter(getattr(lot, part) for lot in lots)

    def error(blocks):
        got = Counter(getattr(lots[block], part) for block in blocks)
        return sum(abs(got[key] / len(blocks) - count / len(lots)) for key, count in whole.items())

    ours = sum(error([take(strata) for _ in range(600)]) for strata in (stocked(lots, s) for s in range(10)))
    chance = sum(error(Random(seed).sample(range(len(lots)), 600)) for seed in range(10))
    assert ours < 0.7 * chance
