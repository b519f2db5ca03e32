"""A trainer wakes after a restore has undone its training, and before the run is closing (I16)."""

import pytest

from headrace.core.messages import Load
from headrace.core.stored.records import Phase
from tests.protocol.script import Run, story


def freeze(run: Run, trainer: str) -> int:
    """Returns the version that it holds."""
    run.keep_busy(trainer, 0.01)
    run.pause(trainer)
    return run.loop(trainer).driver.machine.version


def is_closing(pointer) -> bool:
    return pointer.phase is Phase.CLOSING


@pytest.mark.parametrize("meanwhile", ["nothing", "leader", "joiner"])
def test_it_is_not_reloaded_after_the_restore_at_a_deadline(meanwhile):
    """It ends behind the final version, and in doubt of its own, for which `batches` raises."""
    with story(homes=(0,), lost_after_s=1.0) as run:
        run.train(10)
        held, machine = freeze(run, "trainer-0"), run.loop("trainer-0").driver.machine
        run.stop(deadline_s=1.0)
        run.site.truth.undo_from = run.now + 1
        run.until("it is undone", lambda: run.restores, 20)
        if meanwhile == "leader":
            run.restart(run.leader)
            run.resume("trainer-0")
        else:
            closing = run.catch_swap(is_closing)
            run.resume("trainer-0")
            if meanwhile == "joiner":  # the snapshot that its stager fetches is for that one alone
                run.next(Load, to=run.add_trainer(0))
            run.wait(0.3)
            closing.release()
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 15)
        run.until("it is dismissed", lambda: machine.dismissed)
        assert run.restores[0] < held == machine.version
        assert machine.missed_the_end and machine.may_be_undone


def test_it_is_reloaded_if_the_drain_needs_it():
    with story(homes=(0,), lost_after_s=1.0, waits={"wait_for_trainer_s": 2.0}) as run:
        run.train(10)
        freeze(run, "trainer-0")
        run.site.truth.undo_from = run.now + 2
        run.add_trainer(0)
        run.until("it is undone", lambda: run.restores, 20)
        restored_at = run.version
        run.kill("trainer-1")
        run.resume("trainer-0")
        run.stop()
        assert run.next(Load, to="trainer-0").message.version == restored_at
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 30)
        assert run.committed > restored_at
