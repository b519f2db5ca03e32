"""What a keeper reads when it starts and while it scrubs, and what it must have before it deletes."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from headrace.core.columns import checksum
from headrace.core.settings.config import MB, LedgerSettings
from headrace.core.stored.archive import Manifest
from headrace.core.stored.records import ArchiveRef, CommitPointer, FileRef, SavedMetrics, Segment
from headrace.storage.repair import DELETE_AFTER_S, LedgerRepair
from tests.simulator.network import Network
from tests.simulator.storage import Disk, Platter
from tests.simulator.world import Process, World

SEGMENTS = 100  # of about a MB each


class Keeper:
    """Stands for its peers and its blob store too. Whatever its disk lacks, it fetches from `elsewhere`."""

    confirmed = True

    def __init__(self):
        self.platter, self.elsewhere, self.pointer = Platter(), {}, CommitPointer()
        for number in range(1, SEGMENTS + 1):
            segment = Segment(number, self.pointer.segment, 0.0, [SavedMetrics(bytes(MB))])
            self.pointer = CommitPointer(
                number, segment=self.file("segment", number, msgspec.msgpack.encode(segment))
            )
        self.noted, self.platter.files = self.pointer, dict(self.elsewhere)

    def file(self, kind, number, data):
        file = FileRef(kind, number, checksum(data), len(data))
        self.elsewhere[file] = data
        return file

    def start(self, scrub_mb_s=1.0):
        self.world, self.read = World(0, False), []
        process = Process(Network(self.world, 0.0), "keeper", "keeper", lambda: None)
        self.disk = Disk(self.platter, process, lambda: None)
        self.copy = LedgerRepair(process, self.disk, self, self, LedgerSettings(scrub_mb_s=scrub_mb_s))

    def keep(self, file, done):
        def on_read(data):
            if data is None and file in self.elsewhere:
                data = np.frombuffer(self.elsewhere[file], np.uint8)
                return self.disk.write(file, data, lambda ok: done(data if ok else None, False))
            done(data, data is None)

        self.read.append(file)
        self.disk.read(file, on_read)

    def segments(self):
        return sorted(file.number for file in self.platter.files if file.kind == "segment")


@pytest.fixture
def keeper():
    """It has been up for long enough to leave a mark."""
    keeper = Keeper()
    keeper.start()
    keeper.world.run(12)
    return keeper


def test_a_restart_reads_only_what_the_scrubber_asks_for_and_goes_on_where_that_was(keeper):
    keeper.start()
    keeper.world.run(20)
    numbers = [file.number for file in keeper.read]
    assert keeper.copy.caught_up
    assert 18 <= len(numbers) <= 21 and numbers[0] < SEGMENTS - 5
    assert numbers == list(range(numbers[0], numbers[-1] - 1, -1))


def test_rot_behind_the_mark_is_repaired_by_the_scrubber(keeper):
    rotten = next(file for file in keeper.platter.files if file.number == 3)
    keeper.platter.files[rotten] = b"rot"
    keeper.start(scrub_mb_s=50)
    keeper.world.run(3)
    assert keeper.platter.holds(rotten)


def test_a_segment_that_has_gone_from_behind_the_mark_is_fetched_at_once(keeper):
    del keeper.platter.files[next(file for file in keeper.platter.files if file.number == 3)]
    keeper.start()
    keeper.world.run(1)
    assert keeper.segments() == list(range(1, SEGMENTS + 1))


@pytest.mark.parametrize(
    "obstacle",
    ["commit pointer not noted", "file not to be had", "disk full", "not confirmed", "file damaged"],
)
def test_segments_are_deleted_only_once_the_archive_is_whole_and_noted_here(keeper, obstacle):
    summary, orphan, coming = (
        keeper.file("archive", n, name) for n, name in ((2, b"s"), (1, b"o"), (3, b"c"))
    )
    manifest = keeper.file(
        "archive", 2, msgspec.msgpack.encode(Manifest(keeper.pointer.segment, 0, None, summary, []))
    )
    keeper.platter.files |= {orphan: b"o", coming: b"c"}
    keeper.pointer = replace(keeper.pointer, archive=ArchiveRef(manifest, SEGMENTS, keep_from=90))
    if obstacle != "commit pointer not noted":
        keeper.noted = keeper.pointer
    if obstacle == "file not to be had":
        del keeper.elsewhere[summary]
    if obstacle == "file damaged":  # before a restart, and with its name and size unchanged
        keeper.platter.files[summary] = b"z"
        del keeper.elsewhere[summary]
        keeper.start(scrub_mb_s=0.01)
    keeper.confirmed = obstacle != "not confirmed"
    keeper.platter.full = obstacle == "disk full"
    keeper.world.run(3 * DELETE_AFTER_S)
    assert len(keeper.segments()) == SEGMENTS

    keeper.confirmed = True
    keeper.noted, keeper.elsewhere[summary], keeper.platter.full = keeper.pointer, b"s", 0
    keeper.world.run(3 * DELETE_AFTER_S)
    assert keeper.segments() == list(range(90, SEGMENTS + 1))
    assert {file for file in keeper.platter.files if file.kind == "archive"} == {summary, manifest, coming}


@pytest.mark.parametrize("is_alone_at_first", [False, True])
def test_at_a_close_the_copy_is_whole_only_once_all_of_it_has_been_read(keeper, is_alone_at_first):
    rotten = [file for file in keeper.platter.files if file.number in (2, 5)]
    keeper.platter.files |= {file: bytes(file.nbytes) for file in rotten}
    elsewhere = keeper.elsewhere
    keeper.start(scrub_mb_s=0.01)
    keeper.copy.check_again()
    if is_alone_at_first:
        keeper.elsewhere = {}
        keeper.world.run(20)
        assert not keeper.copy.caught_up
    keeper.elsewhere = elsewhere
    keeper.world.run(20, lambda: keeper.copy.caught_up)
    assert keeper.copy.caught_up and all(map(keeper.platter.holds, rotten))


def test_an_empty_disk_reaches_a_pointer_only_with_every_segment_and_though_the_ledger_has_gone_on():
    keeper = Keeper()
    keeper.platter.files, goal = {}, keeper.pointer
    oldest = min(keeper.elsewhere, key=lambda file: file.number)
    data = keeper.elsewhere.pop(oldest)
    keeper.start()
    keeper.world.run(20)
    assert len(keeper.segments()) == SEGMENTS - 1 and not keeper.copy.has_reached(goal)
    keeper.elsewhere[oldest] = data
    keeper.world.run(20)
    keeper.pointer = replace(goal, segment=FileRef("segment", SEGMENTS + 1, 0, 8))
    assert keeper.copy.has_reached(goal) and not keeper.copy.caught_up
    assert not keeper.copy.has_reached(keeper.pointer)
