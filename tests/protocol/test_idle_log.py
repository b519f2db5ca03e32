"""Changes of the log state that come with no entry, in a run that has nothing else to write."""

import pytest

from headrace.core.messages import Answer
from headrace.core.stored.records import Phase
from headrace.protocol.run.membership import SetModel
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


@pytest.mark.parametrize("is_first", [True, False])
def test_so_does_a_stop_without_a_drain(is_first):
    with story(homes=(0,)) as run:
        run.keep_busy("trainer-0", 8.0)  # so the last commit cannot be made yet
        version = run.version
        if not is_first:
            run.stop()
            run.wait(2)
        run.stop(drain=False)
        run.wait(2)
        run.kill(run.leader)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 30)
        assert run.committed == run.version == version


def test_a_resumed_run_drains_again():
    with story(homes=(0,)) as run:
        run.stop(drain=False)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 10)
        run.wait(5)
        run.site.resume()
        run.train(3, within_s=15)
        run.keep_busy("trainer-0", 2.0)
        version = run.version
        run.close_and_audit()
        assert run.committed > version + 1


def test_a_new_layout_is_published():
    with story(homes=(0,)) as run:
        drain_with_no_trainer(run)
        epoch = run.assignment.epoch
        run.site.posts[run.leader].program.leader._step_membership(SetModel(None))
        run.wait(1)
        assert run.assignment.epoch == epoch + 1
