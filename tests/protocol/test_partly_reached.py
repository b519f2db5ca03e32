"""A leader, or stagers, that only some of the others can reach. The run goes on, and it ends (I18)."""

from dataclasses import replace

import pytest

from headrace.core.messages import Heartbeat, Hello
from headrace.core.stored.records import Phase
from headrace.protocol.log import election
from tests.protocol.script import KEEPERS, story

pytestmark = pytest.mark.long


def test_a_leader_that_no_feeder_reaches_is_replaced_before_it_writes_one_off():
    with story() as run:
        run.cut(first := run.leader, ["sim-0"])
        run.until("another leads", lambda: run.leader != first, 4.5)
        term = run.pointer.term
        run.wait(10.0)
        assert run.pointer.term == term
        assert run.site.posts["rank-0"].program.staged_at > run.now - 2
        assert "lost" not in run.close_and_audit().ledger.totals()["dropped"]


def test_one_feeder_that_is_cut_off_from_the_leader_joins_by_way_of_another():
    with story(feeders=2, ranks=2) as run:
        term, feeder = run.pointer.term, run.site.posts["feeder-1"].program
        run.cut(run.leader, ["sim-1"])
        run.until("it notices", lambda: not feeder.uplink.rooted)
        run.until("it is back", lambda: feeder.uplink.rooted, 3.0)
        run.wait(8.0)
        assert run.pointer.term == term
        assert "lost" not in run.close_and_audit().ledger.totals()["dropped"]


def test_a_leader_that_cannot_call_the_only_trainers_node_is_replaced():
    with story(homes=(0,), stagers=2, checkpoint_every_s=1.0) as run:
        run.cut(run.leader, ["node-0"])
        run.train(5)
        version = run.version
        run.until("there are commits again", lambda: run.committed > version, 25)
        term = run.pointer.term
        run.wait(5.0)
        assert run.pointer.term == term
        run.close_and_audit()


def split_the_keepers(run):
    """Only the leader reaches the trainer's node, and only the others the feeder's."""
    run.cut(run.leader, ["sim-0"])
    run.cut("node-0", [keeper for keeper in KEEPERS if keeper != run.leader])


def test_keepers_that_reach_either_the_trainers_or_the_feeders_do_not_take_turns():
    with story(homes=(0,), checkpoint_every_s=1.0) as run:
        first = run.leader
        split_the_keepers(run)
        run.wait(20.0)
        term, version = run.pointer.term, run.version
        run.wait(10.0)
        assert (run.leader, run.pointer.term) == (first, term) and run.committed >= version


def test_no_keeper_that_may_not_reach_the_trainers_takes_over_just_before_a_deadline():
    with story(homes=(0,), checkpoint_every_s=1.0) as run:
        run.stop(deadline_s=3.0)
        run.wait(0.1)
        split_the_keepers(run)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 15)
        assert not run.restores and run.committed == run.version


@pytest.mark.parametrize(("lost_after_s", "terms"), [(5.0, {"patience_s": 0}), (2.0, {"deadline_s": 0.5})])
def test_a_deadline_undoes_nothing_before_a_keeper_that_reaches_the_trainers_is_back(lost_after_s, terms):
    """(I20) The stop comes while another is trying its luck with the feeders."""
    with story(homes=(0,), lost_after_s=lost_after_s) as run:
        first = run.leader
        split_the_keepers(run)
        run.until("another leads", lambda: run.leader != first, 10)
        run.wait(0.1)
        run.stop(**terms)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 15)
        assert not run.restores and run.committed == run.version


@pytest.mark.parametrize("deadline_s", [0.5, None])
def test_a_leader_that_hears_only_a_newcomer_makes_way_for_one_that_reaches_the_replica(deadline_s):
    """(I20) With no deadline, the wait for the node would have run out in the same way."""
    with story(homes=(0,), stagers=2, lost_after_s=2.0, waits={"wait_for_node_s": 8.0}) as run:
        run.wait(2.5)  # until no stager has the snapshot that the run began with
        run.cut("node-0", [run.leader, "node-1"])
        run.add_trainer(stager=1)
        run.wait(0.5)
        run.stop(patience_s=2.0, deadline_s=deadline_s)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 20)
        assert not run.restores and run.committed == run.version


