"""What the leader makes of ranks' calls, and which attempts the command takes."""

from random import Random

import pytest
from msgspec import msgpack

from headrace.client.forget_orders import Life, plan_to_forget
from headrace.core.attempts import RankAttempt
from headrace.core.samples import PutId
from headrace.core.stored.forgetting import (
    Forgetting,
    ForgottenSteps,
    LifeNews,
    Recanted,
    describe_listed,
    describe_unsure,
    pack_ranks,
)
from headrace.protocol.log import forgetting
from headrace.protocol.log.forgetting import ForgettingBook
from headrace.protocol.log.log_state import FORGETTING_KEY, LogState

EVER = (1 << 63) - 1


def gone(orders, rank, attempt, incarnation=0, steps=range(100)):
    found = ForgottenSteps(orders)
    return [s for s in steps if found.has_window(PutId(rank, incarnation, s, "k", 1), attempt, 1, 0)]


def opens(book, rank, attempt):
    book.enter(LifeNews(openings=[(rank, attempt)]), 1)


def calls(book, rank, attempt, first=10, last=14, step=14, size=0):
    book.enter(LifeNews(recanted=[Recanted(rank, 1, first, last, step, attempt)]), 1, size)


def unsure(book):
    return [(each["member"], *each["steps"]) for each in book.figures()["unsure_forgets"]]


@pytest.mark.parametrize(
    ("earlier", "own", "later"),
    [
        (
            RankAttempt(1, 900),
            RankAttempt(2, 500),
            RankAttempt(3, 100),
        ),  # numbers count, whatever the clocks say
        (RankAttempt(0, 100), RankAttempt(0, 500), RankAttempt(0, 900)),
        (RankAttempt(7, 100), RankAttempt(7, 500), RankAttempt(7, 900)),
        (RankAttempt(7, 100), RankAttempt(0, 500), RankAttempt(3, 900)),
    ],
)
def test_a_call_covers_its_ranks_past_even_if_nobody_has_heard_of_it_and_not_its_future(earlier, own, later):
    calls(book := ForgettingBook(), 0, own.successor, step=11)
    for attempt in None, earlier, earlier.successor.successor.successor, own:
        assert gone(book.orders, 0, attempt) == [10, 11, 12, 13, 14]
    assert gone(book.orders, 0, own.successor) == [10, 11]
    assert gone(book.orders, 0, own.successor.successor) == gone(book.orders, 0, later) == []
    assert gone(book.orders, 1, earlier) == []


@pytest.mark.parametrize("numbers", ["rising", "none", "equal"])
@pytest.mark.parametrize("seed", range(25))
def test_random_histories_agree_with_a_list_of_puts(seed, numbers):
    """Ranks mostly act together, and sometimes alone. Calls come again, and the book is stored and read."""
    random, book, clock = Random(seed), ForgettingBook(), iter(range(1, 1 << 30))
    attempts, steps, starts, puts, made = {}, {}, dict.fromkeys(range(4), 0), {}, []
    for turn in range(80):
        ranks = random.sample(range(4), 4 if not turn or random.random() < 0.7 else random.randint(1, 3))
        deed = random.choice(["put", "put", "put", "rewind", "open", "forget", "forget"]) if turn else "open"
        back, first = random.randrange(8), max(0, max(steps.values(), default=0) - random.randrange(6))
        last = random.choice([first, first + 3, EVER])
        for rank in ranks:
            if deed == "open":
                starts[rank] += 1
                attempts[rank] = RankAttempt(
                    {"rising": starts[rank], "none": 0, "equal": 5}[numbers], next(clock)
                )
                opens(book, rank, attempts[rank])
                steps[rank] = -1
            elif deed == "forget":
                made.append((rank, attempts[rank], first, last, steps[rank]))
                calls(book, *made[-1])
                puts |= {key: True for key in puts if key[0] == rank and first <= key[2] <= last}
            else:
                if deed == "rewind":
                    attempts[rank], steps[rank] = attempts[rank].successor, max(-1, steps[rank] - back - 1)
                for _ in range(3):
                    steps[rank] += 1
                    puts[rank, attempts[rank], steps[rank]] = False
        if made:
            calls(book, *random.choice(made))
        book = msgpack.decode(msgpack.encode(book), type=ForgettingBook)
    found = ForgottenSteps(book.orders)
    assert {key: found.has_window(PutId(key[0], 0, key[2], "k", 1), key[1], 1, 0) for key in puts} == puts


