import pytest
from rich.console import Console

from headrace.cli import report
from headrace.core.samples import Permutation, PutId
from headrace.core.stored.records import (
    Doubted,
    Dropped,
    Held,
    Joined,
    Lost,
    Offered,
    Phase,
    RankClosed,
    RankOpened,
    Reason,
    SignedOff,
    Superseded,
    Unrecorded,
)
from tests.ledger.book import FEEDER, NEIGHBOUR, PUT, SEED, STAGER, Book, span, state_of

LATER = PutId(0, 7, 6, "tiles", 4)
SHED = ["keep_rate"] * 4
UNHEARD = (0, 0, 0)  # rank 0 may have started again, unknown to the ledger


def by_priority(ledger, put=PUT):
    """Each priority's fate, on which `fate` and `fates` must agree."""
    listed = [(index, fate) for fate, indices in ledger.fates(put) for index in indices.tolist()]
    assert len(listed) == put.count
    order = Permutation(SEED, put).indices(0, put.count).tolist()
    fates = [ledger.fate((put.rank, put.incarnation, put.step, put.kind, index)) for index in order]
    assert fates == [dict(listed)[index] for index in order]
    return fates


def story(ledger, put=PUT):
    return [fate.reason or fate.state for fate in by_priority(ledger, put)]


def test_each_sample_has_one_fate_and_the_totals_add_up():
    book = Book().update(span(0, 2)).write(STAGER, Dropped(span(5, 6), Reason.BUFFER_FULL))
    ledger = book.add(book.entries[-1]).read()  # event batches may repeat
    assert story(ledger) == ["used"] * 2 + ["in_flight"] * 3 + ["buffer_full", *SHED]
    assert ledger.lots() == [(0, 7, 5, "tiles", 10)] and by_priority(ledger)[0].version == 1
    counts = {"offered": 10, "staged": 6, "used": 2, "in_flight": 3, "open": 0, "unaccounted": 0}
    counts["held_out"] = 0
    assert ledger.totals() == {**counts, "dropped": {"buffer_full": 1, "keep_rate": 4}}
    assert ledger.audit() == []


def test_a_crash_loses_only_what_that_process_held_last():
    book = Book().update(span(0, 1)).write(NEIGHBOUR, Held(span(4, 6), 2, NEIGHBOUR)).add(Lost(STAGER))
    assert story(book.read()) == ["used", "lost", "lost", "lost", "in_flight", "in_flight", *SHED]
    assert by_priority(book.read())[1].process == f"stager-0 ({STAGER})"


def test_a_doubted_block_arrived_or_went_with_its_link_or_its_receiver():
    book = (
        Book()
        .write(NEIGHBOUR, Held(span(0, 2), 2, NEIGHBOUR))
        .write(STAGER, Doubted(span(0, 4), 2, NEIGHBOUR))
    )
    assert story(book.read())[:5] == ["in_flight"] * 2 + ["link_lost"] * 2 + ["in_flight"]
    assert story(book.add(Lost(NEIGHBOUR)).read())[:5] == ["lost"] * 4 + ["in_flight"]


def test_a_silent_feeder_returns_and_a_successor_takes_over_what_is_left():
    book = (
        Book()
        .write(FEEDER, Offered(LATER, 1, 1.0, 1.0), Held(span(0, 4, LATER), 0, FEEDER))
        .add(Lost(FEEDER))
    )
    assert story(book.read(), LATER) == ["lost"] * 4
    assert book.read(ranks=1).open_ranges() == [UNHEARD, (0, 7, 6)]
    book.add(Joined(FEEDER, "feeder", "feeder-0"))
    assert story(book.read(), LATER) == ["in_flight"] * 4 and book.read().open_ranges() == []
    book.write(12, Superseded(FEEDER), RankOpened(0, 7), Held(span(2, 4, LATER), 0, 12))
    book.write(FEEDER, Held(span(0, 4, LATER), 0, FEEDER))  # delayed in the relay tree
    assert story(book.read(), LATER) == ["lost"] * 2 + ["in_flight"] * 2
    assert book.read(ranks=1).open_ranges() == [] and book.read(ranks=1).nodes()[0].may_lack_starts


def test_restores_undo_every_update_since_their_checkpoint_but_no_restore_that_they_repeat():
    book = Book().update(span(0, 1)).commit().update(span(1, 2)).restore(1).update(span(2, 3)).restore(1)
    ledger = book.update(span(3, 4)).read()
    assert story(ledger)[:4] == ["used", "rolled_back", "rolled_back", "used"]
    assert [v.version for v in ledger.versions() if v.survives] == [0, 1, 3, 5, 6]
    first = state_of(1)
    assert [v.state for v in ledger.versions()] == [state_of(0), first, None, first, None, first, None]
    assert ledger.audit() == []


