"""reached-N.json must tell a backup from a directory that a crash left in the middle of a write."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from headrace.keeper.service import HighWaterWriter
from headrace.launch.rundir import create_run
from headrace.storage.identity import high_water, is_superseded, marks_in_sight, note_high_water
from tests.ledger.book import Book


@pytest.mark.parametrize("follows", ["a commit", "a resume"])
def test_only_what_a_keepers_own_disk_has_had_makes_a_copy_a_backup(tmp_path, follows):
    create_run(tmp_path, {"run": {"keepers": ["127.0.0.1:1"]}})
    run, book, looks = Run.open(tmp_path), Book(), []
    if follows == "a commit":
        old, new = book.pointer(), book.update().commit().pointer()
    else:
        old, new = (
            book.turn(Phase.CLOSED).pointer(),
            book.turn(Phase.RUNNING).update().update().update().pointer(),
        )
    world = SimpleNamespace(
        now=lambda: 0.0, after=lambda _, look: looks.append(look), in_thread=lambda work, then: then(work())
    )
    pointers = [old, old]
    HighWaterWriter(run, 0, world, lambda: tuple(pointers))

    pointers[0] = new  # and head.json is still being written
    looks.pop()()
    assert high_water(run).serial == new.serial and not is_superseded(old, *marks_in_sight(run))
    pointers[1] = new
    looks.pop()()
    assert is_superseded(old, *marks_in_sight(run)) and not is_superseded(new, *marks_in_sight(run))


def test_a_backup_that_goes_on_is_noted_at_once_though_its_marks_had_later_serials(tmp_path):
    create_run(tmp_path, {"run": {"keepers": [f"127.0.0.1:{port}" for port in (1, 11, 21)]}})
    run, book, looks = Run.open(tmp_path), Book(), []
    closed = book.turn(Phase.CLOSED).pointer()
    for index in range(3):
        note_high_water(run, index, replace(closed, serial=closed.serial + 1000))
    assert not high_water(run).is_beyond(closed)
    world = SimpleNamespace(
        now=lambda: 0.0, after=lambda _, look: looks.append(look), in_thread=lambda work, then: then(work())
    )
    pointers = [closed, closed]
    HighWaterWriter(run, 0, world, lambda: tuple(pointers))

    resumed = book.turn(Phase.RUNNING).update().update().update().commit().pointer()
    pointers[:] = resumed, resumed
    looks.pop()()
    assert high_water(run).is_beyond(closed) and not high_water(run).is_beyond(resumed)