@pytest.mark.parametrize("is_numbered", [True, False])
def test_the_state_is_small_with_32768_ranks_that_forget_at_their_1000th_start(is_numbered):
    """The 999 earlier starts are each entered with 8 ranks, and with the order that all their ranks make."""
    log_state, everyone = LogState(), range(32768)
    book = log_state.forgetting
    for start in range(1, 1001):
        ranks = everyone if start == 1000 else everyone[:8]
        attempts = [
            (rank, RankAttempt(start * is_numbered, start * 10**9 + rank * 37 % 1000)) for rank in ranks
        ]
        book.enter(LifeNews(openings=attempts), 1)
        made = [Recanted(rank, 1, 100 * start, EVER, -1, attempt) for rank, attempt in attempts]
        book.enter(LifeNews(recanted=made), 1)
        if start < 1000:
            earliest, latest = attempts[0][1], start * 10**9 + 999
            book.obey(Forgetting(100 * start, EVER, b"", pack_ranks(everyone), earliest, latest, True), 1)
    assert len(book.orders) == 1000 and len(log_state.pack()[FORGETTING_KEY]) < 100_000
    assert not unsure(book) and book.figures()["forgotten_steps"] == [[100, EVER]]
    assert gone(book.orders, 32767, RankAttempt(500 * is_numbered, 500 * 10**9), steps=[50099, 50100]) == [
        50100
    ]
    assert len(list(ForgottenSteps(book.orders)._near(50000, 50000))) <= 3


def test_a_repeated_call_makes_no_edition_and_a_later_one_replaces_it():
    book = ForgettingBook()
    for start in 1, 2, 3:
        opens(book, 0, RankAttempt(start))
        calls(book, 0, RankAttempt(start))
        edition = book.edition
        calls(book, 0, RankAttempt(start))
        calls(book, 0, RankAttempt(1))
        assert (book.edition, len(book.orders)) == (edition, 1)


def test_steps_are_unsure_until_every_ranks_call_has_come():
    book = ForgettingBook()
    for rank in range(4):
        opens(book, rank, RankAttempt(1, rank))
    for rewinds in range(2):  # the same steps blow up twice
        calls(book, 2, RankAttempt(1, 2, rewinds), size=2)
        assert unsure(book) == [(1, 10, 14)]
        calls(book, 3, RankAttempt(1, 3, rewinds), size=2)
        calls(book, 3, RankAttempt(1, 3, rewinds), size=2)  # a feeder's heir reads it again
        assert unsure(book) == []


@pytest.mark.parametrize(
    ("own", "rank", "late", "is_unsure"),
    [
        (2, 0, RankAttempt(1, 900), False),  # the call has reached it all the same
        (2, 1, RankAttempt(1, 900), True),
        (2, 1, RankAttempt(2, 900), True),
        (2, 1, RankAttempt(3, 100), False),
        (0, 1, RankAttempt(0, 100), True),
        (0, 0, RankAttempt(0, 900), False),  # a restart by hand
        (0, 1, RankAttempt(0, 900), False),
    ],
)
def test_a_rank_that_is_heard_of_after_a_call_is_awaited_unless_it_came_later(own, rank, late, is_unsure):
    opens(book := ForgettingBook(), 0, RankAttempt(own, 500))
    calls(book, 0, RankAttempt(own, 500))
    opens(book, rank, late)
    assert bool(unsure(book)) == is_unsure


