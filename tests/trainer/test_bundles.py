"""Statistics that are handled as one get the bits that each would by itself."""

import math

import numpy as np
import pytest
import torch
from torch import nn

from headrace.trainer.state import bundles
from headrace.trainer.state.model_buffers import ModelBuffers

VALUES = [0.0, -0.0, 1.0, -3.5, 1e-30, 1e-3, 6e4, 1e13, 1e30, math.inf, -math.inf, math.nan]
FORMS = [(dtype, shape) for dtype in (*bundles.DTYPES, torch.float64) for shape in ((), (0,), (5,), (2, 3))]


def drawn(rng, dtype, shape, among):
    values = rng.choice(among, shape) if dtype.is_floating_point else rng.integers(99, size=shape)
    return torch.tensor(values).to(dtype)


def history(seed, narrow):
    """Of five versions, each from three trainers. Some buffers are left alone, and some are sentinels."""
    rng, model, found = np.random.default_rng(seed), nn.Module(), []
    for number, form in enumerate(FORMS):
        model.register_buffer(f"b{number}", drawn(rng, *form, VALUES))
    buffers = ModelBuffers(model, {"*": "mean"}, 0, narrow)
    for _ in range(5):
        vectors = np.full((3, buffers.end), np.nan, "f4" if narrow else "f8")
        for vector in vectors:
            assert buffers.first_changed() is None
            for buffer, form in zip(model.buffers(), FORMS, strict=True):
                buffer.copy_(drawn(rng, *form, VALUES[:7]) if rng.random() < 0.3 else buffer)
            with np.errstate(all="ignore"):
                assert buffers.write(vector, 2)
            found.append(getattr(buffers.first_changed(), "name", None))
            buffers.revert()
        buffers.advance(vectors.sum(0) / 6, ())
        buffers.revert()
        found += [vectors.tolist(), *(each.view(-1).view(torch.uint8).tolist() for each in model.buffers())]
    return len(buffers._bundles), found


@pytest.mark.parametrize("narrow", [True, False])
def test_the_vectors_and_the_versions_are_the_same(narrow, monkeypatch):
    monkeypatch.setattr(bundles, "MOST_IN_ALL", 8)
    together = [history(seed, narrow) for seed in range(10)]
    monkeypatch.setattr(bundles, "MOST_VALUES", 0)
    assert together == [(8, history(seed, narrow)[1]) for seed in range(10)]


def test_a_member_that_cannot_be_summed_is_named(caplog):
    model = nn.Sequential(nn.BatchNorm1d(3), nn.BatchNorm1d(3))
    buffers = ModelBuffers(model, None, 0, True)
    model[1].running_var[2] = math.inf
    with np.errstate(all="ignore"):
        assert not buffers.write(np.empty(buffers.end, "f4"), 1)
    assert [record.args for record in caplog.records] == [("1.running_var",)]
