"""A node's demand, as its ranks come and go."""

import pytest

from headrace.feeder.node_demand import NodeDemand, RankDemand

KIND = "x", 1.0


def demand_of(node, now):
    return sum(rate for _, rate in node.flows(now, 1.0).samples)


def run_member(node, member, times):
    """Returns the demand before each put."""
    rank, found = RankDemand(node), []
    for step, at in enumerate(times):
        found.append(demand_of(node, at))
        rank.note((member, step), at, 100, 6400, KIND)
    rank.close()
    return found


@pytest.mark.parametrize(
    ("steps", "step_s", "member_s"), [(1, 0, 1), (1, 0, 0.03), (1, 0, 600), (10, 0.2, 2), (10, 0.001, 0.7)]
)
def test_members_that_follow_one_another_have_a_steady_demand(steps, step_s, member_s):
    node, found = NodeDemand(), []
    for member in range(max(12, round(60 / member_s))):
        found += run_member(node, member, [member * member_s + step * step_s for step in range(steps)])
    settled = found[len(found) // 2 :]
    assert settled == pytest.approx([100 * steps / member_s] * len(settled), rel=0.05)


def test_the_demand_ends_with_a_lasting_rank_and_is_back_with_its_restart():
    node = NodeDemand()
    run_member(node, 0, [step / 2 for step in range(2000)])
    assert demand_of(node, 1000) == 0
    found = run_member(node, 1, [1060 + step / 2 for step in range(100)])
    assert found[1:] == pytest.approx([200] * 99)


def test_the_demand_of_an_ensemble_ends_soon_after_its_last_member():
    node = NodeDemand()
    for member in range(20):
        run_member(node, member, [4.0 * member])
    assert demand_of(node, 80) == pytest.approx(25) and demand_of(node, 110) == 0


def test_samples_and_bytes_are_measured_apart():
    node = NodeDemand()
    rank = RankDemand(node)
    for step in range(10):
        rank.note((1, step), step, 400, 400 * 64, ("particles", 1.0))
        rank.note((1, step), step, 1, 4 << 20, ("field", 1.0))
    assert demand_of(node, 9.5) == pytest.approx(401)
    assert sum(rate for _, rate in node.flows(9.5, 1.0).nbytes) == pytest.approx(400 * 64 + (4 << 20))
