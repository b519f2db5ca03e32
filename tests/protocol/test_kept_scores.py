"""A held-out score outlives its stager, and counts once."""

import pytest

from headrace.core.messages import EvalLoss
from tests.protocol.script import story


@pytest.mark.parametrize("homes", [(0,), (0, 1, 1, 2)])
@pytest.mark.parametrize("moment", ["unread", "read", "durable"])
def test_every_score_is_in_the_ledger_once_though_its_stager_dies_twice(homes, moment):
    trainer, stager = f"trainer-{len(homes) // 2}", f"stager-{homes[len(homes) // 2]}"
    with story(homes=homes, waits={"held_out_share": 0.3, "evaluate_every": 5}) as run:
        run.next(EvalLoss, sender=trainer, within_s=20)
        if moment == "unread":
            hold = run.hold(EvalLoss, sender=trainer)
            run.until("the next is on its way", lambda: hold.caught)
        run.wait(3 * (moment == "durable"))
        run.restart(stager)
        if moment == "unread":
            hold.release()
        run.wait(4)
        run.restart(stager)
        run.wait(6)
        log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
        live = {v: each.samples for v, each in log_state.scores.items()}
        scores = run.close_and_audit().ledger.held_out_losses()
    taken = {}
    for each in run.site.truth.evaluations:
        taken.setdefault(each.version, []).extend([each.loss] * sum(len(part.span) for part in each.parts))
    assert {each.version: (each.samples, each.loss) for each in scores} == {
        version: (len(losses), pytest.approx(sum(losses) / len(losses))) for version, losses in taken.items()
    }
    whole = {each.version: each.samples for each in scores if each.version in sorted(live)[:-1]}
    assert len(whole) > 1 and whole.items() <= live.items()


def test_a_score_that_dies_with_its_node_is_in_no_figure():
    with story(waits={"held_out_share": 0.3, "evaluate_every": 5}) as run:
        version = run.next(EvalLoss, sender="trainer-1").message.version
        run.restart("stager-1", "trainer-1")
        run.wait(3)
        (score,) = (
            each for each in run.close_and_audit().ledger.held_out_losses() if each.version == version
        )
    made = [
        (sum(len(part.span) for part in each.parts), each.loss)
        for each in run.site.truth.evaluations
        if each.version == version
    ]
    without_one = (made[:at] + made[at + 1 :] for at in range(len(made)))
    assert (score.samples, pytest.approx(score.loss)) in [
        (samples := sum(n for n, _ in rest), sum(n * loss for n, loss in rest) / samples)
        for rest in without_one
    ]
