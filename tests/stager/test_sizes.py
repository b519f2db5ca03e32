"""Buffers with room for only a few samples, of very unlike sizes."""

from collections import Counter

import pytest

from headrace.stager.samples.replay_buffer import ReplayBuffer
from tests.stager.test_shortlist import SHARES, SIZES, Node


def shares(counts: Counter) -> list[float]:
    return [counts[nbytes] / counts.total() for nbytes in SIZES]


def use_one(buffer: ReplayBuffer) -> list[int]:
    draws = buffer.queue.draw(1, {})
    buffer.mark_used(draws, 1)
    return [draw.nbytes for draw in draws]


def used_under_overflow(room: float, nodes: int = 12) -> list[float]:
    used = Counter()
    for node in (Node(seed, 1, room) for seed in range(nodes)):
        for _ in range(600):
            node.offer()
            node.offer()
            assert node.buffer.fill <= 1
            used.update(use_one(node.buffer))
    return shares(used)


def replayed_by_each(room: float, nodes: int) -> list[Counter]:
    found = []
    for node in (Node(seed, 1) for seed in range(nodes)):
        node.buffer.resize(1e9, room)
        found.append(Counter())
        for number in range(200):
            node.offer()
            use_one(node.buffer)
            if number >= 100:
                found[-1][node.buffer.reservoir.pick().nbytes] += 1
    return found


@pytest.mark.parametrize("room", [2e6, 4e6, 8e6])
def test_a_buffer_that_overflows_for_good_uses_every_size_at_its_share(room):
    assert used_under_overflow(room) == pytest.approx(SHARES, abs=0.01)


@pytest.mark.parametrize("room", [1.5e6, 3e6])
def test_small_reservoirs_together_replay_every_size_at_its_share(room):
    assert shares(sum(replayed_by_each(room, 100), Counter())) == pytest.approx(SHARES, abs=0.03)


def test_a_reservoir_with_room_for_the_mix_never_lacks_a_size():
    for replayed in replayed_by_each(4e6, 30):
        assert min(shares(replayed)) > 0.03
