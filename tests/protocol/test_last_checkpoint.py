"""A trainer that is behind at the close and sees no keeper's directory, is left the last checkpoint (I16)."""

import pytest

from headrace.core.columns import checksum
from headrace.core.messages import Attach, Dismiss, FileChunk, WantChunk
from headrace.core.stored.records import Phase
from tests.protocol.script import story


@pytest.mark.parametrize("meanwhile", ["nothing", "its keeper restarts", "the trainer dies", "nothing comes"])
def test_its_stager_fetches_it_before_the_run_closes(meanwhile):
    with story(update_log_mb=1e-6) as run:
        driver = run.loop(late := "trainer-0").driver
        driver.sees_keepers = False
        run.kill("stager-0")  # so that it attaches again
        run.start("stager-0")
        run.next(Attach, sender=late)
        run.train(5, 30)
        run.until("it trains", lambda: late in run.contributors(run.version), 30)
        run.pause(late)
        run.train(40, 30)
        chunks = run.hold(FileChunk, to="stager-0")
        run.stop(drain=False)
        asked = run.next(WantChunk, sender="stager-0", within_s=30)
        run.wait(2)
        assert run.pointer.phase is Phase.CLOSING
        assert run.waiting_for.startswith("the last checkpoint to reach a late trainer on node-0: ")
        if meanwhile == "its keeper restarts":
            run.restart(asked.receiver)
        elif meanwhile == "the trainer dies":
            run.kill(late)
        if is_fetched := meanwhile in ("nothing", "its keeper restarts"):
            chunks.release()
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 60)
        if is_fetched:
            run.wait(30)
            run.resume(late)
            run.until("it is dismissed", lambda: driver.dismissed)
            assert checksum(driver.final_file) == run.pointer.commit.file.digest


@pytest.mark.parametrize("its_keeper", ["lives", "dies", "freezes"])
def test_a_slow_link_holds_up_only_its_own_trainer(its_keeper):
    with story(update_log_mb=1e-6) as run:
        driver = run.loop(late := "trainer-0").driver
        (session,) = run.site.posts["stager-0"].program.trainers.sessions.values()
        session.sees_keepers = False
        run.pause(late)
        run.train(40, 30)
        rest = run.hold(FileChunk, lambda chunk: chunk.offset, to="stager-0")
        run.stop(drain=False)
        asked = run.next(WantChunk, sender="stager-0", within_s=30)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 1)
        run.wait(2.5)
        assert rest.caught and len(run.site.of("keeper")) == 3
        if its_keeper != "lives":
            (run.kill if its_keeper == "dies" else run.pause)(asked.receiver)
            assert run.next(WantChunk, sender="stager-0").receiver != asked.receiver
        rest.release()
        run.until("the stagers have gone", lambda: not run.site.of("stager"))
        if its_keeper == "freezes":
            run.kill(asked.receiver)
        keepers, within_s = run.site.of("keeper"), 5 if its_keeper == "lives" else 15
        run.until("all have gone", lambda: not any(each.alive for each in keepers), within_s)
        run.resume(late)
        run.until("it is dismissed", lambda: driver.dismissed)
        assert checksum(driver.final_file) == run.pointer.commit.file.digest


@pytest.mark.parametrize(
    ("node", "least_s", "most_s"),
    [("sees the disks", 0, 3), ("came back", 0, 3), ("wakes", 25, 30), ("is gone", 25, 40)],
)
def test_keepers_stay_only_for_a_lost_node_that_could_get_it_nowhere_else(node, least_s, most_s):
    with story(waits={"wait_for_node_s": 40.0}) as run:
        (session,) = run.site.posts["stager-0"].program.trainers.sessions.values()
        session.sees_keepers = node == "sees the disks"
        run.train(5)
        run.pause("stager-0")
        run.wait(7)
        if node == "came back":
            run.restart("stager-0")
            run.resume("stager-0")
            run.wait(3)
        run.stop(drain=False)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 30)
        closed_at = run.now
        if node == "wakes":
            run.wait(15)
            assert len(run.site.of("keeper")) == 3
            run.resume("stager-0")
            run.next(Dismiss, sender="keeper", to="stager-0")
        run.until("a keeper has gone", lambda: len(run.site.of("keeper")) < 3, most_s)
        assert least_s <= run.now - closed_at <= most_s
        run.until("all have gone", lambda: not run.site.of("keeper"), 1)
