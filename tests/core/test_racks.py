from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from headrace.core.layout import Layout, Member, ModelSpec, Routes, arrange
from headrace.core.settings.run import rack_name
from tests.core.test_layout import places


def dealt(sizes, seed):
    racks = [f"rack-{n}" for n, size in enumerate(sizes) for _ in range(size)]
    Random(seed).shuffle(racks)
    return [Member(n + 1, "", "", "", rack) for n, rack in enumerate(racks)]


def joined_in_turn(members):
    groups = ()
    for count in range(1, len(members) + 1):
        groups = arrange(groups, members[:count])
    return groups


def unknown(members):
    return [Member(member.id, "", "", "") for member in members]


def share_between_racks(groups, members):
    """The elements of a round that cross racks, over those that would if racks were ignored."""
    rack = {member.id: member.rack for member in members}

    def crossing(groups):
        routes, total = Routes(Layout(1, groups, ModelSpec(4_000_000, "float32", 0)), ()), 0
        for piece in range(routes.slices):
            for g, (lo, hi, root) in ((g, part) for g in routes.groups for part in routes.parts(piece)):
                peers = [*routes.present[g], root]
                total += 2 * (hi - lo) * sum(rack[peer] != rack[routes.owner(g, piece)] for peer in peers)
        return total

    return crossing(groups) / crossing(joined_in_turn(unknown(members)))


@pytest.mark.parametrize(("sizes", "most"), [([8] * 4, 0.4), ([18] * 8, 0.4), ([13, 9, 5, 3, 1, 1], 0.6)])
def test_few_gradient_bytes_cross_racks(sizes, most):
    for seed in range(10):
        members = dealt(sizes, seed)
        assert share_between_racks(joined_in_turn(members), members) <= most


def test_rows_stay_within_racks_as_nodes_come_and_go():
    random, members = Random(0), dealt([8] * 4, 0)
    groups = joined_in_turn(members)
    for turn in range(100):
        random.shuffle(members)
        gone = [members.pop() for _ in range(random.randint(1, 3))]
        groups = arrange(groups, members)
        for n, member in enumerate(gone):
            members.append(Member(100 + 3 * turn + n, "", "", "", member.rack))
            groups = arrange(groups, members)
        assert share_between_racks(groups, members) <= 0.4


@settings(deadline=None, max_examples=50)
@given(st.lists(st.integers(1, 20), min_size=2, max_size=8), st.integers(0, 99))
def test_racks_change_neither_the_rows_lengths_nor_how_many_may_move(sizes, seed):
    members = dealt(sizes, seed)
    before = joined_in_turn(members)
    assert sorted(map(len, before)) == sorted(map(len, joined_in_turn(unknown(members))))
    assert arrange(before, members) == before
    old, (gone, *stay) = places(before), members
    replaced = arrange(before, [*stay, Member(999, "", "", "", gone.rack)])
    assert places(replaced) == {999 if n == gone.id else n: place for n, place in old.items()}
    for changed in stay, [*members, Member(999, "", "", "", gone.rack)]:
        new = places(after := arrange(before, changed))
        assert sorted(new) == sorted(member.id for member in changed)
        if len(after) == len(before):
            assert sum(place != old.get(n, place) for n, place in new.items()) <= 2


@pytest.mark.parametrize(
    ("own", "address", "pattern", "rack"),
    [
        (None, None, None, ""),
        (None, "node7.example.org", "node", ""),
        (None, "core.leaf3.node7.example.org", "switch.switch.node", "core.leaf3"),
        (None, "core.leaf3.node7", None, "core.leaf3"),
        ("r12", "core.leaf3.node7", "switch.switch.node", "r12"),
        ("", "core.leaf3.node7", "switch.switch.node", ""),
    ],
)
def test_a_node_finds_its_rack(monkeypatch, own, address, pattern, rack):
    names = "HEADRACE_RACK", "SLURM_TOPOLOGY_ADDR", "SLURM_TOPOLOGY_ADDR_PATTERN"
    for name, value in zip(names, (own, address, pattern), strict=True):
        monkeypatch.delenv(name, raising=False) if value is None else monkeypatch.setenv(name, value)
    assert rack_name() == rack
