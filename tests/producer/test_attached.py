"""Ranks of either library, on two nodes, feeding a second run over the real wire."""

import gc
from contextlib import closing

import numpy as np
import pytest

from headrace.core.stored.records import Phase, RankClosed, SignedOff
from headrace.feeder.outlets import TICK_S
from headrace.feeder.service import MOST_LINGERING
from headrace.launch.attachment import Attachment
from tests.producer.rig import World, each_client


@each_client
def test_an_attached_run_gets_its_own_share_of_the_same_bytes_and_is_signed_off_from(world, tmp_path):
    def until(condition):
        world.until(lambda: (other.run_for(0.01), condition())[1])

    (tmp_path / "other").mkdir()
    with closing(World(tmp_path / "other", "id = 1")) as other:
        other.keeper.assignment.keep_rate = 0.25
        attachment = Attachment(other.run, world.run)
        attachment.ask_for_samples(other.run)
        for node in "ab":
            world.feeder(node)
            world.feeders[node][0].outlets.watch()
        ranks = [world.producer(rank, node) for rank, node in enumerate("ab")]
        # Each ring has then been steered by both.
        until(lambda: all(len({seen.rank for seen in w.keeper.sightings}) == 2 for w in (world, other)))
        for seed, out in enumerate(ranks):
            x = np.random.default_rng(seed).random((64, 8192))  # several chunks
            receipt = out.put(0, x=x)
            until(lambda receipt=receipt: len(other.fates(receipt)["staged"]) == 16 and receipt.staged)
            assert world.delivered(receipt) == {index: {"x": x[index].tobytes()} for index in range(64)}
            shed = other.fates(receipt)["keep_rate"]
            assert other.delivered(receipt) == {i: {"x": x[i].tobytes()} for i in set(range(64)) - shed}
        attachment.close()
        until(lambda: len(other.keeper.of(SignedOff)) == 2)
        receipt = ranks[0].put(1, x=x)
        until(lambda: receipt.staged)
        assert len(world.delivered(receipt)) == 64 and not other.fates(receipt)


@pytest.fixture
def other(world, tmp_path):
    """A second run, which is attached, and a feeder for both. Waiting in `world` moves this on too."""
    (tmp_path / "other").mkdir()
    with closing(World(tmp_path / "other", "id = 1")) as other:
        Attachment(other.run, world.run).ask_for_samples(other.run)
        world.feeder()
        world.feeders["node"][0].outlets.watch()
        run_for = world.run_for
        world.run_for = lambda seconds: (run_for(seconds), other.run_for(seconds))
        yield other


def open_rank(world, other):
    out = world.producer()
    world.until(lambda: world.keeper.sightings and other.keeper.sightings)
    return out


@pytest.mark.parametrize("left_s", [0.0, np.inf])
def test_a_slow_run_keeps_its_last_samples_whole_when_the_other_has_finished(
    world, other, monkeypatch, left_s
):
    monkeypatch.setattr("headrace.ring.claims.LEFT_S", left_s)
    world.publish([])
    out, x = open_rank(world, other), np.random.default_rng(0).random((64, 512))
    receipt = out.put(0, x=x)
    out.close()
    world.until(lambda: len(other.delivered(receipt)) == 64 and other.keeper.of(RankClosed))
    world.keeper.assignment.phase = Phase.DRAINING
    service = world.feeders["node"][0]
    world.until(lambda: all(outlet.feeder.has_filed_all for outlet in service.outlets._outlets.values()))
    world.run_for(4 * TICK_S)
    world.publish(world.groups)
    world.until(lambda: not service.feeder.holds_samples)
    assert world.delivered(receipt) == {index: {"x": x[index].tobytes()} for index in range(64)}


@each_client
def test_a_slow_run_keeps_the_samples_of_members_that_have_gone_while_memory_lasts(world, other, monkeypatch):
    monkeypatch.setattr("headrace.ring.claims.LEFT_S", 0.0)
    monkeypatch.setattr("headrace.ring.claims.GRACE_S", 0.0)
    monkeypatch.setattr("headrace.ring.claims.FIRST_STEP_S", 0.0)
    world.publish([])
    x, receipts = np.random.default_rng(0).random((64, 512)), []
    for rank in range(3):
        out = world.producer(rank)
        world.until(lambda rank=rank: any(seen.rank == rank for seen in other.keeper.sightings))
        receipts.append(out.put(0, x=x))
        out.close()
        world.until(lambda rank=rank: any(row.rank == rank for row in other.keeper.of(RankClosed)))
    world.until(lambda: all(len(other.delivered(receipt)) == 64 for receipt in receipts))
    world.feeders["node"][0].outlets._share_out()
    world.publish(world.groups)
    world.until(lambda: not world.feeders["node"][0].feeder.holds_samples)
    assert [len(world.delivered(receipt)) for receipt in receipts] == [64] * 3


def test_pairs_that_wait_for_their_target_get_a_fate_when_the_first_run_is_stopped(world, other):
    out = open_rank(world, other)
    out.declare("default", target_after=1, match="@row")
    receipt = out.put(0, x=np.ones((8, 4)))
    world.until(lambda: other.fates(receipt))
    world.keeper.assignment.phase = Phase.DRAINING
    world.until(lambda: other.keeper.of(SignedOff))
    assert other.fates(receipt)["run_ended"] == set(range(8))


@pytest.mark.parametrize("is_shared", [False, True])
def test_a_feeder_lets_go_of_the_rings_of_members_that_have_finished(world, request, is_shared):
    if is_shared:
        request.getfixturevalue("other")
    else:
        world.feeder()
    service, most = world.feeders["node"][0], MOST_LINGERING * is_shared
    gc.disable()
    try:
        for rank in range(2 * most + 3):
            with world.producer(rank) as out:
                receipt = out.put(0, x=np.ones((4, 8)))
                world.until(lambda receipt=receipt: len(world.delivered(receipt)) == 4)
        world.until(lambda: len(service._inodes) <= most)
    finally:
        gc.enable()
