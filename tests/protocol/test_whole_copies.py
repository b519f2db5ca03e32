"""Keepers exit when the run has closed, and each says truly whether its copy is whole."""

from functools import partial
from unittest.mock import patch

import numpy as np
import pytest

from headrace.core.host import Receiver
from headrace.core.messages import FileChunk, WantFile
from headrace.core.stored.records import Phase
from headrace.keeper.keeper import Keeper
from tests.protocol.script import KEEPERS, story


def close(run):
    """Returns the keepers, in order."""
    keepers = [run.site.posts[name].program for name in KEEPERS]
    run.stop(drain=False)
    run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED)
    return keepers


def await_exits(run):
    run.until("all have exited", lambda: all(run.site.posts[name].retired for name in KEEPERS), 30)


def is_whole(run, disk):
    pointer = run.pointer
    segments = {file.number for file in disk.files if file.kind == "segment" and disk.holds(file)}
    has_ledger = segments >= set(range(pointer.first_segment, pointer.segment.number + 1))
    return has_ledger and disk.holds(pointer.commit.file) and disk.pointer.segment == pointer.segment


def test_segments_that_a_full_disk_refused_are_fetched_again_once_it_has_room():
    with story() as run:
        disk = run.standbys_disks[0]
        disk.full = 1
        run.wait(2.0)
        disk.full = 0
        run.wait(2.0)
        segments = {file.number for file in disk.files if file.kind == "segment"}
        assert segments >= set(range(run.pointer.first_segment, run.pointer.segment.number - 1))


def test_the_others_wait_for_a_keeper_that_was_cut_off_just_before_the_close():
    with story() as run:
        late = next(name for name in KEEPERS if name != run.leader)
        run.cut(late, [name for name in KEEPERS if name != late])
        keepers = close(run)
        run.wait(3.0)
        run.site.network.cuts.clear()
        await_exits(run)
        assert all(is_whole(run, disk) for disk in run.site.platters)
        assert not any(keeper.incomplete for keeper in keepers)


def test_what_was_damaged_or_deleted_just_before_the_close_is_repaired():
    with story() as run:
        run.wait(2.0)
        for disk, content in zip(run.standbys_disks, (b"rot", None), strict=True):
            disk.files[file := next(f for f in disk.files if (f.kind, f.number) == ("segment", 3))] = content
            if content is None:
                del disk.files[file]
        close(run)
        await_exits(run)
        assert all(is_whole(run, disk) for disk in run.site.platters)


def test_a_keeper_whose_disk_stays_full_says_that_its_copy_is_not_whole():
    with story() as run:
        full = run.standbys_disks[0]
        full.full = 1
        keepers = close(run)
        await_exits(run)
        assert [keeper.incomplete for keeper in keepers] == [disk is full for disk in run.site.platters]


def test_a_keeper_stays_for_as_long_as_its_files_are_being_read():
    with story() as run:
        close(run)
        for _ in range(8):
            link = run.site.client._process.dial("keeper-1:7400", Receiver())
            link.send(WantFile(run.pointer.commit.file, for_reader=True))
            run.next(FileChunk, lambda chunk: chunk.file.kind == "checkpoint", sender="keeper-1")
            run.wait(5.0)
        await_exits(run)


@pytest.mark.parametrize("reader", ["slow", "stalled", "too slow"])
def test_a_keeper_stays_for_a_slow_reader_while_it_makes_progress_within_a_bound(reader, monkeypatch):
    with story() as run:
        close(run)
        file, process, parts = run.pointer.commit.file, run.site.client._process, []
        monkeypatch.setattr("tests.simulator.network.KERNEL_BYTES", 0)
        if reader == "too slow":
            monkeypatch.setattr("headrace.storage.blobs.SLOW_READER_S", 5.0)
        run.site.network.bytes_per_s[process.machine] = file.nbytes / 40
        link = process.dial("keeper-1:7400", Receiver())
        link.receiver.on_message = lambda link, message, payload: parts.append(len(payload))
        link.receiver.place = lambda link, message, nbytes: np.empty(nbytes, np.uint8)
        with patch("headrace.core.transfer.files.CHUNK_BYTES", file.nbytes // 40):
            link.send(WantFile(file, for_reader=True))
            run.wait(15.0)
        link.hold(reader == "stalled")
        run.wait(15.0)
        assert run.site.posts["keeper-1"].retired == (reader != "slow")
        await_exits(run)
        assert reader != "slow" or sum(parts) == file.nbytes


def test_a_keeper_stays_while_its_disk_reads_a_readers_checkpoint():
    with story() as run:
        disk = close(run)[1]._blobs._disk
        read, file = disk.read, run.pointer.commit.file
        run.until("it has the checkpoint", lambda: file in disk.checkpoints())
        disk.read = lambda f, done: disk._host.after(6.0 * (f == file), partial(read, f, done))
        run.site.client._process.dial("keeper-1:7400", Receiver()).send(WantFile(file, for_reader=True))
        run.wait(5.0)
        run.next(FileChunk, lambda chunk: chunk.file == file, sender="keeper-1")
        await_exits(run)


def test_keepers_that_are_started_by_hand_on_a_closed_run_wait_for_a_reader_and_then_exit():
    with story() as run, patch("tests.simulator.site.Keeper", partial(Keeper, by_hand=True)):
        close(run)
        await_exits(run)
        for name in KEEPERS:
            run.site.posts[name].retired = False
        run.start(*KEEPERS)
        run.wait(15.0)
        assert all(run.site.posts[name].alive for name in KEEPERS) and run.pointer.phase is Phase.CLOSED
        await_exits(run)