@pytest.mark.parametrize("why", ["no room", "a clock went back"])
def test_a_call_that_may_have_missed_is_unsure_until_the_command_is_given(why, monkeypatch):
    if why == "no room":
        monkeypatch.setattr(forgetting, "MOST_BYTES", 0)
    opens(book := ForgettingBook(), 0, RankAttempt(0, 500))
    opens(book, 0, own := RankAttempt(0, 900 if why == "no room" else 100))
    calls(book, 0, own)
    book.calls.note_reopening()
    assert describe_unsure(book.figures()) == [("10 to 14", "`headrace forget RUN_DIR --steps 10-14`")]
    book.obey(Forgetting.of(10, 13, [(0, 1, 1)]), 2)
    assert unsure(book)
    book.obey(Forgetting(10, 14, b"", pack_ranks([0]), own, own.opened_us), 2)
    assert not unsure(book)


def test_status_lists_no_step_that_was_not_named_and_counts_what_it_leaves_out():
    book = ForgettingBook()
    for rank in 0, 1:
        opens(book, rank, RankAttempt(1))
    for step in range(5, 4000, 10):
        calls(book, 0, RankAttempt(1), step, step, step)
    status = book.figures()
    assert status["forgotten_steps"] == [[step, step] for step in range(1445, 4000, 10)]
    assert describe_listed(status).endswith("3995, and 144 earlier ranges")
    assert (len(status["unsure_forgets"]), status["unlisted_unsure_forgets"]) == (256, 144)


def test_the_orders_and_the_calls_of_format_8_are_read():
    (earlier, own, later), order = (n << 40 for n in (5, 1, 3)), Forgetting.of(50, 51, [(0, 7, 8)])
    stored = [[[50, 51, order.packed]], 77, 1, b"", [[], pack_ranks([]), False]]
    book = msgpack.decode(msgpack.encode(stored), type=ForgettingBook)
    news = [[[0, later, 3], [0, own, 2], [0, earlier, 1]], [], [[0, own + 1, 10, 14, 11]], 0]
    book.enter(msgpack.decode(msgpack.encode(news), type=LifeNews), 2)
    named = [gone(book.orders, 0, None, life) for life in (8, earlier + 3, own, own + 1, own + 2, later)]
    assert named == [[50, 51], [*range(10, 15)], [*range(10, 15)], [10, 11], [], []]


ALL, NONE = range(20, 41), ()


@pytest.mark.parametrize("naming", ["numbers", "clocks", "wrong clocks", "format 8"])
@pytest.mark.parametrize(
    ("current", "spared", "lives"),  # each is a rank, a start, its first and last step, and those that go
    [
        (False, None, [(0, 1, 0, 30, ALL)]),
        (False, (20, 40), [(0, 1, 0, 45, ALL), (0, 2, 15, 90, NONE)]),
        (True, None, [(0, 1, 0, 45, ALL), (0, 2, 15, 90, ALL)]),
        (False, (20, 40), [(0, 1, 0, 45, ALL), (0, 2, 15, 25, ALL), (0, 3, 15, 90, NONE)]),
        (False, None, [(0, 1, 0, 21, ALL), (0, 2, 22, 90, ALL)]),  # the next job only went on
        (False, None, [(0, 1, 0, 12, ALL), (0, 2, 5, 90, ALL)]),  # the rewind was before those steps
        (False, (22, 23), [(0, 1, 0, 23, ALL), (0, 2, 22, 90, range(24, 41))]),  # most were put only once
        (False, (20, 40), [(0, 1, 0, 45, ALL), (0, 2, 15, 90, NONE), (1, 2, 15, 90, NONE)]),  # more ranks
        (False, (20, 40), [(0, 1, 0, 45, ALL), (1, 1, 0, 45, ALL), (0, 2, 15, 90, NONE)]),  # fewer
        (
            False,
            (20, 40),
            [(0, 1, 0, 45, ALL), (1, 1, 0, 19, ALL), (0, 2, 15, 90, NONE), (1, 2, 15, 90, NONE)],
        ),
    ],
)
def test_only_steps_that_were_repeated_are_spared(naming, current, spared, lives):
    def attempt(rank, start):
        opened_us = 100 * (10 - start if naming == "wrong clocks" else start) + rank
        return None if naming == "format 8" else RankAttempt(start * (naming == "numbers"), opened_us)

    known = [Life(rank, 10 * start, a, b, attempt(rank, start), start) for rank, start, a, b, _ in lives]
    plan = plan_to_forget(known, 20, 40, current)
    assert [gone(plan.orders, e.rank, e.attempt, e.incarnation) for e in known] == [[*e[-1]] for e in lives]
    assert plan.spared_steps == spared


