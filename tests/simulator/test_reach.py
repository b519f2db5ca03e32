"""Stagers that find out whom they can reach get round a cut in one stall."""

from collections import Counter
from random import Random

import pytest

from tests.simulator.grid import grid, rows, watch


def cut(site, one, other):
    site.network.cuts += [(frozenset(one), frozenset(other)), (frozenset(other), frozenset(one))]


@pytest.mark.parametrize(("stagers", "sides", "seed"), [(16, 3, 0), (16, 2, 1), (8, 2, 0)])
def test_a_cut_into_sides_costs_one_stall(stagers, sides, seed):
    """A round takes 0.2 s, and a stall at least 0.5."""
    with grid(stagers, seed) as site:
        names = [name for row in rows(site) for name in row]
        Random(seed).shuffle(names)
        for side in range(sides):
            cut(site, names[side::sides], set(names) - set(names[side::sides]))
        longest_s, _ = watch(site, 4)
        assert longest_s < 1.5


@pytest.mark.parametrize("place", [(0, 1), (1, 0)], ids=["row", "column"])
def test_both_ends_of_a_broken_link_go_on_contributing(place):
    with grid(8) as site:
        cut(site, [rows(site)[0][0]], [rows(site)[place[0]][place[1]]])
        watch(site, 1.5)
        first = max(site.truth.decided)
        longest_s, versions = watch(site, 6)
        later = (version for number, version in site.truth.decided.items() if number > first)
        counts = Counter(partial.stager for version in later for partial in version.partials)
        assert longest_s < 0.4
        assert len(counts) == 8 and min(counts.values()) >= 0.9 * versions
