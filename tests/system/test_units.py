"""A run in SI units trains as plain PyTorch does, and reports its losses and metrics whole."""

import copy
import sys

import pytest
import torch
from torch import nn, optim

import headrace
from tests.system.rig import until

SIMULATION = """
import sys, time, headrace, numpy as np
with headrace.Producer() as out:
    for step in range(30_000):
        out.put(step, x=np.random.default_rng(step).standard_normal((256, 2), "f4") * np.float32(sys.argv[1]))
        time.sleep(0.01)
"""


class Surrogate(nn.Module):
    def __init__(self):
        super().__init__()
        self.norm, self.net = headrace.RunningNorm(2), nn.Linear(2, 2)

    def forward(self, x):
        """The loss, in the square of the field's unit."""
        return (self.norm.inverse(self.net(self.norm(x))) - x.flip(1)).double().square().mean()


@pytest.mark.parametrize(
    ("unit", "optimizer"),
    [
        (5e8, lambda weights: optim.Adam(weights, 0.05)),
        (1e15, lambda weights: optim.SGD(weights, 1e-31)),
        (1e-14, lambda weights: optim.SGD(weights, 1e27)),
    ],
    ids=["volts", "large", "small"],
)
def test_a_field_in_its_own_unit_trains_like_its_plain_twin(tmp_path, unit, optimizer):
    torch.manual_seed(0)
    plain = copy.deepcopy(model := Surrogate())
    stepper, losses, reported = optimizer(plain.parameters()), [], []
    settings = {"training": {"held_out_share": 0.3, "evaluate_every": 2}}
    with headrace.LocalRun(
        tmp_path, simulation=[sys.executable, "-c", SIMULATION, str(unit)], settings=settings
    ):
        trainer = headrace.Trainer(
            model,
            optimizer(model.parameters()),
            evaluate=lambda batch: model(batch["x"]),
            on_version=lambda *_: reported.append(trainer.metrics),
            run=tmp_path,
            node="stager-0",
        )
        for batch in trainer.batches(512, exact=True):
            (loss := model(batch["x"])).backward()
            if trainer.step(loss, metrics={"fourth": loss**2}).applied:
                stepper.zero_grad()
                plain(batch["x"]).backward()
                stepper.step()
                losses.append(loss.item())
            if len(losses) == 40:
                break
        trainer.close()
        # At version 0 the norm has seen nothing, so the model does not yet answer in the field's unit.
        scores = until(lambda: [s for s in headrace.Ledger.open(tmp_path).held_out_losses() if s.version])
        versions = headrace.Ledger.open(tmp_path).versions()
    assert losses[-1] < 0.1 * losses[0]
    torch.testing.assert_close([*model.parameters()], [*plain.parameters()], rtol=0, atol=1e-4)
    assert [each.loss for each in versions if each.contributions] == pytest.approx(losses, rel=1e-6, abs=0)
    assert [each["fourth"] ** 0.5 for each in reported if each] == pytest.approx(losses, rel=1e-6, abs=0)
    assert all(1e-6 < score.loss / unit**2 < 10 for score in scores)
