"""Every stager that has a mean dies as it is decided, and trainers hand it to their successors (I2, I9)."""

import pytest

from headrace.core.messages import MeanWhole
from tests.protocol.script import story


@pytest.mark.parametrize("homes", [(0,), (0, 0), (0, 1), (0, 1, 2, 3, 4)])
@pytest.mark.parametrize("decided_after_s", [0.0, 0.5])
def test_the_version_stands(homes, decided_after_s):
    with story(homes=homes) as run:
        swap, version = run.catch_decision(), run.version + 1
        run.restart(*(post.name for post in run.site.of("stager")))
        run.wait(decided_after_s)
        swap.release()
        run.train(4, within_s=10)
        assert run.site.truth.decided[version].decision == swap.pointer.decision and run.restores == []
        run.close_and_audit()


def test_a_mean_that_has_changed_since_is_not_applied():
    with story(homes=(0,)) as run:
        swap, version = run.catch_decision(), run.version + 1
        run.loop("trainer-0").driver._memory[run.seen(MeanWhole)[-1].message.offset + 6] ^= 1
        run.restart("stager-0")
        swap.release()
        run.train(4, within_s=10)
        assert run.restores == [version - 1]