def test_nor_do_keepers_that_reach_either_the_latest_version_or_the_most_nodes():
    with story(homes=(0, 1, 2, 3, 4), checkpoint_every_s=5.0) as run:
        near, far, first = ["node-0", "node-1"], ["node-2", "node-3", "node-4"], run.leader
        for machine in first, *near:
            run.cut(machine, far)
        for keeper in set(KEEPERS) - {first}:
            run.cut(keeper, near)
        run.wait(20.0)
        term, version = run.pointer.term, run.version
        run.wait(8.0)
        assert run.pointer.term == term and run.version > version and not run.restores


def test_keepers_do_not_take_turns_for_a_node_whose_trainers_hold_nothing():
    with story(homes=(0, 1), lost_after_s=1.0, waits={"wait_for_node_s": 8.0}) as run:
        run.cut("node-0", [run.leader, "node-1"])
        run.cut("node-1", [keeper for keeper in KEEPERS if keeper != run.leader])
        term = run.pointer.term
        run.lose_every_replica()
        run.until("the run goes back", lambda: run.restores, 12)
        assert run.pointer.term == term


def test_a_node_that_no_keeper_can_call_is_given_up_however_long_the_wait_for_it(monkeypatch):
    """Each takeover starts that wait afresh, so no keeper may try again before it has run out."""
    monkeypatch.setattr(election, "UNFIT_S", 10.0)
    with story(
        homes=(0,), stagers=2, lost_after_s=2.0, waits={"wait_for_node_s": 15.0}, step_s=1.0, replays=False
    ) as run:
        run.wait(2.5)
        term, network = run.pointer.term, run.site.network
        dial = network.dial
        network.dial = lambda process, to, receiver: dial(
            process, "nowhere:1" if to.startswith("node-0:") and process.machine != "node-0" else to, receiver
        )
        run.break_links("stager-0")
        run.add_trainer(stager=1)
        run.site.truth.undo_from = run.now + 15
        run.until("the run goes back", lambda: run.restores, 40)
        assert run.pointer.term <= term + 2


def test_a_leader_that_is_heard_and_hears_no_keeper_is_replaced():
    with story(checkpoint_every_s=1.0) as run:
        run.hold(Heartbeat, to=run.leader)
        term, version = run.pointer.term, run.version
        run.until("another leads", lambda: run.pointer.term > term)
        run.wait(8.0)
        assert run.pointer.term == term + 1 and run.committed > version + 20


@pytest.mark.parametrize("shut", ["leader", "standby"])
def test_a_keeper_that_keeps_its_links_and_takes_no_new_call_does_not_keep_a_stop_out(shut):
    with story() as run:
        term, listeners = run.pointer.term, run.site.network._listeners
        keeper = next(keeper for keeper in KEEPERS if (keeper == run.leader) == (shut == "leader"))
        listeners[f"{keeper}:7400"] = replace(listeners[f"{keeper}:7400"], room=0)
        run.wait(16.0)
        assert run.leader != keeper and run.pointer.term == term + (shut == "leader")
        run.close_and_audit()


def test_a_leader_stays_if_a_standby_cannot_be_called_or_the_feeder_is_dead():
    with story(checkpoint_every_s=1.0) as run:
        run.hold(Heartbeat, to=next(keeper for keeper in KEEPERS if keeper != run.leader))
        run.wait(4.0)  # that standby takes the sudden silence for the leader's death, and leads for a moment
        term = run.pointer.term
        run.kill("feeder-0")
        run.wait(8.0)
        run.start("feeder-0")
        run.wait(3.0)
        assert run.pointer.term == term


@pytest.mark.parametrize("drain", [True, False])
def test_stagers_that_cannot_be_called_do_not_keep_the_run_from_closing(drain):
    with story(homes=(0,), stagers=5) as run:
        for stager in (f"stager-{n}" for n in range(1, 5)):
            run.hold(Hello, to=stager)
            run.restart(stager)
            run.wait(1.4)
        run.train(5, within_s=10)
        run.stop(drain, patience_s=None)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 15)


def test_a_node_that_can_be_called_again_takes_part_in_the_drain():
    with story(homes=(0,), stagers=2) as run:
        firewall = run.hold(Hello, to="stager-0")
        run.restart("stager-0")
        run.wait(8.0)
        run.stop(patience_s=None)
        run.wait(1.0)
        version = run.version
        firewall.release()
        run.close_and_audit()
        assert run.version > version
