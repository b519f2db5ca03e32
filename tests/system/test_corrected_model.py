"""A model that is corrected before it has ever trained is taken, while the roles go on running."""

import copy

import pytest
import torch
from torch import nn

from tests.system.test_script_takes_effect import BATCHES, site  # noqa: F401


def test_the_run_starts_from_the_corrected_models_own_weights(site):  # noqa: F811
    for inputs in 3, 5:
        trainer = site.trainer(faulty := nn.Linear(inputs, 1))
        with pytest.raises(RuntimeError, match="shapes cannot be multiplied"):
            faulty(next(trainer.batches(4))["x"])
        trainer.close()
    plain = copy.deepcopy(model := nn.Linear(2, 1))
    trainer, optimizer = site.trainer(model), torch.optim.SGD(plain.parameters(), 0.01)
    for batch in trainer.batches(4):
        (loss := model(batch["x"]).square().mean()).backward()
        if trainer.step(loss).applied:
            optimizer.zero_grad()
            plain(batch["x"]).square().mean().backward()
            optimizer.step()
    assert torch.allclose(model.weight, plain.weight)
    ledger = site.ledger()
    assert ledger.totals()["used"] == 4 * BATCHES and ledger.audit() == []
