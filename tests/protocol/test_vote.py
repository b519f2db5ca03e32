"""Which digest a version gets, from the computations that the leader has heard of (I3)."""

import pytest

from headrace.core.messages.status import Ballot
from headrace.protocol.round.vote import Turnout, Vote, Voters
from tests.protocol.rig import status

A, B = 11, 22


def once(state: int, may_repeat: bool = False) -> Ballot:
    return Ballot(state, may_repeat=may_repeat)


def twice(state: int) -> Ballot:
    return Ballot(state, is_repeated=True)


def count(*nodes: list[Ballot], vote: Vote | None = None, is_awaited: bool = True, now: float = 0.0) -> Vote:
    """A node with no ballot has a replica that is yet to vote."""
    statuses = [status(n, ballots=each, yet_to_vote=int(not each), holds=0) for n, each in enumerate(nodes)]
    vote = vote or Vote(0, Turnout(len(nodes), len(nodes), len(nodes)))
    vote.count(Voters({str(s.stager): s for s in statuses}, statuses, len(nodes)), is_awaited, 0.1, now)
    return vote


@pytest.mark.parametrize(
    ("nodes", "state", "is_stuck"),
    [
        ([[once(A)], [once(A)], [], [], []], A, False),
        ([[twice(A)], []], A, False),
        ([[once(A), once(A)]], A, False),
        ([[once(A), once(A)], []], 0, False),
        ([[once(A)], []], 0, False),
        ([[once(A, may_repeat=True)]], 0, False),
        ([[once(A)]], 0, True),
        ([[once(A)], [once(B)]], 0, True),
        ([[twice(A)], [once(B, may_repeat=True)]], 0, False),
        ([[twice(A)], [once(B)]], A, False),
        ([[twice(A)], [twice(B)]], 0, True),
        ([[twice(A)], [twice(B)], []], 0, False),
        ([[once(A)], [once(A)], [once(B)], [once(B)]], 0, True),
        ([[twice(B)], [once(A)], [once(A)]], A, False),
        ([[twice(B)], [twice(A), once(A)]], 0, True),
        ([[twice(B), once(A), once(A)]], A, False),
    ],
)
def test_two_computations_settle_it_unless_another_digest_has_as_many(nodes, state, is_stuck):
    vote = count(*nodes)
    assert (vote.state, vote.is_stuck) == (state, is_stuck)


def test_a_repeat_alone_settles_nothing_while_a_peer_is_near_and_nothing_waits():
    assert count([twice(A)], [], is_awaited=False).state == 0
    assert count([twice(A)], is_awaited=False).state == A


def test_repeats_are_asked_for_only_once_the_digest_has_been_awaited_for_a_moment():
    nodes = [once(A, may_repeat=True)], []
    vote = count(*nodes, is_awaited=False)
    asked = [count(*nodes, vote=vote, now=now).terms.wants_repeats for now in (5.0, 5.05, 5.2)]
    assert asked == [False, False, True]


def test_one_side_of_a_split_does_not_win_once_the_other_has_gone_back():
    vote = count([twice(A)], [twice(B)])
    vote.is_abandoned = True
    assert count([twice(A)], [], vote=vote).state == 0


def test_nor_once_the_other_has_died_unless_a_second_node_agrees():
    vote = count([twice(A)], [twice(B)])
    assert count([twice(A)], vote=vote).state == 0 and vote.is_stuck
    assert count([twice(A)], [once(A)], vote=vote).state == A


def test_nor_once_the_others_stager_has_withdrawn_its_ballot():
    vote = count([twice(A)], [twice(B)])
    assert count([twice(A)], [], vote=vote).state == 0 and not vote.is_split
    assert count([twice(A)], [once(A)], vote=vote).state == A


@pytest.mark.parametrize(("stager", "state"), [(1, A), (2, 0)], ids=["withdrawn", "restarted"])
def test_only_the_stager_that_reported_a_rival_can_take_it_back(stager, state):
    vote = count([once(A, may_repeat=True)], [once(B, may_repeat=True)])
    statuses = [status(0, ballots=[twice(A)]), status(stager)]
    vote.count(Voters(dict(zip("01", statuses, strict=True)), statuses, 2), True, 0.1, 0.0)
    assert vote.state == state


def test_a_new_leader_takes_one_nodes_word_only_after_a_moment():
    vote = Vote(0)
    assert [count([twice(A)], [], vote=vote, now=now).state for now in (5.0, 5.3, 5.6)] == [0, 0, A]


@pytest.mark.parametrize(
    ("turnout", "is_lone_step"),
    [
        (Turnout(1, 1, 1), True),
        (Turnout(2, 1, 1), False),
        (Turnout(8, 1, 2), True),
        (Turnout(4, 4, 4), False),
        (Turnout(2, 2, 512), False),
        (None, False),
    ],
)
def test_a_step_is_repeated_at_once_if_its_trainers_cannot_check_each_other(turnout, is_lone_step):
    assert Vote(1, turnout).terms.is_lone_step == is_lone_step
