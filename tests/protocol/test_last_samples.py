"""The stream has ended, and the last fresh samples are where no trainer is about to use them (I18)."""

import pytest

from headrace.core.host import Receiver
from headrace.core.messages import (
    Assignment,
    Attach,
    BatchRef,
    Exhausted,
    Gradient,
    Reached,
    Verdict,
    WantBatch,
)
from headrace.core.stored.records import Phase, TrainOn
from headrace.keeper.flow.balance import Handovers, Stocks
from headrace.stager.samples.serving import DRAIN_VERSIONS
from tests.protocol.rig import status
from tests.protocol.script import story
from tests.simulator.world import Process


def test_they_are_on_a_stager_with_no_trainer_whose_neighbours_have_cut_their_batches():
    """Seed 1878. A small demand was taken for a full buffer, so nothing was handed over."""
    statuses = {
        1: status(1, trainers=0, active=0, unseen=100, fill=0.4),
        2: status(2, demand_weight=1 / 16, fill=0.0),
    }
    assert Handovers().update(statuses, Stocks(statuses), laggards=set(), now=0.0) == {1: [2]}


def test_they_have_all_gone_to_the_first_of_several_trainers_to_come_back():
    statuses = {1: status(1, unseen=1000, stock=1e6, intake=1e4), 2: status(2), 3: status(3)}
    handovers, stocks = Handovers(), Stocks(statuses)
    handovers.update(statuses, stocks, laggards=set(), now=0.0)
    assert handovers.update(statuses, stocks, laggards=set(), now=1.0) == {1: [2, 3]}


def test_they_are_held_by_a_loop_that_fetches_ahead_and_has_just_missed():
    """Seed 3014622. It was due replays at the next version, which could not come without its gradient."""
    with story(homes=(0,), put_samples=8) as run:
        run.train(10)
        reached = run.next(Reached)
        run.kill("trainer-0")
        version, state = reached.message.version, reached.message.state
        loop = Process(run.site.network, "by-hand", "node-0", lambda: None)
        link = loop.dial(run.site._doors["node-0"][0], Receiver())
        link.send(Attach(1, "by-hand", run.site.truth.spec, version, state, 0, version))
        run.stop()
        run.next(Assignment, lambda assignment: assignment.samples.last_samples)

        link.send(WantBatch(64))
        link.send(Gradient(run.next(BatchRef).message.batch, 1, version, state, 1.0, 0.1))  # of no draft
        assert run.next(Verdict).message.version == 0
        for _ in range(3):
            answers = len(run.seen(BatchRef) + run.seen(Exhausted))
            link.send(WantBatch(64))
            run.wait(0.3)
            assert len(run.seen(BatchRef) + run.seen(Exhausted)) == answers + 1


def test_they_run_out_exactly_at_the_end_of_a_batch_on_a_stager_that_was_never_short():
    """It counted the drain's replays from its last shortage, which was long past, and so gave none."""
    with story(homes=(0,), put_samples=64) as run:
        run.train(DRAIN_VERSIONS + 10)
        reached = run.next(Reached)
        run.kill("trainer-0")
        version, state = reached.message.version, reached.message.state
        loop = Process(run.site.network, "by-hand", "node-0", lambda: None)
        link = loop.dial(run.site._doors["node-0"][0], Receiver())
        link.send(Attach(1, "by-hand", run.site.truth.spec, version, state, 0, version))
        run.stop()
        run.next(Assignment, lambda assignment: assignment.samples.last_samples)

        left = run.site.posts["stager-0"].program._shuffler.buffer.ready
        link.send(WantBatch(2 * left))
        assert sum(len(part.span) for part in run.next(BatchRef).message.parts if part.fresh) == left
        link.send(WantBatch(8))
        run.wait(0.3)
        assert not run.seen(Exhausted)
        assert [part.fresh for part in run.seen(BatchRef)[-1].message.parts if part.fresh] == []


@pytest.mark.parametrize("homes", [(0, 1, 2), (0, 0, 1), (0, 0)])
def test_they_are_held_by_a_trainer_that_was_sent_every_update_and_applies_them_slowly(homes):
    with story(homes=homes, update_log_mb=1.0, lost_after_s=30.0) as run:
        run.loop("trainer-1").update_s = 4.0
        run.train(30, within_s=10)
        run.stop()
        run.until("the drain is over", lambda: run.pointer.phase in (Phase.CLOSING, Phase.CLOSED), 20)
        run.loop("trainer-1").update_s = 0.0
        run.close_and_audit()


@pytest.mark.parametrize(("nodes", "away_s"), [(2, 6.5), (2, 8.0), (3, 8.0)])
def test_they_go_to_and_fro_between_trainers_that_are_away_after_each_step(nodes, away_s):
    with story(homes=tuple(range(nodes)), put_samples=4 * nodes) as run:
        loops, steps = [run.loop(f"trainer-{n}") for n in range(nodes)], set()
        log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
        run.site.posts["rank-0"].program.finishing, began = True, run.now
        run.stop(patience_s=None, train_on=TrainOn(versions=1))

        def has_drained() -> bool:
            for n, loop in enumerate(loops):
                if (n, len(loop.outcomes)) not in steps:
                    is_first = all(each != n for each, _ in steps)
                    steps.add((n, len(loop.outcomes)))
                    loop.busy = "after", away_s * (1 + is_first * n / nodes)
            return log_state.training_on_from is not None

        run.until("the drain is over", has_drained, 30 * away_s)
        assert run.now - began > 2 * away_s
        assert "run_ended" not in run.close_and_audit().ledger.totals()["dropped"]


@pytest.mark.parametrize(
    ("terms", "why"),
    [
        ({"deadline_s": 1.0}, "the stop's time is up"),
        ({"drain": False}, "the stop asked for no drain"),
        ({}, ""),
    ],
)
def test_the_leader_says_why_it_leaves_them_unseen(terms, why, capsys):
    with story(homes=(0,), put_samples=24, step_s=0.1) as run:
        run.stop(**terms)
        run.until("it closes", lambda: run.pointer.phase is Phase.CLOSING, within_s=30)
    said = [line.partition("unseen, as ")[2] for line in capsys.readouterr().out.splitlines()]
    assert list(filter(None, said)) == [why] * bool(why)
