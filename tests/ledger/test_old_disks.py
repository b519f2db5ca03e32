"""Which keepers' directories count as witnesses that a run has got no further, and for which run."""

import os
import shutil
import subprocess
from contextlib import nullcontext
from types import SimpleNamespace

import msgspec
import pytest

import headrace
from headrace.client import client
from headrace.client.close_detector import last_close
from headrace.core.errors import INCOMPLETE
from headrace.core.settings.run import Run, locked, settle
from headrace.core.stored.records import CommitPointer, Phase
from headrace.keeper import service
from headrace.launch.move import move_keepers, note_begun
from headrace.launch.rundir import create_run, free_keepers
from headrace.ledger import source
from headrace.ledger.source import Source
from headrace.storage.copies import note_home
from headrace.storage.etcd import custody
from headrace.storage.etcd.wal import LogExtent
from headrace.storage.identity import high_water, note_high_water, record_identity, unused_mark, was_founded
from headrace.transport.keepers import Replies
from tests.ledger.book import Book, span

NOBODY = Replies(None, [])
KEEPERS = ["127.0.0.1:1", "127.0.0.1:11", "127.0.0.1:21"]  # never dialled


@pytest.fixture
def run(tmp_path, monkeypatch):
    for module in client, source:
        monkeypatch.setattr(module, "ask", lambda *_: NOBODY)
    monkeypatch.setattr(client, "GIVE_UP_S", 0.0)
    create_run(tmp_path, {"run": {"keepers": KEEPERS}, "training": {"held_out_share": 0.1}})
    return Run.open(tmp_path)


def closed_on(run, *keepers):
    book = Book().update(span(0, 2)).commit().turn(Phase.CLOSED)
    for index in keepers:
        book.store(run.keeper_directory(index))
        note_home(run.keeper_directory(index))
    return book


def replace_by_a_copy(directory):
    shutil.copytree(directory.rename(directory.with_suffix(".old")), directory)


@pytest.mark.parametrize("keepers", [(2,), (1, 2)])
def test_stop_and_an_unconfirmed_keeper_believe_a_close_only_where_a_reader_would(run, keepers):
    keeper = SimpleNamespace(is_current=False, incomplete=False, pointer=closed_on(run, *keepers).pointer())
    if len(keepers) == 2:
        assert headrace.stop(run.directory) == 1 and not service._why_not_done(run, 2, keeper)
        return
    assert "cannot tell whether the run has gone on" in service._why_not_done(run, 2, keeper)
    with pytest.raises(headrace.HeadraceError, match="may not be its end"):
        headrace.stop(run.directory)


def test_a_keeper_that_a_move_left_out_takes_nothing_from_the_count(run):
    closed_on(run, 0, 1)
    run.keeper_directory(2).mkdir()
    unused_mark(run, 2).touch()
    assert not Source(run, NOBODY).doubts()


def test_a_copy_on_which_a_keeper_has_started_counts_only_once_that_has_caught_up(run):
    closed_on(run, 0, 2)
    replace_by_a_copy(run.keeper_directory(0))
    note_home(run.keeper_directory(0))
    assert "has yet to catch up" in Source(run, NOBODY).doubts()[0]
    note_home(run.keeper_directory(0), has_caught_up=True)
    assert not Source(run, NOBODY).doubts()


def test_chmod_does_not_make_an_old_copy_new(run):
    book, copy = closed_on(run, 0, 2), run.keeper_directory(0) / "head.json"
    replace_by_a_copy(copy.parent)
    if subprocess.check_output(["stat", "--format=%W", copy]).strip() == b"0":
        pytest.skip("this file system does not say when a file was made")
    while (run.keeper_directory(2) / "head.json").stat().st_mtime <= copy.stat().st_ctime:
        book.turn(Phase.RUNNING).update().store(run.keeper_directory(2))
    os.chmod(copy, 0o600)
    assert "made before the run went on" in Source(run, NOBODY).doubts()[0]


