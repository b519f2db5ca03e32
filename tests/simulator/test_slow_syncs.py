"""etcd on a shared file system, where each swap waits long for a sync."""

from dataclasses import replace
from statistics import mean

from headrace.keeper.log_writer import LogWriter
from headrace.protocol.log.commit_log_events import Decide
from tests.simulator.site import Site
from tests.simulator.story import _undisturbed
from tests.simulator.test_cuts import mend_and_check, two_rows_of_two
from tests.simulator.world import World

SYNC_S = 0.1


def test_a_version_waits_for_one_sync_and_not_for_other_swaps(monkeypatch):
    scenario = replace(two_rows_of_two(0), compute_s=0.05, latency_s=1e-4, put_samples=200)
    world, waits_s, submit = World(0, False), [], LogWriter.submit
    site = Site(world, scenario)
    site.consensus.sync_s = SYNC_S

    def timed(writer, change, done):
        if not isinstance(change, Decide):
            return submit(writer, change, done)
        began = world.now
        submit(writer, change, lambda: waits_s.append(world.now - began) or done())

    monkeypatch.setattr(LogWriter, "submit", timed)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        world.run(15)
        assert len(waits_s) > 40 and min(waits_s) >= SYNC_S
        assert mean(waits_s) < 1.1 * SYNC_S
        mend_and_check(site, 0)
