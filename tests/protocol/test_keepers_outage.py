"""No fault of the keepers is held against a feeder that was healthy all along."""

from unittest.mock import patch

from headrace.core.messages import Assignment, Redirect
from headrace.core.stored.records import Phase
from tests.protocol.script import story

NODES = [f"node-{n}" for n in range(3)]


def lost(run):
    return run.close_and_audit().ledger.totals()["dropped"].get("lost", 0)


def hold_back_samples(run):
    run.cut("sim-0", NODES)
    run.wait(1.0)


def mend(run):
    for cut in list(run.site.network.cuts):
        run.site.network.mend(cut)


def freeze_most_keepers(run):
    """With their etcd members. The leader is the first."""
    frozen = [f"keeper-{(run.pointer.keeper + n) % 5}" for n in range(3)]
    run.pause(*frozen)
    for keeper in frozen:
        del run.site.consensus.members[keeper]
    return frozen


def wake_one_as_the_feeder_calls_the_next(run, frozen):
    """The worst moment: the keeper that wakes has been passed, and two silent ones come after it."""
    run.wait(30.0)
    process, called = run.site.posts["feeder-0"].process, []
    dial = process.dial

    def note(address, *args, **options):
        called.append(address)
        return dial(address, *args, **options)

    with patch.object(process, "dial", note):
        run.until("it calls", lambda: called and called[-1].startswith(frozen[1]), 30)
    run.resume(frozen[0])
    run.site.consensus.members[frozen[0]] = run.site.posts[frozen[0]].process


def test_a_drain_gets_a_feeders_samples_after_most_keepers_were_frozen():
    with story(keepers=5) as run:
        hold_back_samples(run)
        run.stop(patience_s=None)
        run.until("it drains", lambda: run.pointer.phase is Phase.DRAINING)
        frozen = freeze_most_keepers(run)
        wake_one_as_the_feeder_calls_the_next(run, frozen)
        run.until("it has found the leader", lambda: run.site.posts["feeder-0"].program.uplink.rooted, 4.0)
        mend(run)
        assert lost(run) == 0


def test_a_stop_just_after_the_keepers_are_back_waits_for_a_feeder_that_none_has_heard_of():
    with story(keepers=5) as run:
        run.kill("feeder-0", "rank-0")
        run.wait(7.0)
        frozen = freeze_most_keepers(run)
        run.start("feeder-0", "rank-0")
        wake_one_as_the_feeder_calls_the_next(run, frozen)
        run.site.stopping = True

        def has_last_samples():
            assignment = run.deliveries[-1].message
            return isinstance(assignment, Assignment) and assignment.samples.last_samples

        run.until("the drain is ending", has_last_samples, 30)
        assert run.site.posts["feeder-0"].program.uplink.rooted
        assert lost(run) == 0


def test_a_leader_that_is_cut_off_from_etcd_too_writes_off_no_feeder():
    with story() as run:
        hold_back_samples(run)
        run.stop(patience_s=None)
        run.until("it drains", lambda: run.pointer.phase is Phase.DRAINING)
        standbys = [name for name in ("keeper-0", "keeper-1", "keeper-2") if name != run.leader]
        run.pause(*standbys)
        run.cut(run.leader, ["sim-0", *standbys])
        run.wait(20.0)
        mend(run)
        run.resume(*standbys)
        assert lost(run) == 0


def test_a_feeder_that_is_sent_on_to_one_that_it_cannot_reach_still_finds_the_leader():
    with story(homes=(0,), feeders=2, ranks=2, keepers=5) as run:
        feeder, network = run.site.posts["feeder-1"].program, run.site.network
        run.cut("sim-1", ["sim-0"])
        listener = network._listeners.pop(f"{run.leader}:7400")  # so calls are refused, and none stays open
        run.break_links("feeder-1")
        run.next(Redirect, lambda redirect: redirect.address, to="feeder-1")
        network._listeners[f"{run.leader}:7400"] = listener
        run.until("it has found the leader", lambda: feeder.uplink.rooted, 1.5)
        assert lost(run) == 0
