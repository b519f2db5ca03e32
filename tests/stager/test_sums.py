import math

import numpy as np
import pytest
import torch
from torch import nn

from headrace.core.layout import ModelSpec
from headrace.stager.sums import CHUNK, add
from headrace.trainer.replica import TorchReplica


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
    replica = TorchReplica(model, optimizer, None, clip_norm, wire_dtype)
    vectors = np.full((2, replica.spec.elements), np.nan, np.float32)
    for vector, samples in zip(vectors, (257, 3), strict=True):
        model(torch.randn(samples, 4)).square().mean().backward()
        assert replica.write_gradient(vector, samples)
        replica.discard()
    replica.apply(add(list(vectors), vectors[0], replica.spec, 0, 260), 0.0)
    return model, replica


@pytest.mark.parametrize("clip_norm", [None, 0.1])
def test_a_bfloat16_wire_rounds_gradients_and_nothing_else(clip_norm):
    (exact, wide), (rounded, narrow) = one_round("float32", clip_norm), one_round("bfloat16", clip_norm)
    assert wide.spec.elements - narrow.spec.elements == 25 // 2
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
