"""Which ranks get a range for incarnations that left no record. Rank 0 is at FEEDER, and rank 1 at OTHER."""

import os

import pytest
from msgspec.structs import replace

from headrace.core.stored.records import (
    Ended,
    Followed,
    Held,
    Joined,
    Lost,
    Offered,
    Phase,
    RankClosed,
    RankOpened,
    SignedOff,
    Started,
    Superseded,
)
from headrace.ledger.traces import note_idle, swap_trace, traced_feeders
from tests.ledger.book import FEEDER, PUT, Book, span

OTHER, SUCCESSOR, STRANGER = 12, 13, 14


def two_nodes():
    return Book().add(Joined(OTHER, "feeder", "feeder-1")).write(OTHER, RankOpened(1, 9))


def end(book, feeder, rank, incarnation, how):
    return book.write(feeder, RankClosed(rank, incarnation, how))


def finished():
    return end(end(two_nodes(), FEEDER, 0, 7, "finished"), OTHER, 1, 9, "finished").write(FEEDER, SignedOff())


def doubted(book):
    """Once the remaining feeders have signed off, and the run has closed."""
    book.write(OTHER, SignedOff()).write(SUCCESSOR, SignedOff()).turn(Phase.CLOSED)
    return in_doubt(book.read(ranks=2))


def in_doubt(ledger):
    """The ranks, and then the nodes, that may have had starts which no record names."""
    *nodes, others = ledger.nodes()
    assert others == (None, None, True)
    ranks = [rank for rank, incarnation, _ in ledger.open_ranges() if not incarnation]
    return ranks + [row.node for row in nodes if row.may_lack_starts]


def succeed(book, *rows):
    return book.add(Joined(SUCCESSOR, "feeder", "feeder-0")).write(SUCCESSOR, *rows)


@pytest.mark.parametrize("ending", [[], [RankClosed(0, 7, "finished")]])
def test_a_node_that_dies_may_have_had_a_second_process_of_a_rank_that_ran_on_elsewhere(ending):
    book = two_nodes().write(FEEDER, *ending).add(Lost(FEEDER))
    succeed(book, Followed(FEEDER), RankOpened(0, 8), RankClosed(0, 8, "finished"))
    assert doubted(end(book, OTHER, 1, 9, "finished")) == [0] * (not ending) + ["feeder-0"]


def test_so_may_a_feeder_that_dies_alone():
    book = succeed(two_nodes().add(Lost(FEEDER)), Followed(FEEDER), Superseded(FEEDER), RankOpened(0, 7))
    assert doubted(end(end(book, SUCCESSOR, 0, 7, "finished"), OTHER, 1, 9, "died")) == ["feeder-0"]
    assert book.read(ranks=2).nodes()[:2] == [("feeder-0", 1, True), ("feeder-1", 1, False)]


def test_a_feeder_that_was_only_silent_casts_no_doubt():
    book = two_nodes().add(Lost(FEEDER), Joined(FEEDER, "feeder", "feeder-0"))
    end(end(book, FEEDER, 0, 7, "finished"), OTHER, 1, 9, "finished")
    assert doubted(book.write(FEEDER, SignedOff())) == []


def test_a_rank_that_runs_past_the_close_may_go_back_to_an_earlier_step():
    assert doubted(end(two_nodes(), OTHER, 1, 9, "finished").write(FEEDER, SignedOff())) == [0]


@pytest.mark.parametrize(
    ("start", "ranks"),
    [(Started(1, 9), []), (Started(1, 4), [1]), (Started(5, 4), [5]), (Started(None, 0), ["feeder-1"])],
)
def test_a_start_that_no_other_record_names_gives_its_rank_a_range(start, ranks):
    assert doubted(finished().write(OTHER, start)) == ranks
    book = finished()
    assert book.read(ranks=2, notes=[start]).open_ranges() == []  # a feeder may yet come
    ledger = book.write(OTHER, SignedOff()).turn(Phase.CLOSED).read(ranks=2, notes=[start])
    assert in_doubt(ledger) == (["unknown"] if start.rank is None else ranks)


@pytest.mark.parametrize("how", ["died", "finished"])
def test_a_rank_that_ended_elsewhere_may_have_started_on_the_lost_node(how):
    assert doubted(end(two_nodes(), OTHER, 1, 9, how).add(Lost(FEEDER))) == [0, "feeder-0"]


