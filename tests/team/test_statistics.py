"""A team's statistics, loss and metrics are of all that its trainers have seen."""

import pytest
import torch
import torch.distributed as dist
from torch import nn

import headrace
from tests.team.loop import note
from tests.team.mixes import Mix
from tests.team.rig import Rig


def sees_values_of_its_own(script):
    """In two passes. DDP is around a module that the Trainer is given bare."""
    norm, weight = headrace.RunningNorm(1), nn.Linear(1, 1)
    forward = model = nn.Sequential(norm, weight)
    weight.register_forward_pre_hook(lambda _, inputs: torch.ones_like(*inputs))  # the same gradient in all
    weight.register_buffer("peak", torch.zeros(()))
    if script.kind == "ddp":
        forward = nn.parallel.DistributedDataParallel(model)
    options = {"mesh": script.mesh, "averaged_buffers": {"1.peak": "max"}}
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters()), **options)
    for _ in trainer.batches(2, exact=True):
        for part in (values := VALUES[dist.get_rank()]).view(2, 2, 1):
            weight.peak.clamp_(min=part.max())
            trainer.backward(forward(part).mean())
        if trainer.step(values.mean(), metrics={"first": values[0]}).applied:
            break
    trainer.close()
    note(script.folder, pooled=trainer.metrics)


VALUES = torch.tensor([[100.0, 300, 200, 200], [-8, 0, 4, 4]])


@pytest.mark.parametrize("layout", ["domain2", "ddp2"])
def test_each_trainers_part_counts(tmp_path, layout):
    rig = Rig(tmp_path, Mix())
    with rig.running():
        team = rig.start(layout, sees_values_of_its_own)
        assert team.ends() == [0, 0], team.logs()
        rig.finish()
    saved = headrace.Ledger.open(rig.directory).state_dict()
    statistics = [float(saved[f"0.{name}"]) for name in ("minimum", "maximum", "mean", "variance")]
    assert statistics == pytest.approx([-8, 300, 100, float(VALUES.var(correction=0))])
    assert saved["1.peak"] == 300
    assert [row["pooled"] for row in rig.notes()] == [{"loss": 100, "first": 46}] * 2


@pytest.mark.parametrize("device", ["meta", "cpu"])
def test_a_running_norm_is_sound_after_to_empty_and_after_a_reset(device, monkeypatch):
    monkeypatch.setattr(torch, "empty_like", lambda like, **options: torch.full_like(like, 7, **options))
    with torch.device(device):
        norm = headrace.RunningNorm(3)
    torch.testing.assert_close(norm.to_empty(device="cpu").state_dict(), headrace.RunningNorm(3).state_dict())
    norm(torch.ones(2, 3))
    norm.reset_parameters()
    torch.testing.assert_close(norm.state_dict(), headrace.RunningNorm(3).state_dict())
