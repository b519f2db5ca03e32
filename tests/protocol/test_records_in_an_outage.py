"""Records wait in memory while no keeper takes them, and only up to a bound."""

import tracemalloc

from msgspec import msgpack

from headrace.core.settings.config import TrainingSettings
from headrace.core.stored import event_buffer
from headrace.core.stored.records import CommitPointer, EventBatch, Superseded
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import BatchesArrived, FileSegment, TermBegan
from headrace.protocol.log.log_state import Account
from headrace.protocol.log.peers import PointerCopied
from headrace.protocol.log.swap import POINTER_KEY
from tests.protocol.script import KEEPERS, story


def test_stagers_stop_taking_samples_once_their_records_fill_the_bound_and_no_fate_is_lost(monkeypatch):
    with story(homes=(0, 1), lost_after_s=60.0, put_samples=96, block_samples=2) as run:
        buffers = [post.program.view.event_buffer for post in run.site.of("stager")]
        for feeder in run.site.of("feeder"):  # so that it goes on sending
            monkeypatch.setattr(feeder.program._event_buffer, "_waiting_bytes", -(1 << 30))
        monkeypatch.setattr(event_buffer, "MAX_BYTES", 8 << 10)
        monkeypatch.setattr(event_buffer, "MOST_OPEN_ROWS", 64, raising=False)
        run.kill(*KEEPERS)
        run.until("both are full", lambda: all(each.full for each in buffers), within_s=20.0)
        run.wait(1.0)
        rows = [(each.open_batch, len(each._rows)) for each in buffers]
        run.wait(5.0)
        assert [(each.open_batch, len(each._rows)) for each in buffers] == rows
        run.start(*KEEPERS)
        run.train(5, within_s=20.0)
        run.close_and_audit()


def test_a_leader_that_cannot_file_holds_little_more_than_its_bound_and_takes_the_rest_later(monkeypatch):
    monkeypatch.setattr("headrace.protocol.log.commit_log.MAX_UNFILED_BYTES", most := 1 << 20)
    feeder, sent = event_buffer.EventBuffer(1), []
    for step in range(400):  # with figures that take far more than the rows
        feeder.write(Superseded(step))
        for rank in range(64):
            feeder.note_put(rank, step, 1000, 1000, 0.1 * rank, 0.0)
        sent += map(msgpack.encode, feeder.batches_to_send(0))
    log = CommitLog((1, {POINTER_KEY: msgpack.encode(CommitPointer())}), TrainingSettings(), 0.0)
    log.step(TermBegan(), 0.0, 0.0)
    log.log_state.accounts[1] = Account(is_stager=False)

    def last_taken():
        for encoded in sent:
            log.step(BatchesArrived(1, 0, [msgpack.decode(encoded, type=EventBatch)]), 0.0, 0.0)
        return log.log_state.accounts[1].last_batch

    tracemalloc.start()
    try:
        taken, (nbytes, _) = last_taken(), tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert most / 2 < nbytes < 1.5 * most
    assert last_taken() == taken < len(sent)
    log.step(PointerCopied(), 0.0, 0.0)
    log.step(FileSegment(), 0.0, 0.0)
    assert last_taken() > taken
