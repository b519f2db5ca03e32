import pytest

from headrace.core.stored.records import RankClosed, RankOpened, Relayed
from tests.ledger.book import FEEDER, Book


@pytest.mark.parametrize(("how", "reason"), [("died", "restart"), ("rewound", "discarded")])
def test_a_gap_is_a_restart_only_if_the_bridge_was_started_again(how, reason):
    book = Book()
    book.write(FEEDER, RankOpened(1, 8), Relayed(1, 8, 4, 0, 50), RankClosed(1, 8, how))
    book.write(FEEDER, RankOpened(1, 9), Relayed(1, 9, 4, 3, 20))
    assert [skip[2:] for skip in book.read().skipped_steps()] == [(1, 2, reason, 50, 20)]