def test_a_crash_of_everything_keeps_only_what_was_committed():
    ledger = Book().update(span(0, 1)).commit().update(span(1, 2)).read(down=True, ranks=1)
    assert story(ledger) == ["used", "rolled_back"] + ["lost"] * 4 + SHED
    assert ledger.open_ranges() == [UNHEARD, (0, 7, 5)] and ledger.audit() == []


@pytest.mark.parametrize(
    "ending",
    [
        lambda book: book.write(STAGER, SignedOff()),
        lambda book: book.write(STAGER, SignedOff()).add(Lost(STAGER)),
        lambda book: book.turn(Phase.CLOSED),
        lambda book: book.turn(Phase.CLOSED).turn(Phase.RUNNING),
    ],
)
@pytest.mark.parametrize("down", [False, True])
def test_what_a_holder_never_explains_is_unaccounted(ending, down):
    assert story(ending(Book()).read(down)) == ["unaccounted"] * 6 + SHED


def test_records_that_never_left_their_node_are_an_open_range():
    unheard = PutId(0, 7, 8, "tiles", 4)
    ledger = Book().update(span(0, 6), span(0, 1, unheard)).commit().turn(Phase.CLOSED).read(ranks=2)
    assert story(ledger, unheard) == ["used", "open", "open", "open"]
    assert ledger.open_ranges() == [UNHEARD, (0, 7, 5), (1, 0, 0)]
    assert [ledger.fate((0, 7, step, "tiles", 0)).state for step in (4, 6)] == ["unaccounted", "open"]
    assert ledger.closed and ledger.audit() == []


def test_a_closed_incarnation_has_no_open_range_and_its_unrecorded_steps_count():
    rows = [Unrecorded(0, 7, 6, 8, 30), Unrecorded(0, 7, 6, 8, 30), RankClosed(0, 7, "finished"), SignedOff()]
    ledger = Book().write(FEEDER, *rows).read()
    assert ledger.open_ranges() == []
    assert (ledger.totals()["offered"], ledger.totals()["dropped"]["ring_full"]) == (40, 30)
    assert ledger.fate((0, 7, 8, "tiles", 0)).reason == "ring_full"
    assert ledger.fate((0, 7, 9, "tiles", 0)).state == "unaccounted"


def test_the_audit_tells_of_unrecorded_steps(capsys):
    ledger = Book().write(FEEDER, Unrecorded(0, 7, 6, 8, 30), RankClosed(0, 7, "finished")).read()
    assert ledger.unrecorded() == [(0, 7, 6, 8, 30, "ring_full")]
    report.tell_fate(ledger, "0:8:0", None, Console())
    assert "dropped, reason ring_full" in capsys.readouterr().out
    report.audit(ledger, Console())
    assert "rank 0 dropped 30 sample(s)" in capsys.readouterr().out


def test_the_audit_tells_of_a_step_that_another_incarnation_could_only_count(capsys):
    ledger = Book().write(FEEDER, Unrecorded(0, 8, PUT.step, PUT.step, 30)).read()
    report.tell_fate(ledger, f"0:{PUT.step}:0", PUT.kind, Console(width=200))
    recorded, counted = capsys.readouterr().out.splitlines()
    assert "incarnation 7" in recorded and "(incarnation 8): dropped, reason ring_full" in counted


def test_a_tally_that_was_still_growing_is_counted_once():
    book = Book().write(FEEDER, Unrecorded(0, 7, 6, 8, 30))
    assert book.read().totals()["dropped"]["ring_full"] == 30
    assert book.write(FEEDER, Unrecorded(0, 7, 6, 9, 40)).read().totals()["dropped"]["ring_full"] == 40


def test_bias_shows_the_rank_that_could_not_keep_its_share():
    heavy, late = PutId(1, 7, 5, "tiles", 100), PutId(1, 7, 6, "tiles", 100)
    book = Book().update(span(0, 3))
    book.write(FEEDER, Offered(heavy, 1, 0.6, 1.0), Held(span(0, 20, heavy), 0, FEEDER))
    book.write(
        FEEDER, Dropped(span(20, 60, heavy), Reason.DEADLINE), Dropped(span(60, 100, heavy), Reason.KEEP_RATE)
    )
    book.write(FEEDER, Offered(late, 1, 0.6, 1.0), Dropped(span(0, 100, late), Reason.RUN_ENDED))
    assert book.read().bias() == [(0, "tiles", 10, 0.6, 0.6, 0.3), (1, "tiles", 100, 0.6, 0.2, 0.0)]
