"""A team's validation under Lightning counts each case once, as Lightning alone does, or is refused."""

import lightning as pl
import pytest
import torch
import torch.distributed as dist
from torchmetrics import MeanMetric, SumMetric

import headrace
from tests.team.mixes import Mix
from tests.team.rig import Rig

QUIET = {"logger": False, "enable_progress_bar": False}
CASES = torch.utils.data.DataLoader(torch.arange(100.0), 10)
WAYS = ("mean", "sum", "reduce", "gather", "metric")


class Counting(pl.LightningModule):
    def __init__(self, ways, is_divided=False):
        super().__init__()
        self.ways, self.is_divided, self.count, self.mean = ways, is_divided, SumMetric(), MeanMetric()

    def validation_step(self, cases):
        own = cases[dist.get_rank() :: 2] if self.is_divided else cases
        count = torch.tensor(float(len(own)))
        if "mean" in self.ways:
            self.log("mean", own.mean(), sync_dist=True, batch_size=len(own))
        if "sum" in self.ways:
            self.log("sum", count, reduce_fx="sum", sync_dist=True)
        if "reduce" in self.ways:
            self.log("reduce", self.trainer.strategy.reduce(count.clone(), reduce_op="sum"), reduce_fx="sum")
        if "gather" in self.ways:
            self.log("gather", self.all_gather(count).sum(), reduce_fx="sum")
        if "metric" in self.ways:
            self.count.update(count)
            self.mean.update(own)
            self.log_dict({"metric": self.count, "metric's mean": self.mean})

    test_step = validation_step


def validate(script):
    def fitter(validation, **options):
        strategy = headrace.LightningTeamStrategy(script.mesh, validation=validation)
        return pl.Trainer(strategy=strategy, **QUIET, **options)

    expected = {"mean": 49.5, "metric's mean": 49.5} | dict.fromkeys(WAYS[1:], 100)
    for team, is_divided in [
        (fitter("whole"), False),
        (fitter("divided"), True),
        (fitter(None, use_distributed_sampler=False), True),
    ]:
        for run in team.validate, team.test:
            assert run(Counting(WAYS, is_divided), CASES, verbose=False) == [pytest.approx(expected)]
    assert fitter(None).validate(Counting(["mean"]), CASES) == [{"mean": 49.5}]
    for way in WAYS[1:]:
        with pytest.raises(headrace.HeadraceError, match='validation="whole"'):
            fitter(None).validate(Counting([way], is_divided=True), CASES)
    with pytest.raises(ValueError, match='validation="divided"'):
        fitter("halves")


@pytest.mark.parametrize("layout", ["plain2", "tp2"])
def test_each_case_counts_once_if_the_script_says_how_it_is_divided(tmp_path, layout):
    team = Rig(tmp_path, Mix()).start(layout, validate)
    try:
        assert team.ends() == [0, 0], "\n".join(team.logs())
    finally:
        for process in team.processes:
            process.kill()
