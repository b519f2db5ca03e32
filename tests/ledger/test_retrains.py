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


SAVED = {"carried_spans": 1}  # the receipt's last span is of saved samples


def resumed():
    book = Book().update(span(0, 2)).commit().update(span(2, 5)).commit()
    return book.turn(Phase.CLOSED).turn(Phase.RUNNING).update()


def test_the_uses_of_saved_samples_are_a_set_and_no_sample_is_fresh_twice():
    book = (
        retrain(resumed(), 1).update(span(5, 6), span(2, 5), partial=SAVED).update(span(2, 5), partial=SAVED)
    )
    assert book.read().totals()["used"] == 6 and not second_uses(book)
    assert second_uses(book.update(span(5, 6), span(2, 5), partial=SAVED))
    assert second_uses(retrain(resumed(), 1).update(span(2, 5)).update(span(2, 5)))


def test_a_saved_samples_use_is_recorded_only_after_a_retrain():
    violations = resumed().update(span(2, 5), partial=SAVED).read().audit()
    assert any("with no retrain to allow it" in each.sentence for each in violations)


def test_a_score_under_a_restores_number_stands_when_the_restore_is_repeated():
    book = Book().update().commit().update().restore(1).update()
    book.add(*(Scored(version, (("error", 1.0, 1),)) for version in (2, 3))).restore(1)
    assert [(each.version, each.survives) for each in book.read().scores()] == [(2, False), (3, True)]
    log_state = LogState()
    for entry in book.entries:
        log_state.enter(entry)
    assert log_state.named_scores["error"].version == 3


def test_shrinking_keeps_the_uses_of_saved_samples_a_set(tmp_path):
    book = retrain(aged(resumed().commit()), -1)
    for _ in range(2):
        aged(aged(book.update(span(0, 5), partial=SAVED).commit()))
    for ledger in compacted(book, tmp_path, LedgerSettings(shrink_after_s=1), every=8, most_kept=1):
        assert not [each for each in ledger.audit() if "used f" in each.sentence]
