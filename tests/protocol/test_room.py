"""Earlier checkpoints never cost a commit, and a full disk costs only those that it must (C3)."""

from contextlib import contextmanager

import pytest

from headrace.core.messages import Answer, WantSnapshot
from headrace.core.stored.checkpoints import best_first
from headrace.keeper.room import PATIENCE_S
from tests.protocol.script import KEEPERS, story
from tests.protocol.test_checkpoint_history import files_of, is_on_every_disk


@pytest.fixture(autouse=True)
def tiny_model(monkeypatch):
    monkeypatch.setattr("headrace.protocol.log.checkpoint_history.SPARE_BYTES", 0)
    monkeypatch.setattr("headrace.keeper.room.RECORDS_BYTES", 1)


@contextmanager
def with_history(count, **options):
    with story(homes=(0,), checkpoint_every_s=0.3, **options) as run:
        run.until("several are kept", lambda: len(run.pointer.history) >= count and is_on_every_disk(run), 20)
        yield run


def commit(run, count, within_s=30):
    goal = run.pointer.history[-1].number + count
    run.until("more are committed", lambda: run.pointer.history[-1].number >= goal, within_s)


def close_whole(run):
    run.close_and_audit()
    run.until("all have exited", lambda: all(run.site.posts[name].retired for name in KEEPERS), 30)
    assert is_on_every_disk(run)


@pytest.mark.parametrize("keepers", [3, 5])
def test_keepers_that_share_a_disk_leave_room_for_the_next_checkpoint_of_each(keepers):
    with with_history(2, keepers=keepers) as run:
        nbytes, disks = run.pointer.commit.file.nbytes, list(run.site.platters)
        for disk in disks:
            disk.room, disk.sharers = int(6.7 * keepers * nbytes), disks
        for _ in range(10):
            commit(run, 1)
            run.until("all have it", lambda: is_on_every_disk(run), 1)
            assert disks[0].free >= keepers * nbytes
        close_whole(run)
        assert len(files_of(run)) >= 4


@pytest.mark.parametrize("is_quota", [False, True], ids=["disk", "quota"])
@pytest.mark.parametrize("left", [1, -1], ids=["room for records", "none at all"])
@pytest.mark.parametrize("full", [(0, 1), (1, 2), (0, 1, 2)], ids=str)
def test_commits_go_on_when_other_files_fill_most_disks(full, left, is_quota):
    with with_history(8) as run:
        for disk in (run.site.platters[index] for index in full):
            disk.room, disk.is_quota = disk.taken + left, is_quota
        commit(run, 4, within_s=8 + PATIENCE_S * (left < 0))
        assert len(files_of(run)) >= 5
        run.close_and_audit()


def test_disks_that_are_full_for_a_moment_cost_no_checkpoint():
    with with_history(8) as run:
        before = files_of(run)
        for disk in run.site.platters:
            disk.room = disk.taken - 1
        run.wait(3)
        for disk in run.site.platters:
            disk.room = 0
        commit(run, 2)
        assert before < files_of(run)


@pytest.mark.parametrize("short", [1, 3], ids=["one disk", "all"])
def test_disks_that_are_nearly_full_thin_the_history_only_if_that_lasts(short, monkeypatch):
    with with_history(8) as run:
        spare = 100 * run.pointer.commit.file.nbytes
        monkeypatch.setattr("headrace.protocol.log.checkpoint_history.SPARE_BYTES", spare)
        for disk in run.site.platters[:short]:
            disk.room = spare
        run.wait(PATIENCE_S / 2)
        assert len(run.pointer.history) >= 8
        run.until("only one is left to go back to", lambda: len(run.pointer.history) == 2, PATIENCE_S)


def test_one_full_disk_costs_no_checkpoint():
    with with_history(8) as run:
        before, disk = files_of(run), run.standbys_disks[0]
        disk.room = disk.taken - 1
        commit(run, 5)
        assert before < files_of(run) and all(map(disk.holds, before))


def test_a_checkpoint_that_was_never_committed_does_not_keep_the_next_one_out():
    with with_history(1, waits={"checkpoint_history_mb": 0}) as run:
        leader = run.leader
        run.catch_swap(lambda pointer: pointer.commit != run.pointer.commit)
        run.kill(leader)
        for disk in run.site.platters:
            disk.room = int(2.5 * run.pointer.commit.file.nbytes)
        saving = run.hold(WantSnapshot)
        run.train(3, 20)
        saving.release()
        commit(run, 3)


def test_one_that_is_damaged_everywhere_is_not_the_best_until_a_copy_is_back():
    with story(homes=(0,), checkpoint_every_s=3, waits={"held_out_share": 0.3, "evaluate_every": 1}) as run:
        run.until("one is scored", lambda: len(run.pointer.history) > 2, 20)
        run.kill("trainer-0")  # so that the history stays as it is
        file = run.pointer.history[1].commit.file
        good = run.site.platters[0].files[file]

        def is_ranked():
            return file in [each.commit.file for each in best_first(run.pointer.history)]

        assert is_ranked()
        for disk in run.site.platters:
            disk.files[file] = b"rot"
        run.until("it is found out", lambda: not is_ranked(), 20)
        run.site.platters[0].files[file] = good
        run.until("it is back", is_ranked, 90)


def test_status_says_which_disks_hold_up_commits():
    with with_history(1) as run:
        for disk in run.site.platters[:2]:
            disk.room = run.pointer.commit.file.nbytes + 1
        run.next(Answer, lambda answer: answer.status.get("waiting_for"), within_s=20)
        assert run.waiting_for == "room for a commit: free some on the disk of keeper 0, 1"
        for disk in run.site.platters:
            disk.room = 0
        commit(run, 2)
        run.next(Answer, within_s=20)
        assert not run.waiting_for
