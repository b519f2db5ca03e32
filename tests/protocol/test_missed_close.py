"""A stager hears nothing until the run has closed, and learns that only by asking to join (I5, I16).

Seed 2407 found that it then ended without a word to its trainers, who waited for ever.
"""

import pytest

from headrace.core.messages import Assignment, Attach, Begin, Dismiss, Gradient, StagerJoin
from headrace.core.stored.records import Phase
from headrace.protocol.replica.session import NO_VERDICT
from tests.protocol.script import story


def test_its_trainer_is_dismissed_and_not_told_that_a_gradient_in_the_last_versions_missed():
    with story(lost_after_s=1.0) as run:
        decision = run.catch_decision()
        run.hold(Assignment, to="stager-2")
        asking = run.hold(StagerJoin, sender="stager-2")
        decision.release()
        run.train(1)
        assert "trainer-2" in run.contributors(run.version)

        run.stop(drain=False)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED)
        run.wait(0.1)
        asking.release()
        run.next(Dismiss, to="trainer-2", within_s=1.0)
        assert "look its last gradient up in the ledger" in run.errors.pop()


@pytest.mark.parametrize("arrives", [False, True])
def test_a_trainer_that_comes_back_at_the_close_gets_an_error_only_if_its_gradient_had_arrived(arrives):
    with story(homes=(0, 0), stagers=2) as run:
        if not arrives:
            sending = run.hold(Gradient, sender="trainer-1")
            run.until("its gradient is on its way", lambda: sending.caught)
        link = run.next(Gradient, sender="trainer-1") if arrives else run.seen(Begin, sender="trainer-1")[-1]
        attaching = run.hold(Attach, sender="trainer-1")
        link.end.refuse()
        run.train(2)
        run.stop(drain=False)
        # The last commit may await the vote of the trainer that is away, for `lost_after_s`, which is 5 s.
        run.next(Assignment, lambda news: news.phase is Phase.CLOSED, to="stager-0", within_s=6.0)
        attaching.release()
        run.next(Dismiss, to="trainer-1", within_s=1.0)
        assert run.errors == [NO_VERDICT] * arrives
        run.errors.clear()
