"""A leader that hears nobody writes nobody off (I17)."""

import pytest

from headrace.core.messages import Answer
from headrace.core.stored.records import Phase
from tests.protocol.script import KEEPERS, Run, story


def cut_keepers_off(run: Run) -> None:
    others = list({post.machine for post in run.site.of("stager", "feeder")})
    for keeper in KEEPERS:
        run.cut(keeper, others)


def mend(run: Run) -> None:
    for cut in list(run.site.network.cuts):
        run.site.network.mend(cut)


def written_off(run: Run) -> int:
    return run.next(Answer).message.status["lost_processes"]


def kill_all(run: Run) -> list[str]:
    names = [post.name for post in run.site.of("stager", "trainer", "feeder", "rank")]
    run.kill(*names)
    return names


@pytest.mark.parametrize(
    ("homes", "phase"), [((0,), Phase.RUNNING), ((0, 1), Phase.DRAINING), ((0, 1, 2, 3), Phase.RUNNING)]
)
def test_a_cut_at_the_keepers_costs_no_process_and_no_sample(homes, phase):
    with story(homes=homes, group_size=2, put_samples=100) as run:
        run.wait(2)
        if phase is Phase.DRAINING:
            run.stop(patience_s=None)
            run.until("it drains", lambda: run.pointer.phase is phase)
            run.wait(0.1)
        cut_keepers_off(run)
        run.wait(9)
        mend(run)
        run.train(3, within_s=10)
        assert written_off(run) == 0
        assert "lost" not in run.close_and_audit().ledger.totals()["dropped"]


def test_one_that_died_in_the_cut_has_its_whole_time_once_others_are_heard():
    with story() as run:
        cut_keepers_off(run)
        run.kill("stager-2", "trainer-2")
        run.wait(9)
        mend(run)
        run.train(1, within_s=10)
        assert written_off(run) == 0
        run.wait(6)
        assert written_off(run) == 1


def test_nodes_that_have_all_died_are_written_off_in_the_end_and_the_run_goes_on():
    with story(waits={"wait_for_node_s": 15.0}) as run:
        names = kill_all(run)
        run.wait(13)
        assert written_off(run) == 0
        run.wait(4)
        assert written_off(run) == 4
        run.start(*names)
        run.train(5, within_s=15)
        run.close_and_audit()


def test_a_stop_does_not_wait_for_nodes_that_were_all_silent_before():
    with story() as run:
        kill_all(run)
        run.wait(8)
        run.stop(patience_s=None)
        run.wait(1)
        assert written_off(run) == 4
