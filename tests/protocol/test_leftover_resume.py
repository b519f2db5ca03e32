"""A keeper is restarted as the run closes, and still has the `--resume` of an earlier close."""

import pytest

from headrace.core.stored.records import Phase
from tests.protocol.script import KEEPERS, story


def all_exit_and_it_stays_closed(run):
    run.wait(25.0)
    assert run.pointer.close == 1 and not run.site.of("keeper")


@pytest.mark.parametrize("loses_the_leader", [False, True])
def test_it_does_not_open_what_the_others_have_just_closed(loses_the_leader):
    with story() as run:
        standby = next(keeper for keeper in KEEPERS if keeper != run.leader)
        run.kill(standby)
        run.stop()
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 20)
        run.site.resuming, run.site.close_to_open = True, 0
        run.start(standby)
        run.until("it is up", lambda: run.site.posts[standby].alive)
        run.site.resuming = False
        if loses_the_leader:
            run.restart(run.leader)
        all_exit_and_it_stays_closed(run)


@pytest.mark.parametrize("is_on_disk", [False, True])
def test_a_lone_keeper_does_not_undo_the_close_in_which_it_died(is_on_disk):
    with story(keepers=1) as run:
        run.stop()
        holder = run.site.platters[0] if is_on_disk else run
        run.until("it has the close", lambda: holder.pointer and holder.pointer.close == 1, 20)
        run.site.resuming, run.site.close_to_open = True, 0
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


def test_closes_are_numbered_through_changes_of_leader():
    with story() as run:
        for number in (1, 2, 3):
            run.site.resuming, run.site.stopping = False, True
            run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 30)
            run.restart(run.leader)
            run.wait(3.0)
            assert run.pointer.close == number
            run.site.resume()
            run.until("it is open", lambda: run.pointer.close is None, 10)
            run.wait(1.0)
