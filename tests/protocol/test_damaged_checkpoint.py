"""Every copy of the latest checkpoint goes bad, and then the last replica is lost (C2, C5)."""

from headrace.core.messages import Answer, FileChunk, Load
from tests.protocol.script import Run, story


def flip_a_bit_in_every_copy(run: Run) -> None:
    run.site.truth.damaged, file = run.site.platters, run.pointer.commit.file
    for disk in run.site.platters:
        disk.files[file] = bytes([disk.files[file][0] ^ 1]) + disk.files[file][1:]


def test_nothing_is_restored_and_the_next_trainer_is_told_why():
    with story(homes=(0,)) as run:
        flip_a_bit_in_every_copy(run)
        run.lose_every_replica()
        run.until("it is turned away", lambda: run.errors, within_s=8.0)
        assert "damaged or missing on every keeper" in run.errors.pop() and run.restores == []


def test_a_joiner_is_not_given_a_file_that_went_bad_after_the_restore_had_read_it():
    with story(homes=(0,)) as run:
        run.lose_every_replica()
        restore, loads = run.catch_decision(), len(run.seen(Load))
        flip_a_bit_in_every_copy(run)
        restore.release()
        run.next(FileChunk, lambda chunk: chunk.offset == 0, to="stager-0")
        run.wait(0.2)
        assert len(run.seen(Load)) == loads


def test_a_trainer_whose_load_loses_part_of_the_state_is_stopped():
    with story(homes=(0,)) as run:
        joiner = run.add_trainer(stager=0)
        run.until("it has started", lambda: run.loop(joiner))
        run.loop(joiner).replica.load = lambda data: None
        run.until("it is stopped", lambda: run.errors, within_s=2.0)
        assert "changed on being loaded" in run.errors.pop()


def test_nobody_is_turned_away_while_a_busy_trainer_has_a_later_state():
    """It is only absent (I20), and its state makes a new checkpoint once it is back."""
    with story(homes=(0,), stagers=2, lost_after_s=1.0, step_s=1.0) as run:
        run.wait(2.5)  # until no stager has the snapshot that the run began with
        flip_a_bit_in_every_copy(run)
        run.keep_busy("trainer-0", 12)
        newcomer = run.add_trainer(stager=1)
        run.wait(11)
        assert run.errors == [] and not run.seen(Answer)[-1].message.status["error"]
        run.until("it contributes", lambda: newcomer in run.contributors(run.version), 10)
        assert run.restores == []
