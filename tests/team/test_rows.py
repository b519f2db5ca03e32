"""Each limit and floor of a lone trainer's batch holds for each part of a team's."""

from itertools import accumulate, pairwise, product
from random import Random

import numpy as np
import pytest

from headrace.core.dealing import dealable
from headrace.core.messages import BatchRef, Part, WantBatch
from headrace.core.samples import PutId, Span
from headrace.trainer.team.rows import rows_of


def dealt(sizes, shares, limits):
    """Each trainer's samples, by number, and how many of them count."""
    spans = [Span(PutId(0, 0, n, "ab"[n % 2], 99), n, n + 1) for n in range(len(sizes))]
    parts = [
        Part(span, True, [at]) for span, at in zip(spans, pairwise([0, *accumulate(sizes)]), strict=True)
    ]
    ref = BatchRef(1, parts, dict.fromkeys("ab", b"[]"))
    own = [rows_of(ref, np.zeros(0, np.uint8), place, shares, limits) for place in range(shares)]
    hands = [([part.span.lo for part in each.parts], count) for each, count in own]
    assert sorted(n for hand, count in hands for n in hand[:count]) == [*range(len(sizes))]
    assert all(len(set(hand)) == count for hand, count in hands if count)
    assert all(hand == hands[0][0] for hand, count in hands if not count)
    return [hand for hand, _ in hands]


@pytest.mark.parametrize(("shares", "size"), [*product([1, 2, 3, 4], [1, 2, 3, 8])])
def test_no_trainer_gets_a_single_row_where_a_lone_one_would_not(shares, size):
    for samples in range(2, shares * size + 1, 2 if size == 2 else 1):  # as a stager serves them
        for hand in dealt([1] * samples, shares, WantBatch(size)):
            assert min(2, size) <= len(hand) <= size


def test_no_trainer_gets_more_than_its_bytes():
    draw = Random(0)
    for _ in range(500):
        shares, size = draw.randint(2, 4), draw.randint(1, 12)
        sizes = draw.choices([0, 1, 1, 1, 40, 70, 150], k=draw.randint(1, shares * size))
        sizes = sizes[: dealable(sizes, shares, size, 100)]
        for hand in dealt(sizes, shares, WantBatch(size, 100)):
            assert len(hand) == 1 or (1 < len(hand) <= size and sum(sizes[n] for n in hand) <= 100)
