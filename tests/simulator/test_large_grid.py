"""A few stagers under the control plane of thousands: rows come packed, and their statuses are read late."""

import pytest

from tests.simulator.grid import grid
from tests.simulator.scenario import PACKED
from tests.simulator.story import check_seeds


@pytest.mark.parametrize("seeds", PACKED, ids=["with grey faults", "with misses", "plain"])
def test_every_promise_holds(seeds):
    check_seeds(seeds[1:5], must_see=("used", "versions", "faults"))


def test_what_a_stager_said_before_it_paused_does_not_answer_its_accusation():
    with grid(8, slices=1, stands_for=64) as site:
        world, leader = site.world, site.posts[f"keeper-{site.truth.pointer.keeper}"].program.leader
        membership = leader._membership
        membership.pulse_s = lambda *_: 0.008
        world.run(1)
        post = [post for post in site.of("stager") if post.program.view.me not in leader._broadcaster.links][
            -1
        ]
        stager = post.program.view.me

        def has_a_packed_status() -> bool:
            latest = max(row.get(stager, 0) for row in leader._rounds._rows._numbers)
            return latest > membership.seen[stager].status.number

        world.run(5, lambda: not has_a_packed_status())
        world.run(5, has_a_packed_status)
        assert has_a_packed_status()
        post.process.pause()
        world.run(0.05)
        for _ in range(200):
            assert stager in membership.silent(leader._clock())
            world.run(0.01)
