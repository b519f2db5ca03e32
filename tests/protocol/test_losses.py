"""The live counts of lost samples, in whatever order the leader hears of things."""

from contextlib import ExitStack
from itertools import permutations
from unittest.mock import patch

import pytest
from headrace.protocol.log.losses import MOST_WAYS_IN_A_VERSION, with_unfiled_ways

from headrace.core.messages import Block, Stored, Taken
from headrace.core.records import Correction, EventBatch, Handoff, Joined, Lost, PartialSum, PassedOn
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.log_state import FORGET_AFTER_SEGMENTS, LogState
from headrace.ring.reader import RingReader
from tests.protocol.script import story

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


@pytest.mark.parametrize("arrived", [[], [got(4)]], ids=["nothing sent", "a send not told of"])
def test_a_feeder_that_returns_after_a_long_time_has_lost_nothing(arrived):
    log_state = after([OFFER, *arrived, Lost(FEEDER)])
    log_state.segments += FORGET_AFTER_SEGMENTS + 1
    log_state.forget_the_long_gone()
    log_state = LogState.unpack(log_state.pack())
    assert log_state.figures()["samples"]["dropped"] == {"lost": 10 - 4 * len(arrived)}
    log_state.enter(Joined(FEEDER, "feeder", "a"))
    assert log_state.counts["dropped/lost"] == 0


def test_links_are_forgotten_and_their_losses_are_not():
    assert not after([batch(FEEDER, sent(10), offered=10), got(10)]).balances
    log_state = after([batch(FEEDER, sent(10), offered=10), Lost(STAGER)])
    log_state.segments += FORGET_AFTER_SEGMENTS + 1
    log_state.forget_the_long_gone()
    assert not log_state.balances and STAGER not in log_state.accounts
    assert log_state.figures()["samples"]["dropped"] == {"lost": 10}


def test_samples_that_were_passed_on_are_counted_once_whoever_had_them_first():
    """The feeder, the stager and the next stager die, each with or without its event batch filed."""
    relay = 4
    offer = batch(FEEDER, offered=4, holding=4)
    arrival = batch(relay, Handoff(FEEDER, relay, 1, received=4, offered_in=1), holding=4)
    last = batch(STAGER, Handoff(relay, STAGER, 1, received=4), holding=4)
    last.passed_on = (PassedOn(((FEEDER, 1), (relay, 1)), 4),)
    for filed in ([], [offer], [arrival], [offer, arrival]):
        for order in permutations([*filed, last, Lost(FEEDER), Lost(relay)]):
            log_state = after([Joined(relay, "stager", "c"), *order, Lost(STAGER)])
            before = log_state.figures()["samples"]
            assert (before["offered"], before["dropped"]) == (4, {"lost": 4}), order
            log_state.segments += FORGET_AFTER_SEGMENTS + 1
            log_state.forget_the_long_gone()
            assert log_state.figures()["samples"] == before, order
            with patch(
                "headrace.protocol.log.log_state.MAX_FEEDERS_AWAY", 0
            ):  # as once many more have been lost
                log_state.forget_the_long_gone()
            assert FEEDER not in log_state.accounts and log_state.figures()["samples"] == before


@pytest.mark.parametrize("homes", [(0, 1, 2), (0,)], ids=["shuffled", "handed over"])
@pytest.mark.parametrize("after_s", [0.1, 0.3, 0.5])
def test_status_has_the_ledgers_losses_when_only_the_last_holder_was_heard(homes, after_s):
    with story(homes=homes, stagers=3, lost_after_s=1.0) as run:
        for trainer in run.site.of("trainer"):
            run.withhold_batches(trainer.name)
        run.wait(1.0)
        heard = run.stager_id("stager-0")
        with patch.object(CommitLog, "_take_batches", only_from(heard)):
            run.wait(after_s + 0.5)
            run.restart("feeder-0", "rank-0", "stager-0", "stager-1", "stager-2")
            run.wait(0.1)
        run.wait(4.0)
        run.stop(drain=False)
        checks, live = run.close_and_audit(), LogState()
    for entry in (entry for segment in checks.segments for entry in segment.entries):
        live.enter(entry)
    assert live.figures()["samples"]["dropped"]["lost"] == checks.ledger.totals()["dropped"]["lost"] > 0


def only_from(*heard):
    take = CommitLog._take_batches
    return lambda log, writer, *rest: take(log, writer, *rest) if writer in heard else None