def test_a_close_that_was_not_counted_does_not_vouch_for_a_lone_directory(run):
    closed_on(run, 0)
    head = run.keeper_directory(0) / "head.json"
    head.write_bytes(msgspec.structs.replace(CommitPointer.from_json(head.read_bytes()), closes=0).to_json())
    for close in None, 0:
        with pytest.raises(headrace.HeadraceError, match="--at-hand"):
            Source.with_records(run, close=close)
    assert Source.with_records(run, at_hand=True, close=0).doubts()


def test_a_reader_of_one_close_is_never_given_a_later_checkpoint(run):
    book = closed_on(run, 0, 1, 2)
    reader = Source.with_records(run, close=1)
    book.turn(Phase.RUNNING).update().commit(weights=b"later")
    for index in range(3):
        book.store(run.keeper_directory(index))
        (run.keeper_directory(index) / "checkpoint" / reader.pointer.commit.file.name).unlink()
    with pytest.raises(source.MissingFile):
        reader.checkpoint(reader.pointer.commit)


def test_the_marks_of_an_earlier_run_at_the_same_path_bind_nobody(run):
    note_high_water(run, 0, closed_on(run).pointer())
    note_begun(run)
    assert was_founded(run) and high_water(run).serial
    (run.directory / "run.toml").write_text(f"run.id = {run.config.run.id ^ 1}")
    later = Run.open(run.directory)
    assert not was_founded(later) and not high_water(later).serial


class FirstSettings(msgspec.Struct):
    """settled.json as the first two releases read it. They go on if it is as in run.toml, or is damaged."""

    seed: int
    held_out_share: float


def test_an_upgraded_run_keeps_the_first_releases_out_and_its_draw_through_damage(run):
    closed_on(run, 0)
    (note := run.keeper_directory(0) / "settled.json").write_text('{"seed":0,"held_out_share":0.1}')
    for _ in "upgraded", "damaged":
        opened = Run.open(run.directory)
        assert opened.config.training.held_out_draw == "rank"
        record_identity(opened, 0)
        settle(opened, 0)
        assert msgspec.json.decode(note.read_bytes(), type=FirstSettings) == FirstSettings(-1, -1.0)
        note.write_bytes(b"rot")


def test_directories_that_were_written_for_other_hosts_were_left_behind_by_a_move(run):
    closed_on(run, 0, 1, 2)
    for index in range(3):
        record_identity(run, index)
    settings = run.directory / "run.toml"
    settings.write_text(settings.read_text().replace("127.0.0.1", "127.0.0.2"))
    assert headrace.status(run.directory)["may_be_behind"]
    with pytest.raises(headrace.HeadraceError, match="since `headrace move`"):
        headrace.Ledger.open(run.directory)
    assert headrace.Ledger.open(run.directory, close=1).caveats == []


def test_a_backup_that_is_put_into_its_own_directory_is_a_copy_too(run):
    closed_on(run, 0, 2)
    head = run.keeper_directory(0) / "head.json"
    backup, written_at = head.read_bytes(), head.stat().st_mtime - 60
    head.unlink()
    head.write_bytes(backup)
    for file in head, head.with_name("home"):
        os.utime(file, (written_at, written_at))
    note_home(run.keeper_directory(0))
    assert "has yet to catch up" in Source(run, NOBODY).doubts()[0]
    note_home(run.keeper_directory(0), has_caught_up=True)
    note_home(run.keeper_directory(0))
    assert not Source(run, NOBODY).doubts()


@pytest.mark.parametrize("is_started", [False, True])
def test_so_is_one_that_is_copied_over_it_without_its_times(run, is_started):
    closed_on(run, 0, 2)
    for file in (directory := run.keeper_directory(0)).iterdir():
        os.utime(file, (copied_at := file.stat().st_mtime + 60, copied_at))
    if is_started:
        note_home(directory)
    assert "has yet to catch up" in Source(run, NOBODY).doubts()[0]
    note_home(directory, has_caught_up=True)
    assert not Source(run, NOBODY).doubts()


