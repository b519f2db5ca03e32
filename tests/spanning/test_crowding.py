"""Samples that span ranks, when a feeder has more to join than it has time or memory for."""

import sys
from itertools import count, product

import numpy as np
import pytest

from headrace.core.settings.config import MB, Config, SimulationSettings
from headrace.core.settings.memory_budget import LEAST_BORROWED_BYTES, PROCESS_BYTES
from headrace.feeder import lender
from headrace.feeder.borrower import MOST_QUEUED
from headrace.feeder.feeder import Feeder, RingMemory
from headrace.feeder.spanning import BEGUN_AT_ONCE
from tests.spanning.cases import KIND, PAIR, Case, whole
from tests.spanning.nodes import Nodes, Play

FIELD = Case(whole(32, 32, **PAIR), (2, 2), nodes=2)
STATED = Config(simulation=SimulationSettings(memory_mb=256))


def far_apart(play, latency_s):
    play.nodes.network.latency_s = latency_s
    return play


@pytest.mark.parametrize("steps_at_once", [5, 300])
def test_waiting_in_line_for_a_lender_that_answers_takes_no_patience(steps_at_once):
    """A feeder gets about ten answers a second, so the last put waits for several times the patience."""
    play = far_apart(Play(FIELD, ring_bytes=16 * MB, slots=4096), 0.05)
    for first in range(0, 300, steps_at_once):
        for step in range(first, first + steps_at_once):
            play.put(step)
        play.nodes.run(0.05)
    play.nodes.run(60)
    assert play.finish() == {"sent": 299, "no_target": 1}


def test_a_pause_drops_no_put_that_has_long_stood_in_line():
    play = far_apart(Play(FIELD, ring_bytes=16 * MB, slots=4096), 0.05)
    play.steps(range(300), 0.0)
    play.nodes.run(2 * play.nodes.patience_s)
    play.nodes.feeders[1].process.pause()
    play.nodes.run(2.5)
    play.nodes.feeders[1].process.resume()
    play.nodes.run(60)
    assert play.finish() == {"sent": 299, "no_target": 1}


def test_puts_that_a_feeder_has_no_time_to_join_count_as_its_backlog():
    play = far_apart(Play(FIELD, ring_bytes=16 * MB, slots=4096), 0.05)
    play.steps(range(10), 0.3)
    play.steps(range(10, 400), 0.01)
    for feeder in play.nodes.feeders:
        assert feeder.spanning.bytes_due_before(play.nodes.world.now) > 0
        assert len(feeder.spanning._gathering) <= MOST_QUEUED + BEGUN_AT_ONCE
    play.nodes.run(60)
    assert play.finish() == {"sent": 399, "no_target": 1}


def with_room(config, nbytes):
    play = Play(FIELD, config)
    for feeder in play.nodes.feeders:
        feeder.spanning.room_bytes = lambda: nbytes
    return play


def test_a_feeder_borrows_no_more_than_the_node_has_room_for():
    play = with_room(STATED, 50_000)
    for feeder in play.nodes.feeders:
        feeder.is_sending = False
    play.steps(range(40))
    play.nodes.run(30)
    for feeder in play.nodes.feeders:
        assert 0 < feeder.backlog.load <= feeder.spanning._borrowed_bytes <= 50_000
        feeder.is_sending = True
    assert play.finish() == {"sent": 39, "no_target": 1} and not play.nodes.sentences


def test_a_put_that_cannot_be_joined_within_the_stated_memory_is_dropped_with_a_sentence():
    play = with_room(STATED, 5000)
    play.steps(range(10))
    assert play.finish() == {"piece_dropped": 9, "no_target": 1}
    assert play.nodes.sentences and all("raise simulation.memory_mb" in s for s in play.nodes.sentences)


SMALL_TILES = Case(
    {"domain": (32, 32), "tile": (1, 1), "halo": (2, 2), "edge": "repeat", **PAIR}, (2, 1), ranks=2, nodes=2
)


def test_a_put_that_is_too_large_for_the_stated_memory_is_joined_in_parts():
    play = Play(SMALL_TILES, STATED)
    for feeder in play.nodes.feeders:
        feeder.spanning.room_bytes, feeder.is_sending = lambda: 20_000, False
    play.steps(range(3), 1.0)
    for feeder in play.nodes.feeders:
        assert 0 < feeder.spanning._borrowed_bytes <= 20_000
        feeder.is_sending = True
    assert play.finish() == {"sent": 2 * 1024, "no_target": 1024} and not play.nodes.sentences


