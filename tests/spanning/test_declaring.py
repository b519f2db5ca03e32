"""What a rank refuses of a kind with a domain, and what it writes in its ring."""

import struct

import numpy as np
import pytest

from headrace.core.columns import without_meaning
from headrace.core.errors import HeadraceError
from headrace.core.settings.config import Config, DropSettings
from headrace.ring import anchors
from headrace.ring.declaration import declare, read_recipe
from headrace.ring.layout import NO_SLOT, PutEntry
from headrace.ring.reader import RingReader
from tests.spanning.cases import KIND, PAIR, tiles, whole
from tests.spanning.nodes import Nodes

WRONG_DECLARATIONS = [
    ({"domain": (8, 8)}, "Give a `tile` too"),
    ({"tile": (4,), "coarsen": 2}, "`coarsen` only with them"),
    ({"tile": (4,), "domain": 8}, "a size for each of the mesh's axes"),
    (tiles((8,), (4, 4)), "a size for each axis of a `tile`"),
    (tiles((8,), (9,)), "no larger than the `domain`"),
    (tiles((8,), (4,), halo=9, periodic=True), "no larger than the `domain`"),
    (tiles((8,), (4,), halo=1, ghosts=1), "beyond the `domain`"),
    (tiles((9,), (4,), coarsen=2), "divides"),
    (tiles((8,), (4,), halo=1, periodic=True, coarsen=2), "divides"),
    (tiles((8,), (4,), coarsen=0), "from 1"),
    (tiles((1 << 30, 1 << 30), (4, 4)), "at most 2"),
]
WRONG_BOXES = [
    ((6, 0), np.zeros((4, 6)), r"Rank 3, step 5: Keep each box within .* the cell \(8, 0\)"),
    ((0, -2), np.zeros((4, 6)), r"the cell \(0, -2\)"),
    ((1, 0), np.zeros((4, 6)), "`coarsen=2` divides"),
    ((0, 0), np.zeros((4, 5)), "`coarsen=2` divides"),
    ((0, 0), np.zeros((4, 6), int), "floating-point"),
    ((0, 0), np.zeros((4, 6, 0)), "some bytes in each cell"),
]


@pytest.mark.parametrize(("declared", "words"), WRONG_DECLARATIONS)
def test_a_wrong_declaration_is_refused(declared, words):
    with pytest.raises((TypeError, ValueError), match=words):
        declare(**declared)


def test_it_needs_the_number_of_its_start_and_no_weights_by_rank():
    with pytest.raises(HeadraceError, match="Set HEADRACE_START"):
        Nodes(1).rank(0, 0, start=0, **whole(8))
    with pytest.raises(ValueError, match="rank_weights"):
        Nodes(1, Config(drops=DropSettings("weighted", rank_weights={"0": 2.0}))).rank(0, 0, **whole(8))


@pytest.mark.parametrize(("origin", "array", "words"), WRONG_BOXES)
def test_a_wrong_box_is_refused_and_nothing_is_put(origin, array, words):
    rank = Nodes(1).rank(3, 0, **whole(8, 6, coarsen=2))
    with pytest.raises(ValueError, match=words):
        rank.put(5, KIND, {"origin": origin, "u": array})
    assert rank.writer.published == 1


def test_two_boxes_of_a_step_need_two_origins_but_empty_ones_do_not():
    rank = Nodes(1).rank(0, 0, **whole(8))
    for size in 0, 4, 0:
        rank.put(0, KIND, {"u": np.zeros(size)})
    with pytest.raises(ValueError, match="an `origin` of its own"):
        rank.put(0, KIND, {"u": np.zeros(4)})


def test_boxes_that_find_no_slot_are_counted_and_checked_as_any_other():
    rank = Nodes(1).rank(0, 0, slots=24, **tiles((300,), (7,), ghosts=1))
    receipts = [rank.put(3, KIND, {"origin": (at,), "u": np.zeros(7)}) for at in range(0, 300, 5)]
    assert [each.first for each in receipts[1:]] == np.cumsum(
        [each.offered for each in receipts[:-1]]
    ).tolist()
    assert sum(each.offered for each in receipts) == 43 and receipts[-1]._entry is None
    for at, words in (295, "an `origin` of its own"), (296, "Keep each box within"):
        with pytest.raises(ValueError, match=words):
            rank.put(3, KIND, {"origin": (at,), "u": np.zeros(7)})


def test_the_hashes_are_those_that_other_clients_must_get():
    assert anchors.common_draw(7, 2, "field", 1000) == 0.4554606580428492
    cut = declare(**whole(1000, 1000)).cut
    assert [len(each) for each in anchors.owned(cut, (289, 360), (1, 1), 12345)] == [1, 1]


def test_the_entries_are_as_specified():
    nodes = Nodes(1)
    rank = nodes.rank(0, 0, **whole(8, ghosts=1, **PAIR))
    reader = RingReader(nodes.feeders[0].rings[0])
    reader.steer(0.125, stopped=False)
    steps = [*range(40), *range(30, 40)]
    for step in steps:
        rank.put(step, KIND, {"origin": (2,), "u": np.zeros(6 * (step != 35))})
    places = iter(lambda: reader.next() if reader.unread else None, None)
    puts = [(place, entry) for place, entry in places if isinstance(entry, PutEntry)]
    begun, forms = set(), set()
    for number, (step, (place, entry)) in enumerate(zip(steps, puts, strict=True)):
        draw = anchors.common_draw(0, 0, KIND, step)
        begun = (set() if number == 40 else begun) | ({step} if draw < 0.25 else set())
        assert (entry.box, entry.keep_share, entry.odds) == ((30 << 16 | 1) * (number >= 40), 0.125, 0.25)
        assert entry.kept == entry.wanted == entry.samples * (draw < 0.125)
        if step == 35:
            assert (entry.nbytes, entry.samples, entry.first_chunk) == (0, 0, NO_SLOT)
            continue
        data = reader.data(reader.chunk(entry.first_chunk, place.serial))
        assert entry.nbytes == 32 and struct.unpack_from("<2q", data) == (6, 2)
        assert (len(data) > 16) == bool(begun & {step, step - 1})
        forms.add(len(data) > 16)
    assert forms == {False, True}


def test_samples_of_another_resolution_mean_something_else():
    def schema(**cut):
        rank = (nodes := Nodes(1)).rank(0, 0, domain=(16, 16), **cut)
        rank.put(0, KIND, {"origin": (0, 0), "u": np.ones((16, 16), "f4")})
        reader = RingReader(nodes.feeders[0].rings[0])
        _, (_, put) = reader.next(), reader.next()
        return read_recipe(reader.name(put)[1]).schema

    fine, coarse = schema(tile=(4, 4)), schema(tile=(8, 8), coarsen=2)
    assert fine != coarse and without_meaning(fine) == without_meaning(coarse)
