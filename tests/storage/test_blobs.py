import gc
import weakref
from types import SimpleNamespace

import numpy as np

from headrace.core.stored.records import FileRef
from headrace.storage.blobs import BlobStore


def test_a_stored_file_is_let_go_without_the_cycle_collector():
    due, stored = [], []
    host = SimpleNamespace(after=lambda delay_s, action: due.append(action))
    disk = SimpleNamespace(write=lambda file, data, done: due.append(lambda: done(True)), remove=None)
    blobs = BlobStore(host, disk, SimpleNamespace(index=0, copies=1, fresh=dict))
    data = np.zeros(8, np.uint8)
    held = weakref.ref(data)
    gc.disable()
    try:
        blobs.put(FileRef("checkpoint", 1, 1, 8), data, lambda: stored.append(True), lambda: False)
        del data
        while due:
            due.pop()()
        assert stored == [True]
        assert held() is None
    finally:
        gc.enable()


def test_reading_a_file_leaves_nothing_for_the_cycle_collector():
    got = []
    disk = SimpleNamespace(read=lambda file, done: done(None), remove=None)
    blobs = BlobStore(None, disk, SimpleNamespace(others={}, fresh=dict))

    def done(data, denied):
        got.append((data, denied))

    held = weakref.ref(done)
    gc.disable()
    try:
        blobs.get(FileRef("segment", 1, 1, 8), done)
        del done
        assert got == [(None, True)]
        assert held() is None
    finally:
        gc.enable()
