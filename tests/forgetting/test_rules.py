"""Which samples an order names, and what the leader makes of rewinds and of ranks' calls."""

from random import Random

import numpy as np
import pytest

from headrace import HeadraceError
from headrace.client.forget import lives_to_forget
from headrace.core.columns import Columns, encode_schema, with_meaning
from headrace.core.samples import PutId, Span
from headrace.core.stored.eras import Use
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.forget_notes import read_notes, write_note
from headrace.core.stored.forgetting import (
    Forgetting,
    Forgot,
    ForgottenSteps,
    LifeNews,
    Recanted,
    describe_unsure,
)
from headrace.core.stored.records import RankOpened
from headrace.protocol.log.forgetting import ForgettingBook, RewindBook
from headrace.protocol.log.log_state import FORGETTING_KEY, LogState
from headrace.protocol.log.past import Chronicle
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.reservoir import Reservoir


def schema(after, targets):
    fields = [("u", (4,)), ("target/u", (targets, 4) if targets else (4,))][: 1 + bool(after)]
    return with_meaning(
        encode_schema((name, np.dtype("f4"), shape, False) for name, shape in fields), target_after=after
    )


def named(orders, rank, incarnation, after=0, targets=0):
    steps = ForgottenSteps(orders)
    return [
        step
        for step in range(40)
        if steps.has(PutId(rank, incarnation, step, "k", 1), schema(after, targets))
    ]


@pytest.mark.parametrize(("after", "targets"), [(0, 0), (1, 0), (5, 0), (5, 1), (3, 4), (7, 2)])
def test_a_window_goes_if_any_of_its_states_is_named(after, targets):
    order, states = Forgetting.of(20, 21, [(3, 10, 11)]), range(1 + (targets or bool(after)))
    due = [step for step in range(40) if any(20 <= step + after * later <= 21 for later in states)]
    assert named([order], 3, 11, after, targets) == due
    assert named([order], 3, 12, after, targets) == named([order], 2, 11, after, targets) == []


@pytest.mark.parametrize(
    ("attempts", "current", "due"),
    [
        ({7: (0, 30)}, False, [(0, 7, 7)]),  # the only attempt
        ({7: (0, 30), 8: (15, 90)}, False, [(0, 7, 7)]),
        ({7: (0, 30), 8: (15, 90)}, True, [(0, 7, 8)]),
        ({7: (0, 30), 8: (15, 25), 99: (15, 90)}, False, [(0, 7, 8)]),
        ({7: (0, 21), 99: (22, 90)}, False, [(0, 7, 7), (0, 99, 99)]),  # the next job only went on
        ({7: (0, 12), 8: (5, 90)}, False, [(0, 7, 8)]),  # the rewind was before those steps
    ],
)
def test_only_a_repeat_is_spared(attempts, current, due):
    lives, has_spared = lives_to_forget({(0, life): steps for life, steps in attempts.items()}, 20, current)
    assert lives == due and has_spared == (due[-1][2] != max(attempts))


@pytest.mark.parametrize("is_numbered", [False, True])
def test_a_ranks_call_covers_its_past_and_not_its_future(is_numbered):
    book, (earlier, own, later) = ForgettingBook(), (n << 40 for n in (5, 1, 3))
    starts = [(0, earlier, 1), (1, 9 << 40, 1), (0, own, 2), (0, later, 3)]
    book.enter(LifeNews(starts=starts[::-1] if is_numbered else [(*each[:2], 0) for each in starts]), 1)
    assert not book.edition
    book.enter(LifeNews(recanted=[Recanted(0, own + 1, 10, 14, 11)]), 2)
    assert named(book.orders, 0, earlier + 3) == named(book.orders, 0, own) == [10, 11, 12, 13, 14]
    assert named(book.orders, 0, own + 1) == [10, 11]
    assert (
        named(book.orders, 0, own + 2) == named(book.orders, 0, later) == named(book.orders, 1, 9 << 40) == []
    )


def unsure(book):
    return [(each["member"], *each["steps"]) for each in book.figures()["unsure_forgets"]]


def start(book, rank, number, life=None):
    book.enter(LifeNews(starts=[(rank, life_of(rank, life or number), number)]), 1)


def life_of(rank, number):
    return (100 * rank + number) << 40


def call(book, rank, life, size=0, rewinds=0):
    book.enter(LifeNews(recanted=[Recanted(rank, life_of(rank, life) + rewinds, 10, 14, 14)]), 1, size)


