"""One compare-and-swap whose answer is lost (I1), or slow to come (I18)."""

import pytest

from headrace.protocol.log.swap import (
    GIVE_UP_AFTER_S,
    POINTER_KEY,
    CompareAndSwap,
    ReadStore,
    StoreRead,
    Swap,
    SwapAnswered,
    SwapEnded,
)

REQUEST = CompareAndSwap(7, {POINTER_KEY: b"ours"}, [])


@pytest.mark.parametrize("revision", [0, 8])
def test_the_answer_to_the_only_copy_is_final(revision):
    assert Swap(REQUEST).step(SwapAnswered(revision), 0.0) == SwapEnded(revision)


@pytest.mark.parametrize(("found", "outcome"), [(b"ours", 8), (b"another leader's", 0)])
def test_after_a_repeat_is_refused_the_commit_pointer_says_whether_the_first_copy_got_in(found, outcome):
    swap = Swap(REQUEST)
    assert swap.step(SwapAnswered(None), 0.0) == REQUEST
    assert swap.step(SwapAnswered(0), 0.1) == ReadStore(POINTER_KEY)
    assert swap.step(StoreRead(None), 0.2) == ReadStore(POINTER_KEY)
    assert swap.step(StoreRead((8, {POINTER_KEY: found})), 0.3) == SwapEnded(outcome)


def test_a_swap_is_given_up_when_etcd_stays_silent():
    swap = Swap(REQUEST)
    assert (
        swap.step(SwapAnswered(None), 5.0) == swap.step(SwapAnswered(None), 5.0 + GIVE_UP_AFTER_S) == REQUEST
    )
    assert swap.step(SwapAnswered(None), 5.1 + GIVE_UP_AFTER_S) == SwapEnded(0)


def test_the_slower_etcd_is_the_longer_a_swap_is_tried():
    swap = Swap(REQUEST, sent_at=0.0)
    assert [swap.step(SwapAnswered(None), now) for now in (5.0, 10.0, 15.0, 30.0)] == [
        *[REQUEST] * 3,
        SwapEnded(0),
    ]
