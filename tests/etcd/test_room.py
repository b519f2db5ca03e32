"""What a keeper gives up when its disk has no room, and how it and a save notice that."""

import errno
import io
import os
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from headrace.core.messages import DiskRoom, DiskSpace, Heartbeat
from headrace.core.settings.config import MB
from headrace.core.stored.records import CommitPointer, Evaluated, FileRef, KeptCheckpoint, Phase
from headrace.keeper.room import PATIENCE_S, RoomMaker
from headrace.protocol.log.peers import HeartbeatHeard, Peers
from headrace.storage import space
from tests.protocol.test_checkpoint_history import commit_of

BEST = 2


class LoneKeeper:
    """Its disk and its peers. It has versions 1 to 6, of a megabyte each."""

    confirmed = True

    def __init__(self, phase=Phase.RUNNING):
        kept = [KeptCheckpoint(commit_of(n), n, score=Evaluated(n, 8, abs(n - BEST))) for n in range(1, 7)]
        kept[0] = replace(kept[0], held_for="score")
        self.pointer = self.noted = CommitPointer(commit=kept[-1].commit, history=tuple(kept), phase=phase)
        self.machine, self.files = Peers(1, 0, self.pointer), [each.commit.file for each in kept]
        self.now, self.shortfalls = 0.0, {}
        self.remove, self.checkpoints, self.space = self.files.remove, self.files.copy, lambda: None
        self.clock, self.take_shortfalls = lambda: self.now, lambda: self.shortfalls
        self.is_failing = lambda: "records" in self.shortfalls
        self.step = lambda event: self.machine.step(event, self.now)
        self.look_after_save = lambda: None
        self._maker = RoomMaker(self, self)

    def lacks(self, want, nbytes, seconds=1):
        self.shortfalls = {want: nbytes}
        for _ in range(int(seconds)):
            self.now += 1
            self._maker.tick()
        return set(self.machine.rooms(self.now)[0].gives_up)


LARGER = FileRef("checkpoint", 7, 7, 20 * MB)


@pytest.mark.parametrize(
    ("lacking_mb", "seconds", "left"),
    [(3, 2, {1, BEST}), (4, 2, {BEST}), (5, 2, {1, 2, 3, 4, 5}), (5, 15, set()), (6, 60, {1, 2, 3, 4, 5})],
    ids=["enough", "one being scored", "not the best at once", "the best at last", "none in vain"],
)
def test_only_what_a_checkpoint_needs_is_given_up(lacking_mb, seconds, left):
    keeper = LoneKeeper()
    assert {1, 2, 3, 4, 5} - keeper.lacks(LARGER, lacking_mb * MB, seconds) == left
    assert len(keeper.files) == 6  # they are still listed


@pytest.mark.parametrize(("size_mb", "has_next", "count"), [(5, False, 2), (20, False, 0), (20, True, 1)])
def test_keepers_on_one_disk_make_room_for_two_copies_or_none(size_mb, has_next, count):
    keeper, shared = LoneKeeper(), DiskSpace(6 * MB, 0, 7)
    keeper.machine, keeper.space = Peers(3, 0, keeper.pointer), lambda: shared
    keeper.lacks("save", 1)
    for _ in range(15):
        for other, has in (1, False), (2, has_next):
            beat = Heartbeat(other, False, keeper.pointer, 0, room=DiskRoom(shared, not has, has_next=has))
            keeper.machine.step(HeartbeatHeard(beat, False), keeper.now + 1)
        given_up = keeper.lacks(replace(LARGER, nbytes=size_mb * MB), MB)
    assert len(given_up) == count and keeper.machine.collectors(keeper.now) == [0, 1 + has_next]


def test_nothing_gives_way_to_an_earlier_checkpoint():
    assert not LoneKeeper().lacks(commit_of(3).file, MB, 60)


def test_all_but_the_best_give_way_to_a_save():
    assert LoneKeeper(Phase.CLOSING).lacks("save", 32 * MB, 60) == {1, 3, 4, 5}


def test_a_disk_that_stays_full_whatever_is_deleted_loses_them_slowly_and_never_the_best(monkeypatch):
    monkeypatch.setattr("headrace.keeper.room.RECORDS_BYTES", 1)
    (keeper := LoneKeeper()).lacks("records", 1, PATIENCE_S - 1)
    assert len(keeper.files) == 6
    keeper.lacks("records", 1, PATIENCE_S - 1)
    assert len(keeper.files) == 5
    keeper.lacks("records", 1, 600)
    assert [file.number for file in keeper.files] == [BEST, 6]


@pytest.fixture
def figures(monkeypatch):
    figures = SimpleNamespace(f_blocks=1000, f_bavail=0, f_bfree=0, f_frsize=MB, f_fsid=7)
    monkeypatch.setattr(os, "statvfs", lambda _: figures)
    return figures


def test_a_quota_counts_though_the_file_system_has_room(tmp_path, figures):
    figures.f_bavail = figures.f_bfree = 500
    (gauge := space.SpaceGauge(tmp_path)).note_error(LARGER, 3 * MB, OSError(errno.EDQUOT, "quota"))
    assert gauge.take_shortfalls() == {LARGER: 3 * MB} and gauge.space.free_bytes == 0


def test_a_keeper_makes_room_only_for_a_save_that_is_under_way_on_its_disk(tmp_path, figures):
    (saves := tmp_path / "saves").mkdir()
    assert not space.lacked_by_save(saves, tmp_path)
    (saves / "a.partial").touch()
    assert space.lacked_by_save(saves, tmp_path)
    figures.f_bavail = figures.f_bfree = 500
    assert not space.lacked_by_save(saves, tmp_path)


@pytest.mark.parametrize("room_comes", [True, False])
def test_a_save_waits_for_room_and_goes_on_if_none_comes(tmp_path, figures, monkeypatch, room_comes):
    def sleep(seconds):
        waits.append(seconds)
        figures.f_bavail = figures.f_bfree = 500 * room_comes

    waits, data = [], os.urandom(3 * space.LOOK_EVERY_BYTES)
    monkeypatch.setattr(space, "time", SimpleNamespace(sleep=sleep, monotonic=lambda: sum(waits)))
    with io.BufferedWriter(space.PatientFile(tmp_path / "save", 3.0)) as file:
        file.write(data)
    assert (tmp_path / "save").read_bytes() == data
    assert sum(waits) == pytest.approx(space.RETRY_S if room_comes else 3.0, rel=0.05)