def test_steps_are_unsure_until_every_ranks_call_has_come():
    book = ForgettingBook()
    for rank in range(4):
        start(book, rank, 1)
    for rewinds in range(2):  # the same steps blow up twice
        call(book, 2, 1, size=2, rewinds=rewinds)
        assert unsure(book) == [(1, 10, 14)]
        call(book, 3, 1, size=2, rewinds=rewinds)
        call(book, 3, 1, size=2, rewinds=rewinds)  # a feeder's heir reads it again
        assert unsure(book) == []


@pytest.mark.parametrize(
    ("own", "rank", "late", "life", "is_unsure"),
    [
        (2, 0, 1, 1, True),
        (2, 1, 1, 1, True),
        (2, 1, 2, 2, True),
        (0, 0, 0, 1, True),
        (2, 0, 3, 3, False),
        (2, 1, 3, 3, False),
        (0, 0, 0, 2, False),
    ],
)
def test_a_start_that_is_heard_of_after_the_call_may_have_come_before_it(own, rank, late, life, is_unsure):
    book = ForgettingBook()
    start(book, 0, own, life=2)
    call(book, 0, 2)
    start(book, rank, late, life)
    assert bool(unsure(book)) == is_unsure


@pytest.mark.parametrize("why", ["too many starts", "an earlier release"])
def test_unknown_starts_make_a_call_unsure_until_the_command_is_given(why, monkeypatch):
    log_state = LogState()
    if why == "too many starts":
        monkeypatch.setattr("headrace.protocol.log.forgetting.MOST_STARTS", 1)
    else:
        keys = log_state.pack()
        del keys[FORGETTING_KEY]
        log_state = LogState.unpack(keys)
    book = log_state.forgetting
    start(book, 0, 1)
    start(book, 0, 2)
    call(book, 0, 2)
    book.calls.note_reopening()
    assert describe_unsure(book.figures()) == [("10 to 14", "`headrace forget RUN_DIR --steps 10-14`")]
    book.obey(Forgetting.of(10, 13, [(0, 1, 1)]), 2)
    assert unsure(book)
    book.obey(Forgetting.of(10, 14, [(0, 1, 1)]), 2)
    assert not unsure(book)


def test_rewinds_are_told_by_member_also_through_a_new_feeder():
    rewinds = RewindBook()

    def tell(feeder, *puts):
        feeder.ensemble = (2, 0)
        for rank, step, is_first in puts:
            if is_first:
                feeder.note_began(rank, step)
            feeder.note_put(rank, step, 1, 1, 0.0, 0.0)
        feeder.write(RankOpened(0, 1))
        rewinds.enter(feeder.batches_to_send(0.0)[-1])

    tell(feeder := EventBuffer(1), (2, 0, True), (2, 9, False), (3, 0, True), (3, 10, False), (0, 0, True))
    assert rewinds.latest == []
    tell(feeder, (2, 4, True), (3, 4, True), (2, 20, False))
    tell(EventBuffer(2), (2, 18, True), (3, 18, True), (0, 1, True))
    assert rewinds.latest == [(1, 4, 10), (1, 18, 20)]


def test_a_damaged_order_is_refused_only_if_its_spare_is_too(tmp_path):
    write_note(tmp_path, order := Forgetting.of(1, 2, [(0, 5, 5)]))
    assert read_notes(tmp_path) == [order]
    path, spare = sorted((tmp_path / "forget").iterdir())
    path.write_bytes(path.read_bytes()[:-1] + b"\x01")
    assert read_notes(tmp_path) == [order]
    spare.write_bytes(b"")
    with pytest.raises(HeadraceError, match="damaged"):
        read_notes(tmp_path)


def test_what_is_left_of_an_era_does_not_stand_for_its_forgotten_samples():
    """Of 1,000 samples at 10 steps, 100 were saved. Three stagers load those, and 9 steps are forgotten."""
    chronicle, steps = Chronicle(), ForgottenSteps([Forgetting.of(1, 9, [(0, 1, 1)])])
    chronicle.begin(used=1000, held_out=0, last_step=9)
    for _ in range(3):
        reservoir = Reservoir(Use.REPLAY, 1e9, Random(0))
        reservoir.follow(tuple(chronicle.eras), 3)
        reservoir.forget(steps)
        reservoir.is_loading = True
        for step in range(10):
            columns = Columns(schema(0, 0), 10, np.zeros(160, np.uint8))
            block = StoredBlock(Span(PutId(0, 1, step, "k", 10), 0, 10), columns, 0, 0, 0, step / 10, [])
            block.seen, block.is_carried, block.worth = [(0, 10)], True, 1.0
            reservoir.add(block)
        reservoir.is_loading = False
        for era, samples in reservoir.take_turned_away():
            chronicle._count_out(Forgot(era, Use.REPLAY, samples, 7, is_whole=True))
        assert (reservoir.samples, chronicle.eras[0].samples) == (10, (100, 0))
