"""Every copy of the latest checkpoint is damaged while training rests at its version (I16)."""

import pytest

from headrace.core.messages import Load
from headrace.core.stored.records import Phase
from tests.protocol.script import KEEPERS, story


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
        run.wait(2.0)
        run.outvote("trainer-0", "trainer-1")
        run.until("version 0 is restored", lambda: run.restores == [0])
        run.wait(3.0)
        lost, disks = run.pointer.commit, run.site.platters
        assert run.pointer.decision.restores == lost.file.number
        run.site.truth.damaged = list(disks)
        for disk in disks:
            disk.files[lost.file] = b"rot"

        run.until("it is saved again", lambda: run.committed == run.version, 8.0)
        assert run.pointer.commit.state == lost.state


@pytest.mark.parametrize("restored", [False, True])
@pytest.mark.parametrize("keeper_is_down", [False, True])
def test_it_is_saved_again_before_the_last_trainer_leaves(restored, keeper_is_down):
    """It leaves just after the leader's last look at the file, and long before the next."""
    with story(homes=(0,), checkpoint_every_s=600.0 if restored else 0.5) as run:
        if restored:
            run.lose_every_replica()
            run.next(Load)
        loop = run.loop("trainer-0")
        for _ in range(200):
            loop.skipping = True
            run.wait(0.01)
        lost, disks = run.pointer.commit, run.site.platters
        assert lost.file.number == (run.pointer.decision.restores if restored else run.version)
        if keeper_is_down:
            run.kill(next(keeper for keeper in KEEPERS if keeper != run.leader))
        run.site.truth.damaged = list(disks)
        for disk in disks:
            disk.files[lost.file] = b"rot"

        run.leave("trainer-0")
        loop.skipping = True
        process = run.site.posts["trainer-0"].process
        run.until("it has left", lambda: not process.alive, 2.0)
        assert run.pointer.commit.state == lost.state
        assert sum(disk.holds(run.pointer.commit.file) for disk in disks) >= 2


def test_it_is_saved_again_while_the_stager_still_has_the_file_that_it_restored():
    with story(homes=(0,), checkpoint_every_s=600.0) as run:
        run.lose_every_replica()
        run.withhold_batches("trainer-0")
        run.next(Load)
        lost, disks = run.pointer.commit, run.site.platters
        run.site.truth.damaged = list(disks)
        for disk in disks:
            disk.files[lost.file] = b"rot"
        run.stop(drain=False)
        run.until("it is saved again", lambda: all(disk.holds(run.pointer.commit.file) for disk in disks), 3)
        run.close_and_audit()
        assert run.pointer.commit.state == lost.state
