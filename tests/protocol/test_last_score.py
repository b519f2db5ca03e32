"""A trainer is still evaluating when the run closes."""

import pytest

from headrace.core.messages import EvalLoss
from headrace.core.records import Phase
from tests.protocol.script import story


@pytest.mark.parametrize("answers", [True, False])
def test_the_close_waits_a_while_for_a_score(answers):
    with story(waits={"held_out_share": 0.3, "evaluate_every": 1}) as run:
        run.next(EvalLoss, sender="trainer-1")
        score = run.hold(EvalLoss, sender="trainer-1")
        run.until("it has evaluated", lambda: score.caught)
        run.stop(drain=False)
        run.until("the run is closing", lambda: run.pointer.phase is Phase.CLOSING)
        run.wait(1.0)
        assert run.pointer.phase is Phase.CLOSING
        if answers:
            score.release()
            version = run.next(EvalLoss, sender="trainer-1").message.version
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 1.0 if answers else 6.0)
        checks = run.close_and_audit()
        if answers:
            taken = [each for each in run.site.truth.evaluations if each.version == version]
            (recorded,) = (each for each in checks.ledger.held_out_losses() if each.version == version)
            assert recorded.samples == sum(len(part.span) for each in taken for part in each.parts)


def test_an_outvoted_replica_does_not_score_the_version():
    with story(waits={"held_out_share": 0.3, "evaluate_every": 1}) as run:
        truth = run.site.truth
        run.next(EvalLoss, sender="trainer-1")
        for _ in range(10):
            run.spoil_next_update("trainer-1")
            run.train(10)
        wrong = {each.version for each in truth.evaluations if each.state in truth.wrong}
        ledger = run.close_and_audit().ledger
        scores = [score for score in ledger.held_out_losses() if score.version in wrong]
        assert scores and not run.restores
        for score in scores:
            sound = [
                e for e in truth.evaluations if e.version == score.version and e.state not in truth.wrong
            ]
            assert score.samples == sum(len(part.span) for each in sound for part in each.parts)
        # The live figures are made from the rows as they come, so none of them may be wrong either.
        rows = [row for events in ledger.history._facts.events() for row in events.scores]
        assert not any(row.state in truth.wrong for row in rows)
