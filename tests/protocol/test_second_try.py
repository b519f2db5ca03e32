"""A trainer's gradient misses while its round is still open, and nobody else will end that round (I18)."""

import math

from headrace.core.messages import Begin, StartBy, Verdict
from headrace.core.stored.records import Phase
from tests.protocol.script import story


def test_the_deadline_that_it_was_given_for_its_first_try_is_lifted():
    with story(homes=(0, 1), lost_after_s=1.0, put_samples=64, slices=4, layers=4, grace_ms=100.0) as run:
        run.wait(2)
        run.stop()
        run.until("it drains", lambda: run.assignment.phase is Phase.DRAINING)
        run.keep_busy("trainer-1", 0.06)  # so it begins after the other, and has a deadline
        deadline = run.next(StartBy, lambda start_by: math.isfinite(start_by.time), to="trainer-1").message
        run.next(Begin, sender="trainer-1")
        run.kill("trainer-0")
        run.keep_busy("trainer-1", 2.0, "during")  # for so long that its batch is taken back
        assert run.next(Verdict, to="trainer-1").message.version == 0
        assert run.version == deadline.version
        run.train(1)
        run.close_and_audit()
