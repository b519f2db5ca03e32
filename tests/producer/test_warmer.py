"""How much the feeder touches ahead of its ranks."""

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

    def run(self):
        for _ in range(50):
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
