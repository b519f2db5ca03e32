"""A row hears of a version before the leader's books are done, with true verdicts (I5) and no donor (I12)."""

import pytest

from headrace.core.messages import Assignment, Plan
from headrace.core.messages.assignment import VoteTerms
from headrace.core.stored.records import Decision, FileRef
from headrace.protocol.round.telling import adds_news, told_first
from tests.protocol.rig import filled
from tests.protocol.script import story

DECISION, VOTE = Decision(4, attempt=9), VoteTerms(unchecked=4)


def last(**fields):
    return filled(Assignment, **{"plan": Plan(9, [0], [(1, 11)]), "used": [20], "state": 5} | fields)


def test_it_has_the_plans_partial_sums_beside_the_earlier_verdicts_and_nothing_of_the_old_round():
    told = told_first(last(cutoff=True, closes_in_s=0.0), 8, DECISION, VOTE)
    assert told == last(plan=None, used=[20, 11], state=0, serial=8, decision=DECISION, vote=VOTE)


def test_a_row_whose_last_assignment_had_another_plan_waits_for_the_books():
    assert told_first(last(plan=Plan(8, [0], [(1, 11)])), 8, DECISION, VOTE) is None


def test_so_does_one_that_has_not_heard_of_the_versions_era():
    assert told_first(last(), 8, DECISION, VOTE, era=1) is None


@pytest.mark.parametrize(
    "named",
    [{"checkpoint": FileRef("checkpoint", 3, 0, 0)}, {"snapshot_donors": {1: 0}}, {"update_donors": {1: 2}}],
)
def test_so_does_one_that_was_told_where_to_get_the_version_before(named):
    assert told_first(last(**named), 8, DECISION, VOTE) is None


@pytest.mark.parametrize(
    ("change", "is_news"),
    [
        ({"serial": 9, "durable": {1: 3}, "heard": {1: 2.0}, "demand_weights": {1: 0.5}}, False),
        ({"batch_s": 1.01}, False),
        ({"batch_s": 0.8}, True),
        ({"like_s": 0.3}, True),
        ({"suspected": [2]}, True),
        ({"epoch": 2}, True),
        ({"verdicts": {7: (1, 4)}}, True),
        ({"last_samples": True}, True),
        ({"is_final": True}, True),
    ],
)
def test_the_fresh_assignment_follows_only_with_what_cannot_wait(change, is_news):
    assert adds_news(last(**{"batch_s": 1.0} | change), last(batch_s=1.0)) == is_news


def test_in_a_calm_run_the_first_word_of_a_version_is_the_only_one_and_comes_before_the_books():
    with story() as run:
        run.train(5)
        run.next(Assignment, lambda each: each.round.plan, sender=run.leader)
        sent = [delivery.message for delivery in run.seen(Assignment, sender=run.leader)]
        first, *later = (each for each in sent if each.decision and each.decision.version == run.version)
        partials = [{each.id for each in run.site.truth.decided[run.version - n].partials} for n in (0, 1)]
        assert set(first.round.used) == partials[0] | partials[1]
        assert all(set(each.round.used) == partials[0] for each in later)
        assert all(each.round.plan or each.heartbeat > first.heartbeat for each in later)
