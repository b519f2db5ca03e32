"""Teammates' batches are taken for the same only if they are known to be."""

from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from headrace.trainer.frameworks.lightning_validation import _digest


@pytest.mark.parametrize(
    ("batch_of", "kinds"),
    [
        (lambda _: {"x": torch.ones(2), "name": "a", "mask": None}, 1),
        (lambda rank: (torch.ones(2), [f"case {rank}"]), 2),
        (lambda rank: SimpleNamespace(x=torch.tensor(rank)), 2),
        (lambda rank: SimpleNamespace(x=torch.arange(4)[2 * rank :][:2]), 2),
        (lambda _: SimpleNamespace(x=torch.ones(2), y=np.ones(3), path=Path("a")), 1),
        (lambda rank: [np.full(10**5, rank)], 2),
        (lambda _: [np.ones(10**5), np.float32(1)], 1),
        (lambda _: SimpleNamespace(hidden=lambda: None), 2),
    ],
)
def test_batches_that_may_differ_have_other_digests(monkeypatch, batch_of, kinds):
    digests = set()
    for rank in range(2):
        monkeypatch.setattr("torch.distributed.get_rank", lambda rank=rank: rank)
        digests.add(_digest(0, batch_of(rank)))
    assert len(digests) == kinds
