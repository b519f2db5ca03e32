"""A kind that was put several times in a step, as the ledger's reader sees it."""

from msgspec.structs import replace

from headrace.core.stored.records import Dropped, Offered, Reason, Unrecorded
from tests.ledger.book import FEEDER, PUT, Book, span


def with_put(book, first, count):
    put = replace(PUT, first=first, count=count)
    return book.write(FEEDER, Offered(put, 100, 1.0, 3.0), Dropped(span(0, count, put), Reason.DEADLINE))


def test_a_put_that_was_only_counted_leaves_a_gap_in_the_indices_and_is_counted_once():
    ledger = with_put(Book(), 14, 3).write(FEEDER, Unrecorded(0, 7, 5, 5, 4)).read()
    (lot,) = ledger.lots()
    assert (lot.count, ledger.totals()["offered"], ledger.audit()) == (17, 17, [])
    assert [indices.tolist() for fate, indices in ledger.fates(lot) if fate.reason == "deadline"] == [
        [14, 15, 16]
    ]
    assert [ledger.fate((*lot[:4], index)).reason for index in (10, 13, 14)] == ["ring_full"] * 2 + [
        "deadline"
    ]


def test_a_lot_reaches_to_its_last_index_though_a_crash_left_out_an_earlier_put():
    ledger = with_put(Book(), 14, 3).read(down=True)
    (lot,) = ledger.lots()
    listed = sorted(index for _, indices in ledger.fates(lot) for index in indices.tolist())
    assert (lot.count, listed) == (17, [*range(10), 14, 15, 16])
    assert ledger.fate((*lot[:4], 12)).state == "open" and ledger.totals()["offered"] == 13


def test_puts_that_share_an_index_fail_the_audit():
    assert with_put(with_put(Book(), 10, 0), 10, 3).read().audit() == []
    (violation,) = with_put(Book(), 9, 3).read().audit()
    assert "from index 9 shares indices" in violation.sentence
