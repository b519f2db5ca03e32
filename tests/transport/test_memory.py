import gc
import os
import queue
import threading
import time
from collections import deque
from pathlib import Path
from random import Random

import numpy as np
import pytest

from headrace.core.host import IDLE_AGES
from headrace.transport.memory import GRAIN_BYTES, RAM_BYTES, SHED_BYTES, Arena, ArenaView

MIB = 1 << 20
VIEWS = {
    "slice of a slice": lambda array: array[32:][32:],
    "other dtype": lambda array: array.view(np.float32).reshape(-1, 4)[4:],
    "frombuffer": lambda array: np.frombuffer(array, np.uint32, 2, 64),
    "through a memoryview": lambda array: np.asarray(memoryview(array)[64:]),
}


def test_pieces_give_pythons_collector_nothing_to_walk():
    arena = Arena()
    gc.collect()
    before = len(gc.get_objects())
    pieces = [arena.take(16) for _ in range(5000)]
    assert len(gc.get_objects()) - before < len(pieces) / 4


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


def test_what_was_in_use_at_a_freeze_is_untouched_until_the_thaw():
    arena = Arena()
    seen, pieces = ArenaView(arena.fd).data, [arena.take(MIB), arena.slot(MIB), arena.file(32 * MIB)]
    places = [arena.locate(each) for each in pieces]
    for each in pieces:
        each[:MIB] = 7
    arena.freeze()
    del pieces, each
    for _ in range(IDLE_AGES + 3):
        arena.take(MIB)[:] = arena.slot(MIB)[:] = 1
        arena.age()
        arena.shed()
    assert all((seen[at : at + MIB] == 7).all() for at in places)
    assert arena.in_use == 35 * MIB
    arena.thaw()
    assert arena.in_use == MIB


def test_what_is_moved_in_arrives_whole_and_gives_its_own_pages_back():
    arena, data = Arena(), np.random.default_rng(0).integers(1, 256, 2 * SHED_BYTES + 12345, np.uint8)
    moved = arena.move_in(private := data.copy())
    assert np.array_equal(moved, data) and arena.locate(moved) >= 0
    assert np.count_nonzero(private) < 6 * GRAIN_BYTES  # a page that was given back reads as zeros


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
    while resident(arena) < 8 << 20 and time.monotonic() < give_up_at:
        time.sleep(0.01)
    assert resident(arena) == 8 << 20
    assert (array == 7).all()


def test_several_threads_together_warm_just_what_was_asked_for(monkeypatch):
    monkeypatch.setattr("headrace.transport.memory.WARMER_BYTES", MIB)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(8))
    arena = Arena()
    array = filled(arena, 3 * MIB)
    arena.warm(38 * MIB)
    arena._warmer.join()
    assert resident(arena) == 38 * MIB and array.all()


def resident(arena):
    return 512 * os.fstat(arena.fd).st_blocks


def filled(arena, nbytes, value=1):
    array = arena.take(nbytes)
    array[:] = value
    return array


def pass_time(arena, ages):
    for _ in range(ages):
        arena.age()
        for _ in range(10):
            arena.shed()


def test_a_hole_goes_back_a_little_at_a_time_and_its_neighbours_are_unharmed():
    arena = Arena()
    below, burst, above = filled(arena, 1000, 7), filled(arena, 16 * MIB), filled(arena, 1000, 9)
    del burst
    pass_time(arena, IDLE_AGES)
    before = resident(arena)
    assert before > 16 * MIB
    arena.age()
    arena.shed()
    assert resident(arena) == before - SHED_BYTES
    pass_time(arena, 1)
    assert resident(arena) <= 2 * GRAIN_BYTES
    assert (below == 7).all() and (above == 9).all()


def test_memory_that_is_needed_now_and_then_is_never_touched_afresh():
    arena = Arena()
    for _ in range(5):
        filled(arena, 2 * MIB)
        pass_time(arena, IDLE_AGES)
        assert resident(arena) == 2 * MIB


def test_a_queue_that_a_burst_pushed_up_comes_down_to_what_was_warmed():
    arena = Arena()
    arena.warm(10 * MIB)
    held = [filled(arena, MIB) for _ in range(16)]
    lasting = filled(arena, 1000)  # or the log's free places would join the hole below
    log = deque((filled(arena, MIB) for _ in range(8)), maxlen=8)
    held.clear()
    for _ in range(IDLE_AGES + 3):
        pass_time(arena, 1)
        log.extend(filled(arena, MIB) for _ in range(20))
    assert 10 * MIB <= resident(arena) <= 10 * MIB + GRAIN_BYTES and lasting.all()


