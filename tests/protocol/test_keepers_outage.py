"""No fault of the keepers is held against a feeder that was healthy all along."""

import pytest

from headrace.core.records import Phase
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


def most_keepers(run):
    return [f"keeper-{(run.pointer.keeper + n) % 5}" for n in range(3)]


@pytest.mark.parametrize("outage_s", [30, 34, 38, 42])
def test_a_drain_gets_a_feeders_samples_after_most_keepers_were_frozen(outage_s):
    with story(keepers=5) as run:
        hold_back_samples(run)
        run.stop(patience_s=None)
        run.until("it drains", lambda: run.pointer.phase is Phase.DRAINING)
        frozen = most_keepers(run)
        run.pause(*frozen)
        run.wait(outage_s)
        run.resume(frozen[0])
        mend(run)
        assert lost(run) == 0


@pytest.mark.parametrize("outage_s", [30, 34, 38, 42])
def test_a_stop_just_after_the_keepers_are_back_waits_for_a_feeder_that_none_has_heard_of(outage_s):
    with story(keepers=5) as run:
        run.kill("feeder-0", "rank-0")
        run.wait(7.0)
        frozen = most_keepers(run)
        run.pause(*frozen)
        run.start("feeder-0", "rank-0")
        run.wait(outage_s)
        run.resume(frozen[0])
        run.site.stopping = True
        run.until("it is closing", lambda: run.pointer.phase in (Phase.CLOSING, Phase.CLOSED), 30)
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
