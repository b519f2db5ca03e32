"""A resume's schedule and weights are what the script asks for, in each kind of loop, with a real run."""

import lightning as L
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import ExponentialLR

import headrace
from tests.system.test_leaving import launch
from tests.system.test_lightning_options import QUIET, rank_put_back  # noqa: F401
from tests.trainer.test_like_pytorch import Several

pytestmark = pytest.mark.filterwarnings("ignore")


class Sliding(L.LightningModule):
    """Each update takes the rate from its weight, and then halves the rate."""

    def __init__(self, weight, rate):
        super().__init__()
        self.weight, self.rate = nn.Parameter(torch.tensor(weight)), rate

    def training_step(self, _):
        return self.weight * 1

    def on_train_batch_end(self, _, __, index):
        self.trainer.should_stop = index == 1

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), self.rate)
        return [optimizer], [{"scheduler": ExponentialLR(optimizer, 0.5), "interval": "step"}]

    def parts(self):
        (optimizer,), (config,) = self.configure_optimizers()
        return self, optimizer, config["scheduler"]


def plain(model, options):
    trainer = headrace.Trainer(*model.parts(), **options)
    try:
        for _ in zip(range(2), trainer.batches(4), strict=False):
            model.weight.backward()
            trainer.step(0.0)
    finally:
        trainer.close()


def lightning(model, options):
    strategy = headrace.LightningStrategy(**options)
    L.Trainer(strategy=strategy, max_epochs=-1, **QUIET).fit(model, headrace.Loader(4))


def accelerate(model, options):
    accelerator = headrace.Accelerator(cpu=True, trainer_options=options)
    _, optimizer, _, loader = accelerator.prepare(*model.parts(), headrace.Loader(4))
    try:
        for _ in zip(range(2), loader, strict=False):
            accelerator.backward(model.weight * 1)
            optimizer.step()
    finally:
        accelerator.trainer.close()


@pytest.mark.parametrize("loop", [plain, lightning, accelerate])
def test_a_new_schedule_and_a_scripts_own_weights_each_take_effect_once(tmp_path, loop, caplog):
    def two_steps(weight, rate, **asked):
        caplog.clear()
        loop(model := Sliding(weight, rate), {"run": tmp_path, "node": "stager-0", **asked})
        return model.weight.item(), [each for each in caplog.messages if "were replaced" in each]

    with launch(tmp_path):
        assert two_steps(100.0, 16.0) == (76, [])
        headrace.stop(tmp_path, 0)
    with launch(tmp_path):
        with pytest.raises(headrace.HeadraceError, match="restart_schedule=True"):
            two_steps(50.0, 8.0)
        weight, (warning,) = two_steps(50.0, 8.0, restart_schedule=True)
        assert weight == 76 - 8 - 4 and "version 2." in warning and "replace_weights=1" in warning
        assert two_steps(50.0, 8.0, restart_schedule=True)[0] == 64 - 2 - 1
        assert two_steps(50.0, 4.0, replace_weights=True) == (50 - 4 - 2, [])
        weight, (warning,) = two_steps(50.0, 4.0, replace_weights=True)
        assert weight == 44 - 1 - 0.5 and "version 9." in warning and "replace_weights=2" in warning
        headrace.stop(tmp_path, 0)
    ledger = headrace.Ledger.open(tmp_path)
    assert ledger.state_dict()["weight"] == weight and ledger.audit() == []


@pytest.mark.parametrize("loop", [plain, lightning, accelerate])
def test_a_retrain_begins_from_its_source_in_each_kind_of_loop(tmp_path, loop, monkeypatch):
    def two_steps(retrain, rate, **asked):
        monkeypatch.setenv("HEADRACE_RETRAIN", retrain)
        loop(model := Sliding(100.0, rate), {"run": tmp_path, "node": "stager-0", **asked})
        return model.weight.item()

    torch.save({"weight": torch.tensor(500.0)}, tmp_path / "weights.pt")
    with launch(tmp_path):
        assert [two_steps("", 16.0), two_steps("", 16.0)] == [76, 70]
        assert two_steps("1:2", 2.0, restart_schedule=True) == 76 - 2 - 1
        assert two_steps("1:2", 2.0, restart_schedule=True) == 73 - 0.5 - 0.25
        assert two_steps(f"2:{tmp_path / 'weights.pt'}", 8.0) == 500 - 8 - 4
        assert two_steps("3:scratch", 4.0) == 100 - 4 - 2
        headrace.stop(tmp_path, 0)
    assert headrace.Ledger.open(tmp_path).audit() == []


def test_a_schedule_reaches_several_optimizers_that_accelerate_has_prepared(tmp_path):
    model = Sliding(100.0, 16.0)
    optimizer = Several(torch.optim.SGD(model.parameters(), 16.0))
    model.parts = lambda: (model, optimizer, ExponentialLR(optimizer, 0.5))
    with launch(tmp_path):
        accelerate(model, {"run": tmp_path, "node": "stager-0"})
        headrace.stop(tmp_path, 0)
    assert model.weight.item() == 100 - 16 - 8
