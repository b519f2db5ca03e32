"""The 8-bit wire's kernels, against a reading of its format in exact arithmetic."""

import math
import struct
from itertools import pairwise

import numpy as np
import pytest

from headrace.core.layout import ModelSpec, cut_into_slices
from headrace.core.native import int8, sums


def levels(mantissa):
    """Evenly spaced at first. Then the spacing doubles after every 2^mantissa codes."""
    gaps = [2 ** max(code // 2**mantissa - 1, 0) for code in range(127)]
    return np.cumsum([0, *gaps], dtype=float)


LEVELS = [levels(mantissa) for mantissa in (6, 4, 3, 2)]


def read(packed):
    """Each block's values, and the sizes that it could have held."""
    for *codes, bits in struct.iter_unpack("<128bI", packed.tobytes()):
        sizes = LEVELS[bits % 4] * struct.unpack("<f", struct.pack("<I", bits))[0]
        yield np.sign(codes) * sizes[np.abs(codes)], sizes


def values_of(packed):
    return np.concatenate([values for values, _ in read(packed)])


def pack(source, seed=0, factor=1):
    packed = np.full(int8.blocks_for(len(source)) * 33, np.nan, np.float32)
    int8.pack(source.astype(np.float32), factor, packed, seed)
    return packed


def widen(packed):
    int8.widen(packed, out := np.empty(len(packed) // 33 * 128, np.float32))
    return out


def nasty(seed, blocks=300):
    """Blocks of every scale, with outliers, heavy tails, zeros and denormals."""
    random = np.random.default_rng(seed)
    values = random.normal(size=(blocks, 128)) ** random.choice([1, 1, 3, 9], (blocks, 1))
    values[:, 5] *= 10.0 ** random.choice([0, 0, 1, 2, 4, 6, 12], blocks)
    values *= random.random((blocks, 128)) < random.choice([0, 0.01, 0.5, 1, 1], (blocks, 1))
    values *= 10.0 ** random.choice([-44, -38, -25, -8, 0, 0, 0], (blocks, 1))
    return values.astype(np.float32).reshape(-1)


def assert_rounded(packed, truth, slack=0.0):
    """Each value is one of the two on either side of the truth that its block can hold."""
    truth = np.pad(truth, (0, -len(truth) % 128)).reshape(-1, 128)
    slacks = 1e-6 * np.abs(truth) + np.resize(slack, truth.shape)
    for (got, sizes), wanted, loose in zip(read(packed), truth, slacks, strict=True):
        ladder = np.concatenate([-sizes[:0:-1], sizes])
        below = ladder[np.clip(np.searchsorted(ladder, wanted - loose, "right") - 1, 0, 254)]
        above = ladder[np.clip(np.searchsorted(ladder, wanted + loose), 0, 254)]
        assert ((below <= got) & (got <= above)).all()
        if wanted.any():
            assert abs(sizes[-1] - max(np.abs(wanted).max(), 2.0**-80)) <= loose.max() + 1e-6 * sizes[-1]


@pytest.fixture(params=["native", "numpy"])
def either(request, monkeypatch):
    if request.param == "numpy":
        monkeypatch.setattr(int8, "run", int8.run_in_numpy)
    elif not int8.NATIVE:
        pytest.skip("_int8.c is not built")


@pytest.mark.parametrize("length", [1, 127, 129, 300 * 128 - 5])
def test_each_value_is_rounded_to_a_neighbour(either, length):
    source = nasty(length)[:length]
    assert_rounded(packed := pack(source, factor=4), 4 * source.astype(float))
    assert np.array_equal(widen(packed), values_of(packed).astype(np.float32))


@pytest.mark.parametrize(("count", "divisor"), [(1, 3), (2, 1), (9, 100)])
def test_a_sum_is_rounded_once_and_what_follows_the_blocks_is_exact(either, count, divisor):
    tail = np.arange(1, 8, dtype=np.float32) * divisor
    terms = [np.append(pack(nasty(seed), seed), tail) for seed in range(count)]
    model = ModelSpec(len(terms[0]), "float32", 0, blocks=300)
    whole = sums.add(terms, np.empty_like(terms[0]), model, 0, divisor)
    exact = np.array([values_of(term[:-7]) for term in terms]) / divisor
    assert_rounded(whole[:-7], exact.sum(0), slack=1e-6 * np.abs(exact).sum(0))
    assert np.array_equal(whole[-7:], np.arange(1, 8) * count)
    for width, groups, least in (1, 1, 64), (3, 2, 500), (4, 4, 100):  # its bits do not depend on the slices
        edges, pieces = cut_into_slices(model, width, groups, least, 9 * least), np.zeros_like(whole)
        for lo, hi in pairwise(edges):
            assert lo < hi
            sums.add([term[lo:hi] for term in terms], pieces[lo:hi], model, lo, divisor)
        assert pieces.tobytes() == whole.tobytes()


@pytest.mark.parametrize("outlier", [1, 100, 1e4, 1e8])
def test_rounding_has_no_bias_and_an_outlier_does_not_drown_its_neighbours(either, outlier):
    block, draws = np.random.default_rng(0).normal(size=128).astype(np.float32), 4000
    block[0] = 3 * outlier
    first = pack(np.tile(block, draws), seed=7)
    same = np.tile(first[:33], draws), np.tile(pack(block * np.linspace(1, 2, 128)), draws)
    int8.add(same, mean := np.empty_like(first), 0, 3)
    for packed, truth in (first, block), (mean, sum(values_of(term[:33]) for term in same) / 3):
        errors = widen(packed).reshape(draws, 128) - truth.astype(float)
        gaps = np.ptp(errors, axis=0) + 0.02
        assert (np.abs(errors.mean(0)) <= 4.5 * gaps / 2 / math.sqrt(draws) + 1e-5 * np.abs(truth)).all()
        assert errors[:, 1:].std() < (0.012 if outlier == 1 else 0.08)
        # Nor do a block's errors go together.
        assert errors[:, 1:].sum(1).var() == pytest.approx(errors[:, 1:].var(0).sum(), rel=0.15)


@pytest.mark.parametrize("bad", [math.nan, -math.nan, math.inf, -math.inf, 1e34])
def test_a_value_that_could_spoil_a_sum_is_reported_and_never_hidden(either, bad):
    source, packed = np.ones(384, np.float32), np.empty(99, np.float32)
    assert int8.pack(source, 3, packed, 0) == 3
    source[130] = bad
    assert not int8.pack(source, 3, packed, 0) <= sums.LARGEST_TERM["float32"]
    int8.add([packed, packed], packed, 0)
    assert np.isnan(widen(packed)).reshape(3, -1).all(1).tolist() == [False, not math.isfinite(bad), False]


@pytest.mark.skipif(not int8.NATIVE, reason="_int8.c is not built")
@pytest.mark.parametrize("seed", [0, 1, 2**31 - 9, 2**32 - 9])
def test_numpy_and_c_write_the_same_bits(monkeypatch, seed):
    any_bits = np.random.default_rng(seed).integers(2**32, size=300 * 128, dtype=np.uint32).view(np.float32)

    def results():
        terms = [
            pack(source, seed, 3) for source in (nasty(seed), nasty(seed + 1), nasty(seed + 2), any_bits)
        ]
        for count in 3, 4:
            unaligned = np.empty(4 * len(terms[0]) + 1, np.uint8)[1:].view(np.float32)
            int8.add(terms[:count], unaligned, seed, 7)
            terms.append(unaligned)
        return [each.tobytes() for term in terms for each in (term, widen(term))]

    native = results()
    monkeypatch.setattr(int8, "run", int8.run_in_numpy)
    assert [ours == theirs for ours, theirs in zip(results(), native, strict=True)] == [True] * len(native)


def test_parts_of_blocks_are_refused(either):
    short, block, values = (np.zeros(length, np.float32) for length in (32, 33, 129))
    for call in (
        lambda: int8.pack(values, 1, block, 0),
        lambda: int8.add([block, short], block, 0),
        lambda: int8.add([short], short, 0),
        lambda: int8.widen(block, values),
    ):
        with pytest.raises(ValueError, match="is not the blocks for"):
            call()
