import errno
import math
import os
import shutil
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.messages import DiskSpace
from headrace.core.settings.run import SETTLED_FILE, Run, check_settled, settle
from headrace.core.stored.records import CommitPointer, Decision, FileRef, Phase
from headrace.storage.disk import CHUNK_BYTES, KINDS, TEMPORARY, FileDisk, list_files
from headrace.storage.interfaces import Mark
from tests.ledger.book import Book
from tests.ledger.test_export import stored


def new_file(kind="segment", number=1, nbytes=1000):
    data = np.frombuffer(os.urandom(nbytes), np.uint8)
    return FileRef(kind, number, checksum(data), nbytes), data


@pytest.fixture
def disk(loop, tmp_path):
    return FileDisk(tmp_path, loop.host)


@pytest.mark.parametrize("nbytes", [0, 1000, 2 * CHUNK_BYTES + 1])
def test_a_file_outlives_its_keeper_and_litter_does_not(loop, disk, tmp_path, nbytes):
    file, data = new_file("checkpoint", 7, nbytes)
    assert loop.call(disk.write, file, data)
    assert disk.checkpoints() == [file]
    (tmp_path / "segment" / f"{file.name}{TEMPORARY}").write_bytes(b"half")
    (tmp_path / "segment" / "notes.txt").touch()
    again = FileDisk(tmp_path, loop.host)
    assert again.checkpoints() == [file]
    assert np.array_equal(loop.call(again.read, file), data)
    assert os.listdir(tmp_path / "segment") == ["notes.txt"]


@pytest.mark.parametrize(("bytes_s", "least_mb", "most_mb"), [(100e6, 4, 5), (1e9, 15, 25)])
def test_a_large_file_is_synced_less_often_only_on_a_fast_disk(
    loop, disk, monkeypatch, bytes_s, least_mb, most_mb
):
    (file, data), synced = new_file("checkpoint", nbytes=64 << 20), [0]
    clock = SimpleNamespace(monotonic=lambda: synced[-1] / bytes_s, sleep=lambda _: None)
    monkeypatch.setattr("headrace.storage.disk.LARGE_BYTES", 0)
    monkeypatch.setattr("headrace.storage.disk.time", clock)
    monkeypatch.setattr(os, "fdatasync", lambda stream: synced.append(stream.tell()))
    writer = disk.begin(file)
    assert all(loop.call(writer.add, chunk) for chunk in np.split(data, 128)) and loop.call(writer.finish)
    assert np.array_equal(loop.call(disk.read, file), data)
    assert least_mb <= np.diff(synced).max() / 2**20 <= most_mb


def test_a_directory_that_was_deleted_under_the_keeper_is_made_again(loop, disk, tmp_path):
    (tmp_path / "checkpoint").rmdir()
    file, data = new_file("checkpoint")
    assert loop.call(disk.write, file, data)
    assert list_files(tmp_path, "checkpoint") == [file]


def listed(disk, directory, kind):
    """A keeper remembers its checkpoints, and none of its ever more segments."""
    there = list_files(directory, kind)
    assert disk.checkpoints() == (there if kind == "checkpoint" else [])
    return there


@pytest.mark.parametrize("kind", KINDS)
def test_wrong_data_is_refused(loop, disk, tmp_path, kind):
    file, _ = new_file(kind)
    assert loop.call(disk.write, file, new_file(kind)[1]) is False
    assert listed(disk, tmp_path, kind) == []
    assert loop.call(disk.read, file) is None


@pytest.mark.parametrize("kind", KINDS)
def test_a_damaged_copy_is_never_served_and_is_set_aside_once_it_is_repaired(loop, disk, tmp_path, kind):
    file, data = new_file(kind)
    loop.call(disk.write, file, data)
    (tmp_path / kind / file.name).write_bytes(bytes(1000))
    assert loop.call(disk.read, file) is None
    assert loop.call(disk.read_chunk, file, 0, 10) is None
    assert (tmp_path / kind / file.name).read_bytes() == bytes(1000)
    assert loop.call(disk.write, file, data)
    assert np.array_equal(loop.call(disk.read, file), data)
    assert listed(disk, tmp_path, kind) == [file]
    assert [path.read_bytes() for path in (tmp_path / "damaged").iterdir()] == [bytes(1000)]


