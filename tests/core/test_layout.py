import math
from collections import Counter, defaultdict
from itertools import pairwise, product
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from headrace.core.layout import (
    MAX_SLICE_BYTES,
    MIN_SLICE_BYTES,
    Layout,
    Member,
    ModelSpec,
    Routes,
    arrange,
    cut_into_slices,
)
from headrace.core.native import int8
from headrace.stager.view import needs_threads


def members(ids):
    return [Member(n, f"node{n}", f"node{n}:1", f"node{n}:2") for n in ids]


def places(groups):
    return {member.id: (g, column) for g, group in enumerate(groups) for column, member in enumerate(group)}


def grid(count, elements, group_size=0):
    return Layout(1, arrange((), members(range(1, count + 1)), group_size), ModelSpec(elements, "float32", 0))


@given(st.lists(st.sets(st.integers(1, 60)), max_size=5), st.integers(0, 9))
def test_everybody_has_one_place_in_groups_of_nearly_equal_size(history, group_size):
    groups = ()
    for ids in history:
        groups = arrange(groups, members(ids), group_size)
        assert sorted(member.id for group in groups for member in group) == sorted(ids)
        sizes = [len(group) for group in groups]
        assert all(sizes) and max(sizes, default=0) - min(sizes, default=0) <= 1
        assert not group_size or max(sizes, default=0) <= group_size
        assert arrange(groups, members(sorted(ids, reverse=True)), group_size) == groups


@given(st.integers(2, 600), st.data())
def test_one_loss_or_replacement_moves_little(count, data):
    before = grid(count, 1).groups
    gone = data.draw(st.integers(1, count))
    stay = [n for n in range(1, count + 1) if n != gone]
    old = places(before)
    replaced = places(arrange(before, members([*stay, 9999])))
    assert replaced == {9999 if n == gone else n: place for n, place in old.items()}
    after = arrange(before, members(stay))
    if len(after) == len(before):
        assert sum(place != old[n] for n, place in places(after).items()) <= 2


@settings(deadline=None)
@given(st.integers(1, 70), st.integers(1, 30_000_000), st.data())
def test_slices_cover_the_model_and_each_has_a_present_owner_in_every_group(count, elements, data):
    layout = grid(count, elements)
    suspected = data.draw(st.sets(st.integers(1, count), max_size=count - 1))
    routes, healthy = Routes(layout, suspected), Routes(layout, ())
    edges = [edge for piece in range(routes.slices) for edge in routes.bounds(piece)]
    assert edges[0] == 0 and edges[-1] == elements and edges[1:-1:2] == edges[2::2]
    for piece in range(routes.slices):
        assert routes.bounds(piece)[0] < routes.bounds(piece)[1]
        assert {part.root for part in routes.parts(piece)} <= {routes.owner(g, piece) for g in routes.groups}
        for g in routes.groups:
            assert routes.owner(g, piece) in {member.id for member in layout.groups[g]} - suspected
            if len(layout.groups[g]) == len(max(layout.groups, key=len)):
                usual = healthy.owner(g, piece)
                assert usual in suspected or routes.owner(g, piece) == usual


@pytest.mark.parametrize("count", [500, 512])
@pytest.mark.parametrize("elements", [10_000, 1_000_000, 100_000_000])
def test_hundreds_of_stagers_need_few_peers_and_move_a_few_models_each(count, elements):
    routes = Routes(grid(count, elements), ())
    peers, sent = defaultdict(set), Counter()
    for piece in range(routes.slices):
        for g in routes.groups:
            owner = routes.owner(g, piece)
            along_row = [(member, *routes.bounds(piece), owner) for member in routes.present[g]]
            for lower, lo, hi, upper in [*((owner, *part) for part in routes.parts(piece)), *along_row]:
                if lower != upper:
                    for one, other in ((lower, upper), (upper, lower)):
                        peers[one].add(other)
                        sent[one] += hi - lo
    assert len(peers) == count and max(map(len, peers.values())) <= 4 * math.sqrt(count)
    if elements == 100_000_000:
        assert max(sent.values()) <= 2.5 * elements


