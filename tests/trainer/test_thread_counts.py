"""Trainers that differ in their number of threads make the same bits of the same mean."""

import numpy as np
import pytest
import torch
from torch import nn, optim

from headrace.trainer.state.replica import TorchReplica

VALUES = 100_003  # so that three threads' parts do not end with whole vectors


def digest_on(threads, gradients, flushes=False, **options):
    before = torch.get_num_threads()
    torch.set_num_threads(threads)
    try:
        model = nn.ParameterList([torch.ones(VALUES)])  # which starts PyTorch's threads
        torch.set_flush_denormal(flushes)
        replica = TorchReplica(model, optim.Adam(model.parameters(), **options))
        for gradient in gradients:
            replica.apply(np.append(np.full(VALUES, gradient), 1).astype("f4"), 1.0)
        return replica.digest()
    finally:
        torch.set_flush_denormal(False)
        torch.set_num_threads(before)


@pytest.mark.parametrize(
    ("gradients", "options"),
    [([1.0, 0.0], {"betas": (0.0, 0.9), "maximize": True}), ([1e-19], {"flushes": True})],
    ids=["a zero's sign with no momentum", "denormals flushed on one thread"],
)
def test_adam_gives_the_same_bits_on_one_thread_as_on_three(gradients, options):
    assert digest_on(1, gradients, **options) == digest_on(3, gradients, **options)
