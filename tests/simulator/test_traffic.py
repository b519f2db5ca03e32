"""Traffic that the keep rate once met badly. `python -m tests.simulator.traffic` draws more."""

import pytest

from tests.simulator.traffic import Traffic, misses, play

SMALL = {"trainers": 1, "feeders": 1, "seconds": 100.0}
CASES = {
    "many shapes": Traffic(3, ranks=32, shapes=32, step_s=1.0, **SMALL),
    "members that put once": Traffic(10, member_steps=1, step_s=1.0, **SMALL),
    "short members": Traffic(10, member_steps=5, **SMALL),
    "a few large samples": Traffic(3, large_every=1, **SMALL),
}


@pytest.mark.parametrize("traffic", CASES.values(), ids=CASES)
def test_the_keep_rate_keeps_its_promises(traffic):
    found = play(traffic)
    assert not misses(found), found
