"""The order in which generations are made, stored and named, when the compactor is faster than the disks."""

from types import SimpleNamespace

from msgspec.structs import replace

from headrace.core.settings.config import MB, LedgerSettings
from headrace.core.stored.archive import Generation
from headrace.core.stored.records import ArchiveRef, CommitPointer, FileRef
from headrace.keeper.archiver import RETRY_S, Archiver


class Leader:
    """Everything round an archiver. Each request waits in a list until the test answers it."""

    def __init__(self):
        self.time, self.timers, self.compactions, self.reads, self.named = 0.0, [], [], [], []
        self.stopped, self.filed_bytes, self.log_state = False, 0, SimpleNamespace(closed=False)
        self.published = SimpleNamespace(pointer=CommitPointer())
        self.commit_log = self
        Archiver(self, self, self, self, LedgerSettings(compact_after_mb=1))

    def now(self):
        return self.time

    def after(self, delay_s, action):
        self.timers.append(action)

    def start(self, pointer, done):
        self.compactions.append((pointer, done))

    def cancel(self):
        self.compactions.clear()

    def get(self, file, done):
        self.reads.append(done)

    def put(self, file, data, done, abandoned):
        done()

    def submit(self, change, done):
        archive = change.archive
        self.named.append((archive.manifest.number, archive.through))
        self.published.pointer = replace(self.published.pointer, archive=archive)
        done()

    def file_a_segment(self):
        self.filed_bytes += MB
        segment = FileRef("segment", self.filed_bytes // MB, 0, MB)
        self.published.pointer = replace(self.published.pointer, segment=segment)
        self.timers.pop()()

    def finish_compacting(self):
        pointer, done = self.compactions.pop()
        number = pointer.archive.manifest.number + 1 if pointer.archive else 1
        files = [FileRef("archive", number, digest, 1) for digest in (1, 2)]
        done(Generation(ArchiveRef(files[-1], pointer.segment.number, 1), files))

    def finish_storing_a_file(self, data=b"x"):
        self.reads.pop(0)(data, False)


def test_one_generation_is_made_while_the_one_before_is_stored_but_no_more():
    leader = Leader()
    for _ in range(2):
        leader.file_a_segment()
        leader.finish_compacting()
    leader.file_a_segment()
    assert leader.compactions == [] and len(leader.reads) == 2
    leader.finish_storing_a_file()
    assert leader.named == []
    leader.finish_storing_a_file()
    leader.finish_compacting()
    while leader.reads:
        leader.finish_storing_a_file()
    assert leader.named == [(1, 1), (2, 2), (3, 3)]


def test_a_generation_that_builds_on_one_that_could_not_be_stored_is_never_named():
    leader = Leader()
    for _ in range(2):
        leader.file_a_segment()
        leader.finish_compacting()
    leader.finish_storing_a_file(None)
    leader.finish_storing_a_file()
    leader.file_a_segment()
    assert leader.named == leader.reads == leader.compactions == []
    leader.time += RETRY_S
    leader.file_a_segment()
    leader.finish_compacting()
    while leader.reads:
        leader.finish_storing_a_file()
    assert leader.named == [(1, 4)]