@pytest.mark.parametrize("kind", KINDS)
def test_a_file_that_is_looked_for_while_it_is_copied_in_is_there_afterwards(loop, disk, tmp_path, kind):
    file, data = new_file(kind)
    with (tmp_path / kind / file.name).open("wb", buffering=0) as copy:
        copy.write(data[:400])
        assert loop.call(disk.read, file) is None
        assert loop.call(disk.verify, file) is False
        copy.write(data[400:])
    assert loop.call(disk.verify, file)
    assert np.array_equal(loop.call(disk.read_chunk, file, 0, 1000), data)
    assert listed(disk, tmp_path, kind) == [file]


def test_only_the_latest_damaged_files_stay_set_aside(loop, disk, tmp_path):
    for number in range(20):
        file, _ = new_file("checkpoint", number)
        (tmp_path / "checkpoint" / file.name).write_bytes(bytes([number]))
        assert loop.call(disk.verify, file) is False
        disk.remove(file)
    loop.call(disk.write, *new_file("checkpoint", 20))
    kept = sorted(path.read_bytes()[0] for path in (tmp_path / "damaged").iterdir())
    assert kept == list(range(4, 20)) and len(os.listdir(tmp_path / "checkpoint")) == 1


def test_damaged_files_give_way_to_a_checkpoint_and_the_disk_tells_its_room(
    loop, disk, tmp_path, monkeypatch
):
    def store():
        writer = disk.begin(file)
        return loop.call(writer.add, data) and loop.call(writer.finish)

    def sync_unless_full(_):
        if len(os.listdir(aside)) > 1:
            raise OSError(errno.ENOSPC, "No space left on device")

    (aside := tmp_path / "damaged").mkdir()
    for name in "123":
        (aside / name).touch()
    monkeypatch.setattr(os, "fsync", sync_unless_full)
    figures = SimpleNamespace(f_blocks=9000, f_bavail=5000, f_bfree=5000, f_frsize=4096, f_fsid=7)
    monkeypatch.setattr(os, "statvfs", lambda _: figures)
    file, data = new_file("checkpoint")
    assert not store() and disk.space() is None and [*disk.take_shortfalls()] == [file]
    assert store() and os.listdir(aside) == ["3"]
    assert disk.space() == DiskSpace(file.nbytes, 5000 * 4096, 7) and not disk.take_shortfalls()


def test_a_directory_that_is_moved_to_a_keepers_path_is_left_alone(loop, tmp_path):
    own, (first, data), (second, more) = tmp_path / "keeper", new_file("checkpoint"), new_file("segment")
    disk = FileDisk(own, loop.host)
    loop.call(disk.write, first, data)
    own.rename(tmp_path / "astray")
    shutil.copytree(tmp_path / "astray", own)
    disk.remove(first)
    assert loop.call(disk.write, *new_file("checkpoint", 2))
    assert loop.call(disk.write, second, more) and loop.call(disk.note, CommitPointer())
    assert [path for path in own.rglob("*") if path.is_file()] == [own / "checkpoint" / first.name]


