"""No turn of a stager's loop grows with its reservoirs. Turns are scaled down here, and so are reservoirs."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from headrace.stager.samples.reservoir import Reservoir
from tests.protocol.script import story
from tests.protocol.test_farewell import end_politely, remembered
from tests.protocol.test_retrain import begin, trained, until_training
from tests.simulator.turns import touches_limited
from tests.simulator.world import Broken

pytestmark = pytest.mark.long

MOST_TOUCHED, BLOCKS = 400, 800
SIZES = {"block_samples": 1, "batch": 48, "put_samples": 160, "waits": {"held_out_share": 0.1}}


def reservoir_of(run, stager):
    return run.site.posts[stager].program._shuffler.buffer.reservoir


@contextmanager
def large():
    staging = {"reservoir_mb": 50, "held_out_mb": 50, "unseen_mb": 5, "carry_over_mb": 50}
    with (
        patch("headrace.stager.samples.chores.BLOCKS_A_TURN", 64),
        patch("headrace.stager.past.bequest.WINDOW_BLOCKS", 64),
        patch("headrace.stager.samples.blocks.LISTED", 64),
        trained(staging=staging, **SIZES) as run,
    ):
        stagers = [post.name for post in run.site.of("stager")]
        run.until("they are large", lambda: all(reservoir_of(run, s).nblocks > BLOCKS for s in stagers), 30)
        with touches_limited(run.site.world, MOST_TOUCHED):
            yield run


def test_a_retrain_a_joiner_a_bequest_and_a_close():
    with large() as run:
        new = begin(run, "scratch")
        until_training(run, new)
        buffers = [post.program._shuffler.buffer for post in run.site.of("stager")]
        run.until("all are served again", lambda: not any(each.undone.samples for each in buffers), 30)
        before = remembered(run)
        end_politely(run, "stager-1")
        assert before <= remembered(run)
        run.start("stager-1")
        until_training(run, new)
        run.until("it has its copies", lambda: reservoir_of(run, "stager-1").nblocks > BLOCKS, 10)
        assert not {"lost", "rolled_back"} & run.close_and_audit().ledger.totals()["dropped"].keys()


def test_a_budget_that_falls():
    with large() as run:
        reservoir, view = reservoir_of(run, "stager-0"), run.site.posts["stager-0"].program.view
        with patch.object(view, "budget", view.budget._replace(reservoir_bytes=50_000)):
            run.until("it has shrunk", lambda: reservoir.nblocks < BLOCKS / 8)


@pytest.mark.parametrize("blocks_of", ["self.walk()", "self.strata[-1].blocks"])
def test_the_simulator_fails_a_turn_that_walks_a_reservoir(blocks_of):
    planted = {"__name__": Reservoir.__module__}
    exec(f"def shrink(self): [block for block in {blocks_of}]", planted)
    with (
        patch.object(Reservoir, "shrink", planted["shrink"]),
        pytest.raises(Broken, match="walks a reservoir"),
        story(**SIZES) as run,
    ):
        run.wait(2)
