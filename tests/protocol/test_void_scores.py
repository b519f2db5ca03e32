"""A score of forgotten steps stays out of the ledger, though its trainer has a copy for the next stager."""

import pytest

from headrace.core.messages import EvalLoss
from tests.protocol.script import story
from tests.simulator.forgetting import Forgetter


@pytest.mark.parametrize("later_scores", [0, 2])
def test_a_restart_of_the_stager_does_not_bring_it_back(later_scores):
    with story(homes=(0,), waits={"held_out_share": 0.3, "evaluate_every": 5}) as run:
        truth = run.site.truth
        truth.forgetter = Forgetter(run.site, 0)
        run.next(EvalLoss, within_s=20)
        hold = run.hold(EvalLoss)
        run.until("the next is on its way", lambda: hold.caught, within_s=20)
        void, view = truth.evaluations[-1], run.site.posts["stager-0"].program.view
        step = void.parts[0].span.put.step
        truth.forgetter._call(step, step)
        run.until("the stager has the order", lambda: view.assignment.samples.forgetting)
        hold.release()
        for _ in range(1 + later_scores):
            run.next(EvalLoss, within_s=20)
        run.restart("stager-0")
        run.wait(6)
        scored = [each.version for each in run.close_and_audit().ledger.held_out_losses()]
    assert void.version not in scored and max(scored) > void.version
