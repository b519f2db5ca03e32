"""Seeds with their usual faults, while the ledger is compacted every few segments and old ones deleted."""

import pytest
from msgspec.structs import replace

from headrace.core.errors import HeadraceError
from headrace.core.settings.config import LedgerSettings
from headrace.core.stored.records import CommitPointer
from headrace.keeper import archiver
from headrace.ledger.ledger import Ledger
from headrace.protocol.log.commit_log_events import NameArchive
from headrace.storage import repair
from tests.ledger.answers import answers
from tests.simulator import story
from tests.simulator.checks import Checks
from tests.simulator.compactor import read, records_of
from tests.simulator.scenario import draw
from tests.simulator.storage import Disk
from tests.simulator.truth import Truth
from tests.simulator.world import Broken


def check_ledger_is_durable(truth):
    """With any one disk gone, the newest commit pointer that is left must lead to a good copy of
    every file.
    """
    if len(truth.damaged) == len(truth.platters):
        return
    for destroyed in truth.damaged or (truth.platters if len(truth.platters) > 1 else [None]):
        left = [platter for platter in truth.platters if platter is not destroyed]
        try:
            archive, _ = records_of(
                max((p.pointer or CommitPointer() for p in left), key=lambda pointer: pointer.serial), left
            )
            for file in archive.manifest.files() if archive else ():
                read(left, file)
        except HeadraceError as error:
            raise Broken("Ledger", f"a file has too few copies: {error}") from None


def check_at_each_deletion_and_note(patch):
    check_checkpoint, note = Truth.check_durable, Disk.note

    def check(truth):
        check_checkpoint(truth)
        check_ledger_is_durable(truth)

    def note_and_check(disk, pointer, done):
        note(disk, pointer, lambda ok: (disk._on_removal(), done(ok)))

    patch.setattr(Truth, "check_durable", check)
    patch.setattr(Disk, "note", note_and_check)


def simulate_compacting(seed, patch):
    """Returns the violations, and the checks if it came to them."""
    seen = []

    def compacting(seed):
        scenario = draw(seed)
        settings = LedgerSettings(compact_after_mb=0.002)
        return scenario.__class__(**vars(scenario) | {"config": replace(scenario.config, ledger=settings)})

    check_at_each_deletion_and_note(patch)
    patch.setattr(story, "draw", compacting)
    patch.setattr(story, "Checks", lambda site: seen.append(Checks(site)) or seen[0])
    patch.setattr(repair, "DELETE_AFTER_S", 0.2)
    patch.setattr(archiver, "RETRY_S", 0.5)
    return story.simulate(seed).violations, seen[0] if seen else None


@pytest.mark.parametrize("seed", range(1, 6))
def test_compaction_under_faults_changes_no_answer(seed, monkeypatch):
    violations, checks = simulate_compacting(seed, monkeypatch)
    assert violations == []
    assert checks.pointer.archive.manifest.number > 1
    config = draw(seed).config
    assert answers(checks.ledger) == answers(Ledger(checks.segments, config, lambda commit: b"", down=True))


def test_an_archive_that_is_named_before_it_has_two_copies_is_caught(monkeypatch):
    def name_at_once(self, archive, files):
        self._writer.submit(NameArchive(archive), self._on_named)

    monkeypatch.setattr(archiver.Archiver, "_store", name_at_once)
    seed = next(seed for seed in range(2, 99) if len(draw(seed).config.run.keepers) > 1)
    violations, _ = simulate_compacting(seed, monkeypatch)
    assert "too few copies" in violations[0][1] and "archive" in violations[0][1]
