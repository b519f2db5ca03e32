"""The live counts of lost samples, in whatever order the leader hears of things."""

from itertools import permutations

import pytest

from headrace.core.records import Correction, EventBatch, Handoff, Joined, Lost
from headrace.protocol.log_state import FORGET_AFTER_SEGMENTS, LogState

FEEDER, HEIR, STAGER = 1, 2, 3


def batch(writer, *handoffs, number=1, corrections=(), **counts):
    return EventBatch(writer, number, b"", counts, [], [], False, handoffs=handoffs, corrections=corrections)


def sent(samples, doubted=0, link=1):
    return Handoff(FEEDER, STAGER, link, samples, doubted)


def got(samples, link=1, offered_in=1):
    return batch(
        STAGER, Handoff(FEEDER, STAGER, link, received=samples, offered_in=offered_in), holding=samples
    )


def after(entries):
    """Each entry meets a new leader."""
    log_state = LogState()
    joins = Joined(FEEDER, "feeder", "a"), Joined(HEIR, "feeder", "a"), Joined(STAGER, "stager", "b")
    for entry in (*joins, *entries):
        log_state.enter(entry)
        log_state = LogState.unpack(log_state.pack())
    return log_state


OFFER = batch(FEEDER, offered=10, holding=10)
# It counts the same put again, 4 samples of which had left the ring.
RECOUNT = batch(
    HEIR,
    corrections=(
        Correction(FEEDER, {"holding": 4}),
        Correction(FEEDER, {"offered": -10, "holding": -10}, ((FEEDER, 1),)),
    ),
    offered=10,
    holding=6,
)
CASES = {
    "a stager dies before it reports": ([batch(FEEDER, sent(10), offered=10), Lost(STAGER)], {"lost": 10}, 0),
    "or after a part": ([batch(FEEDER, sent(10, 3), offered=10), got(4), Lost(STAGER)], {"lost": 10}, 0),
    "a link breaks": ([batch(FEEDER, sent(10, 5), offered=10), got(7)], {"link_lost": 3}, 7),
    "and the next is busy": (
        [batch(FEEDER, sent(3, 3), offered=10, holding=7), got(7, link=2)], {"link_lost": 3}, 7,
    ),
    "a feeder dies before it tells of a send": ([OFFER, got(4), Lost(FEEDER)], {"lost": 6}, 4),
    "or of the offer": ([OFFER, got(4, offered_in=2), Lost(FEEDER)], {"lost": 10}, 4),
    "both die": ([OFFER, got(4), Lost(FEEDER), Lost(STAGER)], {"lost": 10}, 0),
    "an heir counts what was filed": ([OFFER, got(3), RECOUNT, Lost(FEEDER)], {"lost": 1}, 9),
    "an heir counts what was not": ([got(3), RECOUNT, Lost(FEEDER)], {"lost": 1}, 9),
}  # fmt: skip


@pytest.mark.parametrize("case", CASES)
def test_losses_are_counted_once(case):
    entries, dropped, in_flight = CASES[case]
    for order in permutations(entries):
        samples = after(order).figures()["samples"]
        assert (samples["dropped"], samples["in_flight"]) == (dropped, in_flight), order


@pytest.mark.parametrize("filed", [[], [OFFER], [RECOUNT], [OFFER, RECOUNT]])
def test_a_put_is_counted_once_by_three_feeders_in_turn(filed):
    undone = Correction(FEEDER, {"offered": -10, "holding": -10}, ((FEEDER, 1), (HEIR, 1)))
    third = batch(4, corrections=(Correction(HEIR, {"holding": 4}), undone), offered=10, holding=6)
    for order in permutations([*filed, third, Lost(FEEDER), Lost(HEIR)]):
        samples = after([Joined(4, "feeder", "a"), *order]).figures()["samples"]
        assert (samples["offered"], samples["dropped"]) == (10, {"lost": 4}), order


def test_a_feeder_that_was_only_silent_has_lost_nothing():
    entries = OFFER, got(4, offered_in=2), Lost(FEEDER), Joined(FEEDER, "feeder", "a")
    samples = after(entries).figures()["samples"]
    assert (samples["offered"], samples["dropped"]) == (10, {})


def test_links_are_forgotten_and_their_losses_are_not():
    assert not after([batch(FEEDER, sent(10), offered=10), got(10)]).balances
    log_state = after([batch(FEEDER, sent(10), offered=10), Lost(STAGER)])
    log_state.segments += FORGET_AFTER_SEGMENTS + 1
    log_state.forget_the_long_gone()
    assert not log_state.balances and STAGER not in log_state.accounts
    assert log_state.figures()["samples"]["dropped"] == {"lost": 10}
