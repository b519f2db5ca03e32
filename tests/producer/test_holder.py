"""A ring outlives a rank that ends while its node has no feeder (bugs 2024 and 3020)."""

import math
import os
import select

import numpy as np
import pytest

from headrace.core.stored.records import Offered, RankClosed, Unrecorded
from headrace.ring.handover import HELD, list_signs
from headrace.ring.holder import find_held_rings
from tests.producer.rig import each_client

pytestmark = each_client

X = np.arange(12.0).reshape(3, 4)
RANK = """
import os, signal, sys, numpy as np
out = Producer(sys.argv[1], node="node")
out.put(0, x=np.ones(3))
os.kill(os.getpid(), signal.SIGSTOP)
"""


@pytest.fixture
def launched(monkeypatch):
    monkeypatch.setenv("HEADRACE_LAUNCH_0", "rank-0")


def holders(world):
    return list_signs(world.run, "node", math.inf, HELD)[0]


def test_the_next_feeder_sends_all_that_a_closed_rank_put_and_ends_the_holder(world):
    with world.producer() as out:
        receipt = out.put(0, x=X)
    world.until(lambda: holders(world))
    world.spawn()
    world.until(lambda: world.keeper.of(RankClosed) and len(world.delivered(receipt)) == 3)
    assert world.delivered(receipt) == {index: {"x": row.tobytes()} for index, row in enumerate(X)}
    assert world.keeper.of(RankClosed) == [RankClosed(0, out.incarnation, "finished")]
    assert not world.keeper.counts["unread_starts"]
    world.until(lambda: not holders(world))


def test_under_a_launcher_it_does_so_for_a_rank_that_was_killed(world, launched):
    rank = world.spawn_rank(RANK.replace("os.kill(os.getpid(), signal.SIGSTOP)", "signal.pause()"))
    world.until(lambda: holders(world))
    assert not list(find_held_rings(world.run, "node"))
    rank.kill()
    rank.wait()
    world.spawn()
    world.until(lambda: world.keeper.of(RankClosed) and any(stager.blocks for stager in world.stagers))
    assert world.keeper.counts["offered"] == 3 and world.keeper.of(RankClosed)[0].how == "died"


def test_with_no_launcher_to_end_it_a_running_rank_has_none(world):
    os.waitpid(world.spawn_rank(RANK).pid, os.WUNTRACED)
    assert not holders(world)


def test_a_rank_that_finds_a_feeder_dismisses_its_holder(world, launched):
    with world.producer() as out:
        out.put(0, x=X)
        world.until(lambda: holders(world))
        world.feeder()
        out.put(1, x=X)
        world.until(lambda: not holders(world))


def test_a_ring_that_a_feeder_may_have_emptied_is_not_taken_again(world, launched):
    rank = world.spawn_rank(RANK.replace("os.kill(os.getpid(), signal.SIGSTOP)", "signal.pause()"))
    world.until(lambda: holders(world))
    world.keeper.confirming = False
    feeder = world.spawn()
    world.until(lambda: world.keeper.of(Offered))
    rank.kill()
    world.until(lambda: world.keeper.of(RankClosed))
    feeder.kill()
    feeder.wait()
    world.spawn()
    world.until(lambda: not holders(world))
    world.producer(rank=1).put(0, x=X)
    world.until(lambda: world.keeper.of(Offered)[-1].put.rank == 1)
    assert len(world.keeper.of(Offered)) == 2


def test_a_ring_from_before_a_resume_does_not_end_the_new_stream(world):
    with world.producer() as out:
        out.put(0, x=X)
    world.until(lambda: holders(world))
    world.keeper.assignment.resumes = 1
    world.spawn()
    world.until(lambda: not holders(world))
    with world.producer(rank=1) as out:
        out.put(0, x=X)
        world.until(lambda: world.keeper.of(Offered))
        assert {seen.rank for seen in world.keeper.sightings} == {1}
    assert [(row.rank, row.samples) for row in world.keeper.of(Unrecorded)] == [(0, len(X))]


def test_a_holder_has_none_of_the_simulations_descriptors(world):
    reading, writing = os.pipe2(0)
    with world.producer() as out:
        out.put(0, x=X)
    world.until(lambda: holders(world))
    os.close(writing)
    assert select.select([reading], [], [], 30)[0]
    os.close(reading)


def test_held_rings_count_against_the_nodes_memory(make_world):
    world, kept_mb = make_world("[simulation]\nmemory_mb = 128\n"), 0
    for start in range(1, 5):
        with world.producer() as out:
            kept_mb += out.put(0, x=np.ones((30, 1 << 17))).kept
        world.until(lambda start=start: len(holders(world)) == start)
    assert 0 < kept_mb <= 64
