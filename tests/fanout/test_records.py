"""What a reader of the ledger concludes from an attached run's own rows."""

from headrace.core.stored.records import Missed, Phase, RankClosed, SignedOff, Tapped
from tests.ledger.book import FEEDER, Book


def states(*rows):
    """Of a sample in each of ten steps, of which only step 5 is on record."""
    book = Book().write(FEEDER, *rows, RankClosed(0, 7, "finished"), SignedOff()).turn(Phase.CLOSED)
    ledger = book.read(ranks=1)
    steps = {step: ledger.fate((0, 7, step, "tiles", 0)).state for step in range(10) if step != 5}
    return steps, [gap.from_step for gap in ledger.open_ranges() if gap.incarnation]


def test_steps_before_the_run_joined_were_not_offered_and_later_ones_still_need_a_record():
    steps, gaps = states(Tapped(0, 7, 4))
    assert steps == {step: "not_offered" if step < 4 else "unaccounted" for step in steps} and gaps == []


def test_members_that_ended_before_the_run_joined_were_not_offered_and_only_a_failed_one_may_have_run_since():
    ledger = Book().write(FEEDER, RankClosed(0, 7, "finished"), SignedOff()).turn(Phase.CLOSED).read(ranks=4)
    ledger._fates.leave_out({(1, 8): "finished", (2, 9): "died"}, is_ensemble=True)
    states = [ledger.fate((*start, 0, "tiles", 0)).state for start in [(1, 8), (2, 9), (2, 10), (3, 8)]]
    assert states == ["not_offered", "not_offered", "open", "open"]
    assert [gap.rank for gap in ledger.open_ranges()] == [2, 3]


def test_a_missed_step_keeps_its_open_range_though_the_rank_closed_in_order():
    steps, gaps = states(Tapped(0, 7, 2), Missed(0, 7, 8), Missed(0, 7, 3), Tapped(0, 7, 9))
    assert [*steps.values()] == ["not_offered"] * 2 + ["unaccounted"] + ["open"] * 6 and gaps == [3]
