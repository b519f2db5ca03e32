"""Checkpoints between real disks, over real links."""

import errno
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.columns import checksum
from headrace.core.host import Receiver
from headrace.core.messages import Collect
from headrace.core.stored.records import FileRef
from headrace.storage.blobs import CheckpointFiles
from headrace.storage.disk import FileDisk
from tests.transport.conftest import host  # noqa: F401
from tests.transport.rig import ANY_PORT, until

DATA = np.arange(3_000_001).view(np.uint8)
FILE = FileRef("checkpoint", 1, checksum(DATA), len(DATA))


class Keeper(Receiver):
    def __init__(self, world, directory, content=None, peers=()):
        self.disk, self.folder = FileDisk(directory, world), directory / "checkpoint"
        if content is not None:
            (self.folder / FILE.name).write_bytes(content)
        others = {number: peer.address for number, peer in enumerate(peers)}
        self.files = CheckpointFiles(world, self.disk, SimpleNamespace(others=others, fresh=lambda: others))
        self.address = world.listen(ANY_PORT, self, limit=8)

    def on_message(self, link, message, payload):
        self.files.serve(link, message, payload)


def rotten():
    data = DATA.copy()
    data[len(data) // 2] ^= 1
    return data


def test_a_damaged_copy_is_replaced_from_a_good_peer_and_never_held_whole(host, tmp_path):  # noqa: F811
    peers = [Keeper(host, tmp_path / "good", DATA), Keeper(host, tmp_path / "bad", rotten())]
    keeper, found = Keeper(host, tmp_path / "own", rotten(), peers), []
    tracemalloc.start()
    try:
        keeper.files.find(FILE, lambda *answer: found.append(answer))
        until(host, lambda: found)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert found == [(True, False)] and peak_bytes < len(DATA) / 2
    assert [path.read_bytes() == DATA.tobytes() for path in keeper.folder.iterdir()] == [True]
    assert keeper.disk.checkpoints() == [FILE]


def test_a_checkpoint_is_ruined_only_if_every_keeper_lacks_it_or_has_a_wrong_one(host, tmp_path):  # noqa: F811
    peers = [Keeper(host, tmp_path / "short", DATA[:-1]), Keeper(host, tmp_path / "bad", rotten())]
    found = []
    Keeper(host, tmp_path / "own", None, peers).files.find(FILE, lambda *answer: found.append(answer))
    down = [peers[0], SimpleNamespace(address="127.0.0.1:1")]
    until(host, lambda: found)
    Keeper(host, tmp_path / "other", None, down).files.find(FILE, lambda *answer: found.append(answer))
    until(host, lambda: len(found) == 2)
    assert found == [(False, True), (False, False)]


@pytest.mark.parametrize("same", [True, False])
def test_shares_of_two_different_files_are_never_stored_as_one(host, tmp_path, same):  # noqa: F811
    sources = [Keeper(host, tmp_path / "a", DATA), Keeper(host, tmp_path / "b", DATA if same else ~DATA)]
    keeper, synced = Keeper(host, tmp_path / "own"), []
    keeper.files.collect(Collect(FILE, [(source.address, 0) for source in sources]), synced.append)
    until(host, lambda: synced and not list(keeper.folder.glob("*.partial")))
    assert synced == [same] and [path.name for path in keeper.folder.iterdir()] == [FILE.name] * same


def test_a_file_that_could_not_be_read_for_a_moment_stays_in_its_place(host, tmp_path, monkeypatch):  # noqa: F811
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    keeper, answers = Keeper(host, tmp_path, DATA), []
    with monkeypatch.context() as patch:
        patch.setattr("headrace.storage.disk._checksum_of", fail)
        keeper.disk.verify(FILE, answers.append)
        until(host, lambda: answers)
    monkeypatch.setattr("os.fsync", fail)
    keeper.disk.write(FILE, DATA, answers.append)
    until(host, lambda: len(answers) == 2)
    assert answers == [False, False] and (keeper.folder / FILE.name).exists()