def test_a_move_that_changes_only_ports_leaves_a_copy_behind_too(tmp_path):
    with headrace.LocalRun(former := tmp_path / "former"):
        headrace.stop(former)
    shutil.copytree(former, moved := tmp_path / "moved")
    with free_keepers(3) as free:
        move_keepers(
            run := Run.open(moved), [each for each in free if each not in run.config.run.keepers][:1]
        )
    shutil.copy(moved / "run.toml", former)
    with pytest.raises(headrace.HeadraceError, match="since `headrace move`"):
        headrace.Ledger.open(former)


@pytest.mark.parametrize("but", [None, "it knows", "it has gone on", "it came later", "another is up"])
def test_a_keeper_ends_once_the_disks_show_that_the_others_closed_and_left_without_it(run, but):
    looks = []
    world = SimpleNamespace(
        in_thread=lambda work, done: done(work()), after=lambda _, look: looks.append(look)
    )
    keeper = SimpleNamespace(pointer=CommitPointer())
    if but == "it came later":
        closed_on(run, 0, 1)
    service._exit_after_a_missed_close(run, 2, world, keeper, last_close(run))
    closed = closed_on(run, 0, 1).pointer() if but != "it came later" else None
    if but in ("it knows", "it has gone on"):
        keeper.pointer = closed if but == "it knows" else CommitPointer(serial=closed.serial + 1)
    with locked(run.keeper_lock(0 if but == "another is up" else 2), ""):
        with nullcontext() if but else pytest.raises(SystemExit, match=str(INCOMPLETE)):
            looks.pop()()
        assert len(looks) == bool(but)


@pytest.mark.parametrize("resume", [None, "an earlier close", "this close"])
def test_a_keeper_that_was_down_at_the_close_waits_only_a_while_unless_it_is_to_resume(run, resume):
    looks = []
    world = SimpleNamespace(
        in_thread=lambda work, done: done(work()), after=lambda _, look: looks.append(look)
    )
    close = closed_on(run, 0, 1).pointer().close
    number = resume and close - (resume != "this close")
    keeper = SimpleNamespace(pointer=CommitPointer())
    service._exit_after_a_missed_close(run, 2, world, keeper, last_close(run), number)
    for _ in range(int(service.FIRST_READER_S) - 1):
        looks.pop()()
    with nullcontext() if resume == "this close" else pytest.raises(SystemExit, match=str(INCOMPLETE)):
        looks.pop()()


@pytest.mark.parametrize(("in_sight", "is_doubted"), [((0, 2), True), ((0, 1, 2), False)])
def test_a_volume_that_went_back_to_a_snapshot_is_no_witness(run, monkeypatch, in_sight, is_doubted):
    closed_on(run, *in_sight)
    assert not Source(run, NOBODY).doubts()
    monkeypatch.setattr(source, "rolled_back", lambda _: {0})
    assert bool(Source(run, NOBODY).doubts()) is is_doubted


@pytest.mark.parametrize(
    ("in_sight", "boot", "is_doubted"),
    [((0, 2), "earlier", True), ((0, 2), custody._boot(), False), ((0, 1, 2), "earlier", False)],
    ids=["after a reboot", "in the same boot", "with all in sight"],
)
def test_two_directories_of_a_crashed_run_may_be_an_old_image_and_a_laggard(run, in_sight, boot, is_doubted):
    book = Book().update(span(0, 2)).commit()
    for index in in_sight:
        book.store(directory := run.keeper_directory(index))
        note = custody.CustodyNote(index, 1, boot, (0, 0), 0, LogExtent())
        (directory / "etcd.custody").write_bytes(custody._sealed(note))
    with pytest.raises(headrace.HeadraceError, match=r"snapshot.*--at-hand") if is_doubted else nullcontext():
        Source.with_records(run)
    assert Source.with_records(run, at_hand=True).pointer.commit
