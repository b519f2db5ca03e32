"""A history waits for ranks that have not yet put in it, for as long as its rings have room."""

import numpy as np
import pytest

from headrace.core.settings.config import Config, SimulationSettings
from headrace.core.stored.records import Phase
from headrace.keeper.flow.atlas import AtlasMaker
from tests.spanning.cases import KIND, Case, whole
from tests.spanning.nodes import Nodes, Play

TOLD_OR_NOT = pytest.mark.parametrize("is_told", [False, True], ids=["untold", "told"])


def with_ranks(ranks):
    return Config(simulation=SimulationSettings(ranks=ranks))


def put_a_half(nodes, rank, steps):
    for step in steps:
        rank.put(step, KIND, {"origin": (0,), "u": np.zeros(32)})
        nodes.run(1.0)


@TOLD_OR_NOT
@pytest.mark.parametrize(("ranks", "nodes"), [(2, 2), (2, 1), (4, 4)])
@pytest.mark.parametrize("late_s", [1, 12, 60])
def test_a_rank_whose_first_box_is_late_costs_nothing(is_told, ranks, nodes, late_s):
    play = Play(Case(whole(32, 32), (ranks, 1), ranks=ranks, nodes=nodes), with_ranks(ranks * is_told))
    for tick in range(20 + late_s):
        for rank in range(ranks):
            if 0 <= (step := tick - late_s * (rank == 1)) < 20:
                play.put(step, [rank])
        play.nodes.run(1.0)
    assert play.finish() == {"sent": 20} and play.nodes.sentences == []


@TOLD_OR_NOT
@pytest.mark.parametrize("rewinds", [1, 3])
def test_a_feeder_that_reads_of_a_rewind_late_costs_nothing(is_told, rewinds):
    play = Play(Case(whole(32, 32), (2, 1), ranks=2, nodes=2), with_ranks(2 * is_told))
    play.steps(range(5), 1.0)
    (source,) = play.nodes.feeders[1].sources
    read, source.read = source.read, lambda: False
    for attempt in range(1, rewinds + 1):
        for step in range(2, 22):
            play.put(step, attempt=attempt)
            play.nodes.run(1.0)
    source.read = read
    play.nodes.run(1.0)
    assert play.finish() == {"sent": 5 + 20 * rewinds} and play.nodes.sentences == []


def test_a_gap_is_named_within_the_patience_once_every_declared_rank_is_known():
    nodes = Nodes(1, with_ranks(1))
    put_a_half(nodes, nodes.rank(0, 0, **whole(64)), range(int(nodes.patience_s) + 4))
    (sentence,) = nodes.sentences
    assert "no box has the cell (32,)" in sentence and "late" not in sentence


@pytest.mark.parametrize("ring", [{"ring_bytes": 32768}, {"slots": 128}], ids=["bytes", "slots"])
def test_a_rank_that_never_comes_is_waited_for_with_half_of_a_ring(ring):
    nodes = Nodes(1, with_ranks(2))
    rank = nodes.rank(0, 0, **ring, **whole(64))
    put_a_half(nodes, rank, range(20))
    assert nodes.sentences == [] and set(nodes.totals()) == {"waiting"}
    put_a_half(nodes, rank, range(20, 150))
    (sentence,) = nodes.sentences
    assert "Only 1 of 2 ranks were heard" in sentence
    assert set(nodes.totals()) == {"piece_missing", "waiting"}
    assert nodes.totals()["waiting"] <= nodes.patience_s + 3


@pytest.mark.parametrize("end", ["failed", "stopped", "finished, and stopped"])
def test_the_wait_ends_with_the_stream(end):
    nodes = Nodes(1, with_ranks(2))
    rank = nodes.rank(0, 0, **whole(64))
    put_a_half(nodes, rank, range(10))
    if end != "stopped":
        rank.close("aborted" if end == "failed" else "finished")
    if end != "failed":
        nodes.phase = Phase.DRAINING
    nodes.run(2 * nodes.patience_s)
    assert nodes.feeders[0].spanning.is_drained and set(nodes.totals()) == {"piece_missing"}


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_rank_whose_first_box_comes_long_after_the_others_have_finished_costs_nothing(nodes):
    play = Play(Case(whole(32, 32), (2, 1), ranks=2, nodes=nodes), with_ranks(2))
    for rank in range(2):
        for step in range(20):
            play.put(step, [rank])
            play.nodes.run(0.1)
        play.ranks[rank].close("finished")
        play.nodes.run(10 * play.nodes.patience_s)
    assert play.finish() == {"sent": 20} and play.nodes.sentences == []


@pytest.mark.parametrize(("name", "most"), [("ROOM_BYTES", 1), ("MOST_WAITING", 1)])
def test_ranks_that_have_finished_do_not_wait_in_the_way_of_a_later_start(name, most, monkeypatch):
    monkeypatch.setattr(f"headrace.feeder.spanning.{name}", most)
    nodes = Nodes(1, with_ranks(2))
    for start, steps in (1, range(4)), (2, range(10, 14)):
        put_a_half(nodes, rank := nodes.rank(0, 0, start=start, **whole(64)), steps)
        rank.close("finished")
    nodes.run(10 * nodes.patience_s)
    assert {(step < 10, *fates) for step, fates in nodes.fates().items()} == {
        (True, "piece_missing"),
        (False, "waiting"),
    }


def test_a_history_does_not_begin_again_under_a_new_leader():
    play = Play(Case(whole(32, 32), (3, 1), ranks=3, nodes=3))
    play.steps(range(3), 1.0)
    play.nodes.feeders[2].process.exit()
    play.nodes.leader, play.nodes.reports = AtlasMaker(), {}
    for step in range(3, 30):
        play.put(step, (0, 1))
        play.nodes.run(1.0)
    assert play.nodes.totals().get("waiting", 0) <= play.nodes.patience_s + 3
    assert play.nodes.totals()["piece_missing"]