@pytest.mark.parametrize("rows", [1, 5, 32])
@pytest.mark.parametrize("missing", [1, 4, 8, 9, 15])
def test_stand_ins_need_few_peers_however_much_of_their_rows_is_missing(rows, missing):
    layout, random = grid(512, 100_000_000), Random(missing)
    routes = Routes(layout, [m.id for row in layout.groups[:rows] for m in random.sample(row, missing)])
    assert most_peers(routes) <= 6 * math.sqrt(512)


@pytest.mark.parametrize("count", [508, 512])
@pytest.mark.parametrize("elements", [10_000_000, 100_000_000, 1_300_000_000])
def test_a_missing_member_costs_nobody_a_second_column_of_links(count, elements):
    layout = grid(count, elements)
    row_and_column = len(layout.groups[0]) + len(layout.groups)
    assert most_peers(Routes(layout, [layout.groups[3][5].id])) <= row_and_column + 8


def most_peers(routes):
    peers = {member: set(row) for row in routes.present for member in row}
    for piece in range(routes.slices):
        for (*_, root), g in product(routes.parts(piece), routes.groups):
            peers[root].add(owner := routes.owner(g, piece))
            peers[owner].add(root)
    return max(map(len, peers.values()))


def test_an_int8_gradient_has_small_slices_and_about_as_many_as_float32():
    limits = MIN_SLICE_BYTES, MAX_SLICE_BYTES
    for blocks in 200_000, 8_000_000:
        packed = ModelSpec(blocks * int8.ELEMENTS + 100, "float32", 1, blocks=blocks)
        edges = cut_into_slices(packed, 4, 2, *limits)
        plain = cut_into_slices(ModelSpec(blocks * 128 + 100, "float32", 1), 4, 2, *limits)
        assert max(b - a for a, b in pairwise(edges)) <= (1 << 18) + int8.ELEMENTS
        assert len(edges) <= 1.05 * len(plain)


@pytest.mark.parametrize("count", [8, 12, 64, 100, 512, 2048])
@pytest.mark.parametrize("elements", [1_000_000, 3_333_333, 25_000_000, 100_000_000])
def test_a_slices_trip_is_at_most_half_of_the_exchange_in_any_grid(count, elements):
    layout = grid(count, elements)
    routes = Routes(layout, ())
    part_bytes = 4 * max(hi - lo for piece in range(routes.slices) for lo, hi, _ in routes.parts(piece))
    trip_bytes = (len(layout.groups[0]) - 1) * routes.largest_bytes + (len(layout.groups) - 1) * part_bytes
    share = trip_bytes / layout.model.nbytes  # both go there and back
    assert share <= (0.1 if count >= 512 and elements >= 25_000_000 else 0.5)


@pytest.mark.parametrize("elements", [1_000_000, 25_000_000, 100_000_000])
def test_a_stagers_messages_grow_no_faster_than_its_row(elements):
    grids = [Routes(grid(count, elements), ()) for count in (512, 2048, 8192)]
    parts = [sum(len(routes.parts(piece)) for piece in range(routes.slices)) for routes in grids]
    assert all(more <= 2 * fewer for fewer, more in pairwise(parts))


@pytest.mark.parametrize(("elements", "slices"), [(10_000, 1), (100_000, 3), (1_000_000, 8)])
def test_a_small_grid_keeps_few_slices_of_a_small_model(elements, slices):
    assert Routes(grid(8, elements), ()).slices == slices


@pytest.mark.parametrize(
    ("count", "millions", "has_threads"),
    [(8, 1, False), (8, 25, True), (64, 25, True), (512, 25, False), (512, 100, True)],
)
def test_a_large_models_few_small_slices_do_not_cost_it_its_threads(count, millions, has_threads):
    assert needs_threads(Routes(grid(count, millions * 10**6), ())) == has_threads
