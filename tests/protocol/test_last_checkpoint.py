"""A trainer that is behind at the close and sees no keeper's directory, is left the last checkpoint (I16)."""

import pytest

from headrace.core.columns import checksum
from headrace.core.messages import Attach, FileChunk, WantChunk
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


def test_a_slow_link_holds_up_only_its_own_trainer():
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
        run.until("the other keepers have gone", lambda: len(run.site.of("keeper")) == 1)
        assert rest.caught and run.site.posts[asked.receiver].alive
        rest.release()
        run.until("all have gone", lambda: not run.site.of("keeper", "stager"))
        run.resume(late)
        run.until("it is dismissed", lambda: driver.dismissed)
        assert checksum(driver.final_file) == run.pointer.commit.file.digest
