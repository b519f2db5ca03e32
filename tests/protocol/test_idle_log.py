"""Changes of the log state that come with no entry, in a run that has nothing else to write."""

from headrace.core.messages import Answer
from headrace.core.records import Phase
from headrace.protocol.membership import SetModel
from tests.protocol.script import Run, story


def drain_with_no_trainer(run: Run) -> None:
    run.kill("trainer-0")
    run.site.posts["rank-0"].program.finishing = True
    run.stop()
    run.wait(5)
    assert run.pointer.phase is Phase.DRAINING


def test_a_stop_that_was_agreed_to_outlives_the_leader():
    with story(homes=(0,)) as run:
        drain_with_no_trainer(run)
        run.stop(deadline_s=3.0)
        assert run.next(Answer).message.status["stop_pending"]
        run.next(Answer, lambda answer: not answer.status["stop_pending"])
        run.kill(run.leader)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 10)


def test_a_new_layout_is_published():
    with story(homes=(0,)) as run:
        drain_with_no_trainer(run)
        epoch = run.assignment.epoch
        run.site.posts[run.leader].program.leader._step_membership(SetModel(None))
        run.wait(1)
        assert run.assignment.epoch == epoch + 1
