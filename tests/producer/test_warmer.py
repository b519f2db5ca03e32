"""How much the feeder touches ahead of its ranks."""

import mmap
import os
from collections import deque
from types import SimpleNamespace

import pytest

from headrace.core.settings.config import MB, Config, SimulationSettings
from headrace.feeder import warmer


class Node:
    """Each rank holds 1 GB, and has a ring as large as if it were alone."""

    def __init__(self, monkeypatch, memory_mb, free_mb):
        self.touched, self._timers = {}, deque()

        def read_bytes(path, label):
            is_alive = label == "RssAnon:" and int(path.split("/")[2]) in self.touched
            return free_mb * MB if label == "MemAvailable:" else 1024 * MB * is_alive

        monkeypatch.setattr(warmer, "_read_bytes", read_bytes)
        monkeypatch.setattr(warmer, "_populate", lambda memory, starts: None)
        monkeypatch.setattr(warmer, "node_bytes", lambda: 1 << 40)
        host = SimpleNamespace(after=lambda _, call: self._timers.append(call))
        self._warmer = warmer.Warmer(host, Config(simulation=SimulationSettings(memory_mb=memory_mb)))

    def open(self, pid):
        self.touched[pid] = 0
        reader = SimpleNamespace(geometry=SimpleNamespace(data_at=0, attached_at=0), is_unused=True)
        reader.note_warmed = lambda nbytes: self.touched.update({pid: nbytes / MB})
        self._warmer.add(pid, range(1024 * MB), reader)
        return reader

    def run(self, turns=50):
        for _ in range(turns):
            if self._timers:
                self._timers.popleft()()


@pytest.mark.parametrize("puts_at_once", [False, True])
@pytest.mark.parametrize(("memory_mb", "free_mb"), [(64 + 96, 1 << 20), (0, 32 * 96)])
def test_ranks_that_open_in_turn_share_one_limit_and_their_successors_have_it_anew(
    monkeypatch, memory_mb, free_mb, puts_at_once
):
    node = Node(monkeypatch, memory_mb, free_mb)
    for pid in range(4):
        reader = node.open(pid)
        node.run()
        reader.is_unused = not puts_at_once
    assert 90 <= sum(node.touched.values()) <= 96
    node.touched.clear()
    for pid in range(4, 6):
        node.open(pid)
    node.run()
    assert node.touched == pytest.approx({4: 48, 5: 48}, abs=3)


def test_a_rank_that_opens_a_moment_later_gets_its_equal_part(monkeypatch):
    node = Node(monkeypatch, 0, 32 * 96)
    node.open(0)
    node.run(turns=1)
    node.open(1)
    node.run()
    assert node.touched == pytest.approx({0: 48, 1: 48}, abs=3)


def test_pages_beyond_one_that_the_rank_has_reached_are_left_to_it():
    huge = warmer.HUGE_PAGE_BYTES
    with open(os.memfd_create("ring"), "r+b") as file:
        file.truncate(4 * huge)
        with mmap.mmap(file.fileno(), 0) as memory:
            memory[2 * huge] = 7
            warmer._populate(memory, range(0, 4 * huge, huge))
            assert [warmer._is_hole(memory, n * huge) for n in range(4)] == [False, False, False, True]
            assert memory[2 * huge] == 7
