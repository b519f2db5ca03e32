import ctypes
import mmap
import sys
from pathlib import Path

import numpy as np
import pytest

from headrace.producer.footprint import Footprint

MB = 1 << 20


def play(footprint: Footprint, tops_mb: list[int], step_s: float = 1.0) -> list[range]:
    released = []
    for step, top_mb in enumerate(tops_mb):
        footprint.note(step, top_mb * MB, 100 + step * step_s)
        if spare := footprint.give_back():
            assert spare.start >= top_mb * MB
            released.append(spare)
    return released


def test_a_rank_that_was_heavy_gives_back_all_but_its_reserve():
    footprint = Footprint()
    footprint.reserve(20 * MB)
    released = play(footprint, [200] * 10 + [8] * 40)
    assert (released[0].stop, released[-1].start, sum(map(len, released))) == (200 * MB, 20 * MB, 180 * MB)


def test_a_load_that_comes_back_every_few_steps_or_seconds_keeps_its_memory():
    assert play(Footprint(), [200, 8, 8, 8, 8, 8] * 20, step_s=20) == []
    assert play(Footprint(), ([200] + [8] * 300) * 5, step_s=0.01) == []


def test_what_the_feeder_touched_ahead_goes_back_only_once_a_whole_step_has_been_put():
    footprint = Footprint()
    for top_mb in 1, 20, 40:
        footprint.note(0, top_mb * MB, 100.0, warmed=64 * MB)
        assert not footprint.give_back()
    for step, spare in (1, range(50 * MB, 64 * MB)), (2, range(0)):
        footprint.note(step, 40 * MB, 100.0 + step, warmed=64 * MB)
        assert footprint.give_back() == spare


def test_a_put_goes_on_if_the_kernel_will_not_take_memory_back(world, monkeypatch):
    out = world.producer()
    page = out._rank.writer.data[MB : MB + mmap.PAGESIZE]
    assert ctypes.CDLL(None).mlock(ctypes.c_void_p(page.ctypes.data), ctypes.c_size_t(len(page))) == 0
    with pytest.raises(OSError, match="Invalid argument"):
        out._memory.madvise(mmap.MADV_REMOVE, out._data_at + MB, MB)
    monkeypatch.setattr(Footprint, "give_back", lambda _: range(MB, 2 * MB))
    assert out.put(0, x=np.ones(3)).kept == 3


@pytest.mark.parametrize("role", ["feeder", "stager"])
def test_a_role_whose_heap_holds_samples_would_dump_no_memory(world, role):
    command = ["headrace", role, str(world.directory), "--host", "127.0.0.1"]
    process = world.spawn(f"import os; os.execv({sys.executable!r}, [{sys.executable!r}, '-m', *{command}])")
    world.until(lambda: int(Path(f"/proc/{process.pid}/coredump_filter").read_text(), 16) == 0, timeout_s=30)
