"""Every copy of the latest checkpoint is damaged while training rests at its version (I16)."""

import pytest

from headrace.core.records import Phase
from tests.protocol.script import story


@pytest.mark.parametrize("noticed", [True, False])
def test_it_is_saved_again_before_the_run_closes(noticed):
    with story(checkpoint_every_s=0.5) as run:
        for trainer in ("trainer-0", "trainer-1", "trainer-2"):
            run.withhold_batches(trainer)
        run.wait(3.0)
        file, disks = run.pointer.commit.file, run.site.platters
        assert file.number == run.version
        run.site.truth.damaged = list(disks)
        for disk in disks:
            disk.files[file] = b"rot"
        if noticed:
            run.until("it is saved again", lambda: sum(disk.holds(file) for disk in disks) >= 2, 8.0)

        run.stop(drain=False)
        run.until("it is closing", lambda: run.pointer.phase is Phase.CLOSING)
        assert run.committed == run.version == file.number
        assert sum(disk.holds(run.pointer.commit.file) for disk in disks) >= 2
        run.close_and_audit()


def test_after_a_restore_it_is_saved_again_as_the_version_that_restored_it():
    """That version has the checkpoint's state, and is the only one that trainers hold (C4)."""
    with story(homes=(0, 1), checkpoint_every_s=30.0) as run:
        for trainer in ("trainer-0", "trainer-1"):
            run.withhold_batches(trainer)
        run.spoil_next_update("trainer-0")
        run.until("version 0 is restored", lambda: run.restores == [0])
        run.wait(3.0)
        lost, disks = run.pointer.commit, run.site.platters
        assert run.pointer.decision.restores == lost.file.number
        run.site.truth.damaged = list(disks)
        for disk in disks:
            disk.files[lost.file] = b"rot"

        run.until("it is saved again", lambda: run.committed == run.version, 8.0)
        assert run.pointer.commit.state == lost.state