def each_bit_flipped(content):
    for bit in range(8 * len(content)):
        yield content[: bit // 8] + bytes([content[bit // 8] ^ 1 << bit % 8]) + content[bit // 8 + 1 :]


def test_no_flipped_bit_in_a_note_or_a_mark_is_believed(loop, disk, tmp_path):
    segment, _ = new_file()
    loop.call(disk.note, CommitPointer(serial=123, segment=segment))
    loop.call(disk.mark, mark := Mark(45, segment))
    assert disk.marked() == mark
    for content in each_bit_flipped((tmp_path / "head.json").read_bytes()):
        with pytest.raises(ValueError):
            CommitPointer.from_json(content)
    for content in each_bit_flipped((tmp_path / "mark.json").read_bytes()):
        (tmp_path / "mark.json").write_bytes(content)
        assert disk.marked() == Mark()


def test_no_flipped_bit_in_one_keepers_settled_file_keeps_the_run_from_starting(tmp_path):
    run = stored(Book(), tmp_path)
    settle(run, 0)
    path = run.keeper_directory(0) / SETTLED_FILE
    for content in each_bit_flipped(path.read_bytes()):
        path.write_bytes(content)
        check_settled(run)
    settle(run, 0)
    (tmp_path / "run.toml").write_text("[run]\nseed = 9")
    with pytest.raises(HeadraceError, match="began with seed"):
        check_settled(Run.open(tmp_path))


def test_a_note_from_before_there_were_checksums_is_read(loop, tmp_path):
    (tmp_path / "head.json").write_text('{"serial":9,"term":2,"keeper":0,"phase":"closed","attendance":""}')
    assert FileDisk(tmp_path, loop.host).noted() == CommitPointer(9, 2, 0, Phase.CLOSED)


@pytest.mark.parametrize("kind", KINDS)
def test_a_full_disk_fails_the_write_and_leaves_nothing(loop, disk, tmp_path, kind):
    file, data = new_file(kind)
    (tmp_path / kind / f"{file.name}{TEMPORARY}").symlink_to("/dev/full")
    assert loop.call(disk.write, file, data) is False
    assert listed(disk, tmp_path, kind) == os.listdir(tmp_path / kind) == []


def test_a_stuck_checkpoint_holds_up_neither_segments_nor_notes(loop, disk, tmp_path):
    checkpoint, data = new_file("checkpoint")
    pipe, results = tmp_path / "checkpoint" / f"{checkpoint.name}{TEMPORARY}", []
    os.mkfifo(pipe)  # opening it blocks until somebody reads
    disk.write(checkpoint, data, results.append)
    assert loop.call(disk.write, *new_file())
    assert loop.call(disk.note, CommitPointer())
    assert results == []
    pipe.read_bytes()
    loop.until(lambda: results)


@pytest.mark.parametrize("kind", KINDS)
def test_a_removal_follows_the_write_before_it(loop, disk, tmp_path, kind):
    (first, data), (second, more) = new_file(kind, number=1), new_file(kind, number=2)
    disk.write(first, data, lambda _: None)
    disk.remove(first)
    loop.call(disk.write, second, more)
    assert listed(disk, tmp_path, kind) == [second]
    assert os.listdir(tmp_path / kind) == [second.name]


def test_the_last_note_stays(loop, disk, tmp_path):
    results = []
    for serial in range(100):
        disk.note(CommitPointer(serial=serial), results.append)
    loop.until(lambda: len(results) == 100)
    assert all(results)
    assert disk.noted() is None
    assert FileDisk(tmp_path, loop.host).noted() == CommitPointer(serial=99)


@pytest.mark.parametrize("loss", [math.nan, math.inf, -math.inf])
def test_a_note_can_be_read_whatever_the_latest_loss(loop, disk, tmp_path, loss):
    pointer = CommitPointer(serial=7, decision=Decision(3, update=2**64 - 1, loss=loss))
    loop.call(disk.note, pointer)
    assert repr(FileDisk(tmp_path, loop.host).noted()) == repr(pointer)


@pytest.mark.parametrize("content", [b"", b'{"serial": 3', b'{"serial": "x"}', b'{"phase": "\xff"}'])
def test_a_damaged_note_is_no_note(loop, tmp_path, content):
    (tmp_path / "head.json").write_bytes(content)
    assert FileDisk(tmp_path, loop.host).noted() is None


def test_a_disk_is_failing_from_a_refused_write_or_note_until_the_next_that_works(loop, disk, tmp_path):
    file, data = new_file()
    for path, write in (
        (tmp_path / "segment" / file.name, lambda: loop.call(disk.write, file, data)),
        (tmp_path / "head.json", lambda: loop.call(disk.note, CommitPointer())),
    ):
        path.mkdir()
        assert not write() and disk.is_failing()
        path.rmdir()
        assert write() and not disk.is_failing()


def test_segments_that_come_while_one_is_being_synced_are_synced_together(loop, disk, monkeypatch):
    first, *others = files = [new_file(number=number) for number in range(1, 6)]
    together, results = threading.Barrier(len(others), timeout=60), []

    def fsync(file):
        if not isinstance(file, int) and first[0].name not in file.name:
            together.wait()

    monkeypatch.setattr(os, "fsync", fsync)
    for file, data in *files, others[0]:
        disk.write(file, data, results.append)
    loop.until(lambda: len(results) == 6)
    assert all(results) and all(np.array_equal(loop.call(disk.read, file), data) for file, data in files)