def test_no_request_grows_with_a_puts_tiles_and_an_heir_goes_on_between_two_parts(monkeypatch):
    monkeypatch.setattr("headrace.feeder.assembly.BOOKKEEPING_BYTES", 20_000)
    asked, pages_for = [], lender.pages_for
    monkeypatch.setattr(
        lender, "pages_for", lambda *args: asked.append(len(args[1].corners) // 16) or pages_for(*args)
    )
    play = Play(SMALL_TILES)
    play.steps(range(2), 0.0)
    while not play.nodes.delivered:
        play.nodes.run(0.001)
    assert sum(map(len, play.nodes.delivered.values())) < 512
    for node in range(2):
        play.nodes.replace_feeder(node)
    assert play.finish() == {"sent": 1024, "no_target": 1024} and max(asked) < 20


@pytest.mark.parametrize(("step_s", "steps_of_room"), [(0.2, 14), (20.0, 5)])
def test_a_backlog_of_boxes_does_not_feed_its_rings_growth(step_s, steps_of_room, monkeypatch):
    monkeypatch.setattr("headrace.producer.rank.MIN_CAPACITY_BYTES", 0)
    play_time = [0.0]
    play = Play(FIELD, ring_bytes=16 * MB, now=lambda: play_time[0])
    for feeder in play.nodes.feeders:
        feeder.is_sending = False
    play.put(0)
    step_bytes = play.ranks[0].writer.extents.in_use
    for step in range(1, 100):
        play_time[0] += step_s
        play.put(step)
    assert 3 * step_bytes <= play.ranks[0].writer.extents.capacity <= steps_of_room * step_bytes


def test_with_no_stated_memory_one_put_at_a_time_is_joined():
    play = with_room(Config(), 5000)
    play.steps(range(10))
    assert play.finish() == {"sent": 9, "no_target": 1}


def test_runs_share_what_the_rings_leave_of_the_nodes_memory():
    play = Play(FIELD, STATED)
    node = play.nodes.feeders[0]
    feeder = Feeder(node.process, STATED, "sim-0", lambda: None)
    feeder.ring_memory = RingMemory.of(STATED, 4096 * MB)
    empty = 256 * MB - PROCESS_BYTES + LEAST_BORROWED_BYTES
    assert feeder.spanning.room_bytes() == empty
    play.steps([0])
    feeder._sources = dict.fromkeys(node.sources)
    touched = sum(source.reader.touched_bytes for source in node.sources)
    feeder.count_runs = lambda: 2
    assert touched and feeder.spanning.room_bytes() == (empty - touched) / 2


@pytest.mark.parametrize(("slow_s", "lag", "moves"), [(0.5, 8, 7), (1.0, 0, 7), (1.0, 8, 0)])
def test_a_slow_lender_whose_rank_lags_and_whose_boxes_move_costs_nothing(slow_s, lag, moves):
    case = Case(whole(32, 32, **PAIR), (3, 1), ranks=3, nodes=3, moves_every=moves)
    play = Play(case, Config(simulation=SimulationSettings(ranks=3)), ring_bytes=16 * MB, slots=4096)
    play.steps(range(2), 0.5)
    play.nodes.network.slow["sim-0"] = slow_s
    for step in range(2, 80 + lag):
        play.put(step, (1, 2) if step < 80 else ())
        play.put(step - lag, (0,) if step - lag >= 2 else ())
        play.nodes.run(0.2)
    play.nodes.run(200)
    assert play.finish() == {"sent": 79, "no_target": 1}


def test_a_put_of_one_small_tile_needs_few_calls_however_many_boxes_touch_it():
    """Its 18 boxes took 5,860, and a light load of such puts was dropped. The fixture's are counted too."""
    nodes, calls, side = Nodes(2), count(), 16
    declared = {"tile": (side, side), "halo": 1, "target_after": 1, "periodic": True}
    ranks = [nodes.rank(n, n % 2, domain=(4 * side, 8 * side), **declared) for n in range(4)]
    before = sys.getprofile()
    for step in range(9):
        for n, box in product(range(4), range(8)):
            ranks[n].put(step, KIND, {"origin": (side * n, side * box), "u": np.zeros((side, side), "f4")})
        sys.setprofile(lambda _frame, event, _: event.endswith("call") and next(calls))
        try:
            nodes.run(0.5)
        finally:
            sys.setprofile(before)
    assert nodes.totals()["sent"] == 8 * 32
    assert next(calls) / (8 * 32) < 3000
