import math
import sys
import threading

import numpy as np
import pytest
import torch
from torch import nn

from headrace.core.columns import checksum
from headrace.core.layout import ModelSpec
from headrace.core.native import sums
from headrace.core.native.sums import CHUNK, Kernel, add, scale, widen
from headrace.trainer.state.replica import TorchReplica

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
native = pytest.mark.skipif(not sums.NATIVE, reason="the native sums were not built")
KERNELS = {  # the dtypes read and written, and the most inputs
    Kernel.ADD_F32: ("f4", "f4", 5),
    Kernel.ADD_F64: ("f8", "f8", 5),
    Kernel.ADD_PAIRS: ("f4", "f4", 5),
    Kernel.SCALE_F32: ("f4", "f4", 1),
    Kernel.SCALE_F64: ("f8", "f8", 1),
    Kernel.NARROW: ("f4", "u2", 1),
    Kernel.WIDEN: ("u2", "f4", 1),
    Kernel.STREAM_F32: ("f4", "f4", 1),
}


@pytest.fixture(params=["best", "numpy"])
def each_half(request, monkeypatch):
    if request.param == "numpy":
        monkeypatch.setattr(sums, "run", sums.run_in_numpy)


@native
@pytest.mark.parametrize("kernel", Kernel)
def test_both_halves_write_the_same_bits_for_any_bits_at_any_alignment_and_nothing_beside(kernel):
    (read, written, most), rng = KERNELS[kernel], np.random.default_rng(0)
    for length in 0, 1, 31, 32, 33, 4097, 3 * CHUNK + 5:
        for count, number in (1, 1), (most, 1), (most, 7), (1, 0.1):
            # Random bytes hold NaNs and subnormals, and overflow when added. The pool makes them meet.
            pool = np.array([0, 0, 0x80, 0x7F, 0xFF, 0xF0, 1, 0x3F, 0x3F], np.uint8)
            size = length * np.dtype(read).itemsize + 1
            for raw in rng.integers(0, 256, (count, size), np.uint8), rng.choice(pool, (count, size)):
                inputs = tuple(row[1:].view(read) for row in raw)
                rooms = np.full((2, length * np.dtype(written).itemsize + 6), 7, np.uint8)
                for run, room in zip((sums.run, sums.run_in_numpy), rooms, strict=True):
                    run(kernel, inputs, room[3:-3].view(written), number)
                assert np.array_equal(*rooms)


@pytest.mark.parametrize("start", range(17))
def test_scaling_past_the_cache_writes_the_same_from_any_place_in_a_line(start):
    for length in 0, 3, 16, 255, 1000, 5003:
        source, room = np.random.default_rng(length).random(length, "f4"), np.zeros(length + 40, "f4")
        largest = scale(source, 3, room[start:][:length], is_cold=True)
        assert np.array_equal(room, np.pad(source * 3, (start, 40 - start)))
        assert largest == (source * 3).max(initial=0)


