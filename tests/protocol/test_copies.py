import pytest

from headrace.core.layout import Layout, Member, ModelSpec, Routes, arrange
from headrace.protocol.round.copies import Copies


@pytest.mark.parametrize(
    ("suspected", "sharers", "holders", "held"),
    [
        ((), (1, 2, 3, 4), (), True),
        ((), (1, 2, 3, 5), (), False),
        ((), (1, 2), (1,), False),
        ((), (1, 2), (1, 2), True),
        ((), (), (1, 6), True),
        ((4,), (1, 2, 3), (), True),
    ],
)
def test_a_result_is_held_by_two_whole_groups_or_two_whole_stagers(suspected, sharers, holders, held):
    groups = arrange((), [Member(i, "", "", "") for i in range(1, 7)], 2)
    copies = Copies(Routes(Layout(1, groups, ModelSpec(1 << 20, "float32", 0)), suspected))
    for stager in sharers:
        alone = stager + 1 in suspected
        copies.hear(stager, 0, 0b110 if alone else 0b011 if stager % 2 else 0b101)
    for stager in holders:
        copies.hear(stager, 0b110, 0)
    assert (copies.in_groups() or copies.in_stagers(2)) == (0b110 if held else 0)


def test_copies_that_disagree_do_not_count():
    groups = arrange((), [Member(i, "", "", "") for i in (1, 2)], 1)
    copies = Copies(Routes(Layout(1, groups, ModelSpec(1 << 20, "float32", 0)), ()))
    copies.hear(1, 7, 7)
    copies.hear(2, 8, 8)
    assert (copies.in_groups() or copies.in_stagers(2)) == 0
