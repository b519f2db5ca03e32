"""Receipts that were too large for etcd, and were filed ahead of their version."""

from headrace.core.stored.records import Receipts, pack_spans
from tests.ledger.book import Book, span


def test_only_those_that_the_version_names_count():
    book = Book().add(Receipts({1: pack_spans([span(0, 2)])}), Receipts({2: pack_spans([span(2, 6)])}))
    ledger = book.update(span(0, 2), partial={"receipt": b""}).read()
    assert (ledger.totals()["used"], ledger.totals()["in_flight"]) == (2, 4)
    assert ledger.audit() == []


def test_a_version_whose_receipt_is_nowhere_fails_the_audit():
    ledger = Book().update(span(0, 2), partial={"receipt": b""}).read()
    assert [violation.promise for violation in ledger.audit()] == ["P2"]
