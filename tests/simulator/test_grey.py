"""One machine that is slow, but alive, does not set the others' pace, and takes part again once it mends."""

import pytest

from tests.simulator import grey
from tests.simulator.grid import grid
from tests.simulator.test_cuts import mend_and_check

SLOW = "node-3"
NODE_FAULTS = {
    "thin": lambda site: grey.thin_link(site, SLOW, 0.4),
    "thin inwards": lambda site: grey.thin_link(site, SLOW, 0.4, "in"),
    "thin outwards": lambda site: grey.thin_link(site, SLOW, 0.4, "out"),
    "lossy": lambda site: grey.lossy_link(site, SLOW, 0.05),
    "throttled": lambda site: grey.throttle(site, SLOW, 0.2, 0.05),
}


def healthy_rate(site, seconds):
    """The gradients that count in a second, from all trainers but the slow node's."""
    since = site.world.now
    site.world.run(seconds)
    return sum(at > since and name != "trainer-3" for at, name, _ in site.truth.applied) / seconds


def owning_nothing(site):
    view = site.posts["stager-0"].program.view
    return {member.name for member in view.members.values() if member.id not in view.routes.owners}


@pytest.mark.parametrize("fault", NODE_FAULTS)
def test_a_slow_node_owns_nothing_until_it_has_mended(fault):
    with grid(8, compute_s=0.05, versions=20) as site:
        calm = healthy_rate(site, 2)
        mend = NODE_FAULTS[fault](site)
        site.world.run(3)
        assert healthy_rate(site, 4) > 0.9 * calm
        assert owning_nothing(site) == {SLOW}
        mend()
        mended_at, trainer = site.world.now, site.posts["trainer-3"].program
        site.world.run(20, lambda: not owning_nothing(site) and trainer.contributed_at > mended_at)
        assert not owning_nothing(site) and trainer.contributed_at > mended_at
        mend_and_check(site, 0)


def test_a_node_that_is_a_little_slow_owns_nothing_and_still_counts():
    with grid(8, compute_s=0.2) as site:
        grey.thin_link(site, SLOW, 0.08)
        site.world.run(10, lambda: bool(owning_nothing(site)))
        site.world.run(4)
        assert owning_nothing(site) == {SLOW}
        assert site.posts["trainer-3"].program.contributed_at > site.world.now - 0.5


def test_a_slow_node_that_has_the_last_trainer_goes_on_training():
    with grid(5, compute_s=0.05) as site:
        grey.thin_link(site, SLOW, 0.4, "out")
        site.world.run(3)
        for post in site.of("trainer"):
            if post.name != "trainer-3":
                post.holds = 1
                post.process.exit()
        site.world.run(5)
        assert site.posts["trainer-3"].program.contributed_at > site.world.now - 1


def test_links_that_are_all_alike_take_slices_from_nobody():
    with grid(8, compute_s=0.05) as site:
        for node in range(8):
            grey.thin_link(site, f"node-{node}", 0.4)
        site.world.run(20, lambda: bool(owning_nothing(site)))
        assert not owning_nothing(site)


@pytest.mark.parametrize(
    "fault", [(grey.lossy_link, 0.05), (grey.throttle, 0.15, 0.05)], ids=["lossy", "throttled"]
)
def test_a_slow_leader_is_replaced_once(fault):
    with grid(4, compute_s=0.05, versions=20) as site:
        calm, (begin, *how), before = healthy_rate(site, 2), fault, site.truth.pointer
        begin(site, f"keeper-{before.keeper}", *how)
        site.world.run(6)
        assert healthy_rate(site, 6) > 0.9 * calm
        assert site.truth.pointer.term == before.term + 1