def test_a_rank_that_the_last_start_lacks_has_no_repeat():
    starts = {1: (4, 0, 45), 2: (4, 15, 45), 3: (2, 15, 90)}
    lives = [
        Life(rank, start, began, reached, RankAttempt(start, rank), start, start == (3 if rank < 2 else 2))
        for start, (ranks, began, reached) in starts.items()
        for rank in range(ranks)
    ]
    plan = plan_to_forget(lives, 20, 40, False)
    assert plan.spared_ranks == [0, 1] and len(plan.orders) == 1
    assert [life for life in lives if not gone(plan.orders, life.rank, life.attempt)] == lives[-2:]


@pytest.mark.parametrize("again", [RankAttempt(2, 900), RankAttempt(1, 100, 1)])
def test_a_rank_that_was_only_heard_of_late_has_no_repeat(again):
    lives = [
        Life(0, 1, 0, 48, RankAttempt(1, 100), 1),
        Life(1, 2, 0, 49, RankAttempt(1, 300), 3, True),
        Life(0, 3, 0, 60, again, 9, True),
    ]
    plan = plan_to_forget(lives, 40, 49, False)
    assert plan.spared_ranks == [0]
    assert gone(plan.orders, 1, lives[1].attempt) == [*range(40, 50)]


def test_a_note_of_a_call_speaks_only_for_its_rank():
    book = ForgettingBook()
    for rank in range(3):
        opens(book, rank, RankAttempt(2))
    calls(book, 0, RankAttempt(2))
    for rank, start, is_unsure in (0, 2, True), (1, 2, True), (2, 1, True), (2, 2, False):
        for order in forgetting.orders_of([Recanted(rank, 1, 10, 14, 14, RankAttempt(start))]):
            book.obey(order, 2)
        assert bool(unsure(book)) == is_unsure


@pytest.mark.parametrize("how", ["call", "note"])
def test_numbers_that_begin_again_give_way_to_the_time_of_day(how):
    book, old, new = ForgettingBook(), RankAttempt(5, 100), RankAttempt(1, 900)
    (order,) = forgetting.orders_of([call := Recanted(0, 1, 10, 14, 14, old)])
    if how == "call":
        book.enter(LifeNews(openings=[(0, old)], recanted=[call]), 1)
    book.obey(order, 1)
    opens(book, 1, new)  # ranks that restart alone each have their own count
    opens(book, 0, RankAttempt(4, 50))  # an earlier start that is heard of late
    edition = book.edition
    assert not book.numbering.has_gone_back
    opens(book, 0, new)
    assert book.edition != edition and not book.lacks(order)
    assert (gone(book.orders, 0, old), gone(book.orders, 0, new)) == ([*range(10, 15)], [])
    calls(book, 0, new, 20, 20, -1)
    assert 20 in gone(book.orders, 0, old) and gone(book.orders, 0, new) == []


@pytest.mark.parametrize("noted", [[0], [0, 1]])
def test_a_call_is_counted_though_its_note_came_first(noted):
    book = ForgettingBook()
    for order in forgetting.orders_of([Recanted(rank, 1, 10, 14, 14, RankAttempt(1)) for rank in noted]):
        book.obey(order, 1)
    for rank in 0, 1:
        opens(book, rank, RankAttempt(1))
    calls(book, 0, RankAttempt(1))
    assert bool(unsure(book)) == (1 not in noted)
