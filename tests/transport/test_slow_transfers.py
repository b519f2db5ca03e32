"""A file gets through a link that is slower than any deadline allows for, but a dead link is given up."""

from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.columns import checksum
from headrace.core.host import Receiver
from headrace.core.messages import FileChunk, Stored
from headrace.core.stored.records import FileRef
from headrace.core.transfer import files
from headrace.storage.blobs import BlobStore, FileUpload, IdleLinks
from tests.transport.rig import ANY_PORT, until

CHUNKS, GAP_S = 16, 0.1
DATA = np.arange(CHUNKS * files.CHUNK_BYTES // 8).view(np.uint8)
FILE = FileRef("checkpoint", 1, checksum(DATA), len(DATA))


@pytest.fixture(autouse=True)
def short_patience(monkeypatch):
    monkeypatch.setattr(files, "SILENCE_S", CHUNKS * GAP_S / 2)
    monkeypatch.setattr(files, "SLOWEST_BYTES_PER_S", float("inf"))


class SlowGiver(Receiver):
    def __init__(self, host, chunks):
        self._host, self._chunks = host, chunks

    def on_message(self, link, message, payload):
        for n, chunk in enumerate(np.split(DATA, CHUNKS)[: self._chunks]):
            sent = FileChunk(checksum(chunk), FILE, n * len(chunk)), chunk
            self._host.after(n * GAP_S, lambda sent=sent: link.send(*sent))


class SlowTaker(Receiver):
    def __init__(self, host):
        self._host, self.taken, self.hung_up = host, 0, False

    def on_down(self, link):
        self.hung_up = True

    def on_message(self, link, message, payload):
        self.taken += len(payload)
        if message.offset + len(payload) == FILE.nbytes:
            return link.send(Stored(FILE))
        link.hold(True)
        self._host.after(GAP_S, lambda: link.hold(False))


@pytest.mark.parametrize("chunks", [CHUNKS, 2])
def test_a_download_goes_on_for_as_long_as_it_moves(host, chunks):
    got = []
    address = host.listen(ANY_PORT, SlowGiver(host, chunks), limit=4)
    files.Download(host, address, FILE, lambda data, denied: got.append(data))
    until(host, lambda: got)
    assert np.array_equal(got[0], DATA) if chunks == CHUNKS else got[0] is None


def test_an_upload_does_too(host):
    stored = []
    FileUpload(host, IdleLinks(), host.listen(ANY_PORT, SlowTaker(host), limit=4), FILE, DATA, stored.append)
    until(host, lambda: stored)
    assert stored == [True]


def test_uploads_share_a_link_until_it_breaks(host):
    class Taker(Receiver):
        def on_message(self, link, message, payload):
            links.append(link)
            link.send(Stored(message.file))

    def upload():
        stored, data = [], DATA[:16]
        FileUpload(host, idle, address, FileRef("segment", 1, checksum(data), 16), data, stored.append)
        until(host, lambda: stored)
        return stored[0]

    links, idle, address = [], IdleLinks(), host.listen(ANY_PORT, Taker(), limit=4)
    assert upload() and upload() and links[0] is links[1]
    links[0].close()
    assert upload() or upload()  # the first may be too soon to know
    assert links[-1] is not links[0]


def test_a_copy_that_is_no_longer_needed_is_given_up_though_it_moves(host):
    """Or each checkpoint would stay in memory, queued behind the last, for as long as one keeper is slow."""
    slow, stored = SlowTaker(host), []
    keepers = {1: host.listen(ANY_PORT, slow, limit=4)}
    disk = SimpleNamespace(write=lambda file, data, done: host.after(0, lambda: done(True)), remove=None)
    blobs = BlobStore(host, disk, SimpleNamespace(index=0, copies=1, fresh=lambda: keepers))
    blobs.put(FILE, DATA, lambda: stored.append(True), lambda: False)
    until(host, lambda: slow.hung_up)
    assert stored == [True] and slow.taken < FILE.nbytes