@native
def test_both_halves_give_a_norm_the_same_bits():
    draw = np.random.default_rng(0)
    values = (draw.standard_normal(3 * CHUNK) * np.exp(3 * draw.standard_normal(3 * CHUNK))).astype("f4")
    for count in (*range(300), *draw.integers(300, CHUNK, 50), CHUNK):
        native_sums, numpy_sums = np.empty((2, -(-count // CHUNK)))
        sums.squares(values[1:][:count], CHUNK, native_sums)
        sums.squares_in_numpy(values[1:][:count], CHUNK, numpy_sums)
        assert native_sums.tolist() == numpy_sums.tolist()
    halves = sums.norm(
        values[5:], lambda work, count, grain: [work(slice(grain, count)), work(slice(0, grain))]
    )
    assert halves == sums.norm(values[5:])
    assert sums.norm(values[5:]) == pytest.approx(np.linalg.norm(values[5:].astype("f8")), rel=1e-12)


@native
def test_the_native_half_lets_other_threads_run():
    vector, calls, stop = np.ones(1 << 20, np.float32), [], threading.Event()

    def work():
        while not stop.is_set() and len(calls) < 5000:
            calls.append(sums.run(Kernel.ADD_F32, (vector,), vector, 1))

    interval, worker = sys.getswitchinterval(), threading.Thread(target=work)
    sys.setswitchinterval(1000)  # now this thread gets the lock back only if the worker gives it up
    try:
        worker.start()
        stop.set()
        worker.join()
    finally:
        sys.setswitchinterval(interval)
    assert len(calls) < 5000


@native
@pytest.mark.parametrize(("kernel", "sizes"), [(0, [8, 4]), (0, []), (5, [8]), (len(Kernel), [8]), (-1, [8])])
def test_the_native_half_refuses_to_leave_a_buffer(kernel, sizes):
    with pytest.raises(ValueError, match="length"):
        sums.run(kernel, tuple(bytes(size) for size in sizes), bytearray(8), 1)


@pytest.mark.usefixtures("each_half")
def test_scaling_rounds_and_widening_reads_as_pytorch_does():
    source = torch.randn(2 * CHUNK + 10, generator=torch.Generator().manual_seed(0))
    source[:4] = torch.tensor([1 + 2**-8, 0, 1 + 3 * 2**-8, 0])  # a tie each way
    source = source[::2]
    for factor in 1, 37:
        packed, wide = np.empty(len(source), np.uint16), np.empty(len(source), np.float32)
        largest = float((source * factor).abs().max())
        assert scale(source.numpy(), factor, packed) == largest
        widen(packed, wide)
        assert np.array_equal(wide, (source * factor).bfloat16().float())
        assert scale(source.numpy(), factor, wide) == largest
        assert np.array_equal(wide, source * factor)


@pytest.mark.usefixtures("each_half")
@pytest.mark.parametrize(("read", "written"), [("f4", "f4"), ("f4", "u2"), ("f8", "f8")])
@pytest.mark.parametrize("is_cold", [False, True])
def test_no_product_hides_from_the_largest(read, written, is_cold):
    for place in 0, 4100, CHUNK + 4:
        for bad in math.nan, -math.nan, -math.inf, float(np.finfo(read).max) * 0.6, -(2.0**120):
            source = np.ones(CHUNK + 5, read)
            source[place] = bad
            largest = scale(source, 2, np.empty(len(source), written), is_cold)
            assert largest == 2.0**121 if bad == -(2.0**120) else not math.isfinite(largest)


@pytest.mark.usefixtures("each_half")
@pytest.mark.parametrize("lo", [0, 5, CHUNK + 9, CHUNK + 20])
@pytest.mark.parametrize(("count", "divisor"), [(1, 1), (1, 3), (2, 1), (5, 7)])
def test_pairs_are_summed_in_float32_and_rounded_once_and_the_rest_not_at_all(lo, count, divisor):
    torch.manual_seed(0)
    pairs, tail = CHUNK + 10, 50
    narrow, whole = torch.randn(count, 2 * pairs).bfloat16(), torch.randn(count, tail)
    terms = torch.cat([narrow.view(torch.float32), whole], 1).numpy()
    mean = (sum(narrow.float()) / divisor).bfloat16()
    expected = torch.cat([mean.view(torch.float32), sum(whole) / divisor]).numpy()
    model = ModelSpec(pairs + tail, "float32", 0, pairs)
    in_place = terms[0, lo:].copy()
    for first, out in (terms[0, lo:], np.empty_like(in_place)), (in_place, in_place):
        assert add([first, *terms[1:, lo:]], out, model, lo, divisor).tobytes() == expected[lo:].tobytes()


class Counting(nn.Module):
    """An odd number of weights, one of them unused, and buffers that bfloat16 could not carry."""

    def __init__(self):
        super().__init__()
        self.norm, self.layer, self.unused = nn.BatchNorm1d(4), nn.Linear(4, 3), nn.Linear(1, 1)
        self.register_buffer("seen", torch.tensor(0))

    def forward(self, x):
        self.seen += 1001
        return self.layer(self.norm(x))


def one_round(wire_dtype, clip_norm):
    torch.manual_seed(0)
    model = Counting()
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0, weight_decay=0.1)
    replica = TorchReplica(model, optimizer, None, clip_norm, wire_dtype, averaged_buffers={"seen": "mean"})
    vectors = np.full((2, replica.spec.elements), np.nan, np.float32)
    for vector, samples in zip(vectors, (257, 3), strict=True):
        model(torch.randn(samples, 4)).square().mean().backward()
        assert replica.write_gradient(vector, samples)
        replica.discard()
    replica.apply(add(list(vectors), vectors[0], replica.spec, 0, 260), 0.0)
    return model, replica


@pytest.mark.parametrize(("wire", "elements"), [("bfloat16", 13), ("int8", 6 * 33)])
@pytest.mark.parametrize("clip_norm", [None, 0.1])
def test_a_narrow_wire_rounds_gradients_and_nothing_else(clip_norm, wire, elements):
    (exact, wide), (rounded, narrow) = one_round("float32", clip_norm), one_round(wire, clip_norm)
    assert wide.spec.elements - narrow.spec.elements == 25 - elements
    torch.testing.assert_close(rounded.state_dict(), exact.state_dict(), rtol=0, atol=0.01)
    assert not torch.equal(rounded.layer.weight, exact.layer.weight)
    assert rounded.seen == 1001
    assert torch.equal(rounded.norm.running_var, exact.norm.running_var)
    assert torch.equal(rounded.unused.weight, exact.unused.weight)


@pytest.mark.parametrize("place", [0, 1])
def test_a_nan_in_either_half_of_a_pair_is_refused(place):
    model, replica = one_round("bfloat16", None)
    model(torch.randn(3, 4)).sum().backward()
    model.norm.weight.grad[place] = math.nan
    assert not replica.write_gradient(np.empty(replica.spec.elements, np.float32), 3)


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("pairs", [0, 1000, 1 << 20])
def test_a_sum_that_is_hashed_as_it_is_made_has_the_same_bits_and_checksum(dtype, pairs):
    rng, model = np.random.default_rng(0), ModelSpec(1 << 20, dtype, 0, pairs * (dtype == "float32"))
    for length in 1, 30, 60, 61, 1024, 1031, 1032, 2047, 2048, 2063, 2064, 2065, 4096, 3 * CHUNK + 5:
        terms, (fused, plain) = (
            list(rng.standard_normal((3, length)).astype(dtype)),
            np.empty((2, length), dtype),
        )
        assert sums.adding(terms, fused, model, 7, 3)() == checksum(add(terms, plain, model, 7, 3))
        assert fused.tobytes() == plain.tobytes()