def test_slots_that_a_burst_pushed_up_do_not_keep_the_room_that_was_warmed_for_them():
    arena = Arena()
    arena.warm(10 * MIB)
    arena._warmer.join()
    held, log = [filled(arena, MIB) for _ in range(16)], [arena.slot(MIB) for _ in range(8)]
    for slot in log:
        slot[:] = 7
    held.clear()
    pass_time(arena, IDLE_AGES + 3)
    assert resident(arena) == 10 * MIB and all((slot == 7).all() for slot in log)


def test_what_was_warmed_for_a_burst_goes_back_though_nobody_took_it():
    arena = Arena()
    arena.warm(12 * MIB)
    arena._warmer.join()
    arena.cool(2 * MIB)
    pass_time(arena, IDLE_AGES + 2)
    assert resident(arena) == 2 * MIB


def test_nothing_goes_back_once_pages_must_stay_not_even_what_was_due():
    arena = Arena()
    filled(arena, 2 * MIB)
    for _ in range(IDLE_AGES + 1):
        arena.age()
    arena.keep_pages()
    pass_time(arena, 2 * IDLE_AGES)
    assert resident(arena) == 2 * MIB


def test_no_piece_ever_loses_a_byte_and_in_the_end_every_page_goes():
    arena, random, held = Arena(), Random(0), []
    for n in range(4000):
        if random.random() < (0.7 if n // 100 % 2 else 0.3):
            value = 1 + n % 255
            held.append((value, filled(arena, random.randrange(1 << random.randrange(20)), value)))
        elif held:
            value, array = held.pop(random.randrange(len(held)))
            assert (array == value).all()
            del array
        random.choice([arena.age, arena.age, arena.shed])()
    held.clear()
    pass_time(arena, IDLE_AGES + 1)
    assert resident(arena) == 0


@pytest.mark.parametrize("is_pinned", [False, True])
def test_a_files_pages_go_back_as_soon_as_its_last_view_is_gone(is_pinned):
    def settle():
        for thread in set(threading.enumerate()) - others:
            thread.join()
        arena.shed()
        for thread in set(threading.enumerate()) - others:
            thread.join()

    arena, others = Arena(), set(threading.enumerate())
    before, file, after = filled(arena, 100), arena.file(64 * MIB, warm=True), filled(arena, 100)
    file[:] = 7
    view = file[MIB:]
    del file
    settle()
    assert (view == 7).all()
    if is_pinned:
        arena.keep_pages()
    del view
    settle()
    assert (os.fstat(arena.fd).st_blocks * 512 > 32 * MIB) == is_pinned
    assert before.all() and after.all() and arena.in_use < MIB


def test_a_file_that_is_warmed_and_unmapped_keeps_its_bytes():
    arena, others = Arena(), set(threading.enumerate())
    file, content = arena.file(40 * MIB + 5, warm=True), np.random.default_rng(0).bytes(40 * MIB + 5)
    file[:] = np.frombuffer(content, np.uint8)
    arena.unmap(file)
    for thread in set(threading.enumerate()) - others:
        thread.join()
    assert ArenaView(arena.fd).data[arena.locate(file) :][: len(file)].tobytes() == file.tobytes() == content


@pytest.mark.parametrize("small_bytes", [20_000, 300_000])
def test_pieces_that_grow_leave_no_pages_beyond_the_limit_and_spoil_none(small_bytes):
    arena, random = Arena(), Random(0)
    arena.limit(40 * MIB)

    def take(nbytes):
        (piece := arena.take(nbytes)).fill(7)
        assert os.fstat(arena.fd).st_blocks * 512 < 42 * MIB
        return piece

    held = [take(small_bytes) for _ in range(32 * MIB // small_bytes)]
    held = random.sample(held, len(held) // 3)
    held += [take(4 * MIB) for _ in range(5)]
    assert all((piece == 7).all() for piece in held)


def test_a_forked_child_keeps_nothing_of_a_viewed_arena():
    os.write(shared := os.memfd_create("viewed"), bytes([7] * 4096))
    data = ArenaView(shared).data
    os.close(shared)
    if not (child := os.fork()):
        code = 1
        try:
            opened = [str(fd.readlink()) for fd in Path("/proc/self/fd").iterdir() if fd.exists()]
            code = int("memfd:viewed" in Path("/proc/self/maps").read_text() + str(opened) or data[0] != 0)
        finally:
            os._exit(code)
    assert os.waitpid(child, 0)[1] == 0 and data[0] == 7


def test_a_lower_limit_takes_effect_though_nothing_more_is_taken():
    arena = Arena()
    kept = filled(arena, MIB)
    filled(arena, 64 * MIB)
    arena.limit(40 * MIB)
    assert resident(arena) <= 40 * MIB and kept.all()


@pytest.mark.parametrize("first_limit", [40 * MIB, 400 * MIB])
def test_what_is_warmed_keeps_to_the_limit(first_limit):
    arena = Arena()
    arena.limit(first_limit)
    arena.warm(64 * MIB)
    arena._warmer.join()
    arena.limit(40 * MIB)
    assert resident(arena) <= 40 * MIB
