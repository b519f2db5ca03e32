"""An unseen buffer with a backlog."""

from collections import Counter
from itertools import pairwise

import pytest

from headrace.core.stored.records import Reason
from headrace.stager.samples import unseen_buffer
from tests.stager.test_replay_buffer import Shop, priorities

CHORES = {
    "close": lambda buffer: buffer.drop_born_before(float("inf"), Reason.RUN_ENDED),
    "backlog": lambda buffer: buffer.thin_backlog_to(100),
    "burst": lambda buffer: buffer.thin_to(100),
    "stall": lambda buffer: buffer.set_apart(1000),
}


@pytest.mark.parametrize("chore", CHORES)
def test_many_blocks_are_dealt_with_a_few_at_a_time(chore, monkeypatch):
    monkeypatch.setattr(unseen_buffer, "BLOCKS_A_TURN", 50)
    monkeypatch.setattr(unseen_buffer, "SET_APART_A_TURN", 50)
    shop = Shop()
    buffer, left = shop.buffer, [1000]
    for step in range(1000):
        shop.add(0, step, 2, 2, width=8)
    buffer.queue.postpone(1002, 2)
    CHORES[chore](buffer)
    while left.append(len(buffer.queue)) or buffer.is_busy:
        buffer.work()
    assert left[-1] < 30 and all(before - after <= 50 for before, after in pairwise(left))
    dropped = priorities(draw for draw, _ in shop.dropped)
    assert len(set(dropped)) == len(dropped) == 2000 - buffer.ready


@pytest.mark.parametrize(("count", "block"), [(3000, 1000), (3000, 100), (900, 900), (1000, 10)])
def test_while_a_backlog_grows_short_and_long_blocks_are_used_alike(count, block):
    shop, used = Shop(), Counter()
    for step in range(30):
        shop.add(0, step, count, block, width=8)
        shop.add(1, step, 100, 1, width=8)
        for tick in range(10):
            shop.buffer.queue.postpone(step + tick / 10, 2)
            used.update(rank for rank, _, _ in priorities(shop.buffer.queue.draw(32, {})))
    assert used[1] / 100 == pytest.approx(used[0] / count, rel=0.15)


def test_a_first_thinning_of_the_usual_size_takes_several_turns():
    shop = Shop()
    for step in range(18):
        shop.add(0, step, 800, 8, width=8)
    shop.buffer.queue.postpone(30, 2)
    shop.buffer.thin_backlog_to(100)
    assert shop.buffer.is_busy and 0 < len(shop.dropped) < 600
