"""Every stager that has a mean dies as it is decided, and trainers hand it to their successors (I2, I9)."""

import pytest

from headrace.core.messages import MeanWhole, Slice
from headrace.protocol.round.attempt import MEAN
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


def test_a_version_that_no_survivor_has_is_reported_as_undone():
    with story(homes=(0, 1, 2), slices=3) as run:
        hold = run.hold(Slice, lambda piece: piece.stage == MEAN, to="stager-2")
        run.until("the mean is on its way", lambda: hold.caught)
        swap, version = run.catch_decision(), run.version + 1
        run.restart("stager-0", "stager-1", "trainer-0", "trainer-1")
        swap.release()
        run.train(3, within_s=30)
        ledger = run.close_and_audit().ledger
        assert [each.version for each in ledger.versions() if not each.survives] == [version]
        assert run.restores == [version - 1] and ledger.totals()["dropped"]["rolled_back"]


def test_a_mean_that_has_changed_since_is_not_applied():
    with story(homes=(0,)) as run:
        swap, version = run.catch_decision(), run.version + 1
        run.loop("trainer-0").driver._memory[run.seen(MeanWhole)[-1].message.offset + 6] ^= 1
        run.restart("stager-0")
        swap.release()
        run.train(4, within_s=10)
        assert run.restores == [version - 1]
