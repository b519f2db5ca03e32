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
