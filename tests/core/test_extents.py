from itertools import pairwise

from hypothesis import given
from hypothesis import strategies as st

from headrace.core.extents import ALIGNMENT, Extents, aligned


@given(st.integers(0, 6000), st.lists(st.integers(-20, 900) | st.integers(-20, -1), max_size=80))
def test_pieces_never_overlap_and_every_gap_can_be_taken(capacity, moves):
    extents, held = Extents(capacity), []
    for move in moves:
        if move % 5 == 0:
            extents.draw_line(4 * move)
        if move >= 0:
            fits = aligned(move) <= extents.largest_free
            offset = extents.take(move)
            assert (offset is not None) == fits
            held += [(offset, move)] if fits else []
        elif held:
            extents.give_back(*held.pop(move % len(held)))
        end = capacity // ALIGNMENT * ALIGNMENT
        pieces = [(0, 0), *sorted((offset, offset + aligned(size)) for offset, size in held), (end, end)]
        gaps = [after[0] - before[1] for before, after in pairwise(pieces)]
        assert min(gaps) >= 0 and max(gaps) == extents.largest_free
        assert all(offset % ALIGNMENT == 0 for offset, _ in held)
        assert extents.in_use == end - sum(gaps)


def test_the_smallest_hole_that_fits_is_used_before_untouched_space():
    extents = Extents(1 << 20)
    large, _, small, _ = (extents.take(size) for size in (1024, 64, 256, 64))
    extents.give_back(large, 1024)
    extents.give_back(small, 256)
    assert (extents.take(200), extents.take(200)) == (small, large)


def test_a_hole_below_the_line_is_used_before_a_better_fit_above():
    extents = Extents(1 << 20)
    large, _, small, _ = (extents.take(size) for size in (1024, 64, 256, 64))
    extents.give_back(large, 1024)
    extents.give_back(small, 256)
    extents.draw_line(small)
    assert (extents.take(256), extents.take(768), extents.take(256)) == (large, large + 256, small)
