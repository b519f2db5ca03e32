"""A mean is held twice, and a cut is about to part both copies from the trainers (I20)."""

import pytest

from headrace.core.messages import Slice
from headrace.protocol.round.attempt import MEAN
from tests.protocol.script import story


@pytest.mark.parametrize("grid", [{"stagers": 3, "slices": 3}, {"stagers": 4, "group_size": 2, "slices": 4}])
def test_no_version_is_decided_that_no_trainer_could_apply(grid):
    with story(homes=(1,), **grid) as run:
        hold = run.hold(Slice, lambda piece: piece.stage == MEAN, to="stager-1")
        run.until("the mean is on its way", lambda: hold.caught)
        version = run.version
        run.wait(0.2)
        run.cut("node-1", ["node-0", "node-2", "node-3"])
        run.train(3, within_s=10)
        assert run.restores == [] and run.contributors(version + 1) == {"trainer-0"}
