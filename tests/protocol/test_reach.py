"""Whom the leader leaves out, or relieves, given who has not answered whose hail."""

import pytest

from headrace.core.layout import Layout, Member, ModelSpec, Routes
from headrace.protocol.round.reach import FoundCut, Hails, find_cut, neighbours
from tests.protocol.rig import status

ATTEMPT, ALL = 5, set(range(1, 13))
ROWS = tuple(tuple(Member(4 * row + n, "", "", "") for n in range(1, 5)) for row in range(3))


def found(is_broken, gaps=(), offering=ALL, relieved=(), suspected=(), is_trickling=False):
    routes = Routes(Layout(1, ROWS, ModelSpec(10**6, "float32", 1)), suspected, relieved)
    statuses = []
    for group, row in enumerate(routes.present):
        for me in row:
            peers = tuple(peer for peer in neighbours(routes, group, me) if is_broken({me, peer}))
            statuses.append(status(me, attempt=ATTEMPT, unanswered=peers, arriving=peers * is_trickling))
    return find_cut(ATTEMPT, statuses, routes, list(gaps), set(offering), relieved)


def parting(side):
    return lambda ends: len(ends & side) == 1


def test_a_hail_is_unanswered_only_once_it_is_overdue_and_only_in_its_own_attempt():
    hails = Hails()
    hails.begin(ATTEMPT, [2, 3], 1.0)
    hails.hear(2, ATTEMPT)
    hails.hear(3, ATTEMPT - 1)
    assert hails.unanswered(ATTEMPT, 0.1, 1.05) == hails.unanswered(ATTEMPT + 1, 0.1, 2.0) == ()
    assert hails.unanswered(ATTEMPT, 0.1, 1.2) == (3,)


@pytest.mark.parametrize("side", [{1}, {1, 2, 3, 4}, {1, 5, 9}, {1, 2, 6, 7, 11}])
def test_the_smaller_side_is_left_out(side):
    assert found(parting(side)) == FoundCut(side, set(), [])


def test_unless_only_it_has_gradients():
    assert found(parting({1, 2}), offering={1}).far_side == ALL - {1, 2}


def test_one_that_was_silent_meanwhile_is_left_out_with_the_far_side():
    assert found(parting({1, 2}), suspected=[7]).far_side == {1, 2, 7}


def test_both_ends_of_a_single_broken_link_are_relieved():
    assert found(lambda ends: ends == {1, 2}, [(1, 2)]) == FoundCut(set(), {1, 2}, [])


def test_but_not_a_second_time_nor_where_one_end_has_several():
    assert found(lambda ends: ends == {1, 2}, relieved={1, 2}) == FoundCut(set(), set(), [(1, 2)])
    assert found(lambda ends: ends in ({1, 2}, {1, 3})) == FoundCut(set(), set(), [(1, 2), (1, 3)])


def test_nor_if_that_leaves_a_row_no_owner():
    assert not found(lambda ends: ends in ({1, 2}, {3, 4})).ends


@pytest.mark.parametrize("case", [{"is_broken": bool}, {"is_broken": parting({1}), "is_trickling": True}])
def test_slow_links_show_no_sides(case):
    assert found(gaps=[(1, 2)], **case) == FoundCut(set(), set(), [(1, 2)])
