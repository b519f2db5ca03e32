"""A trainer is still evaluating when the run closes, or has evaluated a wrong step."""

import pytest

from headrace.core.messages import Assignment, EvalLoss
from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.stored.records import Phase
from tests.protocol.script import Run, story


@pytest.mark.parametrize(("answers", "takes_s", "save_s"), [(True, 1, 30), (True, 20, 30), (False, 1, 5)])
def test_the_close_waits_a_while_for_a_score(answers, takes_s, save_s):
    with story(waits={"held_out_share": 0.3, "evaluate_every": 1}, staging={"carry_over_s": save_s}) as run:
        run.next(EvalLoss, sender="trainer-1")
        score = run.hold(EvalLoss, sender="trainer-1")
        run.until("it has evaluated", lambda: score.caught)
        run.stop(drain=False)
        run.until("the run is closing", lambda: run.pointer.phase is Phase.CLOSING)
        run.wait(takes_s)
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


def live_samples(run: Run, version: int) -> tuple[int, int]:
    """How many the version's held-out loss is over, in the status and in the chart."""
    leader = run.site.posts[run.leader].program.leader
    score = leader.commit_log.log_state.scores.get(version)
    curve = MetricsHistory.unpack(leader._metrics.pack()).held_out
    assert curve.width == 1
    return score.samples if score else 0, curve.bins.get(version, (0, 0, 0))[2]


@pytest.mark.parametrize(("step", "leader"), [("wrong", "stays"), ("wrong", "changes"), ("sound", "stays")])
def test_a_score_whose_stager_missed_the_vote_is_live_only_if_it_is_known_to_be_sound(step, leader):
    every = 40
    with story(waits={"held_out_share": 0.3, "evaluate_every": every}) as run:
        truth, loop = run.site.truth, run.loop("trainer-1")
        run.until("the next is evaluated", lambda: loop.driver.version == every - 1, 20)
        news = run.hold(
            Assignment,
            lambda each: each.decision.version > every or (each.decision.version == every and each.state),
            to="stager-1",
        )
        if step == "wrong":
            run.spoil_next_update("trainer-1")
        run.next(EvalLoss, sender="trainer-1")
        run.wait(1)
        if leader == "changes":  # the next has no digest of that version
            run.restart(run.leader)
        run.break_links("stager-1")
        news.release()
        run.wait(2)
        run.train(1, within_s=15)
        run.wait(1)
        scored = [each for each in truth.evaluations if each.version == every]
        assert any(each.state in truth.wrong for each in scored) == (step == "wrong")
        sound = sum(len(part.span) for each in scored if each.state not in truth.wrong for part in each.parts)
        assert live_samples(run, every) == (sound, sound)
        (recorded,) = (
            each for each in run.close_and_audit().ledger.held_out_losses() if each.version == every
        )
        assert recorded.samples == sound
