"""An ensemble's ranks, and the rings that its members leave with their feeder."""

import os

import numpy as np
import pytest

from headrace import HeadraceError
from headrace.core.settings.config import MB
from headrace.core.stored.records import RankClosed, RankOpened
from headrace.feeder import feeder
from headrace.ring.rate_gauge import shown_keep_rate
from tests.producer.rig import each_client

ENSEMBLE = "[simulation]\nranks = 40\nranks_per_member = 4\n"


@each_client
def test_a_rank_is_numbered_and_weighted_through_all_members(make_world, monkeypatch):
    world = make_world(f'[drops]\npolicy = "weighted"\nrank_weights = {{ 9 = 4.0 }}\n{ENSEMBLE}')
    world.keeper.assignment.keep_rate = 0.125
    world.feeder()
    ranks = [world.producer(1, member=2), world.producer(9), world.producer(1)]
    monkeypatch.setenv("HEADRACE_MEMBER", "7")
    ranks += [world.producer(3), world.producer(3, member=0)]
    assert [out.member for out in ranks] == [2, 2, 0, 7, 0]
    steps, x = iter(range(1 << 20)), np.zeros(80)
    world.until(lambda: all(out.put(next(steps), x=x).kept < 80 for out in ranks))
    receipts = [out.put(next(steps), x=x) for out in ranks]
    assert [(receipt.rank, receipt.kept) for receipt in receipts] == [
        (9, 40),
        (9, 40),
        (1, 10),
        (31, 10),
        (3, 10),
    ]


@each_client
def test_a_member_or_a_rank_that_the_run_lacks_is_refused(make_world, monkeypatch):
    world = make_world(ENSEMBLE)
    for rank, member, sentence in (
        (4, 0, "rank from 0 to 3"),
        (0, 10, "member from 0 to 9"),
        (0, -2, "member"),
    ):
        with pytest.raises(ValueError, match=sentence):
            world.producer(rank, member=member)
    monkeypatch.setenv("HEADRACE_MEMBER", "two")
    with pytest.raises(HeadraceError, match="Set HEADRACE_MEMBER"):
        world.producer()
    (world.directory / "run.toml").write_text("")
    with pytest.raises(HeadraceError, match="ranks_per_member"):
        world.producer(member=0)


@pytest.mark.parametrize("is_ensemble", [True, False])
def test_the_rings_of_ranks_that_have_gone_may_fill_the_nodes_memory_and_no_more(
    make_world, monkeypatch, is_ensemble
):
    """The rings have 64 MB together, and each has 32."""
    monkeypatch.setattr(feeder, "DRAIN_S", 0.0)
    world = make_world((ENSEMBLE if is_ensemble else "[simulation]\n") + "memory_mb = 128\nring_mb = 32")
    world.publish([])  # no stager takes anything
    world.feeder()
    receipts, ranks = [], []
    for member in range(8):
        monkeypatch.setenv("HEADRACE_MEMBER" if is_ensemble else "HEADRACE_START", str(member))
        out, path = world.producer_and_ring()
        ranks.append((out, path.open("rb")))
        world.until(lambda member=member: len(world.keeper.of(RankOpened)) > member)
        receipts.append(out.put(0, x=np.ones((3, 8 * MB), "u1")))
        out.close()
        world.until(lambda member=member: len(world.keeper.of(RankClosed)) > member)
    world.until(lambda: all(world.fates(receipt)["ring_full"] == {0, 1, 2} for receipt in receipts[2:]))
    world.until(lambda: sum(os.fstat(ring.fileno()).st_blocks * 512 for _, ring in ranks) < 64 * MB)
    world.publish(world.groups)
    world.until(lambda: receipts[0].staged and receipts[1].staged)
    assert world.delivered(receipts[1]) == {index: {"x": b"\1" * 8 * MB} for index in range(3)}
    for _, ring in ranks:
        ring.close()


def test_a_ring_that_was_left_gives_way_as_a_running_ranks_fills_the_node(make_world, monkeypatch):
    monkeypatch.setattr(feeder, "DRAIN_S", 0.0)
    world, x = make_world("[simulation]\nmemory_mb = 128"), np.ones((5, 8 * MB), "u1")
    world.publish([])
    world.feeder()
    with world.producer() as out:
        earlier = out.put(0, x=x)
    out = world.producer()
    world.until(lambda: len(world.keeper.of(RankOpened)) == 2)
    assert out.put(1, x=x).kept == 5
    world.until(lambda: len(world.fates(earlier)["ring_full"]) == 5)


def test_a_ring_that_was_left_gives_back_its_reserve_before_any_sample(make_world, monkeypatch):
    monkeypatch.setattr(feeder, "DRAIN_S", 0.0)
    world = make_world("[simulation]\nmemory_mb = 128")
    world.publish([])
    world.feeder()
    receipts = []
    for start in range(3):
        with world.producer() as out:
            world.until(lambda start=start: len(world.keeper.of(RankOpened)) > start)
            out.reserve(40 * MB)
            receipts.append(out.put(0, x=np.ones((2, 5000), "u1")))
    world.until(lambda: len(world.keeper.of(RankClosed)) == 3)
    world.publish(world.groups)
    world.until(lambda: all(receipt.staged for receipt in receipts))
    assert all(world.delivered(receipt) == {n: {"x": b"\1" * 5000} for n in (0, 1)} for receipt in receipts)


@each_client
def test_a_member_knows_the_keep_rate_before_its_feeder_has_taken_its_ring(make_world):
    world = make_world(ENSEMBLE)
    world.feeder()
    for member, keep_rate in enumerate((0.125, 0.0, 1.0, 0.5)):
        world.keeper.assignment.keep_rate = keep_rate
        world.until(lambda keep_rate=keep_rate: shown_keep_rate(world.run, "node") == keep_rate)
        # The feeder stands still from here on.
        assert world.producer(0, member=member).put(0, x=np.zeros(80)).kept == 80 * keep_rate
