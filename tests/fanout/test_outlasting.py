"""A feeder that goes on for the attached runs begins anew after the first run's close, and loses nothing."""

from contextlib import closing

import numpy as np
import pytest

from headrace.core.stored.records import RankClosed
from headrace.feeder.service import FeederService
from headrace.launch.attachment import Attachment
from headrace.transport.host import RealHost
from tests.producer.rig import World


def arrived(world):
    """The next feeder may send a block again, to the stager that has it."""
    spans = [block.span for stager in world.stagers for block, _ in stager.blocks]
    return {priority for span in spans for priority in range(span.lo, span.hi)}


@pytest.mark.parametrize(
    "ends", ["before, with all sent", "before, and is seen to", "before", "between the two", "after"]
)
def test_the_next_feeder_sends_the_last_steps_and_the_ending_of_a_rank_that_ends(tmp_path, ends):
    for name in "first", "other":
        (tmp_path / name).mkdir()
    with closing(World(tmp_path / "first")) as first, closing(World(tmp_path / "other", "id = 1")) as other:
        Attachment(other.run, first.run).ask_for_samples(other.run)
        host = RealHost(first.run)  # with a loop of its own, as in `run_feeder`: its timers end with it
        old = FeederService(host, first.run, "node", "127.0.0.1", lambda: None)

        def turn():
            host.after(0.01, host.stop)
            host.run()

        with closing(host), closing(old):
            old.outlets.watch()
            out = first.producer()
            receipt = out.put(0, x=np.ones(4))
            first.until(lambda: turn() or receipt.staged or first.delivered(receipt))  # the other has nothing
            if ends.endswith("all sent"):
                (ring,) = old.outlets._rings.values()
                other.until(
                    lambda: turn() or first.run_for(0.01) or (receipt.staged and other.delivered(receipt))
                )
                other.until(lambda: turn() or first.run_for(0.01) or not ring.claims.held_bytes)
            if ends.startswith("before"):
                out.close()
            if ends.endswith("all sent"):  # its memory is given back, though the other run lacks its ending
                first.until(lambda: turn() or not old.outlets._rings)
            if ends.endswith("seen to"):
                first.until(lambda: turn() or first.keeper.of(RankClosed))
            rings = old.hand_on_rings()

        if ends == "between the two":
            out.close()
        first.feeder()
        new, _ = first.feeders["node"]
        new.outlets.watch()
        new.collect_rings(rings)
        out.close()

        (heir,) = (outlet.feeder.id for outlet in new.outlets._outlets.values())
        other.until(
            lambda: first.run_for(0.01) or (other.keeper.of(RankClosed, heir) and len(arrived(other)) >= 4)
        )
        ending = RankClosed(0, receipt.incarnation, "finished")
        assert other.keeper.of(RankClosed, heir) == [ending]
        assert all(
            other.keeper.of(RankClosed, each) in ([], [ending]) for each in other.keeper.rows_by_writer
        )
        assert arrived(other) == {0, 1, 2, 3}
