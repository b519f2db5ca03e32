"""An owner pauses while it holds slices that everybody needs (I8, I18). docs/protocol.md tells this story."""

from headrace.core.messages import Slice, Update, WantSlices
from headrace.protocol.round.attempt import MEAN, PARTIAL, ROW_SUM
from tests.protocol.script import story


def test_before_the_decision_its_row_stands_in_and_no_gradient_is_computed_again():
    with story(homes=(0, 2), slices=3) as run:
        owner, version = run.stager_id("stager-1"), run.version
        run.next(Slice, lambda piece: piece.stage == PARTIAL, to="stager-1")
        run.pause("stager-1")
        first_plan = run.assignment.round.plan

        run.train(1, within_s=0.35)  # the rest of the backward pass, and the time to suspect it
        assert run.contributors(version + 1) == {"trainer-0", "trainer-1"}
        assert run.pointer.decision.attempt > first_plan.attempt and run.assignment.round.suspected == [owner]

        run.wait(1.0)
        run.resume("stager-1")
        run.next(Slice, lambda piece: piece.stage == MEAN and piece.base >= run.version, sender="stager-1")
        assert run.stager_id("stager-1") == owner and run.assignment.round.suspected == []
        run.close_and_audit()


def test_after_the_decision_its_row_gets_the_mean_from_another_row():
    with story(homes=(0, 1, 2, 3), group_size=2) as run:
        row_sum = run.next(Slice, lambda piece: piece.stage == ROW_SUM)
        owner = row_sum.sender  # of the one slice, in the row that does not have its root
        run.hold(Slice, lambda piece: piece.stage == MEAN, sender=owner)
        run.train(1)
        run.pause(owner)

        version, mate = run.version, run.next(WantSlices, within_s=0.2).sender
        run.next(Update, lambda update: update.decision.version == version, sender=mate, within_s=0.05)
