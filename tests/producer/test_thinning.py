"""Once an overload is proved, a feeder sends of its waiting puts only what the keep rate would have kept."""

from contextlib import suppress
from unittest.mock import Mock

import numpy as np
import pytest

from headrace.core.columns import Columns
from headrace.core.samples import Holdout, PutId
from tests.meshes.bench import Bench

ROWS = np.arange(1000 * 64, dtype="f4").reshape(1000, -1)


def stood_for(chances):
    return sum(1 / chance for chance in chances)


@pytest.mark.parametrize("declared", [{}, {"bunch": 2}])
@pytest.mark.parametrize("wanted", [0.4, 0.1, 1e-9])
def test_what_is_sent_stands_for_what_is_thinned(declared, wanted):
    bench = Bench()
    if declared:
        bench.declare("rows", **declared)
    receipt = bench.put(0, "rows", x=ROWS)
    bench.drain(blocks=1)
    before, bench.backlog.wanted_chance = len(bench.chances), lambda _: wanted
    bench.drain()
    assert set(bench.chances[:before]) == {1}
    assert len(bench.chances) - before == pytest.approx(wanted * (receipt.kept - before), abs=1.5)
    assert stood_for(bench.chances) == pytest.approx(receipt.kept)
    assert bench.dropped(receipt) == {"thinned": receipt.kept - len(bench.delivered(receipt))}
    assert receipt.staged and not bench.event_buffer.counts["holding"] + bench.counts["holding"]


def test_a_keep_rate_that_wavers_thins_nothing():
    bench = Bench()
    bench.source.steer(0.2, stopped=False)
    receipt, bench.backlog.wanted_chance = bench.put(0, "rows", x=ROWS), lambda _: 0.11
    bench.drain()
    assert len(bench.delivered(receipt)) == receipt.kept


def test_the_heir_of_a_ring_gives_the_rest_their_true_chance():
    bench = Bench()
    receipt = bench.put(0, "rows", x=ROWS)
    bench.backlog.affordable_bytes, bench.backlog.wanted_chance = 1, lambda _: 0.25
    bench.drain(blocks=2)
    bench.new_feeder()
    bench.drain()
    assert bench.chances[0] < bench.chances[-1] == 1
    assert stood_for(bench.chances) == pytest.approx(receipt.kept)


@pytest.mark.parametrize("rows_sent", [0, 8])
def test_an_heir_sends_none_of_a_block_whose_companions_were_thinned(rows_sent, monkeypatch):
    """It cannot know their chance. The feeder dies before it cuts the block, or after a part of it."""
    bench = Bench()
    receipt = bench.put(0, "rows", x=ROWS)
    bench.backlog.wanted_chance = lambda _: 0.25
    monkeypatch.setattr("headrace.feeder.backlog.block_samples", lambda *_: 63)
    with monkeypatch.context() as patch, suppress(InterruptedError):
        if rows_sent:
            patch.setattr("headrace.feeder.held_put.MAX_BLOCK_BYTES", ROWS[:rows_sent].nbytes)
        else:
            patch.setattr(Columns, "cut", Mock(side_effect=InterruptedError))
        bench.drain(blocks=1)
    bench.new_feeder()
    bench.drain()
    assert bench.chances.count(0.25) == rows_sent
    assert bench.chances.count(1) == receipt.kept - 4 * 63  # a block of 63 stood for those


def test_the_rarer_samples_that_the_simulation_gave_a_weight_are_thinned_less():
    bench, weights = Bench(), np.ones((40, 25))
    weights[:4] = 8
    bench.declare("mesh", tile=(1, 1), max_weight=8)
    bench.backlog.wanted_chance = lambda _: 0.1
    bench.put(0, "mesh", u=np.zeros((40, 25)), weight=weights)
    bench.drain()
    assert bench.chances.count(1) == 100 and len(bench.chances) == 190
    assert stood_for(bench.chances) == pytest.approx(1000)


def test_a_feeder_goes_by_the_policy_and_spares_held_out_steps(make_world):
    policy = '[drops]\npolicy = "weighted"\nkind_weights = { rare = 2 }'
    world = make_world(f"id = 1\n[training]\nheld_out_share = 0.25\n{policy}")
    world.keeper.assignment.overload_rate = 0.1  # and the ranks have yet to hear of it
    is_held_out = [PutId(0, 1, step, "usual", 1) in Holdout(world.run.config) for step in range(8)]
    feeder = world.feeder()
    world.until(lambda: feeder.is_heard)
    with world.producer() as out:
        receipts = [[out.put(step, kind=kind, x=ROWS) for kind in ("usual", "rare")] for step in range(8)]
        world.until(lambda: all(receipt.staged for pair in receipts for receipt in pair))
    sent = [[len(world.delivered(receipt)) for receipt in pair] for pair in receipts]
    assert any(is_held_out)
    assert np.allclose(sent, [[1000, 1000] if spared else [100, 200] for spared in is_held_out], atol=1)
