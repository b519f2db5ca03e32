"""A leader that is cut off from most training nodes gives way to a keeper that they reach.

Fewer nodes are reached through others, and so are not declared dead (I17).
"""

import pytest

from headrace.core.messages import LeaderReach
from headrace.protocol.log.callers import IN_VAIN_S, Callers
from tests.protocol.script import KEEPERS, story
from tests.simulator.grid import grid, rows
from tests.simulator.test_cuts import mend_and_check


@pytest.mark.long
@pytest.mark.parametrize(("nodes", "heard"), [(3, 1), (5, 1), (6, 2), (12, 4)])
def test_it_is_replaced_before_it_declares_them_lost(nodes, heard):
    with story(homes=tuple(range(nodes)), group_size=1, put_samples=16 * nodes) as run:
        stagers = [run.stager_id(f"stager-{n}") for n in range(nodes)]
        for _ in range(len(KEEPERS) + 1 if nodes == 3 else 1):
            leader = run.leader
            run.cut(leader, [f"node-{n}" for n in range(heard, nodes)])
            run.wait(7)
            run.until("all take part", lambda: len(run.contributors(run.version)) == nodes)
            assert run.leader != leader
            run.site.network.cuts.clear()
            run.site.network.retry(within_s=0.0)
        assert stagers == [run.stager_id(f"stager-{n}") for n in range(nodes)] and run.restores == []


@pytest.mark.long
def test_it_does_not_take_the_lead_back_for_a_feeder_that_only_it_reaches():
    with story(homes=(0, 1, 2, 3, 4), group_size=1) as run:
        leader, term = run.leader, run.pointer.term
        run.cut(leader, ["node-2", "node-3", "node-4"])
        run.cut(run.site.posts["feeder-0"].machine, [each for each in KEEPERS if each != leader])
        run.wait(15)
        assert run.pointer.term == term + 1


def call(callers, nodes, since):
    for now in (since, since + 0.6, since + 1.2):
        callers.tick(False, LeaderReach(), now)
        for node in range(nodes):
            callers.note(str(node), now)
    return now


@pytest.mark.parametrize(("heard", "takes_over"), [(2, True), (3, False), (None, False)])
def test_only_more_nodes_than_the_leader_hears_are_a_reason(heard, takes_over):
    callers = Callers()
    now = call(callers, 3, 0.0)
    assert callers.outnumber(LeaderReach(training_nodes=heard), now) == takes_over
    assert not callers.outnumber(LeaderReach(training_nodes=heard), now + 1.1)


def test_keepers_do_not_take_turns_for_nodes_that_none_can_call():
    callers, reach = Callers(), LeaderReach(training_nodes=1)
    assert callers.outnumber(reach, call(callers, 3, 0.0))
    callers.tick(True, LeaderReach(), 1.3)
    callers.tick(True, reach, 3.0)
    assert not callers.outnumber(reach, call(callers, 3, 10.0))
    assert callers.outnumber(reach, call(callers, 3, 10.0 + IN_VAIN_S))


@pytest.mark.long
@pytest.mark.parametrize(
    ("nodes", "group_size", "cut", "lost_after_s"),
    [(4, 1, 1, 5.0), (4, 1, 2, 1.0), (2, 1, 1, 1.0), (4, 2, 2, 1.0), (3, 8, 3, 1.0)],
)
def test_no_row_is_declared_lost_however_short_it_or_the_wait_is(nodes, group_size, cut, lost_after_s):
    with story(homes=tuple(range(nodes)), group_size=group_size, lost_after_s=lost_after_s) as run:
        view = run.site.posts["stager-0"].program.view
        before, last = set(view.members), [member for row in view.layout.groups for member in row][-cut:]
        run.cut(run.leader, [member.node for member in last])
        run.wait(8)
        run.until("all take part", lambda: len(run.contributors(run.version)) == nodes)
        assert {run.stager_id(f"stager-{n}") for n in range(nodes)} == before == set(view.members)


@pytest.mark.long
def test_a_stager_that_only_a_standby_hears_is_kept_for_as_long_as_a_node_is_awaited():
    with story(waits={"wait_for_node_s": 10}) as run:
        view, stager = run.site.posts["stager-0"].program.view, run.stager_id("stager-2")
        run.cut("node-2", [run.leader, "node-0", "node-1"])
        run.wait(9)
        assert stager in view.members
        run.until("it is declared lost", lambda: stager not in view.members, 2)


@pytest.mark.long
@pytest.mark.parametrize(("nodes", "cut_rows"), [(5, 1), (8, 1), (9, 1), (16, 2)])
def test_whole_rows_that_are_too_few_to_replace_it_are_reached_through_others(nodes, cut_rows):
    with grid(nodes) as site:
        before = {post.program.view.me for post in site.of("stager")}
        behind = frozenset(name for row in sorted(rows(site), key=len)[:cut_rows] for name in row)
        leader, since = frozenset([f"keeper-{site.truth.pointer.keeper}"]), site.world.now + 6
        site.network.cuts += [(leader, behind), (behind, leader)]
        site.world.run(10)
        assert all(post.program.view.members.keys() == before for post in site.of("stager"))
        assert len({name for at, name, _ in site.truth.applied if at > since}) == nodes
        mend_and_check(site, 0)
