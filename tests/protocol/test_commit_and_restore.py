"""A checkpoint is on its way to the disks when the run must go back. Neither may overtake (C4, C5)."""

from collections.abc import Iterator
from contextlib import contextmanager

from headrace.core.messages import FileChunk, Snapshot, Stored
from tests.protocol.script import HeldSwap, Hold, Run, story


def checkpoint_one_copy_short(run: Run) -> Hold:
    stored = run.hold(Stored, lambda answer: answer.file.kind == "checkpoint")
    run.until("a checkpoint is being stored", lambda: stored.caught)
    return stored


@contextmanager
def a_trainer_wakes_as_it_is_given_up() -> Iterator[tuple[Run, HeldSwap, Hold]]:
    """Yields the restore's swap, and the description of that trainer's snapshot, which are both held up."""
    with story(
        homes=(0,), lost_after_s=1.0, checkpoint_every_s=3.0, waits={"wait_for_trainer_s": 2.0}
    ) as run:
        run.keep_busy("trainer-0", 0.01)
        run.pause("trainer-0")
        run.add_trainer(0)
        run.site.truth.undo_from = run.now + 2
        restore, snapshot = run.catch_decision(), run.hold(Snapshot, to="keeper")
        run.resume("trainer-0")
        run.until("it has saved its state", lambda: snapshot.caught)
        yield run, restore, snapshot


def test_no_commit_is_made_while_a_restore_is_being_decided():
    with a_trainer_wakes_as_it_is_given_up() as (run, restore, snapshot):
        snapshot.release()
        run.wait(0.1)
        restore.release()

        run.wait(0.1)
        assert (run.restores, run.committed) == ([0], 0)


def test_nor_afterwards_of_a_version_that_the_restore_undid():
    with a_trainer_wakes_as_it_is_given_up() as (run, restore, snapshot):
        restore.release()
        run.until("version 0 is restored", lambda: run.restores == [0])
        run.pause("trainer-0", "trainer-1")
        run.wait(0.01)
        snapshot.release()

        run.wait(0.1)
        assert run.committed == 0


def test_a_restore_waits_for_a_commit_that_is_entered_and_goes_back_only_to_that():
    with story(homes=(0, 1), checkpoint_every_s=3.0) as run:
        stored = checkpoint_one_copy_short(run)
        segments = run.hold(FileChunk, lambda chunk: chunk.file.kind == "segment")
        stored.release()
        run.outvote("trainer-0", "trainer-1")
        run.wait(1.5)
        assert (run.restores, run.committed) == ([], 0)

        segments.release()
        run.until("the run goes back", lambda: run.restores)
        assert run.restores == [run.committed] != [0]
