"""What a keeper concludes when no keeper can give it a checkpoint, and when it deletes the one before."""

from types import SimpleNamespace

import pytest

from headrace.core.stored.records import Commit, CommitPointer, FileRef
from headrace.storage.repair import CheckpointRepair


def pointer_at(version):
    return CommitPointer(
        serial=version, commit=Commit(FileRef("checkpoint", version, version, 8), version, 0.0)
    )


@pytest.mark.parametrize("superseded", [True, False])
def test_a_missing_checkpoint_is_an_error_only_while_it_is_the_latest(superseded, caplog):
    timers, reads = [], []
    host = SimpleNamespace(now=lambda: 1.0, after=lambda delay_s, action: timers.append(action))
    peers = SimpleNamespace(pointer=pointer_at(1), noted=pointer_at(1), confirmed=True)
    files = SimpleNamespace(keep=lambda *asked: reads.append(asked), is_collecting=lambda file: False)
    blobs = SimpleNamespace(checkpoints=files)
    repair = CheckpointRepair(host, SimpleNamespace(checkpoints=list), peers, blobs)
    first, done = reads.pop()
    if superseded:  # while a slow disk was reading, and so the other keepers have deleted their copies
        peers.pointer = pointer_at(2)
    done(False, True, False)
    assert ("No keeper has a good copy" in caplog.text) is not superseded
    assert repair.ruined == (None if superseded else first)
    timers.pop()()
    assert [file for file, _ in reads] == [peers.pointer.commit.file]


@pytest.mark.parametrize("obstacle", ["on no keeper", "disk full", "not confirmed", "not noted"])
def test_a_checkpoint_is_deleted_only_once_a_confirmed_successor_is_on_this_disk(obstacle):
    timers, reads, removed, old = [], [], [], pointer_at(1).commit.file
    host = SimpleNamespace(now=lambda: 1.0, after=lambda delay_s, action: timers.append(action))
    noted = pointer_at(1 if obstacle == "not noted" else 2)
    peers = SimpleNamespace(pointer=pointer_at(2), noted=noted, confirmed=obstacle != "not confirmed")
    files = SimpleNamespace(keep=lambda file, done: reads.append(done), is_collecting=lambda file: False)
    disk = SimpleNamespace(checkpoints=lambda: [old], remove=removed.append)
    repair = CheckpointRepair(host, disk, peers, SimpleNamespace(checkpoints=files))
    found, stored = obstacle != "on no keeper", obstacle not in ("on no keeper", "disk full")
    reads.pop()(found, not found, stored)
    timers.pop()()
    assert removed == [] and repair.caught_up is stored

    peers.noted, peers.confirmed, host.now = pointer_at(2), True, lambda: 10.0
    timers.pop()()
    reads.pop()(True, False, True)
    assert set(removed) == {old}


def test_a_pointer_is_reached_with_a_good_copy_of_its_checkpoint_or_of_a_later_one():
    reads = []
    host = SimpleNamespace(now=lambda: 1.0, after=lambda delay_s, action: None)
    peers = SimpleNamespace(pointer=pointer_at(2), noted=pointer_at(2), confirmed=True)
    files = SimpleNamespace(keep=lambda file, done: reads.append(done), is_collecting=lambda file: False)
    repair = CheckpointRepair(
        host, SimpleNamespace(checkpoints=list), peers, SimpleNamespace(checkpoints=files)
    )
    assert repair.has_reached(CommitPointer()) and not repair.has_reached(pointer_at(1))
    reads.pop()(True, False, True)
    assert [repair.has_reached(pointer_at(version)) for version in (1, 2, 3)] == [True, True, False]
