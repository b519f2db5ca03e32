import os
import queue
import threading
import time
from pathlib import Path

import numpy as np
import pytest

from headrace.wire.memory import RAM_BYTES, Arena, ArenaView

VIEWS = {
    "slice of a slice": lambda array: array[32:][32:],
    "other dtype": lambda array: array.view(np.float32).reshape(-1, 4)[4:],
    "frombuffer": lambda array: np.frombuffer(array, np.uint32, 2, 64),
    "through a memoryview": lambda array: np.asarray(memoryview(array)[64:]),
}


@pytest.mark.parametrize("make_view", VIEWS.values(), ids=VIEWS)
def test_a_piece_is_held_until_its_last_view_is_gone(make_view):
    arena = Arena()
    array = arena.take(1024)
    offset, view = arena.locate(array), make_view(array)
    del array
    assert arena.locate(view) == offset + 64
    assert arena.locate(arena.take(1024)) != offset
    del view
    assert arena.in_use == 0 and arena.locate(arena.take(1024)) == offset


def test_pieces_dropped_on_another_thread_are_never_handed_out_twice():
    arena, arrays, intact = Arena(), queue.Queue(50), []

    def drop():
        for n in range(5000):
            intact.append(bool((arrays.get() == n % 251).all()))

    thread = threading.Thread(target=drop)
    thread.start()
    for n in range(5000):
        array = arena.take(n * 37 % 3000)
        assert arena.locate(array) % 64 == 0
        array[:] = n % 251
        arrays.put(array)
    del array
    thread.join()
    assert intact == [True] * 5000 and arena.in_use == 0


def test_the_file_is_sparse_private_sealed_and_left_out_of_core_dumps():
    arena = Arena()
    array = arena.take(1 << 20)
    array[:] = 9
    view = ArenaView(arena.fd)
    assert len(view.data) == RAM_BYTES and view.data[arena.locate(array) + 5] == 9
    stat = os.fstat(arena.fd)
    assert stat.st_blocks * 512 <= 4 << 20 and not stat.st_mode & 0o077
    with pytest.raises(PermissionError):
        os.ftruncate(arena.fd, 0)
    mappings = Path("/proc/self/smaps").read_text().split("headrace-arena")[1:]
    assert len(mappings) >= 2
    assert all("dd" in mapping.split("VmFlags:")[1].splitlines()[0].split() for mapping in mappings)


def test_foreign_arrays_and_impossible_sizes_raise():
    arena = Arena()
    with pytest.raises(ValueError, match="not in shared memory"):
        arena.locate(np.zeros(8))
    with pytest.raises(MemoryError):
        arena.take(RAM_BYTES + 1)


def test_warming_makes_pages_resident_and_changes_none():
    arena = Arena()
    array = arena.take(4096)
    array[:] = 7
    arena.warm(8 << 20)
    give_up_at = time.monotonic() + 60
    while (resident := 512 * os.fstat(arena.fd).st_blocks) < 8 << 20 and time.monotonic() < give_up_at:
        time.sleep(0.01)
    assert resident == 8 << 20
    assert (array == 7).all()
