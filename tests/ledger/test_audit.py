"""Each check can fail, and fails alone."""

import pytest

from headrace.core.samples import PutId
from headrace.core.stored.records import (
    Contribution,
    Dropped,
    EventBatch,
    Held,
    Lost,
    Offered,
    Phase,
    Reason,
    SignedOff,
    Stalled,
    TrainerEvent,
    pack_rows,
)
from tests.ledger.book import FEEDER, PUT, STAGER, TRAINER, Book, span, state_of

RESIZED = PutId(0, 7, 5, "tiles", 11)


def batch(number):
    return EventBatch(STAGER, number, pack_rows([]), {}, [], [], False)


def gradient(number, samples):
    return {"contributions": [Contribution(TRAINER, number, samples, 0.0)]}


BREACHES = [
    ("P1", "501 ms at rank 0, step 9", lambda b: b.write(FEEDER, Stalled(0, 9, 501.0, is_worked=True))),
    ("P1", "last held by stager-0", lambda b: b.write(STAGER, SignedOff())),
    ("P1", "in no row", lambda b: b.write(FEEDER, Offered(PutId(1, 7, 5, "tiles", 2), 1, 1.0, 1.0))),
    ("P2", "second time", lambda b: b.update(span(0, 2)).update(span(1, 3))),
    ("P2", "second time", lambda b: b.update(span(0, 2), span(1, 3))),
    ("P2", "second time", lambda b: b.update(span(0, 2)).restore(0).update(span(0, 2))),
    ("P2", "used and dropped", lambda b: b.update(span(5, 7))),
    ("P2", "another reason", lambda b: b.write(STAGER, Dropped(span(5, 7), Reason.TOO_OLD))),
    ("P2", "out of range", lambda b: b.update(span(10, 11))),
    ("P2", "but claims", lambda b: b.update(span(0, 2), partial={"fresh": 1})),
    ("P2", "missing", lambda b: b.add(batch(3))),
    ("P2", "two different event batches", lambda b: b.add(batch(1))),
    ("P2", "declared lost", lambda b: b.add(Lost(STAGER)).update(span(0, 1))),
    ("P2", "both 10 and 11", lambda b: b.write(STAGER, Held(span(0, 1, RESIZED), 1, STAGER))),
    ("P3", "is due", lambda b: b.update(version=2)),
    (
        "P3",
        "is due",
        lambda b: b.update().update(version=1, base_state=state_of(0), partial={"state": state_of(0)}),
    ),
    ("P3", "other weights", lambda b: b.update(partial={"state": 9})),
    ("P3", "several states", lambda b: b.update().commit(state=9).update()),
    ("P3", "several states", lambda b: b.restore(0).update(base_state=9, partial={"state": 9})),
    ("P3", "several states", lambda b: b.write(STAGER, TrainerEvent(TRAINER, "t", "loaded", 0, 9))),
    ("P4", "committed after", lambda b: b.update().update().commit().commit(1, state_of(1))),
    ("P4", "not yet decided", lambda b: b.commit(4)),
    ("P4", "was undone", lambda b: b.update().restore(0).commit(1, state_of(1))),
    ("P4", "restores 0", lambda b: b.update().commit().restore(0)),
    ("P4", "was not undone", lambda b: b.update().update().commit(1, 99, overrules=True).commit()),
    ("P4", "closed at version 1", lambda b: b.update(span(0, 6)).turn(Phase.CLOSED)),
    ("P5", "in both", lambda b: b.update().update(partial=gradient(1, 1))),
    ("P5", "divided by", lambda b: b.update(span(0, 2), samples=2)),
    ("P5", "weighs 1", lambda b: b.update(span(0, 2), partial=gradient(1, 1), samples=1)),
]


@pytest.mark.parametrize(("promise", "words", "breach"), BREACHES)
def test_a_breach_is_found(promise, words, breach):
    [violation] = breach(Book()).read().audit()
    assert violation.promise == promise and words in violation.sentence


@pytest.mark.parametrize(
    ("words", "block"),
    [
        ("spent 501 ms", lambda b: b.write(FEEDER, Offered(PUT, 1, 1.0, 501.0))),
        ("Rank 0 spent 501 ms of step 5", lambda b: b.write(FEEDER, Offered(PUT, 1, 1.0, 900.0, 399.0))),
        ("501 ms of step 9", lambda b: b.write(FEEDER, Stalled(0, 8, 900.0, raw=True), Stalled(0, 9, 501.0))),
    ],
)
def test_a_long_step_that_may_be_a_freeze_neither_passes_nor_fails(words, block):
    ledger = block(Book()).read()
    [sentence] = ledger.unproven()
    assert words in sentence and ledger.audit() == []


def test_an_eventful_but_honest_run_passes():
    book = Book().update(span(0, 2)).update(span(2, 3)).commit(1, state_of(1))
    book.write(STAGER, TrainerEvent(TRAINER, "t", "loaded", 2, state_of(2)))
    book.write(FEEDER, Dropped(span(6, 10), Reason.KEEP_RATE))
    book.add(Lost(STAGER)).restore(1).turn(Phase.CLOSED)
    assert book.read(down=True).audit() == []


def test_waits_for_a_core_are_excused_and_still_reported():
    ledger = Book().write(FEEDER, Offered(PUT, 1, 1.0, 900.0, 400.0), Stalled(0, 5, 950.0, raw=True)).read()
    assert (ledger.audit(), ledger.max_block_ms(), ledger.max_block_ms(raw=False)) == ([], 950, 500)


def test_a_flood_of_violations_is_cut_short_and_counted():
    book = Book()
    for _ in range(50):
        book.update(samples=9)
    violations = book.read().audit()
    assert len(violations) == 21 and "30 more" in violations[-1].sentence
