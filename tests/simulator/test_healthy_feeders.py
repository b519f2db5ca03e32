"""A feeder whose messages all arrive in time is not declared lost, though new links are slow to open."""

import pytest

from headrace.core.messages import FeederAssignment, FeederJoin, FeederReports
from tests.simulator.grid import grid
from tests.simulator.network import End
from tests.simulator.site import Site
from tests.simulator.test_cuts import mend_and_check
from tests.simulator.test_healthy_stagers import lost


def uplinks(site: Site) -> set[End]:
    leader = site.posts[f"keeper-{site.truth.pointer.keeper}"].process
    feeders = [post.process for post in site.of("feeder")]
    return {end for end in leader.ends if end.up and end.peer.process in feeders}


@pytest.mark.parametrize("stall_s", [1.5, 3.6])  # the feeder's patience ends, and then the leader's too
@pytest.mark.parametrize("feeders", [2, 8])
def test_a_link_that_stalls_is_kept_while_calls_are_slower_still(stall_s: float, feeders: int):
    with grid(2, feeders=feeders) as site:
        network, before = site.network, uplinks(site)
        for held, seconds in (
            (FeederJoin | FeederReports | FeederAssignment, stall_s),
            (FeederJoin, 5),
            ((), 1),
        ):
            network.holds[:] = [lambda end, message, held=held: isinstance(message, held)]
            network.retry(within_s=0.0)
            site.world.run(seconds)
        assert lost(site) == []
        assert (
            uplinks(site) == before and len(before) == feeders
        )  # the calls that came late have ousted nobody
        mend_and_check(site, 0)


def test_a_call_that_takes_over_three_seconds_is_not_given_up_at_one():
    with grid(2) as site:
        network, usual = site.network, site.network.delay_s
        far = {post.machine for post in site.of("feeder")}
        network.delay_s = lambda *ends: 0.55 if len(far.intersection(ends)) == 1 else usual(*ends)
        for end in uplinks(site):
            end.snap(noticed_in_s=(0,))
        site.world.run(7)
        assert lost(site) == []
