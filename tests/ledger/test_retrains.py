"""A retrain changes which uses survive, also in records that have shrunk, and lets a sample be used again."""

import pytest

from headrace.core.settings.config import LedgerSettings
from headrace.core.stored.records import Decision, Phase, Scored, Version
from headrace.protocol.log.log_state import LogState
from tests.ledger.book import PUT, STAGER, Book, span, state_of
from tests.ledger.test_archive import compacted


def retrain(book, checkpoint):
    book.commit()
    book.version += 1
    book.state = state_of(checkpoint if checkpoint >= 0 else book.version)
    decision = Decision(book.version, restores=book.version, replaces=True, continues=checkpoint)
    return book.add(Version(decision, [], 1.0)).commit()


def aged(book):
    for _ in range(20):
        book.write(STAGER)
    return book


def second_uses(book):
    return [str(each) for each in book.read().audit() if "a second time" in each.sentence]


@pytest.mark.parametrize(("sources", "used"), [([2], 3), ([-1], 0), ([2, 3], 6), ([-1, 2], 3)])
def test_only_the_uses_in_the_latest_history_count(sources, used, tmp_path):
    book = Book().update(span(0, 1)).update(span(1, 3)).commit().update(span(3, 6))
    for checkpoint in sources:
        retrain(aged(book), checkpoint).update()
    for ledger in compacted(book, tmp_path, LedgerSettings(shrink_after_s=1), every=2):
        totals = ledger.totals()
        assert (totals["used"], totals["dropped"].get("rolled_back", 0)) == (used, 6 - used)


def test_records_that_shrank_before_a_retrain_still_tell_its_checkpoints_samples_from_later_ones(tmp_path):
    book = aged(Book().update(span(0, 2)).commit().update(span(2, 6)).commit()).update()
    _, ledger = compacted(retrain(book, 1), tmp_path, LedgerSettings(shrink_after_s=1), every=8)
    fates = {fate[:3]: len(indices) for fate, indices in ledger.fates(PUT)}
    assert (fates["used", None, None], fates["dropped", "rolled_back", None]) == (2, 4)


def test_a_later_use_supersedes_one_that_a_retrain_undid_and_no_other():
    def trained():
        return Book().update(span(0, 2)).commit().update(span(2, 6))

    book = retrain(trained(), 1).update(span(2, 6))
    assert book.read().totals()["used"] == 6 and not second_uses(book)
    assert second_uses(retrain(trained(), 1).update(span(1, 6)))
    assert second_uses(retrain(trained(), 1).update(span(2, 6)).update(span(2, 3)))
    assert second_uses(trained().restore(1).update(span(2, 6)))


def test_a_restore_of_a_second_use_lets_a_third_follow():
    book = retrain(Book().update(span(0, 6)), -1).update(span(0, 6))
    assert not second_uses(book.restore(2).update(span(0, 6)))


@pytest.mark.parametrize(("again", "is_right"), [(span(2, 6), True), (span(1, 6), False)])
def test_only_an_undone_sample_of_an_earlier_job_may_be_fresh_on_several_stagers(again, is_right):
    book = Book().update(span(0, 2)).commit().update(span(2, 6)).commit()
    retrain(book.turn(Phase.CLOSED).turn(Phase.RUNNING).update(), 1).update(again).update(span(2, 6))
    assert bool(second_uses(book)) != is_right


def test_a_score_under_a_restores_number_stands_when_the_restore_is_repeated():
    book = Book().update().commit().update().restore(1).update()
    book.add(*(Scored(version, (("error", 1.0, 1),)) for version in (2, 3))).restore(1)
    assert [(each.version, each.survives) for each in book.read().scores()] == [(2, False), (3, True)]
    log_state = LogState()
    for entry in book.entries:
        log_state.enter(entry)
    assert log_state.named_scores["error"].version == 3


def test_shrinking_keeps_a_use_within_its_job(tmp_path):
    book = Book().update(span(0, 6)).commit().turn(Phase.CLOSED).turn(Phase.RUNNING)
    retrain(aged(aged(book.update().commit())).update(), -1).update(span(0, 6)).update(span(0, 6))
    for ledger in compacted(book, tmp_path, LedgerSettings(shrink_after_s=1), every=8, most_kept=1):
        assert not [each for each in ledger.audit() if "a second time" in each.sentence]


def test_a_sample_that_was_redone_before_it_was_saved_is_not_fresh_in_the_next_job():
    book = retrain(Book().update(span(0, 6)), -1).update(span(0, 3)).commit()
    assert not second_uses(book.turn(Phase.CLOSED).turn(Phase.RUNNING).update(span(3, 6)).update(span(3, 6)))
    assert second_uses(book.update(span(0, 3)))
