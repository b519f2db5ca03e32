"""To try a cut stager again costs every trainer a stall, so a large grid does that seldom."""

from itertools import permutations

import pytest

from headrace.protocol.run.membership import LONGEST_LARGE_QUARANTINE_S
from tests.simulator.grid import grid, rows, watch
from tests.simulator.test_cuts import mend_and_check
from tests.simulator.test_strikes import await_version


@pytest.mark.parametrize("seed", range(3))
def test_a_large_grid_keeps_its_pace_while_a_stager_is_cut_from_two_others(seed):
    with grid(16, seed, compute_s=0.5, versions=4, layers=4, stands_for=28) as site:
        one, *others = rows(site)[1][-3:]
        site.network.cuts += (cuts := [*permutations([frozenset([one]), frozenset(others)])])
        watch(site, 4)
        assert watch(site, 8)[0] < 0.8
        for cut in cuts:
            site.network.mend(cut)
        site.world.run(LONGEST_LARGE_QUARANTINE_S - 6)
        assert len(await_version(site).partials) == 16
        mend_and_check(site, seed)
