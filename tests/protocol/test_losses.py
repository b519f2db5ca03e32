"""The leader's running totals say that they cannot know what was lost, and never count too much."""

from contextlib import ExitStack
from itertools import permutations
from unittest.mock import patch

import pytest

from headrace.core.messages import Block, Stored, Taken
from headrace.core.stored.records import EventBatch, Joined, Lost
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.log_state import FORGET_AFTER_SEGMENTS, LogState
from headrace.ring.reader import RingReader
from tests.protocol.script import story

FEEDER, STAGER, HEIR = 1, 2, 3


def batch(writer, number=1, superseded=(), last=False, **counts):
    return EventBatch(writer, number, b"", counts, [], [], last, superseded=superseded)


def after(entries):
    log_state = LogState()
    joined = Joined(FEEDER, "feeder", "a"), Joined(STAGER, "stager", "b"), Joined(HEIR, "feeder", "a")
    for entry in (*joined, *entries):
        log_state.enter(entry)
    return log_state


OFFER, SENT, GOT = (
    batch(FEEDER, offered=10, holding=10),
    batch(FEEDER, 2, holding=-4),
    batch(STAGER, holding=4),
)
CASES = {
    "nothing is lost": ([OFFER, SENT], {}, 10, 0),
    "a stager": ([OFFER, SENT, GOT, Lost(STAGER)], {"lost": None}, 6, 1),
    "a feeder": ([OFFER, GOT, Lost(FEEDER)], {"lost": None}, 4, 1),
    "both": ([OFFER, GOT, Lost(FEEDER), Lost(STAGER)], {"lost": None}, 0, 2),
    "a link": ([OFFER, batch(FEEDER, 2, holding=-4, doubted=4)], {"link_lost": None}, 6, 0),
    "an heir comes": ([OFFER, batch(HEIR, superseded=(FEEDER,), holding=6)], {"lost": None}, 6, 1),
    "of one never heard of": ([batch(HEIR, superseded=(9,), holding=6)], {"lost": None}, 6, 1),
    "one that had signed off": ([OFFER, batch(STAGER, last=True), Lost(STAGER)], {}, 10, 0),
}


@pytest.mark.parametrize("case", CASES)
def test_a_loss_makes_its_count_unknown(case):
    entries, *expected = CASES[case]
    for order in permutations(entries):
        seen = after(order).figures()
        assert [seen["samples"]["dropped"], seen["samples"]["in_flight"], seen["lost_processes"]] == expected
        assert seen["at_least"] == bool(seen["lost_processes"])


def test_a_feeder_that_was_only_silent_has_lost_nothing():
    seen = after([OFFER, GOT, Lost(FEEDER), Joined(FEEDER, "feeder", "a")]).figures()
    assert (seen["samples"]["dropped"], seen["samples"]["in_flight"], seen["at_least"]) == ({}, 10, False)


def test_lost_processes_are_forgotten_and_their_number_is_not():
    log_state = after([OFFER, Lost(FEEDER)])
    for other in range(100, 2100):
        for entry in Joined(other, "feeder", "c"), batch(other, offered=1, holding=1), Lost(other):
            log_state.enter(entry)
    log_state.segments += FORGET_AFTER_SEGMENTS + 1
    log_state.forget_the_long_gone()
    assert log_state.accounts.keys() == {STAGER, HEIR}
    for entry in Joined(FEEDER, "feeder", "a"), SENT, GOT:
        log_state.enter(entry)
    seen = LogState.unpack(log_state.pack()).figures()
    assert (seen["samples"]["dropped"], seen["lost_processes"]) == ({"lost": None}, 2001)


def test_many_nodes_that_die_with_the_stagers():
    with story(homes=(0,), stagers=3, feeders=40, ranks=40, lost_after_s=1.0, put_samples=8) as run:
        run.withhold_batches("trainer-0")
        with patch.object(CommitLog, "_take_batches", only_from(run.stager_id("stager-0"))):
            run.wait(0.9)
            run.kill(*(post.name for role in ("feeder", "rank") for post in run.site.of(role)))
            run.restart("stager-0", "stager-1", "stager-2")
            run.wait(0.1)
        check_only_the_ledger_counts(run)


@pytest.mark.parametrize("homes", [(0, 1, 2), (0,)], ids=["shuffled", "handed over"])
@pytest.mark.parametrize("after_s", [0.1, 0.3, 0.5])
def test_only_the_ledger_counts_losses_when_only_the_last_holder_was_heard(homes, after_s):
    with story(homes=homes, stagers=3, lost_after_s=1.0) as run:
        for trainer in run.site.of("trainer"):
            run.withhold_batches(trainer.name)
        run.wait(1.0)
        heard = run.stager_id("stager-0")
        with patch.object(CommitLog, "_take_batches", only_from(heard)):
            run.wait(after_s + 0.5)
            run.restart("feeder-0", "rank-0", "stager-0", "stager-1", "stager-2")
            run.wait(0.1)
        check_only_the_ledger_counts(run)


def only_from(*heard):
    take = CommitLog._take_batches
    return lambda log, writer, *rest: take(log, writer, *rest) if writer in heard else None


def test_a_restore_rolls_back_only_what_a_slow_commit_left_out():
    with story(homes=(0,), checkpoint_every_s=2.0, compute_s=0.01, step_s=0.03, replays=False) as run:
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
def test_only_the_ledger_counts_losses_when_samples_were_used_before_any_count(loses_the_leader):
    with story(homes=(0,), stagers=3, lost_after_s=1.0, put_samples=8) as run:
        run.wait(1.0)
        with patch.object(CommitLog, "_take_batches", only_from(None)):
            run.wait(0.9)
            run.restart("feeder-0", "rank-0", "stager-0", "stager-1", "stager-2")
            if loses_the_leader:
                run.restart(run.leader)
            run.wait(0.1)
        check_only_the_ledger_counts(run)


def check_only_the_ledger_counts(run):
    run.wait(4.0)
    run.stop(drain=False)
    checks, live = run.close_and_audit(), LogState()
    for entry in (entry for segment in checks.segments for entry in segment.entries):
        live.enter(entry)
    seen, true = live.figures(), checks.ledger.totals()
    assert seen["samples"]["dropped"]["lost"] is None and true["dropped"]["lost"] > 0
    assert seen["at_least"] and seen["samples"]["offered"] <= true["offered"]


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
        check_only_the_ledger_counts(run)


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
        check_only_the_ledger_counts(run)
