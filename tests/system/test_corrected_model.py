"""A model that is corrected before it has ever trained is taken, while the roles go on running."""

import copy
import os
import subprocess
import sys

import pytest
import torch
from torch import nn

import headrace
from tests.cli.programs import training
from tests.cli.test_verbs import headrace_command
from tests.system.test_leaving import launch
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


def test_its_first_weights_are_not_exported_as_if_they_were_trained(site):  # noqa: F811
    directory = site.options["run"]

    def is_refused():
        result = headrace_command("export", directory)
        return result.returncode == 2 and "untrained weights of version 1" in result.stderr

    for inputs in 3, 2:
        next((trainer := site.trainer(nn.Linear(inputs, 1), 0.01)).batches(4))
        trainer.close()
    assert is_refused()
    _, _, code = training(4, step="trainer.step(loss).applied and os._exit(0)")
    code = "import os" + code.replace("0.01))", f"0.01), run={str(directory)!r}, node='stager-0')")
    subprocess.run(
        [sys.executable, "-c", code], check=True, timeout=120, env=os.environ | {"HEADRACE_JOIN": "1"}
    )
    assert is_refused()  # what was trained has no checkpoint
    headrace.stop(directory, 0)
    assert [each.restores for each in site.ledger().versions()][:3] == [0, 1, None]
    assert is_refused()


@pytest.mark.parametrize(("weight", "rate", "first"), [(5.0, 1e-9, 1), (5.0, 2e-9, 1), (1.0, 1e-9, 0)])
def test_a_run_that_is_started_again_untrained_takes_corrected_first_weights(tmp_path, weight, rate, first):
    for value, lr in (1.0, 1e-9), (weight, rate):
        with launch(tmp_path):
            nn.init.constant_((model := nn.Linear(2, 1, bias=False)).weight, value)
            optimizer = torch.optim.SGD(model.parameters(), lr)
            trainer = headrace.Trainer(model, optimizer, run=tmp_path, node="stager-0")
            next(trainer.batches(4))
            trainer.close()
            headrace.stop(tmp_path, 0)
    assert (trainer.version, model.weight.tolist()) == (first, [[weight] * 2])
    assert headrace.Ledger.open(tmp_path).state_dict()["weight"].tolist() == [[weight] * 2]
