"""Weights that have overflowed are never saved: the run goes back to its last checkpoint (C1)."""

import pytest

from headrace.core.messages import Reached, Saved, Snapshot
from tests.protocol.script import Run, story
from tests.simulator.test_followers import Watcher


def overflow(run: Run, *trainers: str) -> int:
    """From the next version until a restore. Returns the last that is finite."""
    finite = run.version
    for driver in (run.loop(trainer).driver for trainer in trainers):
        driver.has_overflowed = lambda driver=driver: driver.version > finite and not run.restores
    run.train(2)
    return finite


@pytest.mark.parametrize("homes", [(0,), (0, 0, 1, 2)])
def test_the_run_goes_back_to_its_last_finite_checkpoint_and_trains_on(homes):
    with story(homes=homes, checkpoint_every_s=2.0) as run:
        run.until("a commit", lambda: run.committed > 0)
        finite = overflow(run, *(f"trainer-{n}" for n in range(len(homes))))
        run.until("the run goes back", lambda: run.restores, 10)
        assert 0 < run.restores[0] == run.committed <= finite
        assert all(each.message.version <= finite for each in run.seen(Snapshot))
        run.until("it commits again", lambda: run.committed > finite)
        assert run.errors == []


def test_a_run_that_is_stopped_closes_at_its_last_finite_checkpoint():
    with story(homes=(0, 1)) as run:
        overflow(run, "trainer-0", "trainer-1")
        run.stop(drain=False)
        run.close_and_audit()
        assert (run.restores, run.committed) == ([0], 0)


def test_a_follower_gets_none_of_them_and_goes_on_after_the_restore():
    with story(homes=(0, 1), checkpoint_every_s=8.0) as run:
        keepers = run.site.scenario.config.run.keepers
        watcher = Watcher(run.site.network, "desk", lambda each, failed: each.ask_keepers(keepers, failed))
        run.until("the follower has weights", lambda: len(watcher.got) > 1)
        finite = overflow(run, "trainer-0", "trainer-1")
        run.until("it has been asked for often", lambda: len(run.seen(Saved, lambda x: x.version < 0)) > 4)
        assert not run.restores
        run.until("the run goes back", lambda: run.restores, 10)
        assert max(watcher.got) <= finite
        run.until("the follower goes on", lambda: watcher.version > finite)
        assert run.errors == []


def test_a_version_that_overflowed_is_not_made_again_for_a_new_trainer():
    with story(homes=(0,), checkpoint_every_s=8.0) as run:
        overflow(run, "trainer-0")
        run.next(Reached, lambda reached: reached.has_overflowed, within_s=20)
        run.restart("trainer-0")
        run.until("the run goes back", lambda: run.restores, 10)
        assert run.restores == [0]
