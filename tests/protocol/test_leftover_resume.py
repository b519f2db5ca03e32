"""A keeper is restarted while the run closes, and its command line still has `--resume`."""

import pytest

from headrace.core.records import Phase
from tests.protocol.script import KEEPERS, story


def all_exit_and_it_stays_closed(run):
    run.wait(25.0)
    assert run.pointer.phase is Phase.CLOSED and not run.site.of("keeper")


@pytest.mark.parametrize("loses_the_leader", [False, True])
def test_it_does_not_open_what_the_others_have_just_closed(loses_the_leader):
    with story() as run:
        standby = next(keeper for keeper in KEEPERS if keeper != run.leader)
        run.kill(standby)
        run.stop()
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 20)
        run.site.resuming = True
        run.start(standby)
        run.until("it is up", lambda: run.site.posts[standby].alive)
        run.site.resuming = False
        if loses_the_leader:
            run.restart(run.leader)
        all_exit_and_it_stays_closed(run)


def test_a_lone_keeper_does_not_undo_the_close_in_which_it_died():
    with story(keepers=1) as run:
        run.stop()
        run.until("etcd has the close", lambda: run.pointer.phase is Phase.CLOSED, 20)
        run.site.resuming = True
        run.restart("keeper-0")
        all_exit_and_it_stays_closed(run)


def test_one_keeper_that_missed_the_close_can_still_resume_the_run_later():
    with story() as run:
        standby = next(keeper for keeper in KEEPERS if keeper != run.leader)
        run.kill(standby)
        run.stop()
        run.until("the others have exited", lambda: len(run.site.of("keeper")) == 1, 40)
        run.site.resuming = True
        run.start(standby)
        run.until("it is up", lambda: run.site.posts[standby].alive)
        run.site.resuming = False
        for keeper in KEEPERS:
            run.site.posts[keeper].retired = False
        run.start(*KEEPERS)
        run.until("it is open", lambda: run.pointer.phase is Phase.RUNNING, 10)
