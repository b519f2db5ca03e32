from hypothesis import given
from hypothesis import strategies as st

from headrace.core.stretches import Stretches

RANGE = st.tuples(st.integers(0, 24), st.integers(0, 24))


@given(st.lists(st.lists(RANGE), min_size=1, max_size=4), RANGE, st.sampled_from([0, 2**32 - 12, 2**40]))
def test_stretches_act_as_sets_of_integers_do(added, asked, base):
    ours, plain = [Stretches() for _ in added], [set() for _ in added]
    for stretches, elements, ranges in zip(ours, plain, added, strict=True):
        for lo, hi in ranges:
            stretches.add(base + lo, base + hi)
            elements.update(range(base + lo, base + hi))
    lo, hi = base + asked[0], base + asked[1]
    for stretches, elements in (ours[0], plain[0]), (Stretches.common(ours), set.intersection(*plain)):
        assert [at for run in stretches for at in range(*run)] == sorted(elements)
        assert stretches.elements == len(elements)
        assert stretches.covers(lo, hi) == elements.issuperset(range(lo, hi))
