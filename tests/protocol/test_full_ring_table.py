"""A rank has no record left in its ring's table, so it can only count what it drops (I19)."""

import numpy as np
import pytest

from headrace.core.stored.records import RankClosed, Started, Unrecorded
from tests.producer.test_ring import MB, Drain, make_rank

TEN = {"x": np.ones(10)}


def rank_with_a_full_table():
    rank, buffer = make_rank(MB, slots=16)
    assert [rank.put(step, "a", TEN) for step in range(40)][-1].dropped == {"ring_full": 10}
    return rank, Drain(buffer)


def counted(rows):
    """By incarnation. Rows with one serial are one count as it grew."""
    latest = {(row.incarnation, row.serial): row.samples for row in rows if isinstance(row, Unrecorded)}
    return {life: sum(n for (other, _), n in latest.items() if other == life) for life, _ in latest}


def test_it_rewinds_more_often_than_there_are_spare_records():
    """Seed 44. The drops were counted under an earlier incarnation, and not under their own."""
    rank, drain = rank_with_a_full_table()
    lives = [rank.put(step, "a", TEN).incarnation for step in range(30, 20, -1)]
    rows = drain()
    for step in range(100, 110):
        rank.put(step, "a", TEN)
        rows += drain()
    assert {life: counted(rows).get(life) for life in lives[:-1]} == dict.fromkeys(lives[:-1], 10)


@pytest.mark.parametrize(("rewinds", "unnamed"), [(10, []), (200, [Started(0, 0)])])
def test_it_ends_while_incarnations_still_wait_for_a_record(rewinds, unnamed):
    """Seed 900095. They were counted only in the rank's private memory, and were in no open range."""
    rank, drain = rank_with_a_full_table()
    rank.put(rewinds + 40, "a", TEN)
    lives = [rank.put(step, "a", TEN).incarnation for step in range(rewinds, 0, -1)][:119]
    rank.close("finished")
    rows = drain()
    assert {life: counted(rows).get(life) for life in lives} == dict.fromkeys(lives, 10)
    assert [row.how for row in rows if isinstance(row, RankClosed)][-2:] == ["rewound", "finished"]
    assert [row for row in rows if isinstance(row, Started)] == unnamed


def test_the_run_is_stopped():
    """Seed 113. The receipt said `run_ended`, where the ledger can only say `ring_full`."""
    rank, drain = rank_with_a_full_table()
    drain.source.steer(1.0, stopped=True)
    assert rank.put(40, "a", TEN).dropped == {"ring_full": 10}


def test_its_feeder_signs_off_while_it_is_still_running():
    """Seed 274. The count was in the ring alone, so those samples stayed open."""
    rank, drain = rank_with_a_full_table()
    drain.source.sign_off()
    assert counted(drain()).get(rank.incarnation)


@pytest.mark.parametrize("rewinds", [119, 120, 121, 122, 200])
def test_only_its_last_incarnation_is_called_finished(rewinds):
    """It used to be the last that the header had room for."""
    rank, drain = rank_with_a_full_table()
    rank.put(rewinds + 40, "a", TEN)
    lives = [rank.put(step, "a", TEN).incarnation for step in range(rewinds, 0, -1)]
    rank.close("finished")
    rows = drain()
    endings = {row.incarnation: row.how for row in rows if isinstance(row, RankClosed)}
    assert [life for life, how in endings.items() if how != "rewound"] == lives[-1:]
    assert counted(rows)[lives[-1]] == 10
    assert (Started(0, 0) in rows) == any(life not in counted(rows) for life in lives)
