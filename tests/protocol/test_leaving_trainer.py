"""A trainer that leaves waits for its version to be committed, unless no such commit can come (I18)."""

from unittest.mock import patch

from headrace.core.messages import Begin, Dismiss, Leave, Load, WantSnapshot
from tests.protocol.script import story


def test_the_only_one_leaves_at_a_restored_version():
    """Seed 3321. That version is a checkpoint's state already, so no commit will have its number."""
    with story(homes=(0,)) as run:
        run.lose_every_replica()
        run.next(Load)
        run.leave("trainer-0")
        run.loop("trainer-0").skipping = True
        run.next(Leave)
        assert run.restores == [0] and run.pointer.decision.restores == 0
        run.next(Dismiss, within_s=0.5)


def test_the_only_one_leaves_just_after_its_replica_has_gone_wrong():
    """Seed 20147. It has nothing to save."""
    with story(homes=(0,)) as run:
        run.loop("trainer-0").meddling = "during"
        run.leave("trainer-0")
        run.next(Leave)
        run.next(Dismiss, within_s=0.5)


def test_trainers_that_leave_together_are_not_asked_for_a_version_that_will_never_come():
    with story(homes=(0, 1)) as run, patch("headrace.protocol.checkpoint_schedule.LEAST_SHARE_BYTES", 1):
        for name in ("trainer-0", "trainer-1"):
            run.loop(name).slowness = 15
        run.train(4, within_s=30)
        run.next(Begin)
        run.leave("trainer-0")
        run.leave("trainer-1")
        run.next(Leave)
        run.until("their version is committed", lambda: run.committed == run.version, within_s=1.0)
        assert {wanted.message.share.parts for wanted in run.seen(WantSnapshot, lambda m: m.version > 2)} == {
            2
        }