def test_any_rank_may_have_started_on_a_node_that_was_lost_before_it_named_one():
    book = end(two_nodes(), OTHER, 1, 9, "finished").add(Joined(STRANGER, "feeder", "spare"))
    book.write(STRANGER).add(Lost(STRANGER))
    assert doubted(end(book, FEEDER, 0, 7, "finished").write(FEEDER, SignedOff())) == ["spare"]


@pytest.mark.parametrize(("predecessor", "ranks"), [(FEEDER, []), (STRANGER, ["feeder-0"])])
def test_a_feeder_that_never_reached_a_keeper_is_known_by_its_successor(predecessor, ranks):
    book = two_nodes().write(FEEDER, RankClosed(0, 7, "finished"), SignedOff())
    book.write(OTHER, RankClosed(1, 9, "finished"))
    assert doubted(succeed(book, Followed(predecessor))) == ranks


@pytest.mark.parametrize(
    ("end_of_run", "traces", "ranks"),
    [
        ("closed", [FEEDER, OTHER], []),
        ("closed", [FEEDER, OTHER, STRANGER], ["traced"]),
        ("crashed", [FEEDER, OTHER], []),
        ("crashed", [FEEDER, OTHER, STRANGER], ["traced"]),
        (None, [FEEDER, OTHER, STRANGER], []),
    ],
)
def test_one_that_had_no_successor_is_known_by_its_trace_once_the_run_has_ended(end_of_run, traces, ranks):
    book = two_nodes().write(FEEDER, RankClosed(0, 7, "finished"), SignedOff())
    book.write(OTHER, RankClosed(1, 9, "finished"), SignedOff())
    if end_of_run == "closed":
        book.turn(Phase.CLOSED)
    ledger = book.read(down=bool(end_of_run), ranks=2, traces=traces)
    assert in_doubt(ledger) == ranks


def test_a_rank_has_finished_if_its_latest_incarnation_has():
    book = succeed(two_nodes().add(Lost(FEEDER)), RankOpened(0, 8), RankClosed(0, 8, "finished"))
    book.write(OTHER, RankClosed(1, 9, "died"), RankOpened(1, 3))
    assert book.read(ranks=3).unfinished_ranks() == {1, 2}


def test_each_feeder_finds_the_last_of_its_node_and_works_without_a_trace(tmp_path):
    starts = [("a/b", 2**62), ("c", 5), ("a/b", 6), ("a/b", 7)]
    assert [swap_trace(tmp_path, *start) for start in starts] == [0, 0, 2**62, 6]
    (tmp_path / "logs" / "c.feeder").write_bytes(b"\xff" * 30)
    assert traced_feeders(tmp_path) == {7: "a/b"} and traced_feeders(tmp_path / "missing") == {}
    assert swap_trace(tmp_path, "c", 8) == 0 and swap_trace(tmp_path / "missing", "c", 9) == 0


def test_an_idle_feeder_leaves_readers_its_predecessor_and_its_successor_itself(tmp_path):
    note_idle(tmp_path, "a", swap_trace(tmp_path, "a", 5))
    os.mkfifo(tmp_path / "logs" / "odd.feeder")
    assert traced_feeders(tmp_path) == {}
    assert swap_trace(tmp_path, "a", 6) == 5 and traced_feeders(tmp_path) == {6: "a"}
    note_idle(tmp_path, "a", swap_trace(tmp_path, "a", 7))
    assert traced_feeders(tmp_path) == {6: "a"}


def test_a_rank_that_closed_with_no_feeder_has_ended_and_keeps_its_range():
    ledger = succeed(two_nodes().add(Lost(FEEDER)), Followed(FEEDER), Ended(0, 7, "finished")).read(ranks=2)
    assert ledger.unfinished_ranks() == {1} and ledger.endings() == {(0, 7): "finished"}
    assert (0, 7) in {gap[:2] for gap in ledger.open_ranges()}


def test_a_loss_names_a_feeder_that_never_reached_a_keeper():
    put = replace(PUT, step=PUT.step + 1)
    rows = Superseded(STRANGER), Offered(put, 1, 1.0, 1.0), Held(span(0, 2, put), 0, STRANGER)
    fates = succeed(Book(), *rows).read().fates(put)
    assert [fate.process for fate, _ in fates if fate.reason == "lost"] == [f"feeder-0 ({STRANGER})"]
