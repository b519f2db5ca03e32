"""Two starts of one rank whose records reach the leader in the wrong order."""

from functools import partial

import pytest

from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.stored.records import Phase
from headrace.ledger.members import rank_states
from tests.protocol.script import KEEPERS, story
from tests.simulator.world import Process

pytestmark = pytest.mark.long

ENDINGS = [("finishes", "dies"), ("dies", "finishes")]


def run_once(run, node, how, steps=1, number=0):
    """As rank 2, of which the story has no process of its own."""
    post = run.site._add("rank", f"sim-{node}", partial(run.site._rank, 2))
    run.until("it has begun", lambda: post.program)
    post.program._rank.writer.note_start(number)
    run.until("it has put", lambda: post.program and post.program.step > 2 + steps, within_s=300)
    if how == "dies":
        run.kill(post.name)
    else:
        post.program.finishing = True
        run.until("it has finished", lambda: post.retired)
    run.wait(0.3)


def outcome(run):
    """Whether it has failed by the ledger, by the metrics and by the log state; and whether that is sure."""
    checks = run.close_and_audit()
    since = MetricsHistory.recall([e for segment in checks.segments for e in segment.entries]).since_opened
    log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
    states = rank_states(checks.ledger.summary), log_state.attendance.ranks
    assert all(2 in each.ended for each in states)
    (failed,) = {2 in since.failed_ranks, *(2 in each.failed for each in states)}
    return "dies" if failed else "finishes", not since.unordered_ranks


def replace_leader(run):
    leader = run.leader
    run.kill(leader)
    run.until("another leads", lambda: run.leader != leader, within_s=20)
    run.start(leader)
    run.wait(2.0)


@pytest.mark.parametrize("first, second", ENDINGS)
@pytest.mark.parametrize("fault", ["pause", "cut", "outage"])
def test_the_later_start_counts_whatever_the_time_of_day(fault, first, second, monkeypatch):
    monkeypatch.setattr(Process, "wall", lambda self: 2e9 - 1e5 * self.machine.count("1") + self.world.now)
    with story(feeders=2, ranks=2) as run:
        run.wait(1.0)
        if fault == "pause":
            run.pause("feeder-0")
        elif fault == "cut":
            run.cut("sim-0", [*KEEPERS, "sim-1"])
        else:
            run.kill(*KEEPERS)
        run_once(run, 0, first, number=1)
        run_once(run, 1, second, number=2)
        if fault == "pause":
            run.resume("feeder-0")
        elif fault == "cut":
            run.site.network.cuts.clear()
            run.site.network.retry(within_s=0.0)
        else:
            run.start(*KEEPERS)
        run.wait(10.0)
        assert outcome(run) == (second, True)


@pytest.mark.parametrize("first, second", ENDINGS)
def test_on_one_node_the_longer_ring_is_read_to_its_end_last(first, second, monkeypatch):
    monkeypatch.setattr("headrace.feeder.source.ENTRIES_AT_ONCE", 16)
    with story(feeders=2, ranks=2, lost_after_s=30.0) as run:
        run.pause("feeder-0")
        run_once(run, 0, first, steps=40)
        run_once(run, 0, second)
        run.resume("feeder-0")
        run.wait(5.0)
        assert outcome(run) == (second, True)


@pytest.mark.parametrize("first, second", ENDINGS)
def test_a_new_leader_that_cannot_tell_says_so_until_the_rank_runs_again(first, second):
    for runs_again in (False, True):
        with story(feeders=2, ranks=2, lost_after_s=30.0) as run:
            run.pause("feeder-0")
            run_once(run, 0, first)
            run_once(run, 1, second)
            run.wait(1.0)
            replace_leader(run)
            run.resume("feeder-0")
            run.wait(5.0)
            assert run.pointer.phase is Phase.RUNNING
            if runs_again:
                run_once(run, 1, "finishes")
            assert outcome(run) == (("finishes", True) if runs_again else ("dies", False))


@pytest.mark.parametrize("first, second", ENDINGS)
def test_with_no_numbers_a_start_follows_one_whose_ending_was_on_record(first, second):
    with story(feeders=2, ranks=2) as run:
        run_once(run, 0, first)
        run.wait(1.0)
        run_once(run, 1, second)
        assert outcome(run) == (second, True)


def test_a_rank_that_is_run_again_while_no_keeper_leads_is_in_no_doubt():
    with story(feeders=2, ranks=2) as run:
        run_once(run, 0, "dies")
        run.wait(1.0)
        run.kill(*KEEPERS)
        run_once(run, 1, "finishes")
        run.start(*KEEPERS)
        run.wait(10.0)
        assert outcome(run) == ("finishes", True)


def test_a_new_leader_does_not_take_an_earlier_starts_ending_for_that_of_the_one_that_runs():
    with story(feeders=2, ranks=2, lost_after_s=30.0) as run:
        earlier = run.site._add("rank", "sim-0", partial(run.site._rank, 2))
        run.wait(2.0)  # its opening is on record
        run.pause("feeder-0")
        earlier.program.finishing = True
        run.wait(1.0)
        later = run.site._add("rank", "sim-1", partial(run.site._rank, 2))
        run.wait(2.0)
        replace_leader(run)
        run.resume("feeder-0")
        run.wait(3.0)
        ranks = run.site.posts[run.leader].program.leader.commit_log.log_state.attendance.ranks
        assert 2 in ranks.running
        later.program.finishing = True
        run.wait(3.0)
        assert outcome(run) == ("finishes", True)
