"""Teammates' batches are taken for the same only if they are known to be."""

from types import SimpleNamespace

import pytest
import torch

from headrace.trainer.frameworks.lightning_validation import _digest


@pytest.mark.parametrize(
    ("batch_of", "kinds"),
    [
        (lambda _: {"x": torch.ones(2), "name": "a", "mask": None}, 1),
        (lambda rank: (torch.ones(2), [f"case {rank}"]), 2),
        (lambda rank: SimpleNamespace(x=torch.tensor(rank)), 2),
    ],
)
def test_batches_that_may_differ_have_other_digests(monkeypatch, batch_of, kinds):
    digests = set()
    for rank in range(2):
        monkeypatch.setattr("torch.distributed.get_rank", lambda rank=rank: rank)
        digests.add(_digest(0, batch_of(rank)))
    assert len(digests) == kinds
