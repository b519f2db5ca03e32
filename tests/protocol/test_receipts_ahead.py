"""Receipts go to disk during the backward pass, and the ledger reads only those that were sealed (I15)."""

from random import Random
from types import SimpleNamespace

import pytest
from msgspec import msgpack

from headrace.core.messages import FileChunk, Gradient
from headrace.core.messages.rosters import Roster
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import TrainingSettings
from headrace.core.stored.records import CommitPointer, Decision, PartialSum, Receipts, pack_spans
from headrace.protocol.effects import FileReceipts
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import Decide
from headrace.protocol.log.receipts import MAX_INLINE_RECEIPT_BYTES
from headrace.protocol.log.swap import POINTER_KEY
from headrace.protocol.replica.session_events import ServedBatch
from headrace.protocol.round.forecasts import Forecasts
from tests.protocol.script import story

LARGE = {"homes": (0, 1, 2, 3), "batch": 64, "put_samples": 400, "block_samples": 2}


def has_left_out(run):
    return not run.site.truth.decided[run.version].partials[0].receipt


def test_a_version_needs_no_disk_once_its_first_gradient_is_in():
    with story(**LARGE) as run:
        run.until("receipts go ahead", lambda: has_left_out(run))
        run.next(Gradient, lambda gradient: gradient.base == run.version)
        run.hold(FileChunk, lambda chunk: chunk.file.kind == "segment")
        run.train(1, within_s=0.5)
        assert has_left_out(run)


@pytest.mark.parametrize("sizes", [LARGE, {}], ids=["true_ones_in_a_segment", "true_ones_in_etcd"])
def test_a_wrong_forecast_counts_for_nothing(monkeypatch, sizes):
    random = Random(0)
    wrong = pack_spans([Span(PutId(0, random.getrandbits(62), 0, "default", 1), 0, 1) for _ in range(40)])
    monkeypatch.setattr(Forecasts, "announce", lambda *_: wrong)
    with story(**sizes) as run:
        run.train(5)
        assert sizes or not has_left_out(run)
        run.close_and_audit()


def test_nothing_is_filed_over_the_receipts_of_a_version_that_is_proposed():
    log = CommitLog((1, {POINTER_KEY: msgpack.encode(CommitPointer())}), TrainingSettings(), 0.0)
    true, wrong = (letter * (MAX_INLINE_RECEIPT_BYTES + 1) for letter in (b"t", b"w"))
    decide = Decide(Decision(1), [Roster.of([PartialSum(7, 1, 1, [], 0, 0, true)])], 0)
    for event in FileReceipts({7: wrong}), decide, FileReceipts({7: wrong}):
        log.step(event, 0.0, 0.0)
    assert log.take_news() == [Receipts({7: wrong}), Receipts({7: true})]


def test_a_stager_that_was_wrong_announces_nothing_until_it_would_have_been_right():
    put, forecasts, announced = PutId(0, 1, 0, "default", 8), Forecasts(), []
    for used in 8, 5, 6, 8, 8:
        forecasts.expect(
            1,
            ServedBatch(
                [SimpleNamespace(span=Span(put, 0, 8), fresh=True, is_carried=False)], None, 8, 0, 0.0
            ),
        )
        announced.append(forecasts.announce((1,)))
        assert forecasts.seal((1,), [Span(put, 0, used)]) == pack_spans([Span(put, 0, used)])
        forecasts.end_round()
    whole = pack_spans([Span(put, 0, 8)])
    assert announced == [whole, whole, b"", b"", whole]
