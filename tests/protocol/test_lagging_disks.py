"""The leader's disk is ahead of the other keepers' (C3, I12, I15). What is on one disk may yet be lost."""

from headrace.core.messages import Committed, FileChunk, Load, Unavailable
from tests.protocol.script import Run, story


def commit_that_only_the_leaders_disk_leads_to(run: Run) -> None:
    run.leave("trainer-0")
    swap = run.catch_swap(lambda pointer: pointer.commit != run.pointer.commit)
    for disk in run.standbys_disks:
        disk.full = 1
    swap.release()
    run.wait(0.3)
    assert run.committed == run.version


def test_a_commit_is_not_shown_until_a_second_disk_leads_to_it():
    with story(homes=(0,)) as run:
        commit_that_only_the_leaders_disk_leads_to(run)
        assert run.assignment.recovery.committed == 0
        run.standbys_disks[0].full = 0
        assert run.next(Committed).message.version == run.committed


def test_a_joiner_meanwhile_loads_that_commit_and_not_the_one_that_is_shown():
    """Seed 425 found the older checkpoint being offered as the current version."""
    with story(homes=(0,)) as run:
        commit_that_only_the_leaders_disk_leads_to(run)
        run.restart("trainer-0")
        assert run.next(Load).message.version == run.committed
        run.train(2)


def test_a_segment_is_not_named_until_a_second_disk_has_it():
    with story() as run:
        run.hold(FileChunk, lambda chunk: chunk.file.kind == "segment")
        run.wait(0.1)
        named = run.pointer.segment
        run.train(10)
        assert run.pointer.segment == named


def test_a_version_whose_receipts_are_too_large_for_etcd_waits_for_their_segment():
    with story(homes=(0, 1, 2, 3), batch=64, put_samples=400, block_samples=2) as run:
        run.until("receipts go ahead", lambda: not run.site.truth.decided[run.version].partials[0].receipt)
        segments, version = run.hold(FileChunk, lambda chunk: chunk.file.kind == "segment"), run.version
        run.wait(0.5)
        assert run.version == version
        segments.release()
        run.train(1)


def test_three_of_five_keepers_go_on_without_the_two_whose_disks_were_ahead():
    with story(homes=(0,), keepers=5, checkpoint_every_s=0.5) as run:
        behind = run.standbys_disks[1:]
        ahead = [f"keeper-{index}" for index, disk in enumerate(run.site.platters) if disk not in behind]
        for disk in behind:
            disk.full = 1
        run.wait(2.0)
        run.kill(*ahead)
        for disk in behind:
            disk.full = 0
        run.restart("stager-0", "trainer-0")
        run.train(3, within_s=30.0)
        assert run.restores


def test_a_new_leader_that_no_disk_lets_begin_says_so():
    with story(homes=(0,)) as run:
        commit_that_only_the_leaders_disk_leads_to(run)
        run.kill(run.leader)
        run.next(Unavailable, lambda answer: "make room" in answer.waiting, within_s=20.0)