def test_a_restore_rolls_back_only_what_a_slow_commit_left_out():
    with story(homes=(0,), checkpoint_every_s=2.0, compute_s=0.01, step_s=0.03) as run:
        stored = run.hold(Stored, lambda stored: stored.file.kind == "checkpoint")
        run.until("a checkpoint is on its way", lambda: stored.caught)
        run.train(260, within_s=20)
        stored.release()
        run.until("it is committed", lambda: run.committed > 0)
        assert run.version - run.committed > 256
        run.restart("trainer-0")
        run.until("it is restored", lambda: run.restores, 10)
        checks, live = run.close_and_audit(), LogState()
    for entry in (entry for segment in checks.segments for entry in segment.entries):
        live.enter(entry)
    assert live.counts["dropped/rolled_back"] == checks.ledger.totals()["dropped"]["rolled_back"]


@pytest.mark.parametrize("loses_the_leader", [False, True])
def test_status_has_the_ledgers_losses_when_samples_were_used_before_any_count(loses_the_leader):
    with story(homes=(0,), stagers=3, lost_after_s=1.0, put_samples=8) as run:
        run.wait(1.0)
        with patch.object(CommitLog, "_take_batches", only_from(None)):
            run.wait(0.9)
            run.restart("feeder-0", "rank-0", "stager-0", "stager-1", "stager-2")
            if loses_the_leader:
                run.restart(run.leader)
            run.wait(0.1)
        run.wait(6.0)
        run.stop(drain=False)
        checks, live = run.close_and_audit(), LogState()
    for entry in (entry for segment in checks.segments for entry in segment.entries):
        live.enter(entry)
    assert live.figures()["samples"]["dropped"]["lost"] == checks.ledger.totals()["dropped"]["lost"] > 0


def test_a_version_takes_only_the_ways_with_no_durable_count_and_not_too_many():
    ways = tuple(PassedOn(((FEEDER, number), (STAGER, number)), 1) for number in range(1, 21))
    partials = [PartialSum(n, STAGER, 1, [], 20, 0, b"", passed_on=ways) for n in range(100)]
    kept = with_unfiled_ways(partials, {FEEDER: 3, STAGER: 5})
    assert kept[0].passed_on == ways[5:] and len(kept) == 100
    assert sum(len(partial.passed_on) for partial in kept) <= MOST_WAYS_IN_A_VERSION


def lost_by_status_and_ledger(run):
    run.wait(4.0)
    run.stop(drain=False)
    checks, live = run.close_and_audit(), LogState()
    for entry in (entry for segment in checks.segments for entry in segment.entries):
        live.enter(entry)
    return [each["dropped"].get("lost", 0) for each in (live.figures()["samples"], checks.ledger.totals())]


def test_the_ledger_names_the_samples_that_a_stager_counted_and_was_passing_on():
    with story(lost_after_s=1.0) as run:
        stagers = [f"stager-{n}" for n in range(3)]
        with patch.object(CommitLog, "_take_batches", only_from(*map(run.stager_id, stagers))):
            run.wait(0.3)
            passing = run.hold(Block, sender="stager")
            run.wait(0.6)
            assert passing.caught
            run.kill("feeder-0", "rank-0")
            run.restart(*stagers)
            passing.release()
            run.wait(0.1)
        shown, true = lost_by_status_and_ledger(run)
    assert shown == true > 0


@pytest.mark.parametrize("first_count", ["confirmed", "filed", "never filed"])
def test_puts_are_counted_once_if_an_heir_sends_them_and_dies_unheard(first_count):
    with story(homes=(0,), lost_after_s=1.0) as run, ExitStack() as faults:
        unheard = patch.object(CommitLog, "_take_batches", only_from(run.stager_id("stager-0")))
        greeting = run.hold(Taken, to="feeder")  # so that puts wait in the ring
        run.break_links("feeder-0")
        if first_count == "filed":
            faults.enter_context(patch.object(RingReader, "mark_recorded"))
        elif first_count == "never filed":
            faults.enter_context(unheard)
        run.wait(0.9)
        if first_count != "never filed":
            faults.enter_context(unheard)
        before = len(run.seen(Block))
        run.restart("feeder-0")
        greeting.release()
        run.wait(0.9)
        assert len(run.seen(Block)) > before
        run.kill("feeder-0", "rank-0")
        run.restart("stager-0")
        run.wait(0.1)
        faults.close()
        shown, true = lost_by_status_and_ledger(run)
    assert shown == true > 0
