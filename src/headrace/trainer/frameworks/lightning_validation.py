"""Has a team's validation count each case once, in a synced sum, in `all_gather` and in TorchMetrics.

Lightning divides a loader among its processes, and so sums over them. Here a loader stays whole unless the
script divides it, and nothing shows whether it has: equal halves give the same values as equal wholes. So the
script says which. This is apart from lightning_team.py because it is a callback, and that a strategy.
"""

from typing import Any

import lightning.pytorch as pl
import torch
import torch.distributed as dist
from torchmetrics import Metric
from torchmetrics.utilities.distributed import gather_all_tensors

from headrace.core.errors import HeadraceError
from headrace.trainer.frameworks.lightning_refusals import metrics_of

_SAY_WHICH = (
    'pass LightningTeamStrategy(mesh, validation="whole") if each teammate runs all of the validation, or '
    'validation="divided" if your loader or module gives each a part of it'
)


class TeamValidation(pl.Callback):
    def __init__(self, declared: str | None) -> None:
        if declared not in (None, "whole", "divided"):
            raise ValueError(f"In place of {declared!r}, {_SAY_WHICH}.")
        self.declared = declared
        self._metrics: list[Metric] = []  # those that sync through `_gather`

    def counts_once(self, group: Any) -> bool:
        """Whether only the captain's value counts. A script that names its own group has seen to that."""
        if group not in (None, dist.group.WORLD) or dist.get_world_size() == 1:
            return False
        if self.declared is None:
            raise HeadraceError(f"A sum or a metric over the team might count each case twice: {_SAY_WHICH}.")
        return self.declared == "whole"

    def on_validation_start(self, trainer: Any, pl_module: pl.LightningModule) -> None:
        for metric in metrics_of(pl_module):
            if metric.dist_sync_fn is None:
                metric.dist_sync_fn = self._gather
                self._metrics.append(metric)

    # Again at the end, for a metric that a hook has made meanwhile.
    on_test_start = on_validation_epoch_end = on_test_epoch_end = on_validation_start

    def release(self) -> None:
        while self._metrics:
            if (metric := self._metrics.pop()).dist_sync_fn == self._gather:
                metric.dist_sync_fn = None

    def _gather(self, state: torch.Tensor, group: Any = None) -> list[torch.Tensor]:
        return gather_all_tensors(state, group)[: 1 if self.counts_once(group) else None]
