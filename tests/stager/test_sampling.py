from collections import Counter
from random import Random

import pytest

from headrace.core.samples import PutId
from headrace.stager.samples.sampling import Sieve, Strata


def test_a_sieve_gives_each_sample_its_share_and_no_stretch_more():
    random, passed = Random(0), Counter()
    for _ in range(4000):
        sieve = Sieve(0.3, random)
        for lo, hi in (0, 1), (1, 8), (8, 10):
            through, caught = ([at for each in part for at in range(*each)] for part in sieve.split(lo, hi))
            assert sorted(through + caught) == list(range(lo, hi)) and abs(len(through) - 0.3 * (hi - lo)) < 1
            passed.update(through)
    assert all(abs(passed[at] / 4000 - 0.3) < 0.03 for at in range(10))


def stocked(puts, seed):
    strata = Strata(Random(seed))
    for block, put in enumerate(puts):
        strata.add(block, put)
    return strata


def take(strata):
    strata.remove(block := strata.pick())
    return block


def test_every_block_has_the_same_chance_and_is_taken_once():
    puts = [PutId(rank, 1, step, "abcdef"[step % 6], 1) for step in range(9) for rank in (0, 0, 0, 5, 900)]
    early = Counter()
    for seed in range(1000):
        strata = stocked(puts, seed)
        order = [take(strata) for _ in puts]
        assert sorted(order) == list(range(len(puts)))
        early.update(order[:15])
    assert [early[block] / 1000 for block in range(len(puts))] == pytest.approx([1 / 3] * len(puts), abs=0.06)


@pytest.mark.parametrize("part", ["rank", "step", "kind"])
def test_a_run_of_picks_is_closer_to_the_whole_than_a_random_draw(part):
    puts = [PutId(rank, 1, step, kind, 1) for step in range(4) for rank in range(20) for kind in "aaab" * 12]
    whole = Counter(getattr(put, part) for put in puts)

    def error(blocks):
        got = Counter(getattr(puts[block], part) for block in blocks)
        return sum(abs(got[key] / len(blocks) - count / len(puts)) for key, count in whole.items())

    ours = sum(error([take(strata) for _ in range(600)]) for strata in (stocked(puts, s) for s in range(10)))
    chance = sum(error(Random(seed).sample(range(len(puts)), 600)) for seed in range(10))
    assert ours < 0.7 * chance
