from itertools import product

from headrace.core.layout import Member, lend_relays

MEMBERS = [Member(n, f"node-{n}", "", "") for n in range(4)]


def subsets():
    return [{n for n, is_in in enumerate(flags) if is_in} for flags in product((False, True), repeat=4)]


def test_no_member_is_lost_from_the_layout_whoever_is_silent_and_whoever_counts_as_a_relay():
    a, b, c, d = MEMBERS
    layouts = ((a,), (b,), (c,), (d,)), ((a, b), (c, d)), ((a,), (b, c, d))
    for groups, silent, relays in product(layouts, subsets(), subsets()):
        rows = lend_relays(groups, silent, relays, may_join=True)
        assert sorted(member.id for row in rows for member in row) == [0, 1, 2, 3]
