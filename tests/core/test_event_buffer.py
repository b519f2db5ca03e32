import random
import tracemalloc
from itertools import count, pairwise

from hypothesis import given
from hypothesis import strategies as st

from headrace.core.samples import PutId, Span
from headrace.core.stored.event_buffer import FIRST_RESEND_S, LAST_RESEND_S, EventBuffer
from headrace.core.stored.records import (
    Dropped,
    RankClosed,
    RankOpened,
    Reason,
    SignedOff,
    Superseded,
    TrainerEvent,
    unpack_rows,
)


@given(st.lists(st.sampled_from(["write", "deliver", "lose", "confirm", "wait", "reroute"]), max_size=60))
def test_every_row_reaches_the_ledger_once_and_in_order_over_a_lossy_way(events):
    event_buffer, written, ledger, now = EventBuffer(1), [], [], 0.0
    for event in [*events, "wait", "deliver", "confirm"]:
        if event == "write":
            written.append(Superseded(len(written)))
            event_buffer.write(written[-1])
        elif event in ("deliver", "lose"):
            for batch in event_buffer.batches_to_send(now):
                if event == "deliver" and batch.number == len(ledger) + 1:
                    ledger.append(batch)
        elif event == "confirm":
            event_buffer.confirm(len(ledger), now)
        elif event == "wait":
            now += LAST_RESEND_S + 1
        else:
            event_buffer.resend(now)
    event_buffer.batches_to_send(now)
    ledger += [
        batch for batch in event_buffer.batches_to_send(now + LAST_RESEND_S + 1) if batch.number > len(ledger)
    ]
    event_buffer.confirm(len(ledger), now)
    assert [row for batch in ledger for row in unpack_rows(batch.rows)] == written
    assert event_buffer.settled and event_buffer.durable == len(ledger)


def test_resends_back_off():
    event_buffer = EventBuffer(1)
    event_buffer.write(Superseded(2))
    sent_at = [tick / 4 for tick in range(100) if event_buffer.batches_to_send(tick / 4)]
    gaps = [later - earlier - 0.25 for earlier, later in pairwise(sent_at)]
    assert gaps == [FIRST_RESEND_S, 2 * FIRST_RESEND_S, LAST_RESEND_S, LAST_RESEND_S]


def test_a_batch_sums_up_its_rows():
    event_buffer, span = EventBuffer(7), Span(PutId(0, 1, 2, "tiles", 10), 4, 10)
    for row in (RankOpened(0, 1), RankClosed(0, 1, "finished"), RankClosed(1, 1, "finished")):
        event_buffer.write(row)
    event_buffer.write(RankOpened(1, 2))
    event_buffer.write(RankClosed(2, 1, "died"))
    event_buffer.drop(span, 600, Reason.DEADLINE)
    event_buffer.sign_off()
    event_buffer.sign_off()
    (batch,) = event_buffer.batches_to_send(0)
    assert (batch.writer, batch.opened_ranks, batch.finished_ranks, batch.last) == (7, [1], [0], True)
    assert batch.counts == {"dropped/deadline": 6, "dropped_bytes/deadline": 600}
    assert unpack_rows(batch.rows)[-2:] == [Dropped(span, Reason.DEADLINE), SignedOff()]


def test_it_fills_up_while_nothing_is_confirmed_and_empties_again():
    event_buffer, fullness = EventBuffer(1), []
    for n in range(20):
        event_buffer.write(TrainerEvent(1, random.Random(n).randbytes(1 << 19).hex(), "left", 0))
        event_buffer.batches_to_send(0)
        fullness.append(event_buffer.full)
    assert not fullness[0] and fullness[-1]
    event_buffer.confirm(20, 0)
    assert not event_buffer.full and event_buffer.settled


def test_a_full_one_takes_little_more_memory_than_its_bound_and_sends_a_little_at_a_time(monkeypatch):
    monkeypatch.setattr("headrace.core.stored.event_buffer.MAX_BYTES", most := 1 << 18)
    monkeypatch.setattr("headrace.core.stored.event_buffer.MOST_BYTES_AT_ONCE", most // 8)
    event_buffer, steps = EventBuffer(1), count()
    tracemalloc.start()
    try:
        while not event_buffer.full:
            step = next(steps)
            event_buffer.write(Superseded(step))
            for rank in range(64):
                event_buffer.note_put(rank, step, 1000, 1000, 0.1 * rank, 0.0)
            event_buffer.batches_to_send(0)
        nbytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert nbytes < 1.5 * most
    event_buffer.resend(0)
    sendings = list(iter(lambda: event_buffer.batches_to_send(0), []))
    assert len(sendings) > 4
    assert [batch.puts[0][1] for sending in sendings for batch in sending] == list(range(step + 1))
