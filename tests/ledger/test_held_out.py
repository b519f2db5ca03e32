import pytest
from msgspec.structs import replace

from headrace.core.samples import Holdout
from headrace.core.settings.config import Config, RunSettings, TrainingSettings
from headrace.core.stored.records import Dropped, Evaluated, HeldOut, Lost, Reason, Segment
from headrace.ledger.ledger import Ledger
from headrace.protocol.log.log_state import LogState
from tests.ledger.book import NEIGHBOUR, PUT, SEED, STAGER, Book, span


def complaints(ledger):
    return " ".join(violation.sentence for violation in ledger.audit())


def test_a_held_out_sample_stays_so_when_its_stager_is_lost():
    ledger = Book().write(STAGER, HeldOut(span(0, 4))).add(Lost(STAGER)).read()
    assert (ledger.totals()["held_out"], ledger.totals()["dropped"]) == (4, {"keep_rate": 4, "lost": 2})
    assert ledger.audit() == []


def test_the_audit_finds_a_held_out_step_in_a_gradient_of_any_incarnation():
    for put in (PUT, replace(PUT, incarnation=8, kind="particles")):
        book = Book().write(STAGER, HeldOut(span(0, 4))).update(span(4, 6, put))
        assert "held out, yet in a gradient of version 1" in complaints(book.read())


def test_the_audit_finds_a_stager_that_ignored_the_setting():
    book, verdicts = Book().update(span(0, 2)), set()
    for seed in range(SEED, SEED + 8):
        config = Config(RunSettings(seed=seed), training=TrainingSettings(held_out_share=0.5))
        ledger = Ledger([Segment(1, None, 0.0, book.entries)], config, lambda commit: b"")
        verdicts.add((PUT in Holdout(config), "held out" in complaints(ledger)))
    assert verdicts == {(True, True), (False, False)}


def test_the_audit_finds_a_sample_with_two_ends():
    book = Book().write(STAGER, HeldOut(span(0, 4)), Dropped(span(3, 6), Reason.BUFFER_FULL))
    assert "1 samples" in complaints(book.read()) and "both held out and dropped" in complaints(book.read())


def test_scores_are_pooled_by_version_and_a_restore_undoes_them():
    book = Book().update().update()
    for stager, score in ((STAGER, (1, 30, 1.0)), (STAGER, (2, 5, 9.0)), (NEIGHBOUR, (1, 10, 5.0))):
        book.write(stager, Evaluated(*score))
    assert book.read().held_out_losses() == [(1, 2.0, 40, True, (), None), (2, 9.0, 5, True, (), None)]
    assert [score.survives for score in book.restore(0).read().held_out_losses()] == [False, False]


def test_the_live_score_is_the_latest_that_is_whole_and_survives():
    book, log_state = Book(), LogState()

    def after(*scores):
        for score in scores:
            book.write(STAGER).entries[-1].scores = (Evaluated(*score),)
        while book.entries:
            log_state.enter(book.entries.pop(0))
        return LogState.unpack(log_state.pack()).score

    book.update().update().update()
    assert after((2, 30, 1.0), (1, 5, 9.0), (2, 10, 5.0)) == Evaluated(2, 40, 2.0)
    assert after((3, 10, 8.0)) == Evaluated(2, 40, 2.0)
    assert after((3, 30, 4.0)) == Evaluated(3, 40, 5.0)
    book.restore(0)
    assert after((2, 10, 5.0)) is None
    assert after((4, 10, 4.0)) == Evaluated(4, 10, 4.0)


def test_the_live_mean_is_of_the_last_ten_whole_scores():
    book, log_state, means = Book(), LogState(), []
    for version in range(1, 15):
        book.update().write(STAGER).entries[-1].scores = (
            Evaluated(version, 8 if version < 14 else 1, version),
        )
        while book.entries:
            log_state.enter(book.entries.pop(0))
        means.append(log_state.figures()["held_out_mean"])
    assert means == pytest.approx([None] * 9 + [5.5, 6.5, 7.5, 8.5, 8.5])


def test_a_score_with_another_digest_than_its_versions_is_left_out():
    book = Book().update().update()
    state = book.read().versions()[1].state
    book.write(STAGER, Evaluated(1, 10, 900.0, state + 1), Evaluated(1, 30, 1.0, state))
    assert book.read().held_out_losses() == [(1, 1.0, 30, True, (), None)]
